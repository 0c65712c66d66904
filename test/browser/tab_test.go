package browser

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/lanternwatch/shardlog/test/harness"
)

// tab drives one tab of a browser.
type tab struct {
	t   *testing.T
	ctx context.Context
}

func startBrowser(t *testing.T) tab {
	path, err := exec.LookPath(cmp.Or(os.Getenv("SHARDLOG_CHROMIUM"), "chromium"))
	if err != nil {
		fmt.Fprintln(os.Stderr, "SKIPPED: the web page is not tested without chromium")
		t.Skip(err)
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.WSURLReadTimeout(harness.Patience),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0), chromedp.Flag("disable-gpu", true), chromedp.Flag("disable-quic", true),
		chromedp.Flag("disable-component-update", true),
		// The page must work offline.
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))
	ctx, stop := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stop)
	return tab{t, ctx}.newTab()
}

// newTab opens another tab, which closes with the test.
func (p tab) newTab() tab {
	ctx, closeTab := chromedp.NewContext(p.ctx)
	p.t.Cleanup(closeTab)
	p.must(chromedp.Do(ctx, chromedp.EmulateViewport(1440, 900)))
	return tab{p.t, ctx}
}

// run runs a part of a test in a tab of its own.
func (p tab) run(name string, part func(tab)) {
	p.t.Run(name, func(t *testing.T) {
		inner := tab{t, p.ctx}.newTab()
		defer func() {
			if t.Failed() {
				inner.photograph("failed-" + name)
			}
		}()
		part(inner)
		if problems := inner.eval(`window.problems.join('\n')`); problems != "" {
			t.Errorf("the page reported:\n%s", problems)
		}
	})
}

func (p tab) must(err error) {
	p.t.Helper()
	if err != nil {
		p.t.Fatal(err)
	}
}

// open loads a page, and from then on notes its uncaught errors and what its policy refuses.
func (p tab) open(address string) {
	p.must(chromedp.Do(p.ctx, chromedp.Navigate(address)))
	p.watch()
}

// leaveBy clicks, and waits for the page that that leads to.
func (p tab) leaveBy(selector, holding string) {
	p.with(selector, holding, "window.leaveBy = e")
	_, _ = chromedp.Run(p.ctx, chromedp.Evaluate[string](`String(window.leaveBy.click())`)) // the page may be gone before it replies
	harness.Eventually(p.t, "another page has loaded", func() error {
		// A script fails while one page gives way to the next.
		loaded, err := chromedp.Run(p.ctx, chromedp.Evaluate[bool](`!window.problems && !!document.querySelector('header')`))
		if !loaded {
			return fmt.Errorf("not yet (%v)", err)
		}
		return nil
	})
	p.watch()
}

func (p tab) watch() {
	p.eval(`{ window.problems = [];
		window.confirm = question => (problems.push('an unexpected question: ' + question), true);
		addEventListener('error', e => problems.push(e.message));
		addEventListener('unhandledrejection', e => problems.push(e.reason?.stack));
		addEventListener('securitypolicyviolation', e => problems.push(e.violatedDirective + ' ' + e.sample)); }`)
}

// eval runs a script in which $ finds the first element that matches a selector and holds
// some text, text gives what all matches show, and link is the address's parameters.
func (p tab) eval(script string) string {
	p.t.Helper()
	const helpers = `
		const all = s => [...document.querySelectorAll(s)].filter(e => !e.closest('[aria-busy=true]'));
		const $ = (s, holding = '') => all(s).find(e => e.textContent.includes(holding));
		const text = s => all(s).map(e => e.querySelector('[aria-busy=true]') ? 'loading' : e.textContent).join('|');
		const link = new URLSearchParams(location.hash.slice(1));`
	out, err := chromedp.Run(p.ctx, chromedp.Evaluate[string]("{"+helpers+"String((() => "+script+")())}"))
	p.must(err)
	return out
}

func (p tab) await(script, want string) {
	p.t.Helper()
	harness.Eventually(p.t, script+" has "+want, func() error {
		if got := p.eval(script); !strings.Contains(got, want) {
			return fmt.Errorf("got %.600q on a page that says %.900q", got, p.eval("document.body.innerText"))
		}
		return nil
	})
}

// see waits until the elements that match a selector show some text.
func (p tab) see(selector, want string) {
	p.t.Helper()
	p.await(fmt.Sprintf("text(%s)", literal(selector)), want)
}

func literal(s string) string {
	text, _ := json.Marshal(s)
	return string(text)
}

// with waits for an element, and runs a script on it as e.
func (p tab) with(selector, holding, script string) {
	p.t.Helper()
	p.await(fmt.Sprintf(`{ const e = $(%s, %s); if (e) { %s; } return !!e; }`, literal(selector), literal(holding), script), "true")
}

func (p tab) click(selector, holding string) {
	p.t.Helper()
	p.with(selector, holding, "e.click()")
}

// enter sets the last control of a name, which is the one in a dialog if there is one.
func (p tab) enter(name, value string) {
	p.t.Helper()
	selector := fmt.Sprintf("[name=%q]", name)
	p.await(fmt.Sprintf(`{ const e = all(%s).at(-1), value = %s;
		if (!e) return false;
		e.value = value;
		if (e.value !== value) return false;
		for (const kind of ['input', 'change']) e.dispatchEvent(new Event(kind, {bubbles: true}));
		return true; }`, literal(selector), literal(value)), "true")
}

func (p tab) follow(fragment string) {
	p.t.Helper()
	p.eval("location.hash = " + literal(fragment))
}

// pointOnChart turns fractions of the first chart into pixels.
func (p tab) pointOnChart(x, y float64) (float64, float64) {
	p.t.Helper()
	p.await(`$('.u-over')?.clientWidth > 0`, "true")
	var box struct{ X, Y, Width, Height float64 }
	p.must(json.Unmarshal([]byte(p.eval(`JSON.stringify($('.u-over').getBoundingClientRect())`)), &box))
	return box.X + x*box.Width, box.Y + y*box.Height
}

func (p tab) hover(x, y float64) {
	p.t.Helper()
	x, y = p.pointOnChart(x, y)
	p.must(chromedp.Do(p.ctx, chromedp.MouseEvent("mouseMoved", x, y)))
}

func (p tab) drag(x0, y0, x1, y1 float64) {
	p.t.Helper()
	x0, y0 = p.pointOnChart(x0, y0)
	x1, y1 = p.pointOnChart(x1, y1)
	p.must(chromedp.Do(p.ctx,
		chromedp.MouseEvent("mouseMoved", x0, y0),
		chromedp.MouseEvent("mousePressed", x0, y0, chromedp.ButtonLeft, chromedp.ClickCount(1)),
		chromedp.MouseEvent("mouseMoved", (x0+x1)/2, (y0+y1)/2, chromedp.ButtonLeft),
		chromedp.MouseEvent("mouseMoved", x1, y1, chromedp.ButtonLeft),
		chromedp.MouseEvent("mouseReleased", x1, y1, chromedp.ButtonLeft, chromedp.ClickCount(1)),
		chromedp.MouseEvent("mouseMoved", 0, 0)))
}

// press types on the keyboard.
func (p tab) press(keys string) {
	p.t.Helper()
	p.must(chromedp.Do(p.ctx, chromedp.KeyEvent(keys)))
}

// photograph waits until nothing is loading.
func (p tab) photograph(name string) {
	if os.Getenv("SHARDLOG_SCREENSHOTS") != "" && !p.t.Failed() {
		p.await(`document.querySelectorAll('[aria-busy=true]').length === 0`, "true")
	}
	p.photographAsItIs(name)
}

func (p tab) photographAsItIs(name string) {
	dir := os.Getenv("SHARDLOG_SCREENSHOTS")
	if dir == "" {
		return
	}
	png, err := chromedp.Run(p.ctx, chromedp.CaptureScreenshot())
	p.must(err)
	p.must(os.WriteFile(filepath.Join(dir, name+".png"), png, 0o644))
}

// seeOnly is see for all of the elements' text.
func (p tab) seeOnly(selector, want string) {
	p.t.Helper()
	p.await(fmt.Sprintf("'«' + text(%s) + '»'", literal(selector)), "«"+want+"»")
}

// answer has the user agree to the next questions or decline them. They are noted in window.asked.
func (p tab) answer(agrees bool) {
	p.t.Helper()
	p.eval(fmt.Sprintf(`{ window.asked = []; window.confirm = question => (asked.push(question), %t); }`, agrees))
}

// typeSQL types at the end of the editor's statement.
func (p tab) typeSQL(text string) {
	p.t.Helper()
	const content = `$('#editor')?.shadowRoot?.querySelector('.cm-content')`
	p.await(`{ const e = `+content+`; e?.focus(); return !!e; }`, "true")
	p.press(kb.End + text)
	p.await(content+".textContent.endsWith("+literal(text)+")", "true")
}

// intercept has a script answer the page's requests whose paths hold some text. In it, real() makes the request.
func (p tab) intercept(path, script string) {
	p.t.Helper()
	p.eval(fmt.Sprintf(`{ window.realFetch ??= fetch;
		window.fetch = async (path, options) => {
			const real = () => realFetch(path, options);
			return path.includes(%s) ? %s : real();
		}; }`, literal(path), script))
}

// hold keeps the requests whose paths hold some text waiting, until release.
func (p tab) hold(path string) {
	p.t.Helper()
	p.eval(`{ window.held = new Promise(resolve => window.letGo = resolve); }`)
	p.intercept(path, "held.then(real)")
}

// fail makes the requests whose paths hold some text fail, until release.
func (p tab) fail(path string) {
	p.t.Helper()
	p.intercept(path, "Promise.reject(new TypeError('offline'))")
}

// release ends what hold, fail or intercept began.
func (p tab) release() {
	p.t.Helper()
	p.eval(`{ window.fetch = realFetch; window.letGo?.(); }`)
}

// seeVisible waits until what an element lets the user see matches a regular expression, even while it is loading.
func (p tab) seeVisible(selector, pattern string) {
	p.t.Helper()
	p.await(fmt.Sprintf(`{ const seen = document.querySelector(%s)?.innerText.replace(/\s+/g, ' ').trim();
		return new RegExp(%s).test(seen) ? '«matches»' : seen; }`, literal(selector), literal(pattern)), "«matches»")
}

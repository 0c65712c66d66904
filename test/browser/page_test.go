package browser

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

type page struct {
	t   *testing.T
	ctx context.Context
}

func newPage(t *testing.T) page {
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
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	p := page{t, ctx}
	p.must(chromedp.Do(ctx, chromedp.EmulateViewport(1280, 760)))
	return p
}

func (p page) must(err error) {
	p.t.Helper()
	if err != nil {
		p.t.Fatal(err)
	}
}

func (p page) open(address string) { p.must(chromedp.Do(p.ctx, chromedp.Navigate(address))) }

// eval runs a script in which $ finds an element, and text gives a visible one's text.
func (p page) eval(script string) string {
	p.t.Helper()
	const helpers = `const $ = s => document.querySelector(s), text = s => $(s)?.checkVisibility() ? $(s).textContent : '';`
	out, err := chromedp.Run(p.ctx, chromedp.Evaluate[string]("{"+helpers+"String((() => "+script+")())}"))
	p.must(err)
	return out
}

func (p page) await(script, want string) {
	p.t.Helper()
	harness.Eventually(p.t, script+" has "+want, func() error {
		if got := p.eval(script); !strings.Contains(got, want) {
			return fmt.Errorf("got %q on a page that says %.600q", got, p.eval("document.body.innerText"))
		}
		return nil
	})
}

func literal(s string) string {
	text, _ := json.Marshal(s)
	return string(text)
}

func (p page) enter(selector, value string) {
	p.t.Helper()
	p.eval(fmt.Sprintf(`{ const e = $(%q); e.value = %s;
		for (const kind of ['input', 'change']) e.dispatchEvent(new Event(kind, {bubbles: true}));
		if (e.tagName !== 'SELECT') e.form.requestSubmit(); }`, selector, literal(value)))
}

func (p page) photograph(name string) {
	if dir := os.Getenv("SHARDLOG_SCREENSHOTS"); dir != "" {
		png, err := chromedp.Run(p.ctx, chromedp.CaptureScreenshot())
		p.must(err)
		p.must(os.WriteFile(filepath.Join(dir, name+".png"), png, 0o644))
	}
}

func TestPage(t *testing.T) {
	p := newPage(t)
	c := harness.Start(t, "--demo", "--no-restart", "--shards", "8", "--replicas", "1", "--log", "3", "--blob", "1")
	testDemo(p, c)
	token := c.Tenant("acme")
	testHostileText(p, c, token)
	testTokenInLink(p, token, c.Tenant("stranger"))
	testCluster(p, c)
	testPartial(p, c, token)
}

func testDemo(p page, c *harness.Cluster) {
	var link []byte
	harness.Eventually(p.t, "the demo prints a link", func() error {
		out, _ := os.ReadFile(c.LogPath("up"))
		if link = regexp.MustCompile(`http://\S+/#\S+`).Find(out); link == nil {
			return fmt.Errorf("it says %s", out)
		}
		return nil
	})
	p.open(string(link))
	p.await(`text('#mark')`, "complete")
	p.await(`document.querySelectorAll('#chart path').length`, "5")
	const line = `$('#chart path').getAttribute('d')`
	p.await(line+" !== "+literal(p.eval(line)), "true")
	p.photograph("explore")

	p.await(`text('#fields')`, "duration_ms")
	p.enter("#show", "p99 duration_ms")
	p.await(`text('#table th:last-child')`, "p99")
	p.eval(`{ navigator.clipboard.writeText = async url => window.shared = url; $('#share').click(); }`)
	shared := p.eval("window.shared")
	if !strings.Contains(shared, "p99") || strings.Contains(shared+p.eval("location.href"), "slt_") {
		p.t.Fatalf("the link to share is %s, at %s", shared, p.eval("location.href"))
	}
	p.enter("#sql", "SELECT nonsense FROM")
	p.await(`text('#error')`, "syntax")
	p.await(`$('#result').hidden`, "true")
	p.enter("#sql", "SELECT service, count(*) FROM requests GROUP BY 1 ORDER BY 2 DESC")
	p.await(`document.querySelectorAll('#chart rect').length`, "5")
	p.photograph("bars")

	// Whoever gets the link has to sign in.
	p.eval(`sessionStorage.clear()`)
	p.open("about:blank")
	p.open(shared)
	p.await(`text('#sign-in')`, "Sign in")
	p.enter("#token", "slt_wrong")
	p.await(`text('#sign-in-error') !== ''`, "true")
}

func testHostileText(p page, c *harness.Cluster, token string) {
	const attack = `"'></td></text></option></textarea><img src=x onerror=window.hit=1><script>window.hit=1</script>`
	event := fmt.Sprintf(`{%s: %[1]s, "__proto__": "x", "big": 9007199254740993}`, literal(attack))
	_, err := c.Client(token).Send(p.t.Context(), "hostile", client.Batch{Body: []byte(event)})
	p.must(err)
	harmless := func(where string) {
		p.t.Helper()
		p.await(fmt.Sprintf("text(%q)", where), attack)
		if got := p.eval(`[window.hit, document.querySelectorAll('main img, main script').length]`); got != ",0" {
			p.t.Fatalf("text became markup in %s: %s", where, got)
		}
	}
	p.open("about:blank")
	p.open(c.URL + "/#show=events")
	p.await(`text('#sign-in-title')`, "token")
	p.enter("#token", token)
	for _, where := range []string{"#fields", "#by", "#table thead", "#table tbody"} {
		harmless(where)
	}
	p.await(`text('#table')`, "9007199254740993")
	p.photograph("hostile")
	p.enter("#show", "")
	p.enter("#by", attack)
	harmless("#chart .legend")
	p.enter("#range", "1 hour")
	p.eval("location.hash = " + literal(url.Values{"sql": {"SELECT 1 FROM hostile WHERE time > '" + strings.ReplaceAll(attack, "'", "''") + "'"}}.Encode()))
	p.await(`text('#error')`, "<img src=x")
	if got := p.eval(`{ try { $('#table').innerHTML = '<b>'; } catch (e) { return e.name; } }`); got != "TypeError" {
		p.t.Error("the policy lets scripts write markup")
	}
}

// Anyone can send a link with a token, so it replaces another only with the user's consent.
func testTokenInLink(p page, mine, theirs string) {
	for _, step := range []struct {
		offered  string
		consents bool
		asks     int
		held     string
	}{
		{offered: theirs, asks: 1, held: mine},
		{offered: mine, held: mine},
		{offered: theirs, consents: true, asks: 1, held: theirs},
		{offered: mine, consents: true, asks: 1, held: mine},
	} {
		p.eval(fmt.Sprintf(`{ window.asks = 0; window.confirm = () => (window.asks++, %t); location.hash = 'token=%s'; }`, step.consents, step.offered))
		p.await(`location.href.includes('slt_')`, "false")
		if got, want := p.eval(`[window.asks, sessionStorage.getItem('token')]`), fmt.Sprintf("%d,%s", step.asks, step.held); got != want {
			p.t.Fatalf("after %+v, the questions asked and the token held are %s", step, got)
		}
	}
}

func testCluster(p page, c *harness.Cluster) {
	p.eval(`$('#to-cluster').click()`)
	p.await(`text('#sign-in-title')`, "admin")
	p.enter("#token", c.AdminToken)
	p.await(`text('#tiles')`, fmt.Sprintf("%d of %[1]d", len(c.Nodes)))
	p.await(`/Ingest rate[1-9].*Replay lag\d.*Short copies\d.*Compaction debt\d/.test(text('#tiles'))`, "true")
	c.Node("query-2").Kill()
	p.await(`text('#nodes tbody tr')`, "query-2query-2not ready")
	p.photograph("cluster")
}

// Each log has one replica here, so a dead log node takes some shards with it.
func testPartial(p page, c *harness.Cluster, token string) {
	api, err := client.New(client.Config{URLs: []string{c.URL}, Token: token, RetryFor: time.Second})
	p.must(err)
	for i := range 12 { // some will have their home on a node that lives
		_, err := c.Client(token).Configure(p.t.Context(), fmt.Sprint("wide", i), client.Settings{Partitions: 8})
		p.must(err)
	}
	for _, n := range c.Role("log") {
		n.Kill()
		for i := range 12 {
			answer, err := api.Query(p.t.Context(), client.Query{SQL: fmt.Sprint("SELECT count(*) FROM wide", i), AllowPartial: true})
			if err == nil && answer.Partial {
				p.eval(fmt.Sprintf("location.hash = 'dataset=wide%d'", i))
				p.await(`text('#mark')`, fmt.Sprint("partial, missing shards ", answer.MissingShards[0]))
				p.await(`$('#dataset').value`, "wide")
				p.photograph("partial")
				return
			}
		}
	}
	p.t.Error("no answer was partial")
}

package contract

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/lanternwatch/shardlog/test/harness"
)

// sendStep writes a file and sends it. The command must say something, or for "" only how many events it saved.
type sendStep struct {
	file, content, flag string
	status              int
	says                string
	// rows is how many the dataset has afterwards.
	rows int
}

// sendInTurn takes the steps with the sender's token.
func (c caller) sendInTurn(sender, dataset string, steps []sendStep) {
	t, dir := c.t, c.t.TempDir()
	for i, step := range steps {
		path := filepath.Join(dir, step.file)
		if old, err := os.ReadFile(path); err != nil || string(old) != step.content {
			if err := os.WriteFile(path, []byte(step.content), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		_, said := c.as(sender).shardlog(step.status, "", append([]string{"send", dataset, path}, strings.Fields(step.flag)...)...)
		if !strings.Contains(said, step.says) || step.says == "" && strings.Count(said, "\n") != 1 {
			t.Errorf("step %d said %q, want %q", i+1, said, step.says)
		}
		c.wantRows("SELECT count(*) FROM "+dataset, fmt.Sprintf("[[%d]]", step.rows))
	}
}

// requests returns a log with sixty kinds of event, and no times.
func requests(seed uint64, events int) (lines []string) {
	random := rand.New(rand.NewPCG(seed, 0))
	for range events {
		lines = append(lines, fmt.Sprintf("{\"page\": %d}\n", random.IntN(60)))
	}
	return lines
}

// dated is numbered for events with times.
func dated(from, events int) string {
	var lines strings.Builder
	for n := from; n < from+events; n++ {
		fmt.Fprintf(&lines, "{\"time\": %d}\n", 1767600000+n)
	}
	return lines.String()
}

// written returns so many lines, less those for which line gives nothing.
func written(lines int, line func(n int) string) string {
	var all strings.Builder
	for n := range lines {
		if text := line(n); text != "" {
			all.WriteString(text + "\n")
		}
	}
	return all.String()
}

// without leaves out some lines.
func without(text string, drop func(line string) bool) string {
	return strings.Join(slices.DeleteFunc(strings.SplitAfter(text, "\n"), drop), "")
}

// thinned leaves out a tenth of the lines, and the first.
func thinned(text string) string {
	random := rand.New(rand.NewPCG(1, 1))
	_, rest, _ := strings.Cut(text, "\n")
	return without(rest, func(string) bool { return random.IntN(10) == 0 })
}

func TestSendNeitherSkipsNorDoublesAFileInSilence(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--shards", "4")
	admin, owner := caller{t, c.URL, c.AdminToken}, c.Tenant("acme")
	ingestOnly := decode[struct{ Token string }](admin.call("POST", "/v1/tenants/acme/tokens", `{"scopes": ["ingest"]}`)).Token
	const other, banner = "{\"n\": -1}\n", "{\"starting\": true}\n"
	hundred := numbered(0, 100)
	first := sendStep{"a", hundred, "", 0, "", 100}
	edited := func(content string) []sendStep {
		return []sendStep{first, {"b", content, "", 1, "--again", 100}, {"a", content, "", 1, "--again", 100}, {"a", numbered(0, 101), "", 0, "resuming", 101}}
	}
	join := func(lines []string) string { return strings.Join(lines, "") }
	monday, tuesday, longBanner := requests(1, 2000), requests(2, 2000), numbered(-20, 20)
	const lines = "--format=lines"
	random := rand.New(rand.NewPCG(1, 2))
	hosts := "time,host\n" + written(5760, func(n int) string { return fmt.Sprintf("%d,web%d", 1767600000+n/4, n%4) })
	hits := written(12_000, func(n int) string { return fmt.Sprintf("%d GET /%d", 1767600000+n/20, random.IntN(2)) })
	plugins := written(20, func(n int) string { return fmt.Sprintf("plugin %d, built 2026-11-10 09:00:00", n) })
	sensor := func() string {
		return written(3000, func(n int) string { return fmt.Sprintf(`{"time": %d, "degrees": %d}`, 1767600000+n, random.IntN(6)) })
	}
	orders := written(80, func(n int) string { return fmt.Sprintf("A%d,%d", n, n%13) })
	pages := written(2000, func(n int) string { return fmt.Sprint("GET /", monday[n][len(monday[n])-3]%4) })
	parts := harness.NewParts(t)
	defer parts.Wait()
	for name, steps := range map[string][]sendStep{
		"few_kinds_filtered": {
			{"a", pages, lines, 0, "", 2000}, {"a", thinned(pages), lines, 1, "--again", 2000}, {"b", thinned(pages), lines, 1, "--again", 2000},
			{"a", without(pages, func(line string) bool { return line != "GET /1\n" }), lines, 1, "--again", 2000},
		},
		"filtered": {
			{"a.csv", hosts, "", 0, "", 5760}, {"a.csv", strings.ReplaceAll(hosts, "web3", "db"), "", 1, "--again", 5760},
			{"b.csv", without(hosts, func(line string) bool { return strings.Contains(line, "web3") }), "", 1, "--again", 5760},
		},
		"thinned":         {{"a", hits, lines, 0, "", 12_000}, {"a", thinned(hits), lines, 1, "--again", 12_000}, {"b", thinned(hits), lines, 1, "--again", 12_000}},
		"thinned_undated": {{"a", join(monday), "", 0, "", 2000}, {"a", thinned(join(monday)), "", 1, "--again", 2000}},
		"one_time": {
			{"a", "began 09:00:00\n" + numbered(0, 1499), lines, 0, "", 1500}, {"a", numbered(0, 1499), lines, 1, "--again", 1500},
			{"b", numbered(750, 749), lines, 1, "--again", 1500}, {"b", "began 10:00:00\n" + thinned(numbered(0, 1499)), lines, 1, "--again", 1500},
		},
		"dated_banner": {
			{"a", plugins + dated(0, 1000), lines, 0, "", 1020}, {"b", plugins + dated(1000, 1000), lines, 0, "all of it is sent", 2040},
			{"b", plugins + dated(1000, 1000) + plugins + dated(2000, 1000), lines, 0, "resuming", 3060},
		},
		"sensors":     {{"a", sensor(), "", 0, "saved", 3000}, {"b", sensor(), "", 0, "saved", 6000}, {"c", sensor(), "", 0, "saved", 9000}},
		"short_twice": {{"a.csv", "order,n\n" + orders, "", 0, "", 80}, {"a.csv", "order,n\n" + orders + orders, "", 1, "its earlier events", 80}},
		"tiny_twice":  {{"a", dated(0, 3), "", 0, "", 3}, {"a", dated(0, 3) + dated(0, 3), "", 1, "its earlier events", 3}},
		"five_times": {
			{"a", dated(0, 2000), "", 0, "", 2000}, {"a", strings.Repeat(dated(0, 2000), 5), "", 1, "its earlier events", 2000},
			{"b", join(monday), "", 0, "", 4000}, {"b", strings.Repeat(join(monday), 5), "", 1, "its earlier events", 4000},
		},
		"grown": {
			{"a", numbered(0, 1), "", 0, "", 1}, {"a", numbered(0, 12_000), "", 0, "1 of its 12,000", 12_000},
			{"a", numbered(0, 12_000), "", 0, "already saved", 12_000}, {"b", numbered(0, 12_001), "", 0, "resuming", 12_001},
		},
		"bad_line": {first, {"b", numbered(100, 12_000) + "{\"a\": 1, \"a\": 2}\n" + other, "", 1, "line 12001", 100}},
		"again":    {first, {"a", hundred, "--again", 0, "", 200}, {"a", numbered(0, 101), "", 0, "resuming", 201}, {"b", numbered(0, 101), "", 0, "already saved", 201}},
		"copied":   {first, {"b", hundred, "", 0, "already saved", 100}, {"c", strings.ReplaceAll(hundred, "\n", "\r\n"), "", 0, "already saved", 100}},
		"rotated": {
			{"a", banner + hundred, "", 0, "", 101}, {"a", banner + numbered(200, 150), "", 0, "not the file", 252},
			{"a.1.gz", gzipped(banner + numbered(0, 110)), "", 0, "resuming", 262},
		},
		"replaced":      {first, {"a", numbered(100, 3), "", 0, "not the file", 103}, {"a", hundred, "", 0, "already saved", 103}},
		"edited_first":  edited(other + numbered(1, 99)),
		"edited_middle": edited(numbered(0, 50) + other + numbered(51, 60)),
		"edited_last":   edited(numbered(0, 99) + other),
		"reordered":     edited(numbered(50, 50) + numbered(0, 50)),
		"truncated":     edited(numbered(0, 5)),
		"beheaded":      edited(numbered(70, 30)),
		"edited_grown":  edited(other + numbered(1, 12_000)),
		"edited_short":  {{"a", numbered(0, 3), "", 0, "", 3}, {"b", other + numbered(1, 2), "", 1, "edited copy", 3}, {"b", other + numbered(1, 2), "--again", 0, "", 6}},
		"joined":        {first, {"b", numbered(100, 50), "", 0, "", 150}, {"c", numbered(0, 150), "", 1, "edited copy", 150}},
		"joined_in_place": {
			first, {"b", numbered(100, 50), "", 0, "", 150}, {"a", numbered(0, 150), "", 1, "--allow-overlap", 150},
			{"a", numbered(0, 150), "--allow-overlap", 0, "resuming", 200}, {"a", numbered(0, 151), "", 0, "resuming", 201},
		},
		"joined_to_itself": {{"a", dated(0, 50), "", 0, "", 50}, {"a", dated(0, 50) + dated(0, 50), "", 1, "its earlier events", 50}},
		"joined_tiny":      {{"a", numbered(500, 3), "", 0, "", 3}, {"b", hundred + numbered(500, 3) + other, "", 1, "joined", 3}},
		"joined_csv":       {{"a.csv", "n,m\n1,2\n", "", 0, "", 1}, {"b.csv", "n,m\n3,4\n5,6\nn,m\n1,2\n", "", 1, "joined", 1}},
		"excerpts": {
			{"a", dated(0, 4000), "", 0, "", 4000}, {"b", dated(1001, 70), "", 1, "cut", 4000}, {"b", dated(3995, 1000), "", 1, "cut", 4000},
			{"b", strings.ReplaceAll(dated(0, 4000), " ", ""), "", 1, "edited copy", 4000},
		},
		"repetitive": {
			{"a", join(monday), "", 0, "", 2000}, {"a", join(tuesday), "", 0, "not the file", 4000},
			{"b", join(monday) + join(tuesday), "", 1, "count twice", 4000}, {"b", join(monday[100:]), "", 1, "count twice", 4000},
		},
		"rotated_with_banner": {
			{"a", longBanner + numbered(0, 1), "", 0, "", 21}, {"a", longBanner + numbered(100, 500), "", 0, "all of it is sent", 541},
		},
		"rotated_with_times": {
			{"a", longBanner + dated(0, 300), "", 0, "20 of the events have no time", 320}, {"a", longBanner + dated(300, 1), "", 0, "all of it is sent", 341},
			{"a", longBanner + dated(301, 2), "", 0, "all of it is sent", 363},
		},
		"retyped": {{"a.csv", "v\n1\n", "", 0, "", 1}, {"a.csv", "v\n1\nx\n", "", 1, "--text", 1}, {"a.csv", "v\n1\nx\n", "--text=v", 0, "resuming", 2}},
		"banners": {
			{"a", numbered(0, 3) + other, "", 0, "", 4}, {"b", numbered(0, 3) + numbered(100, 50), "", 0, "too few", 57},
			{"c", numbered(200, 20) + numbered(300, 200), "", 0, "", 277}, {"d", numbered(200, 20) + numbered(500, 200), "", 0, "as a new file", 497},
		},
		"typed_by_a_flag": {
			{"a.csv", "v\n1\n", "--text=v", 0, "", 1}, {"a.csv", "v\n1\n2\n", "", 1, "sent with --text=v", 1}, {"a.csv", "v\n1\n2\n", "--text=v", 0, "resuming", 2},
		},
		"equal_reports": {
			{"a.csv", "n\n1\n", "", 0, "", 1}, {"a.csv", "n\n1\n", "", 0, "already saved", 1}, {"b.csv", "n\n1\n", "", 1, "no times", 1}, {"b.csv", "n\n1\n", "--again", 0, "", 2},
			{"c.csv", "n\n1\n", "--allow-overlap", 0, "already saved", 2}, {"c.csv", "n\n1\n", "", 0, "already saved", 2},
			{"d", dated(0, 1), "", 0, "", 3}, {"e", dated(0, 1), "", 0, "already saved", 3},
		},
		"few_kinds": {
			{"a", strings.Repeat(banner+other, 20), "", 0, "", 40}, {"b", strings.Repeat(other+banner, 30), "", 0, "", 100},
			{"c", strings.Repeat(banner+other, 19) + strings.Repeat(other, 9), "", 1, "edited copy", 100},
		},
		"alike": {
			first, {"b", numbered(0, 99) + other, "", 1, "edited copy", 100}, {"b", numbered(0, 99) + other, "--again", 0, "", 200}, {"a", numbered(0, 101), "", 0, "resuming", 201},
			{"c", numbered(0, 99) + other + other, "", 0, "resuming", 202},
		},
		"older_copy":   {first, {"b", numbered(0, 70), "", 1, "--again", 100}},
		"sample_first": {first, {"b", numbered(0, 300), "", 0, "resuming", 300}, {"a", hundred, "", 0, "already saved", 300}},
		"half_written": {
			first, {"a", numbered(0, 101) + `{"n": 1`, "", 1, "--growing", 100}, {"a", numbered(0, 101) + `{"n": 1`, "--growing", 0, "last line", 101},
			{"a", strings.TrimSpace(numbered(0, 102)), "", 0, "resuming", 102}, {"a", numbered(0, 103), "", 0, "resuming", 103},
		},
		"half_written_csv": {
			{"a.csv", "n,s\n1,one\n2,t", "--growing", 0, "last line", 1}, {"a.csv", "n,s\n1,one\n2,two\n3,thr", "", 0, "resuming", 3},
			{"a.csv", "n,s\n1,one\n2,two\n3,three\n", "", 1, "event 3", 3}, {"a.csv", "n,s\n1,one\n2,two\n3,three\n4,four\n", "", 0, "resuming", 4},
		},
		"half_written_text":  {{"a", "one\ntw", "--format=lines", 0, "", 2}, {"a", "one\ntwo\nthree\n", "--format=lines", 1, "event 2", 3}},
		"half_written_moved": {{"a", hundred + "tw", "--format=lines", 0, "", 101}, {"b", hundred + "two\nthree\n", "--format=lines", 1, "event 101", 102}},
		"other_columns":      {{"a.csv", "n\n1\n", "", 0, "", 1}, {"b.csv", "m\n1\n", "", 0, "", 2}},
	} {
		parts.Run(name, func(t *testing.T) {
			caller{t, c.URL, owner}.sendInTurn(ingestOnly, name, steps)
		})
	}
}

// KN3
func TestSendSavesNoHalfLineOfAFileInUse(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--shards", "2")
	me := caller{t, c.URL, c.Tenant("acme")}
	file, err := os.Create(filepath.Join(t.TempDir(), "a.csv"))
	if err == nil {
		defer file.Close()
		_, err = file.WriteString("n\n100\n12")
	}
	if err != nil {
		t.Fatal(err)
	}
	me.shardlog(1, "", "send", "d", file.Name())
	me.shardlog(0, "", "send", "d", file.Name(), "--growing")
	me.wantRows("SELECT sum(n) FROM d", "[[100]]")
	me.shardlog(0, "", "send", "d", file.Name(), "--finished")
	me.wantRows("SELECT sum(n) FROM d", "[[112]]")
}

func TestOfFilesThatRaceOnlyUnrelatedOnesAreAllSaved(t *testing.T) {
	t.Parallel()
	c := startSmallest(t)
	me, dir := newTenant(t, c, "acme"), t.TempDir()
	for dataset, tc := range map[string]struct {
		content func(i int) string
		saved   int
	}{
		"copies":  {func(i int) string { return dated(-1-i, 1) + dated(0, 999) }, 1},
		"banners": {func(i int) string { return numbered(0, 20) + dated(1000*i, 980) }, 3},
	} {
		var senders sync.WaitGroup
		for i := range 3 {
			path := filepath.Join(dir, fmt.Sprint(dataset, i))
			if err := os.WriteFile(path, []byte(tc.content(i)), 0o600); err != nil {
				t.Fatal(err)
			}
			send := exec.CommandContext(t.Context(), harness.Binary(t), "send", "--url", c.URL, "--token", me.token, dataset, path)
			senders.Go(func() {
				if said, err := send.CombinedOutput(); err != nil && !strings.Contains(string(said), "edited copy") {
					t.Errorf("%v: %s", err, said)
				}
			})
		}
		senders.Wait()
		me.wantRows("SELECT count(*) FROM "+dataset, fmt.Sprintf("[[%d]]", 1000*tc.saved))
	}
}

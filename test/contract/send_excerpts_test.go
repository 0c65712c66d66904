package contract

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/test/harness"
	"github.com/lanternwatch/shardlog/test/isolate"
)

// everyNth keeps one line in so many.
func everyNth(n int, text string) string {
	line := 0
	return without(text, func(string) bool { line++; return line%n != n/2 })
}

// FS1
func TestSendRefusesASmallExcerptOfASavedFile(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--shards", "2")
	token := c.Tenant("acme")
	parts := harness.NewParts(t)
	defer parts.Wait()
	for name, tc := range map[string]struct{ file, flag, header, line string }{
		"nested":  {".json", "", "", `{"time": 17676%05d, "Host": {"name": "HOST"}, "tags": [1, "it's"], "ms": 1.50, "big": 1e30, "n": -3, "ok": true, "none": null}`},
		"csv":     {".csv", "", "time,host\n", "17676%05d,HOST"},
		"undated": {".csv", "", "id,host\n", "%d,HOST"},
		"lines":   {".log", "--format=lines", "", `17676%05d HOST said \ é`},
	} {
		parts.Run(name, func(t *testing.T) {
			log := written(10_000, func(n int) string { return fmt.Sprintf(tc.line, n) })
			excerpt := tc.header + everyNth(1000, log)
			me := caller{t, c.URL, token}
			me.sendInTurn(token, name, []sendStep{
				{"a" + tc.file, tc.header + log, tc.flag, 0, "", 10_000},
				{"b" + tc.file, excerpt, tc.flag, 1, "cut", 10_000},
				{"c" + tc.file, strings.ReplaceAll(excerpt, "HOST", "other"), tc.flag, 0, "", 10_010},
				{"b" + tc.file, excerpt, tc.flag + " --allow-overlap", 0, "", 10_020},
			})
		})
	}
	parts.Run("RCV6", func(t *testing.T) {
		const header = "time,code,ms,ok\n"
		rows := written(10_000, func(n int) string { return fmt.Sprintf("17676%05d,100,1.50,TRUE", n/2) })
		caller{t, c.URL, token}.sendInTurn(token, "retyped", []sendStep{
			{"a.csv", header + rows + "1767700000,x,x,x\n", "", 0, "as text", 10_001}, {"b.csv", header + everyNth(1000, rows), "", 1, "cut", 10_001},
		})
	})
	parts.Run("beside_new_events", func(t *testing.T) {
		excerpt, fresh := everyNth(1000, dated(0, 10_000)), dated(20_000, 6000)
		caller{t, c.URL, token}.sendInTurn(token, "beside", []sendStep{
			{"a", dated(0, 10_000), "", 0, "", 10_000},
			{"b", excerpt + fresh, "", 1, "cut", 10_000}, {"b", fresh + excerpt, "", 1, "cut", 10_000},
			{"b", fresh, "", 0, "", 16_000}, {"b", fresh + excerpt + dated(30_000, 100), "", 1, "cut", 16_000},
			{"b", fresh + dated(30_000, 100), "", 0, "resuming", 16_100},
			{"b", fresh + dated(30_000, 100) + excerpt, "--allow-overlap", 0, "resuming", 16_110},
		})
	})
	parts.Run("fewer_fields", func(t *testing.T) {
		caller{t, c.URL, token}.sendInTurn(token, "d", []sendStep{
			{"a", strings.ReplaceAll(dated(0, 1000), "}", `, "n": 1}`), "", 0, "", 1000}, {"b", everyNth(100, dated(0, 1000)), "", 0, "", 1010},
		})
	})
}

func TestFilesThatSendCannotTellApart(t *testing.T) {
	t.Parallel()
	for bug, steps := range map[string][]sendStep{
		"FS1":  {{"a", dated(0, 10_000), "", 0, "", 10_000}, {"b", everyNth(1000, dated(0, 10_000)), "", 1, "cut", 10_000}},
		"KN3":  {{"a.csv", "n\n100\n12", "", 0, "last line", 1}},
		"KN4":  {{"a", strings.Join(requests(1, 200), ""), "", 0, "", 200}, {"b", strings.Join(requests(1, 200), ""), "", 0, "saved", 400}},
		"FS2":  {{"a.csv", "alice,paris\n", "", 1, "--columns", 0}},
		"CNX5": {{"a.csv", "n,note\n1,\"a, b\"\n2,\"wide\nunknown,a pipe of 5\"\n", "", 0, "saved", 3}},
	} {
		t.Run(bug, func(t *testing.T) {
			isolate.ExpectFailure(t, bug, isolate.Limits{}, func(t *testing.T) {
				c := harness.Start(t, "--shards", "2")
				me := caller{t, c.URL, c.Tenant("acme")}
				ingestOnly := decode[struct{ Token string }](me.as(c.AdminToken).call("POST", "/v1/tenants/acme/tokens", `{"scopes": ["ingest"]}`)).Token
				me.sendInTurn(ingestOnly, "d", steps)
			})
		})
	}
}

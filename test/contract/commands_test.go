package contract

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/test/harness"
)

// shardlog runs a command as the caller, checks its exit status, and returns what it printed.
func (c caller) shardlog(wantStatus int, stdin string, args ...string) (stdout, stderr string) {
	c.t.Helper()
	cmd := exec.CommandContext(c.t.Context(), harness.Binary(c.t), args...)
	cmd.Env = append(os.Environ(), "SHARDLOG_URL="+c.url, "SHARDLOG_TOKEN="+c.token)
	var out, errs bytes.Buffer
	cmd.Stdin, cmd.Stdout, cmd.Stderr = strings.NewReader(stdin), &out, &errs
	if err := cmd.Run(); cmd.ProcessState.ExitCode() != wantStatus {
		c.t.Fatalf("shardlog %q: %v, want status %d\n%s%s", args, err, wantStatus, &out, &errs)
	}
	return out.String(), errs.String()
}

func testCommands(t *testing.T, c *harness.Cluster, me caller) {
	files := map[string]string{
		"lines.gz":    gzipped(numbered(0, 12_000)),
		"lines.zst":   zstded(numbered(12_000, 1)),
		"array.json":  "\n[{\"n\":\n12001}, {\"n\": 12002}]",
		"pretty.json": "{\n  \"n\": 12003\n}\n{\n  \"n\": 12004\n}",
		"a.arrows":    arrowStream(t, 12005),
	}
	args, dir := []string{"send", "d"}, t.TempDir()
	for name, content := range files {
		args = append(args, filepath.Join(dir, name))
		if err := os.WriteFile(filepath.Join(dir, name), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	me.shardlog(0, "", args...)
	me.shardlog(0, numbered(12_006, 4), "send", "d")
	if _, said := me.shardlog(1, "{}\n{\"time\": \"never\"}", "send", "d"); !strings.Contains(said, "line 2") {
		t.Errorf("a bad event gave %q", said)
	}
	me.wantRows(totalsSQL, totals(12_010))

	const sql = "SELECT n, 'a,b' AS s, nosuch FROM d WHERE n = 1234"
	for format, want := range map[string]string{
		"table": "   n  s    nosuch\n----  ---  ------\n1234  a,b  NULL\n",
		"csv":   "n,s,nosuch\n1234,\"a,b\",\n",
		"json":  `"rows":[[1234,"a,b",null]]`,
	} {
		if out, said := me.shardlog(0, "", "sql", "-f", format, sql); !strings.Contains(out, want) || !strings.Contains(said, "warning") {
			t.Errorf("%s: got\n%s%s", format, out, said)
		}
	}
	me.shardlog(1, "SELEC", "sql")

	if out, _ := me.shardlog(0, "", "status", "--cluster", c.Dir); strings.Count(out, " ready") != len(c.Nodes)+1 {
		t.Errorf("got\n%s", out)
	}
	if _, said := me.shardlog(1, "", "queries", "--cancel", "nosuch", "--cluster", c.Dir); !strings.Contains(said, "not_found") || strings.Contains(said, "this node's role") {
		t.Errorf("the cancel did not reach a query node: %s", said)
	}
	token, _ := me.shardlog(0, "", "tenant", "create", "by_hand", "--cluster", c.Dir)
	me.as(strings.TrimSpace(token)).send("d", "{}").ok()
}

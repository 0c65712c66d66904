package contract

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/lanternwatch/shardlog/test/harness"
)

func (c caller) onlyIngesting(in *harness.Cluster) caller {
	return c.as(decode[struct{ Token string }](c.as(in.AdminToken).call("POST", "/v1/tenants/acme/tokens", `{"scopes": ["ingest"]}`)).Token)
}

// SHP12
func TestAFileThatReplacedADatasetIsNotSentAgain(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--shards", "2")
	token := c.Tenant("acme")
	const table, other = "n\n1\n2\n", "n\n7\n8\n9\n"
	replace := func(file, content string, rows int) sendStep {
		return sendStep{file, content, "--replace", 0, "replaced", rows}
	}
	edited := dated(5000, 1) + dated(1, 999)
	parts := harness.NewParts(t)
	defer parts.Wait()
	for name, steps := range map[string][]sendStep{
		"same":       {replace("a.csv", table, 2), {"a.csv", table, "", 0, "skipped", 2}, {"b.csv", other, "", 0, "", 5}},
		"grown":      {replace("a.csv", table, 2), {"a.csv", table + "3\n", "", 0, "resuming", 3}, {"a.csv", table + "3\n4\n", "", 0, "resuming", 4}},
		"copied":     {replace("a", dated(0, 100), 100), {"b", dated(0, 110), "", 0, "resuming", 110}, {"a", dated(0, 100), "", 0, "skipped", 110}},
		"edited":     {replace("a", dated(0, 1000), 1000), {"b", edited, "", 1, "edited", 1000}, {"a", edited, "", 1, "changed", 1000}},
		"sent_first": {{"a", dated(0, 100), "", 0, "", 100}, replace("a", dated(0, 150), 150), {"a", dated(0, 160), "", 0, "resuming", 160}},
		"again":      {replace("a", dated(0, 100), 100), {"a", dated(0, 110), "--again", 0, "", 210}, {"a", dated(0, 120), "", 0, "resuming", 220}},
		"forked":     {{"a", dated(0, 100), "", 0, "", 100}, replace("b", dated(0, 100), 100), {"a", dated(0, 150), "", 0, "resuming", 150}, {"b", dated(0, 150), "", 0, "skipped", 150}}, // ZAP2
		"overtaken":  {{"a", dated(0, 100), "", 0, "", 100}, replace("b", dated(0, 150), 150), {"a", dated(0, 160), "", 0, "resuming", 160}},
		"superseded": {replace("a.csv", table, 2), {"c", dated(0, 1), "", 0, "", 3}, replace("b.csv", other, 3), {"a.csv", table, "", 0, "", 5}},
		"skipped":    {replace("a.csv", table, 2), {"a.csv", table, "", 0, "skipped", 2}, replace("b.csv", other, 3), {"a.csv", table, "", 0, "", 5}},
		"orphaned": {replace("a", dated(0, 2), 2), {"a", dated(0, 3), "", 0, "resuming", 3}, replace("b.csv", other, 3),
			{"a", dated(0, 4), "", 1, "no longer in force", 3}, {"a", dated(0, 4), "--again", 0, "", 7}, {"a", dated(0, 5), "", 0, "resuming", 8}},
		"daily": {replace("a", dated(0, 20), 20), {"a", dated(0, 30), "", 0, "resuming", 30}, replace("a", dated(0, 40), 40), {"a", dated(0, 50), "", 0, "resuming", 50}},
		"typed": {{"a.csv", table, "--replace --text=n", 0, "replaced", 2}, {"a.csv", table + "3\n", "", 1, "--text=n", 2}},
	} {
		parts.Run(name, func(t *testing.T) {
			caller{t, c.URL, token}.sendInTurn(token, name, steps)
		})
	}
	parts.Run("several", func(t *testing.T) {
		me, dir, send := caller{t, c.URL, token}, t.TempDir(), []string{"send", "d"}
		for i := range 15 {
			send = append(send, filepath.Join(dir, fmt.Sprint(i)))
			if err := os.WriteFile(send[len(send)-1], []byte(dated(100*i, 100)), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		me.shardlog(0, "", append(send, "--replace")...)
		me.call("PUT", "/v1/datasets/d", `{"partitions": 2}`).ok()
		ingestOnly := me.onlyIngesting(c)
		var senders sync.WaitGroup
		for range 3 {
			senders.Go(func() { ingestOnly.shardlog(0, "", send...) })
		}
		senders.Wait()
		me.wantRows("SELECT count(*) FROM d", "[[1500]]")

		me.call("DELETE", "/v1/datasets/d", "").ok()
		me.shardlog(0, "", send[:3]...)
		me.wantRows("SELECT count(*) FROM d", "[[100]]")

		me.shardlog(0, dated(100, 100), "send", "d", "--replace")
		me.shardlog(0, "", "send", "d", send[3])
		me.wantRows("SELECT count(*) FROM d", "[[100]]")

		me.shardlog(0, "", append(send, "--replace")...)
		me.replace("d", "", "{}", "Shardlog-Origin", strings.Repeat("x", 6001)).refused(400, "bad_request")
		me.replace("d", "plain", "{}").ok()
		me.shardlog(0, "", "send", "d", send[4])
		me.wantRows("SELECT count(*) FROM d", "[[101]]")
	})
}

// SHP12.
func TestNoneOfManyFilesThatReplacedADatasetIsSentAgain(t *testing.T) {
	t.Parallel()
	c := startSmallest(t)
	me, dir := newTenant(t, c, "acme"), t.TempDir()
	ingestOnly := me.onlyIngesting(c)
	var paths []string
	for i := range 300 {
		paths = append(paths, putFile(t, dir, fmt.Sprint(i), dated(10*i, 10)))
	}
	send := func(status int, says string, rows int, args ...string) {
		t.Helper()
		if _, said := ingestOnly.shardlog(status, "", append([]string{"send", "d"}, args...)...); !strings.Contains(said, says) {
			t.Errorf("it said %q, want %q", said, says)
		}
		me.wantRows("SELECT count(*) FROM d", fmt.Sprintf("[[%d]]", rows))
	}
	untimed := putFile(t, dir, "untimed", numbered(0, 2))
	me.shardlog(0, "", slices.Concat([]string{"send", "d", "--replace"}, paths[:60], []string{untimed})...)
	send(0, "skipped", 602, paths[:60]...)
	send(0, "skipped", 602, untimed, putFile(t, dir, "moved", dated(590, 10)))
	send(1, "no times to show", 602, putFile(t, dir, "alike", numbered(0, 2)))
	send(1, "--again", 602, putFile(t, dir, "grown", dated(590, 11)))
	send(0, "", 612, paths[60])

	me.shardlog(0, "", append([]string{"send", "d", "--replace"}, paths...)...)
	send(0, "skipped", 3000, paths[200])
	send(1, "--allow-overlap", 3000, paths[299])
	send(0, "", 3010, putFile(t, dir, "new", dated(5000, 10)), "--allow-overlap")
}

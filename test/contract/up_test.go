package contract

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

func TestUpBringsBackTheSameCluster(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	if info, err := os.Stat(filepath.Join(c.Dir, "cluster.json")); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("cluster.json: %v, %v", info, err)
	}
	if len(c.Nodes) != 11 || !filepath.IsAbs(c.Nodes[0].Command[0]) || c.Role("query")[0].Postgres == "" {
		t.Errorf("got nodes %+v", c.Nodes)
	}
	me, adminToken := newTenant(t, c, "acme"), c.AdminToken
	if _, said := me.shardlog(1, "", "up", "--dir", c.Dir, "--listen", "127.0.0.1:0"); !strings.Contains(said, "already running") {
		t.Errorf("a second up said %q", said)
	}
	for i, stop := range []func(){c.Stop, c.Kill} {
		first := me.sendKeyed("d", fmt.Sprint(i), numbered(10*i, 10)).receipt()
		c.Node("blob-1").Pause()
		stop()
		c.Up()
		me.url = c.URL
		if again := me.sendKeyed("d", fmt.Sprint(i), numbered(10*i, 10)).receipt(); !again.Duplicate || again.Position != first.Position {
			t.Errorf("got %+v after %+v", again, first)
		}
		me.wantRows(totalsSQL, totals(10*i+10))
	}
	if c.AdminToken != adminToken {
		t.Error("the admin token changed")
	}
}

func TestUpRestartsDeadNodesAndLeavesPausedOnes(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	me := newTenant(t, c, "acme")
	api := c.Client(me.token)
	paused := *c.Node("query-2")
	paused.Pause()
	for i, name := range []string{"ingest-1", "log-1", "blob-2", "query-1"} {
		old := c.Node(name)
		old.Kill()
		if _, err := api.Send(t.Context(), "d", client.Batch{Body: []byte(numbered(i, 1))}); err != nil {
			t.Fatal(err)
		}
		harness.Eventually(t, name+" is restarted", func() error {
			if err := c.Reload(); err != nil || c.Node(name).PID == old.PID {
				return errors.Join(err, errors.New("same pid"))
			}
			return old.Ready()
		})
		me.wantRows(totalsSQL, totals(i+1))
	}
	if c.Node("query-2").PID != paused.PID || !paused.Alive() {
		t.Error("the paused node was replaced")
	}
}

func TestCommandWorksOnAnEmptyOrOldFolder(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--no-restart", "--hurry", "--query", "1")
	me := newTenant(t, c, "acme")
	api, sent := c.Client(me.token), 0
	send := func() {
		t.Helper()
		if _, err := api.Send(t.Context(), "d", client.Batch{Body: []byte(numbered(sent, 1))}); err != nil {
			t.Fatal(err)
		}
		sent++
	}
	for _, name := range []string{"log-1", "blob-1", "ingest-1", "query-1", "compactor-1", "retention-1"} {
		n := c.Node(name)
		n.Pause()
		rollBack := n.CopyDisk()
		n.Resume()
		for _, damage := range []func(){rollBack, n.Wipe} {
			send()
			n.Kill()
			damage()
			n.Start()
			n.AwaitReady()
			awaitStatus(t, 200, func() reply { return me.query(totalsSQL) })
			me.wantRows(totalsSQL, totals(sent))
		}
	}
}

func TestLostLogsAreRefusedOrNamed(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--no-restart", "--replicas", "1", "--blob", "1", "--query", "1", "--shards", "16")
	me := newTenant(t, c, "acme")
	me.call("PUT", "/v1/datasets/d", `{"partitions": 16}`).ok()
	var receipts []client.Receipt
	for i := range 50 {
		receipts = append(receipts, me.send("d", numbered(i, 1)).receipt())
	}
	me.wantRows(totalsSQL, totals(50))

	partials, unverified := 0, 0
	for _, n := range c.Role("log") {
		n.Kill()
		if e := me.call("POST", "/v1/query", `{"sql": "SELECT count(*) FROM d"}`).refused(503, "shards_unavailable"); len(e.MissingShards) == 0 {
			t.Error("no missing shard is named")
		}
		if r := me.as("slt_unseen").query(totalsSQL); r.status != 401 { // this node had the control log
			r.refused(503, "unavailable")
			unverified++
		}
		if r := me.call("POST", "/v1/query", `{"sql": "SELECT count(*) FROM d", "allow_partial": true}`); r.status != 200 {
			r.refused(503, "shards_unavailable") // this node had the shard that lists the others
		} else {
			checkPartial(t, r, receipts)
			if partials == 0 {
				partials++
				if _, said := me.shardlog(3, "", "sql", "--allow-partial", totalsSQL); !strings.Contains(said, "PARTIAL") {
					t.Errorf("the command said %q", said)
				}
			}
		}
		n.Start()
		n.AwaitReady()
		awaitStatus(t, 200, func() reply { return me.query(totalsSQL) })
		awaitStatus(t, 401, func() reply { return me.as("slt_unseen").query(totalsSQL) })
	}
	if partials == 0 || unverified != 1 {
		t.Errorf("saw %d partial answers and %d losses of the control log", partials, unverified)
	}
	me.wantRows(totalsSQL, totals(50))
}

func checkPartial(t *testing.T, r reply, receipts []client.Receipt) {
	t.Helper()
	a, want := r.answer(), 0
	for _, receipt := range receipts {
		if receipt.Position <= a.Positions[receipt.Shard] {
			want++
		}
	}
	named := slices.Sorted(slices.Values(slices.AppendSeq(a.MissingShards, maps.Keys(a.Positions))))
	if !a.Partial || r.rows() != fmt.Sprintf("[[%d]]", want) || len(named) != 16 || len(slices.Compact(named)) != 16 {
		t.Errorf("got %s, want a partial count of %d", r.body, want)
	}
}

// The demo's own words must work when pasted into a shell.
func TestDemo(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--demo")
	advice := regexp.MustCompile(`(?s)SHARDLOG_URL=(\S+) SHARDLOG_TOKEN=(\S+)\s+\S+ sql "(.*)"`)
	var found []string
	harness.Eventually(t, "the demo prints a query", func() error {
		out, _ := os.ReadFile(c.LogPath("up"))
		found = advice.FindStringSubmatch(string(out))
		if found == nil {
			return fmt.Errorf("it printed %q", out)
		}
		return nil
	})
	if out, _ := (caller{t, found[1], found[2]}).shardlog(0, "", "sql", found[3]); !strings.Contains(out, "catalog") {
		t.Errorf("got\n%s", out)
	}
	if out, _ := (caller{t, found[1], found[2]}).shardlog(0, "", "alert", "list"); !strings.Contains(out, "errors") {
		t.Errorf("got\n%s", out)
	}
}

func TestVersion(t *testing.T) {
	t.Parallel()
	if out, _ := (caller{t: t}).shardlog(0, "", "version"); !strings.HasPrefix(out, "shardlog ") {
		t.Errorf("got %s", out)
	}
}

func TestAnEmptyMajorityWaitsForAnOperator(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--no-restart", "--query", "1", "--shards", "4")
	me := newTenant(t, c, "acme")
	me.send("d", numbered(0, 10)).ok()
	me.wantRows(totalsSQL, totals(10))
	c.Stop() // so that every replica has everything
	c.Up()
	me.url = c.URL
	began := time.Now()
	me.wantRows(totalsSQL, totals(10))
	wantRefusal := func() {
		t.Helper()
		r := me.call("POST", "/v1/query", `{"sql": "SELECT count(*) FROM d", "allow_partial": true}`)
		// If this machine was suspended, the node has lost the time too, and no log can tell it.
		now := time.Now()
		if leap := now.Round(0).Sub(began) - now.Sub(began); leap > time.Second && strings.Contains(string(r.body), "does not know the time") {
			r.refused(503, "unavailable")
			return
		}
		r.refused(503, "shards_unavailable")
	}

	for _, n := range c.Role("log") {
		n.Kill()
	}
	c.Node("log-2").Wipe()
	c.Node("log-3").Wipe()
	for _, n := range c.Role("log") {
		n.Start()
	}
	wantRefusal()
	if out, _ := me.shardlog(1, "", "status", "--cluster", c.Dir); !strings.Contains(out, "NOT READY") {
		t.Errorf("status said\n%s", out)
	}
	me.shardlog(1, "", "recover", "--vouch", "--cluster", c.Dir)
	wantRefusal()
	me.shardlog(0, "", "recover", "--accept-loss", "--cluster", c.Dir)
	awaitStatus(t, 200, func() reply { return me.query(totalsSQL) })
	me.wantRows(totalsSQL, totals(10))
}

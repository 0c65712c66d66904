package query

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/query/fanout"
	"github.com/lanternwatch/shardlog/internal/query/leaf"
	"github.com/lanternwatch/shardlog/internal/sql"
)

func TestAStandbyBuildsAllViewsOnceAQueryComesToIt(t *testing.T) {
	const early, late = "SELECT count(*) FROM d", "SELECT sum(k) FROM d"
	// A hedged request may have the standby fetch a block.
	c := newCluster(t, 2, 1, withoutHedging)
	_, err := c.compact(c.send(events(1000, 0)).shard)
	c.must(err)
	for range 2 {
		c.expect(early, "[[1000]]")
		c.expect(late, "[[4500]]")
	}
	first := 0
	if len(c.nodes[1].cache.Groups()) > 0 {
		first = 1
	}
	standby := c.nodes[1-first]
	c.eventually("the standby has heard of both queries", func() bool {
		c.expect(early, "[[1000]]")
		c.expect(late, "[[4500]]")
		return standby.views.OnStandby() == 2
	})
	if n := standby.cache.Stats().Fetches; n > 0 || standby.views.Active() > 0 {
		t.Fatalf("it fetched %d times for queries that another node serves", n)
	}

	c.unplug[first]()
	c.nodes[0] = standby
	c.untilServed(early, "[[1000]]", 0)
	if a := c.expect(late, "[[4500]]"); a.Stats.RowsScanned > 0 {
		t.Errorf("the other query scanned %d rows", a.Stats.RowsScanned)
	}
}

func TestARestartedNodeBuildsAllViewsOnceAQueryComesToIt(t *testing.T) {
	const early, late = "SELECT count(*) FROM d", "SELECT sum(k) FROM d"
	dir, err := disk.OpenDir(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	saved := newRepeating(dir, true)
	c := newCluster(t, 1, 1, func(cfg *Config) { cfg.Dir = dir })
	c.send(events(1000, 0))
	var file []repeatingQuery
	c.eventually("both queries are in the file", func() bool {
		for text, rows := range map[string]string{early: "[[1000]]", late: "[[4500]]"} {
			if a, err := c.try(Request{SQL: text, ForAlert: true}); err != nil || fmt.Sprint(a.Rows) != rows {
				t.Fatalf("%s gave %+v, %v", text, a, err)
			}
		}
		file, _ = saved.load()
		return len(file) == 2
	})

	// The same dataset with other rows: the file must decide no answer.
	restarted := newCluster(t, 1, 1)
	restarted.send(events(500, 0))
	for _, q := range file {
		restarted.must(restarted.nodes[0].recall(t.Context(), q))
	}
	restarted.expect(early, "[[500]]")
	if n := restarted.nodes[0].views.Active(); n != 2 {
		t.Errorf("one query brought back %d views", n)
	}
	restarted.untilServed(late, "[[2250]]", 0)

	c.eventually("the text of queries that have stopped leaves the disk", func() bool {
		file, err = saved.load()
		data, _ := dir.Open(repeatingFile)
		defer data.Close()
		size, _ := data.Size()
		return err == nil && len(file) == 0 && size == 9
	})
}

func TestANewStandbyIsToldOfTheQueries(t *testing.T) {
	c := newCluster(t, 3, 1, withoutHedging)
	c.send(events(1000, 0))
	standingBy := func() (nodes []*Node) {
		c.expect("SELECT sum(k) FROM d", "[[4500]]")
		return slices.DeleteFunc(slices.Clone(c.nodes), func(n *Node) bool { return n.views.OnStandby() == 0 })
	}
	c.eventually("the standby is told", func() bool { return len(standingBy()) == 1 })
	standingBy()[0].ChangeDuty(func(d *Duty) { d.Draining = true })
	c.eventually("the next is told", func() bool { return len(standingBy()) == 2 })
}

// KN29.
func TestOnlyARulesQueryGoesToTheDisk(t *testing.T) {
	r, req := newRepeating(nil, false), &leaf.Request{Shards: []logtypes.Shard{0}, SQL: "SELECT count(*) FROM d WHERE who = 'ada'", Priority: admit.Repeating}
	check := func(after string, want bool) {
		if data, _ := r.encode(time.Now()); bytes.Contains(data, []byte("ada")) != want {
			t.Errorf("after %s the file has %q", after, data)
		}
	}
	for _, repeated := range []bool{false, true} {
		r.served(req, &sql.Plan{}, repeated, func() []fanout.Try { return nil })
		check("a lookup", false)
	}
	r.note(req, &sql.Plan{}, time.Now().Add(time.Second))
	check("a mention", false)
	req.Priority = admit.Alert
	r.served(req, &sql.Plan{}, true, func() []fanout.Try { return nil })
	check("an evaluation", true)
}

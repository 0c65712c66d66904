package query

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/query/fanout"
	"github.com/lanternwatch/shardlog/internal/query/views/tally"
)

var handedQueries = map[string]string{"SELECT count(*) FROM d WHERE k < 5": "[[500]]", "SELECT sum(k) FROM d": "[[4500]]"}

// handover is two nodes, of which the owner has views of the only shard.
type handover struct {
	*cluster
	owner, standIn *Node
}

func newHandover(t *testing.T) handover {
	h := handover{cluster: newCluster(t, 2, 1, withoutHedging)}
	first := slices.IndexFunc(h.nodes, func(n *Node) bool { return n.peers.IsFirst(0) })
	h.owner, h.standIn = h.nodes[first], h.nodes[1-first]
	for _, n := range h.nodes {
		n.repeating.keep, n.maxWarmUp = time.Hour, time.Hour
	}
	_, err := h.compact(h.send(events(1000, 0)).shard)
	h.must(err)
	for text, rows := range handedQueries {
		h.untilServed(text, rows, 0)
	}
	h.eventually("the standby has been told", func() bool { return len(h.owner.telling.running) == 0 })
	return h
}

// wantWarm checks that a node answers the very next queries from views that it had built before.
func (h handover) wantWarm(n *Node) {
	h.Helper()
	if active := n.views.Active(); active != int64(len(handedQueries)) {
		h.Fatalf("%s has %d views", n.name, active)
	}
	// The owner's cordon is to be found out by asking it. Its end takes others a moment to notice.
	h.nodes[0] = n
	for text, rows := range handedQueries {
		before := served(n)
		if a := h.expect(text, rows); a.Stats.RowsScanned > 0 || served(n) == before {
			h.Errorf("%s scanned %d rows, and %s served %d queries", text, a.Stats.RowsScanned, n.name, served(n)-before)
		}
	}
}

func TestShardsLeaveAndComeBackWarm(t *testing.T) {
	for name, away := range map[string]Duty{"stopping": {Stopping: true}, "draining": {Draining: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := newHandover(t)
			h.owner.ChangeDuty(func(d *Duty) { *d = away })
			h.eventually("it has handed over", func() bool { return !h.owner.HandingOver() })
			h.wantWarm(h.standIn)

			h.owner.views.DropAll()
			h.owner.ChangeDuty(func(d *Duty) { *d = Duty{} })
			h.eventually("it is ready", func() bool { return h.owner.Ready() == nil })
			h.wantWarm(h.owner)
			h.eventually("the stand-in drops its views", func() bool { return h.standIn.views.Active() == 0 })
			if n := h.standIn.views.OnStandby(); n != len(handedQueries) {
				t.Errorf("it stands by for %d queries", n)
			}
		})
	}
}

// stallWarming keeps a node from building views ahead of a handover, until the result is called.
func stallWarming(n *Node) (resume func()) {
	for range cap(n.warming) {
		n.warming <- struct{}{}
	}
	return func() { <-n.warming }
}

func TestANodeServesUntilItsStandInIsWarm(t *testing.T) {
	h := newHandover(t)
	resume := stallWarming(h.standIn)
	h.owner.ChangeDuty(func(d *Duty) { d.Stopping = true })
	for range 10 {
		h.wantWarm(h.owner)
	}
	resume()
	h.owner.Leave(t.Context())
	h.wantWarm(h.standIn)
}

func TestAStandInStopsPacingItsBuildsBeforeTheOwnerExits(t *testing.T) {
	h := newHandover(t)
	stallWarming(h.standIn)
	// It seems to have no time left, and yet never ends.
	h.standIn.warm(pastDeadline{t.Context()}, h.owner.repeating.list(time.Now()))
	h.owner.ChangeDuty(func(d *Duty) { d.Slow = true })
	h.eventually("it is cordoned", func() bool { return h.owner.peers.Cordon() == fanout.Away })
	h.wantWarm(h.standIn)
}

type pastDeadline struct{ context.Context }

func (pastDeadline) Deadline() (time.Time, bool) { return time.Now(), true }

func TestASlowNodeLeavesAtOnceAndReturnsWarm(t *testing.T) {
	h := newHandover(t)
	stallWarming(h.standIn)
	resume := stallWarming(h.owner)
	h.owner.ChangeDuty(func(d *Duty) { d.Slow = true })
	h.eventually("it is cordoned", func() bool { return h.owner.peers.Cordon() == fanout.Away })
	h.owner.views.DropAll()
	h.owner.ChangeDuty(func(d *Duty) { d.Slow = false })
	for text, rows := range handedQueries {
		h.untilServed(text, rows, 0)
	}
	h.wantWarm(h.standIn)
	if err := h.owner.Ready(); err != ErrWarming {
		t.Errorf("before it is warm, it says %v", err)
	}
	resume()
	h.eventually("it is ready", func() bool { return h.owner.Ready() == nil })
	h.wantWarm(h.owner)
}

func TestANodeStopsWarmingOnceItsOnlyStandInHasGone(t *testing.T) {
	h := newHandover(t)
	stallWarming(h.owner)
	h.owner.restarted.Store(true)
	h.owner.repeating.list(time.Now().Add(2 * time.Hour)) // It forgets them all.
	ended := make(chan bool, 1)
	go func() {
		_, cold := h.owner.takeBack(t.Context(), fanout.Away)
		ended <- cold
	}()
	h.eventually("it has the stand-in's queries", func() bool { return len(h.owner.repeating.list(time.Now())) > 0 })
	h.standIn.ChangeDuty(func(d *Duty) { d.Slow = true })
	h.eventually("it has stopped warming", func() bool { return len(ended) > 0 })
	if !<-ended {
		t.Error("it does not know that it is cold")
	}
}

func TestNodesThatStopTogetherDoNotWaitForEachOther(t *testing.T) {
	h := newHandover(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var leaving sync.WaitGroup
	stallWarming(h.standIn)
	for _, n := range []*Node{h.owner, h.standIn} {
		leaving.Go(func() { n.Leave(ctx) })
	}
	leaving.Wait()
	h.must(ctx.Err())
	for text, rows := range handedQueries {
		h.expect(text, rows) // by the coordinator itself
	}
}

func TestNodesThatStartColdTogetherKeepTheirShards(t *testing.T) {
	for ago, together := range map[time.Duration]bool{-time.Hour: true, time.Minute: false} {
		h := newHandover(t)
		h.owner.restarted.Store(true)
		h.standIn.duty.change(func() { h.standIn.duty.resumed, h.standIn.duty.cold = time.Now().Add(-ago), true })
		if queries, cold := h.owner.takeBack(t.Context(), fanout.Away); cold != together || together != (queries == 0) {
			t.Errorf("beside a node that started cold %v ago, it waits for %d queries", ago, queries)
		}
	}
}

func TestTheFirstNodeToStartColdServesNoOthersShards(t *testing.T) {
	c := newCluster(t, 2, 16, withoutHedging, func(cfg *Config) { cfg.Duty.Starting = true })
	if c.nodes[0].peers.IsFirst(c.send(events(1000, 0)).shard) {
		slices.Reverse(c.nodes)
	}
	early, owner := c.nodes[0], c.nodes[1]
	start := func(n *Node) {
		n.restarted.Store(true)
		n.ChangeDuty(func(d *Duty) { d.Starting, n.awaitOthers = false, time.Hour })
		c.eventually("it is ready", func() bool { return n.Ready() == nil })
	}
	start(early)
	var asking sync.WaitGroup
	asking.Go(func() { c.expect("SELECT sum(k) FROM d", "[[4500]]") })
	time.Sleep(50 * time.Millisecond) // in which a node that did not wait would answer
	start(owner)
	asking.Wait()
	if early.cache.Stats().Fetches > 0 {
		t.Error("it read the other node's shard")
	}
}

func served(n *Node) int64 { return n.views.Count(tally.Served) }

// KN41
func TestAPanelKeepsItsPriorityOnEveryNodeThroughARestart(t *testing.T) {
	const panel = "SELECT k FROM d ORDER BY time LIMIT 1" // It has no view to be handed over with.
	c := newCluster(t, 3, 1, withoutHedging)
	c.send(events(10, 0))
	c.expect(panel, "[[0]]")
	restarting, text := c.nodes[0], textKeyOf(tenant.ID, panel)
	wantRepeating := func(when string) {
		for _, n := range c.nodes {
			if p, _ := n.priorityOf(&tenant, &Request{}, text); p != admit.Repeating {
				t.Errorf("%s, it has priority %d on %s", when, p, n.name)
			}
		}
	}
	restarting.Leave(t.Context())
	wantRepeating("once its coordinator has left")

	restarting.answered[text>>48].Store(0)
	restarting.ChangeDuty(func(d *Duty) { *d = Duty{} })
	c.eventually("it is ready", func() bool { return restarting.Ready() == nil })
	wantRepeating("once that is back")
}

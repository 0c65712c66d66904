package query

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/quota"
)

func TestRulesPassAFullGateAndFullMemoryOnEveryNode(t *testing.T) {
	c := newCluster(t, 3, 8, withoutHedging)
	c.must(c.resize(8))
	for i := range int64(20) {
		c.send(events(50, 50*i))
	}
	limited := tenant
	limited.Limits[quota.ConcurrentQueries], limited.Limits[quota.AlertQueriesPerMinute] = 1, 1
	id := admit.Tenant(tenant.ID)
	for _, n := range c.nodes {
		c.must(n.gate.Enter(t.Context(), id, admit.Repeating, 1))
		for size := n.memory.Largest(); size > 0; size /= 2 {
			for n.memory.Open(id, admit.Repeating, 0).ChargeAhead(size) {
			}
		}
	}
	const sum = "SELECT sum(k) FROM d"
	for _, req := range []Request{{SQL: sum, ForAlert: true}, {SQL: sum, AlertPriority: true}, {SQL: "SELECT * FROM (" + sum + ") AS s UNION " + sum, ForAlert: true}} {
		req.NoResultCache = true
		a, err := c.nodes[0].Query(t.Context(), limited, req)
		if err != nil || fmt.Sprint(a.Rows) != "[[4500]]" || len(a.Warnings) > 0 {
			t.Fatalf("%+v got %+v, %v", req, a, err)
		}
		a.Release()
	}
	if _, err := c.nodes[0].Query(t.Context(), limited, Request{SQL: sum}); !apierr.Is(err, apierr.OverLimit) {
		t.Errorf("another query got: %v", err)
	}
}

func TestPastItsQuotaAQueryLosesItsPriorityAndSaysSo(t *testing.T) {
	c, limited := newCluster(t, 1, 1), tenant
	limited.Limits[quota.AlertQueriesPerMinute] = 2
	var warned []bool
	for range 10 {
		a, err := c.nodes[0].Query(t.Context(), limited, Request{SQL: "SELECT 1", AlertPriority: true})
		c.must(err)
		warned = append(warned, strings.Contains(fmt.Sprint(a.Warnings), "alert_queries_per_minute"))
		a.Release()
	}
	if warned[0] || warned[1] || !warned[8] && !warned[9] {
		t.Errorf("these had a warning: %v", warned)
	}
}

func TestAQueryRepeatsWhateverItsTimes(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		const panel = "SELECT count(*) FROM d WHERE time > '%s' AND time < to_timestamp(%d) AND status = %d AND service = '%s'"
		answered := new(answeredTexts)
		answered.note(textKeyOf(1, fmt.Sprintf(panel, "2027-01-08T09:59:59.5Z", 1799400000, 500, "cart-1")))
		again := fmt.Sprintf(panel, "2027-01-08T10:00:10Z", 1799400010, 500, "cart-1")
		if answered.priority(textKeyOf(1, again)) != admit.Repeating {
			t.Error("a refreshed panel is new")
		}
		for _, other := range []textKey{textKeyOf(2, again), textKeyOf(1, strings.Replace(again, "500", "404", 1)), textKeyOf(1, strings.Replace(again, "cart-1", "cart-2", 1))} {
			if answered.priority(other) != admit.New {
				t.Error("another tenant's query, or one with another filter, repeats")
			}
		}
		time.Sleep(time.Hour)
		if answered.priority(textKeyOf(1, again)) != admit.New {
			t.Error("it still repeats after an hour")
		}
	})
}

func TestRulesAreLateOnlyLatelyAndOnABusyMachine(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		busy := true
		l := lateness{busy: func() bool { return busy }}
		expect := func(when string, want time.Duration) {
			t.Helper()
			if got := l.delay(); got != want {
				t.Errorf("%s, rules are %v late", when, got)
			}
		}
		for range 10 {
			l.note(-time.Millisecond)
		}
		l.note(time.Minute)
		expect("with one late rule in 11", 0)
		l.note(time.Second)
		expect("with two", time.Second)
		busy = false
		expect("on an idle machine", 0)
		busy = true
		time.Sleep(lateSpan)
		expect("later", 0)
	})
}

func TestEventsAreBlamedOnlyForADelayThatSheddingLeaves(t *testing.T) {
	for left, want := range map[time.Duration]time.Duration{0: 0, time.Second: time.Second} {
		inVirtualTime(t, func(t *testing.T) {
			var s shedding
			var blamed time.Duration
			for range 60 {
				time.Sleep(time.Second)
				slowing := blamed > 0
				blamed = max(blamed, s.blame(slowing, func(shed bool) time.Duration {
					if slowing && !shed {
						t.Error("events are being refused, and queries are not shed")
					}
					return map[bool]time.Duration{false: time.Minute, true: left}[shed]
				}))
			}
			if blamed != want {
				t.Errorf("with rules %v late in spite of shedding, the events were blamed for %v", left, blamed)
			}
		})
	}
}

func TestABusyNodeShedsACrowdsViewsForASurgeAndKeepsItsRules(t *testing.T) {
	const panels, kept = 200, 32 + 1
	var idle atomic.Int64
	c := newCluster(t, 1, 1, func(cfg *Config) { cfg.Hurry, cfg.Load = false, func() float64 { return float64(1 - idle.Load()) } })
	n := c.nodes[0]
	c.send(events(1000, 0))
	refresh := func() {
		for i := range panels {
			c.expect(fmt.Sprintf("SELECT count(*) FROM d WHERE v >= %d", i), fmt.Sprintf("[[%d]]", 1000-i))
		}
	}
	refresh()
	refresh()
	rule := Request{SQL: "SELECT sum(k) FROM d", ForAlert: true}
	for range 2 {
		_, err := c.try(rule)
		c.must(err)
	}
	if got := n.views.Active(); got != panels+1 {
		t.Fatalf("there are %d views", got)
	}
	poller := NewLatenessPoller(n.pool, "", *n.members.Load())
	c.eventually("only the oldest panels and the rule have views", func() bool {
		poller.RulesLate(t.Context(), true)
		_, err := c.deleteKey(10) // It matches nothing, and has the set take a step.
		c.must(err)
		time.Sleep(200 * time.Millisecond)
		return n.views.Active() == kept
	})
	c.eventually("the rule is served from its view", func() bool {
		a, err := c.try(rule)
		c.must(err)
		return a.Stats.BlocksCached > 0 && n.views.Active() == kept
	})
	idle.Store(1)
	c.eventually("views come back after the surge", func() bool {
		refresh()
		return n.views.Active() > kept
	})
}

func TestAMachineIsFullAtTwoPollsInARow(t *testing.T) {
	var l lateness
	var full []bool
	now := time.Now()
	for i, load := range []float64{1, 0.5, 1, 1, 1, 0.5} {
		full = append(full, l.noteLoad(load, now.Add(time.Duration(i)*time.Second)))
	}
	if fmt.Sprint(full) != "[false false false true true false]" {
		t.Errorf("it was full: %v", full)
	}
}

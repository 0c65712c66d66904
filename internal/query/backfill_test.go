package query

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/query/views/meta"
	"github.com/lanternwatch/shardlog/internal/query/views/policy"
	"github.com/lanternwatch/shardlog/internal/query/views/tally"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// backfiller is a policy that orders one backfill when it is told to.
type backfiller struct {
	*policy.Limits
	times sql.Range
	// It takes no step while it is paused.
	paused, due, dropsLateRows atomic.Bool
}

func (p *backfiller) NextStep(s policy.Status, pace *policy.Pace, at policy.Moment) policy.Step {
	if p.paused.Load() {
		return policy.Step{Backfill: p.due.Swap(false)}
	}
	return policy.Step{Kind: p.Limits.NextStep(s, pace, at).Kind}
}

func (p *backfiller) Backfill(sql.Range, meta.Flow, *policy.Pace, policy.Room) (sql.Range, int64) {
	return p.times, 5 * second
}

func (p *backfiller) Retire(f meta.Flow, _ []*policy.View, _ *policy.Pace, _ policy.Room, _ policy.Moment) (order meta.Retirement) {
	if p.dropsLateRows.Load() {
		order.Late = len(f.Late)
	}
	return order
}

// The set goes on advancing while a backfill waits for its blocks. What it reads counts only if it can still be made exact.
func TestABackfillThatIsOvertakenGivesThePlainAnswer(t *testing.T) {
	for name, c := range map[string]struct{ deletes, dropsLateRows bool }{"late rows": {}, "a delete": {deletes: true}, "dropped late rows": {dropsLateRows: true}} {
		t.Run(name, func(t *testing.T) {
			inVirtualTime(t, func(t *testing.T) {
				s := newLoneStage(t, 1)
				var slow atomic.Bool
				s.readsFrom = hookedStore{s.blobs, func(context.Context, string) error {
					if slow.Swap(false) {
						time.Sleep(900 * time.Millisecond)
					}
					return nil
				}}
				from := s.clock.Load() - 200*second
				old := func() []event {
					list := events(300, 0)
					for i := range list {
						list[i] = event{from + s.rng.Int64N(20*second), int64(i % 9), int64(i)}
					}
					return list
				}
				p := &backfiller{Limits: policy.Hurried(), times: sql.Range{Min: from, Max: from + 20*second}}
				p.dropsLateRows.Store(c.dropsLateRows)
				s.policy = p
				s.restart()
				s.begin(0)
				s.send(old())
				compact := func() {
					_, err := s.compactInto(s.layout.Home(s.id), 1)
					s.must(err)
				}
				compact()
				for range 3 {
					s.clock.Add(1)
					s.compare("SELECT count(DISTINCT who), sum(v)" + alertWindow)
					time.Sleep(time.Second)
				}
				s.send(old())
				compact() // The node has yet to read the new block.
				time.Sleep(2 * time.Second)

				p.paused.Store(true)
				s.send(old())
				if c.deletes {
					s.erase("who = 'user-3'", func(e event) bool { return e.k == 3 })
				}
				time.Sleep(time.Second)
				slow.Store(true)
				p.due.Store(true)
				s.eventually("the backfill waits", func() bool { return !slow.Load() })
				advanced := s.count(tally.Advanced)
				p.paused.Store(false)
				time.Sleep(500 * time.Millisecond)
				if s.count(tally.Advanced) == advanced || s.count(tally.Backfilled) > 0 {
					t.Fatal("the backfill was not overtaken")
				}
				for range 4 { // It gets a view, which is folded from the kept rows.
					time.Sleep(time.Second)
					s.clock.Add(1)
					s.compare("SELECT count(DISTINCT who), sum(v), count(*) FROM d WHERE time < " + stamp(from+20*second))
				}
				if taken := s.count(tally.Backfilled) > 0; taken == (c.deletes || c.dropsLateRows) {
					t.Errorf("the backfill was taken in: %t", taken)
				}
			})
		})
	}
}

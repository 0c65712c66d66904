package query

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit/limit"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// stalledLog keeps its readers waiting past any timeout, as a node does that gets no processor.
type stalledLog struct {
	log.Log
	over <-chan struct{}
}

func (l stalledLog) Committed(ctx context.Context, s logtypes.Shard) (logtypes.Position, error) {
	<-l.over
	return l.Log.Committed(ctx, s)
}

// Bug K9. Each coordinator has one query, so no node's own gate has a reason to refuse.
func TestALargeStarvedFleetRefusesQueriesThatWouldTimeOut(t *testing.T) {
	for _, partitions := range []shard.Width{1, 64} {
		t.Run(fmt.Sprint(partitions, " partitions"), func(t *testing.T) {
			over := make(chan struct{})
			c := newCluster(t, 49, 64, withoutHedging, func(cfg *Config) {
				cfg.Log, cfg.CoreWait = stalledLog{cfg.Log, over}, func() float64 { return 50 }
			})
			endStall := sync.OnceFunc(func() { close(over) })
			defer endStall()
			c.must(c.resize(partitions))
			c.send(events(10, 0))
			for _, n := range c.nodes {
				n.spans.Put(c.id, uint32(partitions), 1)
			}

			const count = "SELECT count(v) FROM d"
			c.within(time.Minute, "a query is refused", func() bool {
				errs := make([]error, 16)
				var asking sync.WaitGroup
				for i := range errs {
					asking.Go(func() {
						_, errs[i] = c.nodes[i].Query(t.Context(), tenant, Request{SQL: count, Timeout: time.Second, ForAlert: i < 2})
					})
				}
				asking.Wait()
				if i := slices.Index(errs[:2], error(errNoPermit)); i >= 0 {
					t.Errorf("an alert rule was refused: %v", errs[i])
				}
				return slices.ContainsFunc(errs, func(err error) bool { return err == errNoPermit && apierr.Is(err, apierr.OverLimit) })
			})

			endStall()
			c.within(time.Minute, "a query is answered again", func() bool {
				a, err := c.try(Request{SQL: count})
				if err != nil {
					return false
				}
				defer a.Release()
				if got := fmt.Sprint(a.Rows); got != "[[10]]" {
					t.Errorf("got %s", got)
				}
				return true
			})
		})
	}
}

func TestTurnsAreLimitedOnlyAfterATimeoutAndComeBack(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		const served, failed, timedOut = permitOp(limit.Served), permitOp(limit.Failed), permitOp(limit.Starved)
		var keeper permitKeeper
		var lastID uint64
		wide, narrow := permitClass{1, true}, permitClass{1, false}
		expect := func(when string, class permitClass, want int) (ids []uint64) {
			t.Helper()
			for range 100 {
				lastID++
				if keeper.apply(takePermit, class, lastID) {
					ids = append(ids, lastID)
				}
			}
			if len(ids) != want {
				t.Fatalf("%s: %d turns of 100, want %d", when, len(ids), want)
			}
			return ids
		}
		end := func(op permitOp, class permitClass, ids []uint64) {
			for _, id := range ids {
				keeper.apply(op, class, id)
			}
		}
		end(timedOut, wide, expect("before any timeout", wide, 100))
		expect("narrow queries", narrow, 100)
		expect("another tenant", permitClass{2, true}, 100)
		for _, want := range []int{50, 25, 12, 6, 3, 1, 1} {
			ids := expect("after timeouts", wide, want)
			time.Sleep(time.Second)
			end(timedOut, wide, ids)
		}
		end(failed, wide, expect("at the least", wide, 1))
		end(served, wide, expect("after a turn was given back", wide, 1))
		expect("after a query was served", wide, 2)
		time.Sleep(permitLasts)
		expect("after those turns were lost", wide, 2)
		time.Sleep(20 * time.Second)
		ids := expect("after a quiet time", wide, 100)
		time.Sleep(DefaultTimeout)
		end(timedOut, wide, ids)
		if len(keeper.taken) != 0 {
			t.Errorf("%d turns are remembered", len(keeper.taken))
		}
		expect("after timeouts that outlasted their turns", wide, 1)
	})
}

package query

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log"
)

// askedLog counts the questions that queries put to it.
type askedLog struct {
	log.Log
	asked *atomic.Int64
}

func (l askedLog) Committed(ctx context.Context, s logtypes.Shard) (logtypes.Position, error) {
	if ctx.Value(l.asked) != nil {
		l.asked.Add(1)
	}
	return l.Log.Committed(ctx, s)
}

func TestQueriesOfOneRoundAskTheLogOnce(t *testing.T) {
	var asked atomic.Int64
	c := newCluster(t, 1, 1, func(cfg *Config) { cfg.Log = askedLog{cfg.Log, &asked} })
	ctx := context.WithValue(t.Context(), &asked, true)
	for round, questions := range []int64{3, 1, 1} {
		c.send(events(1, 0))
		asked.Store(0)
		for range 3 {
			a, err := c.nodes[0].Query(ctx, Tenant{ID: c.id.Tenant}, Request{SQL: countAll, Round: uint64(round)})
			c.must(err)
			if got, want := a.Rows[0][0].Int(), int64(round+1); got != want {
				t.Errorf("got %d, want %d", got, want)
			}
		}
		if asked.Load() != questions {
			t.Errorf("round %d took %d questions, want %d", round, asked.Load(), questions)
		}
	}
}

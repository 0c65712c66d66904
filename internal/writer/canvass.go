package writer

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// A Canvass puts the same questions to consecutive shards of a dataset, and changes nothing.
type Canvass[T any] struct {
	Dataset shard.DatasetID
	// Topic is comparable. Canvasses whose topics are equal must have the same Ask and Patience, since one may answer for the other.
	Topic any
	// Patience, unless zero, is how long a shard has to answer.
	Patience time.Duration
	// Ask's result must not be changed.
	Ask func(ctx context.Context, at logtypes.Shard) (T, error)
}

// Finding is what one shard said in a canvass.
type Finding[T any] struct {
	Answer T
	Err    error
	// isVoid is set if the rider that asked went ahead of the convoy, or gave up. It then counts for no other.
	isVoid bool
}

type canvassKey struct {
	topic any
	first logtypes.Shard
	count int
}

// findings are those of one leg. done is closed once none is missing.
type findings[T any] struct {
	of      []Finding[T]
	missing atomic.Int32
	done    chan struct{}
}

// Run returns a finding for each shard. All were asked after the call began.
func (s Canvass[T]) Run(ctx context.Context, c *Client, shards []logtypes.Shard) []Finding[T] {
	// The first rider to bring a topic to a stop asks for the rest.
	led, followed := map[leg]*findings[T]{}, map[leg]*findings[T]{}
	legs, alight := c.board(ctx, s.Dataset, shards, canvassing, func(l leg) bool {
		key := canvassKey{s.Topic, shards[l.from], l.to - l.from}
		if others, ok := l.stop.canvasses[key].(*findings[T]); ok {
			followed[l] = others
			return false
		}
		led[l] = &findings[T]{done: make(chan struct{})}
		l.stop.canvasses[key] = led[l]
		return true
	})
	defer alight()

	all := make([]Finding[T], len(shards))
	var g errgroup.Group
	g.SetLimit(FanOut)
	ask := func(l leg, shared *findings[T]) {
		begun, due, isEarly := l.begin(ctx)
		limited, cancel := s.limit(begun, due)
		shared.of = all[l.from:l.to]
		shared.missing.Store(int32(l.to - l.from))
		for i := l.from; i < l.to; i++ {
			g.Go(func() error {
				answer, err := s.Ask(limited, shards[i])
				all[i] = Finding[T]{answer, err, isEarly || ctx.Err() != nil}
				l.finishCall()
				if shared.missing.Add(-1) == 0 {
					cancel()
					close(shared.done)
				}
				return nil
			})
		}
	}
	unshared := func() *findings[T] { return &findings[T]{done: make(chan struct{})} }
	for _, l := range legs {
		if l.stop == nil {
			ask(l, unshared())
		} else if led[l] != nil {
			ask(l, led[l])
		}
	}
	for _, l := range legs {
		if others := followed[l]; others != nil && !others.copyTo(l.patience, all[l.from:l.to]) {
			ask(leg{from: l.from, to: l.to}, unshared())
		}
	}
	_ = g.Wait() // none fails
	return all
}

func (s Canvass[T]) limit(ctx context.Context, due time.Time) (context.Context, context.CancelFunc) {
	if s.Patience == 0 {
		return context.WithCancel(ctx)
	}
	return context.WithDeadline(ctx, due.Add(s.Patience))
}

// copyTo waits for the findings, and reports whether they count.
func (f *findings[T]) copyTo(patience <-chan struct{}, into []Finding[T]) bool {
	select {
	case <-f.done:
	case <-patience:
		return false
	}
	copy(into, f.of)
	return !slices.ContainsFunc(f.of, func(one Finding[T]) bool { return one.isVoid })
}

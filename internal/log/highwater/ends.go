package highwater

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

const (
	asksAtOnce = 16
	askTimeout = 2 * time.Second
	// A log that gives no answer is asked again, after a pause that doubles from the first of these to the second.
	minAskPause, maxAskPause = 500 * time.Millisecond, time.Minute
)

// askAfterLosses asks every log for its end after each accepted loss, until ctx ends. The replies raise the positions.
func (h *Log) askAfterLosses(ctx context.Context) {
	var unanswered []logtypes.Shard
	var again <-chan time.Time
	for pause := minAskPause; ; pause = min(2*pause, maxAskPause) {
		select {
		case <-ctx.Done():
			return
		case <-again:
		case <-h.unasked:
			unanswered, pause = unanswered[:0], minAskPause
			for slot := range h.seen {
				unanswered = append(unanswered, logtypes.Shard(slot)-1)
			}
		}
		unanswered, again = h.askForEnds(ctx, unanswered), nil
		if len(unanswered) > 0 {
			again = time.After(pause)
		}
	}
}

// askForEnds returns the logs that gave no answer.
func (h *Log) askForEnds(ctx context.Context, logs []logtypes.Shard) (unanswered []logtypes.Shard) {
	var mu sync.Mutex
	var asking errgroup.Group
	asking.SetLimit(asksAtOnce)
	for _, shard := range logs {
		asking.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, askTimeout)
			defer cancel()
			if _, err := h.Committed(ctx, shard); err != nil {
				mu.Lock()
				defer mu.Unlock()
				unanswered = append(unanswered, shard)
			}
			return nil
		})
	}
	_ = asking.Wait() // none fails
	return unanswered
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

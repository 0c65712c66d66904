package leaf

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/log"
)

// slowLog answers after a delay, with where it ended when it was asked.
type slowLog struct {
	log.Log
	delay          time.Duration
	end, questions atomic.Uint64
}

func (l *slowLog) Committed(ctx context.Context, _ logtypes.Shard) (logtypes.Position, error) {
	l.questions.Add(1)
	end := l.end.Load()
	select {
	case <-time.After(l.delay):
		return logtypes.Position(end), nil
	case <-ctx.Done():
		return 0, log.ErrUnavailable
	}
}

// CHK9
func TestRequestsShareQuestionsToASlowLogAndStayFresh(t *testing.T) {
	const requests = 500
	for _, c := range []struct {
		delay, longest time.Duration
		questions      uint64
	}{{time.Second, 4 * time.Second, requests / 10}, {10 * time.Millisecond, 10 * time.Millisecond, requests}} {
		simtime.Test(t, func(t *testing.T) {
			logs := &slowLog{delay: c.delay}
			l := New(Config{Log: logs}, slog.New(slog.DiscardHandler))
			var all sync.WaitGroup
			for i := range requests {
				time.Sleep(c.delay / 100)
				all.Go(func() {
					timeout := c.longest + 1
					if i%3 == 0 { // It may give up a question that others wait for.
						timeout = c.delay / 4
					}
					ctx, cancel := context.WithTimeout(t.Context(), timeout)
					defer cancel()
					acknowledged := logtypes.Position(logs.end.Add(1))
					got, err := l.confirm(ctx, 0)
					if err == nil && got < acknowledged || err != nil && timeout > c.longest {
						t.Errorf("after %d was acknowledged it got %d, %v", acknowledged, got, err)
					}
				})
			}
			all.Wait()
			if n := logs.questions.Load(); n > c.questions {
				t.Errorf("%d questions that each take %v", n, c.delay)
			}
		})
	}
}

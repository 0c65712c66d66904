package control

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log"
)

// countedLog counts the questions that Sync puts.
type countedLog struct {
	log.Log
	asked *atomic.Int64
}

func (l countedLog) Committed(ctx context.Context, s logtypes.Shard) (logtypes.Position, error) {
	l.asked.Add(1)
	return l.Log.Committed(ctx, s)
}

func TestACrowdOfDoubtingRequestsSharesItsQuestions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newLaggard(t, 0)
		n.pause()
		var asked atomic.Int64
		n.log = countedLog{n.log, &asked}
		n.setLag(time.Second)
		var requests sync.WaitGroup
		for range 1000 {
			time.Sleep(time.Millisecond)
			requests.Go(func() {
				if _, err := n.Authenticate(n.ctx(), "no token"); !apierr.Is(err, apierr.Unauthorized) {
					t.Errorf("got %v", err)
				}
			})
		}
		requests.Wait()
		if most := int64(time.Second/askEvery) + 2; asked.Load() > most {
			t.Errorf("the log was asked %d times, want at most %d", asked.Load(), most)
		}
	})
}

func TestACrowdThatWaitsForALateAnswerDoesNotPoll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const crowd = 100
		n := newLaggard(t, 0)
		n.setLag(10 * time.Second)
		time.Sleep(time.Minute)
		n.pause()
		var looks atomic.Int64
		n.since = func(t time.Time) time.Duration { looks.Add(1); return sinceEvenAsleep(t) }
		n.resume()
		var requests sync.WaitGroup
		began := time.Now()
		for range crowd {
			requests.Go(func() { _, _ = n.Authenticate(n.ctx(), n.good) })
		}
		requests.Wait()
		if waited := time.Since(began); waited < 5*time.Second || looks.Load() > crowd*int64(waited/lookEvery)/4 {
			t.Errorf("in %v the requests looked at the view's age %d times", waited, looks.Load())
		}
	})
}

package simulation

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/log"
)

// longPause outlasts every timer under Hurry.
const longPause = 25 * time.Second

// dice are the seeded choices of one actor.
type dice struct {
	mu  sync.Mutex
	rng *rand.Rand
}

func newDice(seed, actor uint64) *dice { return &dice{rng: rand.New(rand.NewPCG(seed, actor))} }

func (d *dice) below(n int) int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.rng.IntN(n)
}

func (d *dice) upTo(limit time.Duration) time.Duration { return time.Duration(d.below(int(limit))) }

// network delays and loses calls until it is healed.
type network struct {
	*dice
	healed atomic.Bool
	late   sync.WaitGroup
}

// faultless is the key of a context whose calls meet no fault.
type faultless struct{}

// cross is one leg of a call, and reports whether it arrived.
func (n *network) cross(ctx context.Context) bool {
	wait, roll := n.upTo(20*time.Millisecond), n.below(1000)
	switch {
	case n.healed.Load() || ctx.Value(faultless{}) != nil:
		roll = 1000
	case roll < 3:
		time.Sleep(n.upTo(longPause)) // a paused process does not see its deadline
		return true
	case roll < 60:
		wait = n.upTo(time.Second)
	}
	select {
	case <-time.After(wait):
		return roll < 60 || roll >= 75
	case <-ctx.Done():
		return false
	}
}

func (n *network) blobHook(ctx context.Context, op blobtest.Op, _ string) error {
	// Delete runs the hook for each name, so treat most of those as one call.
	if op == blobtest.Delete && n.below(50) != 0 || n.cross(ctx) {
		return nil
	}
	return blob.ErrUnavailable
}

// faultyLog does all that log.Log allows: a record may be ordered twice, and a
// copy may turn up long after its call has returned.
type faultyLog struct {
	log.Log
	net *network
}

func (l faultyLog) Append(ctx context.Context, s logtypes.Shard, record []byte) (log.Appended, error) {
	resent, forever := false, context.WithoutCancel(ctx)
	if !l.net.healed.Load() {
		switch l.net.below(30) {
		case 0:
			resent = true
			_, _ = l.Log.Append(forever, s, record)
		case 1:
			resent = true
			l.net.late.Go(func() {
				time.Sleep(l.net.upTo(longPause))
				_, _ = l.Log.Append(forever, s, record)
			})
		}
	}
	if !l.net.cross(ctx) {
		return log.Appended{}, log.ErrUnavailable
	}
	a, err := l.Log.Append(forever, s, record)
	a.Resent = resent
	if err == nil && !l.net.cross(ctx) {
		return log.Appended{}, log.ErrUnavailable
	}
	return a, err
}

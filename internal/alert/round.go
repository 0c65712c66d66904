package alert

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// roundLasts bounds how old an evaluation's now() is when it begins.
const roundLasts = time.Second

// round is shared by evaluations that were all due before it began. They have one now(), and each log is asked for its position once.
type round struct {
	// id is random, since other nodes know rounds by it. It is zero for a query that shares nothing.
	id  uint64
	now logtypes.Time
	// isPast is set in a copy whose now is long before it began. Its query leaves out later events.
	isPast bool
	// notBefore is set in a copy too. The default offset of a rule in PromQL takes its query no further back.
	notBefore logtypes.Time
	number    uint64
	began     time.Time
}

// rounds is safe for concurrent use.
type rounds struct {
	begun  atomic.Uint64
	latest atomic.Pointer[round]
}

// after returns a round that is none of the first so many.
func (r *rounds) after(ctx context.Context, c Clock, begun uint64) (round, error) {
	if latest := r.latest.Load(); latest != nil && latest.number > begun && time.Since(latest.began) < roundLasts {
		return *latest, nil
	}
	next := round{id: rand.Uint64(), number: r.begun.Add(1), began: time.Now()}
	var err error
	next.now, err = c.Now(ctx)
	if err == nil {
		r.latest.Store(&next)
	}
	return next, err
}

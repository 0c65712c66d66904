package alert

import (
	"context"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// Clock gives the time that the log nodes agree on. A rule over the last five minutes, run
// by a clock that is hours off, would see no events and resolve every alert.
type Clock interface {
	// Now fails unless the time is known. Every evaluation's now() comes from it.
	Now(context.Context) (logtypes.Time, error)
	// Estimate never fails, and is for timers.
	Estimate() time.Time
}

type clock struct{ Clock }

func (c clock) now() logtypes.Time { return logtypes.TimeOf(c.Estimate()) }

// monotonic returns the moment of this process's clock at which it was t.
func (c clock) monotonic(t logtypes.Time) time.Time {
	return time.Now().Add(-max(0, time.Duration(c.now()-t)))
}

// unlessMisdated returns zero for a past time that is well ahead of now, since a clock that has been set right since gave it.
func unlessMisdated(t, now logtypes.Time) logtypes.Time {
	const slack = 10 * time.Second
	if t > now.Add(slack) {
		return 0
	}
	return t
}

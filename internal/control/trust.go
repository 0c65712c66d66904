package control

import (
	"context"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
)

// A revocation reaches every connected node within five seconds, and yet service goes on while
// the control log is down. So a view that the log has not confirmed lately may vouch for a token
// only if the log cannot be reached. The view's age does not show that: a process that was paused
// or starved has heard nothing because it was not listening. Silence counts against the log only
// while this process runs, and until there has been enough of it, a request asks the log itself.

const (
	// trustFor is how long a confirmation lets the view vouch for tokens: the five seconds, less some slack.
	trustFor = 4 * time.Second
	// A process that notes every awakeEvery that it runs, and has not for stalledAfter, has stalled.
	awakeEvery, stalledAfter = 250 * time.Millisecond, time.Second
)

// mayVouch reports whether a token that the view holds may be accepted without asking the log.
// On a node that runs unhindered that is always so, and an outage of the log delays no request.
// After a stall, one Sync that runs out of time is enough to make it so again.
func (v *View) mayVouch() bool {
	age := v.Age()
	if age < trustFor {
		return true
	}
	return v.noteAwake() >= v.stretch(syncTimeout) && age >= v.stretch(trustFor)
}

// noteAwake returns how long this process has run since it last stalled.
func (v *View) noteAwake() time.Duration {
	v.mu.Lock()
	defer v.mu.Unlock()
	now := time.Now()
	if now.Sub(v.lastAwake) > stalledAfter {
		v.awakeSince = now
	}
	v.lastAwake = now
	return now.Sub(v.awakeSince)
}

func (v *View) watchForStalls(ctx context.Context) {
	for {
		v.noteAwake()
		select {
		case <-ctx.Done():
			return
		case <-beat.After(awakeEvery):
		}
	}
}

func (v *View) stretch(patience time.Duration) time.Duration {
	if v.Stretch == nil {
		return patience
	}
	return v.Stretch(patience)
}

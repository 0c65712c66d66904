package control

import (
	"cmp"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// A token or a group ends at a date, by the agreed time, which follows wall clocks and so may have been wrong when the date was set.
// It therefore also ends after its lifetime of running time, which only monotonic clocks advance.
//
// The running time is the sum of a chain of ticks in the control log. Each tick counts only the time since its sender saw the tick
// before it, and a token's creation is itself a tick. So the running time since a token's creation never exceeds the real time, and
// no token ends early. It may fall short, which matters only to a wrongly dated token. See journal/running-time.md.

// End says when a token or a group stops working. The zero End never comes.
type End struct {
	// Expires is the date, by the agreed time.
	Expires logtypes.Time `json:"expires,omitempty"`
	// RunsOut is the running time. It is zero in an End that was set before cluster version 4, which has only its date.
	RunsOut time.Duration `json:"runs_out,omitempty"`
}

// moment is a point in time by both measures.
type moment struct {
	date logtypes.Time
	ran  time.Duration
}

func (e End) ranOut(ran time.Duration) bool { return e.RunsOut != 0 && ran >= e.RunsOut }

func (e End) hasCome(now moment) bool {
	return e.Expires != 0 && now.date >= e.Expires || e.ranOut(now.ran)
}

// earlier returns the End that comes as soon as either of two has.
func earlier(a, b End) End {
	switch {
	case a.RunsOut != 0 && b.RunsOut != 0:
		return End{min(a.Expires, b.Expires), min(a.RunsOut, b.RunsOut)}
	case a.Expires == 0 || b.Expires == 0:
		return cmp.Or(a, b)
	case a.Expires < b.Expires:
		return a
	}
	return b
}

// later returns an End that comes no sooner than either of two. A zero End counts as absent here.
func later(a, b End) End {
	switch {
	case a.RunsOut != 0 && b.RunsOut != 0:
		return End{max(a.Expires, b.Expires), max(a.RunsOut, b.RunsOut)}
	case a.Expires > b.Expires:
		return a
	}
	return b
}

// runningTime is the state's part.
type runningTime struct {
	Total time.Duration `json:"total"`
	// LastTick is the position of the last tick, or zero if this log has had none.
	LastTick logtypes.Position `json:"last_tick"`
}

// A tick says that some time has passed since the tick at a position was committed.
type tick struct {
	Since  logtypes.Position `json:"since"`
	Passed time.Duration     `json:"passed"`
}

// count applies a record's tick, if it has one. If another tick has come in between, the two overlap, so this one adds nothing.
// It still becomes the last, because a later tick must count no time from before the token that this record may create.
func (r *runningTime) count(pos logtypes.Position, t *tick) {
	if t == nil {
		return
	}
	if t.Since == r.LastTick {
		r.Total += t.Passed
	}
	r.LastTick = pos
}

// sighting says when a view first had the state's last tick.
type sighting struct {
	tick logtypes.Position
	at   time.Time
}

// noteTick is called with the lock held, whenever the view's state may have changed.
func (v *View) noteTick() {
	if last := v.machine.Running.LastTick; last != v.sighted.tick {
		v.sighted = sighting{last, time.Now()}
	}
}

func (v *View) nextTick() *tick {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return &tick{v.sighted.tick, time.Since(v.sighted.at)}
}

// ran returns the running time now. The caller holds the lock.
func (v *View) ran() time.Duration { return v.machine.Running.Total + time.Since(v.sighted.at) }

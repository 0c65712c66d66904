package idempotency

import (
	"math"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

const (
	// CallKeyWindow is how long the key of a call is remembered, and the least for that of a delete.
	CallKeyWindow = time.Hour
	// ticksPerBreak is the longest silence that still counts as service. It allows for a heartbeat that is slow, or lost.
	ticksPerBreak = 3
	maxPeriods    = 32
)

// TickFor returns how often a log must show that it serves, for keys to age under that window.
func TickFor(window time.Duration) time.Duration {
	return min(max(window/120, time.Second), 30*time.Second)
}

// LongestTick is the most service that one record can add.
func LongestTick(window time.Duration) time.Duration { return ticksPerBreak * TickFor(window) }

// LongestWindow is the longest that any key is remembered under that window.
func LongestWindow(window time.Duration) time.Duration { return 2 * max(window, CallKeyWindow) }

// Service counts the time in which a log took writes, or could have. Keys age by it, and not by stamps, since
// a sender can't retry during an outage, and no time has passed in a leap of the clocks.
//
// The zero Service is that of a log with only the records of earlier builds. It takes all time for service, as they did.
type Service struct {
	// Total only grows.
	Total time.Duration `json:"total"`
	// Stamp and Witnessed are those of the last tick.
	Stamp     logtypes.Time `json:"stamp"`
	Witnessed logtypes.Time `json:"witnessed"`
	// Periods are the latest, in order, and do not overlap. The slice is replaced, never changed.
	Periods []Period `json:"periods,omitempty"`
}

// Period is a range of stamps through which a log served.
type Period struct {
	From logtypes.Time `json:"from"`
	To   logtypes.Time `json:"to"`
}

func (p Period) length() time.Duration { return time.Duration(p.To - p.From) }

// Started reports whether service is being counted.
func (s *Service) Started() bool { return s.Stamp != 0 }

// Start begins the count, unless it has begun. Keys had aged by the stamps up to aged.
func (s *Service) Start(aged logtypes.Time) {
	if !s.Started() {
		s.Stamp, s.Periods = max(aged, 1), []Period{{0, aged}}
	}
}

// Note is for a record which shows that the log takes writes. It has that stamp, and was made at that witnessed
// time (see clock.Witness). The time since the last tick counts as far as both have moved, unless it was a break.
func (s *Service) Note(stamp, witnessed logtypes.Time, window time.Duration) {
	tick, elapsed := TickFor(window), time.Duration(stamp-s.Stamp)
	if elapsed < tick {
		return
	}
	if elapsed > ticksPerBreak*tick {
		s.Stamp, s.Witnessed = stamp, witnessed
		return
	}
	served := min(elapsed, time.Duration(witnessed-s.Witnessed))
	s.Stamp, s.Witnessed = stamp, max(s.Witnessed, witnessed)
	if served > 0 {
		s.add(Period{stamp.Add(-served), stamp}, LongestWindow(window))
	}
}

// add keeps as many periods as Horizon needs for the longest window.
func (s *Service) add(p Period, longest time.Duration) {
	s.Total += p.length()
	s.Periods = append(slices.Clip(s.Periods), p)
	oldest := s.Horizon(p.To, longest)
	periods := slices.DeleteFunc(s.Periods, func(p Period) bool { return p.To < oldest })

	// Two periods become one by moving the later back, which ages no key. Take the pair that delays keys least for their age.
	pair, least, age := 0, math.Inf(1), time.Duration(0)
	for i := len(periods) - 1; i > 0; i-- {
		age += periods[i].length()
		delay := min(time.Duration(periods[i].From-periods[i-1].To), periods[i].length())
		if share := float64(delay) / float64(age); share < least {
			pair, least = i, share
		}
	}
	if least == 0 || len(periods) > maxPeriods {
		periods[pair-1].To = periods[pair-1].To.Add(periods[pair].length())
		periods = slices.Delete(periods, pair, pair+1)
	}
	s.Periods = periods
}

// Horizon returns the latest stamp since which the log has served for a whole window, or zero. now is its last stamp.
// The window may be up to the LongestWindow of the one given to Note.
func (s *Service) Horizon(now logtypes.Time, window time.Duration) logtypes.Time {
	if !s.Started() {
		return now.Add(-window)
	}
	for _, p := range slices.Backward(s.Periods) {
		if horizon := p.To.Add(-window); horizon >= p.From {
			return horizon
		}
		window -= p.length()
	}
	return 0
}

// UnbrokenSince returns the stamp at which the last break ended. That is now, if the log is in one, or has yet to serve.
func (s *Service) UnbrokenSince(now logtypes.Time, window time.Duration) logtypes.Time {
	for _, p := range slices.Backward(s.Periods) {
		if time.Duration(now-p.To) > ticksPerBreak*TickFor(window) {
			break
		}
		now = p.From
	}
	return now
}

// BrokenOff returns a started service as it would be had a break begun at that stamp. Total stays.
func (s *Service) BrokenOff(at logtypes.Time) Service {
	broken := *s
	broken.Rewind(max(at, 1))
	broken.Periods = slices.DeleteFunc(broken.Periods, func(p Period) bool { return p.length() == 0 })
	return broken
}

// Rewind drops what lies beyond now, for a log whose stamps are taken back to that.
func (s *Service) Rewind(now logtypes.Time) {
	s.Stamp, s.Witnessed = min(s.Stamp, now), min(s.Witnessed, now)
	s.Periods = slices.Clone(s.Periods)
	for i, p := range s.Periods {
		s.Periods[i] = Period{min(p.From, now), min(p.To, now)}
	}
}

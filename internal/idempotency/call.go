package idempotency

import (
	"crypto/sha256"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// A call that changes settings, drops, or defines something says nothing of the state that it is meant for. So a first
// try that a paused node holds could be applied after its repeat, and undo what the caller did next. Four rules prevent that:
//
//  1. A known key gets its first verdict.
//  2. A try is void after its life, or once a call that arrived clearly later is recorded: IsVoid.
//  3. A try without a key is void if an identical call may be its repeat: Yields.
//  4. A change waits until rule 2 covers the first tries of recent calls without keys: WaitToChange.

// Call is one try of such a request. The zero Call is judged by nothing.
type Call struct {
	Date
	// Target names what the call is about.
	Target Key
	// Key, unless zero, is the idempotency key. It is remembered for KeyWindow, with Hash, the SHA-256 of
	// what is asked for. Content is its XXH3, for the keys of earlier builds, which have nothing else.
	Key       Key
	Hash      CallHash
	Content   uint64
	KeyWindow time.Duration
	// Independent calls, which are deletes with keys of their own, are overtaken by no other delete.
	Independent bool
	// Seen, unless zero, is a position that the log had reached while this try was alive: see Date.EndsBefore.
	Seen logtypes.Position
	// Identical, unless zero, names the calls that ask the same of Target.
	Identical Key
	// Baseline is zero if the call has a key.
	Baseline Baseline
	// Sets is what the call asks for. It is zero if Identical is, and in the records of earlier builds.
	Sets Aspects
	// Waited is how far rule 4 has moved both ends of Date.
	Waited time.Duration
}

// CallHash is a SHA-256.
type CallHash = [sha256.Size]byte

// Baseline is what the node of a try without a key knew when it first heard from the log.
type Baseline struct {
	// Reached is at or above the position of every call that was answered before the try arrived.
	Reached logtypes.Position `json:"reached"`
	// Earliest is that of the try's Date, before any wait moved it.
	Earliest logtypes.Time `json:"earliest"`
	// HeldUp says that the try was no longer new by then, so a repeat may lie below Reached.
	HeldUp bool `json:"held_up,omitempty"`
}

// Aspects is a set of the parts of a target that calls can set apart from each other, such as a dataset's settings.
type Aspects uint64

const (
	// Existence is set by every call. The other bits are the caller's to assign.
	Existence Aspects = 1
	// AllAspects are changed by a call that creates, replaces or removes its target.
	AllAspects = ^Aspects(0)
)

// Named leaves out the existence that a call only implies.
func (a Aspects) Named() Aspects {
	if a == AllAspects {
		return a
	}
	return a &^ Existence
}

// NewCall returns a call on a target. key may be empty, and content says what is asked for.
func NewCall(date Date, target, key, content string) Call {
	if date == (Date{}) {
		return Call{}
	}
	call := Call{Date: date, Target: KeyOf(target)}
	if key != "" {
		call.Key, call.Content, call.KeyWindow = KeyOf(target+key), xxh3.HashString(content), CallKeyWindow
		call.Hash = sha256.Sum256([]byte(content))
	}
	return call
}

// WithContent returns a call to which rule 3 applies.
func (c Call) WithContent(content string, b Baseline) Call {
	if c.Earliest != 0 {
		c.Identical, c.Baseline = c.Target.with("twins "+content), b
	}
	return c
}

// Setting returns such a call to which rule 4 applies too.
func (c Call) Setting(aspects Aspects) Call {
	if c.Identical != (Key{}) {
		c.Sets = aspects | Existence
	}
	return c
}

// Arrived is the latest that the try can have arrived, before any wait.
func (c *Call) Arrived() logtypes.Time { return c.Latest.Add(-c.Waited) }

// History is what a log remembers of the calls on one target, as it bears on one try.
type History struct {
	// Last is the latest arrival of any call, also one that changed nothing.
	Last logtypes.Time
	// IdenticalAt and IdenticalArrived are the highest position and arrival of a call that asked the same.
	IdenticalAt      logtypes.Position
	IdenticalArrived logtypes.Time
	Keyless          Keyless
	Change           Change
}

// Keyless sums up recent calls without a key. Each may have been a repeat, whose first
// try a node holds too briefly to notice. Until RepeatAfter has passed, that try looks new.
type Keyless struct {
	// Arrived is the latest arrival among them, before any wait.
	Arrived logtypes.Time `json:"arrived"`
	Sets    Aspects       `json:"sets"`
}

// Change is the last call that changed a target, and did not just find it as it wanted.
type Change struct {
	// At is the latest time at which such a call arrived, or ended its wait. It never falls.
	At       logtypes.Time     `json:"at"`
	Position logtypes.Position `json:"position"`
	Sets     Aspects           `json:"sets"`
	// Concurrent are calls that were recorded while a change was under way, so that it did not wait for them.
	// Their first tries may still undo it, as concurrent calls may: see WaitToConfirm.
	Concurrent Keyless `json:"passed,omitzero"`
}

// IsVoid is rule 2, for a record with that stamp.
func (c *Call) IsVoid(h History, stamp logtypes.Time) bool {
	return c.IsLate(stamp) || !c.Independent && c.IsOvertaken(h.Last)
}

// Yields is rule 3, for a try that would change something. If its repeat has been answered, that would undo a later call.
func (c *Call) Yields(h History) bool {
	switch b := c.Baseline; {
	case b.Earliest == 0:
		return false
	case h.IdenticalAt > b.Reached: // it was answered after this try had arrived, whatever the clocks say
		return true
	case h.IdenticalArrived <= b.Earliest:
		return false
	}
	// It may have come just before this try, from a script that sets something, changes it and sets it back. That is let through
	// while no clearly later call is recorded. After a wait only changes count, since others are bound to have come meanwhile.
	later := h.Change.At
	if c.Waited <= 0 {
		later = max(later, h.Last)
	}
	return c.Baseline.HeldUp || later > c.Baseline.Earliest.Add(RepeatAfter)
}

// IsAbsorbed reports whether a void try may succeed without effect: a concurrent change has set all that it
// sets, so it can count as applied just before that. Calls that wake together would otherwise refuse each other.
func (c *Call) IsAbsorbed(h History) bool {
	return c.Sets != 0 && c.Baseline.Earliest != 0 && h.Change.Position > c.Baseline.Reached && c.Sets&^h.Change.Sets == 0
}

// WaitToChange is rule 4. It returns how long after its arrival the call may change some aspects.
// h must have been read after that arrival. Calls that are recorded later are concurrent, and need no wait.
func (c *Call) WaitToChange(h History, changes Aspects) time.Duration {
	overtaken := c.IsOvertaken(h.Last) && !c.EndsBefore(h.Last) // a wait must not revive such a try
	if h.Keyless.Sets&changes == 0 || c.EndsBefore(h.Keyless.Arrived) || overtaken {
		return 0
	}
	return min(max(time.Duration(h.Keyless.Arrived.Add(RepeatAfter)-c.Latest), 0), RepeatAfter)
}

// Heed extends rule 3 to the changes that did not wait for a try's repeat, because they were under way already.
// A try can undo one only if that has been made by now, or if the try finds nothing to change yet. It then counts as held up.
func (c *Call) Heed(h History, changes Aspects) {
	passed, named := h.Change.Concurrent, c.Sets.Named()
	if c.Baseline.Earliest != 0 && named != 0 && (changes == 0 || passed.Sets&named != 0 && passed.Arrived > c.Baseline.Earliest) {
		c.Baseline.HeldUp = true
	}
}

// WaitToConfirm is rule 4 for a call that finds nothing to change. It must not be undone with the change that did its job.
func (c *Call) WaitToConfirm(h History) time.Duration {
	return c.WaitToChange(History{Last: h.Last, Keyless: h.Change.Concurrent}, c.Sets.Named())
}

// MustConfirm reports whether such a call must be recorded as a change, to overtake the concurrent calls' first tries.
func (c *Call) MustConfirm(h History) bool { return h.Change.Concurrent.Sets&c.Sets.Named() != 0 }

// NextKeyless returns h.Keyless once the call is recorded, and whether the call is one of those.
func (c *Call) NextKeyless(h History) (_ Keyless, joined bool) {
	if c.Sets == 0 || c.Baseline.Earliest == 0 {
		return h.Keyless, false
	}
	k, arrived := h.Keyless, c.Latest-(c.Earliest-c.Baseline.Earliest)
	if arrived >= k.Arrived.Add(RepeatAfter) || c.EndsBefore(k.Arrived) {
		return Keyless{arrived, c.Sets}, true
	}
	return Keyless{max(arrived, k.Arrived), k.Sets | c.Sets}, true
}

// NextChange returns h.Change once the call has set some aspects, at a position.
func (c *Call) NextChange(h History, at logtypes.Position, sets Aspects) Change {
	next := Change{At: max(h.Change.At, c.Latest), Position: at, Sets: sets}
	for _, k := range []Keyless{h.Change.Concurrent, {h.Keyless.Arrived, h.Keyless.Sets & sets.Named()}} {
		if k.Sets != 0 && k.Arrived.Add(RepeatAfter) > next.At && !c.EndsBefore(k.Arrived) {
			next.Concurrent = Keyless{max(next.Concurrent.Arrived, k.Arrived), next.Concurrent.Sets | k.Sets}
		}
	}
	return next
}

// NextIdentical returns h.IdenticalArrived once the call is recorded, and until when a try that waits may need that.
func (c *Call) NextIdentical(h History) (arrived, until logtypes.Time) {
	arrived = max(c.Arrived(), h.IdenticalArrived)
	return arrived, arrived.Add(c.Life + RepeatAfter)
}

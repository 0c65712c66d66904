package filesource

import (
	"bytes"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/tools/eventfile"
)

const (
	// maxScale is that of the longest run. recentEvents has room for one that ended a little earlier.
	maxScale     = 11
	recentEvents = 2 << maxScale
	// leadScale is that of a landmark's lead.
	leadScale = 4
	// Runs are hashed as polynomials in base, modulo a prime.
	prime, base = 1<<61 - 1, 0x1e3779b97f4a7c15
)

func times(a, b uint64) uint64 {
	high, low := bits.Mul64(a, b)
	return (high<<3 + low>>61 + low&prime) % prime
}

// shifts has base to the power of each length of a run.
var shifts = func() (powers [maxScale + 1]uint64) {
	powers[0] = base
	for i := range maxScale {
		powers[i+1] = times(powers[i], powers[i])
	}
	return powers
}()

// A roller is a rolling hash of a file's events.
type roller struct {
	events uint64
	// prefixes has the hash of the first n events at n%recentEvents.
	prefixes [recentEvents]uint64
	// names is the hash of a table's names.
	names   uint64
	compact []byte
}

// add returns the event's own hash. That leaves out spaces, in which writers of JSON differ. An event
// without a time is the same as another only under the same names: many tables have a row of 1 and 0.
func (r *roller) add(e eventfile.Event) (hash uint64, isDated bool) {
	if e.NameBytes > 0 {
		r.names = xxh3.Hash(e.Raw[:e.NameBytes])
	}
	content, seed := e.Raw[e.NameBytes:], r.names
	isDated = hasTime(content)
	if isDated {
		seed = 0
	}
	r.compact = r.compact[:0]
	for word := range bytes.SplitSeq(content, []byte(" ")) {
		r.compact = append(r.compact, word...)
	}
	hash = xxh3.HashSeed(r.compact, seed)
	before := r.prefixes[r.events%recentEvents]
	r.events++
	r.prefixes[r.events%recentEvents] = (times(before, base) + hash%prime) % prime
	return hash, isDated
}

// runTo returns a run that ended lately.
func (r *roller) runTo(end uint64, scale uint8) run {
	before := times(r.prefixes[(end-1<<scale)%recentEvents], shifts[scale])
	return run{(r.prefixes[end%recentEvents] + prime - before) % prime & (1<<(8*hashBytes) - 1), scale}
}

// leadTo is zero only if there are too few events for one.
func (r *roller) leadTo(end uint64) uint16 {
	if end < 1<<leadScale {
		return 0
	}
	return uint16(r.runTo(end, leadScale).hash) | 1
}

// hasTime reports whether text has something like 09:00:00, 2027-01-06, 06/01/27 or a Unix time.
// It serves for plain lines too, whose times nothing parses.
func hasTime(text []byte) bool {
	isDigit := func(i int) bool { return i < len(text) && text[i]-'0' < 10 }
	isHex := func(i int) bool { return i >= 0 && i < len(text) && text[i]|0x20-'a' < 6 }
	for i := 0; i < len(text); i++ {
		start := i
		for isDigit(i) {
			i++
		}
		switch n := i - start; {
		case n >= 10 && n <= 19 && n%3 == 1 && text[start] == '1' && !isHex(start-1) && !isHex(i):
			return true
		case (n == 2 || n == 4) && isDigit(i+5) && isDigit(i+4) && isDigit(i+2) && isDigit(i+1) &&
			text[i] == text[i+3] && (text[i] == ':' || text[i] == '-' || text[i] == '/'):
			return true
		}
	}
	return false
}

const (
	// A run is varied once it has so many points. An event that is new to its file gives newPoints,
	// and another gives one if it does not follow the event before it as it did the last time.
	variedPoints, newPoints = 24, 3
	// mostKinds bounds the events that are remembered for that.
	mostKinds = 1 << 16
	// mostSpread bounds the landmarks that are spread evenly over a file. Its start and end have some more.
	mostSpread = 128
	// earlyDated is how many of a file's first dated events are landmarks, since it may have no more.
	earlyDated = 8
	// traceEvents is more than a stack trace has.
	traceEvents = 512
)

// An outliner chooses a file's landmarks.
type outliner struct {
	roller
	// spread has a landmark for every stride events. early has those that tell a file from another with its banner.
	spread, early []landmark
	stride, dated uint64
	// successors has the event that last followed each one.
	successors map[uint64]uint64
	previous   uint64
	recent     [recentEvents]tally
}

// A tally describes a file's first events: their points, and the count up to the last that was dated and new.
type tally struct{ points, lastDated uint64 }

func newOutliner() *outliner { return &outliner{stride: 1, successors: map[uint64]uint64{}} }

func (o *outliner) add(e eventfile.Event) (isDated bool) {
	t := o.recent[o.events%recentEvents]
	hash, isDated := o.roller.add(e)
	if len(o.successors) == mostKinds {
		clear(o.successors)
	}
	expected := o.successors[o.previous]
	o.successors[o.previous], o.previous = hash, hash
	if _, seen := o.successors[hash]; !seen {
		t.points += newPoints
		if isDated {
			t.lastDated = o.events
			o.dated++
		}
	} else if hash != expected {
		t.points++
	}
	o.recent[o.events%recentEvents] = t
	if o.events <= 32 && o.events%4 == 0 || o.events <= 64 && o.events%8 == 0 || t.lastDated == o.events && o.dated <= earlyDated {
		o.early = append(o.early, o.landmarkAt(o.events))
	}
	if o.events%o.stride == 0 {
		// At even distances, all would be one host's where a few hosts take turns.
		jitter := o.prefixes[o.events%recentEvents] % min(max(o.stride/2, 1), 32)
		o.spread = append(o.spread, o.landmarkAt(o.events-jitter))
	}
	// A short file gets fewer, since each page is a source.
	if uint64(len(o.spread)) > min(8*o.stride, mostSpread) {
		o.stride *= 2
		for i := range len(o.spread) / 2 {
			o.spread[i] = o.spread[2*i+1]
		}
		o.spread = o.spread[:len(o.spread)/2]
	}
	return isDated
}

// landmarkAt takes the shortest run that is particular to the file. It reaches back to a time if it can, since logs share their stack traces.
func (o *outliner) landmarkAt(end uint64) landmark {
	t := o.recent[end%recentEvents]
	if t.lastDated == end {
		return landmark{end, o.runTo(end, 0), dated, o.leadTo(end)}
	}
	hasNoTime := t.lastDated == 0 || end-t.lastDated >= traceEvents
	m := landmark{end: end}
	for scale := uint8(0); scale <= maxScale && 1<<scale <= end; scale++ {
		start := end - 1<<scale
		isVaried := t.points-o.recent[start%recentEvents].points >= variedPoints
		isBest := isVaried && (hasNoTime || t.lastDated > start)
		if isBest || m.strength == dull {
			m.run = o.runTo(end, scale)
		}
		if isVaried {
			m.strength = varied
		}
		if isBest {
			break
		}
	}
	return m
}

// outline follows the file's last event.
func (o *outliner) outline() []landmark {
	marks := slices.Concat(o.early, o.spread)
	for _, back := range []uint64{0, 2, 8, 32} {
		if back < o.events {
			marks = append(marks, o.landmarkAt(o.events-back))
		}
	}
	return inOrder(marks)
}

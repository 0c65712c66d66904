package shard

import (
	"cmp"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/idempotency"
)

// A dataset or a source can end, and begin again under its name. A record that was sent to one incarnation
// must leave the next alone. A step that a node derives from the state names the version or the block that it read, and
// those are never reused. A caller's try names nothing, so it belongs to the incarnation that stood when it arrived.
// This file judges that, and incarnation_test.go holds every kind of record to it.

// MayPredate reports whether a try may have arrived before a time, which may be zero.
// A time beyond the try's life is from clocks that were wrong, and must not keep all tries out until it comes.
func MayPredate(try idempotency.Date, t logtypes.Time) bool {
	return try.Earliest != 0 && try.Earliest <= t && !try.EndsBefore(t)
}

// predatesDrop reports whether a call was held up until its dataset had been dropped. One that arrived
// about when the drop did is concurrent with it, and may count as following it.
func (m *Machine) predatesDrop(id DatasetID, call *Call) bool {
	return call.IsOvertaken(m.calls.LastArrival(call, DropCall(call.Date, id).Target))
}

// predatesReplacement is predatesDrop for a drop or a delete whose dataset's events have been replaced since.
func (m *Machine) predatesReplacement(id DatasetID, call *Call) bool {
	return call.IsOvertaken(m.calls.LastArrival(call, replacedCall(id, call).Target))
}

// replacedCall is what the home remembers of a replacement that it has applied. The replacement's own
// target will not do: earlier releases record arrivals there, and their drops and deletes must replay as they did.
func replacedCall(id DatasetID, of *Call) *Call {
	call := NewCall(of.Date, id.Tenant, "replaced", id.Name, "", "")
	call.Waited = of.Waited
	return &call
}

// predatesSource reports whether a try may have been sent to an earlier incarnation of a source. s is the present
// one, or nil. Offsets mean nothing in another, so here a try that is concurrent with the end is void too.
func (t *sourceTable) predatesSource(try idempotency.Date, key Key, s *Source) bool {
	return MayPredate(try, t.lastEnd(key, s))
}

// lastEnd returns when the incarnation before s ended, or zero.
func (t *sourceTable) lastEnd(key Key, s *Source) logtypes.Time {
	if s != nil {
		return s.After
	}
	return t.ends.of(key)
}

// maxSourceEnds is how many a shard tells apart for one dataset.
const maxSourceEnds = 256

// SourceEnds says when sources were forgotten. It goes wherever sources go: to the takers of their
// keys, and into checkpoints. A copy is a snapshot.
type SourceEnds struct {
	// Recent is oldest first, and has no key twice.
	Recent []SourceEnd
	// Earlier is the latest of those that have left Recent. It stands for the end of any other source.
	Earlier logtypes.Time
}

// SourceEnd is when one source was forgotten.
type SourceEnd struct {
	Key Key
	At  logtypes.Time
}

// IsZero reports whether no source is known to have been forgotten.
func (e SourceEnds) IsZero() bool { return len(e.Recent) == 0 && e.Earlier == 0 }

// Only returns what e says of some keys.
func (e SourceEnds) Only(keep func(Key) bool) SourceEnds {
	return SourceEnds{without(e.Recent, func(end SourceEnd) bool { return !keep(end.Key) }), e.Earlier}
}

func (e SourceEnds) of(key Key) logtypes.Time {
	if i := slices.IndexFunc(e.Recent, func(end SourceEnd) bool { return end.Key == key }); i >= 0 {
		return max(e.Recent[i].At, e.Earlier)
	}
	return e.Earlier
}

// merge lowers no source's end, so a late copy of a handover does no harm.
func (e *SourceEnds) merge(other SourceEnds) {
	all := slices.Concat(e.Recent, other.Recent)
	slices.SortFunc(all, func(a, b SourceEnd) int { return cmp.Or(cmp.Compare(b.At, a.At), a.Key.Compare(b.Key)) })
	*e = SourceEnds{Earlier: max(e.Earlier, other.Earlier)}
	seen := map[Key]bool{}
	for _, end := range all {
		switch {
		case seen[end.Key]:
		case len(e.Recent) < maxSourceEnds:
			seen[end.Key], e.Recent = true, append(e.Recent, end)
		default:
			e.Earlier = max(e.Earlier, end.At)
		}
	}
	slices.Reverse(e.Recent)
}

func (e *SourceEnds) section() codec.Section {
	return codec.Optional(tagSourceEnds, !e.IsZero(), func(c *codec.Codec) {
		codec.List(c, &e.Recent, func(c *codec.Codec, end *SourceEnd) {
			c.Raw(end.Key[:])
			codec.Signed(c, &end.At)
		})
		codec.Signed(c, &e.Earlier)
	})
}

// rewind is for Machine.Rewind. That makes a new cluster, which no try is on its way to.
func (t *sourceTable) rewind() {
	t.ends = SourceEnds{}
	for i, s := range t.byKey {
		rewound := *s
		rewound.After, t.byKey[i] = 0, &rewound
	}
}

package shard

import (
	"cmp"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// A shard that has lost a delete or a drop can't put its repeat at the old place. That does no harm until the
// dataset takes a batch there. From then on the repeat would take events that were acknowledged after the call, and the
// shard can't tell those from lost ones that were sent again and must go. So it refuses what may be such a repeat.
//
// For that, every shard lists the cluster's setbacks, and notes for each dataset the last that a batch has followed.
// The writer works out from the lists how old a lost call may be: see Delete.UnlessResumed.

// A Setback is an accepted loss in any shard, or a restore, as one shard saw it.
type Setback struct {
	// Position is where the shard went on.
	Position logtypes.Position
	// At is when, and is the same in all shards. For a restore see DateRestore. If that
	// has not dated it, it is zero until the shard's first record gives its stamp.
	At logtypes.Time
	// Lost is set if this shard went back in an accepted loss.
	Lost bool
	// BackedUp is set for a restore, to the latest stamp in the backup.
	BackedUp logtypes.Time
}

// Setbacks are one shard's, oldest first.
type Setbacks []Setback

// MayHaveLostCall reports whether the home shard may have lost an earlier try of a call that was made no sooner than earliest.
// toldByKey says that earliest is from a UUIDv7. origin is where the home has the call now, or zero.
//
// After a restore, only a key that is younger than the backup counts. Any other may be that of a delete which
// was under way, and whose repeat is promised to finish it.
func (home Setbacks) MayHaveLostCall(earliest logtypes.Time, toldByKey bool, origin logtypes.Position) bool {
	return slices.ContainsFunc(home, func(s Setback) bool {
		undone := s.BackedUp != 0 && toldByKey && earliest > s.BackedUp
		return (s.Lost || undone) && (s.At == 0 || earliest <= s.At) && (origin == 0 || s.Position < origin)
	})
}

// MayHaveLostDrop is MayHaveLostCall for a drop. No repeat is promised to finish one of those after a restore, so any key counts.
func (home Setbacks) MayHaveLostDrop(earliest logtypes.Time) bool {
	return slices.ContainsFunc(home, func(s Setback) bool { return (s.Lost || s.BackedUp != 0) && (s.At == 0 || earliest <= s.At) })
}

// FirstLossAfter returns the time of the first accepted loss, in any shard, after a position of this one. It is zero if there was none.
func (all Setbacks) FirstLossAfter(position logtypes.Position) logtypes.Time {
	for _, s := range all {
		if s.BackedUp == 0 && s.Position > position {
			return s.At
		}
	}
	return 0
}

// FirstOwnLossFrom returns the time of the first loss of this shard's own records that is no earlier than a time, or zero.
func (all Setbacks) FirstOwnLossFrom(from logtypes.Time) logtypes.Time {
	for _, s := range all {
		if s.Lost && s.At >= from {
			return s.At
		}
	}
	return 0
}

// DateRestore follows StartHistory. It notes when the old history ended, which must be the same time on every host.
// The first stamp would be too early for that: stamps go on from the backup's, and doubt the leap to the present.
// A time that is not after the backup is from a wrong clock, and is ignored.
func (m *Machine) DateRestore(at logtypes.Time) {
	if s := &m.setbacks[len(m.setbacks)-1]; at > s.BackedUp {
		s.At = at
	}
}

// dateRestore follows every record's stamp.
func (m *Machine) dateRestore() {
	if last := len(m.setbacks) - 1; last >= 0 && m.setbacks[last].At == 0 {
		m.setbacks[last].At = m.catalog.Time
	}
}

// noteBatches is for a dataset that takes some. They bar the repeat of every call from before the last setback.
//
// After a restore, a batch whose UUIDv7 dates from before that bars only the calls that are no younger than itself. A younger
// one was sent after the batch, and is to take its events. So all that the backup lacks can be sent again in its old order.
// That order is unsound after a loss, which leaves no consistent cut. So the calls of an earlier setback are always barred.
func (m *Machine) noteBatches(mem *memory, batches []Batch) {
	last := len(m.setbacks) - 1
	if last < 0 {
		return
	}
	s := m.setbacks[last]
	if s.BackedUp == 0 || len(batches) == 0 {
		mem.resumed = max(mem.resumed, s.At)
	}
	if last > 0 {
		mem.resumed = max(mem.resumed, m.setbacks[last-1].At)
	}
	for _, b := range batches {
		mem.resumed = max(mem.resumed, min(cmp.Or(b.KeyTime, s.At), s.At))
	}
}

// resumed returns the time up to which calls are barred by events that the shard took after a setback, or zero if it can have none of those.
func (m *Machine) resumed(id DatasetID) logtypes.Time {
	if mem := m.memories[id]; mem != nil && len(m.catalog.lookup(id).Blocks) > 0 {
		return mem.resumed
	}
	return 0
}

// AskSetbacks asks what a shard knows that bears on a call which may be the repeat of a lost one.
type AskSetbacks struct {
	Dataset DatasetID
	// callersKey is set by [Delete.AskSetbacks].
	callersKey Key

	Setbacks Setbacks
	// Resumed is what Delete.UnlessResumed is compared with. It is zero in a shard that has the delete from its lost try.
	Resumed logtypes.Time
}

// AskSetbacks returns that question for a delete with a key.
func (r *Delete) AskSetbacks() AskSetbacks {
	return AskSetbacks{Dataset: r.Dataset, callersKey: r.callersKey()}
}

func (q *AskSetbacks) ask(c *codec.Codec) {
	q.Dataset.code(c)
	c.Raw(q.callersKey[:])
}

func (q *AskSetbacks) answer(m *Machine) {
	q.Setbacks, q.Resumed = m.setbacks, m.resumed(q.Dataset)
	if q.Resumed == 0 {
		return
	}
	if first, known := m.memories[q.Dataset].deletes.find(q.callersKey); known && m.originWasLost(q.Dataset, logtypes.Position(first.Content)) {
		q.Resumed = 0
	}
}

func (q *AskSetbacks) reply(c *codec.Codec) {
	q.Setbacks.code(c)
	codec.Signed(c, &q.Resumed)
}

func (all *Setbacks) code(c *codec.Codec) {
	codec.List(c, (*[]Setback)(all), func(c *codec.Codec, s *Setback) {
		codec.Number(c, &s.Position)
		codec.Signed(c, &s.At)
		c.Flag(&s.Lost)
		codec.Signed(c, &s.BackedUp)
	})
}

func timeSection(t codec.Tag, at *logtypes.Time) codec.Section {
	return codec.Optional(t, *at != 0, func(c *codec.Codec) { codec.Signed(c, at) })
}

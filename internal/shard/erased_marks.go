package shard

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/lazymap"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// A hidden row shows that its event was deleted, so that a retry does not bring it back. A compaction takes
// that row away, perhaps after the event's claim has lost its room. So the shard keeps the row's mark for a key window.

// MaxErasedMarks bounds those of one Compaction, and those that a shard keeps for a dataset. The oldest go first.
const MaxErasedMarks = 1 << 16

type erasedMarks struct {
	// groups are in the order of their compactions. index has the time of each mark's latest group.
	groups []erasedGroup
	index  map[EventID]logtypes.Time
	count  int
}

type erasedGroup struct {
	// deleted is the time of the latest delete that the compaction applied, and lastDrop the settings' at that time.
	deleted  logtypes.Time
	lastDrop uint64
	marks    []EventID
}

func (e *erasedMarks) add(group erasedGroup) {
	e.groups, e.count = append(e.groups, group), e.count+len(group.marks)
	for _, mark := range group.marks {
		lazymap.Put(&e.index, mark, max(group.deleted, e.index[mark]))
	}
}

// forget drops the first groups while isOver holds for them, or there are too many marks.
func (e *erasedMarks) forget(isOver func(erasedGroup) bool) {
	n, left := 0, e.count
	for ; n < len(e.groups) && (left > MaxErasedMarks || isOver(e.groups[n])); n++ {
		left -= len(e.groups[n].marks)
	}
	if n > 0 {
		*e = erasedMarksOf(e.groups[n:])
	}
}

func erasedMarksOf(groups []erasedGroup) (e erasedMarks) {
	for _, group := range groups {
		e.add(group)
	}
	return e
}

func (m *Machine) compact(r *Compaction) Verdict {
	d := m.catalog.lookup(r.Dataset)
	group := erasedGroup{lastDrop: d.Settings.LastDrop, marks: r.Erased}
	for _, p := range d.Deletes {
		if p.Position <= r.Stamp {
			group.deleted = p.Time
		}
	}
	v := r.apply(m.catalog)
	if v.Outcome == Applied && len(r.Erased) > 0 && group.deleted >= m.catalog.Time.Add(-m.catalog.KeyWindow) {
		erased := &m.memory(r.Dataset).erased
		erased.add(group)
		erased.forget(func(earlier erasedGroup) bool { return earlier.lastDrop != group.lastDrop })
	}
	return v
}

func (e *erasedMarks) section() codec.Section {
	return codec.Optional(tagErasedMarks, len(e.groups) > 0, func(c *codec.Codec) {
		codec.List(c, &e.groups, func(c *codec.Codec, group *erasedGroup) {
			codec.Signed(c, &group.deleted)
			codec.Number(c, &group.lastDrop)
			codeEvents(c, &group.marks)
		})
		if c.Decoding() {
			*e = erasedMarksOf(e.groups)
		}
	})
}

func (r *Compaction) erasedSection() codec.Section {
	return codec.Optional(tagErasedMarks, len(r.Erased) > 0, func(c *codec.Codec) {
		codeEvents(c, &r.Erased)
		c.Require(len(r.Erased) <= MaxErasedMarks)
	})
}

// AskErased asks which of some marks had rows that were deleted since a time, and have left the blocks. It needs cluster version 4.
type AskErased struct {
	Dataset DatasetID
	Since   logtypes.Time
	// LastDrop is the home's. What was deleted before a drop is new after it.
	LastDrop uint64
	Marks    []EventID

	// HasAny is false if the answer would be empty for any marks.
	HasAny bool
	Erased []EventID
}

func (q *AskErased) ask(c *codec.Codec) {
	q.Dataset.code(c)
	codec.Signed(c, &q.Since)
	codec.Number(c, &q.LastDrop)
	codeEvents(c, &q.Marks)
}

func (q *AskErased) answer(m *Machine) {
	mem := m.memories[q.Dataset]
	q.HasAny = mem != nil && slices.ContainsFunc(mem.erased.groups, func(g erasedGroup) bool { return g.deleted >= q.Since && g.lastDrop == q.LastDrop })
	for i := 0; q.HasAny && i < len(q.Marks); i++ {
		if deleted, ok := mem.erased.index[q.Marks[i]]; ok && deleted >= q.Since {
			q.Erased = append(q.Erased, q.Marks[i])
		}
	}
}

func (q *AskErased) reply(c *codec.Codec) {
	c.Flag(&q.HasAny)
	codeEvents(c, &q.Erased)
}

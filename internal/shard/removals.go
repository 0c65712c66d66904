package shard

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/idempotency"
)

// AskRemovals asks what may have taken the events that a shard added at a position, within the
// key window. Retention is left out, since it would take them again. It is of cluster version 3.
type AskRemovals struct {
	Dataset DatasetID
	After   logtypes.Position
	// Drop is the home's position of the last drop's delete, or zero.
	Drop logtypes.Position
	// Try is the date of the request that has the events again.
	Try idempotency.Date

	// Dropped is set if that drop took them, and the try did not arrive before it.
	Dropped bool
	// Deletes have only their Position, Where and Meaning. They are all that may have, unless MatchesAll is set.
	Deletes    []Predicate
	MatchesAll bool
}

func (q *AskRemovals) ask(c *codec.Codec) {
	q.Dataset.code(c)
	codec.Number(c, &q.After)
	codec.Number(c, &q.Drop)
	q.Try.Code(c)
}

func (q *AskRemovals) answer(m *Machine) {
	d, mem := m.catalog.lookup(q.Dataset), m.memories[q.Dataset]
	if mem == nil {
		mem = &memory{}
	}
	drop := q.Drop
	if drop != 0 && !m.catalog.isHome(q.Dataset) {
		key, _ := (&Delete{Origin: drop}).identity()
		copied, _ := mem.deletes.Find(key)
		drop = copied.Position
	}
	call := DropCall(q.Try, q.Dataset)
	q.Dropped = drop > q.After && m.calls.LastArrival(&call, call.Target) <= q.Try.Latest && !m.predatesDrop(q.Dataset, &call)

	for _, r := range d.Retired {
		q.Deletes = append(q.Deletes, r.Predicate)
	}
	q.Deletes = slices.DeleteFunc(append(q.Deletes, d.Deletes...), func(p Predicate) bool { return p.Position <= q.After })
	hasText := map[logtypes.Position]bool{}
	for _, p := range q.Deletes {
		hasText[p.Position] = true
		q.MatchesAll = q.MatchesAll || p.Covers == Always
	}
	isErased := func(at logtypes.Position) bool { return at > q.After && !hasText[at] }
	q.MatchesAll = q.MatchesAll || q.Dropped || isErased(d.forgotten) ||
		slices.ContainsFunc(mem.deletes.All(), func(r Receipt) bool { return isErased(r.Position) }) ||
		// These leave no receipt: a replacement, and a drop that a recovery has finished.
		d.Settings.Generation != 0 && d.forgotten > q.After && m.catalog.textDropped > q.After ||
		d.Settings.LastDrop != 0 && (d.fieldsSince == 0 || d.fieldsSince > q.After)
	if q.MatchesAll {
		q.Deletes = nil
	}
}

func (q *AskRemovals) reply(c *codec.Codec) {
	c.Flag(&q.Dropped)
	c.Flag(&q.MatchesAll)
	codec.List(c, &q.Deletes, func(c *codec.Codec, p *Predicate) {
		codec.Number(c, &p.Position)
		c.Text(&p.Where)
		c.InnerSections(p.Meaning.section())
	})
}

package shard

import (
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/idempotency"
)

// AskDrops asks a home for the drops that a request follows. It is of cluster version 3.
type AskDrops struct {
	Dataset DatasetID
	Try     idempotency.Date

	// Drops has the positions of their deletes, within the key window. It is empty if the try arrived before the last.
	Drops []logtypes.Position
	// Retention is the one in force, which a shard outside the read set may not know.
	Retention time.Duration
}

func (q *AskDrops) ask(c *codec.Codec) {
	q.Dataset.code(c)
	q.Try.Code(c)
}

func (q *AskDrops) answer(m *Machine) {
	q.Retention = m.catalog.lookup(q.Dataset).Settings.RetentionInForce()
	call, mem := DropCall(q.Try, q.Dataset), m.memories[q.Dataset]
	if mem == nil || m.calls.LastArrival(&call, call.Target) > q.Try.Latest || m.predatesDrop(q.Dataset, &call) {
		return
	}
	_, content := DeleteOfDrop(q.Dataset, 0).identity()
	hash, tail := deleteContent(content, Meaning{}, false) // a caller's delete with that text has another
	for r := range mem.deletes.All() {
		if r.Content == hash && r.Tail == tail {
			q.Drops = append(q.Drops, r.Position)
		}
	}
}

func (q *AskDrops) reply(c *codec.Codec) {
	codec.List(c, &q.Drops, codec.Number[logtypes.Position])
	codec.Signed(c, &q.Retention)
}

// AskRemovals asks what may have taken the events that a shard added at a position, within the
// key window. It is of cluster version 3.
type AskRemovals struct {
	Dataset DatasetID
	After   logtypes.Position
	// Drops are from AskDrops. The last will not do, since it missed a shard that had left the read set.
	Drops []logtypes.Position
	// Retention is from there too.
	Retention time.Duration
	// Claimed is where the home had their claim, or zero.
	Claimed logtypes.Position

	// Dropped is set if one of those took them.
	Dropped bool
	// Deletes have only their Position, Where and Meaning. They are all that may have, unless MatchesAll or Erased is set.
	Deletes    []Predicate
	MatchesAll bool
	// Erased is set if something may have whose condition is gone. Only the blocks can then tell.
	Erased bool
	// Expired has the times that an expiry took and Retention would keep, or is zero. Older events would only expire again.
	Expired Interval
}

func (q *AskRemovals) ask(c *codec.Codec) {
	q.Dataset.code(c)
	codec.Number(c, &q.After)
	codec.List(c, &q.Drops, codec.Number[logtypes.Position])
	codec.Signed(c, &q.Retention)
	codec.Number(c, &q.Claimed)
}

func (q *AskRemovals) answer(m *Machine) {
	d, mem := m.catalog.lookup(q.Dataset), m.memories[q.Dataset]
	if mem == nil {
		mem = &memory{}
	}
	q.Dropped = slices.ContainsFunc(q.Drops, func(drop logtypes.Position) bool {
		if !m.catalog.isHome(q.Dataset) {
			key, _ := (&Delete{Origin: drop}).identity()
			copied, hadCopy := mem.deletes.Find(key)
			if !hadCopy {
				// It may have left the read set. It then has no block, or forgot its fields when it came back.
				// The claim's position alone will not do, since its block may have been added after the drop.
				return q.Claimed != 0 && q.Claimed < drop && (len(d.Blocks) == 0 || d.fieldsSince > q.After)
			}
			drop = copied.Position
		}
		return drop > q.After
	})

	keptFrom := Always.From
	if q.Retention != 0 {
		keptFrom = m.catalog.Time.Add(-q.Retention)
	}
	if d.Expiry.Position > q.After && keptFrom < d.Expiry.Before {
		q.Expired = Interval{keptFrom, d.Expiry.Before}
	}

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
	q.MatchesAll = q.MatchesAll || q.Dropped
	q.Erased = isErased(d.forgotten) ||
		mem.deletes.Any(func(r Receipt) bool { return isErased(r.Position) }) ||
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
	c.Flag(&q.Erased)
	codec.Signed(c, &q.Expired.From)
	codec.Signed(c, &q.Expired.To)
	codec.List(c, &q.Deletes, func(c *codec.Codec, p *Predicate) {
		codec.Number(c, &p.Position)
		c.Text(&p.Where)
		c.InnerSections(p.Meaning.section())
	})
}

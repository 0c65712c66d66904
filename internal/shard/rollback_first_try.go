package shard

import (
	"cmp"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/idempotency"
)

// AskFirstTry asks whether a shard has had a delete since before the last rollback.
// That dates a repeat whose key tells no age. It is of cluster version 3.
type AskFirstTry struct {
	Dataset   DatasetID
	Key       Key
	Where     string
	KeyWindow time.Duration

	// Survived is set if it has. Kept is then its receipt's, or zero if a salvage has renewed that.
	Survived bool
	Kept     logtypes.Time
	// Extent is as in AskConditions, or zero once every key from before the rollback has had its window.
	Extent uint32
}

func (q *AskFirstTry) answer(m *Machine) {
	mem := cmp.Or(m.memories[q.Dataset], &memory{})
	if m.guard.MayFollow(m.horizon(mem, idempotency.LongestWindow(q.KeyWindow))) {
		q.Extent = max(m.catalog.lookup(q.Dataset).Span, mem.extent, 1)
	}
	record := &Delete{Dataset: q.Dataset, Key: q.Key, Where: q.Where}
	first, known := mem.deletes.Find(q.Key)
	if copied, asCopy := mem.deletes.Find(record.callersKey()); asCopy {
		// A key that the home has merely forgotten is free for a new delete.
		first, known = copied, m.originWasLost(q.Dataset, logtypes.Position(copied.Content))
	}
	if !known || first.Position >= m.guard.Began {
		q.Survived = mem.wasSalvaged(record)
		return
	}
	q.Survived = true
	if !m.wasLost(first.Position) {
		q.Kept = first.Kept
	}
}

func (q *AskFirstTry) ask(c *codec.Codec) {
	q.Dataset.code(c)
	c.Raw(q.Key[:])
	c.Text(&q.Where)
	codec.Signed(c, &q.KeyWindow)
}

func (q *AskFirstTry) reply(c *codec.Codec) {
	c.Flag(&q.Survived)
	codec.Signed(c, &q.Kept)
	codec.Number(c, &q.Extent)
}

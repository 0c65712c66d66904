package shard

import (
	"cmp"
	"math"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// Excerpt returns as much of the dataset as it takes to scan some of its blocks,
// which must be in the order of their IDs.
func (d *Dataset) Excerpt(blocks []*Block) Dataset {
	oldest := Block{Stamp: math.MaxUint64}
	for _, b := range blocks {
		oldest.Stamp = min(oldest.Stamp, b.Stamp)
	}
	return Dataset{Metadata: d.Metadata, Blocks: blocks, Deletes: d.DeletesFor(&oldest), Expiry: d.Expiry}
}

// AppendExcerpt encodes an Excerpt for another node, as a checkpoint would.
func (d *Dataset) AppendExcerpt(dst []byte) []byte { return codec.Encode(dst, d.codeExcerpt) }

// DecodeExcerpt reads what AppendExcerpt wrote.
func DecodeExcerpt(b []byte) (d Dataset, err error) {
	err = codec.Decode(b, d.codeExcerpt)
	return d, err
}

func (d *Dataset) codeExcerpt(c *codec.Codec) {
	d.code(c)
	c.Sections(d.sections()...)
}

// AskBlocks asks for the blocks that may have rows from First to Last, inclusive. It is of cluster version 3.
type AskBlocks struct {
	Dataset     DatasetID
	First, Last int64

	// Found is an Excerpt, with the tombstones that meet those times. Its Retired has the deletes that AsExpired needs.
	Found Dataset
	// Horizon is as in AskForgotten.
	Horizon logtypes.Time
}

func (q *AskBlocks) ask(c *codec.Codec) {
	q.Dataset.code(c)
	codec.Signed(c, &q.First)
	codec.Signed(c, &q.Last)
}

func (q *AskBlocks) answer(m *Machine) {
	d := m.catalog.lookup(q.Dataset)
	q.Found = d.Excerpt(slices.Collect(d.BlocksBetween(q.First, q.Last)))
	q.Found.tombstones.set(without(d.Tombstones(), func(t *Tombstone) bool { return t.Times.Last < q.First || q.Last < t.Times.First }))
	q.Found.Retired = d.deletesOf(q.Found.Tombstones())
	q.Horizon = m.horizon(cmp.Or(m.memories[q.Dataset], &memory{}), m.catalog.KeyWindow)
}

func (q *AskBlocks) reply(c *codec.Codec) {
	q.Found.code(c)
	c.Sections(codec.ByTag(append(q.Found.sections(), timeSection(tagHorizon, &q.Horizon)))...)
}

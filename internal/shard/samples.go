package shard

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/codec"
)

// Being of samples is a property of each block, and not of its dataset. Repeats are removed only among such blocks, and
// those are merged with no others. So no race between senders can get an event taken for a sample.

// IsSamples reports whether the block is of samples, which needs cluster version 4.
func (u *Upload) IsSamples() bool { return u.Series > 0 }

func isSamples(b *Block) bool { return b.IsSamples() }

// HasSamples reports whether any live block is of samples. Results for such blocks can't be added up, since one may repeat another.
func (d *Dataset) HasSamples() bool {
	for _, z := range d.zones.all() {
		if !z.hasSamples {
			continue
		}
		from, _ := d.find(z.first)
		to, _ := d.find(z.last + 1)
		if slices.ContainsFunc(d.Blocks[from:to], isSamples) {
			return true
		}
	}
	return slices.ContainsFunc(d.Blocks[d.firstUnindexed():], isSamples)
}

// ofSamples is added to the stored level of a block of samples, whose series and keys follow.
const ofSamples = 1 << 8

func codeLevel(c *codec.Codec, u *Upload) {
	level := uint32(u.Level)
	if u.IsSamples() {
		level |= ofSamples
	}
	codec.Number(c, &level)
	if c.Decoding() {
		u.Level = uint8(level)
	}
	if level >= ofSamples {
		codec.Number(c, &u.Series)
		codec.Number(c, &u.Keys.From)
		codec.Number(c, &u.Keys.To)
		c.Require(level < 2*ofSamples && u.IsSamples() && u.Keys.From <= u.Keys.To)
	}
}

// AskSamples asks what a shard's blocks of a dataset are of. It is of cluster version 4.
type AskSamples struct {
	Dataset DatasetID

	// Span is as in Metadata.
	Span                  uint32
	HasBlocks, HasSamples bool
}

func (q *AskSamples) ask(c *codec.Codec) { q.Dataset.code(c) }

func (q *AskSamples) answer(m *Machine) {
	d := m.catalog.lookup(q.Dataset)
	q.Span, q.HasBlocks, q.HasSamples = d.Span, len(d.Blocks) > 0, d.HasSamples()
}

func (q *AskSamples) reply(c *codec.Codec) {
	codec.Number(c, &q.Span)
	c.Flag(&q.HasBlocks)
	c.Flag(&q.HasSamples)
}

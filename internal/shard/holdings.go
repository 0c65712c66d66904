package shard

import (
	"bytes"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/idempotency"
)

// The questions in this file serve quotas and usage. They change nothing that is stored.

// fieldOverheadBytes is about what a listed field takes in memory besides its name.
const fieldOverheadBytes = 24

// Bytes is what listing the field in one shard counts against its tenant.
func (f Field) Bytes() int64 { return int64(len(f.Name)) + fieldOverheadBytes }

// FieldHash stands for a field's name where names are only counted.
// Names with one hash would count as one against a quota, so it is a cryptographic one.
type FieldHash Key

// Hash returns the hash of the field's name.
func (f Field) Hash() FieldHash { return FieldHash(KeyOf(f.Name)) }

// Compare orders hashes.
func (h FieldHash) Compare(o FieldHash) int { return bytes.Compare(h[:], o[:]) }

// Holding is what one shard keeps for one dataset.
type Holding struct {
	Name string
	// Listed, Exists and Span are as in Metadata.
	Listed, Exists bool
	Span           uint32
	// FieldBytes sums Field.Bytes, and BlockBytes the sizes of the live blocks.
	FieldBytes, BlockBytes int64
	RowsIngested           uint64
	// Keys is about how many batches' keys are remembered from AskHoldings.KeysSince on.
	Keys int64
	// Sources counts those that the shard owns. HasIdleSources says that ExpireSources would take some.
	Sources        int64
	HasIdleSources bool
}

// AskHoldings asks what a shard keeps for a tenant.
type AskHoldings struct {
	Tenant TenantID
	// FieldsOf, if set, names a dataset whose fields are wanted.
	FieldsOf string
	// WithBlocks asks for BlockBytes and Sources, which take a pass over the blocks and the sources.
	WithBlocks bool
	// KeysSince is the start of the key window. Earlier keys go with the dataset's next batch.
	KeysSince logtypes.Time

	Holdings []Holding // in no order
	Fields   []FieldHash
}

func (q *AskHoldings) ask(c *codec.Codec) {
	codec.Number(c, &q.Tenant)
	c.Text(&q.FieldsOf)
	c.Flag(&q.WithBlocks)
	codec.Signed(c, &q.KeysSince)
}

func (q *AskHoldings) answer(m *Machine) {
	for id, d := range m.catalog.datasets {
		if id.Tenant != q.Tenant {
			continue
		}
		h := Holding{Name: id.Name, Listed: d.Listed, Exists: d.Exists, Span: d.Span, RowsIngested: d.RowsIngested}
		for _, f := range d.Fields {
			h.FieldBytes += f.Bytes()
		}
		if q.WithBlocks {
			h.Sources, h.HasIdleSources = m.catalog.countSources(id, d, q.KeysSince)
			for _, b := range d.Blocks {
				h.BlockBytes += int64(b.Bytes)
			}
		}
		if mem := m.memories[id]; mem != nil {
			h.Keys = mem.batches.CountSince(q.KeysSince)
		}
		if id.Name == q.FieldsOf {
			for _, f := range d.Fields {
				q.Fields = append(q.Fields, f.Hash())
			}
		}
		q.Holdings = append(q.Holdings, h)
	}
}

func (q *AskHoldings) reply(c *codec.Codec) {
	codec.List(c, &q.Holdings, func(c *codec.Codec, h *Holding) {
		c.Text(&h.Name)
		c.Flag(&h.Listed)
		c.Flag(&h.Exists)
		codec.Number(c, &h.Span)
		codec.Signed(c, &h.FieldBytes)
		codec.Signed(c, &h.BlockBytes)
		codec.Number(c, &h.RowsIngested)
		codec.Signed(c, &h.Keys)
		codec.Signed(c, &h.Sources)
		c.Flag(&h.HasIdleSources)
	})
	codec.List(c, &q.Fields, func(c *codec.Codec, f *FieldHash) { c.Raw(f[:]) })
}

// AskFieldBytes asks what the field names of all tenants take in a shard.
type AskFieldBytes struct {
	// Bytes sums Field.Bytes.
	Bytes int64
}

func (*AskFieldBytes) ask(*codec.Codec) {}

func (q *AskFieldBytes) answer(m *Machine) {
	for _, d := range m.catalog.datasets {
		for _, f := range d.Fields {
			q.Bytes += f.Bytes()
		}
	}
}

func (q *AskFieldBytes) reply(c *codec.Codec) { codec.Signed(c, &q.Bytes) }

// AskReceipt asks whether a shard remembers a batch's key.
type AskReceipt struct {
	Dataset DatasetID
	Key     Key
	// AnyEarlier asks instead whether any receipt that MayBeOfEarlierBuild is Known. It may read them all.
	AnyEarlier bool

	// Accepts is as in AskMetadata. Only a shard that accepts a key is sure to remember it.
	Accepts bool
	Known   bool
	Receipt Receipt
}

func (q *AskReceipt) ask(c *codec.Codec) {
	q.Dataset.code(c)
	c.Raw(q.Key[:])
	c.Flag(&q.AnyEarlier)
}

func (q *AskReceipt) answer(m *Machine) {
	q.Accepts = m.catalog.accepts(q.Dataset, m.catalog.lookup(q.Dataset), q.Key)
	if mem := m.memories[q.Dataset]; mem != nil && q.AnyEarlier {
		q.Known = mem.batches.MayHaveEarlierBuilds()
	} else if mem != nil {
		q.Receipt, q.Known = mem.batches.Find(q.Key)
	}
}

func (q *AskReceipt) reply(c *codec.Codec) {
	c.Flag(&q.Accepts)
	c.Flag(&q.Known)
	idempotency.CodeReceipt(c, &q.Receipt)
}

// AskLacking asks a shard that is about to take keys which of their receipts it needs.
// It still has those of keys that it gave away within the key window.
//
// Leaving such a receipt out of an Open is safe. The taker's copy is kept for a whole
// window from when it came, which was no earlier than its batch, and nothing can
// replace it while the taker does not accept its key.
type AskLacking struct {
	Dataset  DatasetID
	Receipts []Receipt
	// ServingSince is when the giver's last outage ended. A copy from before that may have aged more than the giver's.
	ServingSince logtypes.Time

	// Lacking has the indexes in Receipts of those that the shard does not have.
	Lacking []uint32
}

func (q *AskLacking) ask(c *codec.Codec) {
	q.Dataset.code(c)
	codec.List(c, &q.Receipts, idempotency.CodeReceipt)
	codec.Signed(c, &q.ServingSince)
}

func (q *AskLacking) answer(m *Machine) {
	var table idempotency.Table
	if mem := m.memories[q.Dataset]; mem != nil {
		table = mem.batches
	}
	for i, offered := range q.Receipts {
		own, known := table.Find(offered.Key)
		known = known && own.Kept >= q.ServingSince
		own.Kept = offered.Kept
		if !known || own != offered {
			q.Lacking = append(q.Lacking, uint32(i))
		}
	}
}

func (q *AskLacking) reply(c *codec.Codec) {
	codec.List(c, &q.Lacking, func(c *codec.Codec, i *uint32) {
		codec.Number(c, i)
		c.Require(int(*i) < len(q.Receipts))
	})
}

package shard

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/idempotency"
)

// handoverPage bounds the receipts looked at for one answer, and so both the
// time that a log replica spends on it and the size of an Open record.
const handoverPage = 32768

// Question is one of the types whose names begin with Ask. Writers ask the log's replicas
// instead of replaying a shard. The answer is filled into the question.
type Question interface {
	ask(*codec.Codec)
	answer(*Machine)
	reply(*codec.Codec)
}

// AskMetadata asks for the metadata that one shard has of a dataset.
type AskMetadata struct {
	Dataset DatasetID
	Key     Key

	Metadata Metadata
	Blocks   uint32 // tombstones too, which keep the shard in the read set
	Accepts  bool   // whether the shard takes batches with that Key
}

// AskFields asks which fields a shard knows: all of them, or those among Names.
type AskFields struct {
	Dataset DatasetID
	All     bool
	Names   []string // ascending

	// Exists and Span are as in Metadata.
	Exists bool
	Span   uint32
	Fields []Field // by Name
}

// AskHandover asks a fenced shard for a page of the receipts that are leaving it.
type AskHandover struct {
	Dataset DatasetID
	Change  uint64
	Cursor  uint64

	// Fenced is false if the shard is at another change. The rest is then empty.
	Fenced   bool
	Receipts []Receipt
	Horizon  logtypes.Time
	// Reached and Keyless are as in Open.
	Reached, Keyless logtypes.Time
	// Forgotten is as in Open, and comes with the last page.
	Forgotten ForgottenKeys
	// Next is the Cursor of the following page, or zero after the last.
	Next uint64
	// ServingSince is as in AskLacking.
	ServingSince logtypes.Time
}

// AskListed asks a directory shard for the datasets that a tenant has named.
type AskListed struct {
	Tenant TenantID

	Names []string
}

// AskStart asks where a reader can start.
type AskStart struct {
	Floor       logtypes.Position
	Checkpoints []Checkpoint // oldest first
	// Untouched is set if no record has concerned a dataset yet.
	Untouched bool
}

// AskCatalog asks for the log's own catalog: a reader's last resort when no
// checkpoint can be read.
type AskCatalog struct {
	Encoded []byte
	Digest  Digest
}

// AskOrphans asks which blobs can be deleted: see [Catalog.Orphans].
type AskOrphans struct {
	Blobs      []BlobID
	OpenBefore Era

	Orphans []BlobID
	OpenEra Era
	// Uncommitted says that some blob of an open era below OpenBefore would be an orphan if that era were closed.
	Uncommitted bool
}

// AskBacklog asks how far compaction is behind.
type AskBacklog struct {
	Tenant TenantID

	// FreshAge is the mean time for which the rows of the tenant's blocks from ingest have been in the shard.
	FreshAge time.Duration
	// FreshRows counts those rows.
	FreshRows uint64
	Readers   []ReaderAge
}

// ReaderAge is how long ago a reader renewed its pin.
type ReaderAge struct {
	Name   string
	Silent time.Duration
}

// Inspector is the log's side of a question.
type Inspector interface {
	Inspect(ctx context.Context, shard logtypes.Shard, question []byte) ([]byte, logtypes.Position, error)
}

// Ask fills in q's answer, and returns the position at which it was true.
func Ask(ctx context.Context, log Inspector, shard logtypes.Shard, q Question) (logtypes.Position, error) {
	reply, pos, err := log.Inspect(ctx, shard, codec.Encode([]byte{formatVersion, byte(kindOf(q))}, q.ask))
	if err == nil {
		err = codec.Decode(reply, q.reply)
	}
	if err != nil {
		return 0, fmt.Errorf("asking shard %d: %w", shard, err)
	}
	return pos, nil
}

// Inspect answers an encoded [Question].
func (m *Machine) Inspect(question []byte) ([]byte, error) {
	q, body, err := open[Question](question)
	if err == nil {
		err = codec.Decode(body, q.ask)
	}
	if err != nil {
		return nil, err
	}
	if m.reconciliation.Unreconciled && !isPartOfARound(q) && kindOf(q) != kindFor[AskRequiredList]() {
		return nil, ErrUnreconciled
	}
	q.answer(m)
	return codec.Encode(nil, q.reply), nil
}

func (q *AskMetadata) ask(c *codec.Codec) {
	q.Dataset.code(c)
	c.Raw(q.Key[:])
}

func (q *AskMetadata) answer(m *Machine) {
	d := m.catalog.lookup(q.Dataset)
	q.Metadata, q.Blocks = d.Metadata, uint32(len(d.Blocks)+len(d.Tombstones()))
	q.Accepts = m.catalog.accepts(q.Dataset, d, q.Key)
}

func (q *AskMetadata) reply(c *codec.Codec) {
	q.Metadata.code(c)
	codec.Number(c, &q.Blocks)
	c.Flag(&q.Accepts)
	c.Sections(q.Metadata.Settings.sections()...)
}

func (q *AskFields) ask(c *codec.Codec) {
	q.Dataset.code(c)
	c.Flag(&q.All)
	codec.List(c, &q.Names, (*codec.Codec).Text)
}

func (q *AskFields) answer(m *Machine) {
	d := m.catalog.lookup(q.Dataset)
	q.Exists, q.Span = d.Exists, d.Span
	if q.All {
		q.Fields = d.Fields
		return
	}
	for _, name := range q.Names {
		if types := d.FieldTypes(name); types != 0 {
			q.Fields = append(q.Fields, Field{name, types})
		}
	}
}

func (q *AskFields) reply(c *codec.Codec) {
	c.Flag(&q.Exists)
	codec.Number(c, &q.Span)
	codeFields(c, &q.Fields)
}

func (q *AskHandover) ask(c *codec.Codec) {
	q.Dataset.code(c)
	codec.Number(c, &q.Change)
	codec.Number(c, &q.Cursor)
}

func (q *AskHandover) answer(m *Machine) {
	c := m.catalog
	route, mem := c.lookup(q.Dataset).Route, m.memories[q.Dataset]
	q.Fenced = route.Change == q.Change && route.Changing()
	if !q.Fenced || mem == nil {
		return
	}
	q.Horizon, q.Reached, q.Keyless = mem.horizon, max(c.Time, mem.reached), mem.keyless
	q.ServingSince = mem.stalled.or(&m.service).UnbrokenSince(c.Time, c.KeyWindow)
	q.Receipts, q.Next = mem.batches.Page(q.Cursor, handoverPage, func(r Receipt) bool {
		return c.layout.Owner(q.Dataset, r.Key, route.From) == c.shard && c.layout.Owner(q.Dataset, r.Key, route.To) != c.shard
	})
	if q.Next == 0 {
		q.Forgotten = mem.forgotten.ForgottenKeys
	}
}

func (q *AskHandover) reply(c *codec.Codec) {
	c.Flag(&q.Fenced)
	codec.List(c, &q.Receipts, idempotency.CodeReceipt)
	codec.Signed(c, &q.Horizon)
	codec.Number(c, &q.Next)
	codec.Signed(c, &q.ServingSince)
	c.Sections(reachedSection(&q.Reached), keylessSection(&q.Keyless), q.Forgotten.section())
}

func (q *AskListed) ask(c *codec.Codec) { codec.Number(c, &q.Tenant) }

func (q *AskListed) answer(m *Machine) {
	for _, id := range m.catalog.Datasets() {
		if id.Tenant == q.Tenant && m.catalog.datasets[id].Listed {
			q.Names = append(q.Names, id.Name)
		}
	}
}

func (q *AskListed) reply(c *codec.Codec) { codec.List(c, &q.Names, (*codec.Codec).Text) }

func (*AskStart) ask(*codec.Codec) {}

func (q *AskStart) answer(m *Machine) {
	q.Floor, q.Checkpoints, q.Untouched = m.catalog.Floor, m.catalog.Checkpoints, m.catalog.Changed == 0
}

func (q *AskStart) reply(c *codec.Codec) {
	codec.Number(c, &q.Floor)
	codec.List(c, &q.Checkpoints, codeCheckpoint)
	c.Flag(&q.Untouched)
}

func (*AskCatalog) ask(*codec.Codec)    {}
func (q *AskCatalog) answer(m *Machine) { q.Encoded, q.Digest = m.catalog.Encode() }

func (q *AskCatalog) reply(c *codec.Codec) {
	c.Bytes(&q.Encoded)
	c.Raw(q.Digest[:])
}

func (q *AskOrphans) ask(c *codec.Codec) {
	codec.List(c, &q.Blobs, codeBlob)
	codec.Number(c, &q.OpenBefore)
}

func (q *AskOrphans) answer(m *Machine) {
	if c := m.catalog; q.OpenBefore > c.OpenEra {
		q.Uncommitted = slices.ContainsFunc(c.unnamed(q.Blobs, q.OpenBefore), func(b BlobID) bool { return b.Era >= c.OpenEra })
	}
	q.Orphans, q.OpenEra = m.withoutHeld(m.catalog.Orphans(q.Blobs)), m.catalog.OpenEra
}

func (q *AskOrphans) reply(c *codec.Codec) {
	codec.List(c, &q.Orphans, codeBlob)
	codec.Number(c, &q.OpenEra)
	c.Flag(&q.Uncommitted)
}

func (q *AskBacklog) ask(c *codec.Codec) { codec.Number(c, &q.Tenant) }

func (q *AskBacklog) answer(m *Machine) {
	c := m.catalog
	var rows, waited float64
	for id, d := range c.datasets {
		if id.Tenant != q.Tenant {
			continue
		}
		for _, b := range d.Blocks {
			if b.Level == 0 {
				rows, waited = rows+float64(b.Rows), waited+float64(b.Rows)*float64(c.Time-b.Added)
			}
		}
	}
	q.FreshAge = time.Duration(waited / max(rows, 1))
	q.FreshRows = uint64(rows)
	for _, pin := range c.Pins {
		q.Readers = append(q.Readers, ReaderAge{pin.Reader, time.Duration(c.Time - pin.Time)})
	}
}

func (q *AskBacklog) reply(c *codec.Codec) {
	codec.Signed(c, &q.FreshAge)
	codec.Number(c, &q.FreshRows)
	codec.List(c, &q.Readers, func(c *codec.Codec, r *ReaderAge) {
		c.Text(&r.Name)
		codec.Signed(c, &r.Silent)
	})
}

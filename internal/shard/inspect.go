package shard

import (
	"context"
	"fmt"
	"time"

	"github.com/lanternwatch/shardlog/internal/order"
)

// handoverPage bounds the receipts looked at for one answer, and so both the
// time that a log replica spends on it and the size of an Open record.
const handoverPage = 32768

// Question is one of the types in this file. Writers ask the log's replicas
// instead of replaying a shard. The answer is filled into the question.
type Question interface {
	kind() kind
	ask(*codec)
	answer(*Machine)
	reply(*codec)
}

// AskStanding asks how a dataset stands in one shard.
type AskStanding struct {
	Dataset DatasetID
	Key     Key

	Standing Standing
	Blocks   uint32
	Accepts  bool // whether the shard takes batches with that Key
}

// AskHandover asks a fenced shard for a page of the receipts that are leaving it.
type AskHandover struct {
	Dataset DatasetID
	Change  uint64
	Cursor  uint64

	// Fenced is false if the shard is at another change. The rest is then empty.
	Fenced   bool
	Receipts []Receipt
	Horizon  order.Time
	// Next is the Cursor of the following page, or zero after the last.
	Next uint64
}

// AskListed asks a directory shard for the datasets that a tenant has named.
type AskListed struct {
	Tenant TenantID

	Names []string
}

// AskStart asks where a reader can start.
type AskStart struct {
	Floor       order.Position
	Checkpoints []Checkpoint // oldest first
	// Untouched is set if no record has concerned a dataset yet.
	Untouched bool
}

// AskImage asks for the log's own catalog: a reader's last resort when no
// checkpoint can be read.
type AskImage struct {
	Image  []byte
	Digest Digest
}

// AskOrphans asks which blobs can be deleted: see [Catalog.Orphans].
type AskOrphans struct {
	Blobs []BlobID

	Orphans []BlobID
	OpenEra Era
}

// AskBacklog asks how far compaction is behind.
type AskBacklog struct {
	// FreshAge is the mean time for which the rows of blocks from ingest have been in the shard.
	FreshAge time.Duration
	Readers  []ReaderAge
}

// ReaderAge is how long ago a reader renewed its pin.
type ReaderAge struct {
	Name   string
	Silent time.Duration
}

// Inspector is the log's side of a question.
type Inspector interface {
	Inspect(ctx context.Context, shard order.Shard, question []byte) ([]byte, order.Position, error)
}

// Ask fills in q's answer, and returns the position at which it was true.
func Ask(ctx context.Context, log Inspector, shard order.Shard, q Question) (order.Position, error) {
	reply, pos, err := log.Inspect(ctx, shard, encode([]byte{formatVersion, byte(q.kind())}, q.ask))
	if err == nil {
		err = decode(reply, q.reply)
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
		err = decode(body, q.ask)
	}
	if err != nil {
		return nil, err
	}
	q.answer(m)
	return encode(nil, q.reply), nil
}

func (q *AskStanding) ask(c *codec) {
	q.Dataset.code(c)
	c.raw(q.Key[:])
}

func (q *AskStanding) answer(m *Machine) {
	d := m.catalog.lookup(q.Dataset)
	q.Standing, q.Blocks = d.Standing, uint32(len(d.Blocks))
	q.Accepts = m.catalog.accepts(q.Dataset, d, q.Key)
}

func (q *AskStanding) reply(c *codec) {
	q.Standing.code(c)
	number(c, &q.Blocks)
	c.flag(&q.Accepts)
}

func (q *AskHandover) ask(c *codec) {
	q.Dataset.code(c)
	number(c, &q.Change)
	number(c, &q.Cursor)
}

func (q *AskHandover) answer(m *Machine) {
	c := m.catalog
	route, mem := c.lookup(q.Dataset).Route, m.memories[q.Dataset]
	if q.Fenced = route.Change == q.Change && route.Changing(); !q.Fenced || mem == nil {
		return
	}
	table := &mem.batches
	n := max(q.Cursor, table.first)
	for stop := min(n+handoverPage, table.end()); n < stop; n++ {
		r := table.receipts[n-table.first]
		if table.current(n) && c.layout.Owner(q.Dataset, r.Key, route.From) == c.shard &&
			c.layout.Owner(q.Dataset, r.Key, route.To) != c.shard {
			q.Receipts = append(q.Receipts, r)
		}
	}
	if q.Horizon = mem.horizon; n < table.end() {
		q.Next = n
	}
}

func (q *AskHandover) reply(c *codec) {
	c.flag(&q.Fenced)
	list(c, &q.Receipts, codeReceipt)
	signed(c, &q.Horizon)
	number(c, &q.Next)
}

func (q *AskListed) ask(c *codec) { number(c, &q.Tenant) }

func (q *AskListed) answer(m *Machine) {
	for _, id := range m.catalog.Datasets() {
		if id.Tenant == q.Tenant && m.catalog.datasets[id].Listed {
			q.Names = append(q.Names, id.Name)
		}
	}
}

func (q *AskListed) reply(c *codec) { list(c, &q.Names, (*codec).text) }

func (*AskStart) ask(*codec) {}

func (q *AskStart) answer(m *Machine) {
	q.Floor, q.Checkpoints, q.Untouched = m.catalog.Floor, m.catalog.Checkpoints, m.catalog.Changed == 0
}

func (q *AskStart) reply(c *codec) {
	number(c, &q.Floor)
	list(c, &q.Checkpoints, codeCheckpoint)
	c.flag(&q.Untouched)
}

func (*AskImage) ask(*codec)          {}
func (q *AskImage) answer(m *Machine) { q.Image, q.Digest = m.catalog.Image() }

func (q *AskImage) reply(c *codec) {
	c.bytes(&q.Image)
	c.raw(q.Digest[:])
}

func (q *AskOrphans) ask(c *codec) { list(c, &q.Blobs, codeBlob) }

func (q *AskOrphans) answer(m *Machine) {
	q.Orphans, q.OpenEra = m.catalog.Orphans(q.Blobs), m.catalog.OpenEra
}

func (q *AskOrphans) reply(c *codec) {
	list(c, &q.Orphans, codeBlob)
	number(c, &q.OpenEra)
}

func (*AskBacklog) ask(*codec) {}

func (q *AskBacklog) answer(m *Machine) {
	c := m.catalog
	var rows, waited float64
	for _, d := range c.datasets {
		for _, b := range d.Blocks {
			if b.Level == 0 {
				rows, waited = rows+float64(b.Rows), waited+float64(b.Rows)*float64(c.Time-b.Added)
			}
		}
	}
	q.FreshAge = time.Duration(waited / max(rows, 1))
	for _, pin := range c.Pins {
		q.Readers = append(q.Readers, ReaderAge{pin.Reader, time.Duration(c.Time - pin.Time)})
	}
}

func (q *AskBacklog) reply(c *codec) {
	signed(c, &q.FreshAge)
	list(c, &q.Readers, func(c *codec, r *ReaderAge) {
		c.text(&r.Name)
		signed(c, &r.Silent)
	})
}

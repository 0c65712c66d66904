package ingest

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/ingest/memory"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

const (
	// maxWorkBytes is more than building a full shared block takes.
	maxWorkBytes = 6 * fullBytes
	// leastUnfoldBytes is what any node lets an Arrow stream unfold into: enough for the largest body of 64-bit values.
	leastUnfoldBytes = 272 << 20
)

// workspace is the memory for building one block.
type workspace struct {
	*memory.Reservation
	// unfoldLeft is how much more Arrow streams and shippers' requests may unfold into.
	unfoldLeft int
}

func newWorkspace(budget *memory.Budget, request *memory.Reservation) *workspace {
	return &workspace{request.ForWork(), max(budget.Total(), leastUnfoldBytes)}
}

// unfold is Grow for a body whose size says nothing about its needs.
func (w *workspace) unfold(bytes int) error {
	w.unfoldLeft -= bytes
	if w.unfoldLeft < 0 {
		return event.ErrTooLarge
	}
	return w.Grow(bytes)
}

// errMisjudged breaks up a group whose bodies are much larger than they seemed.
var errMisjudged = errors.New("too much for a shared block")

// build parses one dataset's batches into a block, which counts against the first
// one's memory. Any batch's fault is the whole block's.
func (n *Node) build(ctx context.Context, batches []*batch) (*writer.Block, error) {
	first := batches[0]
	if first.own != nil {
		return first.own, nil
	}
	slot, err := n.processors.slot(ctx, first.tenant.ID, first.queueTimeout)
	if err != nil {
		return nil, err
	}
	defer slot.Release()
	if areAbandoned(batches) {
		return nil, errNoProcessor
	}
	work := newWorkspace(n.memory, first.held)
	defer work.Release()
	if slices.ContainsFunc(batches, isOfSamples) {
		return n.buildSamples(batches, work, slot)
	}

	events := builders.Get()
	defer putBuilder(events)
	var marks marker
	if err := n.parseAll(events, batches, work, &marks); err != nil {
		return nil, err
	}
	if marks.leftOut != nil {
		if len(batches) > 1 {
			return nil, errSharedEvents
		}
		events.DropRows(marks.leftOut)
	}
	limits := n.cfg.Limits(first.tenant.ID)
	if err := limits.Check(quota.ValueBytes, int64(events.LongestText(int(limits.Get(quota.ValueBytes))))); err != nil && !first.isRepeat {
		return nil, err
	}
	if len(batches) == 1 && !first.mayHashAgain() && first.identity.isZero() {
		first.sent.free()
	}
	// Correct what was reserved to the truth.
	const encoderBytesPerRow = 16
	size := events.Size()
	work.Adjust(size + size/4 + encoderBytesPerRow*events.Rows() - work.Bytes())
	out, err := encode(events, batches)
	if errors.Is(err, block.ErrTooLarge) {
		return nil, apierr.New(apierr.TooLarge, "%w", err)
	} else if err != nil {
		n.logger.Error("cannot encode a block", "dataset", first.dataset, "error", err)
		return nil, apierr.New(apierr.Internal, "%w", err)
	}
	marks.describe(out, batches)
	first.held.Adjust(len(out.Bytes))
	if len(batches) == 1 {
		first.own = out
	}
	return out, nil
}

// dropBlock has the batch built again.
func (b *batch) dropBlock() {
	if b.own != nil {
		b.held.Adjust(-len(b.own.Bytes))
	}
	b.own = nil
}

func (n *Node) parseAll(events *block.Builder, batches []*batch, work *workspace, marks *marker) error {
	parser := event.NewParser(events)
	defer parser.Close()
	for i, b := range batches {
		if i > 0 && work.Bytes() > maxWorkBytes {
			return errMisjudged
		}
		before := events.Rows()
		if err := n.parse(parser, events, b, work); err != nil {
			b.setAside = len(batches) > 1
			return err
		}
		b.rows = events.Rows() - before
		marks.note(b, events)
		if !b.charged {
			if err := n.chargeRates(b); err != nil {
				b.setAside = len(batches) > 1
				return err
			}
			b.charged = true
		}
	}
	return nil
}

func (n *Node) parse(parser event.Parser, events *block.Builder, b *batch, work *workspace) (err error) {
	text := buffer{held: work.Reservation}
	defer text.free()
	data := b.text
	if data == nil {
		data, err = decompress(&text, b.sent.data, b.encoding)
	}
	if err != nil {
		return err
	}
	if !b.charged {
		n.metrics.bodyBytes.Add(float64(len(data)))
	}
	if b.format != event.Arrow && decoders[b.format] == nil {
		size, rows := measure(data)
		if err := work.Grow(size); err != nil {
			return err
		}
		events.Grow(rows)
	}
	b.hash(data)
	err = parser.Add(event.Body{Format: b.format, Decoder: decoders[b.format], Data: data, Arrival: b.arrival, Reserve: work.unfold})
	if bad, ok := errors.AsType[*event.Error](err); ok {
		return apierr.New(apierr.BadEvent, "%w", bad)
	} else if errors.Is(err, event.ErrTooLarge) {
		return apierr.New(apierr.TooLarge, "%w", err)
	}
	return err
}

// ParseBytes returns the memory that a node reserves to parse JSON.
func ParseBytes(text []byte) int {
	size, _ := measure(text)
	return size
}

// measure returns about what JSON takes as columns and then as a block. A large body
// is looked into, since tiny events take several times their text. Then rows is
// the most that it can have, and otherwise zero.
func measure(text []byte) (size, rows int) {
	const bytesPerRow, bytesPerValue = 16, 24
	if len(text) < fullBytes {
		return 3 * len(text), 0
	}
	rows = min(bytes.Count(text, []byte("{")), len(text)/len("{},")+1)
	return max(2*len(text), bytesPerRow*rows+bytesPerValue*bytes.Count(text, []byte(":"))), rows
}

func encode(events *block.Builder, batches []*batch) (*writer.Block, error) {
	data, err := events.Encode(block.Fast)
	if err != nil {
		return nil, err
	}
	return describeFor(data, batches)
}

// describeFor is Describe for the block of some batches.
func describeFor(data []byte, batches []*batch) (*writer.Block, error) {
	out, err := Describe(data)
	if err != nil {
		return nil, err
	}
	out.Epoch = batches[0].epoch
	for _, b := range batches {
		out.Batches, out.Arrivals = append(out.Batches, b.Batch), append(out.Arrivals, b.arrival)
		if b.epoch != out.Epoch {
			out.Epoch = 0
		}
	}
	return out, nil
}

// Describe returns what a block's record says of it, apart from its batches.
// Taking that from the block's own bytes keeps the record true to it.
func Describe(data []byte) (*writer.Block, error) {
	h, err := block.ReadHeader(data)
	if err != nil {
		return nil, err
	}
	return &writer.Block{Bytes: data, Fields: shard.FieldsOf(h), Upload: shard.Upload{
		Rows: uint32(h.Rows), HeaderBytes: uint32(h.Info(block.TimeColumn).Offset),
		MinTime: logtypes.Time(h.MinTime), MaxTime: logtypes.Time(h.MaxTime), Series: uint32(h.Series), Keys: h.Keys,
	}}, nil
}

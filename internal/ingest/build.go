package ingest

import (
	"bytes"
	"context"
	"errors"
	"runtime/debug"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/fault"
	"github.com/lanternwatch/shardlog/internal/order"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// errMisjudged breaks up a group whose bodies are much larger than they seemed.
var errMisjudged = errors.New("too much for a shared block")

// build parses one dataset's batches into a block, which counts against the first
// one's memory. Any batch's fault is the whole block's.
func (n *Node) build(ctx context.Context, batches []*batch) (*dataset.Block, error) {
	first := batches[0]
	if first.own != nil {
		return first.own, nil
	}
	done, err := n.turns.take(ctx, first.tenant.ID, first.patience)
	if err != nil {
		return nil, err
	}
	defer done()
	if !slices.ContainsFunc(batches, func(b *batch) bool { return !b.abandoned() }) {
		return nil, errNoTurn
	}
	work := n.memory.openWork(first.held)
	defer work.close()

	events := builders.Get().(*block.Builder)
	defer putBuilder(events)
	if err := n.parseAll(events, batches, work); err != nil {
		return nil, err
	}
	if len(batches) == 1 {
		first.sent.free()
	}
	// Correct what was reserved to the truth.
	const encoderBytesPerRow = 16
	size := events.Size()
	work.adjust(size + size/4 + encoderBytesPerRow*events.Rows() - work.bytes)
	out, err := encode(events, batches)
	if errors.Is(err, block.ErrTooLarge) {
		return nil, fault.New(fault.TooLarge, "%w", err)
	} else if err != nil {
		n.logger.Error("cannot encode a block", "dataset", first.dataset, "error", err)
		return nil, fault.New(fault.Internal, "%w", err)
	}
	if first.held.adjust(len(out.Bytes)); len(batches) == 1 {
		first.own = out
	}
	return out, nil
}

func (n *Node) parseAll(events *block.Builder, batches []*batch, work *holding) error {
	parser := event.NewParser(events)
	defer parser.Close()
	for i, b := range batches {
		if i > 0 && work.bytes > maxWorkBytes {
			return errMisjudged
		}
		before := events.Rows()
		if err := n.parse(parser, events, b, work); err != nil {
			return err
		}
		if b.rows = events.Rows() - before; !b.charged {
			if err := n.rates.take(b.tenant, b.rows, time.Now()); err != nil {
				return err
			}
			b.charged = true
		}
	}
	return nil
}

func (n *Node) parse(parser event.Parser, events *block.Builder, b *batch, work *holding) error {
	text := buffer{held: work}
	defer text.free()
	data, err := decompress(&text, b.sent.data, b.encoding)
	if err != nil {
		return err
	}
	if !b.charged {
		n.metrics.bodyBytes.Add(float64(len(data)))
	}
	if b.format != event.Arrow {
		size, rows := measure(data)
		if err := work.grow(size); err != nil {
			return err
		}
		if size > n.memory.limit/2 {
			// The runtime's limit is soft: it would let this come on top of the last one's garbage.
			debug.FreeOSMemory()
		}
		events.Grow(rows)
	}
	b.Content = xxh3.Hash(data)
	err = parser.Add(event.Body{Format: b.format, Data: data, Arrival: b.arrival, Reserve: work.unfold})
	if bad, ok := errors.AsType[*event.Error](err); ok {
		return fault.New(fault.BadEvent, "%w", bad)
	} else if errors.Is(err, event.ErrTooLarge) {
		return fault.New(fault.TooLarge, "%w", err)
	}
	return err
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

func encode(events *block.Builder, batches []*batch) (*dataset.Block, error) {
	data, err := events.Encode(block.Fast)
	if err != nil {
		return nil, err
	}
	// Describing the block from its own bytes keeps the record true to it.
	h, err := block.ReadHeader(data)
	if err != nil {
		return nil, err
	}
	out := &dataset.Block{Bytes: data, Fields: fieldsOf(h), Upload: shard.Upload{
		Rows: uint32(h.Rows), HeaderBytes: uint32(h.Info(block.TimeColumn).Offset),
		MinTime: order.Time(h.MinTime), MaxTime: order.Time(h.MaxTime),
	}}
	for _, b := range batches {
		out.Batches = append(out.Batches, b.Batch)
	}
	return out, nil
}

var fieldTypes = [...]shard.Types{
	block.Bool: shard.Boolean, block.Int: shard.Number, block.Float: shard.Number, block.String: shard.String,
}

func fieldsOf(h *block.Header) []shard.Field {
	fields := make([]shard.Field, 0, h.NumColumns()-1)
	for i := block.TimeColumn + 1; i < h.NumColumns(); i++ {
		info := h.Info(i)
		if len(fields) == 0 || fields[len(fields)-1].Name != info.Name {
			fields = append(fields, shard.Field{Name: info.Name})
		}
		fields[len(fields)-1].Types |= fieldTypes[info.Kind]
	}
	return fields
}

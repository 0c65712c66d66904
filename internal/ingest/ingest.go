package ingest

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/fault"
	"github.com/lanternwatch/shardlog/internal/order"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const (
	// maxRoutings bounds how often a batch follows its key to another shard.
	maxRoutings = 16
	// slowestSave is the bytes a second that a large block is allowed on top of
	// Config.SaveTimeout.
	slowestSave = 2 << 20
)

// batch is a parsed request.
type batch struct {
	shard.Batch
	// events is only read from here on, so that it can go into a second block.
	events *block.Builder
	// bodyBytes is the length of the decompressed body.
	bodyBytes int
}

// Ingest saves a batch, whole or not at all.
func (n *Node) Ingest(ctx context.Context, t Tenant, r Request) (Receipt, error) {
	start := time.Now()
	receipt, err := n.ingest(ctx, t, r)
	err = classify(err)
	n.metrics.answered(receipt, err, time.Since(start))
	return receipt, err
}

func (n *Node) ingest(ctx context.Context, t Tenant, r Request) (Receipt, error) {
	id, err := identify(t, r.Dataset, r.Key)
	if err != nil {
		return Receipt{}, err
	}
	if err := n.rates.take(t, 0, time.Now()); err != nil {
		return Receipt{}, err
	}
	held := n.memory.open(t.ID)
	defer held.close()
	b, err := n.read(ctx, r, held)
	if err != nil {
		return Receipt{}, err
	}
	defer putBuilder(b.events, b.bodyBytes)
	if err := n.rates.take(t, b.events.Rows(), time.Now()); err != nil {
		return Receipt{}, err
	}
	if b.Keyed = r.Key != ""; b.Keyed {
		b.Key, b.KeyTime = shard.KeyOf(r.Key), keyTime(r.Key)
	} else {
		rand.Read(b.Key[:])
	}
	return n.save(ctx, id, b)
}

// read takes the whole body before it takes a processor, so that a slow sender
// holds nothing but the bytes that it has sent.
func (n *Node) read(ctx context.Context, r Request, held *holding) (*batch, error) {
	arrival := n.cfg.Now().UnixNano()
	body := &buffer{held: held}
	defer body.free()
	if err := receive(body, r); err != nil {
		return nil, err
	}
	done, err := n.turns.take(ctx, held.tenant)
	if err != nil {
		return nil, err
	}
	defer done()
	if err := decompress(body, r.Encoding); err != nil {
		return nil, err
	}
	n.metrics.bodyBytes.Add(float64(len(body.data)))
	return parse(event.Body{Format: r.Format, Data: body.data, Arrival: arrival}, held)
}

// parse reserves what events usually take as columns and then as a block, and
// afterwards corrects that to the truth.
func parse(body event.Body, held *holding) (*batch, error) {
	reserved := 0
	body.Reserve = func(bytes int) error {
		err := held.grow(bytes)
		if err == nil {
			reserved += bytes
		}
		return err
	}
	if body.Format != event.Arrow {
		if err := body.Reserve(3 * len(body.Data)); err != nil {
			return nil, err
		}
	}
	b := &batch{events: getBuilder(len(body.Data)), bodyBytes: len(body.Data)}
	err := event.Parse(b.events, body)
	if bad, ok := errors.AsType[*event.Error](err); ok {
		return nil, fault.New(fault.BadEvent, "%w", bad)
	} else if errors.Is(err, event.ErrTooLarge) {
		return nil, fault.New(fault.TooLarge, "%w", err)
	} else if err != nil {
		return nil, err
	}
	const encoderBytesPerRow = 16
	size := b.events.Size()
	held.adjust(size + size/4 + encoderBytesPerRow*b.events.Rows() - reserved)
	b.Content = xxh3.Hash(body.Data)
	return b, nil
}

// save goes again only after a verdict that nothing was saved.
func (n *Node) save(ctx context.Context, id shard.DatasetID, b *batch) (Receipt, error) {
	ctx, cancel := context.WithTimeout(ctx, n.cfg.SaveTimeout)
	defer cancel()
	for try := range maxRoutings {
		to, err := n.datasets.Route(ctx, id, b.Key)
		if err != nil {
			return Receipt{}, err
		}
		// Going alone the second time, a batch cannot be voided by others' repeats
		// again and again.
		g, place := n.joiner.join(id, to, b, try > 0)
		if g.err != nil {
			return Receipt{}, g.err
		}
		if g.saved.Position != 0 {
			return Receipt{Events: b.events.Rows(), Shard: to, Position: g.saved.Position}, nil
		}
		for _, c := range g.saved.Conflicts {
			if int(c.Batch) == place {
				return answerConflict(c, b)
			}
		}
	}
	return Receipt{}, fault.New(fault.Unavailable, "the dataset's partitions keep changing: send the batch again")
}

func answerConflict(c shard.Conflict, b *batch) (Receipt, error) {
	switch c.Clash {
	case shard.Duplicate:
		return Receipt{Events: b.events.Rows(), Shard: c.Shard, Position: c.Position, Duplicate: true}, nil
	case shard.Reused:
		return Receipt{}, fault.New(fault.KeyReused, "this key was used for a batch with other content")
	}
	return Receipt{}, fault.New(fault.KeyExpired, "this key's time is outside the key window, so a repeat could not be told from a new batch")
}

// saveGroup runs on behalf of several senders, so none of them can cancel it.
func (n *Node) saveGroup(id shard.DatasetID, to order.Shard, batches []*batch) (dataset.Saved, error) {
	b, err := encode(batches)
	if errors.Is(err, block.ErrTooLarge) && len(batches) == 1 {
		return dataset.Saved{}, fault.New(fault.TooLarge, "%w", err)
	} else if errors.Is(err, block.ErrTooLarge) {
		return dataset.Saved{}, nil // each goes again, alone
	} else if err != nil {
		n.logger.Error("cannot encode a block", "dataset", id, "error", err)
		return dataset.Saved{}, fault.New(fault.Internal, "%w", err)
	}
	timeout := n.cfg.SaveTimeout + time.Duration(len(b.Bytes)/slowestSave)*time.Second
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	saved, err := n.datasets.Save(ctx, id, to, b)
	if err != nil {
		n.metrics.warnings.Do(func() { n.logger.Warn("cannot save a block", "dataset", id, "shard", to, "error", err) })
		return saved, fault.New(fault.Unavailable, "the batch may or may not be saved, so send it again under its key: %w", err)
	}
	if saved.Position != 0 {
		n.metrics.blocks.Inc()
		n.metrics.blockBytes.Add(float64(len(b.Bytes)))
	}
	return saved, nil
}

func encode(batches []*batch) (dataset.Block, error) {
	var out dataset.Block
	bodyBytes := 0
	for _, b := range batches {
		out.Batches = append(out.Batches, b.Batch)
		bodyBytes += b.bodyBytes
	}
	events := batches[0].events
	if len(batches) > 1 {
		events = getBuilder(bodyBytes)
		defer putBuilder(events, bodyBytes)
		for _, b := range batches {
			events.Append(b.events)
		}
	}
	var err error
	if out.Bytes, err = events.Encode(block.Fast); err != nil {
		return out, err
	}
	// Describing the block from its own bytes keeps the record true to it.
	h, err := block.ReadHeader(out.Bytes)
	if err != nil {
		return out, err
	}
	out.Upload = shard.Upload{
		Rows: uint32(h.Rows), HeaderBytes: uint32(h.Info(block.TimeColumn).Offset),
		MinTime: order.Time(h.MinTime), MaxTime: order.Time(h.MaxTime),
	}
	out.Fields = fieldsOf(h)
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

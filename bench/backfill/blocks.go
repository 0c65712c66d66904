package main

import (
	"context"
	"fmt"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/lanternwatch/shardlog/bench/workload"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/compactor/plan"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// A maker turns batches into blocks. It keeps its buffers, and is for one goroutine.
type maker struct {
	encoder    workload.Encoder
	decoder    *zstd.Decoder
	builder    block.Builder
	body, text []byte
	// keys are chosen for the first period.
	keys []string
}

func newMaker() *maker {
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1)) // only bad options fail
	return &maker{decoder: decoder}
}

// fresh returns the block that an ingest node would make of a batch.
func (m *maker) fresh(b *workload.Batch) (_ *block.Block, err error) {
	m.body, _ = m.encoder.Encode(m.body, b)
	m.text, err = m.decoder.DecodeAll(m.body, m.text[:0])
	if err != nil {
		return nil, err
	}
	m.builder.Reset()
	if err := event.Parse(&m.builder, event.Body{Format: event.NDJSON, Data: m.text}); err != nil {
		return nil, err
	}
	data, err := m.builder.Encode(block.Fast)
	if err != nil {
		return nil, err
	}
	return block.Open(data)
}

// fill stores the periods in [from, to). Each period's punctual events make one block. Its
// other events are too few for that, and are merged by lane, as compactors would merge them.
func (f *filler) fill(ctx context.Context, m *maker, from, to int) error {
	strays := map[plan.Level][]block.MergeInput{}
	for period := from; period < to; period++ {
		var inputs []block.MergeInput
		for _, batch := range f.history.Batches(f.tenant, period) {
			b, err := m.fresh(&batch)
			if err != nil {
				return err
			}
			inputs = append(inputs, block.MergeInput{Block: b})
		}
		merge, err := block.NewMerge(inputs)
		if err == nil && m.keys == nil {
			m.keys, err = block.ChooseKeys(inputs, plan.Default.ClusterRows, nil)
		}
		if err != nil {
			return err
		}
		merge.Layout = block.Layout{Keys: m.keys, MinRows: plan.Default.ClusterRows}
		cuts := plan.Cuts(merge.Times())
		outputs, err := merge.Write(cuts, plan.MaxRows, block.Small)
		if err != nil {
			return err
		}
		for _, b := range outputs {
			level := (&plan.Job{Kind: plan.Fresh}).LevelOf(cuts, logtypes.Time(b.MinTime))
			if b.Rows < plan.KeepRows {
				strays[level] = append(strays[level], block.MergeInput{Block: b})
			} else if err := f.save(ctx, fmt.Sprint("period ", period, " level ", level), b, level); err != nil {
				return err
			}
		}
	}
	for level, inputs := range strays {
		merge, err := block.NewMerge(inputs)
		if err != nil {
			return err
		}
		outputs, err := merge.Write(nil, plan.MaxRows, block.Small)
		if err != nil {
			return err
		}
		for i, b := range outputs {
			if err := f.save(ctx, fmt.Sprint("strays ", from, " level ", level, " part ", i), b, level); err != nil {
				return err
			}
		}
	}
	return nil
}

// save commits a block under a key, so that it counts once however often it is tried.
func (f *filler) save(ctx context.Context, key string, b *block.Block, level plan.Level) error {
	const tries = 20
	upload, err := ingest.Describe(b.Data())
	if err != nil {
		return err
	}
	upload.Upload.Level = uint8(level)
	upload.Batches = []shard.Batch{{Key: shard.KeyOf(key), Keyed: true}}
	for range tries {
		var saved writer.Saved
		saved, err = f.store.Save(ctx, f.dataset, f.store.Layout.Home(f.dataset), *upload)
		if err == nil && saved.Position == 0 && len(saved.Conflicts) == 0 {
			return fmt.Errorf("%s: the dataset must have one partition", key)
		}
		if err == nil {
			return nil
		}
		time.Sleep(time.Second)
	}
	return fmt.Errorf("%s: %w", key, err)
}

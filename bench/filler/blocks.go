package filler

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

// punctual is the level of a block whose events came on time. A bucket's also has the highest tier, and the mark of regrouping.
var (
	punctual    = (&plan.Job{Kind: plan.Fresh}).LevelOf(nil, 0)
	bucketLevel = punctual | 15 | 1<<6
)

// fill stores a unit. Each period's punctual events make one block, unless they are regrouped. Its
// other events are too few for that, and are merged by lane, as compactors would merge them.
func (f *filler) fill(ctx context.Context, m *maker, u unit) error {
	gathered := map[plan.Level][]block.MergeInput{}
	for period := u.from; period < u.to; period++ {
		cuts, outputs, err := m.merged(f.History.Batches(f.tenant, period), u.regrouped)
		if err != nil {
			return err
		}
		for i, b := range outputs {
			level := (&plan.Job{Kind: plan.Fresh}).LevelOf(cuts, logtypes.Time(b.MinTime))
			if b.Rows < plan.KeepRows || u.regrouped {
				gathered[level] = append(gathered[level], block.MergeInput{Block: b})
			} else if err := f.save(ctx, fmt.Sprint("period ", period, " part ", i), b, level); err != nil {
				return err
			}
		}
	}
	for level, inputs := range gathered {
		merge, err := block.NewMerge(inputs)
		if err != nil {
			return err
		}
		policy, rows := plan.Default.Regroup, uint64(len(merge.Times()))
		if level == punctual {
			merge.Layout = m.layout()
		}
		if level == punctual && u.regrouped && rows >= policy.BucketRows<<policy.BucketBits(0) {
			merge.Layout.Buckets, level = block.Buckets{Field: workload.User.Name, Bits: policy.BucketBits(rows)}, bucketLevel
		}
		outputs, err := merge.Write(nil, plan.MaxRows, block.Small)
		if err != nil {
			return err
		}
		for i, b := range outputs {
			if err := f.save(ctx, fmt.Sprint("unit ", u.from, " level ", level, " part ", i), b, level); err != nil {
				return err
			}
		}
	}
	return nil
}

func (m *maker) layout() block.Layout {
	return block.Layout{Keys: m.keys, MinRows: plan.Default.ClusterRows}
}

// merged returns the blocks that a compactor would make of some batches, and the times that part their lanes.
// Blocks that are to be merged again at once are encoded cheaply.
func (m *maker) merged(batches []workload.Batch, again bool) (cuts []int64, outputs []*block.Block, err error) {
	var inputs []block.MergeInput
	for _, batch := range batches {
		b, err := m.fresh(&batch)
		if err != nil {
			return nil, nil, err
		}
		inputs = append(inputs, block.MergeInput{Block: b})
	}
	merge, err := block.NewMerge(inputs)
	if err == nil && m.keys == nil {
		m.keys, err = block.ChooseKeys(inputs, plan.Default.ClusterRows, nil)
	}
	if err != nil {
		return nil, nil, err
	}
	effort := block.Fast
	if !again {
		merge.Layout, effort = m.layout(), block.Small
	}
	cuts = plan.Cuts(merge.Times())
	outputs, err = merge.Write(cuts, plan.MaxRows, effort)
	return cuts, outputs, err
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

// Compact returns the blocks that a compactor would make of some batches.
func Compact(batches []workload.Batch) ([]*block.Block, error) {
	_, outputs, err := newMaker().merged(batches, false)
	return outputs, err
}

package compactor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/compactor/plan"
	"github.com/lanternwatch/shardlog/internal/order"
	"github.com/lanternwatch/shardlog/internal/replay"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

const (
	fetchers = 16
	// uploadLead gives large outputs longer to commit before their era closes.
	uploadLead = 5 * time.Second
)

// task is a job and the snapshot that it works from.
type task struct {
	*Node
	shard   order.Shard
	dataset shard.DatasetID
	snap    *replay.Snapshot
	// yieldsUntil is when queries would begin to lose more by the backlog than they gain by going first.
	yieldsUntil order.Time
	// conditions has the deletes parsed so far.
	conditions map[order.Position]*sql.Condition
}

func (n *Node) do(ctx context.Context, j job) error {
	if j.Kind == plan.Erase {
		return n.work(ctx, j) // it takes memory for one block at a time, and lets others in between
	}
	return n.withMemory(ctx, j.Inputs, func() error { return n.work(ctx, j) })
}

func (n *Node) withMemory(ctx context.Context, blocks []*shard.Block, work func() error) error {
	var weight int64
	for _, b := range blocks {
		weight = min(weight+plan.Memory(b), n.cfg.MemoryBytes)
	}
	if err := n.memory.Acquire(ctx, weight); err != nil {
		return err
	}
	defer n.memory.Release(weight)
	return work()
}

func (n *Node) work(ctx context.Context, j job) error {
	ctx, cancel := context.WithTimeout(ctx, jobTimeout)
	defer cancel()

	// A snapshot that lags is safe: it can only make the record void.
	snap, err := n.crew.Reader.AtLeast(ctx, j.shard, j.dataset, 0)
	if err != nil {
		return err
	}
	defer snap.Release()
	inputs := make([]*shard.Block, 0, len(j.Inputs))
	for _, planned := range j.Inputs {
		if b := snap.Block(planned.ID); b != nil {
			inputs = append(inputs, b)
		}
	}
	if j.Inputs = inputs; len(inputs) == 0 {
		return nil
	}
	t := task{n, j.shard, j.dataset, snap, j.start.Add(n.policy.Fresh), map[order.Position]*sql.Condition{}}
	if j.Kind == plan.Erase {
		t.yieldsUntil = math.MaxInt64 // queries lose nothing by this backlog
		return t.erase(ctx, inputs)
	}
	return t.compact(ctx, j.Job)
}

// erase reads only the columns that the deletes name, and rewrites only the
// blocks in which they match. Its snapshot holds up collection, so after a while
// it leaves the remaining blocks to another job.
func (t *task) erase(ctx context.Context, blocks []*shard.Block) error {
	restamp := shard.Restamp{Dataset: t.dataset, Stamp: t.snap.Position}
	var failure error
	began := time.Now()
	for i, b := range blocks {
		if failure == nil && time.Since(began) > t.policy.Fresh/2 { // a block that fails must not shield those behind it
			break
		}
		failure = cmp.Or(failure, t.withMemory(ctx, blocks[i:i+1], func() error {
			hidden, err := t.hidesRows(ctx, b)
			switch {
			case err == nil && hidden:
				err = t.compact(ctx, plan.Alone(b))
			case err == nil:
				restamp.Blocks = append(restamp.Blocks, b.ID)
			}
			return err
		}))
	}
	if len(restamp.Blocks) > 0 {
		if _, err := t.append(ctx, &restamp); err != nil {
			return err
		}
		t.metrics.restamped.Add(float64(len(restamp.Blocks)))
	}
	return failure
}

func (t *task) hidesRows(ctx context.Context, b *shard.Block) (bool, error) {
	if t.snap.ExpiredIn(b) {
		return true, nil
	}
	source, err := replay.OpenBlock(ctx, t.cfg.Blobs, t.shard, b)
	if err != nil {
		return false, err
	}
	drop, err := t.hidden(ctx, b, source.Header, source)
	return drop.Count() > 0, err
}

func (t *task) compact(ctx context.Context, j plan.Job) error {
	inputs, err := t.fetch(ctx, j.Inputs)
	if err != nil {
		return err
	}
	outputs, cuts, err := t.merge(ctx, j, inputs)
	if errors.Is(err, block.ErrTooLarge) && len(j.Inputs) > 1 {
		a, b := j, j
		a.Inputs, b.Inputs = j.Inputs[:len(j.Inputs)/2], j.Inputs[len(j.Inputs)/2:]
		return errors.Join(t.compact(ctx, a), t.compact(ctx, b))
	}
	if err != nil {
		return err
	}

	record := shard.Compaction{Dataset: t.dataset, Stamp: t.snap.Position}
	for _, b := range j.Inputs {
		record.Inputs = append(record.Inputs, b.ID)
	}
	slices.Sort(record.Inputs)
	for _, b := range outputs {
		headerBytes, _ := block.HeaderBytes(b.Data()) // it has just been opened
		u := shard.Upload{
			Rows: uint32(b.Rows), Bytes: uint32(b.Bytes), HeaderBytes: uint32(headerBytes),
			MinTime: order.Time(b.MinTime), MaxTime: order.Time(b.MaxTime), Level: uint8(j.LevelOf(cuts, order.Time(b.MinTime))),
		}
		if u.Blob, err = t.client.NewBlob(ctx, t.shard, uploadLead); err != nil {
			return err
		}
		record.Outputs = append(record.Outputs, u)
	}
	g, uploading := errgroup.WithContext(ctx)
	for i, b := range outputs {
		g.Go(func() error { return t.cfg.Blobs.Put(uploading, record.Outputs[i].Blob.Name(t.shard), b.Data()) })
	}
	if err := g.Wait(); err != nil {
		return fmt.Errorf("storing outputs: %w", err)
	}
	return t.commit(ctx, &record)
}

func (t *task) fetch(ctx context.Context, blocks []*shard.Block) ([]*block.Block, error) {
	opened := make([]*block.Block, len(blocks))
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(fetchers)
	for i, b := range blocks {
		g.Go(func() error {
			data, err := t.cfg.Blobs.Get(ctx, b.Blob.Name(t.shard), 0, blob.ToEnd)
			if err == nil {
				opened[i], err = block.Open(data)
			}
			if err == nil {
				err = replay.CheckHeader(opened[i].Header, b)
			}
			if err != nil {
				return fmt.Errorf("reading %s: %w", b.Blob.Name(t.shard), err)
			}
			return nil
		})
	}
	return opened, g.Wait()
}

func (t *task) merge(ctx context.Context, j plan.Job, opened []*block.Block) (outputs []*block.Block, cuts []int64, err error) {
	select {
	case t.cores <- struct{}{}:
		defer func() { <-t.cores }()
	case <-ctx.Done():
		return nil, nil, ctx.Err()
	}
	inputs, visible := make([]block.MergeInput, len(opened)), 0
	for i, b := range opened {
		drop, err := t.hidden(ctx, j.Inputs[i], b.Header, b)
		if err != nil {
			return nil, nil, err
		}
		inputs[i], visible = block.MergeInput{Block: b, Drop: drop}, visible+b.Rows-drop.Count()
	}
	effort := block.Small
	if j.Kind == plan.Fresh && visible < plan.KeepRows {
		effort = block.Fast
	}
	yield := t.cfg.Yield
	if t.client.LogTime() > t.yieldsUntil {
		yield = nil
	}
	yielding(yield, func() { outputs, cuts, err = rewrite(inputs, j.Kind == plan.Fresh, effort, partRows) })
	if err != nil {
		return nil, nil, err
	}
	// The inputs are about to be deleted, so count before trusting the merge.
	for _, b := range outputs {
		visible -= b.Rows
	}
	if visible != 0 {
		return nil, nil, fmt.Errorf("the merge is off by %d rows", visible)
	}
	return outputs, cuts, nil
}

func (t *task) commit(ctx context.Context, record *shard.Compaction) error {
	verdict, err := t.append(ctx, record)
	if err != nil {
		return err
	}
	var rows, bytes float64
	var blobs []shard.BlobID
	for _, u := range record.Outputs {
		rows, bytes, blobs = rows+float64(u.Rows), bytes+float64(u.Bytes), append(blobs, u.Blob)
	}
	if verdict.Raced {
		t.metrics.races.Inc()
	}
	if verdict.Outcome == shard.Applied {
		t.metrics.compactions.WithLabelValues(committed).Inc()
		t.metrics.rows.Add(rows)
		t.metrics.bytes.Add(bytes)
		return nil
	}
	t.metrics.compactions.WithLabelValues(verdict.Outcome.String()).Inc()
	t.metrics.wasted.Add(rows)
	if verdict.Outcome.Abandoned() && len(blobs) > 0 {
		t.client.Discard(ctx, t.shard, blobs...)
	}
	return nil
}

// append returns once the record has been replayed here, so that the next plan
// does not pick the same blocks again.
func (t *task) append(ctx context.Context, r shard.Record) (shard.Verdict, error) {
	result, err := t.client.Append(ctx, t.shard, r)
	if err == nil {
		_ = t.crew.Reader.Await(ctx, t.shard, result.Position) // at worst, a void job
	}
	return result.Verdict, err
}

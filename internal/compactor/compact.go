package compactor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/compactor/plan"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/replay"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

const (
	fetchers = 16
	// uploadLead gives large outputs longer to commit before their era closes.
	uploadLead = shard.CompactionLead
	// ordinaryTextBytes is so little decoded text that it is not worth a wait.
	ordinaryTextBytes = 1 << 20
)

// task is a job and the snapshot that it works from.
type task struct {
	*Node
	shard   logtypes.Shard
	dataset shard.DatasetID
	snap    *replay.Snapshot
	// due is when the job should have begun.
	due logtypes.Time
	// spare is set if it should take only the processors that nobody wants.
	spare bool
	// slow is set if the job has the slow queue. Otherwise searchLeft is the processor time that it may still search for.
	slow       bool
	searchLeft time.Duration
	// hiddenRows has the results of searches.
	hiddenRows map[shard.BlockID]engine.RowSet
	// lost has the blocks that the job went on without.
	lost lostBlocks
}

func (n *Node) newTask(s logtypes.Shard, id shard.DatasetID, snap *replay.Snapshot, due logtypes.Time) *task {
	return &task{
		Node: n, shard: s, dataset: id, snap: snap, due: due, searchLeft: costlySearch,
		hiddenRows: map[shard.BlockID]engine.RowSet{},
	}
}

// lostBlocks is the error of a job that has met blocks of which no good copy can be found.
// They stay in the dataset, since a disk may yet return. But they are set aside for
// a while, or they would keep the blocks beside them from being merged and erased.
type lostBlocks struct {
	blocks []*shard.Block
	first  error
}

func (l *lostBlocks) Error() string {
	return fmt.Sprintf("%d blocks can't be read, the first with events %s. Bring back their disks, or give them up with a delete of that time alone: %v",
		len(l.blocks), l.blocks[0].DescribeTimes(), l.first)
}

// setAside notes b as lost if err says so, and otherwise returns err.
func (t *task) setAside(b *shard.Block, err error) error {
	if !writer.IsLoss(err) {
		return err
	}
	if now, _ := t.current(); now.Block(b.ID) == nil || now.Block(b.ID).Vector != b.Vector {
		return nil // it was collected, rightly
	}
	t.lost.blocks, t.lost.first = append(t.lost.blocks, b), cmp.Or(t.lost.first, err)
	return nil
}

// current returns the dataset and the floor as they are now, or else as the job's snapshot has them.
func (t *task) current() (d shard.Dataset, floor logtypes.Position) {
	d = t.snap.Dataset
	t.worker.Reader.Peek(t.shard, func(c *shard.Catalog) { d, floor = c.Dataset(t.dataset), c.Floor })
	return d, floor
}

// isOvertaken reports whether an input has been removed, and may have left the disks.
// The outputs would only put its events back there until their record was judged void.
func (t *task) isOvertaken(inputs []*shard.Block) bool {
	now, floor := t.current()
	return floor > t.snap.Position && slices.ContainsFunc(inputs, func(b *shard.Block) bool { return now.Block(b.ID) == nil })
}

// catchPanic turns a panic into an error, so that one block can't end every compactor that meets it.
func catchPanic(work func() error) (err error) {
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("panic: %v\n%s", p, debug.Stack())
		}
	}()
	return work()
}

// compute runs work on a processor, with memory for the text that it decodes. Nothing
// that holds either waits for the memory of withMemory, so the two can't deadlock.
func (t *task) compute(ctx context.Context, decodedBytes int64, work func() error) error {
	if decodedBytes > ordinaryTextBytes {
		weight := min(decodedBytes, t.cfg.MemoryBytes/2)
		err := t.decoded.Acquire(ctx, weight)
		if err != nil {
			return err
		}
		defer t.decoded.Release(weight)
		if weight > t.cfg.MemoryBytes/4 {
			runtime.GC() // The runtime's limit is soft, and would let this come on top of the last job's garbage.
		}
	}
	slot, err := t.cores.Acquire(ctx, admit.Tenant(t.dataset.Tenant), 0)
	if err != nil {
		return err
	}
	defer slot.Release()
	return catchPanic(work)
}

// yielding is compute at the niceness of the job.
func (t *task) yielding(ctx context.Context, decodedBytes int64, work func() error) error {
	return t.compute(ctx, decodedBytes, func() (err error) {
		steps := spareNiceness
		if !t.spare {
			steps = nicenessFor(time.Duration(t.client.LogTime()-t.due), t.policy.Fresh)
		}
		withNiceness(t.cfg.Yield, steps, func() { err = catchPanic(work) })
		return err
	})
}

func (n *Node) do(ctx context.Context, j job) error {
	// Erasure and searches take memory for one block at a time, and the slow queue only after its search.
	if j.Kind == plan.Erase || j.Kind == plan.Search || j.slow {
		return n.work(ctx, j)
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
	snap, err := n.worker.Reader.AtLeast(ctx, j.shard, j.dataset, 0)
	if err != nil {
		return err
	}
	// A job may take minutes, since merges are the last to get a busy machine's processors. All that time it
	// would keep the blocks that a drop or an expiry has removed from being collected, and so a full disk full.
	// If one of its own blocks is collected meanwhile, the job was void anyway.
	snap.Release()
	inputs := make([]*shard.Block, 0, len(j.Inputs))
	for _, planned := range j.Inputs {
		if b := snap.Block(planned.ID); b != nil {
			inputs = append(inputs, b)
		}
	}
	j.Inputs = inputs
	if len(inputs) == 0 {
		return nil
	}
	t := n.newTask(j.shard, j.dataset, snap, j.start)
	t.slow = j.slow
	err = t.run(ctx, j)
	if err == nil && len(t.lost.blocks) > 0 {
		return t.confirmLoss(ctx)
	}
	return err
}

func (t *task) run(ctx context.Context, j job) (err error) {
	if j.Kind == plan.Search {
		return t.saveVectors(ctx, j.Inputs, j.helped && !j.slow)
	}
	if j.Kind >= plan.Erase {
		t.due = math.MaxInt64 // queries lose nothing by this backlog
	}
	if j.Kind == plan.Erase {
		return t.erase(ctx, j.Inputs)
	}
	if j.Kind == plan.Regroup && t.hasFewValues(ctx, j.Job) {
		return nil
	}
	if !j.slow {
		return t.compact(ctx, j.Job)
	}
	j.Inputs, err = t.searchAhead(ctx, j.Inputs)
	if err != nil {
		return err
	}
	return t.withMemory(ctx, j.Inputs, func() error { return t.compact(ctx, j.Job) })
}

// erase reads only the columns that the deletes name, and rewrites only the
// blocks in which they match. Its snapshot grows stale, so after a while
// it leaves the remaining blocks to another job.
func (t *task) erase(ctx context.Context, blocks []*shard.Block) error {
	restamp := shard.Restamp{Dataset: t.dataset, Stamp: t.snap.Position}
	var failure error
	began := time.Now()
	for i, b := range blocks {
		if failure == nil && time.Since(began) > t.policy.Fresh/2 { // a block that fails must not shield those behind it
			break
		}
		hidden, err := t.hidesRows(ctx, b)
		switch {
		case err == nil && hidden:
			err = t.withMemory(ctx, blocks[i:i+1], func() error { return t.compact(ctx, plan.Alone(b)) })
		case err == nil:
			restamp.Blocks = append(restamp.Blocks, b.ID)
		}
		delete(t.hiddenRows, b.ID)
		failure = cmp.Or(failure, t.setAside(b, err))
		if needsReplanning(err) {
			break
		}
	}
	if len(restamp.Blocks) > 0 {
		slices.Sort(restamp.Blocks)
		if _, err := t.append(ctx, &restamp); err != nil {
			return err
		}
		t.metrics.restamped.Add(float64(len(restamp.Blocks)))
	}
	return failure
}

func (t *task) hidesRows(ctx context.Context, b *shard.Block) (bool, error) {
	if t.snap.ExpiredIn(b) && !t.slow {
		return true, nil
	}
	source, err := replay.OpenBlock(ctx, t.cfg.Blobs, t.shard, b)
	if err != nil {
		return false, err
	}
	drop, err := t.hidden(ctx, b, source.Header, source)
	return drop.Count() > 0 || t.snap.ExpiredIn(b), err
}

func (t *task) compact(ctx context.Context, j plan.Job) error {
	planned := len(j.Inputs)
	inputs, err := t.fetch(ctx, &j)
	if err != nil || len(inputs) == 0 {
		return err
	}
	headers := make([]*block.Header, len(inputs))
	for i, b := range inputs {
		headers[i] = b.Header
	}
	runs := t.policy.Runs(headers)
	if j.Inputs[0].IsSamples() {
		sizes := make([]int64, len(inputs))
		for i, b := range inputs {
			sizes[i] = b.SeriesBytes(b.Data())
		}
		runs = t.policy.SampleRuns(runs, sizes)
	}
	for _, run := range runs {
		part := j.Part(run)
		if len(runs) == 1 && len(inputs) == planned || part.Changes() {
			err = cmp.Or(t.compactRun(ctx, part, inputs[run.From:run.To], run.DecodedBytes), err)
		}
	}
	return err
}

func (t *task) compactRun(ctx context.Context, j plan.Job, inputs []*block.Block, decodedBytes int64) error {
	outputs, cuts, deleted, err := t.merge(ctx, j, inputs, decodedBytes)
	if errors.Is(err, block.ErrTooLarge) && len(j.Inputs) > 1 {
		half := len(inputs) / 2
		return errors.Join(
			t.compactRun(ctx, j.Part(plan.Run{To: half, Full: true}), inputs[:half], decodedBytes),
			t.compactRun(ctx, j.Part(plan.Run{From: half, To: len(inputs), Full: true}), inputs[half:], decodedBytes))
	}
	if err != nil {
		return err
	}
	if t.isOvertaken(j.Inputs) {
		t.metrics.compactions.WithLabelValues(shard.InputGone.String()).Inc()
		return nil
	}

	record := shard.Compaction{Dataset: t.dataset, Stamp: t.snap.Position, ListVersion: t.client.ListVersion()}
	record.Tombstones, err = t.client.PutTombstones(ctx, t.dataset, t.shard, deleted)
	if err != nil {
		return err
	}
	for _, b := range j.Inputs {
		record.Inputs = append(record.Inputs, b.ID)
	}
	slices.Sort(record.Inputs)
	for _, b := range outputs {
		u := shard.UploadOf(b)
		u.Level = uint8(j.LevelOf(cuts, u.MinTime))
		u.Blob, err = t.client.NewBlock(ctx, t.dataset, t.shard, uploadLead)
		if err != nil {
			return err
		}
		record.Outputs = append(record.Outputs, u)
		if b.Bucket.Field != "" {
			t.buckets.put(u.Blob, b.Bucket)
		}
	}
	g, uploading := errgroup.WithContext(ctx)
	for i, b := range outputs {
		g.Go(func() error { return t.cfg.Blobs.Put(uploading, record.Outputs[i].Blob.Name(t.shard), b.Data()) })
	}
	if err := g.Wait(); err != nil {
		t.client.DiscardRefused(ctx, t.shard, err, namedBlobs(&record)...)
		return fmt.Errorf("storing outputs: %w", err)
	}
	return t.commit(ctx, &record, outputs)
}

// fetch opens a job's inputs, and takes those that are lost out of it.
func (t *task) fetch(ctx context.Context, j *plan.Job) ([]*block.Block, error) {
	blocks := j.Inputs
	opened, failures := make([]*block.Block, len(blocks)), make([]error, len(blocks))
	wanted := make([]blob.Sized, len(blocks))
	for i, b := range blocks {
		wanted[i] = blob.Sized{Name: b.Blob.Name(t.shard), Size: b.Bytes}
	}
	open := func(i int, data []byte) error {
		b, err := block.Open(data)
		if err == nil {
			err = replay.CheckHeader(b.Header, blocks[i])
		}
		if err == nil {
			opened[i] = b
		}
		return err
	}
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(fetchers)
	for i, data := range blob.GetAll(ctx, t.cfg.Blobs, wanted) {
		if data != nil && open(i, data) == nil {
			continue
		}
		g.Go(func() error {
			data, err := t.cfg.Blobs.Get(ctx, wanted[i].Name, 0, blob.ToEnd)
			if err == nil {
				err = open(i, data)
			}
			if err != nil {
				failures[i] = fmt.Errorf("reading %s: %w", wanted[i].Name, err)
			}
			if writer.IsLoss(err) {
				return nil
			}
			return failures[i]
		})
	}
	if err := g.Wait(); err != nil {
		return nil, err
	}
	j.Inputs = nil
	for i, b := range blocks {
		if failures[i] == nil {
			j.Inputs = append(j.Inputs, b)
		} else if err := t.setAside(b, failures[i]); err != nil {
			return nil, err
		}
	}
	return slices.DeleteFunc(opened, func(b *block.Block) bool { return b == nil }), nil
}

func (t *task) merge(ctx context.Context, j plan.Job, opened []*block.Block, decodedBytes int64) (outputs []*block.Block, cuts []int64, deleted *block.Traces, err error) {
	inputs, visible := make([]block.MergeInput, len(opened)), 0
	for i, b := range opened {
		drop, err := t.hidden(ctx, j.Inputs[i], b.Header, b)
		if err != nil {
			return nil, nil, nil, err
		}
		inputs[i], visible = block.MergeInput{Block: b, Drop: drop}, visible+b.Rows-drop.Count()
	}
	if len(opened) == 1 && decodedBytes > t.cfg.MemoryBytes/2 && visible == opened[0].Rows {
		return opened, nil, nil, nil // a copy, whose level says that it is not to be merged
	}
	if decodedBytes > t.cfg.MemoryBytes { // which only a single block can be
		return nil, nil, nil, errTooLarge
	}
	deleted, err = t.deletedTraces(ctx, j.Inputs, inputs)
	if err != nil {
		return nil, nil, nil, err
	}
	effort := j.Effort(visible, decodedBytes)
	layout := func() (block.Layout, error) { return block.Layout{}, nil }
	ofSamples := j.Inputs[0].IsSamples()
	if effort == block.Small && !ofSamples {
		layout = t.layoutOf(ctx, j, inputs, visible)
	}
	write := func() error {
		layout, err := layout()
		if ofSamples {
			var repeats int
			outputs, cuts, repeats, err = rewriteSamples(inputs, j.Kind == plan.Fresh)
			visible -= repeats
		} else if err == nil {
			outputs, cuts, err = rewrite(inputs, j.Kind == plan.Fresh, effort, layout, t.partRows())
		}
		return err
	}
	err = t.yielding(ctx, decodedBytes, write)
	if err != nil {
		return nil, nil, nil, err
	}
	// The inputs are about to be deleted, so count before trusting the merge.
	for _, b := range outputs {
		visible -= b.Rows
	}
	if visible != 0 {
		return nil, nil, nil, fmt.Errorf("the merge is off by %d rows", visible)
	}
	return outputs, cuts, deleted, checkMarks(inputs, outputs)
}

// partRows is the most rows of one block that fit in memory at once.
func (n *Node) partRows() int {
	return int(min(max(n.cfg.MemoryBytes/(2*block.MergeBytesPerRow), plan.KeepRows), maxPartRows)) &^ 63
}

func (t *task) commit(ctx context.Context, record *shard.Compaction, outputs []*block.Block) error {
	verdict, err := t.append(ctx, record)
	if err != nil {
		return err
	}
	var rows, bytes float64
	for _, u := range record.Outputs {
		rows, bytes = rows+float64(u.Rows), bytes+float64(u.Bytes)
	}
	if verdict.Raced {
		t.metrics.races.Inc()
	}
	if verdict.Outcome == shard.Applied {
		t.metrics.compactions.WithLabelValues(committed).Inc()
		t.metrics.rows.Add(rows)
		t.metrics.bytes.Add(bytes)
		t.metrics.countLayouts(outputs)
		return nil
	}
	t.metrics.compactions.WithLabelValues(verdict.Outcome.String()).Inc()
	t.metrics.wasted.Add(rows)
	if blobs := namedBlobs(record); verdict.Outcome.Abandoned() && len(blobs) > 0 {
		t.client.Discard(ctx, t.shard, blobs...)
	}
	if verdict.Outcome == shard.OldList {
		return writer.ErrOldList // or the job would be done again at once, and in vain
	}
	return nil
}

func namedBlobs(r *shard.Compaction) []shard.BlobID {
	return shard.BlobsOf(slices.Concat(r.Outputs, r.Tombstones))
}

// append returns once the record has been replayed here, so that the next plan
// does not pick the same blocks again.
func (t *task) append(ctx context.Context, r shard.Record) (shard.Verdict, error) {
	result, err := t.client.Append(log.Unhurried(ctx), t.shard, r)
	if err == nil {
		_ = t.worker.Reader.Await(ctx, t.shard, result.Position) // at worst, a void job
	}
	return result.Verdict, err
}

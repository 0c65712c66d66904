package ingest

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit/sched"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/lazymap"
	"github.com/lanternwatch/shardlog/internal/base/pool"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/event/samples"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// A batch of samples leaves no receipt and has no marks. Readers count a series' sample once, however often it was saved.
// Its sender's key serves only to have samples saved that a delete has just taken: see shard/protection.go.

// ErrNoSamples ends a batch of which no sample can be saved. Its Tally says why.
var ErrNoSamples = apierr.New(apierr.BadEvent, "the request has no sample that can be saved")

// errMixed breaks up a group.
var errMixed = errors.New("samples share no block with other events")

var seriesBuilders pool.Of[block.SeriesBuilder]

func isOfSamples(b *batch) bool { return b.format.IsSamples() }

// ClusterVersion is the active one, as far as the node knows.
func (n *Node) ClusterVersion() version.Cluster { return n.datasets.ClusterVersion() }

// saveSamples sends like requests to one partition, so that a series is in few (journal/samples-layout.md). A batch's random
// key has no other use. After a failure the keys stay random for a while, or a retry could never get past a shard that is down.
func (n *Node) saveSamples(ctx context.Context, b *batch, text []byte) (Receipt, error) {
	if n.datasets.KnownWidth(b.dataset) > 1 && !n.sampleDatasets.hasFailedLately(b.dataset) {
		if affinity, has := samples.Affinity(b.format, text); has {
			b.Key = shard.WithPartition(b.Key, uint32(affinity))
			n.metrics.routed.Inc()
		}
	}
	b.sampleKey = clock.ArrivalOf(ctx).Key
	receipt, err := n.saveUnlessRemoved(ctx, b)
	if err == nil {
		n.advise(ctx, b, "")
	} else if err == errPartitionBusy || ctx.Err() != nil || apierr.Is(classify(err), apierr.Unavailable) {
		n.sampleDatasets.noteFailure(b.dataset)
	}
	return receipt, err
}

// saveUnlessRemoved leaves out the samples that the writer refuses. Each round has fewer.
func (n *Node) saveUnlessRemoved(ctx context.Context, b *batch) (Receipt, error) {
	for {
		receipt, err := n.saveWithinWindow(ctx, b)
		removed, isRemoved := errors.AsType[*writer.RemovedSamples](err)
		if !isRemoved {
			return receipt, err
		}
		if err := n.leaveOutSamples(ctx, b, removed.Rows); err != nil {
			return Receipt{}, err
		}
	}
}

const removedReason = "a delete or a replacement has just taken such samples, and this may be a retry: to have them saved, send them with a new Idempotency-Key, such as a UUIDv7"

// leaveOutSamples builds a batch's own block again without some rows, and counts those as rejected.
func (n *Node) leaveOutSamples(ctx context.Context, b *batch, rows engine.RowSet) error {
	b.rows -= rows.Count()
	b.tally.Saved, b.tally.Rejected, b.tally.Reason = b.rows, b.tally.Rejected+rows.Count(), cmp.Or(b.tally.Reason, removedReason)
	if rows.Count() == int(b.own.Upload.Rows) {
		return ErrNoSamples
	}
	done, err := n.processors.Acquire(ctx, b.tenant.ID, b.queueTimeout)
	if err != nil {
		return err
	}
	defer done()
	whole, err := block.Open(b.own.Bytes)
	if err != nil {
		return err
	}
	table, err := whole.ReadSeries(whole.Data())
	if err != nil {
		return err
	}
	layout := block.SeriesLayout{Keys: whole.Keys, MaxRows: whole.Rows, MaxSeries: whole.Series}
	rest, _, err := block.MergeSeries([]block.VisibleSeries{{SeriesTable: table, Hidden: rows, Greatest: block.MaxMillis}}, layout, block.Fast)
	if err != nil {
		return err
	}
	b.dropBlock()
	_, err = describeSamples(rest[0].Data(), []*batch{b})
	return err
}

// buildSamples is the rest of build for a group that has samples.
func (n *Node) buildSamples(batches []*batch, work *workspace, slot *sched.Slot) (*writer.Block, error) {
	if slices.ContainsFunc(batches, func(b *batch) bool { return !isOfSamples(b) }) {
		return nil, errMixed
	}
	series := seriesBuilders.Get()
	defer func() {
		if series.Size() <= 3*fullBytes {
			series.Reset()
			seriesBuilders.Put(series)
		}
	}()
	began := time.Now()
	pause := func() error { // A body's size says little of the work on its symbols.
		if time.Since(began) > n.cfg.SaveTimeout || areAbandoned(batches) {
			return errNoProcessor
		}
		return slot.Yield(context.Background())
	}
	for _, b := range batches {
		if err := n.parseSamples(series, b, work, pause); err != nil {
			return nil, err
		}
	}
	data, err := series.Encode(block.Fast)
	if errors.Is(err, block.ErrTooLarge) {
		return nil, apierr.New(apierr.TooLarge, "%w", err)
	} else if err != nil {
		return nil, apierr.New(apierr.Internal, "%w", err)
	}
	return describeSamples(data, batches)
}

// describeSamples counts the block against the first batch's memory.
func describeSamples(data []byte, batches []*batch) (*writer.Block, error) {
	out, err := describeFor(data, batches)
	if err != nil {
		return nil, err
	}
	for _, b := range batches {
		out.SampleKeys = append(out.SampleKeys, b.sampleKey)
	}
	batches[0].held.Adjust(len(data))
	if len(batches) == 1 {
		batches[0].own = out
	}
	return out, nil
}

func (n *Node) parseSamples(series *block.SeriesBuilder, b *batch, work *workspace, pause func() error) (err error) {
	*b.tally, err = samples.Parse(series, samples.Body{
		Format: b.format, Data: b.text, MaxValueBytes: int(n.cfg.Limits(b.tenant.ID).Get(quota.ValueBytes)), Reserve: work.unfold, Pause: pause,
	})
	switch {
	case errors.Is(err, samples.ErrMalformed):
		return apierr.New(apierr.BadRequest, "%w", err)
	case errors.Is(err, event.ErrTooLarge):
		return apierr.New(apierr.TooLarge, "%w", err)
	case err != nil:
		return err
	case b.tally.Saved == 0:
		return ErrNoSamples
	}
	b.rows = b.tally.Saved
	if !b.charged {
		n.metrics.bodyBytes.Add(float64(len(b.text)))
		err = n.chargeRates(b)
		b.charged = err == nil
	}
	return err
}

// sampleDatasets says when each dataset was last seen to take samples.
type sampleDatasets struct {
	mu   sync.Mutex
	seen map[shard.DatasetID]time.Time
	// failed has when each last failed to save some.
	failed map[shard.DatasetID]time.Time
}

// failureLife is longer than a sender waits before it tries again.
const failureLife = 30 * time.Second

func (s *sampleDatasets) noteFailure(id shard.DatasetID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, known := s.failed[id]; !known {
		maps.DeleteFunc(s.failed, func(_ shard.DatasetID, at time.Time) bool { return time.Since(at) > failureLife })
	}
	lazymap.Put(&s.failed, id, time.Now())
}

func (s *sampleDatasets) hasFailedLately(id shard.DatasetID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.failed[id]) <= failureLife
}

// recall is false for a dataset that is not known to take samples. Of the callers that find the news old, one gets isDue.
func (s *sampleDatasets) recall(id shard.DatasetID) (takes, isDue bool) {
	const life = 2 * time.Second
	s.mu.Lock()
	defer s.mu.Unlock()
	seen, takes := s.seen[id]
	isDue = time.Since(seen) > life
	if takes && isDue {
		s.seen[id] = time.Now()
	}
	return takes, isDue
}

func (s *sampleDatasets) note(id shard.DatasetID, takes bool) {
	const most = 1 << 16
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.seen == nil || len(s.seen) >= most {
		s.seen = map[shard.DatasetID]time.Time{}
	}
	s.seen[id] = time.Now()
	if !takes {
		delete(s.seen, id)
	}
}

// admitSamples keeps samples out of a dataset that is in use for other events, whose counts they would change.
func (n *Node) admitSamples(ctx context.Context, id shard.DatasetID) error {
	took, isDue := n.sampleDatasets.recall(id)
	if !isDue {
		return nil
	}
	timeout := n.cfg.SaveTimeout
	if took {
		timeout = receiptTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	holding, err := n.datasets.Holds(ctx, id)
	if err == nil && holding == dataset.HoldsEvents && n.cfg.CountEvents != nil { // Its blocks may have only rows that are deleted.
		var visible int64
		visible, err = n.cfg.CountEvents(ctx, id)
		if visible == 0 {
			holding = dataset.HoldsNothing
		}
	}
	switch {
	case err != nil && took: // The batch may be for another shard.
		return nil
	case err != nil:
		return apierr.New(apierr.Unavailable, "the dataset cannot be read at present: %w", err)
	}
	n.sampleDatasets.note(id, holding != dataset.HoldsEvents)
	if holding == dataset.HoldsEvents {
		return apierr.New(apierr.BadRequest, "the dataset %q has events that are not samples: delete those, or name another in the header Shardlog-Dataset", id.Name)
	}
	return nil
}

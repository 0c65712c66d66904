package query

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/event/samples"
	"github.com/lanternwatch/shardlog/internal/query/leaf"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// A series may have samples in every shard of its dataset, and a query of it needs them in one place. So the node
// that is asked reads all the shards itself, and holds their snapshots until the query has its answer.

// SampleRequest says how a dataset's samples are to be read.
type SampleRequest struct {
	// Dataset is samples.DefaultDataset if it is empty.
	Dataset string
	// Text is what the list of queries shows.
	Text string
	// The rest are as in Request.
	Timeout  time.Duration
	ForAlert bool
	Round    uint64
}

// SampleReading says what was read. A dataset that does not exist has no samples, and the position of its home shard.
type SampleReading struct {
	// Answer has Positions, Expired, Now, Windows, Stats and ExpiryWarnings among its Warnings, but no rows.
	*Answer
	Exists bool
}

// ReadSamples calls read with one snapshot of a dataset, within the tenant's limits. It calls it again if the first try has met a
// replacement, or lacked memory that other queries held. The caller must Release the reading.
func (n *Node) ReadSamples(ctx context.Context, tenant Tenant, req SampleRequest, read func(context.Context, *SampleReader) error) (reading SampleReading, err error) {
	id := shard.DatasetID{Tenant: tenant.ID, Name: cmp.Or(req.Dataset, samples.DefaultDataset)}
	if err := cmp.Or(writer.CheckName(id.Name), tenant.Datasets.CheckRead(id.Name)); err != nil {
		return reading, err
	}
	start := time.Now()
	listed, end := n.queries.Begin(ctx, tenant.ID, req.Text)
	defer func() { end(err) }()
	text := textKeyOf(tenant.ID, req.Text)
	priority, _ := n.priorityOf(&tenant, &Request{ForAlert: req.ForAlert}, text)
	err = n.admit(admit.WithPriority(listed, priority), tenant, req.Timeout, false, func(ctx context.Context, readTimeout time.Duration) error {
		whole := leaf.Request{Dataset: id, ReadTimeout: readTimeout, Round: req.Round, MemoryBytes: cmp.Or(tenant.Limits.Get(quota.QueryMemoryBytes), n.queryMemory)}
		return betweenReplacements(ctx, func() error {
			return n.attempt(ctx, whole, nil, func(e *execution) (err error) {
				reading, err = e.readSamples(ctx, tenant.Limits, read)
				return err
			})
		})
	})
	elapsed := time.Since(start)
	n.metrics.observe(ctx, reading.Answer, err, elapsed)
	if err != nil {
		return SampleReading{}, err
	}
	n.answered.note(text)
	reading.Stats.ElapsedMS = float64(elapsed.Microseconds()) / 1000
	return reading, nil
}

func (e *execution) readSamples(ctx context.Context, limits quota.Limits, read func(context.Context, *SampleReader) error) (SampleReading, error) {
	now, err := e.node.nowFor(ctx, Request{})
	if err != nil {
		return SampleReading{}, err
	}
	reply, release, err := e.openAll(ctx)
	defer release()
	if err != nil {
		return SampleReading{}, err
	}
	r := &SampleReader{
		Now: now, scanner: e.node.scanner, snapshots: reply.Listed, limits: limits, slot: e.cpu.Slot(), earliest: noSelector,
		job: scan.Job{Dataset: e.req.Dataset, CPU: e.cpu, Memory: e.memory, ReadTimeout: e.req.ReadTimeout},
	}
	err = func() error {
		defer r.slot.Release()
		if err := r.Yield(ctx); err != nil {
			return err
		}
		return read(ctx, r)
	}()
	if failure, unreadable := errors.AsType[*scan.BlockError](err); unreadable {
		e.node.logger.Warn("cannot read a shard", "shard", failure.Shard, "dataset", e.req.Dataset, "error", err)
		return SampleReading{}, missingSamples([]logtypes.Shard{failure.Shard})
	} else if err != nil {
		return SampleReading{}, err
	}
	a := r.answer(reply)
	waiting, cancel := context.WithTimeout(ctx, maxMemoryWait)
	defer cancel()
	a.release, err = e.node.outbox.Enter(waiting, admit.Tenant(e.req.Dataset.Tenant), r.AnswerBytes)
	return SampleReading{a, reply.Home.Exists}, err
}

// openAll takes snapshots of all the shards that the home shard's snapshot lists. release must be called, even after an error.
func (e *execution) openAll(ctx context.Context) (reply *leaf.Reply, release func(), err error) {
	if err := e.node.awaitOpen(ctx); err != nil {
		return nil, func() {}, err
	}
	req := e.req
	span, _ := e.node.spans.Get(req.Dataset)
	for {
		req.Shards = e.node.layout.ReadSet(req.Dataset, max(span, 1))
		reply, release, err = e.node.leaf.Open(ctx, &req)
		if err != nil {
			return nil, release, err
		}
		if reply.Home == nil || int(reply.Home.Span) == len(req.Shards) {
			break
		}
		release()
		span = reply.Home.Span
		e.node.spans.Put(req.Dataset, span, 1)
	}
	if len(reply.Failed) > 0 {
		return nil, release, missingSamples(reply.Failed)
	}
	return reply, release, checkGenerations(reply.Read)
}

func missingSamples(shards []logtypes.Shard) *apierr.Error {
	f := missing(shards)
	f.Message = "some of the dataset's shards cannot be read: try again"
	return f
}

// Repeats is scan.Scanner's, for work that has snapshots of its own, and their blocks' times in a range.
func (n *Node) Repeats(ctx context.Context, job *scan.Job, snapshots []scan.Snapshot, window sql.Range) (scan.RowSets, error) {
	return n.scanner.Repeats(ctx, job, scan.SampleParts(snapshots, window, []block.KeyRange{block.AllKeys}), block.AllKeys)
}

// maxTriesTogether allows for a dataset that gains shards meanwhile.
const maxTriesTogether = 3

// askHere is ask for a request that is Together.
func (e *execution) askHere(ctx context.Context, ifWhole bool, shards []logtypes.Shard) (nodeReplies, error) {
	req := e.req
	req.Shards, req.IfWhole = shards, ifWhole
	reply, err := e.serve(ctx, &req)
	if err != nil {
		return nodeReplies{}, err
	}
	return nodeReplies{Replies: []nodeReply{{Reply: reply}}, Missing: reply.Failed}, nil
}

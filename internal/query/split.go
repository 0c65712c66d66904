package query

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/admit/budget"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/place"
	"github.com/lanternwatch/shardlog/internal/query/leaf"
	"github.com/lanternwatch/shardlog/internal/query/passes"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A grouped query that has run out of memory is split into passes (package passes).
// Its coordinator has the shards' nodes list their blocks, once, and hold those
// snapshots. Every pass is over that list, so all see the same rows at the listed
// positions, and a pass can be given to any node, and again to another if that fails.

const (
	// maxPassRunners bounds the nodes that work on one query's passes at a time.
	maxPassRunners = 16
	// splitFor is how long a kind of query is split from the start, once it has run out of memory.
	splitFor = 5 * time.Minute
)

// splitQuery is one try at a query's passes.
type splitQuery struct {
	*execution
	snapshots []scan.Snapshot
	// runners has the nodes that are free to take a pass. nil is this one, which never leaves.
	runners chan *place.Node

	mu    sync.Mutex
	stats scan.Stats
}

// finishInPasses sets the Result of a reply that lists snapshots. If some shards prove
// to be unreadable, it either fails or moves them to the reply's Failed.
func (e *execution) finishInPasses(ctx context.Context, reply *leaf.Reply, allowPartial bool) error {
	for {
		err := e.runPasses(ctx, reply)
		unreadable, ok := errors.AsType[unreadableShards](err)
		if !ok {
			return err
		}
		e.node.logger.Warn("cannot read a shard", "dataset", e.req.Dataset, "error", err)
		for s := range unreadable {
			reply.Failed = append(reply.Failed, s)
		}
		reply.Read = slices.DeleteFunc(reply.Read, func(r leaf.Reading) bool { return unreadable[r.Shard].Err != nil })
		reply.Listed = slices.DeleteFunc(reply.Listed, func(s scan.Snapshot) bool { return unreadable[s.Shard].Err != nil })
		if !allowPartial || len(reply.Read) == 0 {
			return missing(reply.Failed)
		}
	}
}

func (e *execution) runPasses(ctx context.Context, reply *leaf.Reply) (err error) {
	runners := fleet{e.node, e.req.Dataset}.Choose(maxPassRunners)
	if !slices.Contains(runners, nil) {
		runners[0] = nil
	}
	// Replies come in any order, and blocks are dealt out in the order of their snapshots.
	slices.SortFunc(reply.Listed, func(a, b scan.Snapshot) int { return cmp.Compare(a.Shard, b.Shard) })
	q := &splitQuery{execution: e, snapshots: reply.Listed, runners: make(chan *place.Node, len(runners))}
	for _, node := range runners {
		q.runners <- node
	}
	reply.Result, err = passes.Run(ctx, passes.Query{
		Plan: e.plan, Shape: e.shapeOf(reply), Run: q.run, Concurrency: len(runners),
		PassBytes: q.passBytes(), Memory: e.memory, Compute: e.compute,
	})
	reply.Stats.Add(q.stats)
	if errors.Is(err, passes.ErrTooLarge) {
		return budget.ErrTooLarge
	}
	return err
}

// compute calls work while it holds a processor.
func (e *execution) compute(ctx context.Context, work func(context.Context) error) error {
	slot := e.cpu.Slot()
	if err := slot.Acquire(ctx); err != nil {
		return err
	}
	defer slot.Release()
	return work(slot.Polite(ctx))
}

// passBytes leaves a node that runs one pass some room to help with the others.
func (q *splitQuery) passBytes() int64 {
	if cap(q.runners) == 1 {
		return q.memory.Limit()
	}
	return min(q.memory.Limit(), q.node.queryMemory*3/4)
}

// run is a passes.Runner. A node that fails a pass gets no other.
func (q *splitQuery) run(ctx context.Context, pass *sql.Pass) (passes.Output, error) {
	plan, _ := q.plan.For(pass)
	a := newAssignment(&q.req, plan, q.snapshots)
	a.finish, a.query.MemoryBytes, a.query.Priority = true, q.passBytes(), max(q.req.Priority, admit.Begun)
	for {
		var runner *place.Node
		select {
		case runner = <-q.runners:
		case <-ctx.Done():
			return passes.Output{}, context.Cause(ctx)
		}
		out, err := q.runOn(ctx, runner, a, plan)
		if err != nil && runner != nil && !isQueryError(err) {
			continue
		}
		q.runners <- runner
		if isOutOfMemory(err) {
			return out, passes.ErrTooLarge
		}
		return out, err
	}
}

func (q *splitQuery) runOn(ctx context.Context, runner *place.Node, a *assignment, plan *sql.Plan) (out passes.Output, err error) {
	var reply []byte
	if runner == nil {
		reply, err = q.node.help(ctx, a, plan)
	} else {
		reply, err = q.node.askForHelp(ctx, runner, a)
	}
	q.node.metrics.passes.WithLabelValues(partOutcome(err)).Inc()
	if err != nil {
		return out, err
	}
	r := wire.NewReader(reply)
	stats := scan.ReadStats(r)
	out = readPassOutput(r, len(plan.Columns))
	q.mu.Lock()
	defer q.mu.Unlock()
	q.stats.Add(stats)
	return out, r.Done()
}

// appendPassOutput finishes a pass, whose partial result is nil if it met no row.
func (e *execution) appendPassOutput(ctx context.Context, dst []byte, partial *engine.Partial) ([]byte, error) {
	if partial == nil {
		partial = engine.NewPartial(e.plan, e.memory)
	}
	result, err := partial.Finish(ctx, engine.Shape{})
	if err != nil {
		return nil, err
	}
	dst = wire.AppendUint64(dst, math.Float64bits(float64(e.memory.Peak()+1)/float64(e.memory.Limit())))
	dst = wire.AppendUvarint(wire.AppendUvarint(dst, result.Raised), len(result.Rows))
	for _, row := range result.Rows {
		for _, v := range row {
			dst = value.AppendBinary(dst, v)
		}
	}
	return dst, nil
}

func readPassOutput(r *wire.Reader, width int) passes.Output {
	out := passes.Output{Fullness: math.Float64frombits(r.Uint64()), Raised: sql.Warnings(r.Uvarint())}
	// A row without columns takes no bytes. Only a plan without keys has those, and it has one row.
	rows, rest := r.Uvarint(), r.Rest()
	if rows > uint64(len(rest))+1 {
		r.Fail()
		return out
	}
	out.Rows = make([][]value.Value, rows)
	for i := range out.Rows {
		out.Rows[i] = make([]value.Value, width)
		for j := range width {
			var err error
			out.Rows[i][j], rest, err = value.Decode(rest)
			if err != nil {
				r.Fail()
				return out
			}
		}
	}
	return out
}

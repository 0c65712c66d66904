package query

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/admit/budget"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/place"
	"github.com/lanternwatch/shardlog/internal/query/leaf"
	"github.com/lanternwatch/shardlog/internal/query/passes"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/spread"
	"github.com/lanternwatch/shardlog/internal/rpc"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// One node helps another by scanning blocks that are listed for it. It reads no log:
// whoever made the list holds the snapshots, and answers for their positions.

const methodHelp = "query.help.2"

// assignment is a request for help.
type assignment struct {
	// query is the statement and its limits. It names no shards.
	query *leaf.Request
	// within takes the place of the plan's range of times.
	within sql.Range
	pass   *sql.Pass // or nil
	// fingerprint is that of the plan, which a node of another version may make differently.
	fingerprint sql.Fingerprint
	// finish asks for the pass's rows, and not for a partial result.
	finish bool
	// readOnce is as in scan.Job.
	readOnce bool
	// counted is as in sql.Plan. It comes last, and only if it is set.
	counted   bool
	snapshots []scan.Snapshot
}

func newAssignment(req *leaf.Request, plan *sql.Plan, snapshots []scan.Snapshot) *assignment {
	query := &leaf.Request{
		Op: leaf.Scan, Dataset: req.Dataset, Priority: req.Priority, ReadTimeout: req.ReadTimeout, MemoryBytes: req.MemoryBytes,
		SQL: req.SQL, Fragment: req.Fragment, Resolved: req.Resolved, Params: req.Params, Now: req.Now,
	}
	return &assignment{query: query, within: plan.Range, pass: plan.Pass, fingerprint: plan.Fingerprint, snapshots: snapshots}
}

func (a *assignment) append(dst []byte) []byte {
	dst = wire.AppendBytes(dst, a.query.Append(nil))
	dst = wire.AppendVarint(wire.AppendVarint(dst, a.within.Min), a.within.Max)
	dst = wire.AppendBool(append(dst, a.fingerprint[:]...), a.finish)
	dst = wire.AppendBool(wire.AppendBool(dst, a.readOnce), a.pass != nil)
	if a.pass != nil {
		dst = a.pass.Append(dst)
	}
	dst = scan.AppendSnapshots(dst, a.snapshots)
	if a.counted {
		dst = wire.AppendBool(dst, true)
	}
	return dst
}

func decodeAssignment(b []byte) (*assignment, error) {
	r := wire.NewReader(b)
	query, err := leaf.DecodeRequest(r.Bytes())
	a := &assignment{query: query, within: sql.Range{Min: r.Varint(), Max: r.Varint()}}
	copy(a.fingerprint[:], r.Raw(len(a.fingerprint)))
	a.finish, a.readOnce = r.Bool(), r.Bool()
	if r.Bool() {
		a.pass = sql.ReadPass(r)
	}
	a.snapshots = scan.ReadSnapshots(r)
	a.counted = r.Len() > 0 && r.Bool()
	return a, errors.Join(err, r.Done())
}

// planOf plans an assignment's statement.
func (n *Node) planOf(ctx context.Context, a *assignment) (*sql.Plan, error) {
	whole, err := n.plan(ctx, a.query)
	if err != nil {
		return nil, err
	}
	plan, fits := new(*whole), true
	if a.pass != nil {
		plan, fits = whole.For(a.pass)
	}
	for _, band := range whole.Bands() {
		if band.Fingerprint == a.fingerprint {
			plan = band
		}
	}
	if !fits || plan.Fingerprint != a.fingerprint || a.query.OtherDialect {
		return nil, errOtherDialect
	}
	plan.Range, plan.Counted = a.within, a.counted
	return plan, nil
}

func (n *Node) handleHelp(ctx context.Context, body []byte) ([]byte, error) {
	return n.handle(ctx, body, func(ctx context.Context, body []byte) ([]byte, error) {
		ctx, cancel := context.WithCancel(ctx) // which returns the plan's memory
		defer cancel()
		a, err := decodeAssignment(body)
		if err != nil {
			return nil, err
		}
		ctx = admit.WithPriority(ctx, a.query.Priority)
		plan, err := n.planOf(ctx, a)
		if err != nil {
			return nil, err
		}
		return n.help(ctx, a, plan)
	})
}

// unreadableShards is the error of an assignment that has blocks which this node can't read.
type unreadableShards map[logtypes.Shard]scan.Failure

func (u unreadableShards) Error() string {
	first := slices.Min(slices.Collect(maps.Keys(u)))
	return fmt.Sprintf("shard %d cannot be read: %v", first, u[first].Err)
}

// help does an assignment, in the class of work that gives way to all other queries.
// The reply has the scan's Stats, and then the encoded partial result or the pass's output.
func (n *Node) help(ctx context.Context, a *assignment, plan *sql.Plan) (reply []byte, err error) {
	err = n.attempt(ctx, *a.query, nil, func(e *execution) error {
		e.plan = plan
		e.cpu.MarkLong()
		job := &scan.Job{Dataset: e.req.Dataset, Plan: plan, CPU: e.cpu, Memory: e.memory, ReadTimeout: e.req.ReadTimeout, NoDictionaries: true, ReadOnce: a.readOnce}
		if a.finish {
			job.Spreader = e.spreader(a.query)
		}
		scanned, err := n.scanner.Scan(ctx, job, a.snapshots)
		if err != nil {
			return err
		}
		if len(scanned.Failures) > 0 {
			return unreadableShards(scanned.Failures)
		}
		slot := e.cpu.Slot()
		if err := slot.Acquire(ctx); err != nil {
			return err
		}
		defer slot.Release()
		reply = scanned.Stats.Append(nil)
		switch {
		case a.finish:
			reply, err = e.appendPassOutput(slot.Polite(ctx), reply, scanned.Partial)
		case scanned.Partial != nil:
			reply, err = scanned.Partial.Append(reply, engine.Ask{})
		}
		if len(reply) > rpc.MaxMessageBytes {
			return budget.ErrTooLarge
		}
		return err
	})
	return reply, err
}

// askForHelp has another node do an assignment. It gives up if that node goes silent.
func (n *Node) askForHelp(ctx context.Context, node *place.Node, a *assignment) ([]byte, error) {
	ctx, stop := n.peers.Watch(ctx, node)
	defer stop()
	reply, err := n.pool.Call(ctx, node.Addr, methodHelp, a.append(nil))
	if final := finalErrorOf(err); final != nil {
		return nil, final
	}
	return reply, err
}

// isQueryError reports whether a helper's error would have been the same on any node.
func isQueryError(err error) bool {
	f, ok := errors.AsType[*apierr.Error](err)
	return isTooLarge(err) || ok && f.Code == apierr.NumericOverflow
}

// cachedBytesPerRow is about what the decoded columns of an aggregation take. One scan may cache as much as it may hold.
const cachedBytesPerRow = 8

// spreader returns what shares out a request's scan, if that proves to be long.
func (e *execution) spreader(req *leaf.Request) scan.Spreader {
	// A hedge's work may be for nothing, and the first node may have called on the same helpers.
	if req.Hedge || e.node.scansAlone {
		return nil
	}
	canSplit := e.plan != nil && (e.plan.Pass != nil || passes.Splittable(e.plan))
	return &spread.Spreader{
		Local: e.node.scanner, Helpers: helpers{fleet{e.node, req.Dataset}, req},
		RowsPerNode: e.node.rowsPerNode, CacheRows: e.node.queryMemory / cachedBytesPerRow, RetryHere: !canSplit,
	}
}

// fleet is a spread.Fleet.
type fleet struct {
	node    *Node
	dataset shard.DatasetID
}

func (f fleet) Choose(n int) []*place.Node {
	return f.node.peers.Choose(xxh3.HashStringSeed(f.dataset.Name, f.dataset.Tenant.Seed()), n)
}

func (f fleet) Near(nodes []*place.Node, s logtypes.Shard, b *shard.Block) (near []int) {
	if f.node.locator == nil {
		return nil
	}
	hosts := f.node.locator.HostsOf(b.Blob.Name(s))
	for i, node := range nodes {
		host := f.node.host
		if node != nil {
			host = node.Host
		}
		if slices.Contains(hosts, host) {
			near = append(near, i)
		}
	}
	return near
}

// helpers is a spread.Helpers.
type helpers struct {
	fleet
	served *leaf.Request
}

func (h helpers) Bytes() int64 { return int64(len(h.served.Append(nil))) }

func (h helpers) IsFinal(err error) bool { return isQueryError(err) }

func (h helpers) Scan(ctx context.Context, node *place.Node, job *scan.Job, snapshots []scan.Snapshot) (spread.Reply, error) {
	a := newAssignment(h.served, job.Plan, snapshots)
	a.readOnce, a.counted = job.ReadOnce, job.Plan.Counted
	body, err := h.node.askForHelp(ctx, node, a)
	r := wire.NewReader(body)
	reply := spread.Reply{Stats: scan.ReadStats(r)}
	if r.Len() > 0 {
		reply.Partial = r.Rest()
	}
	if err == nil {
		err = r.Done()
	}
	h.node.metrics.chunks.WithLabelValues(partOutcome(err)).Inc()
	return reply, err
}

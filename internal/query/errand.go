package query

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/fault"
	"github.com/lanternwatch/shardlog/internal/order"
	"github.com/lanternwatch/shardlog/internal/query/budget"
	"github.com/lanternwatch/shardlog/internal/query/fanout"
	"github.com/lanternwatch/shardlog/internal/query/guard"
	"github.com/lanternwatch/shardlog/internal/query/leaf"
	"github.com/lanternwatch/shardlog/internal/query/sched"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/value"
)

// A reply of largeReplyBytes takes milliseconds to merge.
const (
	largeReplyBytes  = 1 << 20
	mergeTimePerByte = 10 * time.Nanosecond
)

// errand is one request's stay on this node, as coordinator, relay or leaf.
type errand struct {
	node   *Node
	req    leaf.Request
	plan   *sql.Plan // nil unless req.Op is Scan
	cpu    *sched.Job
	memory *budget.Account
	// numbers is set while this node leads: it has the dictionaries that replies use.
	numbers *engine.Shared
}

// attempt runs do with an errand, and again with another for as long as other
// queries hold the memory that it needs. Each time it first queues for twice what
// it had reached, so little work is lost.
func (n *Node) attempt(ctx context.Context, req leaf.Request, plan *sql.Plan, do func(*errand) error) (err error) {
	if n.cpu.Swamped(sched.Tenant(req.Dataset.Tenant)) {
		return sched.ErrBusy
	}
	cpu := n.cpu.Begin(sched.Tenant(req.Dataset.Tenant))
	var kind queryKind
	if plan != nil {
		kind = kindOf(req.Dataset.Tenant, plan, req.NoResultCache)
	}
	repute, _ := n.reputes.Get(kind)
	cpu.SetRepute(repute)
	defer func() {
		used := cpu.End()
		n.metrics.busySeconds.Add(used.Seconds())
		if next := repute.After(used, err != nil, isTooLarge(err)); next != repute && plan != nil {
			n.reputes.Put(kind, next, 1)
		}
	}()
	once := func(memory *budget.Account) error {
		defer memory.Close()
		return do(&errand{node: n, req: req, plan: plan, cpu: cpu, memory: memory})
	}
	memory := n.memory.Open(budget.Tenant(req.Dataset.Tenant), req.MemoryBytes)
	for left := maxMemoryWait; ; {
		err = once(memory)
		if !errors.Is(err, budget.ErrBusy) || left <= 0 {
			return err
		}
		start := time.Now()
		waiting, cancel := context.WithTimeout(ctx, left)
		memory, err = memory.Reopen(waiting)
		if cancel(); err != nil {
			return err
		}
		left -= time.Since(start)
	}
}

// piece is a reply whose partial result, if it came from afar, is still encoded.
type piece struct {
	*leaf.Reply
	encoded []byte
}

type pieces = fanout.Result[piece]

// gather has the shards read by the nodes that they are assigned to. A try that
// lost a race may outlive the call, so nothing in the errand may change once it has begun.
func (e *errand) gather(ctx context.Context, ifWhole bool, shards []order.Shard) (pieces, error) {
	fromHome := e.req.Op == leaf.Scan && shards[0] == e.node.layout.Home(e.req.Dataset) && !e.req.Relay
	return fanout.Gather(ctx, e.node.peers, fanout.Query[piece]{
		Patience: e.req.Patience, Usual: e.req.Usual, Direct: e.req.Relay && !e.req.Lead,
		Lead: fromHome && e.req.Ask.Abridged && engine.WantsLeader(e.plan),
		Ask: func(ctx context.Context, try fanout.Try) (p piece, failed []order.Shard, err error) {
			req := e.req
			req.IfWhole, req.Shards, req.Relay, req.Patience = ifWhole, try.Shards, try.Relay, try.Patience
			req.Finish = fromHome && len(try.Shards) == len(shards)
			req.Ask.Share *= float64(len(try.Shards)) / float64(len(shards))
			if req.Lead = try.Lead; try.Lead {
				req.Leader = try.Node.Addr
			}
			err = guard.Run(func() error {
				if try.Node.Name == e.node.name {
					p.Reply, err = e.serve(ctx, &req)
				} else {
					p, err = e.call(ctx, try.Node.Addr, &req)
				}
				return err
			})
			if err != nil {
				return piece{}, nil, err
			}
			return p, p.Failed, nil
		},
	}, shards)
}

// serve does a request on this node.
func (e *errand) serve(ctx context.Context, req *leaf.Request) (*leaf.Reply, error) {
	if !req.Relay {
		reply, err := e.node.leaf.Serve(ctx, req, leaf.Means{Plan: e.plan, CPU: e.cpu, Memory: e.memory})
		if err == nil {
			e.node.tellStandbys(req, e.plan)
			e.node.tellHeirs(req)
		}
		return reply, err
	}
	relay := *e
	if relay.req, relay.numbers = *req, nil; req.Lead {
		relay.numbers = e.node.scanner.Share(req.Dataset, e.plan)
		relay.req.Ask.Numbering = relay.numbers.Numbering()
	}
	got, err := relay.gather(ctx, req.IfWhole, req.Shards)
	if err != nil {
		return nil, err
	}
	return relay.merge(ctx, got, req.Shards)
}

// merge joins pieces into one reply for the shards.
func (e *errand) merge(ctx context.Context, got pieces, shards []order.Shard) (*leaf.Reply, error) {
	total := &leaf.Reply{Failed: got.Missing}
	slot := e.cpu.Slot()
	defer slot.Release()
	// This node's own result goes first: it is in the form that is merged into.
	if i := slices.IndexFunc(got.Replies, func(p piece) bool { return p.Partial != nil }); i > 0 {
		got.Replies[0], got.Replies[i] = got.Replies[i], got.Replies[0]
	}
	for _, p := range got.Replies {
		total.Absorb(p.Reply)
		if p.Partial == nil && p.encoded == nil {
			continue
		}
		// Other nodes did the scanning, so here even a monster has used no time yet.
		if len(p.encoded) > largeReplyBytes {
			e.cpu.Expect(time.Duration(len(p.encoded)) * mergeTimePerByte)
			slot.Release()
		}
		if err := slot.Yield(ctx); err != nil {
			return nil, err
		}
		if err := e.mergePartial(total, p); err != nil {
			return nil, err
		}
	}
	return total, checkCover(total, shards)
}

// mergePartial leaves only the total charged to the query's memory.
func (e *errand) mergePartial(total *leaf.Reply, p piece) error {
	if total.Partial == nil && e.numbers != nil && (p.Partial == nil || !e.numbers.Made(p.Partial)) {
		total.Partial = e.numbers.NewPartial(e.memory)
	}
	switch {
	case total.Partial == nil && p.Partial != nil:
		total.Partial = p.Partial
		return nil
	case p.Partial != nil:
		defer p.Partial.Release()
		return total.Partial.Merge(p.Partial)
	case total.Partial == nil:
		total.Partial = engine.NewPartial(e.plan, e.memory)
	}
	_ = e.memory.Grow(-int64(len(p.encoded))) // Shrinking cannot fail.
	return total.Partial.MergeBytes(p.encoded)
}

// finish turns the partial result for all of the query's shards into its result.
// The caller holds a processor.
func (e *errand) finish(ctx context.Context, reply *leaf.Reply) (err error) {
	if reply.Partial == nil {
		reply.Partial = engine.NewPartial(e.plan, e.memory)
	}
	shape := engine.Shape{MaxRows: MaxRows, Asked: e.req.Ask, Fields: slices.Sorted(maps.Keys(reply.Contents.Fields))}
	shape.TypeOf = func(field string) value.Type {
		types := reply.Contents.Fields[field]
		if i := slices.Index(e.plan.Named, field); i >= 0 && i < len(reply.Known) {
			types |= reply.Known[i]
		}
		return soleType[types]
	}
	if reply.Result, err = reply.Partial.Finish(ctx, shape); err == nil {
		e.node.metrics.noteShortcuts(reply.Partial.Shortcuts())
		reply.Partial, reply.Contents.Fields = nil, nil
	}
	return err
}

// soleType gives TypeAny for a field of no type or of several.
var soleType = map[shard.Types]value.Type{shard.Boolean: value.TypeBool, shard.Number: value.TypeNumber, shard.String: value.TypeString}

// checkCover is the last guard against a shard counted twice or not at all.
func checkCover(reply *leaf.Reply, shards []order.Shard) error {
	covered := append(make([]order.Shard, 0, len(shards)), reply.Failed...)
	for _, r := range reply.Read {
		covered = append(covered, r.Shard)
	}
	slices.Sort(covered)
	if !slices.Equal(covered, slices.Sorted(slices.Values(shards))) {
		return fault.New(fault.Internal, "the replies do not cover each shard once")
	}
	return nil
}

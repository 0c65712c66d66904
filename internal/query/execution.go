package query

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/admit/budget"
	"github.com/lanternwatch/shardlog/internal/admit/guard"
	"github.com/lanternwatch/shardlog/internal/admit/sched"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/place"
	"github.com/lanternwatch/shardlog/internal/query/fanout"
	"github.com/lanternwatch/shardlog/internal/query/leaf"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A reply of largeReplyBytes takes milliseconds to merge.
const (
	largeReplyBytes  = 1 << 20
	mergeTimePerByte = 10 * time.Nanosecond
)

// execution is the state of one request on this node, as coordinator, relay or leaf.
type execution struct {
	node   *Node
	req    leaf.Request
	plan   *sql.Plan // nil unless req.Op is Scan
	cpu    *sched.Job
	memory *budget.Account
	// numbers is set while this node is the root of the merge: it has the dictionaries that replies use.
	numbers *engine.Shared
	// holders are the nodes that hold snapshots for req.Hold.
	holders map[logtypes.Shard]*place.Node
	// givenUp are the shards that an earlier scan of a partial answer could not read.
	givenUp []logtypes.Shard
}

// attempt runs do with an execution, and again with another for as long as other
// queries hold the memory that it needs. Each time it first queues for twice what
// it had reached, so little work is lost.
func (n *Node) attempt(ctx context.Context, req leaf.Request, plan *sql.Plan, do func(*execution) error) (err error) {
	cpu, err := n.beginJob(ctx, &req, plan)
	if err != nil {
		return err
	}
	var kind queryKind
	if plan != nil {
		kind = kindOf(req.Dataset.Tenant, plan, req.NoResultCache)
	}
	costClass, _ := n.costClasses.Get(kind)
	cpu.SetCostClass(costClass)
	defer func() {
		used := cpu.End()
		n.chargeCPU(req.Dataset.Tenant, used)
		if next := costClass.After(used, err != nil, isTooLarge(err)); next != costClass && plan != nil {
			n.costClasses.Put(kind, next, 1)
		}
	}()
	once := func(memory *budget.Account) error {
		defer memory.Close()
		return do(&execution{node: n, req: req, plan: plan, cpu: cpu, memory: memory})
	}
	memory := n.memory.Open(admit.Tenant(req.Dataset.Tenant), req.Priority, req.MemoryBytes)
	memory.LeaveCapacityFor(plannedBytes(ctx).Load())
	for left := maxMemoryWait; ; {
		err = once(memory)
		if !errors.Is(err, budget.ErrBusy) || left <= 0 {
			return err
		}
		if left == maxMemoryWait && !cpu.MayQueueForMemory() {
			return err
		}
		start := time.Now()
		waiting, cancel := context.WithTimeout(ctx, left)
		// A composite statement plans as it goes.
		kept, resume := plannedBytes(ctx).Load(), cpu.StallForMemory()
		memoryTimer := time.AfterFunc(sched.MemoryTimeout, func() {
			if cpu.InCrowd() {
				cancel()
			}
		})
		memory, err = memory.Reopen(waiting, kept)
		memoryTimer.Stop()
		resume()
		cancel()
		if err != nil {
			return err
		}
		if !cpu.TakeTurn() {
			memory.Close()
			return budget.ErrBusy
		}
		left -= time.Since(start)
	}
}

// nodeReply is a reply whose partial result, if it came from another node, is still encoded.
type nodeReply struct {
	*leaf.Reply
	encoded []byte
}

type nodeReplies = fanout.Result[nodeReply]

// gather has the shards read by the nodes that they are assigned to. A try that
// lost to a hedge may outlive the call, so nothing in the execution may change once it has begun.
func (e *execution) gather(ctx context.Context, ifWhole bool, shards []logtypes.Shard) (nodeReplies, error) {
	asked, missing := shards, []logtypes.Shard(nil)
	if len(e.givenUp) > 0 {
		asked = slices.DeleteFunc(slices.Clone(shards), func(s logtypes.Shard) bool { return slices.Contains(e.givenUp, s) })
		missing = slices.DeleteFunc(slices.Clone(shards), func(s logtypes.Shard) bool { return !slices.Contains(e.givenUp, s) })
	}
	if len(asked) == 0 {
		return nodeReplies{Missing: missing}, nil
	}
	if err := e.node.awaitOpen(ctx); err != nil {
		return nodeReplies{}, err
	}
	if err := e.node.takePermit(ctx, len(asked)); err != nil {
		return nodeReplies{}, err
	}
	got, err := e.ask(ctx, ifWhole && len(missing) == 0, asked)
	got.Missing = append(got.Missing, missing...)
	return got, err
}

func (e *execution) ask(ctx context.Context, ifWhole bool, shards []logtypes.Shard) (nodeReplies, error) {
	if e.req.Together {
		return e.askHere(ctx, ifWhole, shards)
	}
	fromHome := e.req.Op == leaf.Scan && shards[0] == e.node.layout.Home(e.req.Dataset) && !e.req.Relay && !e.req.ListOnly
	return fanout.Gather(ctx, e.node.peers, fanout.Query[nodeReply]{
		ReadTimeout: e.req.ReadTimeout, Usual: e.req.Usual, Direct: e.req.Relay && !e.req.Root || len(e.holders) > 0, Holders: e.holders,
		Anchor: e.anchor(),
		Root:   fromHome && e.req.Ask.Pruned && engine.WantsNumbering(e.plan) && len(e.holders) == 0,
		Ask: func(ctx context.Context, try fanout.Try) (p nodeReply, failed []logtypes.Shard, err error) {
			req := e.req
			req.Shards, req.Relay, req.ReadTimeout = try.Shards, try.Relay, try.ReadTimeout
			req.IfWhole = ifWhole && len(try.Shards) == len(shards) && !try.Relay
			req.Hedge = req.Hedge || try.Hedge || e.node.isCutOff()
			req.Finish = fromHome && len(try.Shards) == len(shards)
			req.Ask.Share *= float64(len(try.Shards)) / float64(len(shards))
			req.Root = try.Root
			if try.Root {
				req.RootAddr = try.Node.Addr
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
				return nodeReply{}, nil, err
			}
			if req.Hold.IsSet() || req.Finish && !try.Relay {
				noteHolder(p.Read, try.Node)
			}
			return p, p.Failed, nil
		},
	}, shards)
}

// anchor returns how shards are sent to the node that has their views, or nil if the
// request can't use any. A statement that holds snapshots stays on one node for each
// shard, so all of its requests go where its aggregations would.
func (e *execution) anchor() func(logtypes.Shard) logtypes.Shard {
	if !e.req.Hold.IsSet() && !mayUseViews(&e.req, e.plan) {
		return nil
	}
	return e.node.anchorIn(e.req.Dataset)
}

// noteHolder says who read the shards, unless that is a relay which has said so itself.
// A relay may not know its own address.
func noteHolder(read []leaf.Reading, asked *place.Node) {
	for i, r := range read {
		if r.Holder == nil || r.Holder.Name == asked.Name {
			read[i].Holder = asked
		}
	}
}

// serve does a request on this node.
func (e *execution) serve(ctx context.Context, req *leaf.Request) (*leaf.Reply, error) {
	if !req.Relay {
		if req.WarmOnly && req.Op == leaf.Scan && e.node.views.IsCold(req.Dataset, req.Shards, e.plan) {
			return nil, sched.ErrBusy
		}
		reply, err := e.node.leaf.Serve(ctx, req, leaf.Resources{Plan: e.plan, CPU: e.cpu, Memory: e.memory, Spreader: e.spreader(req)})
		if err == nil && !req.ListOnly && req.Instalment.Stage == leaf.NoInstalments {
			e.node.tellStandbys(req, e.plan)
			e.node.tellNextOwners(req, e.plan)
		}
		return reply, err
	}
	relay := *e
	relay.req, relay.numbers = *req, nil
	if req.Root {
		relay.numbers = e.node.scanner.Share(req.Dataset, e.plan)
		relay.req.Ask.Numbering = relay.numbers.Numbering()
	}
	got, err := relay.gather(ctx, req.IfWhole, req.Shards)
	if err != nil {
		return nil, err
	}
	return relay.merge(ctx, got, req.Shards)
}

// merge joins replies into one for the shards.
func (e *execution) merge(ctx context.Context, got nodeReplies, shards []logtypes.Shard) (*leaf.Reply, error) {
	total := &leaf.Reply{Failed: got.Missing}
	slot := e.cpu.Slot()
	defer slot.Release()
	// This node's own result goes first: it is in the form that is merged into.
	if i := slices.IndexFunc(got.Replies, func(p nodeReply) bool { return p.Partial != nil }); i > 0 {
		got.Replies[0], got.Replies[i] = got.Replies[i], got.Replies[0]
	}
	for _, p := range got.Replies {
		total.Absorb(p.Reply)
		if p.Partial == nil && p.encoded == nil {
			continue
		}
		// Other nodes did the scanning, so even a very costly query has used no processor time here yet.
		if len(p.encoded) > largeReplyBytes {
			e.cpu.Expect(time.Duration(len(p.encoded)) * mergeTimePerByte)
			slot.Release()
		}
		if err := slot.Yield(ctx); err != nil {
			return nil, err
		}
		if err := e.mergePartial(slot.Polite(ctx), total, p); err != nil {
			return nil, err
		}
	}
	return total, checkCover(total, shards)
}

// mergePartial leaves only the total charged to the query's memory.
func (e *execution) mergePartial(ctx context.Context, total *leaf.Reply, p nodeReply) error {
	if total.Partial == nil && e.numbers != nil && (p.Partial == nil || !e.numbers.Made(p.Partial)) {
		total.Partial = e.numbers.NewPartial(e.memory)
	}
	switch {
	case total.Partial == nil && p.Partial != nil:
		total.Partial = p.Partial
		return nil
	case p.Partial != nil:
		defer p.Partial.Release()
		defer total.Partial.Under(ctx)()
		return total.Partial.Merge(p.Partial)
	case total.Partial == nil:
		total.Partial = engine.NewPartial(e.plan, e.memory)
	}
	_ = e.memory.Grow(-int64(len(p.encoded))) // Shrinking cannot fail.
	defer total.Partial.Under(ctx)()
	return total.Partial.MergeBytes(p.encoded)
}

// finish turns the partial result for all of the query's shards into its result.
// The caller holds a processor.
func (e *execution) finish(ctx context.Context, reply *leaf.Reply) (err error) {
	if reply.Partial == nil {
		reply.Partial = engine.NewPartial(e.plan, e.memory)
	}
	reply.Result, err = reply.Partial.Finish(ctx, e.shapeOf(reply))
	if err == nil {
		e.node.metrics.noteShortcuts(reply.Partial.Shortcuts())
		reply.Partial, reply.Contents.Fields = nil, nil
	}
	return err
}

func (e *execution) shapeOf(reply *leaf.Reply) engine.Shape {
	shape := engine.Shape{MaxRows: MaxRows, Asked: e.req.Ask, Fields: slices.Sorted(maps.Keys(reply.Contents.Fields))}
	shape.TypeOf = func(field string) value.Type {
		types := reply.Contents.Fields[field]
		if i := slices.Index(e.plan.Named, field); i >= 0 && i < len(reply.Known) {
			types |= reply.Known[i] &^ (shard.Miscased | leaf.HasMembers)
		}
		return soleType[types]
	}
	return shape
}

// soleType gives TypeAny for a field of no type or of several.
var soleType = map[shard.Types]value.Type{shard.Boolean: value.TypeBool, shard.Number: value.TypeNumber, shard.String: value.TypeString}

// checkCover is the last guard against a shard counted twice or not at all.
func checkCover(reply *leaf.Reply, shards []logtypes.Shard) error {
	covered := append(make([]logtypes.Shard, 0, len(shards)), reply.Failed...)
	for _, r := range reply.Read {
		covered = append(covered, r.Shard)
	}
	slices.Sort(covered)
	if !slices.Equal(covered, slices.Sorted(slices.Values(shards))) {
		return apierr.New(apierr.Internal, "the replies do not cover each shard once")
	}
	return nil
}

package query

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/fault"
	"github.com/lanternwatch/shardlog/internal/query/budget"
	"github.com/lanternwatch/shardlog/internal/query/fanout"
	"github.com/lanternwatch/shardlog/internal/query/guard"
	"github.com/lanternwatch/shardlog/internal/query/leaf"
	"github.com/lanternwatch/shardlog/internal/rpc"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/wire"
)

// A change to a message gets a new method name. Nodes of two versions then see
// each other as down, and each serves the shards itself.
const (
	methodRead   = "query.read.7"
	methodNumber = "query.number.1"
	methodShadow = "query.shadow.1"
	methodPing   = "query.ping.1"
)

// finalCodes are the failures that end a query wherever they happen. They cross
// the wire as rpc.CodeUser plus their index.
var finalCodes = []fault.Code{fault.QueryTooLarge, fault.NumericOverflow, fault.OverLimit, fault.Internal}

// call has another node do a request.
func (e *errand) call(ctx context.Context, addr string, req *leaf.Request) (piece, error) {
	body, err := e.node.pool.Call(ctx, addr, methodRead, req.Append(nil))
	if remote, ok := errors.AsType[*rpc.Error](err); ok {
		if i := int(remote.Code) - int(rpc.CodeUser); i >= 0 && i < len(finalCodes) {
			return piece{}, fault.New(finalCodes[i], "%s", remote.Message)
		}
		if remote.Code == rpc.CodeDeadline {
			return piece{}, errTimeout
		}
	}
	var p piece
	if err == nil {
		p.Reply, p.encoded, err = leaf.DecodeReply(body, planFor(req, e.plan))
	}
	if err != nil {
		return piece{}, fmt.Errorf("%w: %s: %v", fanout.ErrNodeFailed, addr, err)
	}
	if p.Result != nil {
		return p, e.memory.Grow(sizeOf(p.Result.Rows))
	}
	return p, e.memory.Grow(int64(len(p.encoded)))
}

func planFor(req *leaf.Request, plan *sql.Plan) *sql.Plan {
	if req.Op != leaf.Scan {
		return nil
	}
	return plan
}

func (n *Node) handleRead(ctx context.Context, body []byte) (reply []byte, err error) {
	err = guard.Run(func() error {
		reply, err = n.read(ctx, body)
		return err
	})
	if err == nil || ctx.Err() != nil {
		return reply, errors.Join(err, ctx.Err())
	}
	f := n.classify(err)
	if i := slices.Index(finalCodes, f.Code); i >= 0 {
		return nil, rpc.Errorf(rpc.CodeUser+rpc.Code(i), "%s", f.Message)
	}
	return nil, err
}

func (n *Node) read(ctx context.Context, body []byte) ([]byte, error) {
	req, err := leaf.DecodeRequest(body)
	if err != nil {
		return nil, err
	}
	if req.Op == leaf.Mention || req.Op == leaf.Expect {
		return nil, n.standBy(req)
	}
	var plan *sql.Plan
	if req.Op == leaf.Scan {
		if plan, err = n.plan(req.Dataset.Tenant, req.SQL, req.Now, req.Params); err != nil {
			return nil, err
		}
	}
	var encoded []byte
	err = n.attempt(ctx, *req, plan, func(e *errand) error {
		encoded, err = e.replyTo(ctx, req)
		return err
	})
	return encoded, err
}

func (e *errand) replyTo(ctx context.Context, req *leaf.Request) ([]byte, error) {
	reply, err := e.serve(ctx, req)
	if err != nil {
		return nil, err
	}
	slot := e.cpu.Slot()
	if err := slot.Acquire(ctx); err != nil {
		return nil, err
	}
	defer slot.Release()
	if req.Finish && reply.IsWhole() {
		// Given the partial result, the coordinator will have the same doubt.
		if err := e.finish(slot.Polite(ctx), reply); err != nil && doubtOf(err) == nil {
			return nil, err
		}
	}
	if reply.Partial != nil {
		reply.Partial.Spread = func(n int, work func(int)) { e.cpu.Spread(ctx, n, work) }
	}
	encoded, err := reply.Append(nil, e.plan, req.Ask)
	if reply.Partial != nil {
		e.node.metrics.noteShortcuts(reply.Partial.Shortcuts())
		e.node.learn(req, reply.Partial.Lessons())
	}
	if len(encoded) > rpc.MaxMessageBytes {
		return nil, budget.ErrTooLarge
	}
	return encoded, err
}

func (n *Node) ping(ctx context.Context, addr string) error {
	body, err := n.pool.Call(ctx, addr, methodPing)
	if r := wire.NewReader(body); err == nil {
		if age := time.Duration(r.Varint()); r.Done() == nil {
			n.peers.NoteAge(addr, age)
		}
	}
	return err
}

func (n *Node) handlePing(context.Context, []byte) ([]byte, error) {
	return wire.AppendVarint(nil, n.peers.Age()), n.Ready()
}

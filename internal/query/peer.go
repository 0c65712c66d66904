package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/admit/budget"
	"github.com/lanternwatch/shardlog/internal/admit/guard"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/query/fanout"
	"github.com/lanternwatch/shardlog/internal/query/leaf"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/rpc"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A change to one of these messages takes a new cluster version, but for the partial results in them: see leaf/dialect.go.
const (
	methodRead      = "query.read.11"
	methodStaged    = "query.staged.1"
	methodNumber    = "query.number.1"
	methodShadow    = "query.shadow.1"
	methodRelease   = "query.release.1"
	methodRenew     = "query.renew.1"
	methodPermit    = "query.turn.1"
	methodPing      = "query.ping.2"
	methodRelieve   = "query.relieve.1"
	methodWarm      = "query.warm.1"
	methodRepeating = "query.repeating.1"
	methodAnswered  = "query.answered.1"
)

// finalCodes are the failures that end a query wherever they happen. They cross
// the wire as rpc.CodeUser plus their index.
var finalCodes = []apierr.Code{apierr.QueryTooLarge, apierr.NumericOverflow, apierr.OverLimit, apierr.Internal}

// codeOutOfMemory is kept apart from QueryTooLarge, since splitting the query may help.
const codeOutOfMemory = rpc.CodeUser + 16

// codeSamplesApart is leaf.ErrSamplesApart, which only cluster version 4 can meet.
const codeSamplesApart = rpc.CodeUser + 17

// codeOtherDialect is leaf.ErrOtherDialect. It and those above it are no failures.
const codeOtherDialect = rpc.CodeUser + 31

var errOtherDialect = rpc.Errorf(codeOtherDialect, "%v", leaf.ErrOtherDialect)

// codeHandingOver declines to stand in. A fanout.Cordon crosses the wire added to it.
const codeHandingOver = rpc.CodeUser + 32

// finalErrorOf returns the failure that another node has reported, or nil if err is nil or the node's own.
func finalErrorOf(err error) error {
	remote, ok := errors.AsType[*rpc.Error](err)
	if !ok {
		return nil
	}
	switch i := int(remote.Code) - int(rpc.CodeUser); {
	case remote.Code == codeOutOfMemory:
		return budget.ErrTooLarge
	case remote.Code == codeSamplesApart:
		return leaf.ErrSamplesApart
	case remote.Code == rpc.CodeDeadline:
		return errTimeout
	case i >= 0 && i < len(finalCodes):
		return apierr.New(finalCodes[i], "%s", remote.Message)
	}
	return nil
}

// call has another node do a request.
func (e *execution) call(ctx context.Context, addr string, req *leaf.Request) (nodeReply, error) {
	method, encode, decode := methodRead, req.Append, leaf.DecodeReply
	if req.Instalment.Stage != leaf.NoInstalments {
		method, encode, decode = methodStaged, req.AppendStaged, leaf.DecodeStagedReply
	}
	body, err := e.node.pool.Call(ctx, addr, method, encode(nil))
	if final := finalErrorOf(err); final != nil {
		return nodeReply{}, final
	}
	if cordon, declined := cordonIn(err).(fanout.Cordon); declined {
		return nodeReply{}, cordon
	}
	var p nodeReply
	if err == nil {
		p.Reply, p.encoded, err = decode(body, planFor(req, e.plan))
	}
	if rpc.CodeOf(err) == codeOtherDialect || errors.Is(err, leaf.ErrOtherDialect) || rpc.CodeOf(err) == rpc.CodeNoMethod && method == methodStaged {
		return nodeReply{}, fanout.ErrUnsuited
	}
	if err != nil {
		return nodeReply{}, fmt.Errorf("%w: %s: %v", fanout.ErrNodeFailed, addr, err)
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

func (n *Node) handleRead(ctx context.Context, body []byte) ([]byte, error) {
	return n.handle(ctx, body, func(ctx context.Context, body []byte) ([]byte, error) { return n.read(ctx, body, leaf.DecodeRequest) })
}

func (n *Node) handleStaged(ctx context.Context, body []byte) ([]byte, error) {
	return n.handle(ctx, body, func(ctx context.Context, body []byte) ([]byte, error) { return n.read(ctx, body, leaf.DecodeStaged) })
}

// handle serves a call from another node, and gives its error the form that finalErrorOf reads.
func (n *Node) handle(ctx context.Context, body []byte, serve func(context.Context, []byte) ([]byte, error)) (reply []byte, err error) {
	err = guard.Run(func() error {
		reply, err = serve(ctx, body)
		return err
	})
	if err == nil || ctx.Err() != nil {
		return reply, errors.Join(err, ctx.Err())
	}
	if rpc.CodeOf(err) >= codeOtherDialect {
		return nil, err
	}
	if isOutOfMemory(err) {
		return nil, rpc.Errorf(codeOutOfMemory, "%v", err)
	}
	if errors.Is(err, leaf.ErrSamplesApart) {
		return nil, rpc.Errorf(codeSamplesApart, "%v", err)
	}
	f := n.classify(err)
	if i := slices.Index(finalCodes, f.Code); i >= 0 {
		return nil, rpc.Errorf(rpc.CodeUser+rpc.Code(i), "%s", f.Message)
	}
	return nil, err
}

func (n *Node) read(ctx context.Context, body []byte, decode func([]byte) (*leaf.Request, error)) ([]byte, error) {
	ctx, cancel := context.WithCancel(countingPlans(ctx)) // which returns the plan's memory
	defer cancel()
	req, err := decode(body)
	if err != nil {
		return nil, err
	}
	if req.Op == leaf.Mention {
		return nil, n.standBy(ctx, req)
	}
	// Of many coordinators, each may see a query only once.
	text := textKeyOf(req.Dataset.Tenant, cmp.Or(req.SQL, req.Fragment.Code))
	req.Priority = max(req.Priority, n.answered.priority(text))
	ctx = admit.WithPriority(ctx, req.Priority)
	if err := n.declineIfCordoned(); err != nil && !n.leaf.HoldsFor(req) {
		return nil, err
	}
	if req.OtherDialect && req.NeedsPartial() {
		return nil, errOtherDialect
	}
	n.reads.Begin()
	defer n.reads.End()
	var plan *sql.Plan
	if req.Op == leaf.Scan {
		plan, err = n.plan(ctx, req)
		if err != nil {
			return nil, err
		}
		plan = req.Instalment.Narrow(plan)
	}
	var encoded []byte
	err = n.attempt(ctx, *req, plan, func(e *execution) error {
		encoded, err = e.replyTo(ctx, req)
		return err
	})
	if stage := req.Instalment.Stage; err == nil && (stage == leaf.NoInstalments || stage == leaf.Whole) {
		n.answered.note(text)
	}
	return encoded, err
}

func (e *execution) replyTo(ctx context.Context, req *leaf.Request) ([]byte, error) {
	reply, err := e.serve(ctx, req)
	if err != nil {
		return nil, err
	}
	var slabs []byte
	if req.Instalment.Stage != leaf.NoInstalments {
		slabs = scan.AppendSlabs(nil, reply.Slabs)
	}
	if req.Instalment.Stage == leaf.Sizing { // It has no result to encode, and a new query's turn comes only after all that repeat.
		return reply.Append(slabs, e.plan, req.Ask)
	}
	slot := e.cpu.Slot()
	if err := slot.Acquire(ctx); err != nil {
		return nil, err
	}
	defer slot.Release()
	if req.Finish && reply.IsWhole() {
		// Given the partial result, the coordinator will find it unproven too.
		if err := e.finish(slot.Polite(ctx), reply); err != nil && unprovenOf(err) == nil {
			return nil, err
		}
	}
	if reply.Partial != nil && req.OtherDialect {
		return nil, errOtherDialect
	}
	if reply.Partial != nil {
		reply.Partial.Spread = func(n int, work func(int)) { e.cpu.Spread(ctx, n, work) }
	}
	encoded, err := reply.Append(slabs, e.plan, req.Ask)
	if reply.Partial != nil {
		e.node.metrics.noteShortcuts(reply.Partial.Shortcuts())
		e.node.learn(req, reply.Partial.IDLookups())
	}
	if len(encoded) > rpc.MaxMessageBytes {
		return nil, budget.ErrTooLarge
	}
	return encoded, err
}

func (n *Node) ping(ctx context.Context, addr string) error {
	_, err := n.pool.Call(ctx, addr, methodPing)
	return cordonIn(err)
}

func (n *Node) handlePing(context.Context, []byte) ([]byte, error) {
	return nil, cmp.Or(n.declineIfCordoned(), n.Ready())
}

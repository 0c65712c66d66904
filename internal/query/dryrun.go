package query

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/rpc"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// A delete's dry run comes to an ingest node, which checks the condition and has a
// query node count. Such calls are rare, so their messages are JSON.
const methodDryRun = "query.dryrun.1"

// pingPatience is how long a query node may be silent before another is pinged too.
const pingPatience = time.Second

// DryRun asks how many events a delete would remove.
type DryRun struct {
	Tenant  Tenant
	Dataset string
	// Where has been checked to be a condition and nothing else, with Resolved as its names.
	Where    string
	Resolved map[string]string
	// Timeout is what is left of the caller's. DryRunner sets it.
	Timeout time.Duration
	// InDoubt counts only the matches that PostgreSQL may keep.
	InDoubt bool `json:",omitempty"`
	// Contested counts only the samples that outrank another value.
	Contested bool `json:",omitempty"`
	// Dialect is the one that the delete would be stored in.
	Dialect uint8 `json:",omitempty"`
}

func (d *DryRun) dialect() sql.Dialect { return cmp.Or(sql.Dialect(d.Dialect), sql.DialectTyped) }

// Matches is the reply to a DryRun.
type Matches struct {
	Matched   int64                                `json:"matched"`
	Positions map[logtypes.Shard]logtypes.Position `json:"positions"`
	Warnings  []string                             `json:"warnings"`
}

type dryRunReply struct {
	Matches Matches
	Fault   *apierr.Error
}

func (n *Node) handleDryRun(ctx context.Context, body []byte) ([]byte, error) {
	var d DryRun
	if err := json.Unmarshal(body, &d); err != nil {
		return nil, err
	}
	if d.InDoubt {
		resolved := map[string]string{sql.OnlyInDoubt: "true"}
		maps.Copy(resolved, d.Resolved)
		d.Resolved = resolved
	}
	answer, err := n.Query(ctx, d.Tenant, Request{
		SQL:     "SELECT count(*) FROM " + parse.QuoteName(d.Dataset) + " WHERE\n" + d.Where,
		Timeout: d.Timeout, NoResultCache: true, checked: &d,
	})
	if err != nil {
		return json.Marshal(dryRunReply{Fault: apierr.From(err)})
	}
	defer answer.Release()
	return json.Marshal(dryRunReply{Matches: Matches{answer.Rows[0][0].Int(), answer.Positions, append([]string{}, answer.Warnings...)}})
}

// DryRunner passes dry runs to query nodes. It is safe for concurrent use.
type DryRunner struct {
	pool    *rpc.Pool
	members atomic.Pointer[[]Member]
}

// NewDryRunner returns a client of the given query nodes.
func NewDryRunner(pool *rpc.Pool, members []Member) *DryRunner {
	r := &DryRunner{pool: pool}
	r.SetMembers(members)
	return r
}

// SetMembers replaces the query nodes.
func (r *DryRunner) SetMembers(members []Member) { r.members.Store(&members) }

// DryRun gives the count to the first query node that answers a ping, so that one which is paused does not use up ctx's time.
// A silent node is still awaited, since it may be the only one. The count fails early only if every node has failed.
func (r *DryRunner) DryRun(ctx context.Context, d DryRun) (Matches, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type pong struct {
		addr string
		err  error
	}
	members := *r.members.Load()
	unasked, pongs := rand.Perm(len(members)), make(chan pong, len(members))
	err := errors.New("the cluster has none")
	for failed := 0; failed < len(members) && ctx.Err() == nil; {
		if len(unasked) > 0 {
			go func(addr string) { pongs <- pong{addr, r.awaitPong(ctx, addr)} }(members[unasked[0]].Addr)
			unasked = unasked[1:]
		}
		select {
		case <-time.After(pingPatience):
		case p := <-pongs:
			var reply dryRunReply
			err = p.err
			if err == nil {
				reply, err = r.call(ctx, p.addr, d)
			}
			switch {
			case err != nil:
				failed++
			case reply.Fault != nil:
				return Matches{}, reply.Fault
			default:
				return reply.Matches, nil
			}
		}
	}
	return Matches{}, cmp.Or[error](context.Cause(ctx), apierr.New(apierr.Unavailable, "no query node could count the events: %v", err))
}

// awaitPong gives up on a node only if it is not running, or ctx ends.
func (r *DryRunner) awaitPong(ctx context.Context, addr string) error {
	for {
		_, err := r.pool.Call(ctx, addr, methodPing)
		if !errors.Is(err, rpc.ErrUnreachable) || errors.Is(err, syscall.ECONNREFUSED) || !beat.Sleep(ctx, pingPatience/4) {
			return err
		}
	}
}

func (r *DryRunner) call(ctx context.Context, addr string, d DryRun) (reply dryRunReply, err error) {
	if deadline, isSet := ctx.Deadline(); isSet {
		d.Timeout = max(time.Until(deadline), 1)
	}
	request, err := json.Marshal(d)
	if err != nil {
		return reply, err
	}
	body, err := r.pool.Call(ctx, addr, methodDryRun, request)
	if err == nil {
		err = json.Unmarshal(body, &reply)
	}
	return reply, err
}

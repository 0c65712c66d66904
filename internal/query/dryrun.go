package query

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/rpc"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// A delete's dry run comes to an ingest node, which checks the condition and has a
// query node count. Such calls are rare, so their messages are JSON.
const methodDryRun = "query.dryrun.1"

// pingTimeout is how long a query node has to show that it is alive.
const pingTimeout = time.Second

// DryRun asks how many events a delete would remove.
type DryRun struct {
	Tenant  Tenant
	Dataset string
	// Where has been checked to be a condition and nothing else, with Resolved as its names.
	Where    string
	Resolved map[string]string
	Timeout  time.Duration
	// InDoubt counts only the matches that PostgreSQL may keep.
	InDoubt bool `json:",omitempty"`
	// Contested counts only the samples that outrank another value. It needs cluster version 4.
	Contested bool `json:",omitempty"`
	// Dialect is the one that the delete would be stored in. c1638c7 sends none, and stores sql.DialectTyped.
	Dialect uint8 `json:",omitempty"`
}

func (d *DryRun) dialect() sql.Dialect { return cmp.Or(sql.Dialect(d.Dialect), sql.DialectTyped) }

// Matches is the reply to a DryRun.
type Matches struct {
	Matched   int64                                `json:"matched"`
	Positions map[logtypes.Shard]logtypes.Position `json:"positions"`
	// Warnings is never nil, because c1638c7 takes a reply without them for that of an earlier build.
	Warnings []string `json:"warnings"`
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

// DryRun tries the query nodes in turn, until one replies.
func (r *DryRunner) DryRun(ctx context.Context, d DryRun) (Matches, error) {
	request, err := json.Marshal(d)
	if err != nil {
		return Matches{}, err
	}
	members := *r.members.Load()
	err = errors.New("the cluster has none")
	for _, i := range rand.Perm(len(members)) {
		var reply dryRunReply
		reply, err = r.call(ctx, members[i].Addr, request, d.Timeout)
		if err != nil {
			continue
		}
		if reply.Fault != nil {
			return Matches{}, reply.Fault
		}
		return reply.Matches, nil
	}
	return Matches{}, apierr.New(apierr.Unavailable, "no query node could count the events: %v", err)
}

// call pings first, so that a node which is paused does not use up the whole timeout.
func (r *DryRunner) call(ctx context.Context, addr string, request []byte, timeout time.Duration) (reply dryRunReply, err error) {
	pinging, cancel := context.WithTimeout(ctx, pingTimeout)
	defer cancel()
	if _, err := r.pool.Call(pinging, addr, methodPing); err != nil {
		return reply, err
	}
	if timeout == 0 {
		timeout = DefaultTimeout
	}
	ctx, cancel = context.WithTimeout(ctx, min(timeout, MaxTimeout)+maxReadTimeout)
	defer cancel()
	body, err := r.pool.Call(ctx, addr, methodDryRun, request)
	if err == nil {
		err = json.Unmarshal(body, &reply)
	}
	return reply, err
}

// Package leaf reads shards on this node for whichever node coordinates a
// query, and defines the messages between the two.
package leaf

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/order"
	"github.com/lanternwatch/shardlog/internal/query/budget"
	"github.com/lanternwatch/shardlog/internal/query/cache"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/sched"
	"github.com/lanternwatch/shardlog/internal/replay"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// maxRenewals bounds how often one request moves on to newer snapshots.
const maxRenewals = 3

// Scanner turns snapshots into a partial result. How it avoids scanning events
// twice is its own affair, so long as the result is that of exactly those views.
type Scanner interface {
	Scan(ctx context.Context, job *scan.Job, views []scan.View) (scan.Result, error)
}

// Config is what a Leaf needs.
type Config struct {
	Layout  shard.Layout
	Log     log.Log
	Shards  *replay.Reader
	Cache   *cache.Cache
	Scanner Scanner
	// Assigned reports whether a shard is likely to be asked of this node again.
	Assigned func(order.Shard) bool
	Hurry    bool
}

// Leaf is safe for concurrent use.
type Leaf struct {
	cfg      Config
	logger   *slog.Logger
	complain rate.Sometimes

	rescans, unreadable atomic.Int64

	mu sync.Mutex
	// asked has the shards being followed, and when each was last asked for.
	asked map[order.Shard]time.Time
}

// New returns a leaf that follows no shard yet. The caller must Run it.
func New(cfg Config, logger *slog.Logger) *Leaf {
	return &Leaf{cfg: cfg, logger: logger, complain: rate.Sometimes{Interval: time.Second}, asked: map[order.Shard]time.Time{}}
}

// Rescans counts the scans that were begun again because of an unreadable block.
func (l *Leaf) Rescans() int64 { return l.rescans.Load() }

// Unreadable counts the shards that replies have listed as failed.
func (l *Leaf) Unreadable() int64 { return l.unreadable.Load() }

// Means are what a request is done with. Plan is needed only for a Scan.
type Means struct {
	Plan   *sql.Plan
	CPU    *sched.Job
	Memory *budget.Account
}

// visit is one call to Serve.
type visit struct {
	*Leaf
	req   *Request
	reply Reply
	held  []*replay.Snapshot
}

// Serve reads each of the request's shards from one snapshot, which covers all
// that was committed before the call, or else lists the shard as failed.
func (l *Leaf) Serve(ctx context.Context, req *Request, means Means) (*Reply, error) {
	v := &visit{Leaf: l, req: req}
	defer func() {
		for _, s := range v.held {
			s.Release()
		}
	}()
	views, err := v.snapshots(ctx, req.Shards)
	if home := v.reply.Home; req.IfWhole && home != nil && int(home.Span) != len(req.Shards) {
		return &Reply{Home: home}, err
	}
	if err == nil && req.Op == Scan {
		views, err = v.scan(ctx, views, means)
	}
	if err != nil {
		return nil, err
	}
	reply := v.reply
	reply.Read = make([]Reading, len(views))
	for i := range views {
		reply.Read[i] = Reading{views[i].Shard, views[i].Position, views[i].Expiry}
		if req.Op == Describe {
			reply.Contents.addBlocks(views[i].Blocks)
		}
		if req.Op == Describe || req.Op == Scan && means.Plan.Star {
			for _, f := range views[i].Fields {
				reply.Contents.addField(f.Name, f.Types)
			}
		}
	}
	return &reply, nil
}

// scan fills in the partial result, and returns the views that it is of.
func (v *visit) scan(ctx context.Context, views []scan.View, means Means) ([]scan.View, error) {
	job := &scan.Job{
		Dataset: v.req.Dataset, Plan: means.Plan, CPU: means.CPU, Memory: means.Memory,
		Patience: v.req.Patience, NoResultCache: v.req.NoResultCache,
	}
	// Each round ends the loop, fails a shard, or uses up a renewal.
	for round := 0; ; round++ {
		result, err := v.cfg.Scanner.Scan(ctx, job, views)
		if err != nil {
			return nil, err
		}
		if len(result.Failures) == 0 {
			v.reply.Partial, v.reply.Stats = result.Partial, result.Stats
			for _, name := range means.Plan.Named {
				v.reply.Known = append(v.reply.Known, fieldTypes(views, name))
			}
			return views, nil
		}
		v.rescans.Add(1)
		renewed, err := v.renew(ctx, result.Failures, round < maxRenewals)
		if err != nil {
			return nil, err
		}
		views = slices.DeleteFunc(views, func(w scan.View) bool { return result.Failures[w.Shard].Err != nil })
		views = append(views, renewed...)
	}
}

func fieldTypes(views []scan.View, name string) (types shard.Types) {
	for i := range views {
		types |= views[i].FieldTypes(name)
	}
	return types
}

// renew returns newer views of the shards whose missing block has since been
// replaced, and fails the others. A snapshot's blocks are collected only if this
// node's pin was evicted, as after a long pause.
func (v *visit) renew(ctx context.Context, failures map[order.Shard]scan.Failure, allowed bool) ([]scan.View, error) {
	var collected []order.Shard
	for s, f := range failures {
		if allowed && errors.Is(f.Err, blob.ErrNotFound) {
			collected = append(collected, s)
		} else {
			v.fail(s, f.Err)
		}
	}
	views, err := v.snapshots(ctx, collected)
	return slices.DeleteFunc(views, func(w scan.View) bool {
		f := failures[w.Shard]
		if w.Block(f.Block) == nil {
			return false
		}
		v.fail(w.Shard, f.Err)
		return true
	}), err
}

func (v *visit) fail(s order.Shard, why error) {
	v.reply.Failed = append(v.reply.Failed, s)
	v.unreadable.Add(1)
	v.complain.Do(func() { v.logger.Warn("cannot read a shard", "shard", s, "dataset", v.req.Dataset, "error", why) })
}

// Package leaf reads shards on this node for whichever node coordinates a
// query, and defines the messages between the two.
package leaf

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/admit/budget"
	"github.com/lanternwatch/shardlog/internal/admit/limit"
	"github.com/lanternwatch/shardlog/internal/admit/sched"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/memo"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/query/blockcache"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/replay"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// maxRenewals bounds how often one request moves on to newer snapshots.
const maxRenewals = 3

// Scanner turns snapshots into a partial result. How it avoids scanning events
// twice is its own affair, so long as the result is that of exactly those snapshots,
// or of the later ones that it returns.
type Scanner interface {
	Scan(ctx context.Context, job *scan.Job, snapshots []scan.Snapshot) (scan.Result, error)
	// MustScan reports whether Scan has nothing that would spare the job its rows.
	MustScan(ctx context.Context, job *scan.Job, snapshots []scan.Snapshot) bool
	// Expect is told of a job that has been done as a hedge is, but is likely to come again.
	Expect(job *scan.Job, snapshots []scan.Snapshot)
}

// Config is what a Leaf needs.
type Config struct {
	Layout  shard.Layout
	Log     log.Log
	Shards  *replay.Reader
	Cache   *blockcache.Cache
	Scanner Scanner
	// Assigned reports whether a shard is likely to be asked of this node again.
	Assigned func(logtypes.Shard) bool
	Hurry    bool
}

// Leaf is safe for concurrent use.
type Leaf struct {
	cfg      Config
	logger   *slog.Logger
	complain rate.Sometimes

	rescans, unreadable atomic.Int64
	wideTurns, polled   atomic.Int64
	holds               holds
	confirmed           *memo.Map[roundShard, logtypes.Position]
	confirmations       sync.Map // of *confirmations, by shard
	polls               *memo.Map[pollKey, *polls]
	wide                limit.Places

	mu sync.Mutex
	// asked has the shards being followed, and when each was last asked for.
	asked map[logtypes.Shard]time.Time
}

// New returns a leaf that follows no shard yet. The caller must Run it.
func New(cfg Config, logger *slog.Logger) *Leaf {
	return &Leaf{
		cfg: cfg, logger: logger, complain: rate.Sometimes{Interval: time.Second}, asked: map[logtypes.Shard]time.Time{},
		confirmed: memo.New[roundShard, logtypes.Position](maxConfirmed), wide: limit.NewPlaces(wideAttempts, widePlaceLasts),
		polls: memo.New[pollKey, *polls](maxPolled),
	}
}

// Rescans counts the scans that were begun again because of an unreadable block.
func (l *Leaf) Rescans() int64 { return l.rescans.Load() }

// WideTurns counts the shards that have taken turns, since their requests had many.
func (l *Leaf) WideTurns() int64 { return l.wideTurns.Load() }

// Polled counts the shards whose positions came from a poll.
func (l *Leaf) Polled() int64 { return l.polled.Load() }

// Unreadable counts the shards that replies have listed as failed.
func (l *Leaf) Unreadable() int64 { return l.unreadable.Load() }

// Resources are what a request is done with. Plan is needed only for a Scan.
type Resources struct {
	Plan     *sql.Plan
	CPU      *sched.Job
	Memory   *budget.Account
	Spreader scan.Spreader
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
func (l *Leaf) Serve(ctx context.Context, req *Request, resources Resources) (*Reply, error) {
	v := &visit{Leaf: l, req: req}
	defer v.release()
	snapshots, err := v.snapshots(ctx, req.Shards, req.Round)
	if home := v.reply.Home; req.IfWhole && home != nil && int(home.Span) != len(req.Shards) {
		return &Reply{Home: home}, err
	}
	switch {
	case err != nil || req.Op != Scan:
	case req.ListOnly:
		v.list(snapshots, resources.Plan)
	case req.Instalment.Stage == Sizing:
		if l.cfg.Scanner.MustScan(ctx, v.jobWith(resources), snapshots) {
			v.reply.Slabs = scan.SlabsOf(resources.Plan, snapshots)
		}
	default:
		snapshots, err = v.scan(ctx, snapshots, resources)
	}
	if err != nil {
		return nil, err
	}
	reply := v.reply
	reply.Read = make([]Reading, len(snapshots))
	for i := range snapshots {
		reply.Read[i] = readingOf(&snapshots[i])
		if req.Op == Describe {
			reply.Contents.addBlocks(snapshots[i].Blocks)
			if snapshots[i].FieldsTruncated {
				reply.Known = []shard.Types{shard.Unlisted}
			}
		} else {
			reply.Contents.Blocks += int64(len(snapshots[i].Blocks))
		}
		if req.Op == Describe || req.Op == Scan && resources.Plan.Star {
			for _, f := range snapshots[i].Fields {
				reply.Contents.addField(f.Name, f.Types)
			}
		}
	}
	return &reply, nil
}

func (v *visit) release() {
	for _, s := range v.held {
		s.Release()
	}
}

func readingOf(s *scan.Snapshot) Reading {
	return Reading{Shard: s.Shard, Position: s.Position, Expiry: s.Expiry, Generations: s.Generations()}
}

func (v *visit) jobWith(resources Resources) *scan.Job {
	return &scan.Job{
		Dataset: v.req.Dataset, Plan: resources.Plan, CPU: resources.CPU, Memory: resources.Memory,
		ReadTimeout: v.req.ReadTimeout, NoResultCache: v.req.NoResultCache, Spreader: resources.Spreader,
		Held: v.req.Hold.IsSet(), Hedge: v.req.Hedge || v.req.Instalment.Stage != NoInstalments,
		WarmOnly: v.req.WarmOnly, ForRule: v.req.Round != 0, OnlyContested: v.req.OnlyContested,
	}
}

// scan fills in the partial result, and returns the snapshots that it is of.
func (v *visit) scan(ctx context.Context, snapshots []scan.Snapshot, resources Resources) ([]scan.Snapshot, error) {
	job := v.jobWith(resources)
	if v.req.Instalment.Stage == Newest && v.req.Priority < admit.Begun {
		job.CPU.MarkBounded() // A first instalment passes the later ones of other panels.
	}
	// Each round ends the loop, fails a shard, or uses up a renewal.
	for round := 0; ; round++ {
		if err := v.checkSamples(snapshots); err != nil {
			return nil, err
		}
		result, err := v.cfg.Scanner.Scan(ctx, job, snapshots)
		if err != nil {
			return nil, err
		}
		if len(result.Failures) == 0 {
			v.reply.Partial, v.reply.Stats = result.Partial, result.Stats
			if result.Snapshots != nil {
				snapshots = result.Snapshots
			}
			// All that the reply says must be of the snapshots that were scanned.
			v.noteHome(snapshots)
			v.noteKnown(snapshots, resources.Plan)
			if v.req.Instalment.Stage == Whole && !v.req.Hedge {
				v.cfg.Scanner.Expect(job, snapshots)
			}
			return snapshots, nil
		}
		v.rescans.Add(1)
		renewed, err := v.renew(ctx, result.Failures, round < maxRenewals)
		if err != nil {
			return nil, err
		}
		snapshots = slices.DeleteFunc(snapshots, func(w scan.Snapshot) bool { return result.Failures[w.Shard].Err != nil })
		snapshots = append(snapshots, renewed...)
	}
}

// list fills in the blocks that a scan would read.
func (v *visit) list(snapshots []scan.Snapshot, plan *sql.Plan) {
	for _, s := range snapshots {
		s.Dataset = s.Excerpt(slices.Collect(s.BlocksBetween(plan.Range.Min, plan.Range.Max)))
		v.reply.Listed = append(v.reply.Listed, s)
	}
	v.noteKnown(snapshots, plan)
}

func (v *visit) noteKnown(snapshots []scan.Snapshot, plan *sql.Plan) {
	for _, name := range slices.Concat(plan.Named, plan.Deciding) {
		types := fieldTypes(snapshots, name)
		_, isDerived := sql.DerivedOf(name)
		for i := 0; i < len(snapshots) && !isDerived && types&HasMembers == 0; i++ {
			if snapshots[i].FieldsTruncated || snapshots[i].MemberTypes(name) != 0 {
				types |= HasMembers
			}
		}
		v.reply.Known = append(v.reply.Known, types)
	}
}

func fieldTypes(snapshots []scan.Snapshot, name string) (types shard.Types) {
	object, isObject := sql.DerivedOf(name)
	for i := range snapshots {
		if isObject {
			types |= snapshots[i].FieldTypes(object.Argument) | snapshots[i].MemberTypes(object.Argument)
			continue
		}
		types |= snapshots[i].FieldTypes(name)
	}
	if isObject {
		name = object.Argument
	}
	for i := 0; i < len(snapshots) && types == 0; i++ {
		if slices.ContainsFunc(snapshots[i].Fields, func(f shard.Field) bool { return strings.EqualFold(f.Name, name) }) {
			types = shard.Miscased
		}
	}
	return types
}

// renew returns newer snapshots of the shards whose missing block has since been
// replaced, and fails the others. A snapshot's blocks are collected only if this
// node's pin was evicted, as after a long pause.
func (v *visit) renew(ctx context.Context, failures map[logtypes.Shard]scan.Failure, allowed bool) ([]scan.Snapshot, error) {
	var collected []logtypes.Shard
	for s, f := range failures {
		if allowed && errors.Is(f.Err, blob.ErrNotFound) {
			collected = append(collected, s)
		} else {
			v.fail(s, f.Err)
		}
	}
	snapshots, err := v.snapshots(ctx, collected, 0)
	return slices.DeleteFunc(snapshots, func(w scan.Snapshot) bool {
		f := failures[w.Shard]
		if w.Block(f.Block) == nil {
			return false
		}
		v.fail(w.Shard, f.Err)
		return true
	}), err
}

func (v *visit) fail(s logtypes.Shard, why error) {
	v.reply.Failed = append(v.reply.Failed, s)
	v.unreadable.Add(1)
	v.complain.Do(func() { v.logger.Warn("cannot read a shard", "shard", s, "dataset", v.req.Dataset, "error", why) })
}

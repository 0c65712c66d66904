// Package balance evens out the load that hashing shares unevenly. It runs in every
// retention worker, which records its shards' loads in the control log and then
// moves shards off busy query nodes and compactors by another record.
// Query nodes record there how busy their hosts are, which corrects the loads.
//
// A move takes two steps. For a handover the new node ranks second and warms its
// caches, and only then does it rank first. Any worker can take either step. None
// of it decides what is true, and while the control log is down shards stay put.
package balance

import (
	"context"
	"log/slog"
	"maps"
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/place"
)

const period = 15 * time.Second

// calm is the most of the total load that may have changed in a period for shards
// to be moved. More than that, and other workers probably have news too.
const calm = 0.1

// Ingest nodes only ever follow the query nodes. By themselves they are better
// off with hashing, since the batches of the busiest shards are not gathered.
var roles = []cluster.Role{cluster.Query, cluster.Compactor}

type pace struct {
	period time.Duration
	// handover lets the new node see each query that comes once a minute, and work it out.
	handover time.Duration
	// convergence is how long the placement and the loads must have stood for the hosts'
	// readings to be of them.
	convergence time.Duration
	// floor is the load below which a node is no trouble, however idle the others are.
	floor place.Load
}

var (
	defaultPace = pace{period: period, handover: 75 * time.Second, convergence: busyPeriods * period, floor: 50_000}
	hurryPace   = pace{period: 2 * time.Second, handover: 4 * time.Second}
)

// Config is what a Balancer needs.
type Config struct {
	View  *control.View
	Admin *control.Admin
	// Work reads the counters of the shards that this worker speaks for.
	Work  func() map[logtypes.Shard]Work
	Hurry bool
}

// Balancer is one worker's part.
type Balancer struct {
	cfg    Config
	pace   pace
	logger *slog.Logger
	moved  prometheus.Counter

	meter meter
	// loads are those of the last period.
	loads place.Loads
	// steady is for how long they have been alike, and still for how long no shard has been moved.
	steady, still time.Duration
	version       logtypes.Position
	// moving has the handovers under way, and for how long this worker has known of each.
	moving map[move]time.Duration
}

type move struct {
	role  cluster.Role
	shard logtypes.Shard
	to    place.Seat
}

// New returns a balancer, which the caller must Run. The registerer may be nil.
func New(cfg Config, logger *slog.Logger, reg prometheus.Registerer) *Balancer {
	b := &Balancer{cfg: cfg, pace: defaultPace, still: defaultPace.convergence, logger: logger, moved: promauto.With(reg).NewCounter(prometheus.CounterOpts{
		Name: "shardlog_shards_moved_total", Help: "Moves of a shard off a busy node that this worker began.",
	})}
	if cfg.Hurry {
		b.pace = hurryPace
	}
	return b
}

// Run works until ctx ends.
func (b *Balancer) Run(ctx context.Context) error {
	for beat.Sleep(ctx, b.pace.period) {
		if err := b.step(ctx); err != nil && ctx.Err() == nil && !apierr.Is(err, apierr.Conflict) {
			b.logger.Warn("shards stay where they are for now", "error", err)
		}
	}
	return nil
}

func (b *Balancer) step(ctx context.Context) error {
	if b.cfg.View.Ready() != nil {
		return nil
	}
	p := b.cfg.View.Placement()
	if changes := b.meter.read(b.work(p), b.pace.period, p.Loads); len(changes) > 0 {
		if err := b.cfg.Admin.SetLoads(ctx, changes); err != nil {
			return err
		}
		if err := b.cfg.View.Sync(ctx); err != nil {
			return err
		}
		p = b.cfg.View.Placement()
	}
	moves, begun := b.plan(p, b.cfg.View.Busy())
	if len(moves) == 0 {
		return nil
	}
	err := b.cfg.Admin.MoveShards(ctx, p.Version, moves)
	if err == nil && begun > 0 {
		b.moved.Add(float64(begun))
		b.logger.Info("moving shards off busy nodes", "shards", begun)
	}
	return err
}

// work counts views where they are kept, unless compactors are placed by the same loads but apart from the query nodes.
func (b *Balancer) work(p control.Placement) map[logtypes.Shard]Work {
	work := b.cfg.Work()
	if _, leader := p.Table(cluster.Compactor); leader == cluster.Query {
		table, _ := p.Table(cluster.Query)
		grouping := place.NewGrouping(len(table.Nodes()), b.cfg.Hurry)
		for s, w := range work {
			work[s] = w.withViews(grouping)
		}
	}
	return work
}

// plan is called once a period. It ends the handovers that are due, or else begins new ones.
func (b *Balancer) plan(p control.Placement, busy map[string]control.Busy) (moves control.Moves, begun int) {
	b.steady += b.pace.period
	if !alike(b.loads, p.Loads) {
		b.steady = 0
	}
	b.still += b.pace.period
	if p.Version != b.version || len(b.moving) > 0 {
		b.still = 0
	}
	// A load is recorded two periods after it has changed.
	converged := b.steady > max(b.pace.convergence-3*b.pace.period, 0) && b.still >= b.pace.convergence
	moves, moving := control.Moves{}, map[move]time.Duration{}
	for _, role := range roles {
		table, leader := p.Table(role)
		if leader != role {
			continue
		}
		changes := place.Overrides{}
		for s, o := range table.Overrides() {
			if m := (move{role, s, o.Next}); table.Next(s) != nil && b.moving[m] < b.pace.handover {
				moving[m] = b.moving[m] + b.pace.period
			} else if arrived := table.Arrived(s); arrived != o {
				changes[s] = arrived
			}
		}
		if len(changes) == 0 && converged {
			strain := place.Strain{Loads: p.Loads, Floor: b.pace.floor}
			if role == cluster.Query {
				strain.Busy = shares(busy)
			}
			changes = table.Even(strain)
			begun += len(changes)
		}
		if len(changes) > 0 {
			moves[role] = changes
		}
	}
	b.loads, b.version, b.moving = p.Loads, p.Version, moving
	return moves, begun
}

// shares is nil if no host has given a reading.
func shares(busy map[string]control.Busy) map[string]float64 {
	if len(busy) == 0 {
		return nil
	}
	shares := make(map[string]float64, len(busy))
	for host, b := range busy {
		shares[host] = float64(max(b.Percent, 1)) / 100
	}
	return shares
}

func alike(before, now place.Loads) bool {
	var total, change float64
	either := place.Loads{}
	maps.Copy(either, before)
	maps.Copy(either, now)
	for s := range either {
		total += float64(now[s])
		change += math.Abs(float64(now[s]) - float64(before[s]))
	}
	return change <= calm*total
}

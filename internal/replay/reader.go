// Package replay follows shards. It pins a shard's log, loads a checkpoint,
// replays what follows, and hands out snapshots that are as fresh as a quorum
// says. After a gap or a digest that differs it starts again from a checkpoint.
package replay

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"github.com/lanternwatch/shardlog/internal/admit/limit"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// maxCalls bounds the shards that are starting, and those that are pinning.
const maxCalls = 256

// placeLasts is how long a call to a log counts against those bounds.
const placeLasts = time.Second

// Config is what a Reader needs.
type Config struct {
	Log    log.Log
	Blobs  blob.Store
	Layout shard.Layout
	// Name is the pin's owner. A node keeps it across restarts, so that it takes
	// over its old pins.
	Name string
	// Hurry moves pins several times a second instead of every few seconds.
	Hurry bool
	// Changed, if set, is called after records have changed a shard's catalog.
	// It must not block.
	Changed func(logtypes.Shard)
	// Applied, if set, is shown each effect of each record, with the catalog after that record. It sees none
	// that a checkpoint stood in for, and must not block or call the Reader.
	Applied func(logtypes.Shard, *shard.Catalog, shard.Effect)
	// HasLostDrop, if set, reports whether a rollback has undone the drop for which a shard purged a tenant.
	// That shard gives no snapshot for the tenant: what it lacks is missing, and not empty.
	HasLostDrop func(_ shard.TenantID, purged logtypes.Time) bool
	Logger      *slog.Logger
	Metrics     prometheus.Registerer
}

// Reader follows any number of shards. An idle one costs no goroutine.
type Reader struct {
	cfg              Config
	ctx              context.Context
	close            context.CancelFunc
	work             sync.WaitGroup
	starting         chan struct{}
	catchingUp       *semaphore.Weighted
	pulling, pinning limit.Places

	replayed    prometheus.Counter
	restarts    *prometheus.CounterVec
	loads       *prometheus.CounterVec
	lag         lag
	generations atomic.Uint64

	mu        sync.Mutex
	followers map[logtypes.Shard]*follower
	// pinsDue has the followers whose pins may need a record.
	pinsDue map[*follower]struct{}
}

// New returns a reader that follows nothing yet. Close it.
func New(cfg Config) *Reader {
	if cfg.Logger == nil {
		cfg.Logger = slog.New(slog.DiscardHandler)
	}
	metrics := promauto.With(cfg.Metrics)
	r := &Reader{
		cfg: cfg, starting: make(chan struct{}, maxCalls), catchingUp: semaphore.NewWeighted(maxCatchingUp),
		pulling: limit.NewPlaces(maxPulls, placeLasts), pinning: limit.NewPlaces(maxCalls, placeLasts),
		followers: map[logtypes.Shard]*follower{}, pinsDue: map[*follower]struct{}{},
		replayed: metrics.NewCounter(prometheus.CounterOpts{
			Name: "shardlog_replayed_records_total", Help: "Log records replayed."}),
		restarts: metrics.NewCounterVec(prometheus.CounterOpts{
			Name: "shardlog_replay_restarts_total", Help: "Shards started again from a checkpoint."}, []string{"reason"}),
		loads: metrics.NewCounterVec(prometheus.CounterOpts{
			Name: "shardlog_checkpoint_loads_total", Help: "Tries to load a shard's starting state."}, []string{"outcome"}),
	}
	for _, reason := range []string{"gap", "diverged", "behind"} {
		r.restarts.WithLabelValues(reason)
	}
	for _, outcome := range []string{"loaded", "unreadable", "from_log"} {
		r.loads.WithLabelValues(outcome)
	}
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "shardlog_followed_shards", Help: "Shards that this node replays."},
		func() float64 { return float64(len(r.Following())) })
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "shardlog_replay_lag_seconds", Help: "The longest wait for replay to reach a committed position, in the last 10 to 20 s."}, r.lag.seconds)
	r.ctx, r.close = context.WithCancel(context.Background())
	r.work.Go(r.movePins)
	return r
}

// Close stops following. Pins stay until the node returns or is evicted.
func (r *Reader) Close() {
	r.mu.Lock()
	r.close()
	followers := slices.Collect(maps.Values(r.followers))
	r.mu.Unlock()
	for _, f := range followers {
		f.end()
	}
	r.work.Wait()
}

// spawn runs work in the background, unless the reader is closed.
func (r *Reader) spawn(work func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ctx.Err() == nil {
		r.work.Go(work)
	}
}

// Follow starts following a shard, if the reader does not already.
func (r *Reader) Follow(s logtypes.Shard) { r.follower(s) }

func (r *Reader) follower(s logtypes.Shard) *follower {
	r.mu.Lock()
	f, known := r.followers[s]
	if !known {
		f = &follower{reader: r, shard: s}
		r.followers[s] = f
	}
	r.mu.Unlock()
	if !known {
		r.spawn(func() { f.start(0) })
	}
	return f
}

// Following lists the shards being followed.
func (r *Reader) Following() []logtypes.Shard {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Collect(maps.Keys(r.followers))
}

// InUse reports whether a snapshot of the shard is being read, apart from those that pin later blocks.
func (r *Reader) InUse(s logtypes.Shard) bool {
	r.mu.Lock()
	f := r.followers[s]
	r.mu.Unlock()
	if f == nil {
		return false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.ContainsFunc(f.holds, func(h *hold) bool { return !h.pinsLater })
}

// Drop stops following a shard and gives up its pin.
func (r *Reader) Drop(s logtypes.Shard) {
	r.mu.Lock()
	f := r.followers[s]
	delete(r.followers, s)
	r.mu.Unlock()
	if f != nil {
		f.end()
		r.notePin(f)
	}
}

// Snapshot is a dataset as it stood in one shard at one position.
type Snapshot struct {
	shard.Dataset
	Position logtypes.Position
	// Time is the stamp of the last record.
	Time logtypes.Time
	// Generation changes whenever the shard is loaded. Between two snapshots of one
	// generation, Config.Applied was shown every effect exactly once.
	Generation uint64
	from       *follower
	hold       *hold
	// siblings has those of the tenant's datasets that AtLeast was asked for, if the shard has heard of them.
	siblings map[string]shard.Dataset
}

// Sibling returns a snapshot, at the same position, of one of the siblings that
// AtLeast was given. It must be called before Release, and is released by itself.
func (s *Snapshot) Sibling(name string) *Snapshot {
	sibling, known := *s, false
	sibling.Dataset, known = s.siblings[name]
	if !known {
		sibling.Dataset = new(shard.Catalog).Dataset(shard.DatasetID{})
	}
	s.from.mu.Lock()
	defer s.from.mu.Unlock()
	s.from.holds = append(s.from.holds, s.hold) // once for each snapshot that shares it
	return &sibling
}

// Release lets the snapshot's blocks be collected. Call it exactly once. Until
// then they go only if the reader is evicted, and reading them is then an error.
func (s *Snapshot) Release() { s.from.release(s.hold) }

// Fresh returns a snapshot that covers every record committed before the call.
// So it is never behind one that any node returned before the call, either.
func (r *Reader) Fresh(ctx context.Context, s logtypes.Shard, id shard.DatasetID) (*Snapshot, error) {
	r.Follow(s)
	committed, err := r.cfg.Log.Committed(ctx, s)
	if err != nil {
		return nil, fmt.Errorf("shard %d: %w", s, err)
	}
	return r.AtLeast(ctx, s, id, committed)
}

// Poll is log.Log.Poll, within half of askTimeout so that Fresh has time for the rest.
func (r *Reader) Poll(ctx context.Context, shards []logtypes.Shard) []logtypes.Position {
	ctx, cancel := context.WithTimeout(ctx, askTimeout/2)
	defer cancel()
	return r.cfg.Log.Poll(ctx, shards)
}

// AtLeast returns a snapshot at or above a committed position. siblings name
// datasets of the same tenant that Snapshot.Sibling should have.
func (r *Reader) AtLeast(ctx context.Context, s logtypes.Shard, id shard.DatasetID, pos logtypes.Position, siblings ...string) (snap *Snapshot, err error) {
	var purged logtypes.Time
	err = r.await(ctx, s, pos, func(f *follower) {
		purged = f.catalog.PurgedAt(id.Tenant)
		snap = &Snapshot{Dataset: f.catalog.Dataset(id), Position: f.through, Time: f.catalog.Time, Generation: f.generation, from: f}
		snap.hold = &hold{position: f.through, taken: time.Now()}
		snap.hold.add(id, &snap.Dataset)
		for _, name := range siblings {
			if sibling := (shard.DatasetID{Tenant: id.Tenant, Name: name}); f.catalog.Has(sibling) {
				if snap.siblings == nil {
					snap.siblings = map[string]shard.Dataset{}
				}
				snap.siblings[name] = f.catalog.Dataset(sibling)
				snap.hold.add(sibling, new(snap.siblings[name]))
			}
		}
		f.holds = append(f.holds, snap.hold)
	})
	if err == nil && purged != 0 && r.cfg.HasLostDrop != nil && r.cfg.HasLostDrop(id.Tenant, purged) {
		snap.Release()
		return nil, fmt.Errorf("shard %d has purged the tenant, for a drop that an accepted loss has undone: 'shardlog recover' says what to do", s)
	}
	return snap, err
}

// Await returns once the shard has been replayed up to a committed position.
func (r *Reader) Await(ctx context.Context, s logtypes.Shard, pos logtypes.Position) error {
	return r.await(ctx, s, pos, func(*follower) {})
}

func (r *Reader) await(ctx context.Context, s logtypes.Shard, pos logtypes.Position, then func(*follower)) error {
	for r.ctx.Err() == nil {
		if err := r.follower(s).await(ctx, pos, then); !errors.Is(err, errEnded) {
			return err
		}
	}
	return errEnded
}

// Peek shows look a followed shard's catalog as it is, with no I/O, and reports
// whether there was one. look may keep the catalog's snapshots but not itself.
func (r *Reader) Peek(s logtypes.Shard, look func(*shard.Catalog)) bool {
	r.mu.Lock()
	f := r.followers[s]
	r.mu.Unlock()
	if f == nil {
		return false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.catalog != nil {
		look(f.catalog)
	}
	return f.catalog != nil
}

// Image is a catalog as it stood at a mark, found equal to the log's own.
type Image struct {
	At      logtypes.Position
	Records uint64
	Bytes   []byte
	Digest  shard.Digest
	unsound error
}

// Mark appends a mark, and returns the image at it or at a later one. It fails if the state is not fit to be a checkpoint.
func (r *Reader) Mark(ctx context.Context, s logtypes.Shard) (Image, error) {
	var image Image
	f := r.follower(s)
	f.capture(&image)
	marked, err := r.cfg.Log.Append(ctx, s, shard.Encode(&shard.Mark{}))
	if err == nil {
		err = r.Await(ctx, s, marked.Position)
	}
	f.capture(nil)
	if err == nil && image.At < marked.Position {
		err = fmt.Errorf("shard %d: replay started again beyond the mark", s)
	}
	if err == nil {
		err = image.unsound
	}
	return image, err
}

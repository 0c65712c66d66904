// Package worker shares shards among workers of one role that never talk to each
// other. Each shard has a first worker and some stand-bys, which all replay it.
// This decides only who works first: two on one shard waste work, nothing else.
package worker

import (
	"slices"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/place"
	"github.com/lanternwatch/shardlog/internal/replay"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// depth is how many workers follow each shard.
const depth = 3

// longestWait bounds the harm of a wait that was worked out from a wrong time.
const longestWait = 30 * time.Second

// Member is a worker. Its name is also that of its pins, and it needs no address.
type Member = place.Node

// Worker is one worker's view of its shards.
type Worker struct {
	// Reader follows the worker's shards.
	Reader *replay.Reader
	cfg    replay.Config
	// concerns picks the datasets of a View.
	concerns func(*shard.Dataset) bool

	// assigning keeps an older decision on a shard from being carried out after a newer one.
	assigning sync.Mutex

	mu       sync.Mutex
	table    *place.Table
	cordoned bool
	// due has the shards that need a look, and from when.
	due map[logtypes.Shard]time.Time
}

// New starts following the shards that fall to cfg.Name. Close the Reader. Its views
// have the datasets for which concerns holds: a shard keeps dropped ones too, and a view copies each.
func New(cfg replay.Config, members []Member, concerns func(*shard.Dataset) bool) *Worker {
	w := &Worker{concerns: concerns, table: place.NewTable(nil), due: map[logtypes.Shard]time.Time{}}
	cfg.Changed = func(s logtypes.Shard) { w.LookAgain(s, 0) }
	w.cfg, w.Reader = cfg, replay.New(cfg)
	w.SetMembers(members)
	return w
}

// Everything is the concern of a worker that needs all datasets in its views.
func Everything(*shard.Dataset) bool { return true }

// SetMembers shares the shards out anew.
func (w *Worker) SetMembers(members []Member) {
	w.mu.Lock()
	w.table = w.table.WithNodes(members)
	w.mu.Unlock()
	w.reassignAll()
}

func (w *Worker) reassignAll() {
	for s := range logtypes.Shard(w.cfg.Layout.Shards) {
		w.reassign(s)
	}
}

// SetOverrides moves some shards. It must not be called while SetMembers is.
func (w *Worker) SetOverrides(overrides place.Overrides) {
	w.mu.Lock()
	old := w.table.Overrides()
	w.table = w.table.WithOverrides(overrides)
	w.mu.Unlock()
	for s := range logtypes.Shard(w.cfg.Layout.Shards) {
		if old[s] != overrides[s] {
			w.reassign(s)
		}
	}
}

func (w *Worker) reassign(s logtypes.Shard) {
	w.assigning.Lock()
	defer w.assigning.Unlock()
	if _, mine := w.ahead(s); mine {
		w.Reader.Follow(s)
		w.LookAgain(s, 0)
	} else {
		w.Reader.Drop(s)
	}
}

func (w *Worker) ahead(s logtypes.Shard) (ahead []*place.Node, mine bool) {
	w.mu.Lock()
	table, cordoned := w.table, w.cordoned
	w.mu.Unlock()
	ranked := table.Rank(s)
	i := slices.IndexFunc(ranked, func(n *place.Node) bool { return n.Name == w.cfg.Name })
	if i < 0 || i >= depth || cordoned {
		return nil, false
	}
	return ranked[:i], true
}

// Place is how many workers rank above this one for a shard, dead or alive.
func (w *Worker) Place(s logtypes.Shard) (place int, mine bool) {
	ahead, mine := w.ahead(s)
	return len(ahead), mine
}

// Turn is how many live workers come before this one. The log tells who is
// alive: a worker that has stopped loses its pin.
func (w *Worker) Turn(s logtypes.Shard, pins []shard.Hold) (turn int) {
	ahead, _ := w.ahead(s)
	for _, n := range ahead {
		if slices.ContainsFunc(pins, func(h shard.Hold) bool { return h.Reader == n.Name }) {
			turn++
		}
	}
	return turn
}

// LookAgain makes a shard due after a wait, unless it is due sooner already.
func (w *Worker) LookAgain(s logtypes.Shard, wait time.Duration) {
	at := time.Now().Add(min(wait, longestWait))
	w.mu.Lock()
	defer w.mu.Unlock()
	if old, ok := w.due[s]; !ok || at.Before(old) {
		w.due[s] = at
	}
}

// View is a shard's state as it was at one moment.
type View struct {
	shard.Upkeep
	Shard    logtypes.Shard
	Datasets []Dataset
}

// Dataset is a named snapshot.
type Dataset struct {
	ID shard.DatasetID
	shard.Dataset
}

// View returns a shard's state, unless the shard is still starting.
func (w *Worker) View(s logtypes.Shard) (v View, ok bool) {
	ok = w.Reader.Peek(s, func(catalog *shard.Catalog) {
		v = View{Upkeep: catalog.Upkeep, Shard: s}
		ids := catalog.DatasetsWith(w.concerns)
		v.Datasets = make([]Dataset, len(ids))
		for i, id := range ids {
			v.Datasets[i] = Dataset{id, catalog.Dataset(id)}
		}
	})
	return v, ok
}

// Due returns the shards that have new records, or whose wait is over. Each
// comes once, so an idle shard costs nothing until LookAgain asks for it.
func (w *Worker) Due() (views []View) {
	var shards []logtypes.Shard
	now := time.Now()
	w.mu.Lock()
	for s, at := range w.due {
		if !at.After(now) {
			shards = append(shards, s)
			delete(w.due, s)
		}
	}
	w.mu.Unlock()
	for _, s := range shards {
		if v, ok := w.View(s); ok && v.Changed != 0 {
			views = append(views, v)
		}
	}
	return views
}

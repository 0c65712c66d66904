package scan

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/guard"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

const (
	// dictionaryOverhead is charged for each, which bounds how many there are.
	dictionaryOverhead = 4 << 10
	// Renewing a dictionary erases the values that no kept result has any more, and
	// makes room in one that is full. Each is looked at every renewalPeriod. One
	// whose renewal takes over renewalPatience is dropped, with its results. Hurrying
	// does not shorten that, or a busy node would lose results, and so get busier.
	renewalPeriod      = 30 * time.Minute
	hurryRenewalPeriod = 3 * time.Second
	renewalPatience    = 20 * time.Minute
	// erasureWatch is how long after a delete it is renewed every time: until the
	// last block with hidden rows has been rewritten, and its results have gone.
	erasureWatch = 25 * time.Hour
	// maxLife takes care of retention, and of deletes that this node did not see.
	maxLife = 6 * time.Hour
	// abandoned is longer than any repeating query's period.
	abandoned = 25 * time.Minute
	// weighEvery is how often all dictionaries are added up.
	weighEvery = 100 * time.Millisecond
)

type dictionaryKey struct {
	dataset shard.DatasetID
	field   string
}

type dictionary struct {
	*engine.Dictionary // the latest of its line
	made, used         time.Time
	// deleted is when the dataset last had a delete, as far as is known.
	deleted time.Time
	timer   *time.Timer
	// tended is set from when a renewal falls due until it has succeeded.
	tended bool
}

// dictionaries keeps a node's engine.Dictionary values within a budget. Losing
// one costs time and nothing else.
type dictionaries struct {
	budget int64
	period time.Duration
	logger *slog.Logger
	// renewing has a value while one is, which then takes up to twice its room.
	renewing        chan struct{}
	bytes           atomic.Int64
	renewed, failed atomic.Int64
	// open ends with close, which then waits for tending.
	open    context.Context
	stop    context.CancelFunc
	tending sync.WaitGroup

	mu      sync.Mutex
	all     map[dictionaryKey]*dictionary
	weighed time.Time
	full    bool
}

func newDictionaries(budget int64, hurry bool, logger *slog.Logger) *dictionaries {
	ds := &dictionaries{budget: budget, period: renewalPeriod, logger: logger, renewing: make(chan struct{}, 1), all: map[dictionaryKey]*dictionary{}}
	if ds.open, ds.stop = context.WithCancel(context.Background()); hurry {
		ds.period = hurryRenewalPeriod
	}
	return ds
}

// close drops all dictionaries for good, and waits for their renewals to stop.
func (ds *dictionaries) close() {
	ds.mu.Lock()
	ds.stop()
	for key := range ds.all {
		ds.drop(key)
	}
	ds.mu.Unlock()
	ds.tending.Wait()
}

// Share gives a plan the dataset's dictionaries.
func (s *Scanner) Share(id shard.DatasetID, plan *sql.Plan) *engine.Shared {
	shared := engine.Share(plan, func(field string) *engine.Dictionary {
		return s.dictionaries.get(dictionaryKey{id, field}, time.Now())
	})
	if s.hurry {
		return shared.Hurried()
	}
	return shared
}

// Dictionary returns a field's dictionary, if it has one now.
func (s *Scanner) Dictionary(id shard.DatasetID, field string) *engine.Dictionary {
	s.dictionaries.mu.Lock()
	defer s.dictionaries.mu.Unlock()
	if d := s.dictionaries.all[dictionaryKey{id, field}]; d != nil {
		return d.Dictionary
	}
	return nil
}

// get returns a field's dictionary, or nil if there is no room for one.
func (ds *dictionaries) get(key dictionaryKey, now time.Time) *engine.Dictionary {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	if now.Sub(ds.weighed) >= weighEvery {
		ds.weigh(now)
	}
	d := ds.all[key]
	if d == nil {
		if ds.full || ds.open.Err() != nil || int64(len(ds.all)+1)*dictionaryOverhead > ds.budget {
			return nil
		}
		// Many are made together, and should not fall due together.
		d = &dictionary{Dictionary: engine.NewDictionary(ds.budget / 3), made: now}
		d.timer = time.AfterFunc(ds.period/2+rand.N(ds.period/2), func() { ds.tend(key, d) })
		ds.all[key] = d
	}
	d.used = now
	return d.Dictionary
}

// tend renews a dictionary if it is due, or drops it.
func (ds *dictionaries) tend(key dictionaryKey, d *dictionary) {
	if !ds.due(key, d, time.Now()) {
		return
	}
	defer ds.tending.Done()
	ctx, cancel := context.WithTimeout(ds.open, renewalPatience)
	defer cancel()
	// Whatever the renewal is doing then, it must not put off the erasure.
	late := context.AfterFunc(ctx, func() { ds.abandon(key, d) })
	select {
	case ds.renewing <- struct{}{}:
		defer func() { <-ds.renewing }()
	case <-ctx.Done():
		return
	}
	err := guard.Run(func() error { return ds.renew(ctx, key, d) })
	if bug, ok := errors.AsType[*guard.Panic](err); ok {
		ds.logger.Error("renewing a dictionary panicked", "error", bug, "stack", string(bug.Stack))
	} else if ds.open.Err() != nil {
		return
	} else if err != nil {
		ds.logger.Warn("a dictionary was dropped, and the results that used it will be made again", "tenant", key.dataset.Tenant, "error", err)
	} else if late() {
		ds.renewed.Add(1)
		ds.mu.Lock()
		defer ds.mu.Unlock()
		d.tended = false
	}
}

// due reports whether to renew a dictionary now, and if so adds to ds.tending.
func (ds *dictionaries) due(key dictionaryKey, d *dictionary, now time.Time) bool {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	if ds.weigh(now); ds.all[key] != d {
		return false
	}
	due := now.Sub(d.deleted) < erasureWatch || now.Sub(d.made) > maxLife || d.Closed() && !ds.full
	if due && now.Sub(d.used) > abandoned {
		ds.drop(key)
		return false
	}
	d.timer.Reset(ds.period)
	if !due || d.tended {
		return false
	}
	d.tended = true
	ds.tending.Add(1)
	return true
}

func (ds *dictionaries) renew(ctx context.Context, key dictionaryKey, d *dictionary) error {
	ds.mu.Lock()
	if ds.all[key] != d {
		ds.mu.Unlock()
		return nil
	}
	next := d.Renew()
	d.Dictionary, d.made = next, time.Now()
	ds.mu.Unlock()
	dictionaryOf := func(field string) *engine.Dictionary {
		ds.mu.Lock()
		defer ds.mu.Unlock()
		if other := ds.all[dictionaryKey{key.dataset, field}]; other != nil {
			return other.Dictionary
		}
		return nil
	}
	// It takes half of one processor at most.
	rested := time.Now()
	return next.Carry(ctx, dictionaryOf, func() {
		if worked := time.Since(rested); worked > time.Millisecond {
			time.Sleep(min(worked, ds.period/100))
			rested = time.Now()
		}
	})
}

func (ds *dictionaries) abandon(key dictionaryKey, d *dictionary) {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	if ds.all[key] == d {
		ds.drop(key)
		ds.failed.Add(1)
	}
}

// drop needs ds.mu.
func (ds *dictionaries) drop(key dictionaryKey) {
	d := ds.all[key]
	d.Close()
	d.timer.Stop()
	delete(ds.all, key)
	ds.bytes.Store(max(ds.bytes.Load()-d.Size()-dictionaryOverhead, 0))
}

// deleted has the dataset's dictionaries renewed from now on, or if all of it has gone, dropped.
func (ds *dictionaries) deleted(id shard.DatasetID, now time.Time, all bool) {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	for key, d := range ds.all {
		if key.dataset == id {
			if d.deleted = now; all {
				ds.drop(key)
			}
		}
	}
}

// weigh brings the dictionaries within the budget. Idle ones go first. If all are
// in use, dropping one would only have it built again, so they stop growing: first
// the large ones of tenants that have more than an equal share.
func (ds *dictionaries) weigh(now time.Time) {
	const idle, forgotten, small = 3 * time.Minute, time.Hour, 1 << 20
	var total int64
	for _, d := range ds.all {
		total += d.Size() + dictionaryOverhead
	}
	shares := map[shard.TenantID]int64{}
	for key, d := range ds.all {
		if unused := now.Sub(d.used); unused > forgotten || unused > idle && total > ds.budget*3/4 {
			total -= d.Size() + dictionaryOverhead
			ds.drop(key)
		} else if total > ds.budget*7/8 {
			shares[key.dataset.Tenant] += d.Size()
		}
	}
	ds.bytes.Store(total)
	ds.weighed, ds.full = now, total > ds.budget
	if total <= ds.budget*7/8 {
		return
	}
	for key, d := range ds.all {
		greedy := shares[key.dataset.Tenant]*int64(len(shares)) > ds.budget
		if !d.Closed() && (d.Size() > small && (greedy || ds.full) || total > ds.budget*9/8) {
			d.Close()
		}
	}
}

package scan

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

const (
	// dictionaryOverhead is charged for each, which bounds how many there are.
	dictionaryOverhead = 4 << 10
	// A value can't be taken out of a dictionary. So one is compacted: an empty one takes its
	// place, and views move to that with just the values that they still have. It also makes
	// room in one that is full. Each is looked at every compactionPeriod.
	compactionPeriod      = 30 * time.Minute
	hurryCompactionPeriod = 3 * time.Second
	// erasureWatch is how long after a delete it is compacted every time. Until its views are
	// repaired, a deleted value may get into the new one too.
	erasureWatch = 65 * time.Minute
	// maxLife takes care of retention, and of deletes that this node did not see.
	maxLife = 6 * time.Hour
	// weighEvery is how often all dictionaries are added up.
	weighEvery = 100 * time.Millisecond
)

type dictionaryKey struct {
	dataset shard.DatasetID
	field   string
}

type dictionary struct {
	*engine.Dictionary
	made, used time.Time
	// deleted is when the dataset last had a delete, as far as is known.
	deleted time.Time
	timer   *time.Timer
}

// dictionaries keeps a node's engine.Dictionary values within a budget. Losing
// one costs time and nothing else.
type dictionaries struct {
	budget      int64
	period      time.Duration
	allowance   engine.DictionaryAllowance
	compactions atomic.Int64

	mu      sync.Mutex
	all     map[dictionaryKey]*dictionary
	weighed time.Time
	full    bool
	closed  bool
}

func newDictionaries(budget int64, hurry bool) *dictionaries {
	ds := &dictionaries{budget: budget, period: compactionPeriod, all: map[dictionaryKey]*dictionary{}}
	ds.allowance.Limit = budget * 9 / 8
	if hurry {
		ds.period = hurryCompactionPeriod
	}
	return ds
}

// close drops all dictionaries for good.
func (ds *dictionaries) close() {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	ds.closed = true
	for key := range ds.all {
		ds.drop(key)
	}
}

// Share gives a plan the dataset's dictionaries.
func (s *Scanner) Share(id shard.DatasetID, plan *sql.Plan) *engine.Shared {
	s.noteFiltered(id, plan.Filter)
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
		if ds.full || ds.closed || int64(len(ds.all)+1)*dictionaryOverhead > ds.budget {
			return nil
		}
		// Many are made together, and should not fall due together.
		d = &dictionary{Dictionary: ds.allowance.NewDictionary(ds.budget / 3), made: now}
		d.timer = time.AfterFunc(ds.period/2+rand.N(ds.period/2), func() { ds.tend(key, d) })
		ds.all[key] = d
	}
	d.used = now
	return d.Dictionary
}

// tend compacts a dictionary if that is due.
func (ds *dictionaries) tend(key dictionaryKey, d *dictionary) {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	now := time.Now()
	ds.weigh(now)
	if ds.all[key] != d {
		return
	}
	if now.Sub(d.deleted) < erasureWatch || now.Sub(d.made) > maxLife || d.Closed() && !ds.full {
		d.Close()
		d.Dictionary, d.made = ds.allowance.NewDictionary(ds.budget/3), now
		ds.compactions.Add(1)
	}
	d.timer.Reset(ds.period)
}

// drop needs ds.mu.
func (ds *dictionaries) drop(key dictionaryKey) {
	d := ds.all[key]
	d.Close()
	d.timer.Stop()
	delete(ds.all, key)
	ds.allowance.Used.Store(max(ds.allowance.Used.Load()-d.Size()-dictionaryOverhead, 0))
}

// deleted has the dataset's dictionaries compacted from now on, or if all of it has gone, dropped.
func (ds *dictionaries) deleted(id shard.DatasetID, now time.Time, all bool) {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	for key, d := range ds.all {
		if key.dataset == id {
			d.deleted = now
			if all {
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
	ds.allowance.Used.Store(total)
	ds.weighed, ds.full = now, total > ds.budget
	if total <= ds.budget*7/8 {
		return
	}
	for key, d := range ds.all {
		greedy := shares[key.dataset.Tenant]*int64(len(shares)) > ds.budget
		if !d.Closed() && (d.Size() > small && (greedy || ds.full) || total > ds.allowance.Limit) {
			d.Close()
		}
	}
}

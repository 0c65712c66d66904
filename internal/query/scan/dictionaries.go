package scan

import (
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

const (
	// dictionaryOverhead is charged for each, which bounds how many there are.
	dictionaryOverhead = 4 << 10
	// closedLife is how long a full dictionary is kept. A new one can take the
	// values that are current, but makes the results cached under the old useless.
	closedLife = 30 * time.Minute
	// A value cannot be taken out of a dictionary, so the values of deleted events
	// are erased by dropping it: after erasureWait, which lets deletes share the cost
	// of building it and its results again. None outlives maxLife, which takes care of
	// retention, and of deletes that this node did not see.
	erasureWait      = time.Hour
	hurryErasureWait = 5 * time.Second
	maxLife          = 24 * time.Hour
	// weighEvery is how often all dictionaries are added up.
	weighEvery = 100 * time.Millisecond
)

type dictionaryKey struct {
	dataset shard.DatasetID
	field   string
}

type dictionary struct {
	*engine.Dictionary
	made, used, ends time.Time
	timer            *time.Timer // drops it at ends
}

// dictionaries keeps a node's engine.Dictionary values within a budget. Losing
// one costs time and nothing else.
type dictionaries struct {
	budget int64

	mu      sync.Mutex
	all     map[dictionaryKey]*dictionary
	weighed time.Time
	full    bool
}

func newDictionaries(budget int64) *dictionaries {
	return &dictionaries{budget: budget, all: map[dictionaryKey]*dictionary{}}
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
	if d == nil && (ds.full || int64(len(ds.all)+1)*dictionaryOverhead > ds.budget) {
		return nil
	}
	if d == nil || d.Closed() && now.Sub(d.made) > closedLife && !ds.full {
		ds.drop(key)
		made := &dictionary{Dictionary: engine.NewDictionary(ds.budget / 3), made: now, ends: now.Add(maxLife)}
		made.timer = time.AfterFunc(maxLife, func() {
			ds.mu.Lock()
			defer ds.mu.Unlock()
			if ds.all[key] == made {
				ds.drop(key)
			}
		})
		d, ds.all[key] = made, made
	}
	d.used = now
	return d.Dictionary
}

// drop needs ds.mu.
func (ds *dictionaries) drop(key dictionaryKey) {
	if d := ds.all[key]; d != nil {
		d.Close()
		d.timer.Stop()
		delete(ds.all, key)
	}
}

// erase has the dataset's dictionaries dropped within a wait.
func (ds *dictionaries) erase(id shard.DatasetID, now time.Time, wait time.Duration) {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	for key, d := range ds.all {
		if key.dataset == id && now.Add(wait).Before(d.ends) {
			d.ends = now.Add(wait)
			d.timer.Reset(wait)
		}
	}
}

// weigh brings the dictionaries within the budget. Idle ones go first. If all
// are in use, dropping one would only have it built again, so they stop growing.
func (ds *dictionaries) weigh(now time.Time) {
	const idle, abandoned, small = 3 * time.Minute, time.Hour, 1 << 20
	var total int64
	for _, d := range ds.all {
		total += d.Size() + dictionaryOverhead
	}
	for key, d := range ds.all {
		if unused := now.Sub(d.used); unused > abandoned || unused > idle && total > ds.budget*3/4 {
			total -= d.Size() + dictionaryOverhead
			ds.drop(key)
		}
	}
	ds.weighed, ds.full = now, total > ds.budget
	for _, d := range ds.all {
		if ds.full && (d.Size() > small || total > ds.budget*5/4) && !d.Closed() {
			d.Close()
		}
	}
}

package scan

import (
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const (
	// dictionaryOverhead is charged for each, which bounds how many there are.
	dictionaryOverhead = 4 << 10
	// closedLife is how long a full dictionary is kept. A new one can take the
	// values that are current, but makes the results cached under the old useless.
	closedLife = 30 * time.Minute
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
		d = &dictionary{Dictionary: engine.NewDictionary(ds.budget / 3), made: now}
		ds.all[key] = d
	}
	d.used = now
	return d.Dictionary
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
			d.Close()
			delete(ds.all, key)
		}
	}
	ds.weighed, ds.full = now, total > ds.budget
	for _, d := range ds.all {
		if ds.full && (d.Size() > small || total > ds.budget*5/4) && !d.Closed() {
			d.Close()
		}
	}
}

package balance

import (
	"math"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/place"
)

const (
	// recordEvents is how many events cost what a record does, with its block,
	// its batches and the queries that meet them.
	recordEvents = 500
	// A load is recorded anew once it is off by driftShare, and by at least driftEvents.
	// Every node reads each such record, so a steady shard must make none.
	driftShare, driftEvents = 0.12, 1000
)

// Work is a shard's counters, as of its record at At.
type Work struct {
	Events, Records uint64
	At              logtypes.Time
	// Wide has the part of Events that is of each dataset with several shards.
	Wide []Part
}

// Part is one shard's part of a dataset, whose batches go evenly to Span shards. This one comes Offset after the first.
type Part struct {
	Events       uint64
	Offset, Span uint32
}

// About one part in viewShare of what an event costs a host goes on views.
const viewShare = 4

// withViews moves the cost of views to the first shard of each group, whose query node keeps them for
// all of it. When a dataset's width changes the count jumps, which is ignored like any brief burst.
func (w Work) withViews(grouping place.Grouping) Work {
	for _, p := range w.Wide {
		if p.Offset >= p.Span {
			continue // It takes no more events.
		}
		w.Events -= p.Events / viewShare
		if first, shards := grouping.Of(p.Offset); first == p.Offset {
			w.Events += p.Events / viewShare * uint64(min(shards, p.Span-p.Offset))
		}
	}
	return w
}

// meter turns readings into loads.
type meter struct {
	last  map[logtypes.Shard]Work
	rates map[logtypes.Shard]float64 // up to last
}

// read takes the readings after a period, and returns the loads that were off from
// those recorded in it and in the one before. So a brief burst moves nothing.
func (m *meter) read(work map[logtypes.Shard]Work, period time.Duration, recorded place.Loads) place.Loads {
	changes, rates := place.Loads{}, make(map[logtypes.Shard]float64, len(work))
	for s, w := range work {
		last, ok := m.last[s]
		if !ok || w.Events < last.Events || w.Records < last.Records {
			continue // new here, or a dataset has gone
		}
		// By the log's clock, a replay that is catching up does not look like a surge.
		seconds := max(time.Duration(w.At-last.At), period*9/10).Seconds()
		rates[s] = float64(w.Events-last.Events+recordEvents*(w.Records-last.Records)) / seconds
		before, ok := m.rates[s]
		if !ok {
			continue
		}
		was := float64(recorded[s])
		nearest := min(max(was, min(before, rates[s])), max(before, rates[s]), math.MaxUint32)
		if math.Abs(nearest-was) >= max(driftShare*was, driftEvents) {
			changes[s] = place.Load(nearest)
		}
	}
	m.last, m.rates = work, rates
	return changes
}

package plan

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/order"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const start = order.Time(1_800_000_000 * time.Second)

// model runs a policy on blocks that are only times, each standing for weight rows.
type model struct {
	shard.Dataset
	times           map[shard.BlockID][]int64
	weight          int
	last            shard.BlockID
	rows, rewritten int
}

func (m *model) add(times []int64, level Level, now order.Time) {
	m.last++
	m.times[m.last] = times
	m.Blocks = append(m.Blocks, &shard.Block{ID: m.last, Added: now, Upload: shard.Upload{
		Rows: uint32(len(times) * m.weight), MinTime: order.Time(slices.Min(times)), MaxTime: order.Time(slices.Max(times)), Level: uint8(level),
	}})
}

func (m *model) compact(now order.Time) {
	for _, j := range Default.Jobs(&m.Dataset, now, func(shard.BlockID) bool { return false }) {
		if j.Due > now {
			continue
		}
		var times, cuts []int64
		for _, b := range j.Inputs {
			times = append(times, m.times[b.ID]...)
			delete(m.times, b.ID)
		}
		m.Blocks = slices.DeleteFunc(slices.Clone(m.Blocks), func(b *shard.Block) bool { return m.times[b.ID] == nil })
		if slices.Sort(times); j.Kind == Fresh {
			cuts = Cuts(times)
		}
		m.rewritten += len(times)
		for _, cut := range append(cuts, 1<<63-1) {
			if n := sort.Search(len(times), func(i int) bool { return times[i] >= cut }); n > 0 {
				m.add(times[:n], j.LevelOf(cuts, order.Time(times[0])), now)
				times = times[n:]
			}
		}
	}
}

func lateness(rng *rand.Rand) time.Duration {
	switch p := rng.Float64(); {
	case p < 0.001:
		return time.Duration(rng.Int64N(int64(5 * day)))
	case p < 0.021:
		return time.Duration(rng.Int64N(int64(20 * time.Minute)))
	case p < 0.0212:
		return -time.Duration(rng.Int64N(int64(time.Hour)))
	}
	return time.Duration(rng.Int64N(int64(time.Second)))
}

func TestSustainedIngestStaysLevel(t *testing.T) {
	for _, rate := range []int{50, 3000, 15_000, 100_000} {
		t.Run(fmt.Sprint(rate, " a second"), func(t *testing.T) {
			t.Parallel()
			const perSecond = 50
			rng := rand.New(rand.NewPCG(1, uint64(rate)))
			m := &model{times: map[shard.BlockID][]int64{}, weight: rate / perSecond}
			small, stretched := 0, 0
			for now := start; now < start.Add(3*time.Hour); now = now.Add(time.Second) {
				times := make([]int64, perSecond)
				for i := range times {
					times[i] = int64(now.Add(-lateness(rng)))
				}
				m.add(times, 0, now)
				m.rows += len(times)
				m.compact(now)
				small = max(small, len(slices.DeleteFunc(slices.Clone(m.Blocks), func(b *shard.Block) bool { return b.Rows >= KeepRows })))
			}
			for _, b := range m.Blocks {
				if b.Level != 0 && time.Duration(b.MaxTime-b.MinTime) > 2*time.Hour {
					stretched += int(b.Rows) / m.weight
				}
			}
			rewrites := float64(m.rewritten) / float64(m.rows)
			t.Logf("%.2f rewrites a row, at most %d small blocks, %d blocks at the end", rewrites, small, len(m.Blocks))
			if rewrites > 3 || small > 120 || stretched > m.rows/30 {
				t.Errorf("%d of %d rows are in stretched blocks", stretched, m.rows)
			}
		})
	}
}

func TestHistoryIsNotTakenForLate(t *testing.T) {
	rng := rand.New(rand.NewPCG(2, 2))
	times := make([]int64, 10_000)
	for i := range times {
		times[i] = int64(start) - rng.Int64N(int64(14*day))
	}
	slices.Sort(times)
	if cuts := Cuts(times); cuts[1] > times[0] || cuts[2] <= times[len(times)-1] {
		t.Errorf("cuts %v part times from %d to %d", cuts, times[0], times[len(times)-1])
	}
}

func TestHiddenRowsAreErasedInBoundedTime(t *testing.T) {
	big := &shard.Block{ID: 1, Stamp: 5, Added: start, Upload: shard.Upload{
		Rows: MaxRows, MinTime: start.Add(-time.Hour), MaxTime: start.Add(9 * day), Level: uint8(levelOf(Main, 2)),
	}}
	expired := shard.Dataset{Expiry: shard.Expiry{Position: 6, Before: start}}
	lengthened := expired
	expired.Settings.Retention, lengthened.Settings.Retention = time.Minute, 365*day
	for name, d := range map[string]shard.Dataset{
		"deleted": {Deletes: []shard.Predicate{{Position: 6, Time: start}}}, "expired": expired, "lengthened": lengthened,
	} {
		d.Blocks = []*shard.Block{big}
		now := start.Add(max(Default.Erase, Default.EraseExpired))
		if jobs := Default.Jobs(&d, now, func(shard.BlockID) bool { return false }); len(jobs) != 1 || jobs[0].Kind != Erase || jobs[0].Due > now {
			t.Errorf("%s: %+v", name, jobs)
		}
	}
}

func TestALongHistoryGathersDeletesForUpToADay(t *testing.T) {
	d := shard.Dataset{Deletes: []shard.Predicate{{Position: 6, Time: start}}}
	for id := range shard.BlockID(50_000) {
		d.Blocks = append(d.Blocks, &shard.Block{ID: id, Stamp: 5, Upload: shard.Upload{Rows: MaxRows, Level: uint8(levelOf(Main, 2))}})
	}
	for wait, want := range map[time.Duration]int{day - time.Second: 0, day: maxErasures} {
		if jobs := Default.Jobs(&d, start.Add(wait), func(shard.BlockID) bool { return false }); len(jobs[0].Inputs) != want {
			t.Errorf("after %v, %d blocks are due", wait, len(jobs[0].Inputs))
		}
	}
}

func TestCutsHoldAtTheEndOfTime(t *testing.T) {
	last := time.Date(2262, 1, 1, 0, 0, 0, -1, time.UTC).UnixNano()
	if cuts := Cuts([]int64{0, last}); !slices.IsSorted(cuts) {
		t.Errorf("overflow: %v", cuts)
	}
}

func TestAPassIsSpreadOutAndEndsInTime(t *testing.T) {
	const blocks = 1000
	rng, d := rand.New(rand.NewPCG(3, 3)), shard.Dataset{Deletes: []shard.Predicate{{Position: 6, Time: start}}}
	for id := range shard.BlockID(blocks) {
		b := &shard.Block{ID: id, Stamp: 5, Upload: shard.Upload{Rows: MaxRows, Level: uint8(levelOf(Main, 2))}}
		b.Blob.Unique[0], b.Blob.Unique[1] = byte(rng.Uint32()), byte(rng.Uint32())
		d.Blocks = append(d.Blocks, b)
	}
	wait, done := Default.eraseWait(&d), map[shard.BlockID]bool{}
	for now := start; len(done) < blocks; {
		j := Default.Jobs(&d, now, func(id shard.BlockID) bool { return done[id] })[0]
		if now = max(now, j.Due); now < start.Add(wait*3/4) || now > start.Add(wait) || len(j.Inputs) > blocks/50 {
			t.Fatalf("%d blocks are due after %v of %v", len(j.Inputs), time.Duration(now-start), wait)
		}
		for _, b := range j.Inputs {
			done[b.ID] = true
		}
	}
}

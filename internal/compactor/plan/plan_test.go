package plan

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const start = logtypes.Time(1_800_000_000 * time.Second)

// model runs a policy on blocks that are only times, each standing for weight rows.
type model struct {
	shard.Dataset
	times           map[shard.BlockID][]int64
	weight          int
	last            shard.BlockID
	rows, rewritten int
}

func (m *model) add(times []int64, level Level, now logtypes.Time) {
	m.last++
	m.times[m.last] = times
	m.Blocks = append(m.Blocks, &shard.Block{ID: m.last, Added: now, Upload: shard.Upload{
		Rows: uint32(len(times) * m.weight), MinTime: logtypes.Time(slices.Min(times)), MaxTime: logtypes.Time(slices.Max(times)), Level: uint8(level),
	}})
}

func (m *model) compact(now logtypes.Time) {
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
		slices.Sort(times)
		if j.Kind == Fresh {
			cuts = Cuts(times)
		}
		m.rewritten += len(times)
		for _, cut := range append(cuts, 1<<63-1) {
			if n := sort.Search(len(times), func(i int) bool { return times[i] >= cut }); n > 0 {
				m.add(times[:n], j.LevelOf(cuts, logtypes.Time(times[0])), now)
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

func TestAThinStreamsBlocksGatherUntilTheyAreWorthAMerge(t *testing.T) {
	for _, c := range []struct {
		rows       uint32
		every, due time.Duration
	}{{20, time.Second, Default.Thin}, {5, 250 * time.Millisecond, 63 * 250 * time.Millisecond}, {500, time.Second, Default.Fresh}} {
		var d shard.Dataset
		for i := range 100 {
			d.Blocks = append(d.Blocks, &shard.Block{ID: shard.BlockID(1 + i), Added: start.Add(c.every * time.Duration(i)), Upload: shard.Upload{Rows: c.rows}})
		}
		if jobs := Default.Jobs(&d, start, func(shard.BlockID) bool { return false }); jobs[0].Due != start.Add(c.due) {
			t.Errorf("blocks of %d rows every %v are merged after %v", c.rows, c.every, time.Duration(jobs[0].Due-start))
		}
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
	deleted := shard.Dataset{Deletes: []shard.Predicate{{Position: 6, Time: start}}}
	lengthened, hastened := expired, deleted
	deleted.Settings.EraseWithin, hastened.Hastened = time.Hour, 7
	expired.Settings.Retention, lengthened.Settings.Retention = time.Minute, 365*day
	for name, d := range map[string]shard.Dataset{
		"deleted": deleted, "hastened": hastened, "expired": expired, "lengthened": lengthened,
	} {
		d.Blocks = []*shard.Block{big}
		now := start.Add(Default.EraseExpired)
		if jobs := Default.Jobs(&d, now, func(shard.BlockID) bool { return false }); len(jobs) != 1 || jobs[0].Kind != Erase || jobs[0].Due > now {
			t.Errorf("%s: %+v", name, jobs)
		}
	}
}

func TestDeletesGatherForMostOfTheirWeek(t *testing.T) {
	d := shard.Dataset{Deletes: []shard.Predicate{{Position: 6, Time: start}}}
	for id := range shard.BlockID(50_000) {
		d.Blocks = append(d.Blocks, &shard.Block{ID: id, Stamp: 5, Vector: &shard.Vector{Through: 6}, Upload: shard.Upload{Rows: MaxRows, Level: uint8(levelOf(Main, 2))}})
	}
	for wait, want := range map[time.Duration]int{5 * day: 0, 6 * day: maxErasures} {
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
		b := &shard.Block{ID: id, Stamp: 5, Vector: &shard.Vector{Through: 6}, Upload: shard.Upload{Rows: MaxRows, Level: uint8(levelOf(Main, 2))}}
		b.Blob.Unique[0], b.Blob.Unique[1] = byte(rng.Uint32()), byte(rng.Uint32())
		d.Blocks = append(d.Blocks, b)
	}
	wait, done := Default.erasureOf(&d).wait, map[shard.BlockID]bool{}
	for now := start; len(done) < blocks; {
		j := Default.Jobs(&d, now, func(id shard.BlockID) bool { return done[id] })[0]
		now = max(now, j.Due)
		if now < start.Add(wait*3/4) || now > start.Add(wait) || len(j.Inputs) > blocks/50 {
			t.Fatalf("%d blocks are due after %v of %v", len(j.Inputs), time.Duration(now-start), wait)
		}
		for _, b := range j.Inputs {
			done[b.ID] = true
		}
	}
}

func TestLongConditionsAreNotCarriedForLongerThanAPassCosts(t *testing.T) {
	d := shard.Dataset{
		Deletes: []shard.Predicate{{Position: 6, Time: start, Where: string(make([]byte, 1<<20))}},
		Blocks:  []*shard.Block{{Stamp: 5, Upload: shard.Upload{Bytes: 30 << 20}}},
	}
	if wait := Default.erasureOf(&d).wait; wait != 5*time.Minute {
		t.Errorf("the wait is %v", wait)
	}
}

func TestABusyStreamGathersUntilOneMergeIsEnough(t *testing.T) {
	const began = logtypes.Time(1e18)
	for _, c := range []struct {
		rowsPerBlock    uint32
		blocksPerSecond int
		want            time.Duration
	}{
		{100, 5, 10 * time.Second},    // too slow to make a block that is kept
		{1000, 5, 40 * time.Second},   // has 200,000 rows by then
		{4000, 4, 16 * time.Second},   // has enough sooner
		{10_000, 5, 10 * time.Second}, // has enough at once, but a larger block is better
		{20, 100, 10 * time.Second},   // too many blocks to leave
	} {
		var d shard.Dataset
		for now := began; ; now = now.Add(time.Second / time.Duration(c.blocksPerSecond)) {
			d.Blocks = append(d.Blocks, &shard.Block{ID: shard.BlockID(len(d.Blocks) + 1), Added: now, Upload: shard.Upload{Rows: c.rowsPerBlock}})
			if Default.Jobs(&d, now, func(shard.BlockID) bool { return false })[0].Due > now {
				continue
			}
			waited := time.Duration(now - began).Round(time.Second)
			if waited != c.want {
				t.Errorf("%+v: merged after %v", c, waited)
			}
			break
		}
	}
}

func TestStreamsThatBeganTogetherAreMergedAtTheirOwnTimes(t *testing.T) {
	const began, streams = logtypes.Time(1e18), 8
	merges := map[time.Duration]int{}
	for stream := range streams {
		p, d, last := Default, shard.Dataset{}, logtypes.Time(0)
		p.Phase = uint64(p.Gather) * uint64(1000+stream) / streams
		for now := began; now < began.Add(4*p.Gather); now = now.Add(time.Second / 2) {
			d.Blocks = append(d.Blocks, &shard.Block{ID: shard.BlockID(len(d.Blocks) + 1), Added: now, Upload: shard.Upload{Rows: 2000}})
			if p.Jobs(&d, now, func(shard.BlockID) bool { return false })[0].Due > now {
				continue
			}
			if last != 0 && now != last.Add(p.Gather) {
				t.Errorf("stream %d gathered for %v", stream, time.Duration(now-last))
			}
			d.Blocks, last = nil, now
			merges[time.Duration(now-began)]++
		}
	}
	for at, n := range merges {
		if n > 1 && at > Default.Fresh {
			t.Errorf("%d streams were merged after %v", n, at)
		}
	}
}

func TestDeletesGatherForASearchUnlessOneIsAnnounced(t *testing.T) {
	d := shard.Dataset{Deletes: []shard.Predicate{{Position: 6, Time: start}}}
	for id := range shard.BlockID(200) {
		d.Blocks = append(d.Blocks, &shard.Block{ID: id, Stamp: 5, Upload: shard.Upload{Rows: MaxRows, Level: uint8(levelOf(Main, 2))}})
	}
	due := func(after time.Duration) (blocks int) {
		for _, j := range Default.Jobs(&d, start.Add(after), func(shard.BlockID) bool { return false }) {
			if j.Kind == Search {
				blocks += len(j.Inputs)
			}
		}
		return blocks
	}
	if early, late := due(10*time.Second), due(11*time.Second); early != 0 || late != 200 {
		t.Errorf("%d blocks are due early, and %d late", early, late)
	}
	d.Announcement, d.Blocks[0].Vector = &shard.Predicate{Position: 7, Time: start}, &shard.Vector{Through: 7}
	if blocks := due(0); blocks != 199 {
		t.Errorf("%d blocks are due for an announcement", blocks)
	}
}

func TestABacklogOfErasureDoesNotStopMerges(t *testing.T) {
	d := shard.Dataset{Deletes: []shard.Predicate{{Position: 6, Time: start}, {Position: 8, Time: start.Add(time.Second)}}, Hastened: 9}
	add := func(rows uint32, stamp logtypes.Position) {
		d.Blocks = append(d.Blocks, &shard.Block{ID: shard.BlockID(len(d.Blocks) + 1), Stamp: stamp, Added: start, Upload: shard.Upload{
			Rows: rows, MinTime: start, MaxTime: start, Level: uint8(levelOf(Main, 1)),
		}})
	}
	for range mainFanIn {
		add(10, 5)
	}
	for range maxErasures {
		add(KeepRows, 7)
	}
	add(KeepRows, 5)
	now, idle := start.Add(2*time.Second), func(shard.BlockID) bool { return false }
	policy := Default
	policy.Search.ShardRows = 1 << 60
	jobs := policy.Jobs(&d, now, idle)
	if len(jobs) != 2 || jobs[0].Kind != Merge || len(jobs[0].Inputs) != mainFanIn || jobs[1].Kind != Erase {
		t.Fatalf("%+v", jobs)
	}
	if first := jobs[1].Inputs[0]; first != d.Blocks[len(d.Blocks)-1] {
		t.Errorf("erasure begins with block %d, not with the one that has waited longest", first.ID)
	}
	policy.EraseFirst = true
	if jobs := policy.Jobs(&d, now, idle); len(jobs) != 1 || jobs[0].Inputs[0] != d.Blocks[0] {
		t.Errorf("%+v", jobs)
	}
}

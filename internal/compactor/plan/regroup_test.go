package plan

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/shard"
)

func TestOnlyClosedHoursThatWillBeSearchedOftenAreRegrouped(t *testing.T) {
	for _, c := range []struct {
		name           string
		change         func(*shard.Dataset)
		gap, retention time.Duration
		want           int
	}{
		{"often", func(*shard.Dataset) {}, 10 * time.Minute, 14 * day, 6},
		{"one burst", func(*shard.Dataset) {}, time.Second, 14 * day, 0},
		{"seldom", func(*shard.Dataset) {}, 8 * time.Hour, 0, 0},
		{"soon gone", func(*shard.Dataset) {}, 10 * time.Minute, 2 * day, 0},
		{"two fields", func(d *shard.Dataset) { d.Deletes[17].Where = "other" }, 10 * time.Minute, 0, 0},
		{"done", func(d *shard.Dataset) {
			for _, b := range d.Blocks {
				b.Level |= uint8(levelRegrouped)
			}
		}, 10 * time.Minute, 0, 0},
	} {
		var d shard.Dataset
		d.Settings = shard.Settings{Retention: c.retention, EraseWithin: 90 * day}
		for i := range 20 {
			d.Deletes = append(d.Deletes, shard.Predicate{Position: logtypes.Position(i + 1), Time: start.Add(time.Duration(i-20) * c.gap), Where: "who"})
		}
		// Three hours of them, and one more that straddles the first hour's end.
		for i := range 19 {
			from := start.Add(time.Duration(i%18-18)*10*time.Minute + time.Duration(i/18)*55*time.Minute)
			d.Blocks = append(d.Blocks, &shard.Block{ID: shard.BlockID(i), Stamp: 100, Upload: shard.Upload{
				Rows: MaxRows, MinTime: from, MaxTime: from.Add(10*time.Minute - 1), Level: uint8(levelOf(Main, 1)),
			}})
		}
		c.change(&d)
		policy, got := Default, 0
		policy.Regroup.FieldOf = func(p *shard.Predicate) string { return p.Where }
		for _, j := range policy.Jobs(&d, start, func(shard.BlockID) bool { return false }) {
			if j.Kind == Regroup && j.By == "who" && slices.Equal(j.Inputs, d.Blocks[:6]) {
				got += len(j.Inputs)
			} else {
				t.Errorf("%s: %+v", c.name, j)
			}
		}
		if got != c.want {
			t.Errorf("%s: %d blocks are regrouped", c.name, got)
		}
	}
}

func TestErasureIsLeftToRetentionOnlyIfThatComesInTime(t *testing.T) {
	for _, c := range []struct {
		expiresIn time.Duration
		held      bool
		left      bool
	}{{5 * day, false, true}, {6 * day, false, true}, {6 * day, true, false}, {13 * day / 2, false, false}} {
		const retention = 14 * day
		at := start.Add(c.expiresIn - retention)
		b := &shard.Block{Upload: shard.Upload{MinTime: at, MaxTime: at}}
		d := shard.Dataset{Deletes: []shard.Predicate{{Position: 6, Time: start}}, Blocks: []*shard.Block{b}}
		d.Settings = shard.Settings{Retention: retention, RetentionHeld: c.held}
		wait := time.Duration(Default.erasureOf(&d).due(b, start) - start)
		if (wait > c.expiresIn) != c.left || wait > d.Settings.ErasureBound()*9/10 {
			t.Errorf("%+v: it is due after %v", c, wait)
		}
	}
}

func TestSmallBucketsAreMergedButNotRegroupedAgain(t *testing.T) {
	var d shard.Dataset
	for i := range 2 * mainFanIn {
		d.Blocks = append(d.Blocks, &shard.Block{ID: shard.BlockID(i), Added: start, Upload: shard.Upload{
			Rows: keepBucketRows - uint32(i%2), MinTime: start, MaxTime: start, Level: uint8(levelOf(Main, maxTier) | levelRegrouped),
		}})
	}
	jobs := Default.Jobs(&d, start, func(shard.BlockID) bool { return false })
	if len(jobs) != 1 || jobs[0].Due != start || len(jobs[0].Inputs) != mainFanIn || !jobs[0].LevelOf(nil, start).IsRegrouped() {
		t.Errorf("%+v", jobs)
	}
}

func TestOnlyLargeBlocksAreCutAtTheHour(t *testing.T) {
	for _, c := range []struct {
		before, rows int
		step         time.Duration
		want         int
	}{{KeepRows, 2 * KeepRows, time.Millisecond, 1}, {KeepRows - 1, MaxRows, time.Millisecond, 0}, {KeepRows + 1, 2 * KeepRows, time.Millisecond, 0}, {KeepRows, MaxRows, time.Second, 0}} {
		times := make([]int64, c.rows)
		for i := range times {
			times[i] = int64(start.Add(time.Duration(i-c.before) * c.step))
		}
		if cuts := AppendHourCut(nil, times); !slices.Equal(cuts, []int64{int64(start)}[:c.want]) {
			t.Errorf("%+v: cut at %v", c, cuts)
		}
	}
}

// deletedOnce has blocks of ten minutes each, up to some time before start. One delete by "who" has taken a few rows from each.
func deletedOnce(blocks int, ago time.Duration) *shard.Dataset {
	d := &shard.Dataset{Deletes: []shard.Predicate{{Position: 200, Time: start.Add(-time.Minute), Where: "who"}}}
	d.Settings.Retention = 14 * day
	for i := range blocks {
		from := start.Add(time.Duration(i-blocks)*10*time.Minute - ago)
		d.Blocks = append(d.Blocks, &shard.Block{ID: shard.BlockID(i), Stamp: 100, Vector: &shard.Vector{Through: 200, Latest: 200, Rows: 40}, Upload: shard.Upload{
			Rows: MaxRows, MinTime: from, MaxTime: from.Add(10*time.Minute - 1), Level: uint8(levelOf(Main, 1)),
		}})
	}
	return d
}

func TestTheFirstDeleteRegroupsWhatErasureWouldRewrite(t *testing.T) {
	withVectors := func(from int, v shard.Vector) func(*shard.Dataset) {
		return func(d *shard.Dataset) {
			for _, b := range d.Blocks[from:] {
				b.Vector = &v
			}
		}
	}
	const threeBlocks = 2 * 3 * MaxRows * block.MergeBytesPerRow
	for _, c := range []struct {
		name     string
		change   func(*shard.Dataset)
		ago      time.Duration
		jobBytes int64
		want     int
	}{
		{"a user", func(*shard.Dataset) {}, 2 * time.Hour, 0, 6},
		{"an id that few blocks have", withVectors(3, shard.Vector{Through: 200}), 2 * time.Hour, 0, 0},
		{"a common value", withVectors(0, shard.Vector{Through: 200, Latest: 200, Rows: MaxRows / 50}), 2 * time.Hour, 0, 0},
		{"no field", func(d *shard.Dataset) { d.Deletes[0].Where = "" }, 2 * time.Hour, 0, 0},
		{"retention comes first", func(d *shard.Dataset) { d.Settings.Retention = 3 * day }, 2 * time.Hour, 0, 0},
		{"a summary is behind", func(d *shard.Dataset) { d.Summaries = []*shard.Summary{{Through: 150}} }, 2 * time.Hour, 0, 0},
		{"an open hour", func(*shard.Dataset) {}, time.Hour, 0, 0},
		{"an open hour that fills a job", func(*shard.Dataset) {}, time.Hour, threeBlocks, 3},
		{"the last hour", func(*shard.Dataset) {}, 0, threeBlocks, 0},
	} {
		d, policy, got := deletedOnce(6, c.ago), Default, 0
		c.change(d)
		policy.JobBytes, policy.Regroup.FieldOf = c.jobBytes, func(p *shard.Predicate) string { return p.Where }
		for _, j := range policy.Jobs(d, start, func(shard.BlockID) bool { return false }) {
			if j.Kind == Regroup && j.By == "who" && j.Due <= start {
				got += len(j.Inputs)
			}
		}
		if got != c.want {
			t.Errorf("%s: %d blocks are regrouped, want %d", c.name, got, c.want)
		}
	}
}

func TestRegroupingAloneHasNoSummaryMadeAnew(t *testing.T) {
	for _, c := range []struct {
		name   string
		change func(*shard.Dataset)
		spent  bool
	}{
		{"an older bucket holds the delete", func(*shard.Dataset) {}, false},
		{"no bucket is older", func(d *shard.Dataset) { d.Blocks[0].Level &^= uint8(levelRegrouped) }, true},
		{"erasure has begun", func(d *shard.Dataset) { d.Deletes[0].Time = start.Add(-5 * day) }, true},
		{"erasure was hastened", func(d *shard.Dataset) { d.Hastened = 200 }, true},
	} {
		d := deletedOnce(2, 2*time.Hour)
		d.Blocks[0].Level |= uint8(levelRegrouped)
		d.Blocks[1].Stamp = 300
		c.change(d)
		s := &shard.Summary{Times: shard.Always, Rows: MaxRows, Blocks: []shard.BlockID{1}, Position: 150, Through: 200, Removed: []shard.Removal{{Rows: 40}}}
		if spent := (&summaryPlanner{SummaryPolicy: Default.SummariesOf(d, start), dataset: d}).isSpent(s); spent != c.spent {
			t.Errorf("%s: spent is %v", c.name, spent)
		}
	}
}

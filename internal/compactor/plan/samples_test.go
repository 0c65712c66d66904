package plan

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// sampleModel merges blocks of series that are all scraped every 15 s, and whose keys are spread evenly.
type sampleModel struct {
	shard.Dataset
	series    int64
	lastID    shard.BlockID
	rewritten int64
}

func (m *sampleModel) put(u shard.Upload, now logtypes.Time) {
	m.lastID++
	m.Blocks = append(m.Blocks, &shard.Block{Upload: u, ID: m.lastID, Added: now})
}

func (m *sampleModel) write(u shard.Upload, rows int64, now logtypes.Time) {
	series := min(rows, m.series*(int64(u.Keys.To-u.Keys.From)+1)>>32)
	if rows > MaxRows || series > MaxSeries {
		upper := u
		u.Keys, upper.Keys = u.Keys.Halves()
		m.write(u, rows/2, now)
		m.write(upper, rows-rows/2, now)
		return
	}
	u.Rows, u.Series, u.Bytes = uint32(rows), uint32(series), uint32(rows+10*series)
	m.put(u, now)
}

func (m *sampleModel) compact(t *testing.T, now logtypes.Time) {
	for _, j := range Default.Jobs(&m.Dataset, now, func(shard.BlockID) bool { return false }) {
		if j.Due > now {
			continue
		}
		u, rows := j.Inputs[0].Upload, int64(0)
		for _, b := range j.Inputs {
			if b.Keys != u.Keys || !b.IsSamples() {
				t.Fatalf("a job has the keys %v and %v", u.Keys, b.Keys)
			}
			u.MinTime, u.MaxTime, rows = min(u.MinTime, b.MinTime), max(u.MaxTime, b.MaxTime), rows+int64(b.Rows)
		}
		m.Blocks = slices.DeleteFunc(m.Blocks, func(b *shard.Block) bool { return slices.Contains(j.Inputs, b) })
		u.Level, m.rewritten = uint8(j.LevelOf(nil, u.MinTime)), m.rewritten+rows
		m.write(u, rows, now)
	}
}

func TestSeriesGrowLongWhileAQueryReadsFewBlocks(t *testing.T) {
	const hours, tick = 8, 10 * time.Second
	for _, series := range []int64{1000, 200_000} {
		m, now := sampleModel{series: series}, logtypes.Time(1000*day)
		mostRead, sent := 0, int64(0)
		for range hours * time.Hour / tick {
			for range 2 {
				rows := uint32(series / 3)
				m.put(shard.Upload{Rows: rows, Series: rows, Bytes: 10 * rows, Keys: block.AllKeys, MinTime: now, MaxTime: now.Add(tick / 2)}, now)
				now, sent = now.Add(tick/2), sent+int64(rows)
			}
			m.compact(t, now)
			read := 0
			for _, b := range m.Blocks {
				if b.Keys.Has(12345) && b.MaxTime > now.Add(-time.Hour) {
					read++
				}
			}
			mostRead = max(mostRead, read)
		}
		var pieces int64
		for _, b := range m.Blocks {
			pieces += int64(b.Series)
		}
		if length, rewrites := sent/pieces, float64(m.rewritten)/float64(sent); length < 100 || rewrites > 5 || mostRead > 25 {
			t.Errorf("%d series: %d samples together, each rewritten %.1f times, and an hour of a metric in up to %d blocks", series, length, rewrites, mostRead)
		}
	}
}

func TestManyFreshBlocksOfSamplesAreMergedAtOnceAndApartFromEvents(t *testing.T) {
	var m sampleModel
	now := logtypes.Time(day)
	for i := range uint32(200) {
		m.put(shard.Upload{Rows: 10, Series: i % 2, Bytes: 100, MinTime: now, MaxTime: now}, now)
	}
	jobs := Default.Jobs(&m.Dataset, now, func(shard.BlockID) bool { return false })
	for _, j := range jobs {
		if len(jobs) != 2 || len(j.Inputs) != 100 || j.Inputs[0].IsSamples() != (j.Due <= now) {
			t.Errorf("one of %d jobs has %d blocks, and is due in %v", len(jobs), len(j.Inputs), time.Duration(j.Due-now))
		}
	}
}

package series

import (
	"cmp"
	"slices"

	"github.com/lanternwatch/shardlog/internal/block"
)

// RepeatBytes is about the memory that FindRepeats takes for each series of each block.
const RepeatBytes = 96

// A Repeat is a visible row that does not count, because its series has a greater value at its time, or the same in another row.
type Repeat struct {
	Row
	// Winner is the row that counts, and Differs says that its value is another.
	Winner  Row
	Differs bool
}

// Row is a row of one of the blocks that FindRepeats was given.
type Row struct{ Block, Row uint32 }

// origin is a series of one block. before is the place, plus one, of the same series' previous origin.
type origin struct{ block, series, before uint32 }

// FindRepeats calls found for each repeat among the series of some blocks that have keys in a range. It is quickest if the
// blocks are in the order of their times. It calls pause after each short stretch of work, and ends if that fails.
func FindRepeats(blocks []block.VisibleSeries, keys block.KeyRange, pause func() error, found func(Repeat)) error {
	f := repeatFinder{blocks: blocks, found: found}
	for i := range blocks {
		if err := cmp.Or(pause(), f.add(i, keys)); err != nil {
			return err
		}
	}
	const seriesAtOnce = 256
	for i, s := range f.series {
		if !s.overlaps {
			continue
		}
		err := f.search(s.latest)
		if err == nil && i%seriesAtOnce == 0 {
			err = pause()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

type repeatFinder struct {
	blocks  []block.VisibleSeries
	found   func(Repeat)
	index   block.SeriesIndex
	series  []seenSeries
	origins []origin

	keys    []uint32
	times   []int64
	listed  []origin
	samples block.Samples
	rows    []sampleRow
}

type seenSeries struct {
	// latest is as origin.before, and lastTime is the greatest so far.
	lastTime int64
	latest   uint32
	// overlaps is set once a block's part of the series has begun before those of the earlier blocks had ended.
	overlaps bool
}

type sampleRow struct {
	time  int64
	value float64
	Row
}

func (f *repeatFinder) add(number int, keys block.KeyRange) (err error) {
	b := &f.blocks[number]
	f.keys = b.AppendKeys(f.keys[:0])
	for i, id := range b.IDs {
		f.index.Expect(b.IDs, i, 0)
		if !keys.Has(f.keys[i]) {
			continue
		}
		chunk := b.Chunk(i)
		f.times, err = chunk.AppendTimes(f.times[:0])
		if err != nil {
			return err
		}
		at, isNew := f.index.Number(id)
		if isNew {
			f.series = append(f.series, seenSeries{lastTime: -1})
		}
		s := &f.series[at]
		f.origins = append(f.origins, origin{uint32(number), uint32(i), s.latest})
		*s = seenSeries{max(s.lastTime, f.times[len(f.times)-1]), uint32(len(f.origins)), s.overlaps || f.times[0] <= s.lastTime}
	}
	return nil
}

// search looks at one series. One that is spread over shards mostly has no repeats, which a merge shows sooner than a sort.
func (f *repeatFinder) search(latest uint32) error {
	f.listed = f.listed[:0]
	for at := latest; at != 0; at = f.origins[at-1].before {
		f.listed = append(f.listed, f.origins[at-1])
	}
	slices.Reverse(f.listed)
	f.samples.Truncate(0)
	for _, o := range f.listed {
		before := f.samples.Len()
		if err := f.blocks[o.block].AppendTo(&f.samples, int(o.series)); err != nil {
			return err
		}
		all := f.samples.Len()
		f.samples.Join(0, before)
		if f.samples.Len() < all {
			return f.report()
		}
	}
	return nil
}

func (f *repeatFinder) report() error {
	f.rows = f.rows[:0]
	for _, o := range f.listed {
		b := &f.blocks[o.block]
		chunk, first := b.Chunk(int(o.series)), b.Rows(int(o.series)).From
		f.samples.Truncate(0)
		if err := chunk.AppendTo(&f.samples); err != nil {
			return err
		}
		for i, time := range f.samples.Times {
			if b.Least <= time && time <= b.Greatest && !b.Hides(first+i) {
				f.rows = append(f.rows, sampleRow{time, f.samples.Values[i], Row{o.block, uint32(first + i)}})
			}
		}
	}
	slices.SortFunc(f.rows, func(a, b sampleRow) int {
		if a.time != b.time {
			return cmp.Compare(a.time, b.time)
		}
		return block.CompareValues(b.value, a.value)
	})
	winner := f.rows[0]
	for _, r := range f.rows[1:] {
		if r.time == winner.time {
			f.found(Repeat{r.Row, winner.Row, block.CompareValues(r.value, winner.value) != 0})
		} else {
			winner = r
		}
	}
	return nil
}

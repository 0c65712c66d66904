package series

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/block"
)

var labelNames = []string{block.NameLabel, "job", "pod"}

// A sample is one row of a block.
type sample struct {
	labels [3]string
	time   int64
	value  float64
}

type testBlock struct {
	block.VisibleSeries
	rows []sample
}

func (b *testBlock) isVisible(row int) bool {
	return !b.Hides(row) && b.Least <= b.rows[row].time && b.rows[row].time <= b.Greatest
}

func randomBlocks(t *testing.T, r *rand.Rand) (blocks []testBlock) {
	for range 1 + r.IntN(8) {
		var builder block.SeriesBuilder
		var b testBlock
		start := r.Int64N(200)
		for range 1 + r.IntN(40) {
			s := sample{labels: [3]string{fmt.Sprint("m", r.IntN(3)), strings.Repeat("j", r.IntN(3)), strings.Repeat("p", r.IntN(4))}, time: start + r.Int64N(10)}
			builder.Begin()
			for i, name := range labelNames {
				if err := builder.Label([]byte(name), []byte(s.labels[i]), nil); err != nil {
					t.Fatal(err)
				}
			}
			var samples block.Samples
			jitter := 1 + 2*r.Int64N(2)
			for range 1 + r.IntN(20) {
				s.time, s.value = s.time+2+r.Int64N(jitter), float64(r.IntN(3))
				samples.Append(s.time, s.value)
				b.rows = append(b.rows, s)
			}
			builder.Add(samples)
		}
		data, err := builder.Encode(block.Fast)
		if err != nil {
			t.Fatal(err)
		}
		opened, _ := block.Open(data)
		b.SeriesTable, err = opened.ReadSeries(data)
		if err != nil {
			t.Fatal(err)
		}
		b.Least, b.Greatest = start+r.Int64N(2)*r.Int64N(30), start+100-r.Int64N(2)*r.Int64N(90)
		for range r.IntN(2) * (len(b.rows) + 63) / 64 {
			b.Hidden = append(b.Hidden, r.Uint64()&r.Uint64()&r.Uint64())
		}
		blocks = append(blocks, b)
	}
	return blocks
}

// winners has the greatest visible value of each series and time, under a sample whose own value is zero.
func winners(blocks []testBlock, wanted func(sample) bool) map[sample]float64 {
	all := map[sample]float64{}
	for _, b := range blocks {
		for row, s := range b.rows {
			if key := (sample{s.labels, s.time, 0}); b.isVisible(row) && wanted(s) {
				all[key] = max(all[key], s.value)
			}
		}
	}
	return all
}

func randomMatcher(r *rand.Rand) Matcher {
	values := []string{"", "m0", "m1", "j", "jj", "p", "ppp"}
	r.Shuffle(len(values), func(i, j int) { values[i], values[j] = values[j], values[i] })
	values = values[:1+r.IntN(len(values))]
	m := Matcher{Label: append(labelNames, "absent")[r.IntN(4)], Matches: func(v string) bool { return slices.Contains(values, v) }}
	if r.IntN(2) == 0 {
		m.Among = values
	}
	return m
}

func TestASelectionHasEachVisibleSampleOfItsSeriesOnce(t *testing.T) {
	found := 0
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 1))
		blocks, matchers := randomBlocks(t, r), []Matcher{randomMatcher(r), randomMatcher(r)}[:r.IntN(3)]
		want := winners(blocks, func(s sample) bool {
			return !slices.ContainsFunc(matchers, func(m Matcher) bool {
				i := slices.Index(labelNames, m.Label)
				return i < 0 && !m.Matches("") || i >= 0 && !m.Matches(s.labels[i])
			})
		})
		var series [][3]string
		selection := NewSelection(matchers, func(labels []Label) error {
			var values [3]string
			for _, l := range labels {
				values[slices.Index(labelNames, l.Name)] = l.Value
			}
			series = append(series, values)
			return nil
		})
		for _, b := range blocks {
			if err := selection.Add(&b.VisibleSeries, true); err != nil {
				t.Fatal(err)
			}
		}
		got, count := map[sample]float64{}, 0
		var samples block.Samples
		for number, labels := range series {
			if err := selection.Decode(number, &samples); err != nil || samples.Len() == 0 || !slices.IsSorted(samples.Times) {
				t.Fatalf("seed %d: %v has the times %v: %v", seed, labels, samples.Times, err)
			}
			for i, time := range samples.Times {
				got[sample{labels, time, 0}], count = samples.Values[i], count+1
			}
		}
		if !maps.Equal(got, want) || count != len(want) || selection.Samples() != int64(count+selection.Repeats) {
			t.Fatalf("seed %d: %d samples and %d repeats of %d, want %d, or their values differ", seed, count, selection.Repeats, selection.Samples(), len(want))
		}
		found += selection.Repeats
	}
	if found == 0 {
		t.Error("no selection had a repeat")
	}
}

func TestASelectionOfTheLatestSamplesHasJustThose(t *testing.T) {
	passedOver := 0
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 3))
		blocks := randomBlocks(t, r)
		for i := range blocks {
			blocks[i].Least += r.Int64N(2) * r.Int64N(60)
		}
		ignore := func([]Label) error { return nil }
		all, latest := NewSelection(nil, ignore), NewSelection(nil, ignore)
		for i, b := range blocks {
			if err := all.Add(&b.VisibleSeries, true); err != nil {
				t.Fatal(err)
			}
			if i == int(seed%4) { // Those so far are known, and so have the same numbers in both.
				for _, id := range all.IDs() {
					latest.Known.Number(id)
				}
			}
		}
		latest.OnlyLatest = true
		for _, b := range slices.Backward(blocks) {
			if err := latest.Add(&b.VisibleSeries, true); err != nil {
				t.Fatal(err)
			}
		}
		var whole, last block.Samples
		for number, id := range all.IDs() {
			err := errors.Join(all.Decode(number, &whole), latest.Decode(slices.Index(latest.IDs(), id), &last))
			if want := whole.Slice(whole.Len()-1, whole.Len()); err != nil || !reflect.DeepEqual(last, want) || latest.Series() != all.Series() {
				t.Fatalf("seed %d: a series has %v, want %v: %v", seed, last, want, err)
			}
		}
		passedOver += int(all.Samples() - latest.Samples())
	}
	if passedOver == 0 {
		t.Error("no sample was passed over")
	}
}

func TestRepeatsAreFoundOnceHoweverTheSearchIsDivided(t *testing.T) {
	divided := 0
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 2))
		blocks := randomBlocks(t, r)
		var extents []Extent
		for i, b := range blocks {
			keys := b.AppendKeys(nil)
			extents = append(extents, Extent{i, Cell{block.KeyRange{From: slices.Min(keys), To: slices.Max(keys)}, b.Least, b.Greatest}, 1, true})
		}
		repeats, cells := map[Row]int{}, 0
		err := Divide(extents, 1+r.Int64N(4), func(c Cell, some []Extent) error {
			var visible []block.VisibleSeries
			for _, e := range some {
				v := blocks[e.Number].VisibleSeries
				v.Least, v.Greatest = max(v.Least, c.Least), min(v.Greatest, c.Greatest)
				visible = append(visible, v)
			}
			cells++
			return FindRepeats(visible, c.Keys, func() error { return nil }, func(r Repeat) {
				loser, winner := blocks[some[r.Block].Number].rows[r.Row.Row], blocks[some[r.Winner.Block].Number].rows[r.Winner.Row]
				if r.Differs != (loser != winner) || loser.value > winner.value {
					t.Errorf("seed %d: %v gives way to %v, as %+v", seed, loser, winner, r)
				}
				repeats[Row{uint32(some[r.Block].Number), r.Row.Row}]++
			})
		})
		got, count := map[sample]float64{}, 0
		for i, b := range blocks {
			for row, s := range b.rows {
				if b.isVisible(row) && repeats[Row{uint32(i), uint32(row)}] != 1 {
					got[sample{s.labels, s.time, 0}], count = s.value, count+1
				}
			}
		}
		if want := winners(blocks, func(sample) bool { return true }); err != nil || !maps.Equal(got, want) || count != len(want) {
			t.Fatalf("seed %d: %d samples count, want %d: %v", seed, count, len(want), err)
		}
		divided += min(max(cells-1, 0), 1)
	}
	if divided < 50 {
		t.Errorf("only %d searches were divided", divided)
	}
}

func TestADayOfBlocksIsSearchedInCellsThatFit(t *testing.T) {
	const hour, ranges, fits = 3_600_000, 64, 20
	extents := []Extent{{Cell: Cell{block.AllKeys, 0, 24 * hour}, Bytes: 1}}
	for h := range int64(24) {
		for k := range uint32(ranges) {
			extents = append(extents, Extent{Cell: Cell{block.KeyRange{From: k << 26, To: k<<26 | (1<<26 - 1)}, h * hour, (h+1)*hour + 5}, Bytes: 1})
		}
	}
	read := 0
	_ = Divide(extents, fits, func(_ Cell, some []Extent) error {
		read += len(some)
		if len(some) > fits {
			t.Errorf("a cell has %d blocks", len(some))
		}
		return nil
	})
	if read > 2*len(extents) {
		t.Errorf("%d blocks are read %d times", len(extents), read)
	}
}

package block

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/test/fixture"
)

// sampleSet has the bits of each sample's value, by its series' labels and its time.
type sampleSet map[sampleKey]uint64

type sampleKey struct {
	labels string
	time   int64
}

func (s sampleSet) add(labels map[string]string, time int64, v float64) {
	key := sampleKey{fmt.Sprint(labels), time}
	if kind := specialOf(v); kind != ordinary {
		v = specialValues[kind]
	}
	if old, seen := s[key]; !seen || CompareValues(v, math.Float64frombits(old)) > 0 {
		s[key] = math.Float64bits(v)
	}
}

func randomSamples(r *rand.Rand) (s Samples) {
	odd := append([]float64{0, 1 << 60, -(1 << 62), 1 << 63, math.MaxFloat64, -math.MaxFloat64, math.SmallestNonzeroFloat64, 1e-20}, specialValues[:]...)
	kind, time, jitter, v := r.IntN(7), r.Int64N(100)*1000, r.Int64N(3)*700+1, float64(r.IntN(1e6))
	for range 1 + r.IntN(1<<r.IntN(8)) {
		time += 1000 - r.Int64N(jitter)
		switch kind {
		case 0:
			v += 4096
		case 1:
			v = float64(r.IntN(1e5)) / 100
		case 2:
			v = r.NormFloat64()
		case 3:
			v += float64(r.IntN(8) / 7 * r.IntN(1e9))
		case 4:
			v = odd[r.IntN(len(odd))]
		case 5:
			v = odd[len(odd)-1-r.IntN(len(specialValues))]
		}
		s.Append(max(time, 0), v)
	}
	return s
}

func randomSampleBlock(t testing.TB, r *rand.Rand, into sampleSet) *Block {
	var b SeriesBuilder
	for range 1 + r.IntN(1<<r.IntN(9)) {
		labels := map[string]string{"job": "a"}
		for _, name := range []string{NameLabel, "time", "_value", "special", "a.b", "pod"} {
			if r.IntN(3) > 0 {
				labels[name] = strings.Repeat("é", r.IntN(2)*20) + fmt.Sprint(r.IntN(1+len(name)%3))
			}
		}
		names := append(slices.Sorted(maps.Keys(labels)), "empty")
		r.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
		b.Begin()
		for _, name := range names {
			if err := b.Label([]byte(name), []byte(labels[name]), nil); err != nil {
				t.Fatal(err)
			}
		}
		samples := randomSamples(r)
		b.Add(samples)
		for i, time := range samples.Times {
			into.add(labels, time, samples.Values[i])
		}
	}
	data, err := b.Encode(Effort(r.IntN(2)))
	if err != nil {
		t.Fatal(err)
	}
	opened, err := Open(data)
	if err != nil {
		t.Fatal(err)
	}
	return opened
}

// readAsEvents goes through the columns that SQL reads.
func readAsEvents(b *Block, into sampleSet, hidden func(row int) bool) error {
	labels, values, times := make([]map[string]string, b.Rows), make([]float64, b.Rows), make([]int64, b.Rows)
	for row := range labels {
		labels[row] = map[string]string{}
	}
	for i := range b.NumColumns() {
		c, err := b.Column(i)
		if err != nil {
			return err
		}
		label, isLabel := LabelOfField(b.Info(i).Name)
		for row := range b.Rows {
			switch at, present := c.Index(row); {
			case !present:
			case isLabel:
				labels[row][label] = c.Text(at)
			case c.Kind == Time:
				times[row] = c.Int(at) / 1e6
			case c.Kind == String:
				values[row] = specialValues[max(slices.Index(specialNames[:], c.Text(at)), 0)]
			case c.Kind == Int:
				values[row] = float64(c.Int(at))
			case isSpecial(c.Float(at)) || !isFloat(c.Float(at)):
				return fmt.Errorf("a Float column has %v", c.Float(at))
			case !isSpecial(values[row]):
				values[row] = c.Float(at)
			}
		}
	}
	for row := range b.Rows {
		if hidden == nil || !hidden(row) {
			into.add(labels[row], times[row], values[row])
		}
	}
	return nil
}

func readAsSeries(b *Block, into sampleSet) error {
	table, err := b.ReadSeries(b.Data())
	for i := 0; err == nil && i < b.Series; i++ {
		labels := map[string]string{}
		for _, c := range table.Labels {
			if runs := RunsFrom(c.Runs, uint32(i)); len(runs) > 0 && int(runs[0].From) <= i {
				labels[c.Name] = c.Values.At(int(runs[0].Code))
			}
		}
		var s Samples
		chunk := table.Chunk(i)
		err = chunk.AppendTo(&s)
		for n, time := range s.Times {
			into.add(labels, time, s.Values[n])
		}
	}
	return err
}

func expectSamples(t *testing.T, blocks []*Block, want sampleSet) {
	t.Helper()
	events, series := sampleSet{}, sampleSet{}
	for _, b := range blocks {
		if err := readAsEvents(b, events, nil); err != nil {
			t.Fatal(err)
		}
		if err := readAsSeries(b, series); err != nil {
			t.Fatal(err)
		}
	}
	if !maps.Equal(events, want) || !maps.Equal(series, want) {
		t.Fatalf("%d samples as events and %d as series, want %d, or their values differ", len(events), len(series), len(want))
	}
}

func TestSamplesReadTheSameAsEventsAndAsSeries(t *testing.T) {
	for seed := range uint64(150) {
		want := sampleSet{}
		expectSamples(t, []*Block{randomSampleBlock(t, rand.New(rand.NewPCG(seed, 1)), want)}, want)
	}
}

func TestAMergeOfSeriesKeepsTheGreatestVisibleSampleOnce(t *testing.T) {
	for seed := range uint64(40) {
		r, want, visible := rand.New(rand.NewPCG(seed, 2)), sampleSet{}, 0
		var inputs []VisibleSeries
		for range 1 + r.IntN(4) {
			b := randomSampleBlock(t, r, sampleSet{})
			table, err := b.ReadSeries(b.Data())
			if err != nil {
				t.Fatal(err)
			}
			in := VisibleSeries{SeriesTable: table, Greatest: MaxMillis}
			for range r.IntN(2) * r.IntN(b.Rows/64+2) {
				in.Hidden = append(in.Hidden, r.Uint64()*uint64(r.IntN(2))|-uint64(r.IntN(2)))
			}
			err = readAsEvents(b, want, func(row int) bool {
				if !in.Hides(row) {
					visible++
				}
				return in.Hides(row)
			})
			inputs = append(inputs, in)
			if err != nil {
				t.Fatal(err)
			}
		}
		layout := SeriesLayout{Keys: AllKeys, MaxRows: 1 + r.IntN(3000), MaxSeries: 1 + r.IntN(100)}
		blocks, repeats, err := MergeSeries(inputs, layout, Small)
		if err != nil {
			t.Fatal(err)
		}
		expectSamples(t, blocks, want)
		rows := 0
		for _, b := range blocks {
			table, _ := b.ReadSeries(b.Data())
			outside := func(key uint32) bool { return !b.Keys.Has(key) }
			rows += b.Rows
			if b.Series > layout.MaxSeries || b.Rows > layout.MaxRows && b.Series > 1 || slices.ContainsFunc(table.AppendKeys(nil), outside) {
				t.Errorf("seed %d: a block of %d rows and %d series for %v", seed, b.Rows, b.Series, b.Keys)
			}
		}
		if rows != len(want) || rows+repeats != visible {
			t.Errorf("seed %d: %d rows and %d repeats, of %d visible and %d distinct", seed, rows, repeats, visible, len(want))
		}
	}
}

func TestTheOrderOfValuesAndTheFieldsOfLabels(t *testing.T) {
	ascending := []float64{specialValues[stale], math.NaN(), math.Inf(-1), -1, specialValues[minusZero], 0, 1, math.Inf(1)}
	for i, a := range ascending {
		for j, b := range ascending {
			if got := CompareValues(a, b); got < 0 != (i < j) || got > 0 != (i > j) {
				t.Errorf("values %d and %d compare as %d", i, j, got)
			}
		}
	}
	for label, field := range map[string]string{"time": "_time", "_time": "__time", "value": "_value", "special": "_special", "times": "times", "_": "_"} {
		if back, ok := LabelOfField(field); FieldOfLabel(label) != field || back != label || !ok {
			t.Errorf("%q has the field %q, and %q the label %q", label, FieldOfLabel(label), field, back)
		}
	}
}

func TestAMergeOfEventsRefusesSamples(t *testing.T) {
	b := randomSampleBlock(t, rand.New(rand.NewPCG(1, 3)), sampleSet{})
	if _, err := NewMerge([]MergeInput{{Block: b}}); err == nil {
		t.Error("samples would become events")
	}
}

// The checksums are made right again, so that the readers behind them meet the damage.
func TestForgedSamplesCrashNoReader(t *testing.T) {
	refused := 0
	for seed := range uint64(20) {
		r := rand.New(rand.NewPCG(seed, 4))
		b := randomSampleBlock(t, r, sampleSet{})
		for range 2000 / (10 + b.Rows/20) {
			i := r.IntN(b.NumColumns())
			e, data := b.entry(i), slices.Clone(b.data)
			column := data[b.places[i].offset:][:e.length]
			if e.shift != 0 || e.length == 0 {
				continue
			}
			column[r.IntN(1+r.IntN(len(column)))] = byte(r.Uint32())
			e.checksum = checksum(column)
			h := *b.Header
			h.raw = slices.Clone(h.raw)
			copy(h.raw[h.places[i].entry:], e.append(nil))
			forged := &Block{&h, data}
			if readAsEvents(forged, sampleSet{}, nil) != nil {
				refused++
			}
			_ = readAsSeries(forged, sampleSet{})
		}
	}
	if refused == 0 {
		t.Error("no damage was noticed")
	}
}

func TestSteadySeriesTakeFewBytes(t *testing.T) {
	var b SeriesBuilder
	r := rand.New(rand.NewPCG(1, 5))
	for series := range 100 {
		var s Samples
		for i, count := 0, 0; i < 400; i++ {
			count += r.IntN(200)
			s.Append(1.8e12+int64(series+15000*i), float64(count)/100)
		}
		s.Values[399] = specialValues[stale]
		b.Begin()
		if err := b.Label([]byte("pod"), fmt.Append(nil, series), nil); err != nil {
			t.Fatal(err)
		}
		b.Add(s)
	}
	if data, err := b.Encode(Small); err != nil || len(data) > b.Rows()*5/4 {
		t.Errorf("%d bytes for %d samples of a byte's information each: %v", len(data), b.Rows(), err)
	}
}

// A block's keys and its series' ids are stored too, since merges and queries go by them.
func TestStoredBlockOfSamples(t *testing.T) {
	want := sampleSet{}
	data := fixture.File(t, "samples.block", randomSampleBlock(t, rand.New(rand.NewPCG(11, 1)), want).Data)
	stored, err := Open(data)
	if err != nil {
		t.Fatal(err)
	}
	expectSamples(t, []*Block{stored}, want)
	table, _ := stored.ReadSeries(data)
	fixture.Lines(t, "samples.keys", []string{fmt.Sprintf("%x %x", table.AppendKeys(nil)[:8], table.IDs[0])})
}

// BND8.
func TestTheSizeOfATableIsKnownBeforeItIsRead(t *testing.T) {
	r := rand.New(rand.NewPCG(8, 8))
	for range 100 {
		b := randomSampleBlock(t, r, sampleSet{})
		table, err := b.ReadSeries(b.Data())
		if err != nil {
			t.Fatal(err)
		}
		const slack = 1024
		if got, want := b.SeriesBytes(b.Data()), int64(table.Size()); got < want*9/10-slack || got > 3*want+slack {
			t.Fatalf("%d bytes were expected, and the table has %d", got, want)
		}
	}
}

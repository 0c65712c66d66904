package block

import (
	"math"
	"math/bits"
	"slices"
	"sort"

	"github.com/lanternwatch/shardlog/internal/base/intern"
)

// SeriesTableBytes is about the memory that a SeriesTable takes for each series, and SeriesMergeBytes that with what MergeSeries adds.
const SeriesTableBytes, SeriesMergeBytes = 80, 160

// SeriesLayout says how MergeSeries divides its series between blocks.
type SeriesLayout struct {
	// Keys covers all the inputs' series. It is halved until each part fits the limits. So merges of like
	// inputs give blocks with the same ranges, which can in turn be merged into longer series.
	Keys KeyRange
	// MaxRows is passed only by a block with a single series.
	MaxRows, MaxSeries int
}

const noSeries = math.MaxUint32

// seriesMerge is the state of one call to MergeSeries. An origin numbers a series among those of all the inputs.
type seriesMerge struct {
	SeriesLayout
	inputs []VisibleSeries
	// numbers has, by origin, the number of the merged series, or noSeries if nothing of it is visible.
	numbers []uint32
	// order has the merged series as the outputs will, each with its key above its number. rows and firsts are by number.
	order        []uint64
	rows, firsts []uint32
	cells        []cell
	// touched is of no use but to have bytes fetched from memory.
	touched uint32
}

// cell is one output. It has the series of order up to end.
type cell struct {
	output
	keys   KeyRange
	end    int
	starts []uint32
}

// MergeSeries returns blocks in which each series comes once, beside the others of its metric. Of a series' samples
// at one time they have only the greatest, and repeats counts the others. Nothing of a hidden row is carried over.
func MergeSeries(inputs []VisibleSeries, layout SeriesLayout, effort Effort) (blocks []*Block, repeats int, err error) {
	m := &seriesMerge{SeriesLayout: layout, inputs: inputs}
	if err := m.join(); err != nil || len(m.order) == 0 {
		return nil, 0, err
	}
	spare := make([]uint64, len(m.order))
	m.order, spare = radixSort(m.order, spare, 32+keyLowBits, 32-keyLowBits)
	m.divide(m.order, spare, layout.Keys)
	places := make([]uint32, len(m.order))
	for place, entry := range m.order {
		places[uint32(entry)] = uint32(place)
	}

	e := newEncoder(effort)
	defer e.release()
	repeats, err = m.writeSamples(e, places)
	if err != nil {
		return nil, 0, err
	}
	m.writeLabels(e, places)
	for i := range m.cells {
		e.output = &m.cells[i].output
		data, err := e.finish()
		if err != nil {
			return nil, 0, err
		}
		b, err := Open(data)
		if err != nil {
			return nil, 0, err
		}
		blocks = append(blocks, b)
	}
	return blocks, repeats, nil
}

// join finds the series that the inputs share.
func (m *seriesMerge) join() error {
	total, largest := 0, 0
	for _, in := range m.inputs {
		total, largest = total+len(in.IDs), max(largest, len(in.IDs))
	}
	var index SeriesIndex
	index.Reserve(max(largest, total/4, min(total, 1<<18)))
	m.numbers = make([]uint32, 0, total)
	var keys []uint32
	var visible Samples
	for _, in := range m.inputs {
		keys = in.AppendKeys(keys[:0])
		cut := in.Least > in.base || in.Greatest < MaxMillis
		for i, id := range in.IDs {
			index.Expect(in.IDs, i, 0)
			rows := in.Rows(i).Len()
			if cut || in.HidesAny(i) {
				visible.Truncate(0)
				if err := in.AppendTo(&visible, i); err != nil {
					return err
				}
				rows = visible.Len()
			}
			if rows == 0 {
				m.numbers = append(m.numbers, noSeries)
				continue
			}
			number, isNew := index.Number(id)
			if isNew && !m.Keys.Has(keys[i]) {
				return damaged("a series is outside its block's keys")
			} else if isNew {
				m.order, m.rows = append(m.order, uint64(keys[i])<<32|uint64(number)), append(m.rows, 0)
				m.firsts = append(m.firsts, uint32(len(m.numbers)))
			}
			m.rows[number] += uint32(rows)
			m.numbers = append(m.numbers, number)
		}
	}
	return nil
}

// divide appends the cells for the next part of order, which is sorted by the metrics' keys.
func (m *seriesMerge) divide(part, spare []uint64, keys KeyRange) {
	for len(part) > 0 {
		n, rows := 1, int(m.rows[uint32(part[0])])
		for ; n < min(len(part), m.MaxSeries); n++ {
			rows += int(m.rows[uint32(part[n])])
			if rows > m.MaxRows {
				break
			}
		}
		if n < len(part) && keys.From < keys.To {
			lower, upper := keys.Halves()
			n = partition(part, spare, upper.From)
			m.divide(part[:n], spare, lower)
			m.divide(part[n:], spare, upper)
			return
		}
		c := cell{keys: keys, end: n}
		if len(m.cells) > 0 {
			c.end += m.cells[len(m.cells)-1].end
		}
		m.cells, part = append(m.cells, c), part[n:]
	}
}

// partition moves the entries with keys below a bound to the front, in their order, and counts them.
func partition(entries, spare []uint64, bound uint32) (n int) {
	if bound%(1<<keyLowBits) == 0 { // as they are already
		return sort.Search(len(entries), func(i int) bool { return uint32(entries[i]>>32) >= bound })
	}
	spare = spare[:0]
	for _, entry := range entries {
		if uint32(entry>>32) < bound {
			entries[n] = entry
			n++
		} else {
			spare = append(spare, entry)
		}
	}
	copy(entries[n:], spare)
	return n
}

// origins lists the inputs' series by the place of their merged series, whose are listed up to ends[place].
func (m *seriesMerge) origins(places []uint32) (origins []seriesOf, ends []uint32) {
	ends = make([]uint32, len(places)+1)
	for _, number := range m.numbers {
		if number != noSeries {
			ends[places[number]+1]++
		}
	}
	for place := range places {
		ends[place+1] += ends[place]
	}
	origins = make([]seriesOf, ends[len(places)])
	numbers := m.numbers
	for input, in := range m.inputs {
		for i, number := range numbers[:len(in.IDs)] {
			if number != noSeries {
				end := &ends[places[number]]
				origins[*end] = seriesOf{uint32(input), uint32(i)}
				*end++
			}
		}
		numbers = numbers[len(in.IDs):]
	}
	return origins, ends
}

// seriesOf is a series of one input.
type seriesOf struct{ input, series uint32 }

func (m *seriesMerge) writeSamples(e *encoder, places []uint32) (repeats int, err error) {
	origins, ends := m.origins(places)
	var samples Samples
	place, next := 0, uint32(0)
	for i := range m.cells {
		c := &m.cells[i]
		samples.Truncate(0)
		c.starts = make([]uint32, 1, c.end-place+1)
		for ; place < c.end; place++ {
			first := samples.Len()
			for ; next < ends[place]; next++ {
				if next%touchedAtOnce == 0 {
					m.touch(origins[next:min(int(next)+touchedAtOnce, len(origins))])
				}
				middle := samples.Len()
				if err := m.inputs[origins[next].input].AppendTo(&samples, int(origins[next].series)); err != nil {
					return 0, err
				}
				repeats += samples.Len()
				samples.Join(first, middle)
				repeats -= samples.Len()
			}
			c.starts = append(c.starts, uint32(samples.Len()))
		}
		if samples.Len() > MaxRows {
			return 0, tooLarge("more than %d rows", MaxRows)
		}
		e.output = &c.output
		e.putSamples(c.starts, samples, c.keys)
	}
	return repeats, nil
}

const touchedAtOnce = 64

// touch reads a little of some chunks. Those of fresh blocks lie all over, and this way it waits for many at once.
func (m *seriesMerge) touch(origins []seriesOf) {
	var times, values [touchedAtOnce]uint32
	sum := uint32(0)
	for i, o := range origins {
		t := m.inputs[o.input].SeriesTable
		times[i], values[i], sum = t.times.offsets[o.series], t.values.offsets[o.series], sum+t.times.starts[o.series]
	}
	for i, o := range origins {
		t := m.inputs[o.input].SeriesTable
		sum += uint32(t.times.data[times[i]] + t.values.data[values[i]])
	}
	m.touched = sum
}

// labelSource is a label's column in an input, and the places of that input's series.
type labelSource struct {
	*LabelColumn
	places []uint32
}

// labelSources takes each merged series' labels from the first input that has it.
func (m *seriesMerge) labelSources(places []uint32) map[string][]labelSource {
	byOrigin := m.numbers
	fill(byOrigin, noSeries)
	for number, origin := range m.firsts {
		byOrigin[origin] = places[number]
	}
	sources := map[string][]labelSource{}
	for _, in := range m.inputs {
		own := byOrigin[:len(in.IDs)]
		byOrigin = byOrigin[len(own):]
		if !slices.ContainsFunc(own, func(place uint32) bool { return place != noSeries }) {
			continue
		}
		for i := range in.Labels {
			c := &in.Labels[i]
			sources[c.Name] = append(sources[c.Name], labelSource{c, own})
		}
	}
	return sources
}

// labelMerge writes one label at a time to all the outputs.
type labelMerge struct {
	values intern.Table
	// marked has a bit for each place that has the label, and codes has the number in values of each.
	marked        []uint64
	codes, recode []uint32
	runs          []Run
	used          []uint32
	entries       intern.List
}

func (m *seriesMerge) writeLabels(e *encoder, places []uint32) {
	l := labelMerge{marked: make([]uint64, len(places)/64+1), codes: make([]uint32, len(places))}
	for name, sources := range m.labelSources(places) {
		l.gather(sources)
		start := 0
		for i := range m.cells {
			c := &m.cells[i]
			l.pick(start, c.end)
			e.output, start = &c.output, c.end
			e.putLabel(name, c.starts, l.runs, &l.entries)
		}
	}
}

func (l *labelMerge) gather(sources []labelSource) {
	l.values.Reset()
	clear(l.marked)
	for _, s := range sources {
		l.recode = resize(l.recode, s.Values.Len())
		fill(l.recode, unnumbered)
		for _, r := range s.Runs {
			code := &l.recode[r.Code]
			for _, place := range s.places[r.From:r.To] {
				if place == noSeries {
					continue
				}
				if *code == unnumbered {
					*code = l.values.Intern(s.Values.stored(int(r.Code)))
				}
				l.codes[place] = *code
				l.marked[place/64] |= 1 << (place % 64)
			}
		}
	}
	l.recode = resize(l.recode, l.values.Len())
	fill(l.recode, unnumbered)
}

// pick sets runs and entries to those of the places [start, end).
func (l *labelMerge) pick(start, end int) {
	l.runs, l.used = l.runs[:0], l.used[:0]
	l.entries.Reset()
	for w := start / 64; w <= (end-1)/64; w++ {
		for word := l.marked[w]; word != 0; word &= word - 1 {
			place := 64*w + bits.TrailingZeros64(word)
			if place < start || place >= end {
				continue
			}
			value := l.codes[place]
			if l.recode[value] == unnumbered {
				l.recode[value], l.used = l.entries.Add(l.values.At(value)), append(l.used, value)
			}
			l.runs = extendRuns(l.runs, uint32(place-start), l.recode[value])
		}
	}
	for _, value := range l.used {
		l.recode[value] = unnumbered
	}
}

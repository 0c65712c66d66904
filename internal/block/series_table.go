package block

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"sort"
	"strings"

	"github.com/zeebo/xxh3"
)

// SeriesTable is a block of samples, by series. Its labels are decoded, and its samples are not. It is immutable, safe to
// share, and keeps the block's bytes. A fresh block may list one series more than once.
type SeriesTable struct {
	IDs []SeriesID
	// Labels are in the order of their names.
	Labels []LabelColumn

	// labelTags has a hash of each label's name. A query visits many small tables that are in no processor's cache, and a search would miss at every step.
	labelTags     []uint32
	metrics       metricIndex
	base          int64
	times, values chunkList
}

// LabelColumn has a label's values. Its runs are of series, and ascend.
type LabelColumn struct {
	Name   string
	Values Strings
	Runs   []Run
}

// RunsFrom returns those of some ascending runs that end after a series. It is quickest if that is nearly all of them.
func RunsFrom(runs []Run, series uint32) []Run {
	for range 2 {
		if len(runs) == 0 || runs[0].To > series {
			return runs
		}
		runs = runs[1:]
	}
	return runs[sort.Search(len(runs), func(i int) bool { return runs[i].To > series }):]
}

// ReadSeries takes all the bytes of a block of samples.
func (h *Header) ReadSeries(data []byte) (*SeriesTable, error) {
	if h.Series == 0 || int64(len(data)) != h.Bytes {
		return nil, damaged("not a whole block of samples")
	}
	t, d := &SeriesTable{IDs: make([]SeriesID, h.Series), Labels: make([]LabelColumn, 0, len(h.places))}, decoders.Get()
	for i, at := range h.places {
		e := h.entry(i)
		label, isLabel := LabelOfField(viewString(e.name))
		if !isLabel && e.kind != Time && e.kind != Float {
			continue
		}
		d.cursor, d.arena = cursor{}, nil
		d.split(&e, h.Rows, 0, 1, data[at.offset:][:e.length])
		switch {
		case d.failed():
		case e.kind == Time:
			t.base, t.times = e.base, d.readChunks(h)
		case e.kind == Float:
			t.values = d.readChunks(h)
			if !slices.Equal(t.values.starts, t.times.starts) {
				d.fail("series do not add up")
			}
			t.values.starts = nil
		default:
			t.readLabel(d, &e, label, h.Rows)
		}
		if d.failed() {
			return nil, damaged("column %q: %s", e.name, d.failure)
		}
	}
	clear(d.pages)
	d.data = nil
	decoders.Put(d)
	slices.SortFunc(t.Labels, func(a, b LabelColumn) int { return cmp.Compare(a.Name, b.Name) })
	t.labelTags = make([]uint32, len(t.Labels))
	for i := range t.Labels {
		t.labelTags[i] = uint32(xxh3.HashString(t.Labels[i].Name))
	}
	if names := t.Label(NameLabel); names != nil {
		t.metrics = newMetricIndex(names)
	}
	if t.values.offsets == nil {
		return t, t.encodeValues(&Block{h, data})
	}
	return t, nil
}

// SeriesBytes is about the Size of what ReadSeries would return for the same bytes. It decodes nothing.
func (h *Header) SeriesBytes(data []byte) int64 {
	const bytesPerSeries, bytesPerLabel, bytesPerEntry, bytesPerRun = 28, 164, 4, 12
	size := h.TextBytes + bytesPerSeries*int64(h.Series)
	for i, at := range h.places {
		if e := h.entry(i); e.kind == String && int64(at.offset) < int64(len(data)) {
			runs, _ := binary.Uvarint(data[at.offset:]) // ReadSeries finds any damage.
			size += bytesPerLabel + bytesPerEntry*int64(e.entries) + bytesPerRun*int64(min(runs+1, uint64(e.count)))
		}
	}
	return size
}

// ListBytes bounds the memory that ListLabels takes.
func (h *Header) ListBytes(label string) int64 {
	const bytesPerEntry, bytesPerRun = 32, 24
	i, end := h.Find(FieldOfLabel(label))
	if label == "" || i == end {
		return 0
	}
	e := h.entry(i)
	return int64(e.length) + int64(e.textBytes) + bytesPerEntry*int64(e.entries) + bytesPerRun*int64(min(e.count, h.Series))
}

func (t *SeriesTable) readLabel(d *decoder, e *entry, name string, rows int) {
	runs, dictionary := d.readRuns(e, rows), Column{Direct: true}
	if !d.failed() {
		d.readDictionary(&dictionary, e)
	}
	for i, from := 0, uint32(0); len(t.IDs) < rows && i < len(runs) && !d.failed(); i++ {
		r := &runs[i]
		r.From = t.seriesAt(d, r.From, from)
		r.To = t.seriesAt(d, r.To, r.From)
		from = r.To
	}
	if d.failed() {
		return
	}
	seed := xxh3.HashString(name)
	d.labelIDs = resize(d.labelIDs, e.entries)
	for code := range d.labelIDs {
		d.labelIDs[code] = labelID(seed, dictionary.Dict.At(code))
	}
	for _, r := range runs {
		ids, add := t.IDs[r.From:r.To], d.labelIDs[r.Code]
		for i := range ids {
			ids[i].high, ids[i].low = ids[i].high+add.high, ids[i].low+add.low
		}
	}
	t.Labels = append(t.Labels, LabelColumn{name, dictionary.Dict, runs})
}

// seriesAt returns the series that begins at a row. It is seldom far past from.
func (t *SeriesTable) seriesAt(d *decoder, row, from uint32) uint32 {
	starts, reach := t.times.starts[from:], 2
	for reach < len(starts) && starts[reach-1] < row {
		reach *= 4
	}
	at, found := slices.BinarySearch(starts[:min(reach, len(starts))], row)
	if !found {
		d.fail("a label changes within a series")
		return from
	}
	return from + uint32(at)
}

// encodeValues makes the chunks of a block in which no value belongs in the Float column, which so has none.
func (t *SeriesTable) encodeValues(b *Block) error {
	values := make([]float64, b.Rows)
	for _, field := range []string{ValueField, SpecialField} {
		for i, end := b.Find(field); i < end; i++ {
			c, err := b.Column(i)
			if err != nil {
				return err
			}
			for row := range values {
				if at, present := c.Index(row); present && c.Kind == Int {
					values[row] = float64(c.Int(at))
				} else if present {
					values[row], _ = SpecialValue(c.Text(at))
				}
			}
		}
	}
	var w chunkWriter
	t.values.offsets = make([]uint32, 1, len(t.IDs)+1)
	for i := range t.IDs {
		rows := t.Rows(i)
		t.values.data = w.appendValues(t.values.data, values[rows.From:rows.To])
		t.values.offsets = append(t.values.offsets, uint32(len(t.values.data)))
	}
	return nil
}

// Label returns nil if no series has the label.
func (t *SeriesTable) Label(name string) *LabelColumn {
	wanted := uint32(xxh3.HashString(name))
	for i, tag := range t.labelTags {
		if tag == wanted && t.Labels[i].Name == name {
			return &t.Labels[i]
		}
	}
	return nil
}

// metricIndex finds the runs of a metric's name, which in a fresh block lie all over.
type metricIndex struct {
	// keys and first are by code. next links each run to the next of its code. Both hold a run's number plus one, or zero.
	keys, first, next []uint32
}

func newMetricIndex(names *LabelColumn) metricIndex {
	n := names.Values.Len()
	all := make([]uint32, 2*n+len(names.Runs))
	x := metricIndex{all[:n], all[n : 2*n], all[2*n:]}
	for code := range x.keys {
		x.keys[code] = KeysOfMetric(names.Values.At(code)).From
	}
	for i, r := range slices.Backward(names.Runs) {
		x.next[i], x.first[r.Code] = x.first[r.Code], uint32(i+1)
	}
	return x
}

// AppendMetric appends the ascending runs of the series that have a name, which is not empty.
func (t *SeriesTable) AppendMetric(dst []Run, name string) []Run {
	wanted := KeysOfMetric(name).From
	for code, key := range t.metrics.keys {
		if key != wanted {
			continue
		}
		if names := t.Label(NameLabel); names.Values.At(code) == name {
			for run := t.metrics.first[code]; run != 0; run = t.metrics.next[run-1] {
				dst = append(dst, names.Runs[run-1])
			}
		}
	}
	return dst
}

// Rows returns those of series i.
func (t *SeriesTable) Rows(i int) Span { return Span{int(t.times.starts[i]), int(t.times.starts[i+1])} }

// Chunk returns the samples of series i, in the block's memory.
func (t *SeriesTable) Chunk(i int) Chunk {
	return Chunk{t.Rows(i).Len(), t.base, t.times.at(i), t.values.at(i)}
}

// AppendKeys appends the key of each series.
func (t *SeriesTable) AppendKeys(dst []uint32) []uint32 {
	first := len(dst)
	dst = slices.Grow(dst, len(t.IDs))[:first+len(t.IDs)]
	keys := dst[first:]
	fill(keys, KeysOfMetric("").From)
	if names := t.Label(NameLabel); names != nil {
		for _, r := range names.Runs {
			fill(keys[r.From:r.To], t.metrics.keys[r.Code])
		}
	}
	for i, id := range t.IDs {
		keys[i] = id.key(keys[i])
	}
	return dst
}

// Size is the memory that the table holds beside the block's bytes.
func (t *SeriesTable) Size() int {
	size := 28*len(t.IDs) + 164*cap(t.Labels) + 4*cap(t.metrics.keys)
	for i := range t.Labels {
		size += t.Labels[i].Values.size() + 12*cap(t.Labels[i].Runs)
	}
	return size
}

// VisibleSeries is the samples of a table that have not been deleted, and have times from Least to Greatest, in milliseconds.
type VisibleSeries struct {
	*SeriesTable
	// Hidden has bit row%64 of word row/64 set for each row to leave out. It may be short, or nil.
	Hidden          []uint64
	Least, Greatest int64
}

// Hides reports whether a row is hidden.
func (v *VisibleSeries) Hides(row int) bool {
	return row/64 < len(v.Hidden) && v.Hidden[row/64]>>(row%64)&1 != 0
}

// HidesAny reports whether some row of series i is hidden.
func (v *VisibleSeries) HidesAny(i int) bool {
	if v.Hidden == nil {
		return false
	}
	rows := v.Rows(i)
	for row := rows.From; row < rows.To && row/64 < len(v.Hidden); row += 64 - row%64 {
		if v.Hidden[row/64]>>(row%64)&lowBits(min(rows.To-row, 64)) != 0 {
			return true
		}
	}
	return false
}

// AppendTo appends the visible samples of series i.
func (v *VisibleSeries) AppendTo(s *Samples, i int) error {
	first, chunk := s.Len(), v.Chunk(i)
	if err := chunk.AppendTo(s); err != nil {
		return err
	}
	if v.HidesAny(i) {
		all, rows := s.Slice(first, s.Len()), v.Rows(i)
		s.Truncate(first)
		for n, time := range all.Times {
			if !v.Hides(rows.From + n) {
				s.Append(time, all.Values[n])
			}
		}
	}
	s.Trim(first, v.Least, v.Greatest)
	return nil
}

// errSamples keeps a merge of events from making events of samples, whose repeats would then count.
var errSamples = errors.New("a block of samples can be merged only by series")

// ListLabels returns the values that a label has in any row of a block of samples, or for the empty label the labels' names.
// It reads at most that label's column. The strings share no memory with the header.
func (h *Header) ListLabels(label string, get Get) (list []string, err error) {
	for i := 0; label == "" && i < len(h.places); i++ {
		if name, isLabel := LabelOfField(h.name(i)); isLabel {
			list = append(list, strings.Clone(name))
		}
	}
	i, end := h.Find(FieldOfLabel(label))
	if label == "" || i == end {
		return list, nil
	}
	e, d, values := h.entry(i), new(decoder), Column{Direct: true}
	data, err := get(int64(h.places[i].offset), int64(e.length))
	if err != nil {
		return nil, err
	}
	d.split(&e, h.Rows, 0, 1, data)
	d.readRuns(&e, h.Rows)
	if !d.failed() {
		d.readDictionary(&values, &e)
	}
	if d.failed() {
		return nil, damaged("column %q: %s", e.name, d.failure)
	}
	for code := range e.entries {
		list = append(list, values.Dict.At(code))
	}
	return list, nil
}

package series

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/lanternwatch/shardlog/internal/block"
)

// Label is one of a series' labels. Its strings are a block's memory, so clone them to keep them.
type Label struct{ Name, Value string }

// A Selection has the samples that a selector matches in the blocks so far. It keeps them encoded, at a byte or two each, and
// keeps nothing else of the blocks. One series at a time is decoded. It is for one goroutine.
type Selection struct {
	// WithoutSamples has it find only which series have samples.
	WithoutSamples bool
	// OnlyLatest is as in a Selector. It saves most if the newest blocks are added first.
	OnlyLatest bool
	// Known, which is only read, has series that keep its numbers and are not announced. Others are numbered after all of those.
	Known block.SeriesIndex
	// Repeats counts the samples that Decode has left out.
	Repeats int

	matching
	onSeries func(labels []Label) error
	index    block.SeriesIndex
	samples  int64
	// foundKnown has a bit for each known series that has been found, and recalled counts those.
	foundKnown []uint64
	recalled   int
	// reached has, with OnlyLatest and by a series' number, a time that its last sample is not before.
	reached []int64

	// pages hold the pieces, and places has each one's. Decode sorts those by series, and then ends has where each series' end.
	pages     [][]byte
	pageBytes int
	places    []place
	ends      []uint32
	// touched is of no use but to have bytes fetched from memory.
	touched byte

	added   []uint32
	cursors []labelCursor
	labels  []Label
	scratch block.Samples
	// pieces are those of the series whose number is loaded.
	pieces []piece
	loaded int
}

type place struct{ series, page, offset uint32 }

// A piece is a series' samples from one block. Only those from least to greatest count.
type piece struct {
	block.Chunk
	first, least, greatest int64
	visible                int
}

type labelCursor struct {
	*block.LabelColumn
	rest []block.Run
}

// NewSelection returns one that gives each new series to onSeries, with its labels in the order of their names.
// Series are numbered in the order of those calls. After an error the selection is of no more use.
func NewSelection(matchers []Matcher, onSeries func(labels []Label) error) *Selection {
	return &Selection{matching: newMatching(matchers), onSeries: onSeries}
}

// Series counts those that have been found.
func (s *Selection) Series() int { return s.recalled + s.index.Len() }

// HasKnown reports whether the known series with a number has been found.
func (s *Selection) HasKnown(number int) bool {
	return number/64 < len(s.foundKnown) && s.foundKnown[number/64]>>(number%64)&1 != 0
}

// IDs returns those of all series that have a number, by that.
func (s *Selection) IDs() []block.SeriesID { return s.index.AppendIDs(s.Known.AppendIDs(nil)) }

// number returns a series' number, and whether it is to be announced.
func (s *Selection) number(id block.SeriesID) (number uint32, isNew bool) {
	number, isKnown := s.Known.Find(id)
	if !isKnown {
		number, isNew = s.index.Number(id)
		return uint32(s.Known.Len()) + number, isNew
	}
	if s.foundKnown == nil {
		s.foundKnown = make([]uint64, s.Known.Len()/64+1)
	}
	word := &s.foundKnown[number/64]
	s.recalled += int(^*word >> (number % 64) & 1)
	*word |= 1 << (number % 64)
	return number, false
}

// Samples counts those that have been found, repeats included.
func (s *Selection) Samples() int64 { return s.samples }

// Size is the memory that the selection holds, in bytes.
func (s *Selection) Size() int {
	return s.index.Size() + 5*s.Known.Len() + 8*cap(s.reached) + s.pageBytes + 12*(cap(s.places)+len(s.places))
}

// Add takes the matching series of a block. isCut says that the block may have times that are not visible.
func (s *Selection) Add(v *block.VisibleSeries, isCut bool) error {
	s.added = s.added[:0]
	likely := &s.index
	if s.Known.Len() > s.index.Len() {
		likely = &s.Known
	}
	for _, span := range s.in(v.SeriesTable) {
		for i := int(span.From); i < int(span.To); i++ {
			likely.Expect(v.IDs[:span.To], i, int(span.From))
			if s.OnlyLatest && s.hasLater(v.IDs[i], v.Greatest) {
				continue
			}
			chunk, count, err := s.visibleChunk(v, i, isCut)
			if err != nil {
				return err
			}
			if count == 0 {
				continue
			}
			number, isNew := s.number(v.IDs[i])
			if isNew {
				s.added = append(s.added, uint32(i))
			}
			if s.OnlyLatest {
				s.reached = append(s.reached, make([]int64, max(int(number)+1-len(s.reached), 0))...)
				s.reached[number] = max(s.reached[number], chunk.FirstTime(), v.Least)
			}
			if !s.WithoutSamples {
				s.samples += int64(count)
				s.keep(number, &chunk, v, count)
			}
		}
	}
	const seriesAtOnce = 256 // Few of a block's labels are used by so many neighbours.
	for some := range slices.Chunk(s.added, seriesAtOnce) {
		if err := s.announce(v.SeriesTable, some); err != nil {
			return err
		}
	}
	return nil
}

// hasLater reports whether a series is known to have a sample after a time.
func (s *Selection) hasLater(id block.SeriesID, time int64) bool {
	number, found := s.Known.Find(id)
	if !found {
		number, found = s.index.Find(id)
		number += uint32(s.Known.Len())
	}
	return found && int(number) < len(s.reached) && s.reached[number] > time
}

// visibleChunk returns a chunk without hidden rows, and how many of its samples have visible times.
func (s *Selection) visibleChunk(v *block.VisibleSeries, i int, isCut bool) (chunk block.Chunk, count int, err error) {
	if v.HidesAny(i) {
		s.scratch.Truncate(0)
		if err := v.AppendTo(&s.scratch, i); err != nil || s.scratch.Len() == 0 {
			return chunk, 0, err
		}
		return block.NewChunk(s.scratch), s.scratch.Len(), nil
	}
	chunk = v.Chunk(i)
	if !isCut {
		return chunk, chunk.Count, nil
	}
	count, err = chunk.CountBetween(v.Least, v.Greatest, &s.scratch.Times)
	return chunk, count, err
}

func (s *Selection) keep(series uint32, chunk *block.Chunk, v *block.VisibleSeries, visible int) {
	const firstPage, largestPage, headBytes = 4 << 10, 1 << 20, 7 * binary.MaxVarintLen64
	last := len(s.pages) - 1
	if size := headBytes + len(chunk.Times) + len(chunk.Values); last < 0 || cap(s.pages[last])-len(s.pages[last]) < size {
		size = max(size, min(max(s.pageBytes, firstPage), largestPage))
		s.pages, s.pageBytes, last = append(s.pages, make([]byte, 0, size)), s.pageBytes+size, last+1
	}
	s.places = append(s.places, place{series, uint32(last), uint32(len(s.pages[last]))})
	page := binary.LittleEndian.AppendUint64(s.pages[last], uint64(chunk.Base))
	if visible < chunk.Count {
		page = binary.AppendUvarint(binary.AppendUvarint(page, uint64(chunk.Count)<<1|1), uint64(visible))
		page = binary.AppendUvarint(binary.AppendUvarint(page, uint64(v.Least)), uint64(v.Greatest))
	} else {
		page = binary.AppendUvarint(page, uint64(chunk.Count)<<1)
	}
	page = binary.AppendUvarint(binary.AppendUvarint(page, uint64(len(chunk.Times))), uint64(len(chunk.Values)))
	s.pages[last] = append(append(page, chunk.Times...), chunk.Values...)
}

// pieceAt reads what keep wrote.
func (s *Selection) pieceAt(at place, p *piece) {
	data := s.pages[at.page][at.offset:]
	p.Base, data = int64(binary.LittleEndian.Uint64(data)), data[8:]
	next := func() int64 {
		v, n := binary.Uvarint(data)
		data = data[n:]
		return int64(v)
	}
	count := next()
	p.Count, p.visible, p.least, p.greatest = int(count>>1), int(count>>1), 0, block.MaxMillis
	if count&1 != 0 {
		p.visible, p.least, p.greatest = int(next()), next(), next()
	}
	times, values := next(), next()
	p.Times, p.Values = data[:times], data[times:][:values]
	p.first = p.FirstTime()
}

// announce calls onSeries for some ascending series of a table.
func (s *Selection) announce(t *block.SeriesTable, some []uint32) error {
	s.cursors = s.cursors[:0]
	for i := range t.Labels {
		if runs := block.RunsFrom(t.Labels[i].Runs, some[0]); len(runs) > 0 && runs[0].From <= some[len(some)-1] {
			s.cursors = append(s.cursors, labelCursor{&t.Labels[i], runs})
		}
	}
	for _, series := range some {
		s.labels = s.labels[:0]
		for i := range s.cursors {
			c := &s.cursors[i]
			c.rest = block.RunsFrom(c.rest, series)
			if len(c.rest) > 0 && c.rest[0].From <= series {
				s.labels = append(s.labels, Label{c.Name, c.Values.At(int(c.rest[0].Code))})
			}
		}
		if err := s.onSeries(s.labels); err != nil {
			return err
		}
	}
	clear(s.cursors)
	clear(s.labels[:cap(s.labels)])
	return nil
}

func (s *Selection) sortPlaces() {
	ends, sorted := make([]uint32, s.Known.Len()+s.index.Len()+2), make([]place, len(s.places))
	for _, p := range s.places {
		ends[p.series+2]++
	}
	for i := 2; i < len(ends); i++ {
		ends[i] += ends[i-1]
	}
	for _, p := range s.places {
		sorted[ends[p.series+1]] = p
		ends[p.series+1]++
	}
	s.ends, s.places = ends, sorted
}

// Count bounds the samples that Decode gives, and those that it takes room for. No block may be added afterwards.
func (s *Selection) Count(series int) (given, room int) {
	s.loadPieces(series)
	cut := 0
	for i := range s.pieces {
		given, cut = given+s.pieces[i].visible, max(cut, s.pieces[i].Count-s.pieces[i].visible)
	}
	return given, given + cut
}

func (s *Selection) loadPieces(series int) {
	if s.ends != nil && s.loaded == series {
		return
	}
	s.loaded = series
	if s.ends == nil {
		s.sortPlaces()
	}
	places := s.places[s.ends[series]:s.ends[series+1]]
	for _, at := range places { // This way the processor waits for all of them at once.
		s.touched += s.pages[at.page][at.offset]
	}
	s.pieces = slices.Grow(s.pieces[:0], len(places))[:len(places)]
	for i, at := range places {
		s.pieceAt(at, &s.pieces[i])
	}
}

// Decode sets into to a series' samples, one for each time, in order. No block may be added afterwards.
func (s *Selection) Decode(series int, into *block.Samples) error {
	s.loadPieces(series)
	for i := 1; i < len(s.pieces); i++ { // Blocks mostly come in the order of their times.
		if s.pieces[i].first < s.pieces[i-1].first {
			slices.SortFunc(s.pieces, func(a, b piece) int { return cmp.Compare(a.first, b.first) })
			break
		}
	}
	into.Truncate(0)
	for i := range s.pieces {
		p, before := &s.pieces[i], into.Len()
		if err := p.AppendTo(into); err != nil {
			return err
		}
		into.Trim(before, p.least, p.greatest)
		all := into.Len()
		into.Join(0, before)
		s.Repeats += all - into.Len()
	}
	if s.OnlyLatest && into.Len() > 1 {
		into.Trim(0, into.Times[into.Len()-1], block.MaxMillis)
	}
	return nil
}

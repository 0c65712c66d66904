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
	// Repeats counts the samples that Decode has left out.
	Repeats int

	matching
	onSeries func(labels []Label)
	index    block.SeriesIndex
	samples  int64

	// pages hold the pieces. A series' pieces are a list, and latest has the place of the one that was added last.
	pages     [][]byte
	pageBytes int
	latest    []place

	added   []uint32
	cursors []labelCursor
	labels  []Label
	scratch block.Samples
	pieces  []piece
}

// A place is a page's number plus one, and 32 bits lower an offset in that. Zero ends a list.
type place uint64

// A piece is a series' samples from one block. Only those from least to greatest count.
type piece struct {
	block.Chunk
	first, least, greatest int64
}

type labelCursor struct {
	*block.LabelColumn
	rest []block.Run
}

// NewSelection returns one that gives each new series to onSeries, with its labels in the order of their names.
// Series are numbered in the order of those calls.
func NewSelection(matchers []Matcher, onSeries func(labels []Label)) *Selection {
	return &Selection{matching: newMatching(matchers), onSeries: onSeries}
}

// Series counts those that have been found.
func (s *Selection) Series() int { return s.index.Len() }

// Samples counts those that have been found, repeats included.
func (s *Selection) Samples() int64 { return s.samples }

// Size is the memory that the selection holds, in bytes.
func (s *Selection) Size() int { return s.index.Size() + s.pageBytes + 8*cap(s.latest) }

// Add takes the matching series of a block. isCut says that the block may have times that are not visible.
func (s *Selection) Add(v *block.VisibleSeries, isCut bool) error {
	s.added = s.added[:0]
	for _, span := range s.in(v.SeriesTable) {
		for i := int(span.From); i < int(span.To); i++ {
			chunk, count, err := s.visibleChunk(v, i, isCut)
			if err != nil {
				return err
			}
			if count == 0 {
				continue
			}
			number, isNew := s.index.Number(v.IDs[i])
			if isNew {
				s.added, s.latest = append(s.added, uint32(i)), append(s.latest, 0)
			}
			if !s.WithoutSamples {
				s.samples += int64(count)
				s.keep(&s.latest[number], &chunk, v, count < chunk.Count)
			}
		}
	}
	const seriesAtOnce = 256 // Few of a block's labels are used by so many neighbours.
	for some := range slices.Chunk(s.added, seriesAtOnce) {
		s.announce(v.SeriesTable, some)
	}
	return nil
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

func (s *Selection) keep(latest *place, chunk *block.Chunk, v *block.VisibleSeries, isCut bool) {
	const firstPage, largestPage, headBytes = 4 << 10, 1 << 20, 7 * binary.MaxVarintLen64
	last := len(s.pages) - 1
	if size := headBytes + len(chunk.Times) + len(chunk.Values); last < 0 || cap(s.pages[last])-len(s.pages[last]) < size {
		size = max(size, min(max(s.pageBytes, firstPage), largestPage))
		s.pages, s.pageBytes, last = append(s.pages, make([]byte, 0, size)), s.pageBytes+size, last+1
	}
	page := binary.LittleEndian.AppendUint64(s.pages[last], uint64(*latest))
	page = binary.LittleEndian.AppendUint64(page, uint64(chunk.Base))
	if isCut {
		page = binary.AppendUvarint(page, uint64(chunk.Count)<<1|1)
		page = binary.AppendUvarint(binary.AppendUvarint(page, uint64(v.Least)), uint64(v.Greatest))
	} else {
		page = binary.AppendUvarint(page, uint64(chunk.Count)<<1)
	}
	page = binary.AppendUvarint(binary.AppendUvarint(page, uint64(len(chunk.Times))), uint64(len(chunk.Values)))
	*latest, s.pages[last] = place(last+1)<<32|place(len(s.pages[last])), append(append(page, chunk.Times...), chunk.Values...)
}

// pieceAt reads what keep wrote.
func (s *Selection) pieceAt(at place, p *piece) (before place) {
	data := s.pages[at>>32-1][uint32(at):]
	before, p.Base, data = place(binary.LittleEndian.Uint64(data)), int64(binary.LittleEndian.Uint64(data[8:])), data[16:]
	next := func() int64 {
		v, n := binary.Uvarint(data)
		data = data[n:]
		return int64(v)
	}
	count := next()
	p.Count, p.least, p.greatest = int(count>>1), 0, block.MaxMillis
	if count&1 != 0 {
		p.least, p.greatest = next(), next()
	}
	times, values := next(), next()
	p.Times, p.Values = data[:times], data[times:][:values]
	p.first = p.FirstTime()
	return before
}

// announce calls onSeries for some ascending series of a table.
func (s *Selection) announce(t *block.SeriesTable, some []uint32) {
	s.cursors = s.cursors[:0]
	for i := range t.Labels {
		if runs := t.Labels[i].RunsFrom(some[0]); len(runs) > 0 && runs[0].From <= some[len(some)-1] {
			s.cursors = append(s.cursors, labelCursor{&t.Labels[i], runs})
		}
	}
	for _, series := range some {
		s.labels = s.labels[:0]
		for i := range s.cursors {
			c := &s.cursors[i]
			if len(c.rest) > 0 && c.rest[0].To <= series {
				c.rest = c.rest[1:]
				if len(c.rest) > 0 && c.rest[0].To <= series {
					c.rest = c.RunsFrom(series)
				}
			}
			if len(c.rest) > 0 && c.rest[0].From <= series {
				s.labels = append(s.labels, Label{c.Name, c.Values.At(int(c.rest[0].Code))})
			}
		}
		s.onSeries(s.labels)
	}
	clear(s.cursors)
	clear(s.labels[:cap(s.labels)])
}

// Decode sets into to a series' samples, one for each time, in order.
func (s *Selection) Decode(series int, into *block.Samples) error {
	s.pieces = s.pieces[:0]
	for at := s.latest[series]; at != 0; {
		s.pieces = append(s.pieces, piece{})
		at = s.pieceAt(at, &s.pieces[len(s.pieces)-1])
	}
	slices.Reverse(s.pieces) // Blocks mostly come in the order of their times.
	for i := 1; i < len(s.pieces); i++ {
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
	return nil
}

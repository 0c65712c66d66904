package block

import (
	"math/bits"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/intern"
)

// Erasing a few rows of a sorted or clustered block is a merge in which nothing changes places.
// That needs no sort, no scattering, and no hashing of strings.

// maxErasedShare keeps the walk through the dropped rows, once for each column, cheap.
const maxErasedShare = 32

// erasure writes one block without some rows.
type erasure struct {
	*mergeWriter
	// dropped ascends, and ends with a row that there cannot be.
	dropped []uint32
	// gone is the current column's values that those rows have.
	gone []uint32
}

// Erase returns a block's other rows in the layout that it has, if that is quicker
// than a merge: the block is sorted or clustered, and few of its rows are dropped.
func Erase(in MergeInput, effort Effort) (out *Block, ok bool, err error) {
	b := &Block{in.Block.withMarks(), in.Block.data}
	n := 0
	for _, word := range in.Drop {
		n += bits.OnesCount64(word)
	}
	if !b.Sorted && !b.Clustered() || n > b.Rows/maxErasedShare {
		return nil, false, nil
	}
	dropped := listBits(nil, in.Drop, n)
	n, _ = slices.BinarySearch(dropped, uint32(b.Rows))
	dropped = dropped[:n]
	left := shape{rows: b.Rows - len(dropped), bucket: b.Bucket}
	for _, s := range b.stripes {
		if before, _ := slices.BinarySearch(dropped, uint32(s.end)); s.end > before {
			left.stripes = append(left.stripes, s.end-before)
		}
	}
	left.stripes = slices.Compact(left.stripes)
	w := newMergeWriter(&Merge{inputs: []MergeInput{in}}, []shape{left}, effort)
	defer w.release()
	e := erasure{mergeWriter: w, dropped: append(dropped, MaxRows)}
	for i := 0; i < b.NumColumns() && err == nil; i++ {
		err = e.write(b, i)
	}
	if err != nil {
		return nil, false, err
	}
	blocks, err := w.finish()
	if err != nil {
		return nil, false, err
	}
	return blocks[0], true, nil
}

func (e *erasure) write(b *Block, i int) error {
	e.arena.reset()
	c, err := b.column(i, &e.arena)
	if err != nil {
		return err
	}
	column, rows := b.entry(i), e.rowsLeft(c)
	if c.Kind == String {
		e.writeTexts(column.name, c, rows)
		return nil
	}
	e.values = resize(e.values, c.Count)
	c.widen(e.values)
	if values := without(e.values, e.gone, 1); c.Kind == Time {
		e.putTimes(values)
	} else {
		e.putInts(column.name, c.Kind, rows, values, column.scale)
	}
	return nil
}

// rowsLeft sets gone, and returns the new rows of the column's other values.
func (e *erasure) rowsLeft(c *Column) []uint32 {
	if c.Present == nil {
		e.gone = append(e.gone[:0], e.dropped[:len(e.dropped)-1]...)
		return e.counting(e.rows)
	}
	rows := c.Present.List
	if rows == nil {
		e.listed = listBits(e.listed, c.Present.Bits, c.Count)
		rows = e.listed
	}
	gone, before := e.gone[:0], 0
	for i := 0; i < len(rows); before++ {
		next, to := e.dropped[before], rows[i-len(gone):]
		n := 0
		for _, row := range rows[i:] {
			if row >= next {
				break
			}
			to[n] = row - uint32(before)
			n++
		}
		i += n
		if i < len(rows) && rows[i] == next {
			gone = append(gone, uint32(i))
			i++
		}
	}
	e.gone = gone
	return rows[:len(rows)-len(gone)]
}

// without closes s up over some ascending runs of a width, numbered as if all were that wide.
func without[T any](s []T, runs []uint32, width int) []T {
	for n, run := range runs {
		end := len(s)
		if n+1 < len(runs) {
			end = int(runs[n+1]) * width
		}
		copy(s[(int(run)-n)*width:], s[(int(run)+1)*width:end])
	}
	return s[:len(s)-len(runs)*width]
}

func (e *erasure) writeTexts(name []byte, c *Column, rows []uint32) {
	shape := c.Dict.shape
	e.entries.Reset()
	if c.Direct && c.Dict.Packed() {
		ids := intern.List{Data: without(c.Dict.data, e.gone, shape.bytes)}
		e.putTexts(name, rows, nil, &ids, shape)
		return
	}
	e.picks = resize(e.picks, c.Count)
	if c.Direct {
		copy(e.picks, e.counting(c.Count))
	}
	copyCodes(e.picks, c.Codes.U8)
	copyCodes(e.picks, c.Codes.U16)
	copyCodes(e.picks, c.Codes.U32)
	picks := without(e.picks, e.gone, 1)
	// Numbering the strings afresh leaves out those that only the dropped rows had.
	e.recode = resize(e.recode, c.Dict.Len())
	clear(e.recode)
	recode := e.recode
	for i, pick := range picks {
		if recode[pick] == 0 {
			recode[pick] = e.entries.Add(c.Dict.stored(int(pick))) + 1
		}
		picks[i] = recode[pick] - 1
	}
	e.putTexts(name, rows, picks, &e.entries, shape)
}

func copyCodes[T Uint](dst []uint32, codes []T) {
	dst = dst[:len(codes)]
	for i, code := range codes {
		dst[i] = uint32(code)
	}
}

package block

import (
	"errors"
	"maps"
	"slices"

	"github.com/lanternwatch/shardlog/internal/intern"
)

// Picker copies some rows of some columns into a small block of their own.
type Picker struct {
	header  *Header
	rows    []uint32
	columns map[int]*picked
}

// picked is one column's values in the rows that are wanted.
type picked struct {
	// rows counts within the new block.
	rows []uint32
	// vals is numbers as the column's entry has them, base included.
	vals    []int64
	codes   []uint32
	entries intern.Table
	spelled []byte
}

// NewPicker takes at least one row, in ascending order, and keeps the slice.
func (h *Header) NewPicker(rows []uint32) (*Picker, error) {
	if len(rows) == 0 || !rises(rows) || int(rows[len(rows)-1]) >= h.Rows {
		return nil, errors.New("the rows to pick must ascend within the block")
	}
	return &Picker{h, rows, map[int]*picked{}}, nil
}

func rises(rows []uint32) bool {
	for i := 1; i < len(rows); i++ {
		if rows[i] <= rows[i-1] {
			return false
		}
	}
	return true
}

// Take picks from column i, which is decoded whole.
func (p *Picker) Take(i int, c *Column) {
	out := new(picked)
	for n, row := range p.rows {
		if at, ok := c.Index(int(row)); ok {
			out.add(n, c, at)
		}
	}
	p.columns[i] = out
}

// add gives row n value at of c.
func (p *picked) add(n int, c *Column, at int) {
	p.rows = append(p.rows, uint32(n))
	switch {
	case c.Kind == String:
		if !c.Direct {
			at = int(c.Codes.At(at))
		}
		p.spelled = c.Dict.Append(p.spelled[:0], at)
		p.codes = append(p.codes, p.entries.Intern(p.spelled))
	case c.Floats != nil:
		p.vals = append(p.vals, floatKey(c.Floats[at]))
	default:
		p.vals = append(p.vals, c.Int(at))
	}
}

// Block returns the rows in their order, with the columns that were taken, of
// which time must be one. A column that has no value in them is left out.
func (p *Picker) Block() (*Block, error) {
	if p.columns[TimeColumn] == nil {
		return nil, errors.New("a block needs its times")
	}
	e := newEncoder(Fast)
	defer e.release()
	e.rows = len(p.rows)
	for _, i := range slices.Sorted(maps.Keys(p.columns)) {
		switch column, c := p.header.entry(i), p.columns[i]; column.kind {
		case Time:
			e.putTimes(c.vals)
		case String:
			e.putTexts(column.name, c.rows, c.codes, &c.entries.List, idShape{})
		default:
			e.putInts(column.name, column.kind, c.rows, c.vals, column.scale)
		}
	}
	data, err := e.finish()
	if err != nil {
		return nil, err
	}
	return Open(data)
}

package block

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/intern"
)

// maxGapBytes is how much that is not wanted is fetched to save a request.
const maxGapBytes = 48 << 10

// Get returns exactly a range of a block's bytes.
type Get func(offset, length int64) ([]byte, error)

// Picker copies some rows of some columns into a small block of their own. Each
// column needs one call to Take or Fetch. Those may run side by side.
type Picker struct {
	header  *Header
	rows    []uint32
	columns map[int]*picked
}

// picked is one column's values in the rows that are wanted.
type picked struct {
	entry
	offset int64
	// The column is either decoded already, or has the pages that are needed in held.
	decoded *Column
	held    map[int][]byte

	// rows counts within the new block. It is nil until the values are picked.
	rows []uint32
	// vals is numbers as the entry has them, base included. For strings it is numbers
	// in texts, or while coded is set, in the column's dictionary.
	vals    []int64
	coded   bool
	texts   intern.Table
	spelled []byte
}

// NewPicker takes at least one row, in ascending order, and keeps the slice. Time
// is added to the columns.
func (h *Header) NewPicker(rows []uint32, columns []int) (*Picker, error) {
	if len(rows) == 0 || !rises(rows) || int(rows[len(rows)-1]) >= h.Rows {
		return nil, errors.New("the rows to pick must ascend within the block")
	}
	p := &Picker{h, rows, map[int]*picked{}}
	for _, i := range append([]int{TimeColumn}, columns...) {
		p.columns[i] = &picked{entry: h.entry(i), offset: int64(h.places[i].offset)}
	}
	return p, nil
}

func rises[T uint32 | int64](rows []T) bool {
	for i := 1; i < len(rows); i++ {
		if rows[i] <= rows[i-1] {
			return false
		}
	}
	return true
}

// Columns lists the columns in order.
func (p *Picker) Columns() []int { return slices.Sorted(maps.Keys(p.columns)) }

// Take gives the picker all of column i.
func (p *Picker) Take(i int, c *Column) { p.columns[i].decoded = c }

// Fetch gets the pages of column i that are needed. It decodes nothing, unless the
// dictionary is so large that it pays to learn first which pages of it are needed.
func (p *Picker) Fetch(i int, get Get) error {
	c := p.columns[i]
	var wanted []int
	for _, row := range p.rows {
		if n := c.pageOf(row); len(wanted) == 0 || n != wanted[len(wanted)-1] {
			wanted = append(wanted, n)
		}
	}
	dictionary := c.rowPages(p.header.Rows)
	if c.length-c.pageStart(dictionary) > maxGapBytes {
		if err := c.fetch(wanted, get); err != nil {
			return err
		}
		if err := p.pickRows(c); err != nil {
			return err
		}
		wanted = wanted[:0]
		for _, code := range c.vals {
			wanted = append(wanted, dictionary+int(code>>c.dictShift))
		}
		slices.Sort(wanted)
		return c.fetch(slices.Compact(wanted), get)
	}
	for n := dictionary; n < c.pages(); n++ {
		wanted = append(wanted, n)
	}
	return c.fetch(wanted, get)
}

func (e *entry) pageOf(row uint32) int {
	if e.shift == 0 {
		return 0
	}
	return int(row >> e.shift)
}

// fetch gets some ascending pages, and those that lie close together at once.
func (c *picked) fetch(pages []int, get Get) error {
	if c.held == nil {
		c.held = make(map[int][]byte, len(pages))
	}
	for len(pages) > 0 {
		n := 1
		for n < len(pages) && c.pageStart(pages[n])-c.pageStart(pages[n-1]+1) <= maxGapBytes {
			n++
		}
		start := c.pageStart(pages[0])
		var data []byte
		if length := c.pageStart(pages[n-1]+1) - start; length > 0 {
			var err error
			data, err = get(c.offset+int64(start), int64(length))
			if err != nil {
				return err
			}
			if len(data) != length {
				return damaged("column %q is cut short", c.name)
			}
		}
		for _, page := range pages[:n] {
			c.held[page] = data[c.pageStart(page)-start : c.pageStart(page+1)-start]
		}
		pages = pages[n:]
	}
	return nil
}

// pickRows reads the values, or their codes if the dictionary is in other pages.
func (p *Picker) pickRows(c *picked) error {
	c.rows, c.coded = []uint32{}, c.decoded == nil && c.rowPages(p.header.Rows) < c.pages()
	a := borrowArena()
	defer a.release()
	source, page, first := c.decoded, -1, 0
	for n, row := range p.rows {
		if c.decoded == nil && c.pageOf(row) != page {
			page = c.pageOf(row)
			a.reset()
			var err error
			source, err = p.header.decode(&c.entry, page, page+1, c.held[page], a)
			if err != nil {
				return err
			}
			first = page << c.shift
		}
		if at, ok := source.Index(int(row) - first); ok {
			c.rows, c.vals = append(c.rows, uint32(n)), append(c.vals, c.value(source, at))
		}
	}
	return nil
}

func (c *picked) value(source *Column, at int) int64 {
	switch {
	case source.Direct:
		return c.keep(source, at)
	case c.coded:
		return int64(source.Codes.At(at))
	case source.Kind == String:
		return c.keep(source, int(source.Codes.At(at)))
	case source.Floats != nil:
		return floatKey(source.Floats[at])
	}
	return source.Int(at)
}

func (c *picked) keep(source *Column, entry int) int64 {
	c.spelled = source.Dict.Append(c.spelled[:0], entry)
	return int64(c.texts.Intern(c.spelled))
}

// lookUp turns codes into strings, a page of the dictionary at a time.
func (p *Picker) lookUp(c *picked) error {
	order := make([]int, len(c.vals))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(c.vals[a], c.vals[b]) })
	a := borrowArena()
	defer a.release()
	var source *Column
	page, dictionary := -1, c.rowPages(p.header.Rows)
	for _, i := range order {
		if n := dictionary + int(c.vals[i]>>c.dictShift); n != page {
			page = n
			a.reset()
			var err error
			source, err = p.header.decode(&c.entry, page, page+1, c.held[page], a)
			if err != nil {
				return err
			}
		}
		c.vals[i] = c.keep(source, int(c.vals[i]&(1<<c.dictShift-1)))
	}
	c.coded = false
	return nil
}

// Block returns the rows in their order. A column that has no value in them is left out.
func (p *Picker) Block() (*Block, error) {
	e := newEncoder(Fast)
	defer e.release()
	e.rows = len(p.rows)
	for _, i := range p.Columns() {
		c := p.columns[i]
		if c.rows == nil {
			if err := p.pickRows(c); err != nil {
				return nil, err
			}
		}
		if c.coded {
			if err := p.lookUp(c); err != nil {
				return nil, err
			}
		}
		switch c.kind {
		case Time:
			e.putTimes(c.vals)
		case String:
			// Entries that never repeat must be in the order of their rows.
			var entries intern.Table
			codes := make([]uint32, len(c.vals))
			for i, text := range c.vals {
				codes[i] = entries.Intern(c.texts.At(uint32(text)))
			}
			e.putTexts(c.name, c.rows, codes, &entries.List, idShape{})
		default:
			e.putInts(c.name, c.kind, c.rows, c.vals, c.scale)
		}
	}
	data, err := e.finish()
	if err != nil {
		return nil, err
	}
	return Open(data)
}

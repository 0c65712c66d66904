package block

import (
	"encoding/binary"

	"github.com/klauspost/compress/huff0"

	"github.com/lanternwatch/shardlog/internal/base/pool"
)

// decoder reads one page run of a column. Apart from the cursor it is scratch space.
type decoder struct {
	cursor
	// arena, if set, is where the column's memory comes from.
	arena *arena
	pages []page

	plane, tails        []byte
	work, places, highs []uint32
	wide, wideHighs     []uint64
	huffman             huff0.Scratch
	labelIDs            []SeriesID
}

// page is one that has been verified, and whose head has been read.
type page struct {
	data []byte
	// rows is zero in a dictionary, where count is of entries instead of values.
	rows, count, textBytes int
}

var decoders pool.Of[decoder]

// Decode verifies and decodes column i, given exactly the range that Info names.
func (h *Header) Decode(i int, data []byte) (*Column, error) {
	e := h.entry(i)
	return h.decode(&e, 0, e.pages(), data, nil)
}

// DecodePageRun is Decode for a page run, whose first row becomes row zero.
func (h *Header) DecodePageRun(p PageRun, data []byte) (*Column, error) {
	e := h.entry(p.Column)
	return h.decode(&e, p.first, p.end, data, nil)
}

// decode reads pages [first, end). A dictionary is as much of it as they hold.
func (h *Header) decode(e *entry, first, end int, data []byte, a *arena) (*Column, error) {
	if len(data) != e.pageStart(end)-e.pageStart(first) {
		return nil, damaged("column %q is cut short", e.name)
	}
	d, c := decoders.Get(), new(Column)
	if err := d.decode(c, h, e, first, end, data, a); err != nil {
		return nil, err
	}
	if cap(d.plane)+cap(d.tails)+4*cap(d.work)+8*cap(d.wide) <= maxPooledBytes {
		decoders.Put(d)
	}
	return c, nil
}

// decode is Header.decode into c, given data of the right length.
func (d *decoder) decode(c *Column, h *Header, e *entry, first, end int, data []byte, a *arena) error {
	d.cursor, d.arena = cursor{}, a
	*c = Column{Kind: e.kind, Step: 1, Direct: e.direct()}
	d.split(e, h.Rows, first, end, data)
	if !d.failed() && h.Series > 0 && e.kind != Int {
		d.readBySeries(c, e, h)
	} else if !d.failed() {
		d.read(c, e, h)
	}
	if e.kind == Time && h.Sorted && !d.failed() && !h.agrees(c, first<<e.shift) {
		d.fail("times are not those in the header")
	}
	if d.at != len(d.data) && (end != e.pages() || e.length != e.minLength()) {
		d.fail("bytes left over")
	}
	if d.failed() {
		return damaged("column %q: %s", e.name, d.failure)
	}
	clear(d.pages)
	d.data, d.arena = nil, nil
	return nil
}

// split verifies the pages and lists them. Their counts then lie within the entry's.
func (d *decoder) split(e *entry, rows, first, end int, data []byte) {
	d.pages = d.pages[:0]
	if e.shift == 0 {
		d.data = data
		if checksum(data) != e.checksum {
			d.fail("it fails its checksum")
		}
		d.pages = append(d.pages, page{rows: rows, count: e.count, textBytes: e.textBytes})
		if e.kind == String && !e.direct() {
			d.pages = append(d.pages, page{count: e.entries, textBytes: e.textBytes})
		}
		return
	}
	rowPages, values, textBytes := e.rowPages(rows), e.count, e.textBytes
	for n := first; n < end && !d.failed(); n++ {
		length := e.pageStart(n+1) - e.pageStart(n)
		d.data, d.at, data = data[:length], 0, data[length:]
		if checksum(d.data) != binary.LittleEndian.Uint32(e.table[n*tableBytes+4:]) {
			d.fail("it fails its checksum")
		}
		var p page
		if n < rowPages {
			p.rows = min(1<<e.shift, rows-n<<e.shift)
			p.count = d.count(min(p.rows, values))
			values -= p.count
			if e.count == rows && p.count != p.rows {
				d.fail("values missing")
			}
		} else {
			p.count = min(1<<e.dictShift, e.entries-(n-rowPages)<<e.dictShift)
		}
		if p.count > 0 && (n >= rowPages || e.direct()) {
			p.textBytes = d.count(textBytes)
			textBytes -= p.textBytes
		}
		p.data, d.data, d.at = d.data[d.at:], nil, 0
		d.pages = append(d.pages, p)
	}
	if first == 0 && end == e.pages() && (values != 0 || textBytes != 0) {
		d.fail("pages do not add up")
	}
}

// read fills c from the pages.
func (d *decoder) read(c *Column, e *entry, h *Header) {
	entries, textBytes := 0, 0
	for _, p := range d.pages {
		c.Rows += p.rows
		if p.rows > 0 {
			c.Count += p.count
		}
		if p.rows == 0 || c.Direct {
			entries, textBytes = entries+p.count, textBytes+p.textBytes
		}
	}
	c.Present = d.newPresence(c, e.count, h.Rows)
	if e.kind == String {
		d.newTexts(c, e, entries, textBytes)
	} else {
		d.newNumbers(c, e)
	}
	row, value, entry := 0, 0, 0
	for _, p := range d.pages {
		if e.shift != 0 && d.at != len(d.data) {
			d.fail("bytes left over")
		}
		if d.failed() {
			return
		}
		if e.shift != 0 {
			d.data, d.at = p.data, 0
		}
		if p.rows > 0 && c.Present != nil {
			d.presence(c.Present, row, value, p)
		}
		switch {
		case p.count == 0:
		case p.rows == 0 || c.Direct:
			d.texts(&c.Dict, entry, p)
			entry += p.count
		case e.kind == String:
			d.codes(&c.Codes, value, value+p.count, c.MaxCode)
		default:
			d.numbers(c, e, value, value+p.count, h.Sorted && e.kind == Time)
		}
		row, value = row+p.rows, value+p.count
	}
}

// agrees checks times, which begin at row first, against the header's samples.
func (h *Header) agrees(times *Column, first int) bool {
	for i := max(first>>h.sampleShift, 1); i <= len(h.samples) && i<<h.sampleShift < first+times.Rows; i++ {
		if row := i<<h.sampleShift - first; row >= 0 && times.Int(row) != h.samples[i-1] {
			return false
		}
	}
	return true
}

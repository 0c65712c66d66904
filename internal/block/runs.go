package block

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/base/intern"
)

// The header of a clustered block lists the runs of each column whose strings come in long
// ones, as a key's do. So a reader finds one service's rows without fetching anything.

// minRunRows is the least mean length of the runs that are listed.
const minRunRows = 256

// runList is one column's, still encoded.
type runList struct {
	column int
	data   []byte
}

func runTag(text []byte) uint16 { return uint16(xxh3.Hash(text)) }

// listRuns is told of each String column that has a dictionary.
func (e *encoder) listRuns(column *entry, rows, codes []uint32, entries *intern.List, t *texts) {
	most := max(e.rows/minRunRows, 1<<minShift)
	if e.stripes == nil || column.count < e.rows/2 || column.entries > most {
		return
	}
	list, end := e.plane[:0], uint32(0)
	var spelled []byte
	for from, to := 0, 0; from < len(codes); from, most = to, most-1 {
		code := codes[from]
		for to < len(codes) && codes[to] == code {
			to++
		}
		if most == 0 {
			return
		}
		if w := t.shape.bytes; w != 0 {
			spelled = t.shape.spell(spelled[:0], t.packed[int(code)*w:][:w])
		} else {
			spelled = append(spelled[:0], entries.At(code)...)
		}
		first, last := uint32(from), uint32(to-1)
		if column.count < e.rows {
			first, last = rows[first], rows[last]
		}
		list = binary.LittleEndian.AppendUint16(list, runTag(spelled))
		list, end = binary.AppendUvarint(binary.AppendUvarint(list, uint64(first-end)), uint64(last-first)), last+1
	}
	e.plane, e.runLists = list, e.runLists+1
	e.runs = append(binary.AppendUvarint(appendName(e.runs, column.name), uint64(len(list))), list...)
}

func (h *Header) readRuns(c *cursor) {
	h.runs = make([]runList, c.count(len(h.places)))
	for i := range h.runs {
		h.runs[i] = runList{h.readTextColumn(c), c.take(c.count(maxHeaderBytes))}
	}
}

// readTextColumn reads a field's name, and returns its String column.
func (h *Header) readTextColumn(c *cursor) int {
	first, end := h.Find(viewString(c.name()))
	if first == end || h.entry(end-1).kind != String {
		c.fail("no such column")
		return TimeColumn
	}
	return end - 1
}

// RowsWith returns ascending spans outside which String column i is not text, going by the header alone.
func (h *Header) RowsWith(i int, text string) (spans []Span, known bool) {
	if h.Bucket.Field != "" && !h.Bucket.MayHaveText(h.name(i), text) {
		return nil, true
	}
	at := slices.IndexFunc(h.runs, func(l runList) bool { return l.column == i })
	if at < 0 {
		return nil, false
	}
	c, want, end := cursor{data: h.runs[at].data}, runTag([]byte(text)), 0
	for c.at < len(c.data) {
		tag := uint16(c.byte()) | uint16(c.byte())<<8
		first := end + c.count(h.Rows)
		end = first + c.count(h.Rows) + 1
		if c.failed() || end > h.Rows {
			return nil, false
		}
		if tag == want {
			spans = append(spans, Span{first, end})
		}
	}
	return spans, true
}

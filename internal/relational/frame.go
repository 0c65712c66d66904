package relational

import (
	"sort"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// The parser's bits for a window's frame. Each of those for its start is followed by the same for its end.
const (
	frameGiven          = 0x1
	frameRange          = 0x2
	frameRows           = 0x4
	frameGroups         = 0x8
	startUnboundedFirst = 0x20
	startUnboundedLast  = 0x80
	startCurrentRow     = 0x200
	startPreceding      = 0x800
	excludeCurrentRow   = 0x8000
	excludeGroup        = 0x10000
	excludeTies         = 0x20000
)

// frame is the rows of its partition that a window function sees from each row.
type frame struct {
	options    int32
	start, end edge
}

// edge is one end of a frame.
type edge struct {
	// options has the edge's bits in the places of the start's.
	options int32
	isEnd   bool
	offset  *expression
	// limit, for RANGE with an offset, is the current row's key moved by the offset.
	limit *expression
	key   sortKey
}

func (p *planner) compileFrame(over *pg.WindowDef, orderBy []sortKey) frame {
	f := frame{options: over.FrameOptions, start: edge{options: over.FrameOptions}, end: edge{options: over.FrameOptions >> 1, isEnd: true}}
	if f.options&frameGroups != 0 && len(orderBy) == 0 {
		refuse("a frame of GROUPS needs an ORDER BY")
	}
	for i, e := range []*edge{&f.start, &f.end} {
		offset := []*pg.Node{over.StartOffset, over.EndOffset}[i]
		switch {
		case offset == nil:
			continue
		case f.options&frameRange == 0:
			e.offset = p.compile(castNode(offset, "int8"))
			continue
		case len(orderBy) != 1:
			refuse("a frame of RANGE with an offset needs an ORDER BY of one column")
		}
		e.key = orderBy[0]
		if t := e.key.of.slot.Type; isQuoted(offset) && (t == value.TypeTime || t == value.TypeInterval) {
			offset = castNode(offset, "interval")
		} else if isQuoted(offset) {
			offset = castNode(offset, "numeric")
		}
		symbol := "+"
		if (e.options&startPreceding != 0) != e.key.descending {
			symbol = "-"
		}
		from := e.key.of.node
		if e.key.of.slot.Declared.Kind == sql.TimeOfDay {
			from = castNode(from, "interval") // A frame does not wrap round midnight, as a time of day does.
		}
		e.offset, e.limit = p.compile(offset), p.compile(operatorNode(symbol, from, offset))
	}
	return f
}

// span is the rows of a partition from start up to, but not including, end.
type span struct{ start, end int }

func (s span) len() int { return max(s.end-s.start, 0) }

// spans returns the frame of row i, which must be the current row. EXCLUDE cuts it in up to three parts.
func (f *frame) spans(w *partition, i int) [3]span {
	whole := span{f.position(w, &f.start, i), f.position(w, &f.end, i)}
	var cut span
	switch {
	case f.options&excludeCurrentRow != 0:
		cut = span{i, i + 1}
	case f.options&(excludeGroup|excludeTies) != 0:
		cut = span{w.firstPeer(i), w.endOfPeers(i)}
	default:
		return [3]span{whole}
	}
	parts := [3]span{{whole.start, min(whole.end, cut.start)}, {}, {max(whole.start, cut.end), whole.end}}
	if f.options&excludeTies != 0 {
		parts[1] = span{max(whole.start, i), min(whole.end, i+1)}
	}
	return parts
}

// position returns where an edge of row i's frame lies: before its first row, or after its last.
func (f *frame) position(w *partition, e *edge, i int) int {
	switch {
	case e.options&startUnboundedFirst != 0:
		return 0
	case e.options&startUnboundedLast != 0:
		return len(w.rows)
	}
	var steps int64
	if e.options&startCurrentRow == 0 {
		offset := e.offset.eval()
		if offset.IsNull() || offset.IsNumber() && offset.Float() < 0 || offset.Kind() == value.KindInterval && value.Order(offset, value.Interval(0, 0)) < 0 {
			refuse("a frame's offset must not be NULL or negative")
		}
		if e.limit == nil {
			steps = min(offset.Int(), int64(len(w.rows)))
		} else if at, found := e.search(w, offset); found {
			return at
		}
		if e.options&startPreceding != 0 {
			steps = -steps
		}
	}
	if e.isEnd {
		steps++
	}
	if f.options&frameRows != 0 {
		return min(max(i+int(steps), 0), len(w.rows))
	}
	return w.groupStarts[min(max(w.groupOf[i]+int(steps), 0), len(w.groupStarts)-1)]
}

// search finds an edge of RANGE. It fails if the current row's key is NULL, or of the
// wrong type for the offset, and then the edge is that of the row's peers.
func (e *edge) search(w *partition, offset value.Value) (at int, found bool) {
	key, limit := w.registers[e.key.of.id], e.limit.eval()
	switch {
	case limit.IsNull() && (key.Type() == offset.Type() || key.Type() == value.TypeTime):
		refuse("a frame's offset leads out of the range of its ORDER BY's type; write UNBOUNDED, or a smaller offset")
	case limit.IsNull():
		return 0, false
	case limit.Type() != key.Type():
		refuse("a frame of RANGE is ordered by strings here; cast them, as in ORDER BY started::timestamptz")
	case e.key.of.slot.Declared.Kind == sql.TimeOfDay && (offset.Months() != 0 || offset.Days() != 0):
		refuse("over times of day, PostgreSQL ignores the days and months of a frame's offset; write it in hours")
	}
	keyOf := w.buffer.column(e.key.of)
	at = sort.Search(len(w.rows), func(i int) bool {
		order := e.key.compare(keyOf(w.rows[i]), limit)
		return order > 0 || order == 0 && !e.isEnd
	})
	return at, true
}

// frameAggregate follows a frame through one partition. While the frame only
// moves forward, it adds the rows that enter and takes out those that leave.
type frameAggregate struct {
	call   *windowCall
	memory reservation
	state  aggregateState
	spans  [3]span // that state holds
	result value.Value
}

func (a *frameAggregate) at(w *partition, i int) value.Value {
	spans, was := a.call.frame.spans(w, i), a.spans[0]
	if a.state != nil && spans == a.spans {
		return a.result
	}
	now := spans[0]
	whole := a.call.frame.options&(excludeCurrentRow|excludeGroup|excludeTies) == 0
	forward := whole && now.start >= was.start && now.start <= was.end && now.end >= was.end && was.start <= was.end
	if a.state != nil && forward && (now.start == was.start || a.slides()) {
		a.feed(w, span{was.end, now.end}, 1)
		a.feed(w, span{was.start, now.start}, -1)
	} else if a.state != nil && !whole && a.removesAnyRow() {
		for k := range spans {
			a.move(w, a.spans[k], spans[k])
		}
	} else {
		a.restart(w)
		for _, s := range spans {
			a.feed(w, s, 1)
		}
	}
	a.spans, a.result = spans, w.resultOf(a.call.aggregate, a.state)
	return a.result
}

func (a *frameAggregate) slides() bool {
	for _, part := range a.call.aggregate.parts {
		if !slides(part) {
			return false
		}
	}
	return true
}

// removesAnyRow reports whether rows can be taken out in any order, which a frame with EXCLUDE needs in order to slide.
func (a *frameAggregate) removesAnyRow() bool {
	for _, part := range a.state {
		switch part.(type) {
		case *counter, *summer:
		default:
			return false
		}
	}
	return true
}

// move adds the rows that are only in now, and takes out those that are only in was.
func (a *frameAggregate) move(w *partition, was, now span) {
	feedWithout := func(s, other span, count int64) {
		if other.len() == 0 {
			other = span{s.end, s.end}
		}
		a.feed(w, span{s.start, min(s.end, other.start)}, count)
		a.feed(w, span{max(s.start, other.end), s.end}, count)
	}
	feedWithout(now, was, 1)
	feedWithout(was, now, -1)
}

func (a *frameAggregate) restart(w *partition) {
	a.memory.release()
	a.state = w.newState(a.call.aggregate, &a.memory)
	for _, part := range a.state {
		if e, isExtreme := part.(*extreme); isExtreme {
			e.sliding = true
		}
	}
}

func (a *frameAggregate) feed(w *partition, s span, count int64) {
	for i := s.start; i < s.end; i++ {
		w.countRow()
		w.visit(i)
		w.accumulate(a.call.aggregate, a.state, i, count)
	}
}

package state

import (
	"slices"
	"sort"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/views/grid"
	"github.com/lanternwatch/shardlog/internal/query/views/meta"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A rowTable is decoded rows in memory, in the order that they arrived. It is immutable: adding
// or hiding rows gives another, which shares its columns.
type rowTable struct {
	table *block.Table // nil while there are no rows
	// hidden has the rows that deletes have hidden since they arrived.
	hidden engine.RowSet
	runs   []run
	fieldsHad
	// appender is nil once the table is finished. Only an advance uses it.
	appender *block.Appender
	bytes    int64
	// textBytes is the part of bytes that withoutText would free. It is set when the table is finished.
	textBytes int64

	// first is the number of a late table's first row, among all of its flow's late rows.
	first uint64
	began time.Time
}

// This does not compile unless a table can hold twice the text that it is let grow to.
const _ uint = block.MaxTextBytes - 2*meta.MaxTableBytes

// A run is neighbouring rows of a table that came from one shard.
type run struct {
	rows  block.Span
	times sql.Range
	shard logtypes.Shard
	// source is nil unless they were the outliers of a fresh block.
	source *source
}

// An addition is rows on their way to a table.
type addition struct {
	selections []block.Selection
	runs       []run
}

func (a *addition) add(s block.Selection, r run) {
	if len(s.Rows) > 0 {
		a.selections, a.runs = append(a.selections, s), append(a.runs, r)
	}
}

func (t *rowTable) len() int {
	if len(t.runs) == 0 {
		return 0
	}
	return t.runs[len(t.runs)-1].rows.To
}

func (t *rowTable) end() uint64 { return t.first + uint64(t.len()) }

// span covers the times of the rows.
func (t *rowTable) span() sql.Range {
	if t.table == nil {
		return sql.NoTime
	}
	return sql.Range{Min: t.table.MinTime, Max: t.table.MaxTime}
}

// resume returns an appender that has exactly t's rows. A step that failed may have added others to t's own.
func (t *rowTable) resume(fields []string) (*block.Appender, error) {
	if t.appender.Rows() == t.len() {
		return t.appender, nil
	}
	a := new(block.Appender)
	if t.table == nil {
		return a, nil
	}
	return a, a.Append([]block.Selection{t.selection(allRows(t.table.All()))}, fields)
}

// with returns the table with more rows. It should get about expected in all. Nobody may read it before its flush.
func (t *rowTable) with(more addition, fields []string, expected int) (_ *rowTable, err error) {
	if len(more.runs) == 0 {
		return t, nil
	}
	next, end := *t, t.len()
	next.appender, err = t.resume(fields)
	if err != nil {
		return nil, err
	}
	next.appender.Expected = expected
	if err := next.appender.Append(more.selections, fields); err != nil {
		return nil, err
	}
	for i, r := range more.runs {
		r.rows = block.Span{From: end, To: end + len(more.selections[i].Rows)}
		next.runs, end = append(next.runs, r), r.rows.To
	}
	return &next, nil
}

// flush shows the rows that have been added. It changes only a table that has yet to be published.
func (t *rowTable) flush() {
	if t.len() == 0 || t.table != nil && t.table.Rows == t.len() {
		return
	}
	t.setTable(t.appender.Table())
	t.bytes += int64(t.appender.ScratchSize())
}

func (t *rowTable) setTable(table *block.Table) {
	const runBytes = 48
	t.table, t.bytes = table, 0
	if t.hidden != nil {
		t.hidden = t.hidden.Clone(t.len())
	}
	if table != nil {
		t.bytes = int64(table.Size() + runBytes*len(t.runs) + table.Rows/8)
	}
}

// finished returns the table in a form that takes no more rows.
func (t *rowTable) finished(fields []string) (*rowTable, error) {
	if t.appender == nil {
		return t, nil
	}
	appender, err := t.resume(fields)
	if err != nil {
		return nil, err
	}
	next := *t
	next.appender = nil
	next.setTable(appender.Finish())
	next.textBytes = next.bytes - next.withoutText().bytes
	return &next, nil
}

func (t *rowTable) selection(rows []uint32) block.Selection {
	return block.Selection{Header: t.table.Header, Columns: t.table, Rows: rows}
}

func (t *rowTable) runOf(row int) int {
	return sort.Search(len(t.runs), func(i int) bool { return t.runs[i].rows.To > row })
}

// A Portion is the rows of a table that a scan of a range of times should take.
type Portion struct {
	engine.Block
	Within sql.Range
}

// appendPortion adds t's rows in a range of times, if it may have any.
func (t *rowTable) appendPortion(dst []Portion, within sql.Range) []Portion {
	return t.appendRows(dst, within, block.Span{To: t.len()})
}

// appendRows is appendPortion for some of the rows, at least one.
func (t *rowTable) appendRows(dst []Portion, within sql.Range, rows block.Span) []Portion {
	if !grid.Overlap(within, t.span()) {
		return dst
	}
	runs := t.runs[t.runOf(rows.From) : t.runOf(rows.To-1)+1]
	for len(runs) > 0 && !grid.Overlap(runs[0].times, within) {
		runs = runs[1:]
	}
	for _, last := range slices.Backward(runs) {
		if grid.Overlap(last.times, within) {
			b := BlockOf(t.table)
			b.Hidden, b.Only = t.hidden, block.Span{From: max(rows.From, runs[0].rows.From), To: min(rows.To, last.rows.To)}
			return append(dst, Portion{b, within})
		}
	}
	return dst
}

// RowsOf counts the rows that a scan of the portions looks at.
func RowsOf(portions []Portion) (rows int64) {
	for i := range portions {
		rows += int64(portions[i].Only.Len())
	}
	return rows
}

// BlockOf presents rows in memory to the engine.
func BlockOf(t *block.Table) engine.Block { return engine.Block{Header: t.Header, Columns: t} }

func allRows(span block.Span) []uint32 {
	rows := make([]uint32, span.Len())
	for i := range rows {
		rows[i] = uint32(span.From + i)
	}
	return rows
}

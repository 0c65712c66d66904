package scan

import (
	"context"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/words"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/blockcache"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A block's runs, filters and word index tell which of its rows a plan's strings and words may be in. Only those are read.

// gapShare is the part of a block's rows that is scanned to join two spans, which so are never more than this many.
const gapShare = 32

// proseBytes is how much of a column's text is decoded and scanned at a time. It so stays in the processor's cache, and needs no new memory.
// That would not pay with more than maxCutColumns to be sliced each time.
const proseBytes, maxCutColumns = 512 << 10, 32

// aim is what is known of a plan's rows in a block.
type aim struct {
	// ruledOut is set if there are none.
	ruledOut bool
	// absent has strings that the block lacks, of which the plan needs one, if any are known.
	absent []engine.Needle
	// hits is as in engine.Block.
	hits map[words.Term][]int
	// chosen counts the rows that the task's reader was narrowed to, if that went by more than time.
	chosen int
}

// narrow sets narrowed and aim, for a plan that may be nil. With a nil store it fails with blockcache.ErrNotCached
// if a read might spare much more.
func (t *task) narrow(ctx context.Context, plan *sql.Plan, store blockcache.Getter) error {
	t.narrowed, t.aim = t.reader.Within(t.Within.Min, t.Within.Max), aim{}
	h := t.reader.Header()
	if plan == nil || t.reader.Whole() && !h.IsIndexed() {
		return nil
	}
	inTime := h.Between(t.Within.Min, t.Within.Max)
	rows, err := t.rowsFor(ctx, plan, store, []block.Span{inTime})
	t.ruledOut = err == nil && rows == nil
	if rows == nil {
		return err
	}
	rows = h.Union(rows, h.Rows/gapShare)
	for _, span := range rows {
		t.chosen += span.Len()
	}
	if t.chosen > inTime.Len()/2 {
		rows, t.chosen = []block.Span{inTime}, 0
	}
	// A pass keeps notes on the whole block.
	if h.LargestTextBytes > 2*proseBytes && plan.Pass == nil {
		columns := engine.AppendColumns(nil, plan, engine.Block{Header: h, Hits: t.hits}, t.Within)
		columns = slices.DeleteFunc(columns, func(i int) bool { return t.reader.TextToDecode(i) == 0 })
		if cut := h.CutByProse(rows, columns, proseBytes); len(cut) > 1 && len(columns) <= maxCutColumns {
			t.narrowed = t.reader.Only(cut)
			return nil
		}
	}
	if t.chosen > 0 {
		t.narrowed = t.reader.Only(rows)
	}
	return nil
}

// rowsFor narrows some rows to those that may matter to a plan.
func (t *task) rowsFor(ctx context.Context, plan *sql.Plan, store blockcache.Getter, rows []block.Span) ([]block.Span, error) {
	h := t.reader.Header()
	for _, needles := range engine.Needles(plan, h) {
		spans, known, err := t.rowsWithAny(ctx, store, needles)
		if err != nil {
			return nil, err
		}
		if known && spans == nil {
			t.absent = needles
			break
		}
		// A row without any of them must not even raise a warning.
		if known && engine.RulesOut(ctx, plan, engine.Block{Header: h, Absent: needles}) {
			rows = block.Intersect(rows, h.Union(spans, 0))
		}
	}
	if engine.RulesOut(ctx, plan, engine.Block{Header: h, Absent: t.absent}) {
		return nil, nil
	}
	return rows, nil
}

// rowsWithAny returns spans, in any order, outside which no row has any of the needles.
func (t *task) rowsWithAny(ctx context.Context, store blockcache.Getter, needles []engine.Needle) (spans []block.Span, known bool, err error) {
	for _, needle := range needles {
		some, known, err := t.rowsWith(ctx, store, needle)
		if !known || err != nil {
			return nil, false, err
		}
		spans = append(spans, some...)
	}
	return spans, true, nil
}

func (t *task) rowsWith(ctx context.Context, store blockcache.Getter, needle engine.Needle) (spans []block.Span, known bool, err error) {
	h := t.reader.Header()
	if needle.Column != engine.AnyColumn {
		spans, known = h.RowsWith(needle.Column, needle.Text)
		if known || t.narrowed.Has(needle.Column) {
			return spans, known, nil
		}
		known, err = t.reader.Lacks(ctx, store, needle.Column, needle.Text)
		return nil, known, err
	}
	if !h.HasWords() {
		return nil, false, nil
	}
	term := words.Term(needle.Text)
	hits, err := t.reader.FindTerm(ctx, store, term)
	if err != nil {
		return nil, false, err
	}
	if t.hits == nil {
		t.hits = map[words.Term][]int{}
	}
	t.hits[term] = hits.Columns
	for n, column := range hits.Columns {
		if needle.Field == "" || needle.Field == h.Info(column).Name {
			spans = append(spans, hits.Rows[n]...)
		}
	}
	return spans, true, nil
}

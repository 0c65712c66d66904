package engine

import (
	"context"
	"errors"
	"slices"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine/agg"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A plan with a Table has no answer of its own. Its partials make that table, and encode it as a Tabulated, from which other plans are
// answered. So a view can keep a table current just as it does any result.

// A TableOrder is what sql.Plan.Table holds.
type TableOrder interface {
	sql.Table
	Tabulation() Tabulation
}

var (
	errTableGivenUp = errors.New("a table has too many classes")
	errTableLost    = errors.New("a table has fewer events than those that were merged into it")
	errOnlyATable   = errors.New("a table's plan has no answer, and its result stays on its node")
)

// A Tabulated is one table of some events, in memory. As a summary does, it may count rows that have been deleted since, and has those beside it. It is immutable.
type Tabulated struct {
	// classes has the States of each measure, which are nil for one that was given up.
	classes Classes
	events  int64
	bytes   int
	// removed may be nil. Its rows are counted here, or in a table that is always read together with this one.
	removed *block.Table
	// kept is shared with the tables that differ only in their removed rows.
	kept *keptResults
}

// Tabulated returns the result of a plan with a Table, or nil for that of any other.
func (f Encoded) Tabulated() *Tabulated { return f.table }

func (t *Tabulated) size() int {
	switch {
	case t == nil:
		return 0
	case t.removed == nil:
		return t.bytes
	}
	return t.bytes + t.removed.Size()
}

// Events counts them, with the removed ones.
func (t *Tabulated) Events() int64 { return t.events }

// RemovedRows counts those that a reader must subtract.
func (t *Tabulated) RemovedRows() int64 {
	if t.removed == nil {
		return 0
	}
	return int64(t.removed.Rows)
}

// Has reports whether the table has some measures. A negative number stands for none.
func (t *Tabulated) Has(measures []int) bool {
	return !slices.ContainsFunc(measures, func(m int) bool { return m >= 0 && t.classes.States[m] == nil })
}

// AddClasses adds all of the table's events to a partial. measures has the one for each of its aggregates, or a negative number if the keys give that.
func (t *Tabulated) AddClasses(ctx context.Context, to *Partial, measures []int) error {
	classes := t.classes
	classes.States = sql.Map(measures, func(m int) *States {
		if m < 0 {
			return nil
		}
		return t.classes.States[m]
	})
	return to.ScanClasses(ctx, &classes, sql.AllTime)
}

// AddRemoved adds the removed rows to a partial.
func (t *Tabulated) AddRemoved(ctx context.Context, to *Partial) error {
	if t.removed == nil {
		return nil
	}
	return to.Scan(ctx, Block{Header: t.removed.Header, Columns: t.removed}, sql.AllTime)
}

// Without returns a table that has a block's rows in a range as removed ones too. plan is the one that made it.
func (f Encoded) Without(ctx context.Context, plan *sql.Plan, rows Block, within sql.Range) (Encoded, error) {
	t := tabulating{fields: plan.Fields}
	if err := t.remove(ctx, rows, within); err != nil || len(t.removed) == 0 {
		return f, err
	}
	t.keepRemoved(f.table.removed)
	next := *f.table
	var err error
	next.removed, err = t.joinRemoved()
	return Encoded{table: &next}, err
}

// tabulating is the state of a plan with a Table.
type tabulating struct {
	order  Tabulation
	fields []string
	env    *agg.Env // the partial's
	// tabulator is nil until there is something to add.
	tabulator *Tabulator
	removed   []*block.Table
	// removing has scans give their rows to removed.
	removing bool
	// merged counts the events of the tables that were added.
	merged int64
}

func (t *tabulating) table() *Table {
	if t.tabulator == nil {
		t.tabulator = NewTabulator([]Tabulation{t.order})
	}
	return t.tabulator.Tables[0]
}

// note takes in the outcome of a change, and returns the partial's error.
func (t *tabulating) note(err error) error {
	t.env.Fail(err)
	if t.tabulator != nil && t.table().IsGivenUp() {
		t.env.Fail(errTableGivenUp)
	}
	t.env.Charge(0)
	return t.env.Err
}

func (t *tabulating) addRows(ctx context.Context, b Block, within sql.Range) error {
	if t.removing {
		return t.note(t.remove(ctx, b, within))
	}
	table := t.table()
	return t.note(t.tabulator.Scan(ctx, b, within, []*Table{table}))
}

// addClasses takes States by the table's measures, of which none may be nil unless the table has given it up.
func (t *tabulating) addClasses(ctx context.Context, c *Classes, within sql.Range) error {
	table := t.table()
	return t.note(t.tabulator.ScanClasses(ctx, c, within, table))
}

func (t *tabulating) addTabulated(from *Tabulated) error {
	if from == nil || t.env.Err != nil {
		return t.env.Err
	}
	for m, states := range from.classes.States {
		if states == nil {
			t.table().GiveUpMeasure(m)
		}
	}
	t.keepRemoved(from.removed)
	t.merged += from.events
	return t.addClasses(context.Background(), &from.classes, sql.AllTime)
}

// addDifference keeps the rows that are gone, and leaves subtracting them to the table's readers.
func (t *tabulating) addDifference(p *Partial, addAll, addGone func(*Partial) error) error {
	if err := addAll(p); err != nil {
		return err
	}
	t.removing = true
	defer func() { t.removing = false }()
	return addGone(p)
}

func (t *tabulating) keepRemoved(rows *block.Table) {
	if rows != nil {
		t.removed = append(t.removed, rows)
	}
}

func (t *tabulating) remove(ctx context.Context, b Block, within sql.Range) error {
	if !within.Overlaps(b.Header.MinTime, b.Header.MaxTime) {
		return nil
	}
	s := vector.NewScanner(ctx, b, nil, within)
	defer s.Release()
	selection := block.Selection{Header: b.Header, Columns: b.Columns}
	s.EachChunk(nil, false, func(rows vector.Selection) bool {
		for _, r := range rows {
			selection.Rows = append(selection.Rows, uint32(s.Base+int(r)))
		}
		return true
	})
	if s.Err != nil {
		return s.Err
	}
	rows, _, err := block.Gather([]block.Selection{selection}, t.fields)
	t.keepRemoved(rows)
	return err
}

func (t *tabulating) joinRemoved() (*block.Table, error) {
	if len(t.removed) == 1 {
		return t.removed[0], nil
	}
	joined, _, err := block.Gather(sql.Map(t.removed, func(rows *block.Table) block.Selection { return everyRow(rows.Header, rows) }), t.fields)
	return joined, err
}

func everyRow(h *block.Header, columns Columns) block.Selection {
	all := block.Selection{Header: h, Columns: columns, Rows: make([]uint32, h.Rows)}
	for i := range all.Rows {
		all.Rows[i] = uint32(i)
	}
	return all
}

func (t *tabulating) encode() (_ Encoded, err error) {
	if t.empty() {
		return Encoded{}, nil
	}
	table := t.table()
	made := &Tabulated{classes: Classes{Events: table.Events(), States: make([]*States, len(table.Measures))}}
	for _, n := range made.classes.Events {
		made.events += int64(n)
	}
	if made.events < t.merged {
		return Encoded{}, errTableLost
	}
	keys, err := t.keys()
	if err != nil {
		return Encoded{}, err
	}
	made.classes.Block, made.bytes = Block{Header: keys.Header, Columns: keys}, keys.Size()+8*keys.Rows
	for m, call := range table.Measures {
		data, ok := table.AppendStates(nil, m)
		if !ok {
			continue
		}
		made.classes.States[m], err = ReadStates(call, slices.Clone(data), keys.Rows)
		if err != nil {
			return Encoded{}, err
		}
		made.bytes += made.classes.States[m].Size()
	}
	made.kept = &keptResults{room: made.bytes / keptShare}
	made.bytes += made.kept.room
	made.removed, err = t.joinRemoved()
	return Encoded{table: made}, err
}

// keys returns the classes' rows.
func (t *tabulating) keys() (*block.Table, error) {
	data, err := t.table().EncodeKeys()
	if err != nil {
		return nil, err
	}
	b, err := block.Open(data)
	if err != nil {
		return nil, err
	}
	var rows block.Appender
	if err := rows.Append([]block.Selection{everyRow(b.Header, b)}, t.fields); err != nil {
		return nil, err
	}
	return rows.Finish(), nil
}

// empty disregards removed rows, which are among the events unless they lack the table's Only field.
func (t *tabulating) empty() bool {
	return t.merged == 0 && (t.tabulator == nil || len(t.table().Events()) == 0)
}

func (t *tabulating) reset() { t.tabulator, t.removed, t.merged = nil, nil, 0 }

func (t *tabulating) Size() (bytes int) {
	if t.tabulator != nil {
		bytes = t.table().bytes
	}
	for _, rows := range t.removed {
		bytes += rows.Size()
	}
	return bytes
}

func (t *tabulating) scan(*vector.Scanner, vector.Predicate) { t.env.Fail(errOnlyATable) }
func (t *tabulating) merge(*agg.Input)                       { t.env.Fail(errOnlyATable) }
func (t *tabulating) finish(context.Context, *output) error  { return errOnlyATable }

func (t *tabulating) append(dst []byte, _ agg.Encoding) []byte {
	t.env.Fail(errOnlyATable)
	return dst
}

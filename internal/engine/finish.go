package engine

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine/agg"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// Result is an answer's columns, rows and warnings.
type Result struct {
	Columns  []ResultColumn
	Rows     [][]value.Value
	Warnings []string
	// Raised is the set that Warnings explains.
	Raised sql.Warnings
}

// ResultColumn describes a column. Its Type is TypeAny if the values are of
// several types, or if there are none and neither query nor Shape settles it.
type ResultColumn struct {
	Name string
	Type value.Type
}

// Shape is what Finish needs besides the plan.
type Shape struct {
	// MaxRows is the most rows that the result may have, or zero for any number.
	MaxRows int
	// Fields are the dataset's, which * lists even if no returned event has them.
	Fields []string
	// TypeOf, if set, gives the one type that a field has in the dataset, or
	// TypeAny. It types a column that has no values to go by.
	TypeOf func(field string) value.Type
	// Asked is what all encodings that went into the partial were written for.
	Asked Ask
}

// Finish returns the plan's result over all that the partial holds. Rows that
// ORDER BY leaves tied are ordered by their keys if they are groups, and newest
// first if they are events. The result shares the partial's memory and stays
// charged to it, so Release is the only call that may follow. The error may be an *UnprovenError.
func (p *Partial) Finish(ctx context.Context, shape Shape) (*Result, error) {
	if p.plan.Dataset == "" {
		b, err := loneEvent()
		p.env.Fail(err)
		if err == nil {
			p.env.Fail(p.Scan(ctx, Block{Header: b.Header, Columns: b}, p.plan.Range))
		}
	}
	if p.env.Err != nil {
		return nil, p.env.Err
	}
	return p.finishWith(ctx, shape, func(out *output) error { return p.state.finish(ctx, out) })
}

// finishWith makes a result of the rows that write gives to the output.
func (p *Partial) finishWith(ctx context.Context, shape Shape, write func(*output) error) (*Result, error) {
	defer p.Under(ctx)()
	out := &output{partial: p, shape: shape, warnings: p.warnings, offset: p.plan.Offset}
	out.Rows = [][]value.Value{}
	if !p.plan.Star {
		for _, c := range p.plan.Columns {
			out.addColumn(c.Name, c.Expr.Type, c.Expr.Field())
		}
	}
	err := write(out)
	if _, unproven := errors.AsType[*UnprovenError](err); unproven {
		return nil, err
	}
	p.env.Fail(err)
	p.env.Fail(tooLarge(out.warnings))
	if !p.env.Charge(out.bytes) {
		return nil, p.env.Err
	}
	out.resolveTypes()
	out.warnings |= out.cutWarning()
	out.Warnings, out.Raised = p.plan.Explain(out.warnings), out.warnings
	return &out.Result, nil
}

// loneEvent is what a SELECT without FROM scans.
var loneEvent = sync.OnceValues(func() (*block.Block, error) {
	data, err := block.Build([]block.Row{{}}, block.Fast)
	if err != nil {
		return nil, err
	}
	return block.Open(data)
})

// output takes sorted rows and applies DISTINCT, OFFSET and LIMIT.
type output struct {
	Result
	partial  *Partial
	shape    Shape
	warnings sql.Warnings
	offset   int64 // rows still to pass over
	bytes    int
	charged  int // bytes, when check last looked
	seen     map[string]struct{}
	key      []byte
	spare    []value.Value // for rows to come
	fields   []string      // for each column, the field that it shows, or ""

	chosen sql.ChosenNumbers
	// cutChecked says that every row that was left out has been compared with chosen.
	cutChecked bool
}

func (o *output) cutWarning() sql.Warnings {
	return o.partial.plan.CutWarning(&o.chosen, len(o.Rows)).When(!o.cutChecked)
}

func (o *output) addColumn(name string, t value.Type, field string) {
	o.Columns, o.fields = append(o.Columns, ResultColumn{name, t}), append(o.fields, field)
}

// check says whether to go on at the given step of a loop, which is using
// scratch bytes. Aggregates can be slow to work out, so it looks often.
func (o *output) check(ctx context.Context, step uint32, scratch int) error {
	const chargeEvery = 1 << 20
	if step%64 != 0 && o.bytes < o.charged+chargeEvery {
		return o.partial.env.Err
	}
	o.charged = o.bytes
	if !o.partial.env.Charge(max(o.bytes, o.partial.env.Output) + scratch) {
		return o.partial.env.Err
	}
	return ctx.Err()
}

func (o *output) full() bool { return int64(len(o.Rows)) == o.partial.plan.Limit }

// skip passes over the next row, if that can be done without looking at it.
func (o *output) skip() bool {
	if o.offset == 0 || o.partial.plan.Distinct {
		return false
	}
	o.offset--
	return true
}

// newRow cuts rows from one allocation, unless DISTINCT may drop most of them.
func (o *output) newRow(width int) []value.Value {
	if o.partial.plan.Distinct {
		return make([]value.Value, width)
	}
	if len(o.spare) < width {
		o.spare = make([]value.Value, width*min(len(o.Rows)+1, 64))
	}
	row := o.spare[:width:width]
	o.spare = o.spare[width:]
	return row
}

func (o *output) add(row []value.Value) {
	if o.partial.plan.Distinct && o.repeats(row) {
		return
	}
	if o.offset > 0 {
		o.offset--
		return
	}
	if most := o.shape.MaxRows; most > 0 && len(o.Rows) == most {
		o.partial.env.Fail(tooManyRows(most))
		return
	}
	for _, v := range row {
		o.bytes += v.Size()
	}
	o.Rows = append(o.Rows, row)
}

func (o *output) repeats(row []value.Value) bool {
	// Many columns can share one long string, so the key can be far larger than what the row holds.
	size := 0
	for _, v := range row {
		size += v.Size()
	}
	if size > agg.ChargeUnit && !o.partial.env.Charge(o.bytes+2*size) {
		return true
	}
	o.key = o.key[:0]
	for _, v := range row {
		o.key = value.AppendKey(o.key, v)
	}
	if _, ok := o.seen[string(o.key)]; ok {
		return true
	}
	if o.seen == nil {
		o.seen = map[string]struct{}{}
	}
	o.seen[string(o.key)] = struct{}{}
	o.bytes += len(o.key) + 32
	return false
}

// resolveTypes gives a column that could hold anything the type of its values,
// if they have just one.
func (o *output) resolveTypes() {
	for i := range o.Columns {
		c := &o.Columns[i]
		if c.Type != value.TypeAny {
			continue
		}
		hasValue := func(row []value.Value) bool { return !row[i].IsNull() }
		if o.shape.TypeOf != nil && o.fields[i] != "" && !slices.ContainsFunc(o.Rows, hasValue) {
			c.Type = o.shape.TypeOf(o.fields[i])
			continue
		}
		for _, row := range o.Rows {
			if t := row[i].Type(); c.Type == value.TypeAny {
				c.Type = t
			} else if t != value.TypeAny && t != c.Type {
				c.Type = value.TypeAny
				break
			}
		}
	}
}

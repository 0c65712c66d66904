package bind

import (
	"cmp"
	"slices"
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// RowCompiler makes expressions over rows that are results already, for package
// relational. In the trees that it is given, names have been resolved: a Var or a
// SubPlan node stands for a slot of the row. All of its expressions share one set of Warnings.
type RowCompiler struct {
	t       Binder
	layout  Layout
	nowSlot *sql.Expr
}

// NewRowCompiler returns a compiler. slotOf gives what Slot returned for a Var or a SubPlan, and slotType
// the type that a slot's fields are known to have. That is asked only for a quoted literal's sake.
// filledFrom is as in ItemsOf.
func NewRowCompiler(planning *sql.Meter, now int64, params []value.Value, slotOf func(*pg.Node) *sql.Expr, slotType func(slot int) value.Type, filledFrom func(slot int) []*sql.Expr) *RowCompiler {
	return &RowCompiler{t: Binder{builder: builder{meter: planning, Now: value.Time(now)}, Statement: &parse.Statement{}, params: params, slotOf: slotOf, slotType: slotType, filledFrom: filledFrom}}
}

// slotName is how a slot appears in a warning.
type slotName string

func (n slotName) String() string { return string(n) }

// Slot returns the expression that reads a slot, which may hold the value of any
// of like. With none of those, it is like a field.
func (c *RowCompiler) Slot(slot int, name string, like []*sql.Expr) *sql.Expr {
	// Name only has to differ from any field's, and to lead back to the slot.
	e := &sql.Expr{Op: sql.OpSlot, Slot: slot, Name: strconv.Itoa(slot), Source: slotName(name), Type: commonType(like), Declared: commonDeclared(like),
		Weight: nodeWeight + len(name), Aggregated: true, IntegerCast: len(like) > 0, ClockSpan: len(like) > 0}
	c.t.noteMixedTimes(like)
	for _, from := range like {
		e.Temporal, e.ByBytes, e.Dotted = e.Temporal || from.Temporal, e.ByBytes || from.ByBytes, e.Dotted || from.Dotted
		e.IntegerCast, e.ClockSpan = e.IntegerCast && from.IntegerCast, e.ClockSpan && isClockSpan(from)
		e.Quotient = cmp.Or(e.Quotient, from.Quotient)
	}
	if c.t.nodes == nil {
		c.t.nodes = map[string]*sql.Expr{}
	}
	e.ID = len(c.t.nodes)
	c.t.nodes["slot "+strconv.Itoa(e.ID)] = e
	return e
}

// Check translates an expression, which may hold aggregates. The result tells its type, and must not be evaluated.
func (c *RowCompiler) Check(node *pg.Node) (e *sql.Expr, err error) {
	defer Catch(&err)
	defer func(before Folded) { c.t.Folds = before }(c.t.Folds)
	return c.t.asColumn(c.t.Bind(node), c.t.integerForm(node)), nil
}

// asColumn returns a copy of e that tells a slot how its values divide.
func (b *builder) asColumn(e *sql.Expr, form integerForm) *sql.Expr {
	column := *e
	column.Quotient, column.IntegerCast = b.quotientIn(e), form == integerCasts
	return &column
}

// Compile translates an expression that has no aggregates.
func (c *RowCompiler) Compile(node *pg.Node) (e *sql.Expr, err error) {
	defer Catch(&err)
	e = c.translate(func() *sql.Expr { return c.t.Shown(c.t.Usable(c.t.Typed(c.t.Bind(node)))) })
	c.layout.Place(e)
	return e, nil
}

// CompileCondition is Compile for an expression that should be a boolean.
func (c *RowCompiler) CompileCondition(node *pg.Node) (e *sql.Expr, err error) {
	defer Catch(&err)
	e = c.translate(func() *sql.Expr { return c.t.Shown(c.t.Only(c.t.Bind(node), tBool, "a condition")) })
	c.layout.Place(e)
	return e, nil
}

// NoteKey refuses what is likely to be a mistake in an expression that is grouped by.
func (c *RowCompiler) NoteKey(node *pg.Node) (err error) {
	defer Catch(&err)
	defer func(before Folded) { c.t.Folds = before }(c.t.Folds)
	c.t.refuseQuotients(c.t.Bind(node))
	return nil
}

// CompileAggregate translates a call of an aggregate into an expression over the
// results of one or more Aggs. slotFor gives the slot that will hold each.
func (c *RowCompiler) CompileAggregate(node *pg.Node, slotFor func(*sql.Agg) int) (e *sql.Expr, err error) {
	defer Catch(&err)
	slots := map[*sql.Expr]*sql.Expr{}
	var replace func(*sql.Expr) *sql.Expr
	replace = func(e *sql.Expr) *sql.Expr {
		if known := slots[e]; known != nil {
			return known
		}
		made := *e
		made.Slots, made.Args = nil, slices.Clone(e.Args)
		if e.Op == sql.OpAggregate {
			made = sql.Expr{Op: sql.OpSlot, Type: e.Type, Declared: e.Declared, Slot: slotFor(e.Agg), Source: e.Agg, ByBytes: e.ByBytes}
			e.Agg.Arg, e.Agg.Filter = c.t.Shown(e.Agg.Arg), c.t.Shown(e.Agg.Filter)
			c.layout.Place(e.Agg.Arg)
			c.layout.Place(e.Agg.Filter)
			if e.Agg.Warn == 0 {
				e.Agg.Warn = c.layout.Warning(e.Agg)
			}
		}
		for i, arg := range made.Args {
			made.Args[i] = replace(arg)
		}
		slots[e] = &made
		return &made
	}
	e = replace(c.translate(func() *sql.Expr { return c.t.Bind(node) }))
	c.layout.Place(e)
	return e, nil
}

// Folded says which of the values that change from run to run have become constants of compiled expressions.
type Folded struct {
	Now    bool
	Times  bool // nodes made by TimeLiteral
	Params bool // only those that are times
}

// Folded returns that for all the expressions so far.
func (c *RowCompiler) Folded() Folded { return c.t.Folds }

// TypedByValue reports whether the type of any expression, even one that was only checked, depended on the values of its constants.
func (c *RowCompiler) TypedByValue() bool { return c.t.typedByValue }

// ReadNowFrom has compiled expressions read now() from a slot wherever it need not be a constant.
func (c *RowCompiler) ReadNowFrom(slot *sql.Expr) { c.nowSlot = slot }

// translate returns what build makes, with now() as a slot if it can.
func (c *RowCompiler) translate(build func() *sql.Expr) *sql.Expr {
	withSlot := func() (e *sql.Expr, err error) {
		defer Catch(&err)
		defer func() { c.t.nowSlot = nil }()
		c.t.nowSlot = c.nowSlot
		return build(), nil
	}
	e, err := withSlot()
	if err != nil {
		return build()
	}
	return e
}

// Refusal is [Plan.Refusal] for the compiled expressions.
func (c *RowCompiler) Refusal(w sql.Warnings) error {
	return (&sql.Plan{Sites: c.layout.Sites}).Refusal(w)
}

// Explain returns a sentence for each warning in w.
func (c *RowCompiler) Explain(w sql.Warnings) []string {
	return (&sql.Plan{Sites: c.layout.Sites, TextWarnings: c.t.TextWarnings}).Explain(w)
}

// SetOptions gives the compiler the options of its statement.
func (c *RowCompiler) SetOptions(options sql.Options) { c.t.options = options }

// TakeSamples says that the parameters are only samples, so that nothing will be evaluated.
func (c *RowCompiler) TakeSamples() { c.t.sampling = true }

// Infer gives types to the parameters in an expression that have none in params,
// as InferParams does. The expression itself should have the type want.
func (c *RowCompiler) Infer(node *pg.Node, want value.Type, params []sql.Param, typeOfSlot func(int) value.Type) {
	in := inference{statement: c.t.Statement, fields: bySlot(typeOfSlot), params: params, scratch: Binder{slotOf: c.t.slotOf}}
	// The slots' ids must not be given out again.
	in.scratch.builder, in.scratch.nodes = c.t.builder, c.t.nodes
	in.want(node, sql.Param{Type: want})
	parse.Walk(node, in.visit)
	c.t.params = make([]value.Value, len(params))
	for i, p := range params {
		c.t.params[i] = p.Sample()
	}
}

func bySlot(typeOfSlot func(int) value.Type) sql.FieldTypes {
	return func(name string) value.Type {
		slot, _ := strconv.Atoi(name)
		return typeOfSlot(slot)
	}
}

// TypeOverSlots returns the one type that all of exprs but NULLs have, given those of the slots, or TypeAny.
func TypeOverSlots(exprs []*sql.Expr, typeOfSlot func(int) value.Type) value.Type {
	return TypeOverFields(exprs, bySlot(typeOfSlot))
}

// TypeOverFields is TypeOverSlots for a plan's expressions.
func TypeOverFields(exprs []*sql.Expr, fields sql.FieldTypes) value.Type {
	return (&sql.Expr{Op: sql.OpCoalesce, Args: exprs}).TypeOver(fields)
}

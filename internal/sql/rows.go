package sql

import (
	"cmp"
	"slices"
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// RowCompiler makes expressions over rows that are results already, for package
// relational. In the trees that it is given, names have been resolved: a Var or a
// SubPlan node stands for a slot of the row. All of its expressions share one set of Warnings.
type RowCompiler struct {
	t       translator
	layout  layout
	nowSlot *Expr
}

// NewRowCompiler returns a compiler. slotOf gives what Slot returned for a Var or a SubPlan.
func NewRowCompiler(planning *Meter, now int64, params []value.Value, slotOf func(*pg.Node) *Expr) *RowCompiler {
	return &RowCompiler{t: translator{builder: builder{meter: planning, now: value.Time(now)}, statement: &Statement{}, params: params, slotOf: slotOf}}
}

// LearnTypesFrom gives the compiler the type that a slot's fields are known to have. It asks only for a quoted literal's sake.
func (c *RowCompiler) LearnTypesFrom(slotType func(slot int) value.Type) { c.t.slotType = slotType }

// slotName is how a slot appears in a warning.
type slotName string

func (n slotName) String() string { return string(n) }

// Slot returns the expression that reads a slot, which may hold the value of any
// of like. With none of those, it is like a field.
func (c *RowCompiler) Slot(slot int, name string, like []*Expr) *Expr {
	// Name only has to differ from any field's, and to lead back to the slot.
	e := &Expr{Op: OpSlot, Slot: slot, Name: strconv.Itoa(slot), source: slotName(name), Type: commonType(like), Declared: commonDeclared(like),
		weight: nodeWeight + len(name), aggregated: true, integerCast: len(like) > 0, clockSpan: len(like) > 0}
	c.t.noteMixedTimes(like)
	for _, from := range like {
		e.temporal = e.temporal || from.temporal
		e.integerCast, e.clockSpan = e.integerCast && from.integerCast, e.clockSpan && from.isClockSpan()
		e.quotient = cmp.Or(e.quotient, from.quotient)
	}
	if c.t.nodes == nil {
		c.t.nodes = map[string]*Expr{}
	}
	e.id = len(c.t.nodes)
	c.t.nodes["slot "+strconv.Itoa(e.id)] = e
	return e
}

// Check translates an expression, which may hold aggregates. The result tells its type, and must not be evaluated.
func (c *RowCompiler) Check(node *pg.Node) (e *Expr, err error) {
	defer catch(&err)
	defer func(before Folded) { c.t.folds = before }(c.t.folds)
	translated := c.t.expr(node)
	checked := *translated
	checked.quotient = c.t.quotientIn(translated)
	checked.integerCast = c.t.integerForm(node) == integerCasts
	return &checked, nil
}

// Compile translates an expression that has no aggregates.
func (c *RowCompiler) Compile(node *pg.Node) (e *Expr, err error) {
	defer catch(&err)
	e = c.translate(func() *Expr { return c.t.usable(c.t.typed(c.t.expr(node))) })
	c.layout.place(e)
	return e, nil
}

// CompileCondition is Compile for an expression that should be a boolean.
func (c *RowCompiler) CompileCondition(node *pg.Node) (e *Expr, err error) {
	defer catch(&err)
	e = c.translate(func() *Expr { return c.t.only(c.t.expr(node), tBool, "a condition") })
	c.layout.place(e)
	return e, nil
}

// NoteKey refuses what is likely to be a mistake in an expression that is grouped by.
func (c *RowCompiler) NoteKey(node *pg.Node) (err error) {
	defer catch(&err)
	defer func(before Folded) { c.t.folds = before }(c.t.folds)
	c.t.refuseQuotients(c.t.expr(node))
	return nil
}

// CompileAggregate translates a call of an aggregate into an expression over the
// results of one or more Aggs. slotFor gives the slot that will hold each.
func (c *RowCompiler) CompileAggregate(node *pg.Node, slotFor func(*Agg) int) (e *Expr, err error) {
	defer catch(&err)
	slots := map[*Expr]*Expr{}
	var replace func(*Expr) *Expr
	replace = func(e *Expr) *Expr {
		if known := slots[e]; known != nil {
			return known
		}
		made := *e
		made.Slots, made.Args = nil, slices.Clone(e.Args)
		if e.Op == opAggregate {
			made = Expr{Op: OpSlot, Type: e.Type, Declared: e.Declared, Slot: slotFor(e.agg), source: e.agg}
			c.layout.place(e.agg.Arg)
			c.layout.place(e.agg.Filter)
			if e.agg.Warn == 0 {
				e.agg.Warn = c.layout.warning(e.agg)
			}
		}
		for i, arg := range made.Args {
			made.Args[i] = replace(arg)
		}
		slots[e] = &made
		return &made
	}
	e = replace(c.translate(func() *Expr { return c.t.expr(node) }))
	c.layout.place(e)
	return e, nil
}

// Folded says which of the values that change from run to run have become constants of compiled expressions.
type Folded struct {
	Now    bool
	Times  bool // nodes made by TimeLiteral
	Params bool // only those that are times
}

// Folded returns that for all the expressions so far.
func (c *RowCompiler) Folded() Folded { return c.t.folds }

// TypedByValue reports whether the type of any expression, even one that was only checked, depended on the values of its constants.
func (c *RowCompiler) TypedByValue() bool { return c.t.typedByValue }

// ReadNowFrom has compiled expressions read now() from a slot wherever it need not be a constant.
func (c *RowCompiler) ReadNowFrom(slot *Expr) { c.nowSlot = slot }

// translate returns what build makes, with now() as a slot if it can.
func (c *RowCompiler) translate(build func() *Expr) *Expr {
	withSlot := func() (e *Expr, err error) {
		defer catch(&err)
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
func (c *RowCompiler) Refusal(w Warnings) error {
	return (&Plan{sites: c.layout.sites}).Refusal(w)
}

// Explain returns a sentence for each warning in w.
func (c *RowCompiler) Explain(w Warnings) []string {
	return (&Plan{sites: c.layout.sites, textWarnings: c.t.textWarnings}).Explain(w)
}

// Constant returns SQL for a value that is like the slot in every way. param returns a parameter that holds a value.
func (c *RowCompiler) Constant(slot *Expr, v value.Value, param func(value.Value) string) string {
	t := slot.Type
	if t == tAny {
		t = v.Type()
	}
	text := "NULL"
	if !v.IsNull() {
		text = param(v)
	}
	switch d := slot.Declared; {
	case slot.integerCast:
		return text + "::int8"
	case d.Kind == Array && d.ElementType == tAny:
		return "array_cat(" + text + "::text, NULL)" // which leaves each element its own type
	case d.Kind == Array:
		return text + "::text::" + cmp.Or(castsByDeclared[d.ElementKind], castsByType[d.ElementType]) + "[]"
	case castsByDeclared[d.Kind] != "" && (t == slot.Type || t == tNumber):
		return text + "::" + castsByDeclared[d.Kind]
	case v.IsDouble():
		return text + "::float8"
	case t == tNumber && !v.IsNull() && d.Kind != NumericOrFloat:
		return "coalesce(" + text + ")" // which, unlike a literal, makes no quotient truncate
	}
	if t == tAny {
		return text
	}
	return text + "::" + castsByType[t]
}

var (
	castsByType     = [...]string{tBool: "bool", tNumber: "numeric", tString: "text", tTime: "timestamptz", tInterval: "interval"}
	castsByDeclared = map[DeclaredKind]string{Numeric: "numeric", Real: "float4", Float: "float8", Date: "date", Timestamp: "timestamp", TimeOfDay: "time",
		JSON: "json", JSONB: "jsonb"}
)

// TypeName returns the type that a cast to the kind names, or "" if there is none.
func (k DeclaredKind) TypeName() string { return castsByDeclared[k] }

// Infer gives types to the parameters in an expression that have none in params,
// as Statement.InferParams does. The expression itself should have the type want.
func (c *RowCompiler) Infer(node *pg.Node, want value.Type, params []Param, typeOfSlot func(int) value.Type) {
	in := inference{statement: c.t.statement, fields: bySlot(typeOfSlot), params: params, scratch: translator{slotOf: c.t.slotOf}}
	// The slots' ids must not be given out again.
	in.scratch.builder, in.scratch.nodes = c.t.builder, c.t.nodes
	in.want(node, Param{Type: want})
	walk(node.ProtoReflect(), in.visit)
	c.t.params = make([]value.Value, len(params))
	for i, p := range params {
		c.t.params[i] = p.Sample()
	}
}

func bySlot(typeOfSlot func(int) value.Type) FieldTypes {
	return func(name string) value.Type {
		slot, _ := strconv.Atoi(name)
		return typeOfSlot(slot)
	}
}

// TypeOverSlots returns the one type that all of exprs but NULLs have, given those of the slots, or TypeAny.
func TypeOverSlots(exprs []*Expr, typeOfSlot func(int) value.Type) value.Type {
	return (&Expr{Op: OpCoalesce, Args: exprs}).TypeOver(bySlot(typeOfSlot))
}

// IsAggregate reports whether a function is an aggregate.
func IsAggregate(name string) bool {
	if other, ok := synonyms[name]; ok {
		name = other
	}
	_, ok := aggregates[name]
	return ok || composedAggregates[name] != nil
}

// ColumnName returns the name that PostgreSQL gives a column that is a call or
// the like, or "". It does not know the names of columns.
func ColumnName(node *pg.Node) (name string) {
	var ignored error
	defer catch(&ignored)
	return (&planner{translator: translator{statement: &Statement{}}}).columnName(node)
}

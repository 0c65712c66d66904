package sql

import (
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// FieldTypes gives the one type that a field has, or TypeAny if it has none or several.
type FieldTypes func(field string) value.Type

// Param is what a statement tells of one of its parameters.
type Param struct {
	Type value.Type
	// Field is set if Type is TypeAny because this field, which the parameter
	// stands beside, has no one type.
	Field string
	// Quoted is set if Type is only what the fields that the parameter is compared
	// with have held so far. It tells a client how to send the value, which must
	// then be bound as a string, so that it takes the type of each event's field.
	Quoted bool
	// Array is set if the parameter is an array, whose elements the rest describes.
	Array bool
	// WallClock is Date or Timestamp for a time that has no zone, and is otherwise Undeclared.
	WallClock DeclaredKind
	// Double is set for a number whose result depends on its being a double precision.
	Double bool
	// example is a string that the parameter's cast accepts, if it does not accept all.
	example string
}

var examples = map[string]string{"json": "{}", "jsonb": "{}", "uuid": "00000000-0000-0000-0000-000000000000"}

// InferParams types each parameter by its surroundings, for protocols that send
// values without their types.
func (s *Statement) InferParams(fields FieldTypes) []Param {
	in := inference{statement: s, fields: fields, params: make([]Param, s.params)}
	if s.params > 0 {
		in.want(s.tree.LimitCount, Param{Type: tNumber})
		in.want(s.tree.LimitOffset, Param{Type: tNumber})
		in.want(s.tree.WhereClause, Param{Type: tBool})
		in.having(s.tree)
		walk(s.tree.ProtoReflect(), in.visit)
	}
	return in.params
}

type inference struct {
	statement *Statement
	fields    FieldTypes
	params    []Param
	scratch   translator
}

// argumentTypes is for the functions that have no signature in a table.
var argumentTypes = map[string][]value.Type{
	"date_bin": {tInterval, tTime, tTime}, "time_bucket": {tInterval, tTime, tTime}, "date_trunc": {tString, tTime, tString},
	"extract": {tString, tTime}, "date_part": {tString, tTime}, "substring": {tString, tNumber, tNumber},
	"to_char": {tTime, tString}, "floor": {tNumber}, "log": {tNumber, tNumber}, "mod": {tNumber, tNumber},
	"timezone": {tString, tTime}, "sum": {tNumber}, "avg": {tNumber},
	"percentile_disc": {tNumber}, "percentile_cont": {tNumber}, "approx_percentile": {tNumber, tNumber},
}

// having comes first, with the select list's aliases in force. They are in force nowhere else.
func (in *inference) having(tree *pg.SelectStmt) {
	if tree.HavingClause == nil {
		return
	}
	aliases := map[string]*Expr{}
	for _, node := range tree.TargetList {
		if target := node.GetResTarget(); target.Name != "" {
			if e, err := in.translate(target.Val); err == nil && e.aggregated {
				aliases[in.statement.identifier(target.Name)] = e
			}
		}
	}
	in.scratch.aliases = aliases
	walk(tree.HavingClause.ProtoReflect(), in.visit)
	in.scratch.aliases = nil
}

// visit must meet the innermost expressions first, so that a cast outranks what is round it.
func (in *inference) visit(m protoreflect.Message) {
	switch n := m.Interface().(type) {
	case *pg.TypeCast:
		if names := n.TypeName.GetNames(); len(names) > 0 {
			name := names[len(names)-1].GetString_().GetSval()
			wallClock := map[string]DeclaredKind{"date": Date, "timestamp": Timestamp}[name]
			in.want(n.Arg, Param{Type: castTypes[name], Array: n.TypeName.ArrayBounds != nil, WallClock: wallClock, example: examples[name]})
		}
	case *pg.A_Expr:
		in.infix(n)
	case *pg.BoolExpr:
		for _, arg := range n.Args {
			in.want(arg, Param{Type: tBool})
		}
	case *pg.CoalesceExpr:
		in.alike(n.Args)
	case *pg.MinMaxExpr:
		in.alike(n.Args)
	case *pg.NamedArgExpr: // only make_interval has them
		in.want(n.Arg, Param{Type: tNumber})
	case *pg.CaseExpr:
		tests, results := []*pg.Node{n.Arg}, []*pg.Node{n.Defresult}
		for _, arm := range n.Args {
			tests, results = append(tests, arm.GetCaseWhen().GetExpr()), append(results, arm.GetCaseWhen().GetResult())
		}
		in.compared(tests)
		in.alike(results)
	case *pg.FuncCall:
		name := n.Funcname[len(n.Funcname)-1].GetString_().GetSval()
		if other, ok := synonyms[name]; ok {
			name = other
		}
		types, ok := argumentTypes[name]
		if planned := plannedFunctions[name]; planned.params != nil {
			types = planned.params
		} else if f := plainFunction(name); !ok && f != nil {
			types = f.params
		}
		// PostgreSQL prefers double precision among numbers, and text, which for substring is a pattern, to all.
		isDouble := name == "round" && len(n.Args) == 1
		if isDouble {
			types = takes(tNumber)
		} else if name == "substring" && len(n.Args) == 2 {
			types = twoStrings
		}
		for i := range min(len(types), len(n.Args)) {
			in.want(n.Args[i], Param{Type: types[i], Double: isDouble})
		}
	}
}

func (in *inference) infix(n *pg.A_Expr) {
	if quantified := n.Kind == pg.A_Expr_Kind_AEXPR_OP_ANY || n.Kind == pg.A_Expr_Kind_AEXPR_OP_ALL; quantified && in.open(n.Rexpr) != nil {
		element := in.typeAmong([]*pg.Node{n.Lexpr, n.Rexpr})
		element.Array = true
		in.want(n.Rexpr, element)
		return
	}
	operands := append([]*pg.Node{n.Lexpr, n.Rexpr}, n.Rexpr.GetList().GetItems()...)
	operands = append(operands, n.Rexpr.GetAArrayExpr().GetElements()...)
	var want value.Type
	switch n.Name[len(n.Name)-1].GetString_().GetSval() {
	case "+", "-":
		switch in.typeAmong(operands).Type {
		case tTime:
			want = tInterval
		case tInterval:
			want = tTime
		default:
			want = tNumber
		}
	case "*", "/", "%", "^", "&", "|", "#":
		want = tNumber
	case "->", "->>", "#>", "#>>", "?", "?|", "?&", "@>", "<@", "&&":
	case "~", "~*", "!~", "!~*", "~~", "~~*", "!~~", "!~~*", "||", "^@":
		want = tString
	default:
		in.compared(operands)
	}
	for _, operand := range operands {
		in.want(operand, Param{Type: want})
	}
}

func (in *inference) alike(nodes []*pg.Node) {
	p := in.typeAmong(nodes)
	p.Quoted = false
	in.wantAll(nodes, p)
}

func (in *inference) compared(nodes []*pg.Node) { in.wantAll(nodes, in.typeAmong(nodes)) }

func (in *inference) wantAll(nodes []*pg.Node, p Param) {
	for _, node := range nodes {
		in.want(node, p)
	}
}

func (in *inference) open(node *pg.Node) *Param {
	if i := int(node.GetParamRef().GetNumber()); i >= 1 && i <= len(in.params) && in.params[i-1].Type == tAny {
		return &in.params[i-1]
	}
	return nil
}

func (in *inference) want(node *pg.Node, p Param) {
	if open := in.open(node); open != nil && p != (Param{}) {
		*open = p
	}
}

// typeAmong returns the first type that it can tell, if some node is a parameter that needs one.
func (in *inference) typeAmong(nodes []*pg.Node) (p Param) {
	needed := false
	for _, node := range nodes {
		needed = needed || in.open(node) != nil
	}
	for _, node := range nodes {
		if !needed || node == nil || node.GetList() != nil || in.open(node) != nil {
			continue
		}
		if e, err := in.translate(node); err == nil {
			found := Param{Type: e.TypeOver(func(field string) value.Type {
				t := in.fields(field)
				if t == tAny {
					p.Field = field
				}
				return t
			})}
			if found.Type != tAny {
				found.Quoted = e.Type == tAny
				if isWallClock(e) {
					found.WallClock = e.Declared.Kind
				}
				return found
			}
		}
	}
	return p
}

// translate shares one builder, whose limits so bound the whole inference.
func (in *inference) translate(node *pg.Node) (e *Expr, err error) {
	defer catch(&err)
	t := &in.scratch
	t.statement, t.now, t.params = in.statement, value.Time(0), t.params[:0]
	t.spend(len(in.params))
	for _, p := range in.params {
		t.params = append(t.params, p.Sample())
	}
	return t.expr(node), nil
}

// Sample is the function Sample for the parameter's type.
func (p Param) Sample() value.Value {
	if p.Array {
		return value.String("{}")
	}
	if p.example != "" {
		return value.String(p.example)
	}
	return Sample(p.Type)
}

// Sample returns a value of the type that nearly every use of a parameter
// accepts, with which a statement can be planned to learn its columns.
func Sample(t value.Type) value.Value {
	return [...]value.Value{
		tBool: value.Bool(true), tNumber: value.Int(1), tString: value.String("second"),
		tTime: value.Time(0), tInterval: value.Interval(0, value.Second),
	}[t]
}

// TypeOver narrows e's Type, given those of the fields.
func (e *Expr) TypeOver(fields FieldTypes) value.Type {
	if e.Type != tAny || e.Op == OpCall && e.fn.resultVaries && e.fn.passesOn == nil {
		return e.Type
	}
	if e.Op == OpCall && e.fn.passesOn != nil {
		return e.fn.passesOn.TypeOver(fields)
	}
	switch source := e.source.(type) {
	case *Expr:
		return source.TypeOver(fields)
	case *Agg:
		return source.Arg.TypeOver(fields)
	}
	switch e.Op {
	case OpSlot:
		return fields(e.Name)
	case opAggregate:
		return e.agg.Arg.TypeOver(fields)
	}
	common := tAny
	for i, arg := range e.Args {
		if arg.isNull() || e.Op == OpCase && i%2 == 0 && i < len(e.Args)-1 {
			continue
		}
		t := arg.TypeOver(fields)
		if t == tAny || common != tAny && t != common {
			return tAny
		}
		common = t
	}
	return common
}

// IsCount reports whether a column is a count, and so fits int64.
func (e *Expr) IsCount() bool {
	a, ok := e.source.(*Agg)
	if e.Op == opAggregate {
		a, ok = e.agg, true
	}
	return ok && (a.Func <= AggCountDistinct || a.Func == AggApproxCountDistinct)
}

// ParseLiteral reads text as a quoted literal that is cast to the type would be.
func ParseLiteral(text string, t value.Type) (v value.Value, err error) {
	defer catch(&err)
	if t != tString && t != tAny {
		// A time out of range stays text, which Bind can still compare with.
		if e := new(builder).parseLiteral(text, t); !e.clamped {
			return e.Value, nil
		}
	}
	return value.String(text), nil
}

// ParseWallClock is ParseLiteral for a Date or a Timestamp. It drops any offset, and for a Date the time of day.
func ParseWallClock(text string, kind DeclaredKind) (v value.Value, err error) {
	defer catch(&err)
	b := new(builder)
	if e := b.asWallClock(b.quoted(text), kind); e.isConst() && !e.clamped {
		return e.Value, nil
	}
	return value.String(text), nil
}

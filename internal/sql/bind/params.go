package bind

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/functions"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

var examples = map[string]string{"json": "{}", "jsonb": "{}", "uuid": "00000000-0000-0000-0000-000000000000"}

// InferParams types each parameter by its surroundings, for protocols that send
// values without their types.
func InferParams(s *parse.Statement, fields sql.FieldTypes) []sql.Param {
	in := inference{statement: s, fields: fields, params: make([]sql.Param, s.Params)}
	if s.Params > 0 {
		in.want(s.Tree.LimitCount, sql.Param{Type: tNumber})
		in.want(s.Tree.LimitOffset, sql.Param{Type: tNumber})
		in.want(s.Tree.WhereClause, sql.Param{Type: tBool})
		in.having(s.Tree)
		parse.Walk(s.Tree, in.visit)
	}
	return in.params
}

type inference struct {
	statement *parse.Statement
	fields    sql.FieldTypes
	params    []sql.Param
	scratch   Binder
}

// argumentTypes is for the functions that have no signature in a table.
var argumentTypes = map[string][]value.Type{
	"date_bin": {tInterval, tTime, tTime}, "time_bucket": {tInterval, tTime}, "date_trunc": {tString, tTime, tString},
	"extract": {tString, tTime}, "date_part": {tString, tTime}, "substring": {tString, tNumber, tNumber},
	"to_char": {tTime, tString}, "floor": {tNumber}, "log": {tNumber, tNumber}, "mod": {tNumber, tNumber},
	"timezone": {tString, tTime}, "sum": {tNumber}, "avg": {tNumber},
	"percentile_disc": {tNumber}, "percentile_cont": {tNumber}, "approx_percentile": {tNumber, tNumber},
}

var textArray, anyJSON = sql.Param{Type: tString, Array: true, Quoted: true}, sql.Param{Type: tString, JSON: sql.JSONB, Example: "{}"}

// structuredArguments is for the functions that take arrays or JSON.
var structuredArguments = map[string][]sql.Param{
	"jsonb_set": {anyJSON, textArray, anyJSON}, "jsonb_object": {textArray, textArray}, "json_object": {textArray, textArray},
}

// subscripts types those of an array as numbers. One of JSON may be a key too.
func (in *inference) subscripts(n *pg.A_Indirection) {
	var indexes []*pg.Node
	for _, step := range n.Indirection {
		indexes = append(indexes, step.GetAIndices().GetLidx(), step.GetAIndices().GetUidx())
	}
	if !slices.ContainsFunc(indexes, func(index *pg.Node) bool { return in.open(index) != nil }) {
		return
	}
	if e, err := in.translate(n.Arg); err == nil && (e.Declared.Kind == sql.Array || e.TypeOver(in.fields) == tString && !e.IsJSON()) {
		in.wantAll(indexes, sql.Param{Type: tNumber})
	}
}

// having comes first, with the select list's aliases in force. They are in force nowhere else.
func (in *inference) having(tree *pg.SelectStmt) {
	if tree.HavingClause == nil {
		return
	}
	aliases := map[string]*sql.Expr{}
	for _, node := range tree.TargetList {
		if target := node.GetResTarget(); target.Name != "" {
			if e, err := in.translate(target.Val); err == nil && e.Aggregated {
				aliases[in.statement.Identifier(target.Name)] = e
			}
		}
	}
	in.scratch.Aliases = aliases
	parse.Walk(tree.HavingClause, in.visit)
	in.scratch.Aliases = nil
}

// visit must meet the innermost expressions first, so that a cast outranks what is round it.
func (in *inference) visit(m any) {
	switch n := m.(type) {
	case *pg.TypeCast:
		if names := n.TypeName.GetNames(); len(names) > 0 {
			name := parse.LastName(names)
			wallClock := map[string]sql.DeclaredKind{"date": sql.Date, "timestamp": sql.Timestamp, "time": sql.TimeOfDay}[name]
			json := map[string]sql.DeclaredKind{"json": sql.JSON, "jsonb": sql.JSONB}[name]
			isDouble := name == "float8" || name == "double"
			p := sql.Param{Type: castTypes[name], WallClock: wallClock, JSON: json, UUID: name == "uuid", Double: isDouble, Example: examples[name]}
			in.wantAll(n.Arg.GetAArrayExpr().GetElements(), p)
			p.Array = n.TypeName.ArrayBounds != nil
			in.want(n.Arg, p)
		}
	case *pg.A_Indirection:
		in.subscripts(n)
	case *pg.A_Expr:
		in.infix(n)
	case *pg.BoolExpr:
		for _, arg := range n.Args {
			in.want(arg, sql.Param{Type: tBool})
		}
	case *pg.CoalesceExpr:
		in.alike(n.Args)
	case *pg.MinMaxExpr:
		in.alike(n.Args)
	case *pg.NamedArgExpr: // only make_interval has them
		in.want(n.Arg, sql.Param{Type: tNumber, Double: n.Name == "secs"})
	case *pg.CaseExpr:
		tests, results := []*pg.Node{n.Arg}, []*pg.Node{n.Defresult}
		for _, arm := range n.Args {
			tests, results = append(tests, arm.GetCaseWhen().GetExpr()), append(results, arm.GetCaseWhen().GetResult())
		}
		in.compared(tests)
		in.alike(results)
	case *pg.FuncCall:
		name := parse.LastName(n.Funcname)
		if other, ok := synonyms[name]; ok {
			name = other
		}
		types, ok := argumentTypes[name]
		if planned := PlannedFunctions[name]; planned.params != nil {
			types = planned.params
		} else if f := functions.Plain(name); !ok && f != nil {
			types = f.Params
		}
		// PostgreSQL prefers double precision among numbers, and text, which for substring is a pattern, to all.
		isDouble := (name == "round" || name == "to_timestamp") && len(n.Args) == 1
		if isDouble {
			types = takes(tNumber)
		} else if name == "substring" && len(n.Args) == 2 {
			types = functions.TwoStrings
		} else if (name == "to_timestamp" || name == "to_date") && len(n.Args) == 2 {
			types = nil
			in.want(n.Args[0], sql.Param{Type: tString, Example: "2000"})
			in.want(n.Args[1], sql.Param{Type: tString, Example: "YYYY"})
		}
		for i, p := range structuredArguments[name] {
			if i < len(n.Args) {
				in.want(n.Args[i], p)
			}
		}
		if name == "overlaps" {
			in.compared(n.Args)
		}
		if name == "time_bucket" && len(n.Args) == 3 { // It may be a zone or an origin, so it stays open, as one beside a field of no type does.
			in.want(n.Args[2], sql.Param{Field: name, Example: "UTC"})
		}
		for i := range min(len(types), len(n.Args)) {
			in.want(n.Args[i], sql.Param{Type: types[i], Double: isDouble})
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
	switch parse.LastName(n.Name) {
	case "+", "-":
		switch other := in.typeAmong(operands); {
		case other.Type == tTime && parse.LastName(n.Name) == "-" && in.open(n.Lexpr) != nil:
			in.want(n.Lexpr, other)
		case other.JSON != sql.Undeclared:
			want = tString
		case other.Type == tTime || other.WallClock == sql.TimeOfDay:
			want = tInterval
		case other.Type == tInterval:
			want = tTime
		default:
			want = tNumber
		}
	case "*", "/", "%", "^", "&", "|", "#":
		want = tNumber
	case "->", "->>", "?":
	case "#>", "#>>", "#-", "?|", "?&":
		in.want(n.Rexpr, textArray)
	case "@>", "<@", "&&":
		onlyArrays := parse.LastName(n.Name) == "&&"
		in.collection(n.Lexpr, n.Rexpr, onlyArrays)
		in.collection(n.Rexpr, n.Lexpr, onlyArrays)
	case "~", "~*", "!~", "!~*", "~~", "~~*", "!~~", "!~~*", "||", "^@":
		want = tString
	default:
		in.compared(operands)
	}
	for _, operand := range operands {
		in.want(operand, sql.Param{Type: want})
	}
}

// collection types a parameter that must be an array or JSON, as the other operand is.
// A field's arrays are listed as strings, and its objects are not listed.
func (in *inference) collection(node, other *pg.Node, onlyArrays bool) {
	if open := in.open(node); open == nil || open.Array || other == nil || IsNetworkCast(other) {
		return
	}
	e, err := in.translate(other)
	if err != nil {
		return
	}
	p := in.typeAmong([]*pg.Node{node, other})
	switch {
	case e.IsJSON():
	case e.Declared.Kind == sql.Array || p.Type == tString || onlyArrays:
		items := ItemsOf(e, func(int) []*sql.Expr { return nil })
		p = sql.Param{Type: cmp.Or(TypeOverFields(items, in.fields), tString), Array: true, Quoted: true}
	default:
		p = sql.Param{Field: cmp.Or(p.Field, e.Name), Example: "{}"}
	}
	in.want(node, p)
}

func (in *inference) alike(nodes []*pg.Node) {
	p := in.typeAmong(nodes)
	p.Quoted = false
	in.wantAll(nodes, p)
}

func (in *inference) compared(nodes []*pg.Node) { in.wantAll(nodes, in.typeAmong(nodes)) }

func (in *inference) wantAll(nodes []*pg.Node, p sql.Param) {
	for _, node := range nodes {
		in.want(node, p)
	}
}

func (in *inference) open(node *pg.Node) *sql.Param {
	if i := int(node.GetParamRef().GetNumber()); i >= 1 && i <= len(in.params) && in.params[i-1].Type == tAny {
		return &in.params[i-1]
	}
	return nil
}

func (in *inference) want(node *pg.Node, p sql.Param) {
	if open := in.open(node); open != nil && p != (sql.Param{}) {
		*open = p
	}
}

// typeAmong returns the first type that it can tell, if some node is a parameter that needs one.
func (in *inference) typeAmong(nodes []*pg.Node) (p sql.Param) {
	needed := slices.ContainsFunc(nodes, func(node *pg.Node) bool { return in.open(node) != nil })
	for _, node := range nodes {
		if !needed || node == nil || node.GetList() != nil || in.open(node) != nil {
			continue
		}
		if e, err := in.translate(node); err == nil {
			found := sql.Param{Type: e.TypeOver(func(field string) value.Type {
				t := in.fields(field)
				if t == tAny {
					p.Field = field
				}
				return t
			})}
			if found.Type != tAny {
				found.Quoted = e.Type == tAny
				if isWallClock(e) || e.Declared.Kind == sql.TimeOfDay {
					found.WallClock = e.Declared.Kind
				}
				if e.Declared.Kind == sql.TimeOfDay {
					found.Example = "00:00" // A quoted one takes the type beside it.
				}
				if isUUID(e) {
					found.UUID, found.Example = true, examples["uuid"]
				}
				if e.IsJSON() {
					found.JSON, found.Example = e.Declared.Kind, "{}"
				}
				return found
			}
		}
	}
	return p
}

// translate shares one builder, whose limits so bound the whole inference.
func (in *inference) translate(node *pg.Node) (e *sql.Expr, err error) {
	defer Catch(&err)
	t := &in.scratch
	t.Statement, t.Now, t.params, t.sampling = in.statement, value.Time(0), t.params[:0], true
	t.spend(len(in.params))
	for _, p := range in.params {
		t.params = append(t.params, p.Sample())
	}
	return t.Bind(node), nil
}

// ParseLiteral reads text as a quoted literal that is cast to the type would be.
func ParseLiteral(text string, t value.Type) (v value.Value, err error) {
	defer Catch(&err)
	if t != tString && t != tAny {
		// A time out of range stays text, which a plan can still compare with.
		if e := new(builder).parseLiteral(text, t); !e.Clamped {
			return e.Value, nil
		}
	}
	return value.String(text), nil
}

// ParseTimeOfDay reads text as a cast to time does. It gives the plain spelling, since a cast would wrap an interval of 24:00.
func ParseTimeOfDay(text string) (v value.Value, err error) {
	defer Catch(&err)
	b := new(builder)
	return value.String(b.castTo(b.constant(value.String(text)), "time", tInterval).Value.String()), nil
}

// ParseWallClock is ParseLiteral for a Date or a Timestamp. It drops any offset, and for a Date the time of day.
func ParseWallClock(text string, kind sql.DeclaredKind) (v value.Value, err error) {
	defer Catch(&err)
	b := new(builder)
	if e := b.asWallClock(b.quoted(text), kind); e.IsConst() && !e.Clamped {
		return e.Value, nil
	}
	return value.String(text), nil
}

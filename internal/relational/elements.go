package relational

import (
	"cmp"
	"iter"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/bind"
	"github.com/lanternwatch/shardlog/internal/sql/functions"
	"github.com/lanternwatch/shardlog/internal/sql/jsontext"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// The set-returning functions that take an array or a JSON value apart.

func expectArguments(name string, args []*pg.Node, n int) {
	if len(args) != n {
		refuse("%s can't take %d arguments", name, len(args))
	}
}

// partsOf returns a call that evaluates whole, which must be JSON of the given kind, and has each yield its rows.
func (b *binder) partsOf(name string, whole *pg.Node, kind jsontext.Kind, vars []*variable, each func(text string, yield func(...value.Value) bool)) *setCall {
	b.typed(whole)
	return &setCall{name, []*pg.Node{whole}, vars, func(p *planner, args []*pg.Node) iter.Seq[struct{}] {
		e, wrongKind := p.compile(args[0]), p.warnOfTypes(func() string { return p.describe(functionNode(name, args...)) })
		return func(yield func(struct{}) bool) {
			v := e.eval()
			p.meter.Spend(len(v.Str()))
			switch {
			case v.IsNull():
			case jsontext.KindOf(v.Str()) != kind:
				wrongKind()
			default:
				each(v.Str(), func(row ...value.Value) bool {
					p.setRow(vars, row)
					return yield(struct{}{})
				})
			}
		}
	}}
}

// elementsOf returns a call with a row for each element of an array.
func (b *binder) elementsOf(name string, array *pg.Node, v *variable, convert func(string) value.Value) *setCall {
	return b.partsOf(name, array, jsontext.Array, []*variable{v}, func(text string, yield func(...value.Value) bool) {
		for element := range jsontext.Elements(text) {
			if !yield(convert(element)) {
				return
			}
		}
	})
}

func unnest(b *binder, name string, args []*pg.Node) *setCall {
	expectArguments(name, args, 1)
	array := functionNode("array_cat", args[0], nullNode()) // which reads a field or a literal as an array
	first := &pg.A_Indirection{Arg: array, Indirection: []*pg.Node{{Node: &pg.Node_AIndices{AIndices: &pg.A_Indices{Uidx: intNode(1)}}}}}
	v := b.variableLike(name, &pg.Node{Node: &pg.Node_AIndirection{AIndirection: first}})
	return b.elementsOf(name, array, v, b.typed(array).Declared.ElementValue)
}

// unnested makes a function that gives the elements of what another returns.
func unnested(function string) func(*binder, string, []*pg.Node) *setCall {
	return func(b *binder, name string, args []*pg.Node) *setCall {
		return unnest(b, name, []*pg.Node{functionNode(function, args...)})
	}
}

func regexpMatches(b *binder, name string, args []*pg.Node) *setCall {
	return b.elementsOf(name, functionNode("regexp_matches_array", args...), b.variableLike(name, nullArrayNode("text")), value.String)
}

func generateSubscripts(b *binder, name string, args []*pg.Node) *setCall {
	expectArguments(name, args, 2)
	return generateSeries(b, name, []*pg.Node{intNode(1), functionNode("array_length", args...)})
}

// jsonValue returns the column called value of a function such as jsonb_each or jsonb_each_text, and what fills it.
func (b *binder) jsonValue(function string, of *pg.Node) (*variable, func(string) value.Value) {
	if !strings.HasSuffix(function, "_text") {
		v := b.newVariable("value", b.ofType(jsonTypeOf(function)))
		v.slot.Dotted = b.typed(of).Dotted
		return v, value.String
	}
	return b.newVariable("value", b.ofType("text")), functions.JSONToText
}

func jsonTypeOf(function string) string {
	name, _, _ := strings.Cut(function, "_")
	return name
}

func (c clause) jsonArgument(name string, args []*pg.Node) *pg.Node {
	expectArguments(name, args, 1)
	return c.inScanIfObject(castNode(args[0], jsonTypeOf(name)))
}

func jsonArrayElements(b *binder, name string, args []*pg.Node) *setCall {
	v, convert := b.jsonValue(name, args[0])
	return b.elementsOf(name, args[0], v, func(element string) value.Value {
		if name == "json_array_elements_text" && jsontext.KindOf(element) >= jsontext.Array {
			refuse("%s would write arrays and objects as jsonb does. PostgreSQL's json keeps their spacing, and the order of their keys. Use jsonb", name)
		}
		return convert(element)
	})
}

// jsonEach is also jsonb_object_keys.
func jsonEach(b *binder, name string, args []*pg.Node) *setCall {
	v, convert := b.jsonValue(name, args[0])
	vars := []*variable{b.newVariable("key", b.ofType("text")), v}
	if strings.HasSuffix(name, "_keys") {
		vars, vars[0].name = vars[:1], name
	}
	return b.partsOf(name, args[0], jsontext.Object, vars, func(text string, yield func(...value.Value) bool) {
		if jsonTypeOf(name) == "json" {
			refuse("%s would give keys and values as jsonb has them. PostgreSQL's json keeps their order and spacing, and keys that repeat. Use jsonb", name)
		}
		for key, member := range jsontext.Members(text) {
			if !yield(value.String(key), convert(member)) {
				return
			}
		}
	})
}

// array returns ARRAY(subquery).
func (s *subplan) array(r *subresult) value.Value {
	var elements []string
	size := 0
	for _, row := range r.rows {
		s.setRow(s.columns, row)
		singleton := s.singleton.eval().Str()
		size += len(singleton)
		if size > jsontext.MaxBytes {
			tooLarge("an array may have at most %d bytes", jsontext.MaxBytes)
		}
		elements = append(elements, singleton[1:len(singleton)-1])
	}
	return value.String(jsontext.ArrayOf(elements))
}

// An event's nested object is stored as dotted fields, and only a scan can put it
// together. So doc->'a' must go into the scan whole: there is no value of doc to send.

var objectOperators = map[string]bool{"->": true, "->>": true, "#>": true, "#>>": true, "#-": true, "?": true, "?|": true, "?&": true, "@>": true, "<@": true}

// objectFunctions are named without their json_ or jsonb_.
var objectFunctions = map[string]bool{"extract_path": true, "extract_path_text": true, "typeof": true, "strip_nulls": true, "pretty": true, "set": true}

// readsObject reports whether a node may read its operand as an object. All such nodes are NULL if that is.
func readsObject(node *pg.Node) bool {
	switch n := node.GetNode().(type) {
	case *pg.Node_AExpr:
		return n.AExpr.Kind == pg.A_Expr_Kind_AEXPR_OP && objectOperators[parse.LastName(n.AExpr.Name)]
	case *pg.Node_TypeCast:
		return strings.HasPrefix(parse.LastName(n.TypeCast.TypeName.Names), "json")
	case *pg.Node_AIndirection:
		return true
	case *pg.Node_FuncCall:
		name := parse.LastName(n.FuncCall.Funcname)
		_, operation, _ := strings.Cut(name, "_")
		return strings.HasPrefix(name, "to_json") || strings.HasPrefix(name, "json") && objectFunctions[operation]
	}
	return false
}

// objectOperands returns the operands of a parsed expression that may be flattened objects. Any other is a scalar.
func objectOperands(node *pg.Node) []*pg.Node {
	switch n := node.GetNode().(type) {
	case *pg.Node_AExpr:
		left, right, symbol := n.AExpr.Lexpr, n.AExpr.Rexpr, parse.LastName(n.AExpr.Name)
		switch {
		case symbol == "@>" || symbol == "<@" || looksLikeJSON(left) || looksLikeJSON(right):
			if !takesMember(n.AExpr) {
				return []*pg.Node{left, right}
			}
			fallthrough
		case readsObject(node) || symbol == "-" && isQuoted(right):
			return []*pg.Node{left}
		}
	case *pg.Node_TypeCast:
		if readsObject(node) {
			return []*pg.Node{n.TypeCast.Arg}
		}
	case *pg.Node_AIndirection:
		return []*pg.Node{n.AIndirection.Arg}
	case *pg.Node_FuncCall:
		if looksLikeJSON(node) {
			return n.FuncCall.Args
		}
	}
	return nil
}

// looksLikeJSON reports whether a parsed expression is written as one that gives a JSON value.
func looksLikeJSON(node *pg.Node) bool {
	if e := node.GetAExpr(); e != nil {
		return slices.Contains([]string{"->", "#>", "#-"}, parse.LastName(e.Name))
	}
	return readsObject(node) || strings.Contains(parse.LastName(node.GetFuncCall().GetFuncname()), "json") ||
		strings.HasPrefix(jsontext.Trim(node.GetAConst().GetSval().GetSval()), "{")
}

// isObjectPath reports whether a node only reads objects, down to its variables and constants.
func (b *binder) isObjectPath(node *pg.Node) bool {
	return readsObject(node) && !b.contains(node, func(n *pg.Node) bool {
		return !readsObject(n) && isValue(n) && n.GetVar() == nil && !b.reads(n).empty()
	})
}

// isField reports whether a node is a dataset's field, which may be a flattened object.
func (b *binder) isField(node *pg.Node) bool {
	v := b.variableOf(node)
	return v != nil && v.table != nil && v.def == nil && v.name != sql.TimeField
}

func takesMember(e *pg.A_Expr) bool {
	return e.Kind == pg.A_Expr_Kind_AEXPR_OP && slices.Contains([]string{"->", "->>", "#>", "#>>", "?"}, parse.LastName(e.Name))
}

// editedObject spells out - or || between a column and a quoted key or object, so that a scan sends the column's
// objects. It returns nil for any other expression.
func (c clause) editedObject(e *pg.A_Expr) *pg.Node {
	name, column, quoted := parse.LastName(e.Name), e.Lexpr, e.Rexpr
	if name == "||" && isQuoted(column) {
		column, quoted = quoted, column
	}
	if name != "-" && name != "||" || column.GetColumnRef() == nil || !isQuoted(quoted) {
		return nil
	}
	field, literal := c.expr(column), c.expr(quoted)
	edit := func(operand *pg.Node) *pg.Node {
		if column == e.Lexpr {
			return operatorNode(name, operand, literal)
		}
		return operatorNode(name, literal, operand)
	}
	switch {
	case !c.typed(field).MayHoldArray() || !bind.OnlyEditsJSON(name, c.typed(literal)):
	case name == "-" || c.holdsOnlyObjects(c.typed(field)):
		return edit(c.inScanIfObject(castNode(field, "jsonb")))
	case c.holdsSomeObjects(c.typed(field)): // Any other value is joined as text.
		return coalesceNode(edit(field), castNode(edit(c.inScanIfObject(functionNode("to_jsonb", field))), "text"))
	}
	return nil
}

func (b *binder) holdsSomeObjects(e *sql.Expr) bool {
	b.spend(1)
	if e.Op != sql.OpSlot {
		return false
	}
	v := b.variables[e.Slot]
	if v.table == nil || v.def != nil {
		return slices.ContainsFunc(v.like, b.holdsSomeObjects)
	}
	for name := range b.fieldsOf(v.table.dataset) {
		if strings.HasPrefix(name, v.name+".") {
			return true
		}
	}
	return false
}

// withObjectOperand has the scan send the whole object for doc->key, if the key comes from elsewhere.
func (c clause) withObjectOperand(node *pg.Node) *pg.Node {
	e := node.GetAExpr()
	if !c.isField(e.Lexpr) || c.reads(e.Rexpr).empty() {
		return node
	}
	return operatorNode(parse.LastName(e.Name), c.inLateralScan(castNode(e.Lexpr, "jsonb")), e.Rexpr)
}

// withObjectArguments spells out the to_jsonb that a function such as jsonb_agg applies to a
// field, so that a scan can do that much of a call whose other arguments it does not have.
func (c clause) withObjectArguments(node *pg.Node) *pg.Node {
	call := node.GetFuncCall()
	kind, operation, _ := strings.Cut(parse.LastName(call.Funcname), "_")
	hasKeys := operation == "build_object" || operation == "object_agg"
	if kind != "json" && kind != "jsonb" || call.AggDistinct || !hasKeys && operation != "build_array" && operation != "agg" {
		return node
	}
	args := slices.Clone(call.Args)
	for i, arg := range args {
		if c.isField(arg) && (!hasKeys || i%2 == 1) {
			args[i] = c.inLateralScan(functionNode("to_jsonb", arg))
		}
	}
	changed := withoutWindow(call)
	changed.GetFuncCall().Args = args
	return changed
}

// inScanIfObject moves the reading of an outer query's object out of a subquery, and so to where a scan can do it.
func (c clause) inScanIfObject(node *pg.Node) *pg.Node {
	if !readsObject(node) && !isTypeTest(node) {
		return node
	}
	sc := c.scope
	for sc != nil && sc.Link == nil {
		sc = sc.Parent
	}
	if read := c.reads(node); sc == nil || read.empty() || !read.within(setOf(c.subqueries[sc.Link].params...)) {
		return c.inLateralScan(node)
	}
	if c.contains(node, func(n *pg.Node) bool { return n.GetSubPlan() != nil }) {
		return node
	}
	sub := c.subqueries[sc.Link]
	outside := c.rewrite(node, func(n *pg.Node) *pg.Node {
		for i, param := range sub.params {
			if n == param.node {
				return sub.args[i]
			}
		}
		return nil
	})
	outside = clause{binder: c.binder, scope: sc.Parent}.inScanIfObject(outside)
	return c.carry(outside, c.describe(node), sc, sc.Parent)
}

func isTypeTest(node *pg.Node) bool {
	call := node.GetFuncCall()
	return parse.LastName(call.GetFuncname()) == "typeof" && len(call.Args) == 1
}

// isOuter reports whether a variable is a parameter of a subquery, or a column of a dataset to the left of a LATERAL one.
func (c clause) isOuter(v *variable) bool {
	if v.table != nil {
		return !slices.ContainsFunc(c.visible[c.scope].entries, func(e entry) bool { return e.table == v.table })
	}
	for sc := c.scope; sc != nil; sc = sc.Parent {
		if sub := c.subqueries[sc.Link]; sub != nil && slices.Contains(sub.params, v) {
			return true
		}
	}
	return false
}

// inLateralScan has the dataset to the left of a LATERAL subquery read its own object, since nothing is pushed into a scan from inside one.
// The scan does that for every event, whatever guards it, so it must not warn of a field's other values. Where it finds
// nothing, the subquery reads the plain value for itself, and so warns of just those that reach it.
func (c clause) inLateralScan(node *pg.Node) *pg.Node {
	var from *table
	mayMove, hasObjects, hasValues := true, false, false
	path := c.rewrite(c.rewrite(node, func(n *pg.Node) *pg.Node { return c.lateralPaths[n] }), func(n *pg.Node) *pg.Node {
		v := c.variableOf(n)
		if v == nil {
			return nil
		}
		mayMove = mayMove && v.table != nil && (from == nil || from == v.table) && c.isOuter(v)
		hasObjects, hasValues = hasObjects || v.def != nil || c.holdsSomeObjects(v.slot), hasValues || v.def == nil && !c.holdsOnlyObjects(v.slot)
		from = v.table
		return cmp.Or(v.def, n)
	})
	if !mayMove || !hasObjects || !c.isObjectPath(path) && !c.isTypeOfField(path) {
		return node
	}
	if !hasValues || isTypeTest(path) {
		return c.tableVariable(from, path).node
	}
	quietly := func(n *pg.Node) *pg.Node { return c.tableVariable(from, functionNode(bind.TryFunction, n)).node }
	read := coalesceNode(quietly(path), c.rewrite(node, func(n *pg.Node) *pg.Node {
		switch {
		case !c.isField(n):
			return nil
		case c.holdsOnlyObjects(c.typed(n)):
			return quietly(functionNode("to_jsonb", n))
		}
		return quietly(n)
	}))
	c.lateralPaths[read] = path
	return read
}

// withOuterObject lets a test for NULL see an outer query's object.
func (c clause) withOuterObject(test *pg.Node) *pg.Node {
	return mapChildren(test, func(arg *pg.Node) *pg.Node {
		if v := c.variableOf(arg); v != nil && c.isOuter(v) && c.holdsSomeObjects(v.slot) {
			return c.inScanIfObject(functionNode("typeof", arg))
		}
		return arg
	})
}

package relational

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/bind"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// Limits on what a statement may expand to. A WITH query is bound again at each
// mention, and an inlined column is copied to each use, so a short text can
// stand for a huge tree.
const (
	maxPlanningSteps = 4 << 20
	maxVariables     = 20_000
	maxItems         = 4000
)

// About how much memory a node of a bound expression takes, and a variable with its share of the operators.
const nodeBytes, variableBytes = 160, 2 << 10

// binder gives a statement's names their variables, and checks its types.
type binder struct {
	*execution
	planning  *sql.Meter
	compiler  *bind.RowCompiler
	variables []*variable
	datasets  map[string]bool // that the statement mentions
	// names is the statement whose tree is being bound, which may be a system function's.
	names *parse.Statement
	// These say what its parts are bound to. Each mention of a WITH query binds that one's anew.
	// A scope is deleted when it ends, since all together could take far more memory than has been charged.
	visible    map[*parse.Scope]namespace
	recursions map[*pg.CommonTableExpr]*recursion
	subqueries map[*pg.SubLink]*subquery
	// inferred is set while the types of parameters are being inferred.
	inferred  []sql.Param
	oidParams []int // the n of each $n::oid

	items, catalogTables int
	// now is the variable from which operators read now().
	now *variable
	// These are for Kept. fixedTimes is set if the plan holds only for the same quoted times.
	quotedTimes []quotedTime
	fixedTimes  bool

	settingChanges []settingChange

	// underGroupingSets is set while the FROM of a query with grouping sets is being bound.
	underGroupingSets bool
	// ownColumns numbers the nodes that keepApart has made.
	ownColumns map[*pg.Node]int
	// lateralPaths has the path that each result of inLateralScan stands for.
	lateralPaths map[*pg.Node]*pg.Node
}

func newBinder(x *execution) *binder {
	b := &binder{execution: x, datasets: map[string]bool{}, ownColumns: map[*pg.Node]int{}, names: x.Statement, recursions: map[*pg.CommonTableExpr]*recursion{},
		visible: map[*parse.Scope]namespace{}, subqueries: map[*pg.SubLink]*subquery{}, lateralPaths: map[*pg.Node]*pg.Node{}}
	b.planning = sql.NewPlanningMeter(x.ctx, x.reserve)
	b.compiler = bind.NewRowCompiler(b.planning, x.Now, x.Params, func(n *pg.Node) *sql.Expr { return b.variableOf(n).slot }, b.typeForLiteral, b.filledFrom)
	b.compiler.SetOptions(x.Options)
	return b
}

func (b *binder) spend(steps int) {
	b.planningSteps += steps
	if b.planningSteps > maxPlanningSteps {
		refuse("the query is too complex to plan")
	}
	b.work(steps * (rowWork + len(b.variables)/8)) // A step may go through a set of variables.
}

func (b *binder) identifier(parsed string) string { return b.Statement.Identifier(parsed) }

func (b *binder) statement() *query {
	q := b.query(b.Statement.Tree)
	if len(q.columns) > bind.MaxColumns {
		refuse("a result may have at most %d columns", bind.MaxColumns)
	}
	return q
}

func (b *binder) newVariable(name string, like ...*sql.Expr) *variable {
	if len(b.variables) == maxVariables {
		refuse("the query has too many columns and expressions")
	}
	b.charge(variableBytes)
	v := &variable{id: len(b.variables), name: name, like: like}
	v.node = &pg.Node{Node: &pg.Node_Var{Var: &pg.Var{Varno: int32(v.id)}}}
	v.slot = b.compiler.Slot(v.id, name, like)
	b.variables = append(b.variables, v)
	return v
}

// variableLike returns a new variable that can hold the value of any of the expressions.
func (b *binder) variableLike(name string, nodes ...*pg.Node) *variable {
	like, count := make([]*sql.Expr, len(nodes)), true
	for i, node := range nodes {
		like[i] = b.typed(node)
		from := b.variableOf(node)
		count = count && (from != nil && from.count || like[i].IsCount())
	}
	v := b.newVariable(name, like...)
	v.count = count
	return v
}

// define returns a new variable that an expression computes.
func (b *binder) define(name string, def *pg.Node) *variable {
	v := b.variableLike(name, def)
	v.def = def
	return v
}

// typed checks an expression, and returns it in a form that is only good for telling its type.
func (b *binder) typed(node *pg.Node) *sql.Expr {
	b.infer(node, value.TypeAny)
	b.rewrite(node, func(*pg.Node) *pg.Node { return nil }) // The compiler visits as many nodes.
	return must(b.compiler.Check(node))
}

func (b *binder) ofType(name string) *sql.Expr { return b.typed(castNode(nullNode(), name)) }

// infer notes what an expression, which should have the given type, tells of parameters.
func (b *binder) infer(node *pg.Node, want value.Type) {
	if b.inferred == nil || !b.contains(node, func(n *pg.Node) bool { return n.GetParamRef() != nil }) {
		return
	}
	b.compiler.Infer(node, want, b.inferred, func(slot int) value.Type { return b.likelyType(b.variables[slot], true) })
}

// typeForLiteral is the type that a quoted literal takes beside a variable. Unlike likelyType it must be certain.
func (b *binder) typeForLiteral(slot int) value.Type {
	v := b.variables[slot]
	t := b.likelyType(v, true)
	if v.slot.Type != value.TypeAny || t == value.TypeString {
		return t
	}
	for _, d := range b.described {
		if d.FieldsTruncated {
			refuse("a dataset has too many fields to tell the type of %q, which a quoted literal or parameter would take. %s", v.name, bind.TypeAdvice)
		}
	}
	return t
}

// holdsOnlyObjects reports whether e only passes on fields that have held nothing, unless it be objects.
func (b *binder) holdsOnlyObjects(e *sql.Expr) bool {
	b.spend(1)
	if e.Op != sql.OpSlot {
		return e.IsNull()
	}
	v := b.variables[e.Slot]
	if v.table != nil && v.def == nil {
		_, isListed := b.fieldsOf(v.table.dataset)[v.name]
		return !isListed
	}
	return len(v.like) > 0 && !slices.ContainsFunc(v.like, func(from *sql.Expr) bool { return !b.holdsOnlyObjects(from) })
}

// likelyType narrows a variable's type by those of the fields that it comes
// from. Unless it may fetch them, it goes by what scans have reported.
func (b *binder) likelyType(v *variable, fetch bool) value.Type {
	switch {
	case v.slot.Type != value.TypeAny:
		return v.slot.Type
	case v.likelyKnown:
		return v.likely
	case v.table != nil && v.def == nil && (fetch || b.described[v.table.dataset] != nil):
		return b.fieldsOf(v.table.dataset)[v.name]
	}
	var sources []*sql.Expr
	for _, e := range v.like {
		if !b.isBareNull(e) {
			sources = append(sources, bind.ItemsBehind(e, b.filledFrom)...)
		}
	}
	v.likely = bind.TypeOverSlots(sources, func(slot int) value.Type { return b.likelyType(b.variables[slot], fetch) })
	v.likelyKnown = true
	return v.likely
}

func (b *binder) filledFrom(slot int) []*sql.Expr { return b.variables[slot].like }

// isBareNull reports whether e only passes on NULLs that have no type, and so take that of the rest of their column.
func (b *binder) isBareNull(e *sql.Expr) bool {
	if e.Type != value.TypeAny || e.Op != sql.OpSlot {
		return e.Type == value.TypeAny && e.IsNull()
	}
	like := b.filledFrom(e.Slot)
	return len(like) > 0 && !slices.ContainsFunc(like, func(from *sql.Expr) bool { return !b.isBareNull(from) })
}

// resultType gives a result column the type of its values, if they have just one.
func (b *binder) resultType(v *variable, rows [][]value.Value, column int) value.Type {
	if v.slot.Type != value.TypeAny {
		return v.slot.Type
	}
	found := value.TypeAny
	for _, row := range rows {
		switch t := row[column].Type(); {
		case found == value.TypeAny:
			found = t
		case t != value.TypeAny && t != found:
			return value.TypeAny
		}
	}
	if found == value.TypeAny {
		return b.likelyType(v, false)
	}
	return found
}

// selection is a SELECT that is being bound.
type selection struct {
	*binder
	tree *pg.SelectStmt
	q    *query
	// scope has the columns of FROM.
	scope *parse.Scope
	// targets is the select list. Until finish, it is over the columns of FROM.
	targets []entry
	// aliasKeys are the targets that GROUP BY has found by their names.
	aliasKeys []entry
	// timesGrouped counts the items of GROUP BY that have led to each key.
	timesGrouped map[*variable]int
	// targetKeys are the keys that it has found in the select list.
	targetKeys varSet
	// known has the variables that have been made for expressions, by their canonical text.
	known map[string]*variable
}

func (b *binder) query(tree *pg.SelectStmt) *query {
	return b.begin(tree, b.names.Scope(tree)).finish()
}

// countItem counts a SELECT or an item of FROM.
func (b *binder) countItem() {
	b.items++
	if b.items > maxItems {
		refuse("the query is too complex: counting each use of a WITH query, it has more than %d SELECTs and items of FROM", maxItems)
	}
}

// begin binds WITH, FROM, WHERE and the select list.
func (b *binder) begin(tree *pg.SelectStmt, sc *parse.Scope) *selection {
	b.countItem()
	switch {
	case tree.IntoClause != nil:
		refuse("INTO is not supported")
	case tree.LockingClause != nil:
		refuse("FOR UPDATE and FOR SHARE are not supported")
	case max(len(tree.TargetList), len(tree.GroupClause), len(tree.SortClause), len(tree.DistinctClause)) > bind.MaxColumns:
		refuse("a list may have at most %d columns", bind.MaxColumns)
	}
	defer func(before bool) { b.underGroupingSets = before }(b.underGroupingSets)
	b.underGroupingSets = slices.ContainsFunc(tree.GroupClause, func(n *pg.Node) bool { return n.GetGroupingSet() != nil })
	b.checkWith(tree.WithClause)
	s := &selection{binder: b, tree: tree, q: &query{from: &joinSet{}}, scope: sc, known: map[string]*variable{}}
	switch {
	case tree.Op != pg.SetOperation_SETOP_NONE:
		s.selectAll(b.combine(tree, b.query(tree.Larg), b.query(tree.Rarg)))
	case tree.ValuesLists != nil:
		s.selectAll(b.values(tree.ValuesLists, sc.Parent))
	default:
		for _, item := range sc.Items() {
			set, _ := b.fromItem(item, false)
			s.q.from.absorb(set)
			b.checkWidth(b.visible[item.After].entries)
			delete(b.visible, item.After.Before)
		}
		s.q.from.conditions = append(s.q.from.conditions, clause{binder: b, scope: s.scope, name: "WHERE"}.condition(tree.WhereClause)...)
		s.selectList()
	}
	return s
}

func (b *binder) checkWith(with *pg.WithClause) {
	var names []string
	for _, node := range with.GetCtes() {
		cte := node.GetCommonTableExpr()
		switch {
		case cte.Ctequery.GetSelectStmt() == nil:
			refuse("only SELECT is supported, in WITH too")
		case slices.Contains(names, cte.Ctename):
			refuse("WITH names %q more than once", b.identifier(cte.Ctename))
		}
		names = append(names, cte.Ctename)
	}
}

// selectAll makes the selection SELECT * FROM item.
func (s *selection) selectAll(item source, columns []entry) {
	s.q.from.items, s.visible[s.scope], s.targets = []source{item}, namespace{entries: columns}, slices.Clone(columns)
}

// clause returns the context for an expression that comes after grouping.
func (s *selection) clause(name string) clause {
	return clause{binder: s.binder, scope: s.scope, name: name, selection: s, aggregates: true, windows: true}
}

func (s *selection) selectList() {
	for _, node := range s.tree.TargetList {
		target := node.GetResTarget()
		if name := s.names.Name(target.Val.GetColumnRef()); name.Star {
			s.targets = append(s.targets, s.star(name)...)
			s.checkWidth(s.targets)
			s.checkNames(s.targets)
			continue
		}
		bound := s.clause("the select list").expr(target.Val)
		s.targets = append(s.targets, entry{name: s.Statement.TargetName(target, s.columnName), node: bound})
	}
}

// checkWidth bounds a list of columns, which each * or join can double.
func (b *binder) checkWidth(columns []entry) {
	b.spend(len(columns) / 16)
	if len(columns) > maxVariables {
		refuse("a subquery or a join may have at most %d columns", maxVariables)
	}
}

// maxNameBytes allows the names of all the fields that a dataset may have by default.
const maxNameBytes = 4 << 20

// checkNames bounds the names of a result's columns. Each * shares a long one, and the reply spells them all out.
func (b *binder) checkNames(columns []entry) {
	bytes := 0
	for _, c := range columns {
		bytes += len(c.name)
	}
	if bytes > maxNameBytes {
		refuse("the names of a query's columns may come to %d MiB at most", maxNameBytes>>20)
	}
}

func (s *selection) star(name parse.Name) []entry {
	switch {
	case name.Bare && s.scope.Last == nil:
		refuse("* needs a FROM clause")
	case name.Bare:
		return s.visible[s.scope].entries
	case name.Scope != s.scope || name.Column != "*":
		refuse("%q is not in this query's FROM, so it has no *", name.Parts[len(name.Parts)-2])
	}
	return s.relation(name.Item, name.Scope).entries
}

// onlyProjects reports whether the SELECT does no more than join, filter and compute columns.
func (s *selection) onlyProjects() bool {
	t, q := s.tree, s.q
	return t.GroupClause == nil && t.HavingClause == nil && t.DistinctClause == nil && t.SortClause == nil && t.LimitCount == nil &&
		t.LimitOffset == nil && q.aggregates == nil && q.groupings == nil && q.windows == nil && q.expansions == nil
}

// finish binds the remaining clauses.
func (s *selection) finish() *query {
	defer delete(s.visible, s.scope)
	q, tree := s.q, s.tree
	s.targets = s.expand(s.targets)
	s.groupBy(tree.GroupClause)
	having := s.clause("HAVING")
	having.windows, having.aliases = false, true
	q.having = having.condition(tree.HavingClause)
	for _, target := range s.targets {
		q.columns = append(q.columns, output{target.name, s.define(target.name, target.node)})
	}
	for _, node := range tree.SortClause {
		q.order = append(q.order, sortKey{of: s.sortVariable("ORDER BY", node.GetSortBy().Node), direction: orderOf(node.GetSortBy())})
	}
	q.writtenOrder = q.order
	s.distinct()
	q.offset, q.limit = s.rowCount("OFFSET", tree.LimitOffset), s.rowCount("LIMIT", tree.LimitCount)
	q.withTies = tree.LimitOption == pg.LimitOption_LIMIT_OPTION_WITH_TIES
	q.grouped = tree.GroupClause != nil || tree.HavingClause != nil || q.aggregates != nil || q.groupings != nil
	if q.grouped {
		s.overGroups()
	}
	return q
}

// target returns the index of the column that an ordinal or a bare name stands for, or -1.
func (s *selection) target(clause string, node *pg.Node) int {
	if s.names.Name(node.GetColumnRef()).Bare {
		s.spend(len(s.targets) / 16)
	}
	return must(bind.Output(s.names, clause, node, s.targets,
		func(t entry, name string) bool { return t.name == name }, func(a, b entry) bool { return s.canonical(a.node) == s.canonical(b.node) }))
}

// sortVariable returns the column for an item of ORDER BY or DISTINCT ON, adding a hidden one if need be.
func (s *selection) sortVariable(name string, node *pg.Node) *variable {
	q := s.q
	if i := s.target(name, node); i >= 0 {
		return q.columns[i].out
	}
	c := s.clause(name)
	c.aliases = s.tree.GroupClause != nil || q.aggregates != nil
	bound := c.expr(node)
	text := s.canonical(bound)
	for _, v := range append(q.outputs(), q.hidden...) {
		if s.canonical(v.def) == text {
			return v
		}
	}
	q.hidden = append(q.hidden, s.define(cmp.Or(s.Statement.ColumnName(node, s.Statement.WrittenName), "?column?"), bound))
	return q.hidden[len(q.hidden)-1]
}

func (s *selection) distinct() {
	q, list := s.q, s.tree.DistinctClause
	if len(list) == 1 && list[0].GetNode() == nil {
		q.distinct = true
		for _, c := range q.columns {
			check(s.compiler.NoteKey(c.out.node))
		}
		if q.hidden != nil {
			refuse("with SELECT DISTINCT, ORDER BY may use only what is in the select list")
		}
		return
	}
	for _, node := range list {
		if v := s.sortVariable("DISTINCT ON", node); !slices.Contains(q.distinctOn, v) {
			check(s.compiler.NoteKey(v.node))
			q.distinctOn = append(q.distinctOn, v)
		}
	}
	s.checkExpansionsAreKeys()
	for i, v := range q.distinctOn {
		if i < len(q.order) && !slices.Contains(q.distinctOn, q.order[i].of) {
			refuse("the expressions of DISTINCT ON must come first in ORDER BY")
		}
		if !slices.ContainsFunc(q.order, func(key sortKey) bool { return key.of == v }) {
			q.order = append(q.order, sortKey{of: v})
		}
	}
}

// checkExpansionsAreKeys refuses a set-returning function that PostgreSQL would call only after DISTINCT ON, as no key needs it.
func (s *selection) checkExpansionsAreKeys() {
	q := s.q
	if q.distinctOn == nil || len(q.expansions) == 0 {
		return
	}
	needed := s.reads(definitions(q.distinctOn)...)
	for _, key := range q.order {
		needed = needed.union(s.reads(key.of.def))
	}
	if !needed.overlaps(s.produces(&joinSet{items: sources(q.expansions)})) {
		refuse("with DISTINCT ON, a set-returning function in the select list must be among the keys; call it in an outer query")
	}
}

func (s *selection) rowCount(name string, node *pg.Node) *pg.Node {
	if node == nil {
		return nil
	}
	bound := clause{binder: s.binder, scope: s.scope.Parent, name: name}.expr(node)
	s.infer(bound, value.TypeNumber)
	bound = castNode(bound, "int8")
	s.typed(bound)
	return bound
}

// combine binds a set operation, given its sides.
func (b *binder) combine(tree *pg.SelectStmt, left, right *query) (*setOperation, []entry) {
	name := keywords(tree.Op, "SETOP_")
	if len(left.columns) != len(right.columns) {
		refuse("the two sides of %s must have the same number of columns", name)
	}
	op := &setOperation{op: tree.Op, all: tree.All, left: left, right: right}
	var columns []entry
	for i, c := range left.columns {
		sides := []*output{&left.columns[i], &right.columns[i]}
		for j, def := range b.alike([]*pg.Node{sides[0].out.def, sides[1].out.def}) {
			b.redefine(sides[j].out, def)
		}
		v := b.variableLike(c.name, sides[0].out.def, sides[1].out.def)
		v.like = append(v.like[:0], sides[0].out.slot, sides[1].out.slot) // Scans report types for these.
		op.vars, columns = append(op.vars, v), append(columns, entry{name: c.name, node: v.node})
	}
	return op, columns
}

// redefine gives an output of a finished query another expression, and so another type.
func (b *binder) redefine(out *variable, def *pg.Node) {
	if def != out.def {
		out.def, out.like = def, []*sql.Expr{b.typed(def)}
		out.slot = b.compiler.Slot(out.id, out.name, out.like)
	}
}

// typeNames are the names by which to cast to each type.
var typeNames = map[value.Type]string{
	value.TypeBool: "bool", value.TypeNumber: "numeric", value.TypeString: "text", value.TypeTime: "timestamptz", value.TypeInterval: "interval",
}

// alike reads the quoted literals and the fields of one column as the type that the rest of it has.
func (b *binder) alike(column []*pg.Node) []*pg.Node {
	common, declared := value.TypeAny, sql.Declared{}
	for _, node := range column {
		if !isQuoted(node) && node.GetParamRef() == nil && common == value.TypeAny {
			e := b.typed(node)
			common, declared = e.Type, e.Declared
		}
	}
	uuid := slices.IndexFunc(column, func(node *pg.Node) bool { return node.GetParamRef() == nil && b.typed(node).Declared.Kind == sql.UUID })
	for i, node := range column {
		b.infer(node, common)
		switch {
		case declared.Kind >= sql.JSON && b.typed(node).Declared.Kind < sql.JSON:
			column[i] = asStructured(node, declared) // A field's text, too, is not canonical.
		case uuid >= 0:
			column[i] = b.besideUUID(node, b.typed(column[uuid]))
		case isQuoted(node) && declared.Kind >= sql.Real:
			column[i] = castNode(node, declared.Kind.TypeName())
		case isQuoted(node) && common != value.TypeAny:
			column[i] = castNode(node, typeNames[common])
		case isQuoted(node):
			column[i] = b.likeFields(node, column)
		}
	}
	typed := sql.Map(column, b.typed)
	kind := bind.CommonFloat(typed)
	time := slices.IndexFunc(typed, func(e *sql.Expr) bool { return e.Type == value.TypeTime })
	array := slices.IndexFunc(typed, bind.IsArrayLiteral)
	for i, node := range column {
		switch {
		case kind != sql.Undeclared && typed[i].Declared.Kind != kind:
			column[i] = widenedNode(node, kind)
		case time >= 0 && (typed[i].Type == value.TypeAny || typed[i].Type == value.TypeString) && !b.isBareNull(typed[i]):
			column[i] = besideTime(node, typed[time])
		case array >= 0 && typed[i].MayHoldArray():
			column[i] = choiceNode(node, column[array]) // which warns of a field's array
		}
	}
	return column
}

// besideTime reads a node's strings as times. Beside a date or a timestamp they need no offset.
func besideTime(node *pg.Node, other *sql.Expr) *pg.Node {
	if other.Declared.Kind != sql.Undeclared {
		return castNode(node, "timestamptz")
	}
	return coalesceNode(node, castNode(nullNode(), "timestamptz"))
}

// choiceNode is CASE WHEN true THEN chosen ELSE other END.
func choiceNode(chosen, other *pg.Node) *pg.Node {
	when := pg.MakeCaseWhenNode(operatorNode("=", intNode(1), intNode(1)), chosen, 0)
	return &pg.Node{Node: &pg.Node_CaseExpr{CaseExpr: &pg.CaseExpr{Args: []*pg.Node{when}, Defresult: other}}}
}

// besideUUID writes out the cast that a quoted literal, a parameter or a field gets beside a uuid, so that equal values have one key.
func (b *binder) besideUUID(node *pg.Node, other *sql.Expr) *pg.Node {
	if other.Declared.Kind == sql.UUID && (isQuoted(node) || node.GetParamRef() != nil || b.typed(node).Type == value.TypeAny) {
		return castNode(node, "uuid")
	}
	return node
}

// widenedNode converts the numbers among a node's values to a kind of float. Unlike a cast, it leaves strings alone.
func widenedNode(node *pg.Node, kind sql.DeclaredKind) *pg.Node {
	return coalesceNode(node, castNode(nullNode(), kind.TypeName()))
}

// likeFields returns a quoted literal as coalesce would read it beside the others, which depends on their fields' known types.
func (b *binder) likeFields(literal *pg.Node, others []*pg.Node) *pg.Node {
	text := literal.GetAConst().GetSval().GetSval()
	others = slices.DeleteFunc(slices.Clone(others), func(n *pg.Node) bool { return n == nil || isQuoted(n) })
	if len(others) == 0 || !bind.ReadsAsOtherType(text) {
		return literal
	}
	typed := sql.Map(others, b.typed)
	known := bind.TypeOverSlots(typed, b.typeForLiteral)
	if _, err := bind.ParseLiteral(text, known); err != nil || known != value.TypeNumber && known != value.TypeBool {
		return literal
	}
	return castNode(literal, typeNames[known])
}

// asStructured casts a node to JSON, or to an array, like the given one.
func asStructured(node *pg.Node, like sql.Declared) *pg.Node {
	switch {
	case like.Kind != sql.Array:
		return castNode(node, like.Kind.TypeName())
	case like.ElementType == value.TypeAny && isQuoted(node):
		refuse("the elements of '%.63s' could be of any type here; cast it, as in '{1,2}'::int[]", node.GetAConst().GetSval().Sval)
	case like.ElementType == value.TypeAny:
		return functionNode("array_cat", node, nullNode())
	}
	return functionNode("array_cat", node, nullArrayNode(cmp.Or(like.ElementKind.TypeName(), typeNames[like.ElementType])))
}

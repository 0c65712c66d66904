package relational

import (
	"slices"
	"strconv"
	"strings"
	"sync"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/relational/catalog"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// mayBeCatalog reports whether a name in FROM is that of a table of the system catalog.
func mayBeCatalog(ref *pg.RangeVar) bool {
	return catalog.Find(ref.GetSchemaname(), ref.GetRelname()) != nil
}

// isCatalog is mayBeCatalog, except that a dataset comes first. PostgreSQL has it
// the other way, but a dataset called pg_stats must not quietly look empty.
func (b *binder) isCatalog(ref *pg.RangeVar) bool {
	return mayBeCatalog(ref) && (ref.Schemaname != "" || !slices.Contains(b.database().Datasets(), ref.Relname))
}

func (b *binder) readsOnlyCatalog() bool { return b.catalogTables > 0 && len(b.datasets) == 0 }

// database returns the catalog's view of the tenant. It asks the Source each thing once.
func (x *execution) database() *catalog.Database {
	if x.listed != nil {
		return x.listed
	}
	var names []string
	described := map[string]*Dataset{}
	x.listed = &catalog.Database{User: x.User, Settings: map[string]string{
		"server_version": catalog.ServerVersion, "server_version_num": catalog.ServerVersionNumber, "TimeZone": "UTC", "search_path": catalog.Public}}
	if x.Session != nil {
		x.listed.Settings, x.listed.ProcessID = x.Session.Settings(), x.Session.ProcessID()
	}
	x.listed.Datasets = func() []string {
		if names == nil {
			names = append([]string{}, must(x.Source.Datasets())...)
		}
		return names
	}
	x.listed.Describe = func(name string) *Dataset {
		if described[name] == nil {
			described[name] = must(x.Source.Listed(name))
			x.charge(int64(len(described[name].Fields)) * 2 * mapEntryBytes)
		}
		return described[name]
	}
	return x.listed
}

// catalogFunctions give the rows of a table of the system catalog.
var catalogFunctions = map[string]string{"pg_show_all_settings": "pg_settings", "pg_get_keywords": "pg_get_keywords"}

// catalogSource is a table of the system catalog.
type catalogSource struct {
	table *catalog.Table
	vars  []*variable
}

func (b *binder) catalogTable(ref *pg.RangeVar) (*joinSet, []entry) {
	s := &catalogSource{table: catalog.Find(ref.Schemaname, ref.Relname)}
	var columns []entry
	for _, c := range s.table.Columns {
		like := castNode(nullNode(), c.Type)
		if c.Array {
			like = nullArrayNode(c.Type)
		}
		v := b.variableLike(c.Name, like)
		v.count, v.namesProcedure = c.Type == "int8" && !c.Array, c.NamesProcedure
		s.vars, columns = append(s.vars, v), append(columns, entry{name: c.Name, node: v.node})
	}
	b.catalogTables++
	return &joinSet{items: []source{s}}, columns
}

// catalogRows uses the conditions and filters that pick datasets, so that it need not describe the others.
func (p *planner) catalogRows(s *catalogSource, conditions []*pg.Node, filters []*keyFilter) *operator {
	identifying := setOf(slices.DeleteFunc(slices.Clone(s.vars), func(v *variable) bool { return !s.table.IdentifiesDataset(v.name) })...)
	picking, _ := p.split(conditions, identifying)
	passes := p.compileConditions(picking)
	filters = slices.DeleteFunc(slices.Clone(filters), func(f *keyFilter) bool {
		return f.op != "=" || f.inner.GetVar() == nil || !identifying.has(p.variableOf(f.inner))
	})
	for _, f := range filters {
		f.used = true
	}
	wanted := func(row []value.Value) bool {
		p.setRow(s.vars, row)
		return passes() && !slices.ContainsFunc(filters, func(f *keyFilter) bool {
			return !f.values.tooMany && !f.values.members[p.registers[p.variableOf(f.inner).id]]
		})
	}
	return p.operator(named("Catalog: "+s.table.Name), func(yield func(int64) bool) {
		s.table.Rows(p.database(), wanted, func(row []value.Value) bool {
			p.setRow(s.vars, row)
			return yield(1)
		})
	})
}

// systemCall returns the system function that a keyword or a cast stands for, or "".
func systemCall(node *pg.Node) string {
	name := ""
	if keyword := node.GetSqlvalueFunction(); keyword != nil {
		name = parse.KeywordName(keyword.Op)
	} else if cast := node.GetTypeCast(); cast != nil {
		name = "to_" + parse.LastName(cast.TypeName.Names)
	}
	if catalog.Function(name) == "" {
		return ""
	}
	return name
}

// plainTypes are the types that stand in for those that only the catalog uses.
var plainTypes = map[string]string{
	"oid": "int8", "char": "text", "sql_identifier": "text", "character_data": "text", "yes_or_no": "text", "cardinal_number": "int8",
}

// isCatalogExpr reports whether catalogExpr would bind a node.
func isCatalogExpr(node *pg.Node) bool {
	return systemCall(node) != "" || plainTypes[parse.LastName(node.GetTypeCast().GetTypeName().GetNames())] != ""
}

// catalogExpr binds what clients write only when they read the catalog, or returns nil.
func (c clause) catalogExpr(node *pg.Node) *pg.Node {
	if path := node.GetAIndirection(); parse.LastName(path.GetIndirection()) != "" {
		// The only records are those of _pg_expandarray, which is for indexes, and so always NULL.
		if c.readsOnlyCatalog() && c.typed(c.expr(path.Arg)).Type == value.TypeAny {
			return nullNode()
		}
	}
	if comparison := node.GetAExpr(); c.catalogTables > 0 && comparison.GetKind() == pg.A_Expr_Kind_AEXPR_OP && c.comparesProcedure(comparison) {
		left, right := c.expr(comparison.Lexpr), c.expr(comparison.Rexpr)
		if c.typed(left).Type == value.TypeNumber || c.typed(right).Type == value.TypeNumber {
			left, right = c.asOID(left), c.asOID(right)
		}
		return operatorNode(parse.LastName(comparison.Name), left, right)
	}
	if !isCatalogExpr(node) {
		return nil
	}
	cast, name := node.GetTypeCast(), systemCall(node)
	if cast == nil {
		return c.systemFunction(name, nil)
	}
	arg := c.expr(cast.Arg)
	if parse.LastName(cast.TypeName.Names) == "oid" && arg.GetParamRef() != nil {
		c.oidParams = append(c.oidParams, int(arg.GetParamRef().Number))
	}
	if parse.LastName(cast.TypeName.Names) == "char" && !c.readsOnlyCatalog() {
		refuse(`a cast to "char" is supported only over the catalog: use left(x, 1)`)
	}
	if name == "" {
		if plainTypes[parse.LastName(cast.TypeName.Names)] == "int8" {
			arg = c.asOID(arg)
		}
		plain := castNode(arg, plainTypes[parse.LastName(cast.TypeName.Names)])
		plain.GetTypeCast().TypeName.ArrayBounds = cast.TypeName.ArrayBounds
		return plain
	}
	// A value of a reg type is an OID that is shown as a name. Clients cast a name to
	// compare it with an OID, and an OID to show it, so each cast gives the other.
	if c.typed(arg).Type == value.TypeNumber {
		name = "from_" + strings.TrimPrefix(name, "to_")
	} else {
		arg = castNode(arg, "text")
	}
	return c.systemFunction(name, []*pg.Node{arg})
}

// comparesProcedure reports whether a side of an operator is a column of pg_type that names a procedure.
func (c clause) comparesProcedure(e *pg.A_Expr) bool {
	return e.Lexpr != nil && slices.ContainsFunc([]*pg.Node{e.Lexpr, e.Rexpr}, func(side *pg.Node) bool {
		return side.GetColumnRef() != nil && strings.HasPrefix(c.names.Name(side.GetColumnRef()).Column, "typ") && c.namesProcedure(c.expr(side))
	})
}

func (b *binder) namesProcedure(node *pg.Node) bool {
	v := b.variableOf(node)
	return v != nil && v.namesProcedure
}

// asOID returns the OID of a column that names a procedure, and any other expression as it is.
func (b *binder) asOID(node *pg.Node) *pg.Node {
	if b.namesProcedure(node) {
		return b.systemFunction(catalog.ProcedureOID, []*pg.Node{node})
	}
	return node
}

// systemExpressions has a parsed SELECT of each system function that has been used.
var systemExpressions sync.Map

// systemFunction binds the expression that a system function stands for.
func (b *binder) systemFunction(name string, args []*pg.Node) *pg.Node {
	parsed, known := systemExpressions.Load(name)
	if !known {
		parsed = must(parse.Query("SELECT " + catalog.Function(name)))
		systemExpressions.Store(name, parsed)
	}
	entries := []entry{{name: "_user", node: castNode(pg.MakeAConstStrNode(b.User, 0), "text")}}
	for i, arg := range append(slices.Clip(args), nullNode(), nullNode(), nullNode(), nullNode()) {
		entries = append(entries, entry{name: "_" + strconv.Itoa(i+1), node: arg})
	}
	defer func(outer *parse.Statement) { b.names = outer }(b.names)
	b.names = parsed.(*parse.Statement)
	sc := b.names.Scope(b.names.Tree)
	b.visible[sc] = namespace{entries: entries}
	return clause{binder: b, scope: sc, name: name}.expr(b.names.Tree.TargetList[0].GetResTarget().Val)
}

const setConfig = "set_config"

// settingChange is a call of set_config.
type settingChange struct {
	name, to string
	local    bool
}

// setConfig binds the one function that has an effect. It takes effect once the statement has returned a
// row, so it must be a column of the outermost query, and have the same arguments in every row.
func (c clause) setConfig(node *pg.Node) *pg.Node {
	isColumn := slices.ContainsFunc(c.Statement.Tree.TargetList, func(target *pg.Node) bool { return target.GetResTarget().Val == node })
	switch {
	case c.Session == nil:
		refuse("set_config needs a session: use the PostgreSQL port")
	case !isColumn:
		refuse("set_config is supported only as a column of the outermost SELECT")
	}
	args := slices.Clone(c.exprs(node.GetFuncCall().Args))
	expectArguments(setConfig, args, 3)
	var values [3]value.Value
	for i, t := range []value.Type{value.TypeString, value.TypeString, value.TypeBool} {
		args[i] = castNode(args[i], typeNames[t])
		e := c.typed(args[i])
		if e.Op != sql.OpConst || e.Value.IsNull() && c.inferred == nil {
			refuse("the arguments of set_config must be constants that are not NULL")
		}
		values[i] = e.Value
	}
	c.settingChanges = append(c.settingChanges, settingChange{values[0].Str(), values[1].Str(), values[2].Bool()})
	return args[1]
}

func (b *binder) changeSettings() {
	for _, change := range b.settingChanges {
		err := b.Session.Set(change.name, change.to, change.local)
		if err != nil {
			refuse("%v", err)
		}
	}
}

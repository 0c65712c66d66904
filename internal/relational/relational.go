// Package relational answers the SQL that the distributed engine does not: WITH,
// subqueries, joins, set operations, window functions, grouping sets and
// set-returning functions. It does no I/O.
//
// A statement is cut into scans, each an ordinary SELECT over one dataset that
// the Source answers, and operators that work on the scans' rows:
//
//	bind*.go, scope.go   names to variables; WITH and simple subqueries are inlined
//	plan*.go             the bound query to operators; join order
//	scan.go, fragment.go what is pushed down, and the tree that is sent for it
//	rewrite.go           other ways to write a query, which push more down
//	catalog.go           pg_catalog and information_schema
//	the rest             the operators
//
// Expressions stay PostgreSQL parse trees, in which a column is a Var node and a
// subquery a SubPlan node. Package sql gives them their meaning, so an expression
// computes the same whether or not it is pushed down.
//
// Scans return their rows in an order that depends only on the values, and every
// operator is deterministic, so no result depends on how events are stored.
package relational

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/relational/catalog"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/bind"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// Source is the distributed engine. All calls for one statement must see each
// shard at one position.
type Source interface {
	// Scan answers a SELECT over one dataset.
	Scan(Scan) (*Table, error)
	// ScanTogether answers several, perhaps at the same time. It may leave any result nil.
	ScanTogether([]Scan) ([]*Table, error)
	// Dataset describes a dataset that the statement reads.
	Dataset(name string) (*Dataset, error)

	// Datasets returns the names of the tenant's datasets, sorted, and Listed describes
	// one of them. They are for the system catalog, and may read at any position.
	Datasets() ([]string, error)
	Listed(name string) (*Dataset, error)
}

// Dataset is what a dataset holds.
type Dataset = catalog.Dataset

// Scan is a SELECT that needs nothing from this package.
type Scan struct {
	Dataset  string
	Fragment parse.Fragment
	Params   []value.Value
	// Rows is set if it groups only to send equal rows once, and returns every group.
	Rows bool
	// Weighted is set if its counts, sums and percentiles are to go by the events' weights.
	Weighted bool
	// Only is set if the statement makes no other call to its Source.
	Only bool
}

// Table is the result of a scan or of a statement.
type Table struct {
	Columns  []Column
	Rows     [][]value.Value
	Warnings []string
	// Cost is a scan's own account of its work, as lines for EXPLAIN ANALYZE.
	Cost func() []string
}

// Column describes a column. Its Type is TypeAny if it has several, or none is known.
type Column struct {
	Name string
	Type value.Type
	// Count is set if the values are counts or ranks, and so fit int64.
	Count    bool
	Declared sql.Declared
	// OIDs is set for an array of the system catalog's integers.
	OIDs bool
	// Elements is set in an Outline. It is the type that an array's elements have by those of the fields.
	Elements value.Type
	// OwnElements is set in an Outline unless those decide, as they don't for an event's own array, or an element of one.
	OwnElements bool
}

// Budget is charged for the rows that operators hold.
type Budget interface {
	// Grow charges n bytes, or returns them if n is negative.
	Grow(n int64) error
}

// Session is the connection of a PostgreSQL client.
type Session interface {
	Settings() map[string]string
	// Set changes a setting, for the rest of the transaction if local is set.
	Set(name, to string, local bool) error
	ProcessID() int64
	// OtherZone names the session's time zone, unless that is UTC.
	OtherZone() string
}

// OtherZone is Session.OtherZone for a session that may be nil.
func OtherZone(s Session) string {
	if s == nil {
		return ""
	}
	return s.OtherZone()
}

// Request is a statement and what it runs with.
type Request struct {
	Statement *parse.Statement
	Now       int64 // nanoseconds since the Unix epoch
	Params    []value.Value
	// User is the tenant's name. Session is nil over HTTP. They are for the system catalog.
	User    string
	Session Session
	Source  Source
	Memory  Budget
	// Summaries, if set, says for EXPLAIN whether summaries answer a scan.
	Summaries func(Scan) ([]string, error)
	MaxRows   int
	// Weighted has the datasets whose events have weights. A Kept must be shared only by requests that have the same.
	Weighted []string
	// Derived has the expressions of each dataset's derived fields. A Kept needs the same of these too.
	Derived map[string]map[string]*sql.Expr
	// Options apply to what is computed above the scans. ByBytes has each dataset's fields that have sql.BytesOption. A Kept needs the same of both.
	Options sql.Options
	ByBytes map[string][]string
	// Kept, if set, must be shared only by requests of one tenant, whose texts have one parse.Template.
	Kept *Kept
}

// Run answers a statement. It calls sql.Pause on ctx about once a millisecond, so a
// scheduler can take the processor away there. An error is a *sql.Error, a *apierr.Error, the
// context's, or one from the Source or the Budget.
func Run(ctx context.Context, req Request) (*Table, error) {
	if OtherZone(req.Session) != "" {
		req.Kept = nil // A kept plan has been checked for no zone, nor with this run's times.
	}
	p := req.Kept.take(ctx, req)
	var x *execution
	if p != nil {
		x = p.execution
	} else {
		x = newExecution(ctx, req)
	}
	for ; ; p = nil {
		if p == nil {
			var err error
			p, err = x.plan()
			if err != nil {
				return nil, err
			}
		}
		table, err := p.run()
		large, again := errors.AsType[*largeSubquery](err)
		if !again {
			return table, err // The plan may be kept, and x be another run's by now.
		}
		x.warnings = 0             // Their bits mean nothing to another plan.
		x.large[large.link] = true // The scans that were made are not repeated.
	}
}

func (x *execution) plan() (p *plan, err error) {
	defer catch(&err)
	b := newBinder(x)
	p = &plan{planner: &planner{binder: b}, query: b.statement()}
	b.markWeighted(p.query)
	b.now = b.newVariable("now()", b.ofType("timestamptz"))
	b.compiler.ReadNowFrom(b.now.slot)
	p.root = p.planner.query(p.query, p.query.outputs())
	check(b.compiler.ZoneRefusal(OtherZone(x.Session)))
	x.registers, p.planningBytes = make([]value.Value, len(b.variables)), x.used
	x.onlyScan = p.scans == 1 && len(x.described) == 0 && len(b.datasets) == 1 && !p.mayReplan
	return p, nil
}

func (p *plan) run() (table *Table, err error) {
	defer catch(&err)
	x, b, q, root := p.execution, p.binder, p.query, p.root
	if x.Statement.Explain == parse.ExplainPlan {
		x.readAll(b.datasets)
		return p.explain(root, nil), nil
	}
	x.registers[b.now.id] = value.Time(x.Now)
	p.prefetch()
	table = &Table{Rows: x.collect(root, q.outputs())}
	x.readAll(b.datasets)
	for i, c := range q.columns {
		table.Columns = append(table.Columns, b.column(c, b.resultType(c.out, table.Rows, i)))
		if c.out.slot.Declared.HasReals() {
			x.warn(sql.RealWarning)
		}
	}
	if err := b.compiler.Refusal(x.warnings); err != nil {
		return nil, err
	}
	for _, warning := range b.compiler.Explain(x.warnings) {
		x.warn(warning)
	}
	table.Warnings = x.notes
	if x.Statement.Explain == parse.ExplainAnalyze {
		return p.explain(root, table), nil
	}
	if len(table.Rows) > 0 {
		b.changeSettings()
	}
	x.Kept.put(p)
	return table, nil
}

func (b *binder) column(c output, t value.Type) Column {
	declared := c.out.slot.Declared
	return Column{Name: c.name, Type: t, Count: c.out.count, Declared: declared, OIDs: declared.ElementKind == sql.Integer && b.readsOnlyCatalog()}
}

// readAll reads the datasets that no scan had to, so that a misspelt name is an
// error, and the answer has positions, whatever the other datasets hold.
func (x *execution) readAll(datasets map[string]bool) {
	for _, name := range slices.Sorted(maps.Keys(datasets)) {
		if !x.scanned[name] {
			x.fieldsOf(name)
		}
	}
}

// Outline is what can be told of a statement without running it.
type Outline struct {
	Params  []sql.Param
	Columns []Column
	// OIDParams has the n of each $n that is cast to oid, or to an array of those.
	OIDParams []int
}

// Describe returns a statement's outline. given has an element for each parameter, with its type if that is known.
func Describe(ctx context.Context, req Request, given []sql.Param) (outline *Outline, err error) {
	defer catch(&err)
	req.Params = make([]value.Value, len(given))
	for i, p := range given {
		req.Params[i] = p.Sample()
	}
	b := newBinder(newExecution(ctx, req))
	b.inferred = append([]sql.Param{}, given...)
	b.compiler.TakeSamples()
	q := b.statement()
	outline = &Outline{Params: b.inferred, OIDParams: b.oidParams}
	for _, c := range q.columns {
		column := b.column(c, b.likelyType(c.out, true))
		items := bind.ItemsOf(c.out.slot, b.filledFrom)
		column.Elements = bind.TypeOverSlots(items, func(slot int) value.Type { return b.likelyType(b.variables[slot], true) })
		column.OwnElements = bind.MayHaveOwnElement(c.out.slot, b.filledFrom)
		outline.Columns = append(outline.Columns, column)
	}
	if req.Statement.Explain != parse.NoExplain {
		outline.Columns = []Column{planColumn}
	}
	return outline, nil
}

// Needed reports whether a statement needs this package.
func Needed(s *parse.Statement) bool {
	tree := s.Tree
	if s.NotPlain != nil || len(tree.FromClause) > 0 && mayBeCatalog(tree.FromClause[0].GetRangeVar()) {
		return true
	}
	return anyExpression(tree, func(node *pg.Node) bool {
		switch n := node.Node.(type) {
		case *pg.Node_SubLink, *pg.Node_GroupingSet, *pg.Node_GroupingFunc, *pg.Node_RowExpr:
			return true
		case *pg.Node_ColumnRef: // With no FROM, user can only be the function.
			return len(tree.FromClause) == 0 && parse.LastName(n.ColumnRef.Fields) == "user"
		case *pg.Node_FuncCall:
			name := parse.LastName(n.FuncCall.Funcname)
			return n.FuncCall.Over != nil || setFunctions[name] != nil || catalog.Function(name) != "" || name == setConfig ||
				strings.Contains(name, "json") && slices.ContainsFunc(n.FuncCall.Args, func(arg *pg.Node) bool { return mayBeWholeRow(s, arg) })
		}
		return isCatalogExpr(node)
	})
}

// mayBeWholeRow reports whether an expression is t or t.*, where t names the dataset of a statement that reads only one.
func mayBeWholeRow(s *parse.Statement, node *pg.Node) bool {
	if node.GetColumnRef() == nil || s.Dataset == "" {
		return false
	}
	name := s.Name(node.GetColumnRef())
	return name.Star || name.Bare && name.Column == cmp.Or(s.Alias, s.Dataset)
}

// MayBePartial reports whether a statement can be answered from some of its
// shards. It cannot if it has a join, a set operation, a subquery or WITH, since
// there a missing shard could add rows.
func MayBePartial(s *parse.Statement) bool {
	tree := s.Tree
	return tree.WithClause == nil && len(tree.FromClause) == 1 && tree.FromClause[0].GetRangeVar() != nil &&
		!mayBeCatalog(tree.FromClause[0].GetRangeVar()) &&
		!anyExpression(tree, func(n *pg.Node) bool { return n.GetSubLink() != nil })
}

// anyExpression reports whether match holds for any node of a SELECT's own expressions.
func anyExpression(tree *pg.SelectStmt, match func(*pg.Node) bool) bool {
	found := false
	var visit func(*pg.Node) *pg.Node
	visit = func(n *pg.Node) *pg.Node {
		found = found || n.Node != nil && match(n)
		if !found {
			mapChildren(n, visit)
		}
		return n
	}
	single := []*pg.Node{tree.WhereClause, tree.HavingClause, tree.LimitCount, tree.LimitOffset}
	for _, list := range [][]*pg.Node{tree.TargetList, tree.GroupClause, tree.SortClause, tree.DistinctClause, tree.WindowClause, single} {
		mapList(list, visit)
	}
	return found
}

// ErrNoColumn is wrapped in the error for a name that is no column of a subquery, a WITH query or the system catalog.
var ErrNoColumn = errors.New("does not exist")

// failure carries an error up to catch. Planning recurses deeply and operators
// nest as iterators, so inside this package errors travel as panics.
type failure struct{ err error }

func catch(err *error) {
	switch p := recover().(type) {
	case nil:
	case failure:
		*err = p.err
	default:
		panic(p)
	}
}

func check(err error) {
	if err != nil {
		panic(failure{err})
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

// refuse ends the statement as bad or unsupported SQL.
func refuse(format string, args ...any) { check(&sql.Error{Message: fmt.Sprintf(format, args...)}) }

func tooLarge(format string, args ...any) { check(apierr.New(apierr.QueryTooLarge, format, args...)) }

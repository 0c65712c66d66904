package parse

import pg "github.com/pganalyze/pg_query_go/v6"

// Scope has the items of one FROM that are visible at some place. A name that they lack is looked for in Parent.
type Scope struct {
	Parent *Scope
	// Last is the last of the items, and Before has the others. Both are nil in an empty scope.
	Last   *Item
	Before *Scope
	// Link is set for the empty scope between a subquery and the expression that it is in.
	Link *pg.SubLink
	with map[string]With
}

// Item is an item of FROM.
type Item struct {
	Node *pg.Node
	// Name qualifies its columns, unless it is "".
	Name string
	// Left and Right are the sides of a join.
	Left, Right *Item
	// Inside is the scope of a join's ON or a function's arguments. After is the one that it is Last in for later items, if any.
	Inside, After *Scope
	With          With
}

// With is the WITH query that a name in FROM means. Query is nil if it means a table.
type With struct {
	Query *pg.CommonTableExpr
	// Only under WITH RECURSIVE can a name be Within its query, or Ahead of it.
	Recursive, Within, Ahead bool
}

// Name is what the text alone tells of a column reference. Only the known
// fields can tell which dataset has a column that is not qualified.
type Name struct {
	// Column follows the qualifier: status in t.status, but all of http.status if there is no item http.
	Column string
	// Bare is set if only one part is written, and Star if the last is a *.
	Bare, Star bool
	// Parts is set if several are. The first Qualifier of them name Item, which was found in Scope.
	Parts     []string
	Qualifier int
	Item      *Item
	Scope     *Scope
}

// Name returns what a reference means, or the zero Name for nil. A dotted one must be of the statement's own tree, and no copy.
func (s *Statement) Name(ref *pg.ColumnRef) Name {
	parts := ref.GetFields()
	if len(parts) > 1 && s.scopes != nil { // A fragment has no scopes, and each of its names is a field's.
		return *s.dotted[ref]
	} else if len(parts) == 1 && parts[0].GetAStar() != nil {
		return Name{Column: "*", Bare: true, Star: true}
	}
	return Name{Column: s.Identifier(LastName(parts)), Bare: len(parts) == 1}
}

// Scope returns that of one of the statement's SELECTs, which has all of its FROM.
func (s *Statement) Scope(tree *pg.SelectStmt) *Scope { return s.scopes[tree] }

// Items returns a scope's, in order. A join is one item.
func (sc *Scope) Items() []*Item {
	if sc.Last == nil {
		return nil
	}
	return append(sc.Before.Items(), sc.Last)
}

// Plus returns a scope with one more item.
func (sc *Scope) Plus(item *Item) *Scope { return &Scope{Parent: sc.Parent, Last: item, Before: sc} }

// Find returns the item that one of the names means, or nil, and the innermost scope that has one.
func (sc *Scope) Find(names ...string) (*Item, *Scope) { return new(resolver).find(sc, names) }

// IsSchema reports whether a name is that of the datasets' schema, or of one of the system catalog's.
func IsSchema(name string) bool {
	return name == "public" || name == "pg_catalog" || name == "information_schema"
}

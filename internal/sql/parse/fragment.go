package parse

import (
	"reflect"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// Fragment is the part of a composite statement's plan that one dataset's shards compute: a SELECT
// whose names have all been resolved. It passes between nodes, and none parses it.
// format_doc.go has the layout. The zero value is no fragment.
type Fragment struct {
	// Code has placeholders for Times, as a Template's text does, so it stays the same when a dashboard refreshes.
	Code  string
	Times []string
}

// FragmentAlias qualifies every field of a fragment, so that none can be taken for a column of its result.
const FragmentAlias = "t"

const (
	// maxFragmentDepth is more than package bind accepts. It bounds the recursion of a decoder.
	maxFragmentDepth = 4000
	// TreeBytesPerCodeByte is about what a decoded fragment takes.
	TreeBytesPerCodeByte = 100
)

// Field returns a fragment's node for a field, whatever its name.
func Field(name string) *pg.Node {
	return pg.MakeColumnRefNode([]*pg.Node{pg.MakeStrNode(FragmentAlias), pg.MakeStrNode(name)}, 0)
}

// NewFragment encodes a SELECT over a dataset. The tree has no FROM, and names only what Field returns.
func NewFragment(dataset string, tree *pg.SelectStmt) (Fragment, error) {
	var f fragmentCodec
	code := codec.Encode(make([]byte, 0, 128), func(c *codec.Codec) { f.statement(c, &dataset, tree) })
	if f.err == nil && len(code) > MaxTextBytes {
		f.err = sql.Errorf("the query's expressions are too large")
	}
	return Fragment{string(code), f.times}, f.err
}

// Template returns what the fragment has in common with those that differ only in their times.
func (f Fragment) Template() Template { return Template{Text: f.Code, Times: f.Times} }

// Decode returns a statement for Template.Fill. As with a text, a long one is charged to a planning meter, which may be nil.
func (f Fragment) Decode(m *sql.Meter) (*Statement, error) {
	if len(f.Code) > longTextBytes {
		if err := m.Reserve(int64(len(f.Code)) * TreeBytesPerCodeByte); err != nil {
			return nil, err
		}
	}
	s := &Statement{Tree: &pg.SelectStmt{Op: pg.SetOperation_SETOP_NONE}}
	var read fragmentCodec
	err := codec.Decode([]byte(f.Code), func(c *codec.Codec) {
		read.statement(c, &s.Dataset, s.Tree)
		c.Require(len(read.placeholders) == len(f.Times))
	})
	if err != nil {
		return nil, err
	}
	s.Placeholders, s.Params = read.placeholders, read.params
	if read.hasOpenType {
		Walk(s.Tree, s.noteChoice)
		s.noteTypeQuestions(s.Tree)
	}
	return s, nil
}

// nodeKinds makes an empty node of each kind that a fragment may hold. Their places are on the wire.
var nodeKinds = []func() *pg.Node{
	func() *pg.Node { return nil },
	func() *pg.Node { return &pg.Node{Node: &pg.Node_ColumnRef{}} },
	func() *pg.Node { return &pg.Node{Node: &pg.Node_AConst{}} },
	func() *pg.Node { return &pg.Node{Node: &pg.Node_ParamRef{}} },
	func() *pg.Node { return &pg.Node{Node: &pg.Node_AExpr{}} },
	func() *pg.Node { return &pg.Node{Node: &pg.Node_BoolExpr{}} },
	func() *pg.Node { return &pg.Node{Node: &pg.Node_FuncCall{}} },
	func() *pg.Node { return &pg.Node{Node: &pg.Node_TypeCast{}} },
	func() *pg.Node { return &pg.Node{Node: &pg.Node_CaseExpr{}} },
	func() *pg.Node { return &pg.Node{Node: &pg.Node_CaseWhen{}} },
	func() *pg.Node { return &pg.Node{Node: &pg.Node_CoalesceExpr{}} },
	func() *pg.Node { return &pg.Node{Node: &pg.Node_MinMaxExpr{}} },
	func() *pg.Node { return &pg.Node{Node: &pg.Node_NullTest{}} },
	func() *pg.Node { return &pg.Node{Node: &pg.Node_BooleanTest{}} },
	func() *pg.Node { return &pg.Node{Node: &pg.Node_SqlvalueFunction{}} },
	func() *pg.Node { return &pg.Node{Node: &pg.Node_CollateClause{}} },
	func() *pg.Node { return &pg.Node{Node: &pg.Node_AArrayExpr{}} },
	func() *pg.Node { return &pg.Node{Node: &pg.Node_AIndirection{}} },
	func() *pg.Node { return &pg.Node{Node: &pg.Node_AIndices{}} },
	func() *pg.Node { return &pg.Node{Node: &pg.Node_NamedArgExpr{}} },
	func() *pg.Node { return &pg.Node{Node: &pg.Node_SortBy{}} },
	func() *pg.Node { return &pg.Node{Node: &pg.Node_List{}} },
	func() *pg.Node { return &pg.Node{Node: &pg.Node_ResTarget{}} },
	func() *pg.Node { return &pg.Node{Node: &pg.Node_GroupingSet{}} },
	func() *pg.Node { return &pg.Node{Node: &pg.Node_String_{}} },
	func() *pg.Node { return &pg.Node{Node: &pg.Node_Integer{}} },
}

var kindOfNode = func() map[reflect.Type]uint8 {
	kinds := map[reflect.Type]uint8{}
	for kind, empty := range nodeKinds {
		kinds[reflect.TypeOf(empty().GetNode())] = uint8(kind)
	}
	return kinds
}()

// fragmentCodec states a fragment's layout once, for both directions.
type fragmentCodec struct {
	depth int
	// These are what encoding has found.
	times []string
	err   error
	// And these decoding.
	placeholders map[string]int
	params       int
	// hasOpenType is set by a parameter or a literal whose type a field may decide.
	hasOpenType bool
}

func (f *fragmentCodec) statement(c *codec.Codec, dataset *string, s *pg.SelectStmt) {
	c.Text(dataset)
	for _, list := range []*[]*pg.Node{&s.DistinctClause, &s.TargetList, &s.GroupClause, &s.SortClause} {
		f.list(c, list)
	}
	f.nodes(c, &s.WhereClause, &s.HavingClause, &s.LimitCount, &s.LimitOffset)
}

func (f *fragmentCodec) list(c *codec.Codec, p *[]*pg.Node) { codec.List(c, p, f.node) }

func (f *fragmentCodec) nodes(c *codec.Codec, all ...**pg.Node) {
	for _, p := range all {
		f.node(c, p)
	}
}

func number[T ~int32](c *codec.Codec, p *T) {
	wide := int64(*p)
	codec.Signed(c, &wide)
	if c.Decoding() {
		*p = T(wide)
	}
}

func (f *fragmentCodec) node(c *codec.Codec, p **pg.Node) {
	kind, known := kindOfNode[reflect.TypeOf((*p).GetNode())]
	codec.Number(c, &kind)
	f.depth++
	defer func() { f.depth-- }()
	switch {
	case !known:
		f.err = sql.Errorf("this kind of expression (%s) is not supported here", KindName(*p))
		return
	case f.depth > maxFragmentDepth || int(kind) >= len(nodeKinds):
		f.err = sql.Errorf("an expression is nested too deeply")
		c.Require(false)
		return
	case c.Decoding():
		*p = nodeKinds[kind]()
	}
	switch n := (*p).GetNode().(type) {
	case *pg.Node_ColumnRef:
		if c.Decoding() {
			*p = Field("")
		}
		c.Text(&(*p).GetColumnRef().Fields[1].GetString_().Sval)
	case *pg.Node_AConst:
		f.constant(c, codec.Pointee(c, &n.AConst))
	case *pg.Node_ParamRef:
		number(c, &codec.Pointee(c, &n.ParamRef).Number)
		f.params, f.hasOpenType = max(f.params, int(n.ParamRef.Number)), true
	case *pg.Node_AExpr:
		e := codec.Pointee(c, &n.AExpr)
		number(c, &e.Kind)
		f.list(c, &e.Name)
		f.nodes(c, &e.Lexpr, &e.Rexpr)
	case *pg.Node_BoolExpr:
		number(c, &codec.Pointee(c, &n.BoolExpr).Boolop)
		f.list(c, &n.BoolExpr.Args)
	case *pg.Node_FuncCall:
		call := codec.Pointee(c, &n.FuncCall)
		for _, flag := range []*bool{&call.AggStar, &call.AggDistinct, &call.AggWithinGroup, &call.FuncVariadic} {
			c.Flag(flag)
		}
		f.list(c, &call.Funcname)
		f.list(c, &call.Args)
		f.list(c, &call.AggOrder)
		f.node(c, &call.AggFilter)
	case *pg.Node_TypeCast:
		to := codec.Pointee(c, &codec.Pointee(c, &n.TypeCast).TypeName)
		f.node(c, &n.TypeCast.Arg)
		f.list(c, &to.Names)
		f.list(c, &to.Typmods)
		f.list(c, &to.ArrayBounds)
	case *pg.Node_CaseExpr:
		f.list(c, &codec.Pointee(c, &n.CaseExpr).Args)
		f.nodes(c, &n.CaseExpr.Arg, &n.CaseExpr.Defresult)
	case *pg.Node_CaseWhen:
		arm := codec.Pointee(c, &n.CaseWhen)
		f.nodes(c, &arm.Expr, &arm.Result)
	case *pg.Node_CoalesceExpr:
		f.list(c, &codec.Pointee(c, &n.CoalesceExpr).Args)
	case *pg.Node_MinMaxExpr:
		number(c, &codec.Pointee(c, &n.MinMaxExpr).Op)
		f.list(c, &n.MinMaxExpr.Args)
	case *pg.Node_NullTest:
		number(c, &codec.Pointee(c, &n.NullTest).Nulltesttype)
		f.node(c, &n.NullTest.Arg)
	case *pg.Node_BooleanTest:
		number(c, &codec.Pointee(c, &n.BooleanTest).Booltesttype)
		f.node(c, &n.BooleanTest.Arg)
	case *pg.Node_SqlvalueFunction:
		number(c, &codec.Pointee(c, &n.SqlvalueFunction).Op)
		number(c, &n.SqlvalueFunction.Typmod)
	case *pg.Node_CollateClause:
		f.node(c, &codec.Pointee(c, &n.CollateClause).Arg)
		f.list(c, &n.CollateClause.Collname)
	case *pg.Node_AArrayExpr:
		f.list(c, &codec.Pointee(c, &n.AArrayExpr).Elements)
	case *pg.Node_AIndirection:
		f.node(c, &codec.Pointee(c, &n.AIndirection).Arg)
		f.list(c, &n.AIndirection.Indirection)
	case *pg.Node_AIndices:
		c.Flag(&codec.Pointee(c, &n.AIndices).IsSlice)
		f.nodes(c, &n.AIndices.Lidx, &n.AIndices.Uidx)
	case *pg.Node_NamedArgExpr:
		c.Text(&codec.Pointee(c, &n.NamedArgExpr).Name)
		f.node(c, &n.NamedArgExpr.Arg)
	case *pg.Node_SortBy:
		number(c, &codec.Pointee(c, &n.SortBy).SortbyDir)
		number(c, &n.SortBy.SortbyNulls)
		f.node(c, &n.SortBy.Node)
	case *pg.Node_List:
		f.list(c, &codec.Pointee(c, &n.List).Items)
	case *pg.Node_ResTarget:
		f.node(c, &codec.Pointee(c, &n.ResTarget).Val)
	case *pg.Node_GroupingSet:
		number(c, &codec.Pointee(c, &n.GroupingSet).Kind)
	case *pg.Node_String_:
		c.Text(&codec.Pointee(c, &n.String_).Sval)
	case *pg.Node_Integer:
		number(c, &codec.Pointee(c, &n.Integer).Ival)
	}
}

// The kinds of constant. Their numbers are on the wire.
const (
	nullConstant uint8 = iota
	boolConstant
	integerConstant
	numberConstant
	stringConstant
	timeConstant // the next of the fragment's Times
)

func (f *fragmentCodec) constant(c *codec.Codec, n *pg.A_Const) {
	kind, flag, integer, text := nullConstant, n.GetBoolval().GetBoolval(), n.GetIval().GetIval(), n.GetSval().GetSval()
	switch {
	case n.GetBoolval() != nil:
		kind = boolConstant
	case n.GetIval() != nil:
		kind = integerConstant
	case n.GetFval() != nil:
		kind, text = numberConstant, n.GetFval().Fval
	case looksLikeTime(text):
		kind, f.times = timeConstant, append(f.times, text)
	case n.GetSval() != nil:
		kind = stringConstant
	case n.Val != nil:
		f.err = sql.Errorf("bit strings are not supported")
	}
	codec.Number(c, &kind)
	switch kind {
	case boolConstant:
		c.Flag(&flag)
	case integerConstant:
		number(c, &integer)
	case numberConstant, stringConstant:
		c.Text(&text)
	}
	if !c.Decoding() {
		return
	}
	switch kind {
	case boolConstant:
		n.Val = &pg.A_Const_Boolval{Boolval: &pg.Boolean{Boolval: flag}}
	case integerConstant:
		n.Val = &pg.A_Const_Ival{Ival: &pg.Integer{Ival: integer}}
	case numberConstant:
		n.Val = &pg.A_Const_Fval{Fval: &pg.Float{Fval: text}}
	case timeConstant:
		if f.placeholders == nil {
			f.placeholders = map[string]int{}
		}
		index := len(f.placeholders)
		text = placeholder(index)
		f.placeholders[text] = index
		fallthrough
	case stringConstant:
		n.Val, f.hasOpenType = &pg.A_Const_Sval{Sval: &pg.String{Sval: text}}, f.hasOpenType || CastsToOtherType(text) || maySpellObject(text)
	default:
		n.Isnull = true
		c.Require(kind == nullConstant)
	}
}

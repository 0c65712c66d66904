package sql

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
)

// Sliding is the plan of a statement in which only the bounds of the window change, as they do in
// most alerts and panels. Each refresh then needs only another Range. It is immutable, and keeps no parse tree.
type Sliding struct {
	unbounded *Plan
	bounds    []timeBound
	// fixed has the other quoted times, such as date_bin's origin. The plan holds only for these.
	fixed []filledBlank
}

// filledBlank is one of a Form's times, and its place among them.
type filledBlank struct {
	index int
	time  string
}

// timeBound is "time op limit", where the limit is now() + offset, or else one of a Form's times.
type timeBound struct {
	op     Op
	offset int64
	blank  int // or notBlank
}

const notBlank = -1

var boundOps = map[string]Op{"<": OpLt, "<=": OpLe, ">": OpGt, ">=": OpGe}

// Sliding returns nil unless the statement is of that kind, and the known fields have no say in its plan.
func (s *Statement) Sliding() *Sliding {
	if s.notPlain != nil || s.dataset == "" || s.params > 0 || len(s.QualifiedNames()) > 0 {
		return nil
	}
	var refused error // Bind will say why
	defer catch(&refused)

	sliding, rest := new(Sliding), *s
	others := slices.DeleteFunc(terms(nil, s.tree.WhereClause), func(term *pg.Node) bool {
		bounds := s.boundsOf(term)
		sliding.bounds = append(sliding.bounds, bounds...)
		return bounds != nil
	})
	if len(sliding.bounds) > 0 {
		rest.tree = proto.CloneOf(s.tree)
		always := &pg.Node{Node: &pg.Node_AConst{AConst: &pg.A_Const{Val: &pg.A_Const_Boolval{Boolval: &pg.Boolean{Boolval: true}}}}}
		rest.tree.WhereClause = pg.MakeBoolExprNode(pg.BoolExprType_AND_EXPR, append(others, always), 0)
	}
	p := planner{translator: rest.translator(anyNow)}
	sliding.unbounded = p.plan()
	sliding.fixed = p.filled
	if p.folds.Now {
		return nil
	}
	sliding.unbounded.zoneUses = []zoneUse{{what: "a kept plan"}} // Whether a zone matters depends on the window.
	return sliding
}

// anyNow is far enough from both ends of time that no usual offset overflows.
var anyNow = eventTimes.Max / 2

// terms appends the conditions that AND joins.
func terms(to []*pg.Node, node *pg.Node) []*pg.Node {
	if node == nil {
		return to
	}
	if node.GetBoolExpr().GetBoolop() != pg.BoolExprType_AND_EXPR {
		return append(to, node)
	}
	for _, arg := range node.GetBoolExpr().Args {
		to = terms(to, arg)
	}
	return to
}

// boundsOf returns nil unless all that a condition does is to bound the time.
func (s *Statement) boundsOf(term *pg.Node) []timeBound {
	comparison := term.GetAExpr()
	if name := comparison.GetLexpr().GetColumnRef().GetFields(); len(name) != 1 || name[0].GetString_().GetSval() != TimeField {
		return nil
	}
	t := s.translator(anyNow)
	var ops []Op
	limits := []*pg.Node{comparison.Rexpr}
	switch op, isBound := boundOps[t.builtinName(comparison.Name)]; {
	case comparison.Kind == pg.A_Expr_Kind_AEXPR_BETWEEN:
		ops, limits = []Op{OpGe, OpLe}, comparison.Rexpr.GetList().Items
	case comparison.Kind == pg.A_Expr_Kind_AEXPR_OP && isBound:
		ops = []Op{op}
	}
	var bounds []timeBound
	for i, op := range ops {
		bound, ok := t.timeBound(op, limits[i])
		if !ok {
			return nil
		}
		bounds = append(bounds, bound)
	}
	return bounds
}

func (t *translator) timeBound(op Op, limit *pg.Node) (bound timeBound, ok bool) {
	if blank, isBlank := t.statement.blanks[limit.GetAConst().GetSval().GetSval()]; isBlank {
		return timeBound{op: op, blank: blank}, true
	}
	from := limit
	if sum := limit.GetAExpr(); sum != nil {
		sign := t.builtinName(sum.Name)
		if sum.Kind != pg.A_Expr_Kind_AEXPR_OP || sign != "-" && sign != "+" {
			return bound, false
		}
		span := t.expr(sum.Rexpr)
		if !span.isConst() || span.Value.Type() != tInterval || span.Value.Months() != 0 || t.folds.Now || len(t.filled) > 0 {
			return bound, false
		}
		from = sum.Lexpr
	}
	if call := from.GetFuncCall(); call == nil || t.builtinName(call.Funcname) != "now" {
		return bound, false
	}
	at := t.expr(limit)
	t.folds.Now = false
	if !at.isConst() || at.Value.Type() != tTime || !eventTimes.Contains(at.Value.Nanos()) {
		return bound, false
	}
	return timeBound{op, at.Value.Nanos() - anyNow, notBlank}, true
}

// Bytes is about the memory that it takes.
func (s *Sliding) Bytes() int { return s.unbounded.Bytes }

// At returns what Bind would in a session of UTC, given a form with the Text that was parsed. It returns nil if only Bind can tell.
func (s *Sliding) At(now int64, f Form) *Plan {
	if slices.ContainsFunc(s.fixed, func(b filledBlank) bool { return f.times[b.index] != b.time }) {
		return nil
	}
	plan := *s.unbounded
	plan.Now = now
	for _, bound := range s.bounds {
		limit := now + bound.offset
		if bound.blank != notBlank {
			written := parseInstant(f.times[bound.blank])
			if written.IsNull() {
				return nil
			}
			limit = written.Nanos()
		}
		if !eventTimes.Contains(now) || !eventTimes.Contains(limit) {
			return nil
		}
		plan.Range = plan.Range.Intersect(timesWhere(bound.op, limit, limit+1))
	}
	return &plan
}

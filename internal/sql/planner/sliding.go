package planner

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/bind"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// Sliding is the plan of a statement in which only the bounds of the window change, as they do in
// most alerts and panels. Each refresh then needs only another Range. It is immutable, and keeps no parse tree.
type Sliding struct {
	unbounded *sql.Plan
	bounds    []timeBound
	// fixed has the other quoted times, such as date_bin's origin. The plan holds only for these.
	fixed   []bind.FilledPlaceholder
	options sql.Options
}

// timeBound is "time op limit", where the limit is now() + offset, or else one of a Template's times.
type timeBound struct {
	op          sql.Op
	offset      int64
	placeholder int // or noPlaceholder
}

const noPlaceholder = -1

var boundOps = map[string]sql.Op{"<": sql.OpLt, "<=": sql.OpLe, ">": sql.OpGt, ">=": sql.OpGe}

// NewSliding returns nil unless the statement is of that kind, and the known fields have no say in its plan.
func NewSliding(s *parse.Statement, m *sql.Meter) *Sliding {
	if s.NotPlain != nil || s.Dataset == "" || s.Params > 0 || len(s.QualifiedNames()) > 0 {
		return nil
	}
	var refused error // Plan will say why
	defer bind.Catch(&refused)

	sliding, where := &Sliding{options: s.Resolved}, s.Tree.WhereClause
	others := slices.DeleteFunc(terms(nil, where), func(term *pg.Node) bool {
		bounds := boundsOf(bind.NewBinder(s, m, anyNow, nil), term)
		sliding.bounds = append(sliding.bounds, bounds...)
		return bounds != nil
	})
	if len(sliding.bounds) > 0 {
		always := &pg.Node{Node: &pg.Node_AConst{AConst: &pg.A_Const{Val: &pg.A_Const_Boolval{Boolval: &pg.Boolean{Boolval: true}}}}}
		where = pg.MakeBoolExprNode(pg.BoolExprType_AND_EXPR, append(others, always), 0)
	}
	p := planner{Binder: bind.NewBinder(s, m, anyNow, nil)}
	sliding.unbounded = p.plan(where)
	sliding.fixed = p.Filled
	if p.Folds.Now {
		return nil
	}
	sliding.unbounded.ZoneUses = []sql.ZoneUse{{What: "a kept plan"}} // Whether a zone matters depends on the window.
	return sliding
}

// anyNow is far enough from both ends of time that no usual offset overflows.
var anyNow = sql.EventTimes.Max / 2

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
func boundsOf(t bind.Binder, term *pg.Node) []timeBound {
	comparison := term.GetAExpr()
	if name := comparison.GetLexpr().GetColumnRef(); name == nil || t.FieldName(name) != sql.TimeField {
		return nil
	}
	var ops []sql.Op
	limits := []*pg.Node{comparison.Rexpr}
	switch op, isBound := boundOps[t.BuiltinName(comparison.Name)]; {
	case comparison.Kind == pg.A_Expr_Kind_AEXPR_BETWEEN:
		ops, limits = []sql.Op{sql.OpGe, sql.OpLe}, comparison.Rexpr.GetList().Items
	case comparison.Kind == pg.A_Expr_Kind_AEXPR_OP && isBound:
		ops = []sql.Op{op}
	}
	var bounds []timeBound
	for i, op := range ops {
		bound, ok := boundOf(&t, op, limits[i])
		if !ok {
			return nil
		}
		bounds = append(bounds, bound)
	}
	return bounds
}

func boundOf(t *bind.Binder, op sql.Op, limit *pg.Node) (bound timeBound, ok bool) {
	if placeholder, isPlaceholder := t.Statement.Placeholders[limit.GetAConst().GetSval().GetSval()]; isPlaceholder {
		return timeBound{op: op, placeholder: placeholder}, true
	}
	from := limit
	if sum := limit.GetAExpr(); sum != nil {
		sign := t.BuiltinName(sum.Name)
		if sum.Kind != pg.A_Expr_Kind_AEXPR_OP || sign != "-" && sign != "+" {
			return bound, false
		}
		span := t.Bind(sum.Rexpr)
		if !span.IsConst() || span.Value.Type() != value.TypeInterval || span.Value.Months() != 0 || t.Folds.Now || len(t.Filled) > 0 {
			return bound, false
		}
		from = sum.Lexpr
	}
	if call := from.GetFuncCall(); call == nil || t.BuiltinName(call.Funcname) != "now" {
		return bound, false
	}
	at := t.Bind(limit)
	t.Folds.Now = false
	if !at.IsConst() || at.Value.Type() != value.TypeTime || !sql.EventTimes.Contains(at.Value.Nanos()) {
		return bound, false
	}
	return timeBound{op, at.Value.Nanos() - anyNow, noPlaceholder}, true
}

// Bytes is about the memory that it takes.
func (s *Sliding) Bytes() int { return s.unbounded.Bytes }

// At returns what Plan would in a session of UTC, given a template with the Text that was parsed. It returns nil if only Plan can tell.
func (s *Sliding) At(now int64, f parse.Template) *sql.Plan {
	if slices.ContainsFunc(s.fixed, func(b bind.FilledPlaceholder) bool { return f.Times[b.Index] != b.Time }) {
		return nil
	}
	plan := *s.unbounded
	plan.Now = now
	for _, bound := range s.bounds {
		limit := now + bound.offset
		if bound.placeholder != noPlaceholder {
			written := sql.ParseInstant(f.Times[bound.placeholder])
			if written.IsNull() {
				return nil
			}
			limit = written.Nanos()
		}
		if !sql.EventTimes.Contains(now) || !sql.EventTimes.Contains(limit) {
			return nil
		}
		plan.Range = plan.Range.Intersect(bind.TimesWhere(bound.op, limit, limit+bind.ShownSpan(s.options, limit)))
	}
	return &plan
}

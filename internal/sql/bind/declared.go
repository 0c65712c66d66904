package bind

import "github.com/lanternwatch/shardlog/internal/sql"

// declare returns an expression with the values of e and the declared type d.
func (b *builder) declare(e *sql.Expr, d sql.Declared) *sql.Expr {
	if b.original || e.DeclaredType() == d {
		return e
	}
	same := *e
	same.Declared = d
	if same.Redeclares == nil && !e.IsConst() {
		same.Redeclares = e
	}
	return b.intern(same)
}

func (b *builder) DeclareAs(e *sql.Expr, kind sql.DeclaredKind) *sql.Expr {
	return b.declare(e, sql.Declared{Kind: kind})
}

// inferDeclared gives the declared type of an operator's or a function's result.
func (b *builder) inferDeclared(e *sql.Expr) sql.Declared {
	switch {
	case b.original:
		return sql.Declared{}
	case e.Op == sql.OpCoalesce, e.IsCall("greatest"), e.IsCall("least"):
		return commonDeclared(e.Args)
	case e.Op == sql.OpCase:
		results := []*sql.Expr{e.Args[len(e.Args)-1]}
		for i := 1; i < len(e.Args); i += 2 {
			results = append(results, e.Args[i])
		}
		return commonDeclared(results)
	case e.Op >= sql.OpAdd && e.Op <= sql.OpMod && e.Type == tNumber:
		return sql.DeclaredOfArithmetic(e.Op, e.Args[0].DeclaredType(), e.Args[1].DeclaredType())
	case e.Op >= sql.OpAdd && e.Op <= sql.OpSub && e.Type == tTime:
		if isWallClock(e.Args[0]) || isWallClock(e.Args[1]) {
			return sql.Declared{Kind: sql.Timestamp}
		}
	case e.Op == sql.OpCall && e.Fn.GivesWholes:
		return b.declaredOfWhole(e.Args[0])
	case e.Op == sql.OpCall && e.Fn.Declares != nil:
		return e.Fn.Declares(e.Args)
	}
	return sql.Declared{}
}

// isWallClock reports whether e is a time that has no zone.
func isWallClock(e *sql.Expr) bool {
	return e.Declared.Kind == sql.Date || e.Declared.Kind == sql.Timestamp
}

// commonDeclared is the type of a choice among alternatives.
func commonDeclared(alternatives []*sql.Expr) sql.Declared {
	var common sql.Declared
	var first *sql.Expr
	for _, e := range alternatives {
		d := e.DeclaredType()
		switch {
		case e.IsNull() && e.Type == tAny:
		case first == nil:
			common, first = d, e
		case d == common:
		case isWallClock(first) && isWallClock(e):
			common = sql.Declared{Kind: sql.Timestamp}
		case d.Kind == sql.Array && common.Kind == sql.Array:
			common = commonArray(&sql.Expr{Op: sql.OpSlot, Declared: common}, e)
		case d.Kind >= sql.Date || common.Kind >= sql.Date || !sql.MayBeNumber(first) || !sql.MayBeNumber(e):
			return sql.Declared{}
		default:
			common = commonNumber(common, d)
		}
	}
	return common
}

func commonNumber(a, b sql.Declared) sql.Declared {
	wider := sql.WiderNumber(a, b)
	if wider.Kind == sql.Numeric && a.Scale != b.Scale {
		return sql.NumericType(sql.ScaleUnknown) // each alternative keeps its own
	}
	if wider.Kind == sql.Numeric {
		wider.Scale = a.Scale
	}
	return wider
}

// declaredOfAggregate gives the declared type of an aggregate's result.
func declaredOfAggregate(agg *sql.Agg) sql.Declared {
	switch agg.Func {
	case sql.AggCountRows, sql.AggCount, sql.AggCountDistinct, sql.AggApproxCountDistinct:
		return sql.Declared{Kind: sql.Integer}
	case sql.AggSum, sql.AggMin, sql.AggMax, sql.AggPercentileDisc, sql.AggMode:
		return agg.Arg.DeclaredType()
	case sql.AggAvg:
		return declaredOfMean(agg.Arg.DeclaredType())
	case sql.AggPercentileCont, sql.AggApproxPercentile:
		return sql.Declared{Kind: sql.Float}
	}
	return sql.Declared{}
}

// declaredOfMean is the type of avg, stddev and variance.
func declaredOfMean(arg sql.Declared) sql.Declared {
	switch {
	case arg.IsDecimal():
		return sql.NumericType(sql.ScaleUnknown)
	case arg.Kind == sql.Float || arg.Kind == sql.Real:
		return sql.Declared{Kind: sql.Float}
	}
	return sql.Declared{Kind: sql.NumericOrFloat}
}

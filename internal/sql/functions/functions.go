package functions

import (
	"cmp"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// Plain returns a function that needs nothing done while planning, or nil.
func Plain(name string) *sql.Function {
	return cmp.Or(Math[name], Strings[name], Times[name])
}

// Picking makes greatest (sign 1) or least (-1) of two, which skip NULLs.
func Picking(sign int, order func(a, b value.Value) int) *sql.Function {
	return &sql.Function{Params: takes(tAny, tAny), AcceptsNull: true, OnNull: sql.NullIsPlain, Eval: func(a, b, _ value.Value) value.Value {
		if a.IsNull() || !b.IsNull() && order(b, a)*sign > 0 {
			return b
		}
		return a
	}}
}

var (
	AlwaysInteger = sql.Always(sql.Declared{Kind: sql.Integer})
	alwaysNumeric = sql.Always(sql.NumericType(sql.ScaleOfValue))
	alwaysFloat   = sql.Always(sql.Declared{Kind: sql.Float})
)

func LikeArgument(args []*sql.Expr) sql.Declared { return args[0].DeclaredType() }

// timestampLikeArgument is for the functions that round a time. They give a timestamptz for a date.
func timestampLikeArgument(args []*sql.Expr) sql.Declared {
	if args[0].Declared.Kind == sql.Timestamp {
		return args[0].Declared
	}
	return sql.Declared{}
}

// NumericOrFloat is for a function that PostgreSQL has for numeric and for
// double precision. Integers go to the second.
func NumericOrFloat(scale int) sql.Declaration {
	return func(args []*sql.Expr) sql.Declared {
		common := sql.Declared{Kind: sql.Integer}
		for _, arg := range args {
			common = sql.WiderNumber(common, arg.DeclaredType())
		}
		switch {
		case common.Kind == sql.Numeric:
			return sql.NumericType(scale)
		case common.Kind == sql.NumericOrFloat:
			return common
		}
		return sql.Declared{Kind: sql.Float}
	}
}

// Short names for signatures.
const tAny, tBool, tNumber, tString, tTime, tInterval = value.TypeAny, value.TypeBool, value.TypeNumber, value.TypeString, value.TypeTime, value.TypeInterval

func takes(types ...value.Type) []value.Type { return types }

package sql

import (
	"fmt"
	"math"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// caveat is a way in which a result may differ from PostgreSQL's. Mostly that is
// because it depends on a column's type, which a field does not have.
type caveat struct {
	name string
	// applies reports whether the difference can arise for a value, which may be compared with another.
	applies func(v, other value.Value) bool
	// sentence has a %s for the expression.
	sentence string
}

// withCaveat returns e's values unchanged, and warns when c applies to one.
func (b *builder) withCaveat(e *Expr, c *caveat, other ...*Expr) *Expr {
	if b.inDelete {
		return e // nobody would see the warning
	}
	check := func(v, other, _ value.Value) (value.Value, problem) {
		if c.applies(v, other) {
			return v, unsuitableValue
		}
		return v, noProblem
	}
	args := append([]*Expr{e}, other...)
	return b.call(c.name, &function{params: make([]value.Type, len(args)), result: e.Type, evalChecked: check, declares: likeArgument, caveat: c}, args...)
}

// caveatAt returns the sentence for a warning that a caveat raised, or "".
func caveatAt(s site) string {
	e, isExpr := s.(*Expr)
	if !isExpr || e.fn == nil || e.fn.caveat == nil {
		return ""
	}
	return fmt.Sprintf(e.fn.caveat.sentence, abbreviate(e.Args[0].String()))
}

func anyValue(_, _ value.Value) bool { return true }

var ambiguousHalf = &caveat{
	name: "maybe_half",
	applies: func(v, _ value.Value) bool {
		return v.Kind() == value.KindFloat && math.Round(v.Float()) != math.RoundToEven(v.Float())
	},
	sentence: "a half in %s was rounded away from zero, as PostgreSQL does for integer columns; for double precision ones it rounds to even. " +
		"Cast to numeric or float8 to choose",
}

var nearlyWhole = &caveat{
	name: "maybe_whole",
	applies: func(v, _ value.Value) bool {
		return narrowlyDiffer(v, value.Float(math.Round(v.Float()))) || math.Abs(v.Float()) >= largestExact
	},
	sentence: "%s missed a whole number by a rounding error of float64, which PostgreSQL would not make for integer columns. " +
		"Cast the field to numeric to compute in decimal",
}

var nearlyEqual = &caveat{
	name:    "maybe_equal",
	applies: narrowlyDiffer,
	sentence: "%s missed what it is compared with by a rounding error of float64, which PostgreSQL would not make for integer columns. " +
		"Cast the field to numeric to compute in decimal",
}

// narrowlyDiffer reports whether two numbers differ, but only in the last bits of a float64.
func narrowlyDiffer(a, b value.Value) bool {
	gap := math.Abs(a.Float() - b.Float())
	return a.IsNumber() && b.IsNumber() && gap > 0 && gap <= math.Abs(a.Float())*0x1p-51
}

var unknownScale = &caveat{
	name:     "any_scale",
	applies:  anyValue,
	sentence: "%s is written with the digits that it needs, where PostgreSQL may write more. Use round(x::numeric, 2) or to_char to choose",
}

var paddedCharacters = &caveat{
	name:     "unpadded",
	applies:  anyValue,
	sentence: "%s is cast to char(n), which here neither pads with spaces nor ignores them. Cast to text or varchar(n)",
}

var offsetInText = &caveat{
	name: "maybe_offset",
	applies: func(v, _ value.Value) bool {
		if v.Kind() != value.KindString {
			return false
		}
		instant, _ := parseTime(v.Str())
		return !instant.Equal(wallClockOf(v.Str()))
	},
	sentence: "a time in %s has an offset, and was converted to UTC. PostgreSQL does so for a timestamptz column, but drops the offset " +
		"for a text column. Cast to timestamptz first",
}

var otherTypeNames = &caveat{
	name:     "own_type",
	applies:  anyValue,
	sentence: "pg_typeof(%s) names the type of each value as typeof does, since fields have no declared type",
}

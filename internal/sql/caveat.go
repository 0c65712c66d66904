package sql

import (
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// caveat is a way in which a result may differ from PostgreSQL's. Mostly that is
// because it depends on a column's type, which a field does not have. A query
// is refused if one applies to any of its values, and a delete if one could.
type caveat struct {
	name string
	// applies reports whether the difference can arise for a value, which may be compared with another.
	applies func(v, other value.Value) bool
	// sentence has a %s for the expression.
	sentence string
	// onlyWarns is set where the result is right: by a rule of the contract, or as the same value written otherwise.
	onlyWarns bool
}

// withCaveat returns e's values unchanged, and raises its warning bit when c applies to one.
func (b *builder) withCaveat(e *Expr, c *caveat, other ...*Expr) *Expr {
	if b.inDelete {
		b.refuseCaveatInDelete(e, c, other)
		return e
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

// refuseCaveatInDelete fails unless c is sure not to apply, since a delete can't be refused once it meets its events.
func (b *builder) refuseCaveatInDelete(e *Expr, c *caveat, other []*Expr) {
	if b.earlier || c.onlyWarns {
		return
	}
	beside := b.null(tAny)
	if len(other) > 0 {
		beside = other[0]
	}
	if !e.isConst() || !beside.isConst() || !e.isNull() && c.applies(e.Value, beside.Value) {
		b.fail("a delete must be exact for any event, and for some "+c.sentence, abbreviate(e.String()))
	}
}

// refuses reports whether a warning at s is a reason to refuse the answer.
func refuses(s site) bool { return caveatAt(s) != "" && !s.(*Expr).fn.caveat.onlyWarns }

// caveatAt returns the sentence for a warning that a caveat raised, or "".
func caveatAt(s site) string {
	e, isExpr := s.(*Expr)
	if !isExpr || e.fn == nil || e.fn.caveat == nil {
		return ""
	}
	return fmt.Sprintf(e.fn.caveat.sentence, abbreviate(e.Args[0].String()))
}

func anyValue(_, _ value.Value) bool { return true }

var paddedCharacters = &caveat{
	name: "unpadded",
	applies: func(v, width value.Value) bool {
		return strings.HasSuffix(v.Str(), " ") || int64(utf8.RuneCountInString(v.Str())) < width.Int()
	},
	sentence: "%s is cast to char(n), which here neither pads with spaces nor ignores them. Cast to text or varchar(n)",
}

var otherTypeNames = &caveat{
	name:     "own_type",
	applies:  anyValue,
	sentence: "pg_typeof(%s) is not supported, since fields have no declared type. typeof names the type of each value",
}

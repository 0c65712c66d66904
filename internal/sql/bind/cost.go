package bind

import (
	"math"
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/numeric"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/functions"
)

// Arithmetic with all digits costs by the event, in the same units, however short its values are.
const (
	maxExactCost = 1 << 19
	// exactStepCost is that of one operator, and exactDigitCost that of each digit of its result.
	exactStepCost, exactDigitCost = 512, 8
)

// costCheck adds up the cost of a delete's condition, and fails if that is unbounded.
type costCheck struct {
	builder    *builder
	total      int
	exact      int // the cost of its arithmetic with all digits
	mostDigits int // of any number
}

// checkCost fails unless filter, which may be nil, is fit for a delete.
func (b *builder) checkCost(filter *sql.Expr) {
	if filter == nil {
		return
	}
	c := costCheck{builder: b}
	c.add(filter)
	c.addExact(filter)
	if c.total > sql.MaxDeleteCost {
		b.Fail("the condition would cost too much over long values: use fewer functions or simpler patterns, or split it into several deletes")
	}
	if c.exact > maxExactCost {
		b.Fail("the condition has too much arithmetic to keep all of its digits for every event: cast to float8, or split it into several deletes")
	}
}

// addExact adds the cost of e's arithmetic, and returns about how many digits its value may have.
func (c *costCheck) addExact(e *sql.Expr) (digits int) {
	const ofInteger, ofText = 20, 1100
	if e.IsConst() && e.Value.IsNumber() {
		return len(sql.Literal(e.Value))
	}
	sum, longest := 0, ofInteger
	for _, arg := range e.Args {
		ofArg := c.addExact(arg)
		sum, longest = sum+ofArg, max(longest, ofArg)
	}
	toPlaces := (e.IsCall("round") || e.IsCall("trunc")) && len(e.Args) > 1
	switch {
	case !sql.MayBeNumber(e) || e.Declared.IsFloat():
		return ofInteger
	case e.Op == sql.OpMul:
		digits = sum
	case e.Op == sql.OpDiv:
		digits = sum + ofInteger
	case e.Op >= sql.OpAdd && e.Op <= sql.OpMod:
		digits = longest + 1
	case toPlaces && e.Args[1].IsConst():
		digits = longest + int(min(math.Abs(e.Args[1].Value.Float()), numeric.MaxScale))
	case toPlaces || e.Op == sql.OpCall && (e.Fn.IsSeries || strings.HasSuffix(e.Name, "to_numeric")):
		digits = longest + ofText
	default:
		digits = longest
	}
	if e.Op == sql.OpCall && e.Fn.IsSeries {
		c.exact += maxExactCost / 8
	}
	if e.Declared.MayBeNumeric() || digits > 2*ofInteger {
		c.exact += exactStepCost + exactDigitCost*digits
	}
	c.mostDigits = max(c.mostDigits, digits)
	return digits
}

// mayOverflow reports whether a number in e could grow out of range.
func mayOverflow(e *sql.Expr) bool {
	var c costCheck
	c.addExact(e)
	return c.mostDigits >= numeric.MaxWholeDigits
}

// add adds the cost of e. It returns the length of e's value, counted in long values.
func (c *costCheck) add(e *sql.Expr) (length int) {
	sum, longest := 0, 0
	for _, arg := range e.Args {
		argLength := c.add(arg)
		sum, longest = sum+argLength, max(longest, argLength)
	}
	if e.Op == sql.OpCall {
		c.total += c.ofCall(e) * sum
		longest = sum
	}
	switch {
	case e.Type != tString && e.Type != tAny:
		return 0
	case e.IsConst() && len(e.Value.Str()) <= functions.MaxPatternBytes:
		return 0
	case e.IsConst() || e.Op == sql.OpSlot:
		return 1
	}
	return longest
}

// ofCall returns what a call costs for each byte of its arguments.
func (c *costCheck) ofCall(e *sql.Expr) int {
	refuse := func(why string) {
		c.builder.Fail("%s can't be evaluated exactly at a bounded cost, as a delete must be: %s", sql.Abbreviate(e.String()), why)
	}
	constants := !slices.ContainsFunc(e.Args[min(1, len(e.Args)):], func(arg *sql.Expr) bool { return !arg.IsConst() })
	switch {
	case e.Fn.CompilesEachRow:
		refuse("its pattern must be a constant")
	case e.Name == "replace" && constants && len(e.Args[2].Value.Str()) <= len(e.Args[1].Value.Str()):
		// It can't lengthen its input, and so never meets its limit.
	case e.Fn.OnNull == sql.NullIsTooLarge:
		refuse("its result could be of any length")
	case slices.Contains([]string{"translate", "btrim", "ltrim", "rtrim"}, e.Name):
		if !constants || max(len(e.Args[1].Value.Str()), len(e.Args[len(e.Args)-1].Value.Str())) > functions.MaxCharacterSet {
			refuse("its sets of characters must be short constants")
		}
		return sql.CallCost + len(e.Args[1].Value.Str())
	case e.Fn.PatternCost > 0:
		return e.Fn.PatternCost
	case isAlwaysAccepted(e):
		return 0
	case !slices.ContainsFunc(e.Fn.Params, func(t value.Type) bool { return t == tString || t == tAny }):
		return 0 // It refuses a string without reading it.
	}
	return sql.CallCost
}

// isAlwaysAccepted reports whether a call is one of those that a delete may always
// use. The length of a condition's text is what bounds their cost.
func isAlwaysAccepted(e *sql.Expr) bool {
	switch e.Name {
	case "lower", "upper", "length", "to_string", "as_time", "to_uuid", "instant_text", "time_order", "day_order":
		return e.Args[0].Op == sql.OpSlot
	case "like", "ilike":
		return e.Args[0].Op == sql.OpSlot || e.Args[0].Op == sql.OpCall && isAlwaysAccepted(e.Args[0])
	}
	return e.Name == "not_distinct"
}

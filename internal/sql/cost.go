package sql

import (
	"math"
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/numeric"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// A delete can't fail once it is in the log, and it must not give up on a long
// value either, since that would keep events that it matches or remove events that
// it does not. So under DialectExact its functions have no limits on work or size.
// In their place, a new delete is refused unless its cost is at most a fixed amount
// for each byte of the values that it reads. Stored deletes are never checked again,
// so these rules may change without a new dialect.

// Costs are for each byte of a value, in units of roughly a nanosecond.
const (
	maxDeleteCost = 16384
	// callCost is that of a function over a string, which may also build another.
	callCost = 256
	// regexpStepCost is that of one step of a pattern that Go's regexp matches.
	regexpStepCost = 16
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
func (b *builder) checkCost(filter *Expr) {
	if filter == nil {
		return
	}
	c := costCheck{builder: b}
	c.add(filter)
	c.addExact(filter)
	if c.total > maxDeleteCost {
		b.fail("the condition would cost too much over long values: use fewer functions or simpler patterns, or split it into several deletes")
	}
	if c.exact > maxExactCost {
		b.fail("the condition has too much arithmetic to keep all of its digits for every event: cast to float8, or split it into several deletes")
	}
}

// addExact adds the cost of e's arithmetic, and returns about how many digits its value may have.
func (c *costCheck) addExact(e *Expr) (digits int) {
	const ofInteger, ofText = 20, 1100
	if e.isConst() && e.Value.IsNumber() {
		return len(literal(e.Value))
	}
	sum, longest := 0, ofInteger
	for _, arg := range e.Args {
		ofArg := c.addExact(arg)
		sum, longest = sum+ofArg, max(longest, ofArg)
	}
	toPlaces := (e.isCall("round") || e.isCall("trunc")) && len(e.Args) > 1
	switch {
	case !mayBeNumber(e) || e.Declared.isFloat():
		return ofInteger
	case e.Op == OpMul:
		digits = sum
	case e.Op == OpDiv:
		digits = sum + ofInteger
	case e.Op >= OpAdd && e.Op <= OpMod:
		digits = longest + 1
	case toPlaces && e.Args[1].isConst():
		digits = longest + int(min(math.Abs(e.Args[1].Value.Float()), numeric.MaxScale))
	case toPlaces || e.Op == OpCall && (e.fn.isSeries || strings.HasSuffix(e.Name, "to_numeric")):
		digits = longest + ofText
	default:
		digits = longest
	}
	if e.Op == OpCall && e.fn.isSeries {
		c.exact += maxExactCost / 8
	}
	if e.Declared.MayBeNumeric() || digits > 2*ofInteger {
		c.exact += exactStepCost + exactDigitCost*digits
	}
	c.mostDigits = max(c.mostDigits, digits)
	return digits
}

// mayOverflow reports whether a number in e could grow out of range.
func mayOverflow(e *Expr) bool {
	var c costCheck
	c.addExact(e)
	return c.mostDigits >= numeric.MaxWholeDigits
}

// add adds the cost of e. It returns the length of e's value, counted in long values.
func (c *costCheck) add(e *Expr) (length int) {
	sum, longest := 0, 0
	for _, arg := range e.Args {
		argLength := c.add(arg)
		sum, longest = sum+argLength, max(longest, argLength)
	}
	if e.Op == OpCall {
		c.total += c.ofCall(e) * sum
		longest = sum
	}
	switch {
	case e.Type != tString && e.Type != tAny:
		return 0
	case e.isConst() && len(e.Value.Str()) <= maxPatternBytes:
		return 0
	case e.isConst() || e.Op == OpSlot:
		return 1
	}
	return longest
}

// ofCall returns what a call costs for each byte of its arguments.
func (c *costCheck) ofCall(e *Expr) int {
	refuse := func(why string) {
		c.builder.fail("%s can't be evaluated exactly at a bounded cost, as a delete must be: %s", abbreviate(e.String()), why)
	}
	constants := !slices.ContainsFunc(e.Args[min(1, len(e.Args)):], func(arg *Expr) bool { return !arg.isConst() })
	switch {
	case e.fn.compilesEachRow:
		refuse("its pattern must be a constant")
	case e.Name == "replace" && constants && len(e.Args[2].Value.Str()) <= len(e.Args[1].Value.Str()):
		// It can't lengthen its input, and so never meets its limit.
	case e.fn.onNull == tooLarge:
		refuse("its result could be of any length")
	case slices.Contains([]string{"translate", "btrim", "ltrim", "rtrim"}, e.Name):
		if !constants || max(len(e.Args[1].Value.Str()), len(e.Args[len(e.Args)-1].Value.Str())) > maxCharacterSet {
			refuse("its sets of characters must be short constants")
		}
		return callCost + len(e.Args[1].Value.Str())
	case e.fn.patternCost > 0:
		return e.fn.patternCost
	case isAlwaysAccepted(e):
		return 0
	case !slices.ContainsFunc(e.fn.params, func(t value.Type) bool { return t == tString || t == tAny }):
		return 0 // It refuses a string without reading it.
	}
	return callCost
}

// isAlwaysAccepted reports whether a call is one of those that a delete may always
// use. The length of a condition's text is what bounds their cost.
func isAlwaysAccepted(e *Expr) bool {
	switch e.Name {
	case "lower", "upper", "length", "to_string", "as_time":
		return e.Args[0].Op == OpSlot
	case "like", "ilike":
		return e.Args[0].Op == OpSlot || e.Args[0].Op == OpCall && isAlwaysAccepted(e.Args[0])
	}
	return e.Name == "not_distinct"
}

// exactConcatenate is || in a delete, where checkCost bounds the result's length.
var exactConcatenate = &function{params: takes(tAny, tAny), result: tString,
	eval: func(a, b, _ value.Value) value.Value { return value.String(textOf(a) + textOf(b)) }}

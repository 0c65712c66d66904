package sql

import (
	"math"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// Grouping, sorting and x = max(x) take two numbers for equal if their float64s are. That goes wrong in three ways.
//
//  1. Different numbers have one float64, as ns / 1e6 has for times a nanosecond apart. So each number that can reach
//     such a place is checked where it is computed, and the query is refused if it can't be told from its neighbours.
//     coarse.go has the rule for a decision above its aggregate or subquery.
//  2. One number has different float64s, as the means of 0.1, 0.2, 0.4 and of 0.2, 0.2, 0.3 have. So a key that
//     drifts is taken for the simple fraction that it is within its error of.
//  3. Arithmetic over recurring decimals gives one number in different ways. PostgreSQL has cut each decimal after 16 to 20
//     digits, and those decide whether it sees a tie. So the query is refused if it groups or ranks two such numbers together,
//     unless they came about in the same way.

// DistinctFunction passes on a number that must not be mistaken for another.
const DistinctFunction = "distinct_number"

var distinctNumber = &function{params: takes(tAny), eval: func(v, _, _ value.Value) value.Value { return v }, declares: likeArgument, caveat: &caveat{
	sentence: "%s is grouped by, sorted by, compared or rounded, and " + coarseSentence + ". " +
		"Use the integer itself there and divide last, or cast it to float8"}}

func init() {
	define(DistinctFunction, 1, 1, nil, func(t *translator, args []*Expr) *Expr {
		t.refuseInDelete(DistinctFunction)
		return t.distinctly(args[0])
	})
}

// distinctly asks the settler for settler.distinct.
func (b *builder) distinctly(e *Expr) *Expr {
	if e.isConst() || !e.Declared.mayHaveFraction() {
		return e
	}
	return b.intern(Expr{Op: OpCall, Name: DistinctFunction, Type: e.Type, Declared: e.Declared, Args: []*Expr{e}, fn: distinctNumber})
}

// IsDistinctNumber reports whether e is a call of DistinctFunction, which passes on any formula whose steps stay below LeastLongInteger.
func (e *Expr) IsDistinctNumber() bool { return e.fn == distinctNumber }

// distinct returns r, which needs no more settling, for a place where it must not be mistaken for another number.
func (s *settler) distinct(r rounding) rounding {
	s.needDistinct(r.expr)
	return s.checkOwnArithmetic(r)
}

// checkOwnArithmetic is distinct, but for the slots that r reads.
func (s *settler) checkOwnArithmetic(r rounding) rounding {
	if r.expr.Declared.mayHaveFraction() && r.expr.mayBeCoarse() && !readsNothing(r.expr) {
		r.expr = s.wrap(r, DistinctFunction, distinctNumber)
		s.done[r.expr] = r
	}
	return r
}

func isShortConstant(e *Expr) bool {
	return e.isConst() && math.Abs(e.Value.Float()) < LeastLongInteger
}

// needDistinct notes the slots whose digits reach e's value, since they must be checked where they are filled.
func (s *settler) needDistinct(e *Expr) {
	if !e.Declared.mayHaveFraction() || s.followed[e] {
		return
	}
	if s.followed == nil {
		s.followed, s.distinctSlots = map[*Expr]bool{}, map[int]bool{}
	}
	s.followed[e] = true
	var from []*Expr
	switch {
	case e.Op == OpSlot && e.source != nil:
		s.distinctSlots[e.Slot], from = true, e.filledFrom
	case e.Op == opAggregate:
		from = e.Args[:1]
	case e.passesOnDigits():
		from = e.Args
	}
	for _, source := range from {
		s.needDistinct(source)
	}
}

// checkDistinctSlots is for a plan whose result part has been settled.
func (s *settler) checkDistinctSlots(plan *Plan) {
	for i, key := range plan.Keys {
		if plan.Grouped || s.distinctSlots[i] {
			plan.Keys[i] = s.distinct(s.visit(key)).expr
		}
	}
	for i, a := range plan.Aggs {
		if s.distinctSlots[len(plan.Keys)+i] {
			s.checkDistinctArgument(a)
		}
	}
}

func (s *settler) checkDistinctArgument(a *Agg) {
	if a.Arg != nil {
		a.Arg = s.distinct(s.visit(a.Arg)).expr
	}
}

// mayBeCoarse reports whether e's value may come from arithmetic of its own, or from a mean, that nothing has checked yet.
func (e *Expr) mayBeCoarse() bool {
	switch op := e.arithmeticOp(); {
	case e.isMean():
		return true
	case e.fn == distinctNumber || !e.passesOnDigits():
		return false
	case op >= OpAdd && op <= OpMod:
		return e.fractional
	}
	return slices.ContainsFunc(e.Args, (*Expr).mayBeCoarse)
}

func (e *Expr) isMean() bool {
	return e.isApproximate() && e.summed() != nil && e.summed().Func == AggAvg
}

// nearestNumber and restOfNumber are the float64 nearest to their argument, and what that lacks. Sorting by both keeps all digits.
var nearestNumber, restOfNumber = &function{params: takes(tAny), caveat: distinctNumber.caveat}, &function{params: takes(tAny), caveat: distinctNumber.caveat}

// sortExactly gives a plan two sort keys for each whose own arithmetic may be coarse. A refusal would not do
// for events, since which of them a scan sorts before it has enough depends on how they are stored.
func (s *settler) sortExactly(plan *Plan) {
	var keys []SortKey
	for _, key := range plan.OrderBy {
		number := key.Expr
		isOfEvents := !plan.Grouped && number.Op == OpSlot
		if isOfEvents {
			number = plan.Keys[number.Slot]
		}
		if !number.Declared.mayHaveFraction() || !number.mayBeCoarse() {
			keys = append(keys, key)
			continue
		}
		r := s.visit(number)
		for _, part := range []*Expr{s.wrap(r, "nearest_number", nearestNumber), s.wrap(r, "rest_of_number", restOfNumber)} {
			key.Expr = part
			if isOfEvents {
				key.Expr = &Expr{Op: OpSlot, Type: part.Type, Slot: len(plan.Keys), source: part}
				plan.Keys = append(plan.Keys, part)
			}
			keys = append(keys, key)
		}
	}
	plan.OrderBy = keys
}

// evalDistinct is for distinctNumber, nearestNumber and restOfNumber.
func (e *Expr) evalDistinct(row []value.Value, w *Warnings, m *Meter) value.Value {
	v, rest := e.Args[0].eval(row, w, m), 0.0
	if v.IsNumber() && m.Spend(nodeWork*int(e.steps)) {
		v, rest = e.withRest(v, row, m)
	}
	*w |= e.Warn.when(math.IsNaN(rest) || e.fn == distinctNumber && rest != 0)
	if e.fn == restOfNumber {
		return value.Float(rest)
	}
	return v
}

// withRest takes the value of e's argument. If its float64 could be another number's too, it computes it again
// with all digits, and also returns what the float64's decimal then lacks, or NaN if that can't be known.
func (e *Expr) withRest(v value.Value, row []value.Value, m *Meter) (nearest value.Value, rest float64) {
	const unitInLastPlace = 0x1p-52
	_, step := (&estimator{row: row, m: m}).leastStep(e.Args[0], e.fn != distinctNumber)
	if !(step < math.Abs(v.Float())*unitInLastPlace) {
		return v, 0
	}
	run, isAffordable := e.exactRunOver(row, m)
	if !isAffordable || step == 0 {
		return v, math.NaN()
	}
	exact := run.value(e.Args[0])
	nearest = e.fit(exact.kept())
	if exact.rat == nil || !nearest.IsNumber() { // It is a double precision, or out of range.
		return v, 0
	}
	rest, _ = difference(exact.rat, decimal(nearest)).Float64()
	return nearest, rest
}

// leastStep returns about what e is, and the least that it changes by if an integer in it changes by one.
// That is infinite if there is none, and zero if digits have been lost already.
//
// Unless ofTotals is set, sums don't count. Times and ids that are so long lie close together, but a long sum, such as
// that of durations in nanoseconds, is ordinary, and shares 16 digits with a different one only by a freak.
func (s *estimator) leastStep(e *Expr, ofTotals bool) (x, step float64) {
	op, step := e.arithmeticOp(), math.Inf(1)
	switch {
	case e.isConst():
		return e.Value.Float(), step
	case op >= OpAdd && op <= OpMod && e.fractional && !e.Declared.isFloat():
		a, ofA := s.leastStep(e.Args[0], ofTotals)
		b, ofB := s.leastStep(e.Args[1], ofTotals)
		x = floatArithmetic(op, a, b)
		switch {
		case op == OpMul && x != 0:
			return x, min(ofA*math.Abs(b), ofB*math.Abs(a))
		case op == OpDiv && x != 0 && ofB*LeastLongInteger <= math.Abs(b):
			return x, min(ofA, ofB*math.Abs(x)) / math.Abs(b)
		case op == OpDiv && x != 0: // Any other divisor has steps that show, unless the quotient is added to something far larger.
			return x, ofA / math.Abs(b)
		case op == OpMul || op == OpDiv:
			return x, step
		}
		return x, min(ofA, ofB)
	case e.Op == OpCall && e.fn.caveat != nil:
		return s.leastStep(e.Args[0], ofTotals)
	}
	v := s.eval(e)
	switch {
	case e.passesOnDigits() && (e.isCall("round") || e.isCall("trunc")) && len(e.Args) > 1 && v.IsNumber():
		_, step = s.leastStep(e.Args[0], ofTotals)
		step = max(step, math.Pow(10, -s.eval(e.Args[1]).Float()))
	case e.passesOnDigits() && (e.passesOnExactly() || e.isCall("abs") || e.isCall("as_number")):
		for _, arg := range e.Args {
			if _, of := s.leastStep(arg, ofTotals); of < step {
				step = of
			}
		}
	case e.isMean() && math.Abs(v.Float()) >= LeastLongInteger && math.Abs(v.Float()) <= math.MaxInt64:
		step = 0
	case (v.Kind() == value.KindInt || v.Kind() == value.KindBig) && (ofTotals || !e.holdsTotal()):
		step = 1
	}
	return v.Float(), step
}

func (e *Expr) holdsTotal() bool {
	return e.summed() != nil || e.provenance.has(totalled) || slices.ContainsFunc(e.Args, (*Expr).holdsTotal)
}

// simpleFraction returns the fraction within slack of v, if it has a denominator so small that few numbers are that near to one. Otherwise it returns v.
func simpleFraction(v value.Value, slack float64) value.Value {
	const rarity = 100
	x := v.Float()
	// These are the convergents of x's continued fraction, among which any such fraction is.
	above, below, lastAbove, lastBelow := math.Floor(x), 1.0, 1.0, 0.0
	for rest := x - above; v.Kind() == value.KindFloat && below*below*slack*rarity <= 1; {
		if math.Abs(above/below-x) <= slack {
			return value.Float(above / below)
		}
		whole := math.Floor(1 / rest)
		rest = 1/rest - whole
		above, below, lastAbove, lastBelow = whole*above+lastAbove, whole*below+lastBelow, above, below
	}
	return v
}

// Key returns one of e's values as it should be grouped and sorted by.
func (e *Expr) Key(v value.Value) value.Value {
	if !e.Drifts() || v.Kind() != value.KindFloat {
		return v
	}
	if short, isKnown := e.shortDecimal(v); isKnown {
		return short
	}
	return simpleFraction(v, math.Abs(v.Float())*approximateError)
}

// missesByRounding reports whether limit, which is e's value from moved by some offset, may differ from its value other only by rounding.
func (e *Expr) missesByRounding(from, limit, other value.Value) bool {
	if !e.MayBeDecimal() || !other.IsNumber() || !limit.IsNumber() || limit == from || e.Key(limit) == e.Key(other) {
		return false
	}
	if _, isKnown := e.shortDecimal(from); isKnown {
		return false
	}
	reach := 0x1p-51 // half a unit in the last place for each of the three, and for reading from as a decimal
	if e.Drifts() {
		reach += 2 * approximateError
	}
	return math.Abs(limit.Float()-other.Float()) <= max(math.Abs(from.Float()), math.Abs(limit.Float()))*reach
}

// sortKey is used, for a number whose ties show: in DISTINCT, or since a later key settles them.
func (s *settler) sortKey(r rounding) rounding {
	r = s.used(r)
	if r.expr.fn == settled {
		key := *r.expr
		key.isKey, r.expr = true, &key
		s.done[r.expr] = r
	}
	return r
}

// DoubtfulKey reports whether v, one of e's values, came of arithmetic over recurring decimals and is one too.
// If so it returns v with only the digits that are sure. Two rows that reach those in different ways must be refused with ErrDoubtfulTie.
func (e *Expr) DoubtfulKey(v value.Value) (sure value.Value, isDoubtful bool) {
	if !e.MayBeDoubtful() {
		return v, false
	}
	return e.sureDigits(v)
}

// HasManyForms reports whether PostgreSQL often has different numbers where e has one, since it has cut each term or operand short.
func (e *Expr) HasManyForms() bool {
	return e.MayBeDoubtful() || e.provenance.has(magnified) && e.provenance.has(totalled)
}

// SureDigits is DoubtfulKey for whatever HasManyForms. It also doubts a short decimal that is a total of recurring ones.
func (e *Expr) SureDigits(v value.Value) (sure value.Value, isDoubtful bool) {
	sure, isDoubtful = e.sureDigits(v)
	if !isDoubtful && e.HasManyForms() && e.provenance.has(cutTerms) && v.IsNumber() {
		sure, _ = e.shortDecimal(v)
		return sure, true
	}
	return sure, isDoubtful
}

func (e *Expr) sureDigits(v value.Value) (sure value.Value, isDoubtful bool) {
	if !e.HasManyForms() || v.Kind() != value.KindFloat {
		return v, false
	}
	if _, isKnown := e.shortDecimal(v); isKnown {
		return v, false
	}
	const sureDigits = 11
	unit := math.Pow10(int(math.Floor(math.Log10(math.Abs(v.Float())))) + 1 - sureDigits)
	return value.Float(math.Round(v.Float()/unit) * unit), true
}

// MayBeDoubtful reports whether DoubtfulKey can hold for any of e's values.
func (e *Expr) MayBeDoubtful() bool { return e.provenance.has(reworked) }

// ErrDoubtfulTie is the refusal for DoubtfulKey.
var ErrDoubtfulTie = errorf("rows are grouped or ranked by arithmetic over recurring decimals, and two of them tie, or nearly. " +
	"In PostgreSQL the 16th to 20th digits would decide that, which a float64 lacks. Round the key, as in round(x, 6), or divide last")

// NeedDistinct says that rows are grouped, sorted or matched by an expression that Check or Slot has returned.
func (c *RowCompiler) NeedDistinct(e *Expr) { c.settler.needDistinct(e) }

// MustBeDistinct reports whether what fills a slot must be passed through DistinctFunction.
func (c *RowCompiler) MustBeDistinct(slot *Expr) bool { return c.settler.distinctSlots[slot.Slot] }

// MayBeDecimal reports whether e's values are numbers that PostgreSQL may hold as numerics with places.
func (e *Expr) MayBeDecimal() bool { return e.Type == tNumber && e.Declared.mayHaveFraction() }

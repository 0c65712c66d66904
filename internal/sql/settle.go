package sql

import (
	"math"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// A value has no room for its rounding error, so that error must be known from the value's type alone
// wherever it leaves the arithmetic that made it. Three rules see to that, in every query:
//
//  1. Arithmetic over integers and numerics ends either in a decision, which checks its own rounding
//     (rounding_error.go), or in something else: an answer, a key, an aggregate, a subquery's column, a double
//     precision, any function that has no exact form. There it is settled, which is to compute it
//     with all digits and round it once. A consumer that nobody has thought of is of the second kind.
//  2. A number that may be a numeric with a fraction, and was not computed here, is approximate. If it is a
//     short decimal, it stands for just that. Otherwise its last digits are unknown.
//  3. The query is refused if unknown digits could change a decision, or are much of what a difference leaves.
//
// None of this is applied to a delete, whose meaning is fixed. Its keepDigits does what the first rule does, and a new one is refused where it doesn't.

const (
	// approximateError is the most that an approximate number is off by, relative to its size. It allows for a
	// total of terms that were each rounded in maxUnsettledSteps.
	approximateError  = 2 * RoundingError
	maxUnsettledSteps = 4
	// tolerableError is the most that a result may be off by, relative to its size, if its digits are unknown.
	tolerableError = 0x1p-14
	// negligibleError is the most that one may be off by, if it is to be taken for zero.
	negligibleError = 2.5e-7
)

// settled is an identity, but for Expr.evalSettled. A formula that reads only fractions is a double precision's, and is left alone.
var settled, settledFormula = settling(), settling()

func settling() *function {
	return &function{params: takes(tAny), caveat: &caveat{
		sentence: "%s depends on more than the 15 to 17 digits of a float64, where PostgreSQL's numeric keeps more. " +
			"Subtract before you divide or aggregate, as in (max(b) - min(a)) / 1000.0, or cast the operands to float8"}}
}

// provenance is what is known of the numbers that an expression was computed from.
type provenance uint8

const (
	// totalled says that a sum or a mean went into it. If that was of floats, PostgreSQL's last digits are a matter of chance.
	totalled provenance = 1 << iota
	// drifts says that it may be a few units in the last place from the nearest float64, even once it is settled.
	drifts
	// divided says that whole numbers may have given a fraction, so that a long integer may be one only by rounding.
	divided
	// clocked says that it is from the seconds since 1970. PostgreSQL has those to the microsecond, and a float64 has no less.
	clocked
	// magnified says that it drifts, and that terms may have cancelled on the way, which leaves it off by up to magnifiedSlack.
	magnified
	// reworked says that it drifts, and is more than one approximate number shifted or scaled by constants.
	reworked
	// coarse says that it may share its float64 with its neighbours, and that nothing has checked that.
	coarse
	// cutTerms says that a total of recurring decimals went into it. PostgreSQL has cut each short, even if the total seems a short decimal.
	cutTerms

	// ofDrift are those that only an approximate numeric can have.
	ofDrift = drifts | magnified | reworked
)

func (p provenance) has(flag provenance) bool { return p&flag != 0 }

func (p provenance) when(condition bool) provenance {
	if condition {
		return p
	}
	return 0
}

// rounding describes an expression as the settler has rewritten it.
type rounding struct {
	expr *Expr
	provenance
	// times is 0 if it is exact, 1 if it is rounded once, and 2 if it may be more often.
	times int
	// approximate says that such a number reaches its value, and subtracts that a difference may have magnified an error.
	approximate, subtracts bool
	// holdsApproximate says that there is one anywhere in it, if only below a floor.
	holdsApproximate bool
	// isTotal says that it is, or only passes on, a total that drifts.
	isTotal bool
}

// settler applies the rules to the expressions of one statement.
type settler struct {
	done map[*Expr]rounding
	// needsDigits is set once it has given a decision a check.
	needsDigits bool
	// distinctSlots are those that needDistinct has found, and followed is where it has looked.
	distinctSlots map[int]bool
	followed      map[*Expr]bool
	// marksCoarse and assumesCoarse choose between the two ways in coarse.go.
	marksCoarse, assumesCoarse bool
}

// mayHaveFraction reports whether PostgreSQL may hold a value of this type as a numeric with places.
func (d Declared) mayHaveFraction() bool {
	return d.Kind == NumericOrFloat || d.Kind == Numeric && d.Scale != 0
}

// passesOnDigits reports whether exactRun.value computes e from all the digits of its arguments.
func (e *Expr) passesOnDigits() bool {
	return mayBeNumber(e) && !e.Declared.isFloat() && !e.temporal &&
		(e.passesOnExactly() || e.exactOperator() != nil || e.Op == OpCall && e.fn.caveat != nil)
}

func (e *Expr) isApproximate() bool {
	return e.Declared.mayHaveFraction() && !e.isConst() && !e.isCall("extract_epoch") && !e.passesOnDigits()
}

func (e *Expr) compares() bool {
	return e.Op >= OpEq && e.Op <= OpGe || e.Op == OpIn || e.Op == OpByType || e.isCall("not_distinct")
}

// whole returns e for a place outside any expression. e may be nil.
func (s *settler) whole(e *Expr) *Expr {
	if e == nil {
		return nil
	}
	return s.mendTotal(s.visit(e)).expr
}

// marked is whole, for an expression that is asked whether it Drifts.
func (s *settler) marked(e *Expr) *Expr {
	r := s.mendTotal(s.visit(e))
	r.expr.provenance = r.provenance
	return r.expr
}

// aggregate rewrites a's expressions. The terms of a total need not be settled if each is nearly right.
func (s *settler) aggregate(a *Agg) {
	a.Filter = s.whole(a.Filter)
	if a.Arg == nil {
		return
	}
	arg := s.visit(a.Arg)
	if a.Func != AggSum && a.Func != AggAvg || arg.subtracts || arg.approximate || arg.expr.steps > maxUnsettledSteps {
		unsettled := arg.expr
		arg = s.used(arg)
		if arg.expr != unsettled {
			arg.expr.isTerm = a.Func == AggSum || a.Func == AggAvg
		}
	}
	a.Arg = arg.expr
	if arg.has(drifts) { // for Key and DoubtfulKey
		a.Arg.provenance = arg.provenance
	}
}

// used returns r for a place that goes by its last digits. A total is returned as the contract says, as the
// sum of float64s. But where it is used, it stands for the decimal that it is within its error of.
func (s *settler) used(r rounding) rounding {
	if r.isTotal {
		r.times = 2
	}
	return s.settle(r)
}

func (s *settler) settle(r rounding) rounding {
	if r.times < 2 {
		return r
	}
	fn := settled
	if isFormula(r.expr) {
		fn = settledFormula
	}
	r.times, r.subtracts, r.isTotal = 1, false, false
	r.expr = s.wrap(r, "settled", fn)
	s.done[r.expr] = r
	return r
}

// wrap returns a call of a function that passes on r's value.
func (s *settler) wrap(r rounding, name string, fn *function) *Expr {
	x := r.expr
	return &Expr{Op: OpCall, Name: name, Type: x.Type, Declared: x.Declared, Args: []*Expr{x}, fn: fn,
		aggregated: x.aggregated, rounds: x.rounds, fractional: true, steps: x.steps, approximate: r.holdsApproximate}
}

// isFormula reports whether e is + - * and / over fields and constants, with a field in every part.
func isFormula(e *Expr) bool {
	if e.Op >= OpAdd && e.Op <= OpDiv {
		return !slices.ContainsFunc(e.Args, func(arg *Expr) bool { return !arg.isConst() && !isFormula(arg) })
	}
	return e.Op == OpSlot && e.Declared.Kind == Undeclared
}

// visit rewrites all that is below e.
func (s *settler) visit(e *Expr) rounding {
	if known, ok := s.done[e]; ok {
		return known
	}
	r := rounding{expr: e}
	switch {
	case e.isConst():
		if e.Value.Kind() == value.KindFloat && !e.Declared.isFloat() && !isBinaryFraction(e.Value) {
			r.times = 1
		}
		r.provenance = divided.when(e.Value.Kind() == value.KindFloat)
		return r
	case e.Op == OpSlot || e.Op == opAggregate:
		r.provenance = s.provenanceOf(e)
	default:
		r = s.operator(e)
	}
	if e.isPackedTotal() {
		terms := s.visit(e.fn.total.terms)
		r.provenance |= terms.provenance | totalled | (drifts | magnified).when(terms.times > 0) | cutTerms.when(e.fn.total.terms.mayRecur())
	}
	if e.isApproximate() {
		r.times, r.approximate, r.holdsApproximate, r.expr.provenance = 1, true, true, r.provenance
		r.isTotal = r.has(drifts) && r.has(totalled)
		if _, isAggregate := e.source.(*Agg); isAggregate && r.isTotal && e.Declared.Kind == Numeric {
			r.times = 2 // The contract fixes the last bit of a total of floats, but these are known to be decimals.
		}
	}
	r.provenance &^= ofDrift.when(!r.approximate)
	if s.done == nil {
		s.done = map[*Expr]rounding{}
	}
	s.done[e], s.done[r.expr] = r, r
	return r
}

func isBinaryFraction(v value.Value) bool { return decimal(v).Cmp(v.Rat()) == 0 }

func (s *settler) provenanceOf(e *Expr) provenance {
	a := e.agg
	switch source := e.source.(type) {
	case *Expr:
		return s.visit(source).provenance
	case *Agg:
		a = source
	}
	if a != nil && a.Filter != nil {
		s.visit(a.Filter) // What it decides on must be known before its subquery is planned.
	}
	if a == nil || a.Arg == nil {
		return e.provenance
	}
	arg := s.visit(a.Arg)
	if a.Func == AggSum || a.Func == AggAvg || a.Func == AggMoments {
		return arg.provenance | totalled | (drifts | magnified).when(arg.times > 0) | divided.when(a.Func != AggSum) | cutTerms.when(a.Arg.mayRecur())
	}
	return arg.provenance
}

func (s *settler) operator(e *Expr) rounding {
	if e.fn == distinctNumber {
		r := s.visit(e.Args[0])
		doubtZeros(r.expr)
		return s.distinct(s.settle(r))
	}
	args := make([]rounding, len(e.Args))
	var r rounding
	changed, approximates := false, 0
	for i, arg := range e.Args {
		args[i] = s.visit(arg)
		r.provenance |= args[i].provenance
		r.holdsApproximate = r.holdsApproximate || args[i].holdsApproximate
		if args[i].approximate {
			approximates++
		}
		r.approximate, changed = r.approximate || args[i].approximate, changed || args[i].expr != arg
	}
	made := *e
	isDecision, isCaveat := e.isDecision(), e.Op == OpCall && e.fn.caveat != nil
	// PostgreSQL has these only for numerics, so the type of a field's column makes no difference.
	roundsNumeric := (e.isCall("round") || e.isCall("trunc")) && e.Declared.Kind == Numeric
	// Beside a short constant, the decision checks its own arithmetic, and a mean that has too many digits is far from it.
	matches := e.compares() && r.approximate && !slices.ContainsFunc(e.Args, isShortConstant)
	// Whether two columns are equal may be found by hashing, which sees no near tie.
	assumed := isDecision && r.approximate && r.has(coarse) && (!matches || e.Op >= OpLt && e.Op <= OpGe)
	for i, arg := range args {
		switch {
		case (isDecision || isCaveat) && approximates > 1, e.cutsDigits() && arg.isTotal, roundsNumeric && r.approximate:
			args[i] = s.used(arg)
		case isDecision || isCaveat:
			// Beside an approximate number, arithmetic is rounded as that was, so that x = max(x). But if the number
			// may be a double precision whose every digit counts, the check must see what float64 makes of it.
			if r.approximate && (!arg.approximate || arg.has(totalled) || arg.expr.Declared.Kind == Numeric) {
				args[i] = s.settle(arg)
			}
		case e.Declared.isFloat() && arg.times > 0 && arg.has(divided) && !arg.approximate && arg.expr.passesOnDigits():
			// PostgreSQL rounds even one quotient to about 16 digits first, and so does a delete.
			arg.times = 2
			args[i] = s.settle(arg)
		case e.Op != OpIsNull && !e.passesOnDigits():
			args[i] = s.used(arg)
		}
		if isDecision {
			s.needDistinctUnlessWatched(args[i].expr, assumed)
		}
		if matches && !assumed {
			args[i] = s.checkOwnArithmetic(args[i])
		}
		changed = changed || args[i].expr != arg.expr
	}
	switch {
	case isDecision && r.approximate:
		// Rounding to the nearest float64 keeps the order of numbers, so only what drifts needs a check.
		// Nor does round(x, 2): a number that is within its error of a half has been settled onto that.
		made.decides = r.has(drifts) && !(roundsNumeric && e.Name == "round")
		s.needsDigits = s.needsDigits || made.decides
	case e.compares() && slices.ContainsFunc(args, func(arg rounding) bool { return s.widensApproximate(arg.expr) }):
		made.decides = false
	}
	s.needsDigits = s.needsDigits || made.decidesUnannounced()
	r.expr, made.approximate = e, isDecision && r.holdsApproximate
	made.takesAllDigits = made.decides && roundsNumeric
	made.assumesCoarse = assumed
	if changed || assumed || made.takesAllDigits || made.decides != e.decides || made.approximate != e.approximate {
		made.Args, made.Slots, r.expr = make([]*Expr, len(args)), nil, &made
		for i, arg := range args {
			made.Args[i] = arg.expr
		}
		made.foldThreshold()
	}
	switch {
	case isCaveat:
		args[0].expr = r.expr
		return args[0]
	case isDecision || !e.passesOnDigits():
		r.approximate = false
		// A function such as sqrt is off by what its argument is, and then by its own rounding.
		r.provenance |= drifts.when(slices.ContainsFunc(args, func(arg rounding) bool { return arg.times > 0 }))
		if e.Declared.mayHaveFraction() {
			r.times, r.provenance = 1, r.provenance|divided|clocked.when(e.isCall("extract_epoch") && e.Args[0].Type != tInterval)
		}
		if e.isCall(RoundedNumber) {
			r.provenance = provenance(e.Args[1].Value.Int())
		}
	default:
		r.combine(e, args)
	}
	return r
}

// decidesUnannounced reports whether e is one of the decisions on fractions that the builder does not note in needsDigits.
// It can't begin to, since that would refuse some stored deletes.
func (e *Expr) decidesUnannounced() bool {
	return e.decides && e.fractional && (e.isCall("sign") || e.isCall("div"))
}

// refuseWhatADryRunSettles fails if a query with a new delete's condition would compute with more digits than
// the delete does, and so might count other events. e is that condition as the settler has rewritten it.
func (b *builder) refuseWhatADryRunSettles(e *Expr) {
	b.work(1)
	for _, arg := range e.Args {
		keepsDigits := e.Declared.isFloat() || e.temporal || e.consumesExactly() || e.passesOnDigits()
		if arg.isCall("settled") && (!keepsDigits || holdsIrrational(arg)) || e.approximate && e.decides && holdsIrrational(arg) {
			b.needsDigits = true
			b.refuseInexact(e)
		}
		b.refuseWhatADryRunSettles(arg)
	}
}

// holdsIrrational reports whether a result such as that of sqrt(n / 2.0) reaches e's value as a numeric.
func holdsIrrational(e *Expr) bool {
	if e.isApproximate() {
		return e.Declared.Kind != Numeric || e.Declared.Scale < 0
	}
	return e.passesOnDigits() && slices.ContainsFunc(e.Args, holdsIrrational)
}

func holdsUnannouncedDecision(e *Expr) bool {
	return e.decidesUnannounced() || slices.ContainsFunc(e.Args, holdsUnannouncedDecision)
}

func (s *settler) widensApproximate(e *Expr) bool {
	return e.isCall("as_double") && s.visit(e.Args[0]).approximate
}

// combine works out how e, which passes on digits, rounds.
func (r *rounding) combine(e *Expr, args []rounding) {
	for _, arg := range args {
		r.times, r.subtracts = max(r.times, arg.times), r.subtracts || arg.subtracts
		r.isTotal = r.isTotal || arg.isTotal
	}
	op, last := e.arithmeticOp(), e.Args[len(e.Args)-1]
	r.provenance |= divided.when(op == OpDiv)
	switch {
	case e.isCall("to_numeric") || e.isCall("real_to_numeric"): // which keep only 15 digits
		r.times = min(r.times+1, 2)
	case op < OpAdd || op > OpMod:
	case (op == OpMul || op == OpDiv) && isPowerOfTwo(last.Value) && r.times > 0:
	case r.times > 0:
		r.times, r.subtracts = 2, r.subtracts || op != OpMul && op != OpDiv
	case op == OpMul && (e.Args[0].isSmallFactorOf(last) || last.isSmallFactorOf(e.Args[0])):
	case e.Declared.mayHaveFraction():
		r.times = 1
	}
	r.provenance |= drifts.when(r.times > 1) | magnified.when(r.subtracts)
	hasConstant := e.Args[0].isConst() || last.isConst()
	r.provenance |= reworked.when(r.times > 1 && (op == OpMod || op >= OpAdd && op < OpMod && !hasConstant || e.isCall("abs") && r.subtracts))
}

func isPowerOfTwo(v value.Value) bool {
	fraction, _ := math.Frexp(v.Float())
	return v.IsNumber() && fraction == 0.5
}

// isSmallFactorOf reports whether e is a constant like the 100.0 of a percentage, whose product with a whole number is exact.
func (e *Expr) isSmallFactorOf(other *Expr) bool {
	return e.Value.Kind() == value.KindInt && magnitude(e.Value.Int()) <= 1000 && !other.Declared.mayHaveFraction()
}

func (e *Expr) evalSettled(row []value.Value, w *Warnings, m *Meter) value.Value {
	x := e.Args[0]
	v := x.eval(row, w, m)
	if e.fn == settledFormula && !readsWholeNumbers(e.Slots, row) || !m.Spend(nodeWork*int(e.steps)) {
		return v
	}
	if e.fn == settledTotal {
		s := estimator{row: row, m: m, approximate: true}
		s.of(x)
		if !s.cancelled {
			return v
		}
	}
	if e.fn == settledFormula {
		if digits, unit := x.inShortDecimals(row); !math.IsNaN(digits) {
			return value.Float(digits / unit)
		}
		if e.isTerm {
			if above, below, _ := x.asFraction(row); !math.IsNaN(above) {
				return value.Float(above / below)
			}
		}
	}
	run, isAffordable := e.exactRunOver(row, m)
	inFloats := v
	run.hasExtremes = e.hasExtremes(row)
	if isAffordable {
		v = e.fit(run.value(x).kept())
	}
	if (e.approximate && !run.hasExtremes || !isAffordable) && v.IsNumber() {
		s := estimator{row: row, m: m, approximate: e.approximate}
		slack := s.of(x).slack
		*w |= e.Warn.when(s.tooFewDigits)
		if s.unknown > 0 && x.isCall("to_numeric") && isRound(inFloats) && slack <= math.Abs(v.Float())*tolerableError {
			return inFloats // It was most likely a double precision, of which the cast keeps 15 digits.
		}
		if s.unknown > 0 && (e.isKey || s.cancelled) {
			v = simpleFraction(v, slack)
		}
		if s.unknown > 0 || !isAffordable {
			return e.withUnknownDigits(v, slack, w)
		}
	}
	return v
}

// inShortDecimals spares most formulas over integers math/big, which takes a hundred times as long. The result is exactly
// digits / unit, where unit is a power of ten. digits is NaN unless 15 of them do at every step, so that nothing rounds, here or in PostgreSQL.
func (e *Expr) inShortDecimals(row []value.Value) (digits, unit float64) {
	digits, unit = math.NaN(), 1
	switch {
	case e.Op == OpSlot && row[e.Slot].Kind() == value.KindInt:
		digits = row[e.Slot].Float()
	case e.isConst() && e.Value.IsNumber():
		if d, u, isShort := asDecimal(e.Value); isShort {
			digits, unit = d.Float(), u.Float()
		}
	case e.Op >= OpAdd && e.Op <= OpDiv:
		a, aUnit := e.Args[0].inShortDecimals(row)
		b, bUnit := e.Args[1].inShortDecimals(row)
		switch common := max(aUnit, bUnit); {
		case e.Op == OpMul:
			digits, unit = a*b, aUnit*bUnit
		case e.Op != OpDiv:
			a, b = float64(a*(common/aUnit)), float64(b*(common/bUnit))
			if math.Abs(a)+math.Abs(b) < LeastLongInteger {
				digits, unit = floatArithmetic(e.Op, a, b), common
			}
		case b >= 1 && b == math.Pow10(int(math.Round(math.Log10(b)))):
			digits, unit = a*bUnit, aUnit*b
		}
	}
	if math.Abs(digits) >= LeastLongInteger || unit > LeastLongInteger {
		return math.NaN(), 1
	}
	return digits, unit
}

// asFraction spares the terms of a total math/big, as in avg(100 - idle * 100.0 / total). The result is above / below, exactly
// unless a field's fraction has made it a double precision. It does not cut a quotient to 16 digits or so, as PostgreSQL does,
// so it is no good where the last digits count. above is NaN if a step needs more than 15 digits, or has no result.
func (e *Expr) asFraction(row []value.Value) (above, below float64, isDouble bool) {
	if e.Op == OpSlot && row[e.Slot].Kind() == value.KindFloat {
		return row[e.Slot].Float(), 1, true
	}
	if e.Op < OpAdd || e.Op > OpDiv {
		above, below = e.inShortDecimals(row)
		return above, below, e.Declared.isFloat()
	}
	a, aBelow, aIsDouble := e.Args[0].asFraction(row)
	b, bBelow, bIsDouble := e.Args[1].asFraction(row)
	size := 0.0
	isDouble = aIsDouble || bIsDouble
	switch {
	case isDouble:
		above, below = floatArithmetic(e.Op, a/aBelow, b/bBelow), 1
	case e.Op == OpMul:
		above, below = a*b, aBelow*bBelow
	case e.Op == OpDiv:
		above, below = a*bBelow, aBelow*b
	default:
		a, b = float64(a*bBelow), float64(b*aBelow)
		above, below, size = floatArithmetic(e.Op, a, b), aBelow*bBelow, math.Abs(a)+math.Abs(b)
	}
	if below == 0 || math.IsInf(above, 0) || !isDouble && !(max(size, math.Abs(above), math.Abs(below)) < LeastLongInteger) {
		return math.NaN(), 1, isDouble
	}
	return above, below, isDouble
}

// readsWholeNumbers reports whether all the slots hold numbers, and one a whole one.
func readsWholeNumbers(slots []int, row []value.Value) (anyWhole bool) {
	for _, slot := range slots {
		if !row[slot].IsNumber() {
			return false
		}
		anyWhole = anyWhole || row[slot].Kind() != value.KindFloat
	}
	return anyWhole
}

// withUnknownDigits settles v, which is off by up to slack, as far as that can be done.
func (e *Expr) withUnknownDigits(v value.Value, slack float64, w *Warnings) value.Value {
	switch size := math.Abs(v.Float()); {
	case size <= slack && slack <= negligibleError:
		return value.Int(0)
	case slack > size*tolerableError:
		*w |= e.Warn
	case slack > 0:
		// Few numbers are this near to a decimal by chance, so it is what 5 / 6.0 - 1 / 3.0 comes to.
		const rarity = 1e4
		if near := toDecimalPlaces(v.Float(), -int(math.Ceil(math.Log10(slack*rarity)))); math.Abs(near-v.Float()) <= slack && v.Kind() == value.KindFloat {
			return value.Float(near)
		}
	}
	return v
}

// toDecimalPlaces returns the float64 nearest to x with so many places, or NaN if that takes more than one rounding.
func toDecimalPlaces(x float64, places int) float64 {
	const exactPowers = 22
	if places > exactPowers {
		return math.NaN()
	}
	scale := math.Pow10(max(places, 0))
	return math.Round(x*scale) / scale
}

// shortDecimal returns the decimal that an approximate number stands for, if its digits are known. The limits on the
// digits leave less than one number in a thousand to be taken for a decimal that it merely lies very near to.
func (e *Expr) shortDecimal(v value.Value) (short value.Value, isKnown bool) {
	x, d := v.Float(), e.Declared
	if e.provenance.has(clocked) && math.Abs(x) >= 1e9 {
		return v, true
	}
	if v.Kind() != value.KindFloat {
		return v, math.Abs(x) < 1e13 || v.Kind() == value.KindBig || !e.provenance.has(divided)
	}
	digits := int(math.Floor(math.Log10(math.Abs(x)))) + 1 // before the point
	reach := math.Abs(x) * RoundingError / 2
	if e.Drifts() {
		reach = math.Abs(x) * approximateError
	}
	if near := toDecimalPlaces(x, 11-digits); digits <= 11 && math.Abs(near-x) <= reach {
		return value.Float(near), true
	}
	if d.Kind == Numeric && d.Scale > 0 && math.Abs(x)*math.Pow10(int(d.Scale)) < largestExact/4 && toDecimalPlaces(x, int(d.Scale)) == x {
		return v, true
	}
	return v, toDecimalPlaces(x, 13-digits) == x
}

func (s *estimator) ofApproximate(e *Expr) estimate {
	v := s.eval(e)
	if !v.IsNumber() {
		return noEstimate
	}
	if e.isDoubleIn(s.row) {
		return estimateOf(v)
	}
	isCutShort := s.decides && e.hasRecurringTerms(s.row)
	if short, slack, isKnown := e.cancelledTotal(v, s.row, s.m); slack > 0 {
		s.cancelled, s.tooFewDigits = true, s.tooFewDigits || !isKnown && slack > magnifiedSlack(v.Float())
		s.tooFewDigits = s.tooFewDigits || e.zeroIsDoubtful && math.Abs(v.Float()) <= slack
		if !isKnown || isCutShort {
			s.unknown++
		} else if short == v {
			return estimateOf(v)
		}
		return estimate{x: v.Float(), slack: slack}
	}
	short, isKnown := e.shortDecimal(v)
	isKnown = isKnown && !isCutShort
	if isKnown && short == v {
		return estimateOf(v)
	}
	if !isKnown {
		s.unknown++
	}
	if !isKnown && s.compares && e.provenance.has(magnified) && !e.mayCancel() {
		// Only what computed it knew how much has cancelled.
		return estimate{x: v.Float(), slack: min(magnifiedSlack(v.Float()), math.Abs(v.Float())*tolerableError)}
	}
	if !isKnown && !e.Drifts() {
		return estimate{x: v.Float(), slack: math.Abs(v.Float()) * 0x1p-52} // one unit in the last place
	}
	return estimate{x: v.Float(), slack: math.Abs(v.Float()) * approximateError}
}

// arithmetic is combine, except that two numbers with unknown digits are equal if their known ones are, as in x - lag(x).
func (s *estimator) arithmetic(e *Expr) estimate {
	before := s.unknown
	a := s.of(e.Args[0])
	between := s.unknown
	b := s.of(e.Args[1])
	if e.arithmeticOp() == OpSub && !s.coarse && before < between && between < s.unknown && a.x == b.x && a.slack <= negligibleError {
		s.unknown = before
		return estimateOf(value.Int(0))
	}
	return a.combine(e.arithmeticOp(), b)
}

func (r exactRun) approximateValue(e *Expr) exactValue {
	if r.hasExtremes {
		return r.scaledExtreme(e)
	}
	v := e.eval(r.row, r.w, r.m)
	if !v.IsNumber() || e.isDoubleIn(r.row) {
		return exactValue{other: v}
	}
	if short, slack, _ := e.cancelledTotal(v, r.row, r.m); slack > 0 {
		v = short
	} else {
		v, _ = e.shortDecimal(v)
	}
	return exactValueOf(v, numeric(int(e.Declared.Scale)))
}

// turnsOnUnknownDigits is for a decision that is in doubt, and has an argument whose digits are not all known.
func (s *estimator) turnsOnUnknownDigits(e *Expr) bool {
	x := s.eval(e.Args[0])
	switch e.Name {
	case "round", "round_even", "to_integer", "floor", "ceil", "trunc":
		a := s.scaled(e)
		if e.Name == "round" || e.Name == "round_even" || e.Name == "to_integer" {
			a.x += 0.5
		}
		return a.mayStep(1)
	case "sign", "div":
		return true
	}
	// Two numbers that are the same recurring decimal are taken to be equal.
	_, isKnown := (&Expr{provenance: divided}).shortDecimal(x)
	return isKnown || len(e.Args) != 2 || x != s.eval(e.Args[1])
}

// Drifts reports whether two of e's values may differ although they stand for one number. e is a RowCompiler's.
func (e *Expr) Drifts() bool { return e.provenance.has(drifts) }

// RoundedOnce returns what to write around e in a scan, to compare it with values that have been settled.
func (e *Expr) RoundedOnce() (before, after string) {
	if e.Declared.mayHaveFraction() {
		return RoundedNumber + "(" + DistinctFunction + "(", "), 0)"
	}
	return "", ""
}

// RoundedNumber is the function by which a scan is told that a number is approximate, and of its provenance.
const RoundedNumber = "rounded_number"

func init() {
	define(RoundedNumber, 2, 2, takes(tNumber, tNumber), func(t *translator, args []*Expr) *Expr {
		t.refuseInDelete(RoundedNumber)
		args = []*Expr{t.coerce(args[0], tNumber, RoundedNumber), t.coerce(args[1], tNumber, RoundedNumber)}
		d := args[0].Declared
		if d.Kind != Numeric {
			d = Declared{Kind: NumericOrFloat}
		} else if d.Scale == 0 && provenance(args[1].Value.Int()).has(coarse) {
			d = numeric(ScaleUnknown) // Its float64 is whole, which the number need not be.
		}
		same := &function{params: takes(tNumber, tNumber), result: tNumber, eval: func(v, _, _ value.Value) value.Value { return v }}
		return t.intern(Expr{Op: OpCall, Name: RoundedNumber, Type: tNumber, Declared: d, Args: args, fn: same})
	})
}

// foldThreshold lets a scan compare a field with a subquery's value as it does with any constant, where that needs no check.
func (e *Expr) foldThreshold() {
	if e.Op < OpEq || e.Op > OpGe || e.assumesCoarse || e.Args[0].isConst() || e.Args[0].Declared.mayHaveFraction() || !readsNothing(e.Args[1]) {
		return
	}
	var w Warnings
	threshold := *e.Args[1]
	threshold.Warn = 1
	v := threshold.Eval(nil, &w)
	if short, _ := threshold.shortDecimal(v); w == 0 && v.IsNumber() && short == v && v.Kind() != value.KindBig {
		e.Args[1], e.decides = &Expr{Op: OpConst, Type: tNumber, Declared: threshold.Declared, Value: v}, false
	}
}

// readsNothing reports whether e is a subquery's value, or just one operator over such values and constants.
func readsNothing(e *Expr) bool {
	if e.isCall("settled") {
		e = e.Args[0]
	}
	isNumber := func(e *Expr) bool { return e.isCall(RoundedNumber) && e.Args[0].isConst() || e.Value.IsNumber() }
	return !e.isConst() && isNumber(e) || e.Op >= OpAdd && e.Op <= OpMul && isNumber(e.Args[0]) && isNumber(e.Args[1])
}

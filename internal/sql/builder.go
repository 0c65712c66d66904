package sql

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// Limits on what a statement may expand to. BETWEEN, CASE x and aliases repeat
// their operands, so a short text can stand for a huge tree.
const (
	maxDepth   = 1000
	nodeWeight = 128     // a node's weight; a constant's is its size
	maxWeight  = 4 << 20 // of one expression, and of a whole plan
	maxSpent   = 64 << 20
)

// builder makes typed expressions and folds their constants. It makes each
// distinct expression once, so two are the same just if their pointers are.
//
// Its methods report bad SQL by panicking with an *Error, which catch recovers.
type builder struct {
	nodes map[string]*Expr
	key   []byte // scratch
	spent int    // bytes held by nodes, constants and patterns

	meter *Meter // may be nil

	now value.Value // NULL where now() is not allowed
	// nowSlot, if set, stands for now() in place of a constant.
	nowSlot *Expr
	folds   Folded
	// typedByValue is set once a constant has got its type from its value, as CASE WHEN now() > x THEN 1 ELSE 'a' END does.
	typedByValue bool

	paths   map[*Expr]fieldPath // where the JSON that is read from fields lies
	items   map[*Expr]*Expr     // what each array_agg collects
	objects map[string]bool     // the fields that are read as JSON

	patternSteps *int // in all constant patterns

	// original selects DialectOriginal. Whatever changes the result of an
	// expression that it accepted must leave the old behaviour under this flag.
	original bool
	// earlier likewise selects a dialect before DialectStrict.
	earlier bool
	// beforeDecimal selects one before DialectDecimal.
	beforeDecimal bool
	// floating selects one before DialectNumeric.
	floating bool

	// hasGaps is set once a delete's condition has left out a caveat that a query would have.
	hasGaps bool

	inDelete bool // a delete's condition is being built
	uses     []FieldUse
	seenUses map[FieldUse]bool
	// comparedQuotient is the first of quotients that a delete compares.
	comparedQuotient *Expr

	quotients    map[*Expr]bool // those by an integer literal, which do not truncate
	textWarnings []string       // about how the statement is written

	zoneUses []zoneUse
	zoneless bool // none are being noted
	// readsZones is set once an expression consults the database of time zones.
	readsZones bool
}

func (b *builder) fail(format string, args ...any) { panic(errorf(format, args...)) }

// catch is deferred to turn a builder's failure into an error.
func catch(err *error) {
	switch failure := recover().(type) {
	case nil:
	case *Error:
		*err = failure
	case stopped:
		*err = failure.err
	default:
		panic(failure)
	}
}

func (b *builder) spend(bytes int) {
	b.work(bytes)
	b.reserve(bytes)
	b.spent += bytes
	if b.spent > maxSpent {
		b.fail("the query's expressions are too large")
	}
}

// intern returns the one node that is like e.
func (b *builder) intern(e Expr) *Expr {
	if !b.floating && (e.Declared.MayBeNumeric() || e.Declared.Element().MayBeNumeric()) {
		e.Declared.Scale = scaleOfValue
	}
	key := append(b.key[:0], byte(e.Op), byte(e.Type), byte(e.Declared.Kind), byte(e.Declared.Scale),
		byte(e.Declared.ElementType), byte(e.Declared.ElementKind))
	key = value.AppendBinary(key, e.Value)
	key = value.AppendBinary(key, value.String(e.Name))
	key = value.AppendBinary(key, value.Bool(e.clamped))
	key = value.AppendBinary(key, value.Bool(e.quoted))
	for _, arg := range e.Args {
		key = binary.AppendUvarint(key, uint64(arg.id))
	}
	b.key = key
	b.spend(2*len(key) + 2*nodeWeight)
	if known := b.nodes[string(key)]; known != nil {
		return known
	}
	e.id, e.weight = len(b.nodes), nodeWeight+len(e.Name)
	if e.isConst() {
		e.weight = e.Value.Size()
	}
	for _, arg := range e.Args {
		e.depth = max(e.depth, arg.depth+1)
		e.weight += arg.weight
		e.aggregated = e.aggregated || arg.aggregated
		e.temporal = e.temporal || e.Type == tAny && arg.temporal
	}
	if b.floating {
		b.noteRounding(&e)
	}
	e.temporal = e.temporal || e.Type == tTime || e.Type == tInterval
	if e.depth > maxDepth {
		b.fail("an expression is nested too deeply")
	}
	if e.weight > maxWeight {
		b.fail("an expression is too large")
	}
	if b.nodes == nil {
		b.nodes = make(map[string]*Expr, 32)
	}
	made := e
	b.nodes[string(key)] = &made
	return &made
}

func (b *builder) constant(v value.Value) *Expr {
	return b.intern(Expr{Op: OpConst, Type: v.Type(), Value: v})
}

func (b *builder) null(t value.Type) *Expr { return b.intern(Expr{Op: OpConst, Type: t}) }

func (b *builder) field(name string) *Expr {
	e := Expr{Op: OpSlot, Name: name}
	if name == TimeField {
		e.Type = tTime
	}
	return b.intern(e)
}

// usable refuses a constant that is only good for comparing.
func (b *builder) usable(e *Expr) *Expr {
	if e.clamped {
		b.fail("a time is out of range: only the years 1678 to 2261 can be computed with")
	}
	return e
}

// operator makes an operator's node, or the constant that it comes to.
func (b *builder) operator(e Expr) *Expr {
	constant := !slices.ContainsFunc(e.Args, func(arg *Expr) bool { return !arg.isConst() })
	b.noteZoneOf(&e)
	e.Declared, e.legacy.floating = b.inferDeclared(&e), b.floating
	if e.Op >= OpAdd && e.Op <= OpDiv && e.Declared.Kind == Float && !b.beforeDecimal {
		e.Name = inDoubles
	}
	strict := e.Op >= OpNot && (e.fn == nil || !e.fn.acceptsNull)
	if strict && slices.ContainsFunc(e.Args, (*Expr).isNull) {
		return b.folded(&e, value.Null)
	}
	comparing := e.Op == OpIn || e.Op >= OpEq && e.Op <= OpGe
	e.Args = slices.Clone(e.Args)
	for i, arg := range e.Args {
		if !comparing || i > 0 && e.Args[0].clamped {
			b.usable(arg)
		}
		e.Args[i] = b.typed(arg)
		if b.floating && !constant && arg.Value.Kind() == value.KindBig {
			e.Args[i] = b.constant(value.Float(arg.Value.Float()))
		}
	}
	if e.Op == OpIn {
		e.set = newValueSet(e.Args[1:])
	}
	if constant {
		// What would warn is left to run, so that the answer carries the warning.
		var w Warnings
		trial := e
		trial.aggregated, trial.Warn = true, 1
		v := b.meter.Eval(&trial, nil, &w)
		b.work(0)
		if w&TooLarge != 0 {
			b.fail("a constant string is too large for what is done to it")
		}
		if w&^roundedDecimal == 0 {
			return b.folded(&e, v)
		}
	}
	return b.intern(e)
}

// folded makes the constant v that e has come to.
func (b *builder) folded(e *Expr, v value.Value) *Expr {
	made := b.null(e.Type)
	if !v.IsNull() {
		b.typedByValue = b.typedByValue || e.Type == tAny
		made = b.constant(v)
	}
	if e.Declared.Kind == Undeclared {
		return made
	}
	return b.declare(made, e.Declared)
}

// coerce checks that e can be of type want, and reads a quoted literal as one.
func (b *builder) coerce(e *Expr, want value.Type, context string) *Expr {
	if want == tTime {
		e = b.asTime(e)
	}
	if want != tAny {
		b.expectTypes(e, TypesOf(want))
	}
	switch {
	case want == tAny || e.Type == want || e.Type == tAny:
		return e
	case e.isText():
		return b.parseLiteral(e.Value.Str(), want)
	}
	b.fail("%s needs a value of type %s, but %s is of type %s", context, want, abbreviate(e.String()), e.Type)
	return nil
}

func (b *builder) parseLiteral(text string, want value.Type) *Expr {
	if want == tTime {
		text = b.isoTime(text)
	}
	if want == tNumber && !b.floating {
		if e := b.numberLiteral(text); e != nil {
			return e
		}
		b.fail("%s is not a valid number", abbreviate(literal(value.String(text))))
	}
	v := b.definition("to_"+want.String(), casts[want]).eval(value.String(text), value.Null, value.Null)
	if want == tNumber && !b.earlier {
		v = exactlyWhole(text, v)
	}
	if v.IsNull() {
		if t, ok := parseTime(text); ok && want == tTime {
			return b.clampedTime(t.After(latest))
		}
		local, zoneName, namesZone := cutZone(text)
		if namesZone && want == tTime {
			return b.inZone(b.constant(value.String(zoneName)), b.asWallClock(b.constant(value.String(local)), Timestamp))
		}
		b.fail("%s is not a valid %s", abbreviate(literal(value.String(text))), want)
	}
	if want == tTime && !NamesInstant(text) {
		b.useZone("a time without an offset", nil)
	}
	return b.constant(v)
}

// only returns e with values of any other type than want counted as NULL.
func (b *builder) only(e *Expr, want value.Type, context string) *Expr {
	e = b.coerce(e, want, context)
	switch {
	case e.Type == want:
		return e
	case want == tBool:
		return b.compare(OpEq, e, b.constant(value.Bool(true)))
	}
	same := func(a, _, _ value.Value) value.Value { return a }
	return b.call("as_"+want.String(), &function{params: takes(want), result: want, eval: same}, e)
}

func (b *builder) call(name string, f *function, args ...*Expr) *Expr {
	f = b.definition(name, f)
	missing := len(f.params) - len(args)
	if missing < 0 || missing > len(f.optional) {
		b.fail("%s can't take %d arguments", name, len(args))
	}
	all := make([]*Expr, len(f.params))
	for i, want := range f.params {
		if i < len(args) {
			all[i] = b.coerce(args[i], want, name)
		} else {
			all[i] = b.constant(f.optional[len(f.optional)-len(f.params)+i])
		}
	}
	if f.overNumerics != nil && !b.floating && f.declares(all).MayBeNumeric() {
		f = f.forNumerics(all)
	}
	result := f.result
	if result == tAny && !f.resultVaries {
		result = commonType(all)
	}
	return b.operator(Expr{Op: OpCall, Name: name, Type: result, Args: all, fn: f})
}

// commonType returns the type that all of exprs but NULLs have, or TypeAny.
func commonType(exprs []*Expr) value.Type {
	common, first := tAny, true
	for _, e := range exprs {
		if e.isNull() && e.Type == tAny {
			continue
		}
		if !first && e.Type != common {
			return tAny
		}
		common, first = e.Type, false
	}
	return common
}

// logic makes an AND or an OR.
func (b *builder) logic(op Op, args ...*Expr) *Expr {
	neutral, decisive := value.Bool(op == OpAnd), value.Bool(op == OpOr)
	var kept []*Expr
	for _, arg := range args {
		arg = b.only(arg, tBool, symbols[op])
		if !arg.isConst() || arg.Value != neutral {
			kept = append(kept, arg)
		}
	}
	switch {
	case slices.ContainsFunc(kept, func(e *Expr) bool { return e.isConst() && e.Value == decisive }):
		return b.constant(decisive)
	case len(kept) == 0:
		return b.constant(neutral)
	case len(kept) == 1:
		return kept[0]
	}
	return b.operator(Expr{Op: op, Type: tBool, Args: kept})
}

func (b *builder) not(e *Expr) *Expr {
	return b.operator(Expr{Op: OpNot, Type: tBool, Args: []*Expr{b.only(e, tBool, "NOT")}})
}

func (b *builder) notIf(negate bool, e *Expr) *Expr {
	if negate {
		return b.not(e)
	}
	return e
}

func (b *builder) isNull(e *Expr) *Expr {
	return b.operator(Expr{Op: OpIsNull, Type: tBool, Args: []*Expr{e}})
}

// comparable reads a quoted literal as the other side's type, and refuses two
// sides that could never compare.
func (b *builder) comparable(left, right *Expr) (*Expr, *Expr) {
	left, right = b.besideField(left, right), b.besideField(right, left)
	left, right = b.literalLike(left, right), b.literalLike(right, left)
	b.expectComparable(left, right)
	b.expectComparable(right, left)
	if left.Type == tTime || right.Type == tTime {
		left, right = b.asTime(left), b.asTime(right)
	}
	isPlain := func(e *Expr) bool { return !b.original && (e.Type == tNumber || e.Type == tBool) }
	switch {
	case left.Type == right.Type || left.Type == tAny || right.Type == tAny:
	case isPlain(left) && right.quoted, isPlain(right) && left.quoted:
		// One that does not read as that type stays a string, so that the comparison is NULL and warns.
		left, right = b.beside(left, right.Type), b.beside(right, left.Type)
	case right.isText() && !isPlain(left):
		right = b.parseLiteral(right.Value.Str(), left.Type)
	case left.isText() && !isPlain(right):
		left = b.parseLiteral(left.Value.Str(), right.Type)
	default:
		b.fail("can't compare %s, of type %s, with %s, of type %s",
			abbreviate(left.String()), left.Type, abbreviate(right.String()), right.Type)
	}
	return left, right
}

// mirrored gives the comparison with its sides swapped, and negated its opposite.
var (
	mirrored = [...]Op{OpEq: OpEq, OpNe: OpNe, OpLt: OpGt, OpLe: OpGe, OpGt: OpLt, OpGe: OpLe}
	negated  = [...]Op{OpEq: OpNe, OpNe: OpEq, OpLt: OpGe, OpLe: OpGt, OpGt: OpLe, OpGe: OpLt}
)

func (b *builder) compare(op Op, left, right *Expr) *Expr {
	if op == OpEq || op == OpNe {
		b.refuseQuotients(left)
		b.refuseQuotients(right)
	} else if b.inDelete && b.comparedQuotient == nil {
		b.comparedQuotient = cmp.Or(b.quotientIn(left), b.quotientIn(right))
	}
	return b.compareAsWritten(op, left, right)
}

// compareAsWritten is compare for a test whose sides may be any quotients, as in a / nullif(b / 1000, 0).
func (b *builder) compareAsWritten(op Op, left, right *Expr) *Expr {
	if op != OpEq && op != OpNe {
		b.refuseOrderOfDigits(left, right)
		b.refuseOrderOfDigits(right, left)
	}
	order := b.structuredOrder(left, right)
	if order != nil {
		left, right = order, b.constant(value.Int(0))
	}
	left, right = b.comparable(left, right)
	if left.isConst() && !right.isConst() || left.clamped {
		op, left, right = mirrored[op], right, left
	}
	left, right = b.beforeComparing(left, right), b.beforeComparing(right, left)
	left = b.besideArrayLiteral(op, left, right)
	return b.comparison(Expr{Op: op, Type: tBool, Args: []*Expr{left, right}})
}

// notDistinct makes IS NOT DISTINCT FROM.
func (b *builder) notDistinct(left, right *Expr) *Expr {
	b.refuseQuotients(left)
	b.refuseQuotients(right)
	both := b.structuredAlike([]*Expr{left, right})
	if order := b.structuredOrder(both[0], both[1]); order != nil {
		bothNull := b.logic(OpAnd, b.isNull(both[0]), b.isNull(both[1]))
		return b.coalesce(b.compare(OpEq, order, b.constant(value.Int(0))), bothNull)
	}
	left, right = b.comparable(both[0], both[1])
	if left.quoted {
		left, right = right, left
	}
	if !b.earlier {
		left, right = b.beforeComparing(left, right), b.beforeComparing(right, left)
	}
	left = b.besideArrayLiteral(OpEq, left, right)
	return b.comparison(Expr{Op: OpCall, Name: "not_distinct", Type: tBool, Args: []*Expr{left, right}, fn: notDistinct})
}

// notDistinct is never NULL. Values of different types are distinct, with a warning.
var notDistinct = &function{params: takes(tAny, tAny), result: tBool, acceptsNull: true,
	evalChecked: func(a, b, _ value.Value) (value.Value, problem) {
		if a.IsNull() || b.IsNull() {
			return value.Bool(a.IsNull() && b.IsNull()), noProblem
		}
		order, ok := value.Compare(a, b)
		if !ok {
			return value.Bool(false), unsuitableValue
		}
		return value.Bool(order == 0), noProblem
	}}

func (b *builder) in(e *Expr, list []*Expr) *Expr {
	// PostgreSQL gives a list of constants one type.
	isFloat := slices.ContainsFunc(list, func(item *Expr) bool { return item.isConst() && item.Declared.Kind == Float })
	if isFloat && e.Declared.MayBeNumeric() && !b.floating {
		e = b.widened(e)
	}
	args := []*Expr{e}
	var alternatives []*Expr
	for _, item := range list {
		left, right := b.comparable(e, item)
		isRounded := (isFloat || e.Declared.isFloat()) && right.isConst() && mayBeLong(right) && !b.beforeDecimal
		if isRounded {
			right = b.widened(right)
		}
		needsOwnTest := isRounded || e.isStructured() || item.isStructured() || !b.inDelete && spellsArray(item)
		if left == e && right.isConst() && len(list) > 1 && !needsOwnTest {
			args = append(args, right)
		} else {
			alternatives = append(alternatives, b.compare(OpEq, left, right))
		}
	}
	if len(args) > 1 {
		b.refuseQuotients(e)
		alternatives = append(alternatives, b.comparison(Expr{Op: OpIn, Type: tBool, Args: args}))
	}
	return b.logic(OpOr, alternatives...)
}

// arithmetic makes left op right.
func (b *builder) arithmetic(op Op, left, right *Expr) *Expr {
	left, right = b.operand(op, left, right), b.operand(op, right, left)
	left, right = b.timeOperand(op, left, right), b.timeOperand(op, right, left)
	// A field that is not taken for a time can only be a number. A quoted literal
	// that is left counts as one too, so that the result is NULL and warns.
	typeOf := func(e *Expr) value.Type {
		if e.Type == tAny && !e.temporal && !e.isNull() || e.quoted {
			b.expectTypes(e, TypesOf(tNumber))
			return tNumber
		}
		return e.Type
	}
	result := tAny
	if l, r := typeOf(left), typeOf(right); l == tNumber && r == tNumber {
		result = tNumber
	} else if l != tAny && r != tAny {
		result = temporalResult(op, l, r)
		if result == tAny {
			b.fail("there is no operator %s %s %s for %s and %s; a cast may help",
				l, symbols[op], r, abbreviate(left.String()), abbreviate(right.String()))
		}
	}
	if left == b.nowSlot && right.isConst() && temporalArithmetic(op, b.now, right.Value).IsNull() {
		left = b.constantNow() // Only a constant can stand for a time that is out of range.
	}
	e := b.operator(Expr{Op: op, Type: result, Args: []*Expr{left, right}})
	if result == tTime && !e.isConst() && left.isConst() && right.isConst() && left.Type == tTime {
		sign, _ := value.Compare(right.Value, value.Interval(0, 0))
		return b.clampedTime((sign > 0) == (op == OpAdd)) // as in now() - interval '1000 years'
	}
	return e
}

// operand reads a quoted literal as the type that makes sense beside other.
func (b *builder) operand(op Op, e, other *Expr) *Expr {
	if !e.isText() || !e.quoted && !b.original {
		return e
	}
	text, additive := e.Value.Str(), op == OpAdd || op == OpSub
	_, isTime := parseTime(text)
	besideTemporal := other.Type == tTime || other.Type == tInterval
	// A string may hold a time, as in started_at + '1 hour'.
	besideString := !b.original && (other.Type == tAny || other.Type == tString) && parseNumber(text).IsNull()
	switch {
	case additive && isTime && (besideTemporal || besideString && (op == OpSub || other.quoted)):
		return b.parseLiteral(text, tTime)
	case additive && (besideTemporal || besideString && !parseInterval(text).IsNull()):
		return b.parseLiteral(text, tInterval)
	case b.original:
		return b.parseLiteral(text, tNumber)
	}
	return b.beside(e, tNumber)
}

// timeOperand takes e for a time if only a time makes sense beside other.
func (b *builder) timeOperand(op Op, e, other *Expr) *Expr {
	additive := op == OpAdd || op == OpSub
	if !e.temporal && (additive && other.Type == tInterval || op == OpSub && other.Type == tTime) {
		return b.asTime(e)
	}
	return e
}

// alike reads the strings among alternative results as times, and the quoted
// literals as intervals, if another of them is one. Other types may be mixed freely.
func (b *builder) alike(results []*Expr) []*Expr {
	results = b.widenedAlike(b.besideArrayLiterals(b.structuredAlike(results)))
	i := slices.IndexFunc(results, func(e *Expr) bool { return e.Type == tTime || e.Type == tInterval })
	if i < 0 {
		return results
	}
	want, model := results[i].Type, results[i]
	results = slices.Clone(results)
	for j, e := range results {
		e = b.literalLike(e, model)
		results[j] = e
		if want == tTime {
			results[j] = b.asTime(e)
		}
		if results[j].isText() {
			results[j] = b.parseLiteral(e.Value.Str(), want)
		}
	}
	return results
}

// choose makes a CASE. results has one more element than conditions, the ELSE.
func (b *builder) choose(conditions, results []*Expr) *Expr {
	results = b.alike(results)
	args := make([]*Expr, 0, 2*len(results))
	for i, condition := range conditions {
		args = append(args, b.only(condition, tBool, "WHEN"), results[i])
	}
	return b.operator(Expr{Op: OpCase, Type: commonType(results), Args: append(args, results[len(conditions)])})
}

func (b *builder) coalesce(args ...*Expr) *Expr {
	args = b.alike(args)
	return b.operator(Expr{Op: OpCoalesce, Type: commonType(args), Args: args})
}

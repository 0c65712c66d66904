package bind

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/functions"
	"github.com/lanternwatch/shardlog/internal/sql/legacy"
)

// Limits on what a statement may expand to. BETWEEN, CASE x and aliases repeat
// their operands, so a short text can stand for a huge tree.
const (
	maxDepth   = 1000
	nodeWeight = 128     // a node's weight; a constant's is its size
	MaxWeight  = 4 << 20 // of one expression, and of a whole plan
	maxSpent   = 64 << 20
)

// builder makes typed expressions and folds their constants. It makes each
// distinct expression once, so two are the same just if their pointers are.
//
// Its methods report bad SQL by panicking with an *Error, which catch recovers.
type builder struct {
	nodes map[string]*sql.Expr
	key   []byte // scratch
	Spent int    // bytes held by nodes, constants and patterns

	meter *sql.Meter // may be nil

	Now value.Value // NULL where now() is not allowed
	// nowSlot, if set, stands for now() in place of a constant.
	nowSlot *sql.Expr
	Folds   Folded
	// typedByValue is set once a constant has got its type from its value, as CASE WHEN now() > x THEN 1 ELSE 'a' END does.
	typedByValue bool

	paths   map[*sql.Expr]fieldPath // where the JSON that is read from fields lies
	items   map[*sql.Expr]*sql.Expr // what each array_agg collects
	shown   map[*sql.Expr]*sql.Expr // what Shown has made of each
	objects map[string]bool         // the fields that are read as JSON

	// weight, if set, gives how many times an event counts. Weighted is set once an aggregate has used it.
	weight   func() *sql.Expr
	Weighted bool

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
	// textual selects one before DialectTyped.
	textual bool

	// beforeObjects selects one before DialectObjects.
	beforeObjects bool

	// trustsWholes leaves out the warnings that a whole value was taken for an integer column's. That is what it is defined to be.
	trustsWholes bool

	// sampling is set while parameters are only samples, with which a statement is described.
	sampling bool
	// inDerived is set while a derived field's expression is being built.
	inDerived bool
	// answers has what the known fields say to the statement's questions.
	answers map[string]string
	options sql.Options

	// hasGaps is set once a delete's condition has left out a caveat that a query would have.
	hasGaps bool
	// inGuard is set while the condition is bound again with those caveats. See Guard.
	inGuard bool
	// warns is set while a delete's condition is bound with all the warnings and caveats of a query, to check it or to guard it.
	warns bool
	// typeTested are the fields whose objects IS NULL, count or typeof sees.
	typeTested []string
	// ordered are the fields whose strings an aggregate orders by their content.
	ordered []string
	// picksByContent is as in sql.Condition.
	picksByContent bool

	inDelete bool // a delete's condition is being built
	uses     []sql.FieldUse
	seenUses map[sql.FieldUse]bool
	// misread is as in sql.Condition.
	misread string
	// comparedQuotient is the first of quotients that a delete compares.
	comparedQuotient *sql.Expr

	quotients    map[*sql.Expr]bool // those by an integer literal, which do not truncate
	TextWarnings []string           // about how the statement is written

	ZoneUses []sql.ZoneUse
	zoneless bool // none are being noted
	// ReadsZones is set once an expression consults the database of time zones.
	ReadsZones bool
}

func (b *builder) Fail(format string, args ...any) { panic(sql.Errorf(format, args...)) }

// Catch is deferred to turn a builder's failure into an error.
func Catch(err *error) {
	switch failure := recover().(type) {
	case nil:
	case *sql.Error:
		*err = failure
	case stopped:
		*err = failure.err
	default:
		panic(failure)
	}
}

func (b *builder) spend(bytes int) {
	b.Work(bytes)
	b.reserve(bytes)
	b.Spent += bytes
	if b.Spent > maxSpent {
		b.Fail("the query's expressions are too large")
	}
}

// intern returns the one node that is like e.
func (b *builder) intern(e sql.Expr) *sql.Expr {
	if !b.floating && (e.Declared.MayBeNumeric() || e.Declared.Element().MayBeNumeric()) {
		e.Declared.Scale = sql.ScaleOfValue
	}
	e.Dotted = givesDotted(&e)
	key := e.AppendIdentity(b.key[:0])
	for _, arg := range e.Args {
		key = binary.AppendUvarint(key, uint64(arg.ID))
	}
	b.key = key
	b.spend(2*len(key) + 2*nodeWeight)
	if known := b.nodes[string(key)]; known != nil {
		return known
	}
	e.ID, e.Weight = len(b.nodes), nodeWeight+len(e.Name)
	if e.IsConst() {
		e.Weight = e.Value.Size()
	}
	for _, arg := range e.Args {
		e.Depth = max(e.Depth, arg.Depth+1)
		e.Weight += arg.Weight
		e.Aggregated = e.Aggregated || arg.Aggregated
		e.ByBytes = e.ByBytes || e.Type == tAny && arg.ByBytes
		e.Temporal = e.Temporal || e.Type == tAny && arg.Temporal
	}
	if b.floating {
		legacy.NoteRounding(&e, b.beforeDecimal)
	}
	e.Temporal = e.Temporal || e.Type == tTime || e.Type == tInterval
	if e.Depth > maxDepth {
		b.Fail("an expression is nested too deeply")
	}
	if e.Weight > MaxWeight {
		b.Fail("an expression is too large")
	}
	if b.nodes == nil {
		b.nodes = make(map[string]*sql.Expr, 32)
	}
	made := e
	b.nodes[string(key)] = &made
	return &made
}

func (b *builder) constant(v value.Value) *sql.Expr {
	return b.intern(sql.Expr{Op: sql.OpConst, Type: v.Type(), Value: v})
}

func (b *builder) null(t value.Type) *sql.Expr { return b.intern(sql.Expr{Op: sql.OpConst, Type: t}) }

func (b *builder) Field(name string) *sql.Expr {
	e := sql.Expr{Op: sql.OpSlot, Name: name}
	if name == sql.TimeField {
		e.Type = tTime
	}
	e.ByBytes = len(b.options) > 0 && b.options.Has(sql.BytesOption(name))
	return b.intern(e)
}

// Usable refuses a constant that is only good for comparing.
func (b *builder) Usable(e *sql.Expr) *sql.Expr {
	if e.Clamped {
		b.Fail("a time is out of range: only the years 1678 to 2261 can be computed with")
	}
	return e
}

// operator makes an operator's node, or the constant that it comes to.
func (b *builder) operator(e sql.Expr) *sql.Expr {
	constant := !slices.ContainsFunc(e.Args, func(arg *sql.Expr) bool { return !arg.IsConst() })
	b.noteZoneOf(&e)
	e.Declared, e.Legacy.Floating, e.Legacy.OnlyUint64 = b.inferDeclared(&e), b.floating, b.textual
	if e.Op >= sql.OpAdd && e.Op <= sql.OpDiv && e.Declared.Kind == sql.Float && !b.beforeDecimal {
		e.Name = sql.InDoubles
	}
	strict := e.Op >= sql.OpNot && (e.Fn == nil || !e.Fn.AcceptsNull)
	if strict && slices.ContainsFunc(e.Args, (*sql.Expr).IsNull) {
		return b.folded(&e, value.Null)
	}
	comparing := e.Op == sql.OpIn || e.Op >= sql.OpEq && e.Op <= sql.OpGe
	e.Args = slices.Clone(e.Args)
	for i, arg := range e.Args {
		if !comparing || i > 0 && e.Args[0].Clamped {
			b.Usable(arg)
		}
		e.Args[i] = b.Typed(arg)
		if b.floating && !constant && arg.Value.Kind() == value.KindBig {
			e.Args[i] = b.constant(value.Float(arg.Value.Float()))
		}
	}
	if e.Op == sql.OpIn {
		e.InSet = newValueSet(e.Args[1:])
	}
	if constant {
		// What would warn is left to run, so that the answer carries the warning.
		var w sql.Warnings
		trial := e
		trial.Aggregated, trial.Warn = true, 1
		v := b.meter.Eval(&trial, nil, &w)
		b.Work(0)
		if w&sql.TooLarge != 0 {
			b.Fail("a constant string is too large for what is done to it")
		}
		if w&^sql.RoundedDecimal == 0 {
			if choosesByContent(&e) {
				return b.ofField(b.folded(&e, v))
			}
			return b.folded(&e, v)
		}
	}
	return b.intern(e)
}

// folded makes the constant v that e has come to.
func (b *builder) folded(e *sql.Expr, v value.Value) *sql.Expr {
	made := b.null(e.Type)
	if !v.IsNull() {
		b.typedByValue = b.typedByValue || e.Type == tAny
		made = b.intern(sql.Expr{Op: sql.OpConst, Type: v.Type(), Value: v, Dotted: givesDotted(e)})
	}
	if e.Declared.Kind == sql.Undeclared {
		return made
	}
	return b.declare(made, e.Declared)
}

// Coerce checks that e can be of type want, and reads a quoted literal as one.
func (b *builder) Coerce(e *sql.Expr, want value.Type, context string) *sql.Expr {
	if want == tTime {
		e = b.asTime(e)
	}
	if want != tAny {
		b.expectTypes(e, sql.TypesOf(want))
	}
	switch {
	case want == tAny || e.Type == want || e.Type == tAny:
		return e
	case isText(e):
		return b.parseLiteral(e.Value.Str(), want)
	}
	b.Fail("%s needs a value of type %s, but %s is of type %s", context, want, sql.Abbreviate(e.String()), e.Type)
	return nil
}

func (b *builder) parseLiteral(text string, want value.Type) *sql.Expr {
	if want == tTime {
		text = b.isoTime(text)
	}
	if want == tNumber && !b.floating {
		if e := b.numberLiteral(text); e != nil {
			return e
		}
		b.Fail("%s is not a valid number", sql.Abbreviate(sql.Literal(value.String(text))))
	}
	v := b.definition("to_"+want.String(), functions.Casts[want]).Eval(value.String(text), value.Null, value.Null)
	if want == tNumber && !b.earlier {
		v = legacy.ExactlyWhole(text, v)
	}
	if v.IsNull() {
		if t, ok := sql.ParseTime(text); ok && want == tTime {
			return b.clampedTime(t.After(sql.Latest))
		}
		local, zoneName, namesZone := sql.CutZone(text)
		if namesZone && want == tTime {
			return b.inZone(b.constant(value.String(zoneName)), b.asWallClock(b.constant(value.String(local)), sql.Timestamp))
		}
		b.Fail("%s is not a valid %s", sql.Abbreviate(sql.Literal(value.String(text))), want)
	}
	if want == tTime && !sql.NamesInstant(text) {
		b.useZone("a time without an offset", nil)
	}
	return b.constant(v)
}

// Only returns e with values of any other type than want counted as NULL.
func (b *builder) Only(e *sql.Expr, want value.Type, context string) *sql.Expr {
	e = b.Coerce(e, want, context)
	switch {
	case e.Type == want:
		return e
	case want == tBool:
		return b.compare(sql.OpEq, e, b.constant(value.Bool(true)))
	}
	same := func(a, _, _ value.Value) value.Value { return a }
	return b.call("as_"+want.String(), &sql.Function{Params: takes(want), Result: want, Eval: same}, e)
}

func (b *builder) call(name string, f *sql.Function, args ...*sql.Expr) *sql.Expr {
	f = b.definition(name, f)
	missing := len(f.Params) - len(args)
	if missing < 0 || missing > len(f.Optional) {
		b.Fail("%s can't take %d arguments", name, len(args))
	}
	all := make([]*sql.Expr, len(f.Params))
	for i, want := range f.Params {
		if i < len(args) {
			all[i] = b.Coerce(args[i], want, name)
		} else {
			all[i] = b.constant(f.Optional[len(f.Optional)-len(f.Params)+i])
		}
	}
	if f.OverNumerics != nil && !b.floating && f.Declares(all).MayBeNumeric() {
		f = f.ForNumerics(all)
	}
	result := f.Result
	if result == tAny && !f.ResultVaries {
		result = commonType(all)
	}
	return b.operator(sql.Expr{Op: sql.OpCall, Name: name, Type: result, Args: all, Fn: f})
}

// commonType returns the type that all of exprs but NULLs have, or TypeAny.
func commonType(exprs []*sql.Expr) value.Type {
	common, first := tAny, true
	for _, e := range exprs {
		if e.IsNull() && e.Type == tAny {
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
func (b *builder) logic(op sql.Op, args ...*sql.Expr) *sql.Expr {
	neutral, decisive := value.Bool(op == sql.OpAnd), value.Bool(op == sql.OpOr)
	var kept []*sql.Expr
	for _, arg := range args {
		arg = b.Only(arg, tBool, sql.Symbols[op])
		if !arg.IsConst() || arg.Value != neutral {
			kept = append(kept, arg)
		}
	}
	switch {
	case slices.ContainsFunc(kept, func(e *sql.Expr) bool { return e.IsConst() && e.Value == decisive }):
		return b.constant(decisive)
	case len(kept) == 0:
		return b.constant(neutral)
	case len(kept) == 1:
		return kept[0]
	}
	return b.operator(sql.Expr{Op: op, Type: tBool, Args: kept})
}

func (b *builder) not(e *sql.Expr) *sql.Expr {
	return b.operator(sql.Expr{Op: sql.OpNot, Type: tBool, Args: []*sql.Expr{b.Only(e, tBool, "NOT")}})
}

func (b *builder) notIf(negate bool, e *sql.Expr) *sql.Expr {
	if negate {
		return b.not(e)
	}
	return e
}

func (b *builder) isNull(e *sql.Expr) *sql.Expr {
	return b.operator(sql.Expr{Op: sql.OpIsNull, Type: tBool, Args: []*sql.Expr{e}})
}

// comparable reads a quoted literal as the other side's type, and refuses two
// sides that could never compare.
func (b *builder) comparable(left, right *sql.Expr) (*sql.Expr, *sql.Expr) {
	left, right = b.besideField(left, right), b.besideField(right, left)
	left, right = b.literalBeside(left, right), b.literalBeside(right, left)
	left, right = b.besideUUID(left, right), b.besideUUID(right, left)
	b.expectComparable(left, right)
	b.expectComparable(right, left)
	if left.Type == tTime || right.Type == tTime {
		left, right = b.asTime(left), b.asTime(right)
	}
	isPlain := func(e *sql.Expr) bool { return !b.original && (e.Type == tNumber || e.Type == tBool) }
	switch {
	case left.Type == right.Type || left.Type == tAny || right.Type == tAny:
	case isPlain(left) && right.Quoted, isPlain(right) && left.Quoted:
		// One that does not read as that type stays a string, so that the comparison is NULL and warns.
		left, right = b.beside(left, right.Type), b.beside(right, left.Type)
	case isText(right) && !isPlain(left):
		right = b.parseLiteral(right.Value.Str(), left.Type)
	case isText(left) && !isPlain(right):
		left = b.parseLiteral(left.Value.Str(), right.Type)
	default:
		b.Fail("can't compare %s, of type %s, with %s, of type %s",
			sql.Abbreviate(left.String()), left.Type, sql.Abbreviate(right.String()), right.Type)
	}
	return left, right
}

// mirrored gives the comparison with its sides swapped, and negated its opposite.
var (
	mirrored = [...]sql.Op{sql.OpEq: sql.OpEq, sql.OpNe: sql.OpNe, sql.OpLt: sql.OpGt, sql.OpLe: sql.OpGe, sql.OpGt: sql.OpLt, sql.OpGe: sql.OpLe}
	negated  = [...]sql.Op{sql.OpEq: sql.OpNe, sql.OpNe: sql.OpEq, sql.OpLt: sql.OpGe, sql.OpLe: sql.OpGt, sql.OpGt: sql.OpLe, sql.OpGe: sql.OpLt}
)

func (b *builder) compare(op sql.Op, left, right *sql.Expr) *sql.Expr {
	if op == sql.OpEq || op == sql.OpNe {
		b.refuseQuotients(left)
		b.refuseQuotients(right)
	} else if b.inDelete && b.comparedQuotient == nil {
		b.comparedQuotient = cmp.Or(b.quotientIn(left), b.quotientIn(right))
	}
	return b.compareAsWritten(op, left, right)
}

// compareAsWritten is compare for a test whose sides may be any quotients, as in a / nullif(b / 1000, 0).
func (b *builder) compareAsWritten(op sql.Op, left, right *sql.Expr) *sql.Expr {
	if op != sql.OpEq && op != sql.OpNe {
		b.refuseOrderOfDigits(left, right)
		b.refuseOrderOfDigits(right, left)
		if order := b.timeOrder(left, right); order != nil {
			left, right = order, b.constant(value.Int(0))
		} else if order := b.timeOrder(right, left); order != nil {
			left, right = b.constant(value.Int(0)), order
		} else if order := b.contentOrder(left, right); order != nil {
			left, right = order, b.constant(value.Int(0))
		}
	} else {
		left, right = b.timesForEquality(left, right)
	}
	left, right = b.notOfField(left), b.notOfField(right)
	order := b.structuredOrder(left, right)
	if order != nil {
		left, right = order, b.constant(value.Int(0))
	}
	left, right = b.comparable(left, right)
	if left.IsConst() && !right.IsConst() || left.Clamped {
		op, left, right = mirrored[op], right, left
	}
	left, right = b.asShown(op, left, right)
	left, right = b.beforeComparing(left, right), b.beforeComparing(right, left)
	left = b.besideArrayLiteral(op, left, right)
	return b.comparison(sql.Expr{Op: op, Type: tBool, Args: []*sql.Expr{left, right}})
}

// NotDistinct makes IS NOT DISTINCT FROM.
func (b *builder) notDistinct(left, right *sql.Expr) *sql.Expr {
	b.refuseQuotients(left)
	b.refuseQuotients(right)
	if left.IsNull() || right.IsNull() {
		left, right = b.orObject(left), b.orObject(right)
	}
	both := b.structuredAlike([]*sql.Expr{left, right})
	if order := b.structuredOrder(both[0], both[1]); order != nil {
		bothNull := b.logic(sql.OpAnd, b.isNull(both[0]), b.isNull(both[1]))
		return b.coalesce(b.compare(sql.OpEq, order, b.constant(value.Int(0))), bothNull)
	}
	left, right = b.comparable(b.timesForEquality(both[0], both[1]))
	if left.Quoted {
		left, right = right, left
	}
	left, _ = b.asShown(sql.OpEq, left, right)
	right, _ = b.asShown(sql.OpEq, right, left)
	if !b.earlier {
		left, right = b.beforeComparing(left, right), b.beforeComparing(right, left)
	}
	left = b.besideArrayLiteral(sql.OpEq, left, right)
	return b.comparison(sql.Expr{Op: sql.OpCall, Name: "not_distinct", Type: tBool, Args: []*sql.Expr{left, right}, Fn: sql.NotDistinct})
}

func (b *builder) in(e *sql.Expr, list []*sql.Expr) *sql.Expr {
	// PostgreSQL gives a list of constants one type.
	isFloat := slices.ContainsFunc(list, func(item *sql.Expr) bool { return item.IsConst() && item.Declared.Kind == sql.Float })
	if isFloat && e.Declared.MayBeNumeric() && !b.floating {
		e = b.widened(e)
	}
	// There is a list for e itself, and one for each way in which its text is respelled.
	lists := [][]*sql.Expr{{e}}
	hasEmptyArray := slices.ContainsFunc(list, func(item *sql.Expr) bool { return item.Quoted && item.Value.Str() == "[]" })
	var alternatives []*sql.Expr
	var left *sql.Expr
	for at, item := range list {
		right := item
		// A long list of uuids or times casts e once.
		if at == 0 || !isUUID(item) && item.Type != tTime || item.Type != list[at-1].Type || item.Declared != list[at-1].Declared || e.Type != tAny {
			left, right = b.comparable(b.timesForEquality(e, item))
		}
		i := slices.IndexFunc(lists, func(args []*sql.Expr) bool { return args[0] == left })
		if i < 0 && (isUUID(left) || left.Fn == functions.InstantText || left.IsCall("as_time") && !b.inDelete) {
			i, lists = len(lists), append(lists, []*sql.Expr{left})
		}
		isRounded := (isFloat || e.Declared.IsFloat()) && right.IsConst() && sql.MayBeLong(right) && !b.beforeDecimal
		if isRounded {
			right = b.widened(right)
		}
		b.hasGaps = b.hasGaps || b.inDelete && spellsArray(item)
		isCovered := hasEmptyArray && item.Value.Str() == "{}" // The test for '[]' finds what this would miss.
		needsOwnTest := isRounded || e.IsStructured() || item.IsStructured() || !b.omitsCaveats() && spellsArray(item) && !isCovered
		if i >= 0 && right.IsConst() && len(list) > 1 && !needsOwnTest {
			lists[i] = append(lists[i], right)
		} else {
			alternatives = append(alternatives, b.compare(sql.OpEq, left, right))
		}
	}
	for _, args := range lists {
		if len(args) > 1 {
			b.refuseQuotients(e)
			alternatives = append(alternatives, b.inAsShown(args))
		}
	}
	return b.logic(sql.OpOr, alternatives...)
}

// arithmetic makes left op right.
func (b *builder) arithmetic(op sql.Op, left, right *sql.Expr) *sql.Expr {
	left, right = b.operand(op, left, right), b.operand(op, right, left)
	left, right = b.timeOperand(op, left, right), b.timeOperand(op, right, left)
	// A field that is not taken for a time can only be a number. A quoted literal
	// that is left counts as one too, so that the result is NULL and warns.
	typeOf := func(e *sql.Expr) value.Type {
		if e.Type == tAny && !e.Temporal && !e.IsNull() || e.Quoted {
			b.expectTypes(e, sql.TypesOf(tNumber))
			return tNumber
		}
		return e.Type
	}
	result := tAny
	if l, r := typeOf(left), typeOf(right); l == tNumber && r == tNumber {
		result = tNumber
	} else if l != tAny && r != tAny {
		result = sql.TemporalResult(op, l, r)
		if result == tAny {
			b.Fail("there is no operator %s %s %s for %s and %s; a cast may help",
				l, sql.Symbols[op], r, sql.Abbreviate(left.String()), sql.Abbreviate(right.String()))
		}
	}
	if left == b.nowSlot && right.IsConst() && sql.TemporalArithmetic(op, b.Now, right.Value).IsNull() {
		left = b.constantNow() // Only a constant can stand for a time that is out of range.
	}
	e := b.operator(sql.Expr{Op: op, Type: result, Args: []*sql.Expr{left, right}})
	if result == tTime && !e.IsConst() && left.IsConst() && right.IsConst() && left.Type == tTime {
		sign, _ := value.Compare(right.Value, value.Interval(0, 0))
		return b.clampedTime((sign > 0) == (op == sql.OpAdd)) // as in now() - interval '1000 years'
	}
	return e
}

// operand reads a quoted literal as the type that makes sense beside other.
func (b *builder) operand(op sql.Op, e, other *sql.Expr) *sql.Expr {
	if !isText(e) || !e.Quoted && !b.original {
		return e
	}
	text, additive := e.Value.Str(), op == sql.OpAdd || op == sql.OpSub
	_, isTime := sql.ParseTime(text)
	besideTemporal := other.Type == tTime || other.Type == tInterval
	// A string may hold a time, as in started_at + '1 hour'.
	besideString := !b.original && (other.Type == tAny || other.Type == tString) && sql.ParseNumber(text).IsNull()
	switch {
	case additive && isTime && (besideTemporal || besideString && (op == sql.OpSub || other.Quoted)):
		return b.parseLiteral(text, tTime)
	case additive && (besideTemporal || besideString && !sql.ParseInterval(text).IsNull()):
		return b.parseLiteral(text, tInterval)
	case b.original:
		return b.parseLiteral(text, tNumber)
	}
	return b.beside(e, tNumber)
}

// timeOperand takes e for a time if only a time makes sense beside other.
func (b *builder) timeOperand(op sql.Op, e, other *sql.Expr) *sql.Expr {
	additive := op == sql.OpAdd || op == sql.OpSub
	if !e.Temporal && (additive && other.Type == tInterval || op == sql.OpSub && other.Type == tTime) {
		return b.asTime(e)
	}
	return e
}

// alike reads the strings among alternative results as times, and the quoted
// literals as intervals, if another of them is one. Other types may be mixed freely.
func (b *builder) alike(results []*sql.Expr) []*sql.Expr {
	results = b.widenedAlike(b.besideArrayLiterals(b.structuredAlike(b.uuidsAlike(results))))
	i := slices.IndexFunc(results, func(e *sql.Expr) bool { return e.Type == tTime || e.Type == tInterval })
	if i < 0 {
		return results
	}
	want, model := results[i].Type, results[i]
	results = slices.Clone(results)
	for j, e := range results {
		e = b.literalBeside(e, model)
		results[j] = e
		if want == tTime {
			results[j] = b.asTime(e)
		}
		if isText(results[j]) {
			results[j] = b.parseLiteral(e.Value.Str(), want)
		}
	}
	return results
}

// choose makes a CASE. results has one more element than conditions, the ELSE.
func (b *builder) choose(conditions, results []*sql.Expr) *sql.Expr {
	results = b.alike(results)
	args := make([]*sql.Expr, 0, 2*len(results))
	for i, condition := range conditions {
		args = append(args, b.Only(condition, tBool, "WHEN"), results[i])
	}
	return b.operator(sql.Expr{Op: sql.OpCase, Type: commonType(results), Args: append(args, results[len(conditions)])})
}

func (b *builder) coalesce(args ...*sql.Expr) *sql.Expr {
	args = b.alike(args)
	return b.operator(sql.Expr{Op: sql.OpCoalesce, Type: commonType(args), Args: args})
}

func newValueSet(constants []*sql.Expr) *sql.ValueSet {
	s := &sql.ValueSet{Members: make(map[value.Value]struct{}, len(constants)), Doubles: map[float64]bool{}, Numerics: map[float64]bool{}}
	for _, c := range constants {
		s.Members[c.Value.Canonical()] = struct{}{}
		s.Types |= 1 << c.Value.Type()
		s.Forms = s.Forms.With(c.Value)
		if c.Value.IsDouble() {
			s.Doubles[c.Value.Float()] = true
		} else if c.Value.Kind() == value.KindNumeric {
			s.Numerics[c.Value.Float()] = true
		}
	}
	return s
}

// isText reports whether e is a constant string, be it a quoted literal or not.
func isText(e *sql.Expr) bool { return e.Op == sql.OpConst && e.Value.Kind() == value.KindString }

// stopped carries a meter's error out of a builder.
type stopped struct{ err error }

// Work charges the builder's meter, and ends the planning if that has stopped.
func (b *builder) Work(units int) {
	if !b.meter.Spend(units) {
		panic(stopped{b.meter.Err()})
	}
}

// reserve charges the builder's meter for memory.
func (b *builder) reserve(bytes int) {
	err := b.meter.Reserve(int64(bytes))
	if err != nil {
		panic(stopped{err})
	}
}

// WarnOfText adds a warning that holds whatever the events are.
func (b *builder) WarnOfText(sentence string) {
	if !slices.Contains(b.TextWarnings, sentence) {
		b.TextWarnings = append(b.TextWarnings, sentence)
	}
}

// Short names for signatures.
const tAny, tBool, tNumber, tString, tTime, tInterval = value.TypeAny, value.TypeBool, value.TypeNumber, value.TypeString, value.TypeTime, value.TypeInterval

func takes(types ...value.Type) []value.Type { return types }

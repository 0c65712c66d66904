package bind

import (
	"math"
	"slices"
	"strings"
	"unicode"

	"github.com/lanternwatch/shardlog/internal/base/numeric"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/formatting"
	"github.com/lanternwatch/shardlog/internal/sql/functions"
)

// floatingArithmetic returns nil where the plain operator will do.
func (b *builder) floatingArithmetic(op sql.Op, left, right *sql.Expr) *sql.Expr {
	switch l, r := left.DeclaredType(), right.DeclaredType(); {
	case op == sql.OpMod && l.Kind == sql.Undeclared && sql.MayBeNumber(left) && r.Kind == sql.Numeric && r.Scale != 0 && !b.beforeDecimal:
		return b.call("field_modulo", functions.FieldModulo, left, b.unlessZero(right))
	case !l.IsDecimal() || !r.IsDecimal() || l.Scale == 0 && r.Scale == 0, op == sql.OpDiv && left.IsCall("extract_epoch"):
		return nil
	case op == sql.OpDiv || op == sql.OpMod:
		right = b.unlessZero(right)
	}
	return b.call(sql.DecimalNames[op], sql.DecimalOperators[op], left, right)
}

var roundToEven = functions.ToWhole(math.RoundToEven, numeric.Nearest)

// floatingRound is round(x), which went by how x is written.
func (b *builder) floatingRound(x *sql.Expr) *sql.Expr {
	rounded, kind := b.call("round", nil, x), x.DeclaredType().Kind
	switch {
	case kind == sql.NumericOrFloat && !b.earlier:
		rounded = b.choose([]*sql.Expr{b.readsFractions(x)}, []*sql.Expr{b.call("round_even", roundToEven, x), rounded})
	case kind != sql.NumericOrFloat && kind != sql.Numeric && !b.original:
		return b.call("round_even", roundToEven, x)
	}
	return b.declare(rounded, b.declaredOfWhole(x))
}

// floatingToChar is numberToChar.
func (b *builder) floatingToChar(e, template *sql.Expr, compiled *formatting.Number) *sql.Expr {
	if e.Declared.Kind == sql.NumericOrFloat && !b.earlier {
		return b.choose([]*sql.Expr{b.readsFractions(e)}, []*sql.Expr{
			b.floatingToChar(b.DeclareAs(e, sql.Float), template, compiled), b.floatingToChar(b.declare(e, sql.NumericType(sql.ScaleUnknown)), template, compiled)})
	}
	name, write, places := "float_to_char", functions.FloatToPlaces, compiled.Places()
	if e.DeclaredType().MayBeNumeric() {
		name, write = "numeric_to_char", functions.DecimalToPlaces
	}
	eval := func(v, _, _ value.Value) value.Value { return value.String(compiled.Format(write(v, places))) }
	return b.call(name, &sql.Function{Params: takes(tNumber, tString), Result: tString, Eval: eval, Check: functions.CheckWrittenDigits(places)}, e, template)
}

// readsFractions returns a condition that is true if e was computed from a field's value that is not whole.
func (b *builder) readsFractions(e *sql.Expr) *sql.Expr {
	b.Work(nodeWeight)
	switch kind := e.DeclaredType().Kind; {
	case e.IsConst() || !sql.MayBeNumber(e) || kind == sql.Integer || kind == sql.Numeric:
		return b.constant(value.Bool(false))
	case kind != sql.NumericOrFloat:
		return b.call("is_fraction", functions.IsFraction, e)
	}
	ofArgs := sql.Map(e.Args, b.readsFractions)
	return b.logic(sql.OpOr, ofArgs...)
}

// definition returns what the function of this name is in the builder's dialect,
// given what it is in the current one.
func (b *builder) definition(name string, current *sql.Function) *sql.Function {
	if earlier := functions.OriginalDialect[name]; b.original && earlier != nil {
		return earlier
	}
	if earlier := functions.ExactDialect[name]; b.earlier && earlier != nil {
		return earlier
	}
	if earlier := functions.FloatingDialect[name]; b.floating && earlier != nil {
		return earlier
	}
	if earlier := functions.TextualDialect[current]; b.textual && earlier != nil {
		return earlier
	}
	if b.inExactDelete() && current == functions.Concatenate {
		return functions.ExactConcatenate
	}
	return current
}

// inExactDelete reports whether the expression being built may never give up on a value.
func (b *builder) inExactDelete() bool { return b.inDelete && !b.original }

// refuseInDelete fails if a delete's condition is being built. what names
// something whose result could change after the delete was accepted.
func (b *builder) refuseInDelete(what string) {
	if b.inDelete {
		b.Fail("%s is not allowed in a delete, which must match the same events whenever it is applied", what)
	}
}

// keptDigits is what keepDigits knows of an expression.
type keptDigits struct {
	expr *sql.Expr
	// inexact says that its value may have more digits than a value.Value holds.
	inexact bool
}

// keepDigits rewrites a delete's condition so that no rounded number decides it.
func (b *builder) keepDigits(e *sql.Expr, done map[*sql.Expr]keptDigits) keptDigits {
	if known, ok := done[e]; ok {
		return known
	}
	made := *e
	made.Args = slices.Clone(e.Args)
	kept := keptDigits{expr: e}
	takesInexact := false
	for i, arg := range e.Args {
		of := b.keepDigits(arg, done)
		if of.expr != arg {
			made.Args[i], kept.expr = of.expr, &made
		}
		takesInexact = takesInexact || of.inexact
	}
	if takesInexact && decidesOnDigits(e) {
		made.Legacy.Decides, kept.expr = true, &made
	}
	// PostgreSQL itself rounds the arguments of these to double precision.
	takesDoubles := e.Declared.IsFloat() || e.Temporal
	switch {
	case e.IsCall("to_integer") || !sql.MayBeNumber(e) || takesDoubles:
		if takesInexact && e.Op != sql.OpIsNull {
			kept.expr = &sql.Expr{Op: sql.OpCall, Name: "with_all_digits", Type: e.Type, Declared: e.Declared, Args: []*sql.Expr{kept.expr}, Fn: sql.WithAllDigits}
		}
	case takesInexact || functions.MayRound(e):
		kept.inexact = true
	}
	done[e] = kept
	return kept
}

// decidesOnDigits reports whether e compares or cuts a number that may have been rounded.
func decidesOnDigits(e *sql.Expr) bool {
	compares := e.Op >= sql.OpEq && e.Op <= sql.OpGe || e.Op == sql.OpIn || e.Op == sql.OpByType || e.IsCall("not_distinct")
	return (compares || e.CutsDigits() && !e.Declared.IsFloat()) && (e.Args[0].Legacy.Rounds || len(e.Args) > 1 && e.Args[1].Legacy.Rounds) ||
		compares && slices.ContainsFunc(e.Args, (*sql.Expr).WidensRounded)
}

// noteRounding fills in e's legacyNotes, but for what keepDigits adds.
func (b *builder) noteRounding(e *sql.Expr) {
	notes, steps := &e.Legacy, 0
	for _, arg := range e.Args {
		steps += int(arg.Legacy.Steps)
		notes.Rounds = notes.Rounds || sql.MayBeNumber(e) && arg.Legacy.Rounds
		notes.Fractional = notes.Fractional || arg.Legacy.Fractional
	}
	if len(e.Args) > 0 {
		notes.Steps = uint16(min(steps, sql.MaxCheckedSteps) + 1)
	}
	roundsHere := e.Type == tNumber && (e.Op >= sql.OpAdd && e.Op <= sql.OpDiv || e.Fn != nil && e.Fn.Check != nil)
	notes.Rounds = (notes.Rounds || roundsHere) && e.Declared.Kind != sql.Float || functions.IsRemainderOfFractions(e) && !b.beforeDecimal
	notes.Floating, notes.Fractional = true, notes.Fractional || functions.MayRound(e)
}

// originalToChar formats a time. It refuses letters that it has no code for, which
// PostgreSQL might give a meaning.
func (b *builder) originalToChar(t, format *sql.Expr) *sql.Expr {
	type fragment struct{ text, layout string }
	var fragments []fragment
	for rest := format.Value.Str(); rest != ""; {
		i := slices.IndexFunc(functions.OriginalTimeCodes, func(code [2]string) bool { return strings.HasPrefix(rest, code[0]) })
		var next fragment
		switch {
		case i >= 0 && !strings.HasPrefix(rest, "SSSS"):
			next.layout, rest = functions.OriginalTimeCodes[i][1], rest[len(functions.OriginalTimeCodes[i][0]):]
		case rest[0] == '"':
			next.text, rest, _ = strings.Cut(rest[1:], `"`)
		case rest[0] < unicode.MaxASCII && unicode.IsLetter(rune(rest[0])):
			b.Fail("to_char does not support the code at %q; put plain text in double quotes", sql.Abbreviate(rest))
		default:
			next.text, rest = rest[:1], rest[1:]
		}
		fragments = append(fragments, next)
	}
	eval := func(t, _, _ value.Value) value.Value {
		var out strings.Builder
		for _, p := range fragments {
			out.WriteString(p.text)
			out.WriteString(strings.TrimPrefix(sql.GoTime(t).Format(p.layout), "."))
		}
		return value.String(out.String())
	}
	return b.call("to_char", &sql.Function{Params: takes(tTime, tString), Result: tString, Eval: eval}, t, format)
}

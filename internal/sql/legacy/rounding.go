package legacy

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// keptDigits is what keepDigits knows of an expression.
type keptDigits struct {
	expr *sql.Expr
	// inexact says that its value may have more digits than a value.Value holds.
	inexact bool
}

// KeepDigits rewrites a delete's condition so that no rounded number decides it.
func KeepDigits(e *sql.Expr) *sql.Expr { return keepDigits(e, map[*sql.Expr]keptDigits{}).expr }

func keepDigits(e *sql.Expr, done map[*sql.Expr]keptDigits) keptDigits {
	if known, ok := done[e]; ok {
		return known
	}
	made := *e
	made.Args = slices.Clone(e.Args)
	kept := keptDigits{expr: e}
	takesInexact := false
	for i, arg := range e.Args {
		of := keepDigits(arg, done)
		if of.expr != arg {
			made.Args[i], kept.expr = of.expr, &made
		}
		takesInexact = takesInexact || of.inexact
	}
	if takesInexact && decidesOnDigits(e) {
		made.Legacy.CheckDecision, kept.expr = checkDecision, &made
	}
	// PostgreSQL itself rounds the arguments of these to double precision.
	takesDoubles := e.Declared.IsFloat() || e.Temporal
	switch {
	case e.IsCall("to_integer") || !sql.MayBeNumber(e) || takesDoubles:
		if takesInexact && e.Op != sql.OpIsNull {
			kept.expr = &sql.Expr{Op: sql.OpCall, Name: "with_all_digits", Type: e.Type, Declared: e.Declared, Args: []*sql.Expr{kept.expr}, Fn: withAllDigits}
		}
	case takesInexact || mayRound(e):
		kept.inexact = true
	}
	done[e] = kept
	return kept
}

// decidesOnDigits reports whether e compares or cuts a number that may have been rounded.
func decidesOnDigits(e *sql.Expr) bool {
	compares := e.Op >= sql.OpEq && e.Op <= sql.OpGe || e.Op == sql.OpIn || e.Op == sql.OpByType || e.IsCall("not_distinct")
	return (compares || cutsDigits(e) && !e.Declared.IsFloat()) && (e.Args[0].Legacy.Rounds || len(e.Args) > 1 && e.Args[1].Legacy.Rounds) ||
		compares && slices.ContainsFunc(e.Args, widensRounded)
}

// NoteRounding fills in e.Legacy, but for what KeepDigits adds. beforeDecimal says that e's dialect is before DialectDecimal.
func NoteRounding(e *sql.Expr, beforeDecimal bool) {
	notes, steps := &e.Legacy, 0
	for _, arg := range e.Args {
		steps += int(arg.Legacy.Steps)
		notes.Rounds = notes.Rounds || sql.MayBeNumber(e) && arg.Legacy.Rounds
		notes.Fractional = notes.Fractional || arg.Legacy.Fractional
	}
	if len(e.Args) > 0 {
		notes.Steps = uint16(min(steps, maxCheckedSteps) + 1)
	}
	roundsHere := e.Type == tNumber && (e.Op >= sql.OpAdd && e.Op <= sql.OpDiv || e.Fn != nil && e.Fn.Check != nil)
	notes.Rounds = (notes.Rounds || roundsHere) && e.Declared.Kind != sql.Float || isRemainderOfFractions(e) && !beforeDecimal
	notes.Floating, notes.Fractional = true, notes.Fractional || mayRound(e)
}

// mayRound reports whether e's own operator is one that PostgreSQL may do in numeric.
func mayRound(e *sql.Expr) bool {
	isFraction := func(arg *sql.Expr) bool {
		return arg.Value.Kind() == value.KindFloat || arg.DeclaredType().Kind == sql.Numeric
	}
	return e.Fn != nil && e.Fn.Check != nil && e.Type != tBool || e.Legacy.Rounds && (e.Op == sql.OpDiv || isRemainderOfFractions(e) || slices.ContainsFunc(e.Args, isFraction))
}

// isRemainderOfFractions reports whether e is computed in float64, where PostgreSQL's % would take numerics.
func isRemainderOfFractions(e *sql.Expr) bool {
	return e.Op == sql.OpMod && e.Declared.Kind == sql.NumericOrFloat
}

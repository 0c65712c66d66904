package sql

import (
	"github.com/lanternwatch/shardlog/internal/base/value"
)

// Shippers often send numbers as strings, such as "503". That is not the number 503, so a
// comparison with one skips it, and a ranking puts it by its characters. A query warns of
// that. Nobody reads a rule's warnings, so a rule has no answer then.

const numberAsTextWarning = `numbers written as text, such as "503", were skipped or compared as text: ` +
	"cast the field, as in status::numeric, or quote the number, as in status = '503'. If text is meant, cast the field to text"

// WrongType returns the warnings for a value that the aggregate skips.
func (a *Agg) WrongType(v value.Value) Warnings {
	return a.Warn | numberAsText.When(isNumberText(v))
}

// RankWarning returns the warnings for a value that the aggregate takes.
func (a *Agg) RankWarning(v value.Value) Warnings {
	ranks := a.Func == AggMin || a.Func == AggMax || a.Func == AggPercentileDisc
	return (a.Warn | numberAsText).When(ranks && a.Arg.Type == tAny && isNumberText(v))
}

// ChosenNumbers is the range of the numbers in the first sort key, over the rows that LIMIT and OFFSET have chosen.
type ChosenNumbers struct {
	least, greatest value.Value
	hasText         bool
}

// Add takes the value that a row of the answer has in the plan's CutKey.
func (c *ChosenNumbers) Add(v value.Value) {
	number := numberIn(v)
	if !number.IsNumber() {
		return
	}
	c.hasText = c.hasText || !v.IsNumber()
	if c.least.IsNull() || value.Order(number, numberIn(c.least)) < 0 {
		c.least = v
	}
	if c.greatest.IsNull() || value.Order(number, numberIn(c.greatest)) > 0 {
		c.greatest = v
	}
}

// Against returns the warning for a row that has v in the first sort key, if as numbers it would pass a chosen row.
func (c *ChosenNumbers) Against(v value.Value) Warnings {
	return OrderWarning(v, c.least) | OrderWarning(v, c.greatest)
}

// CutWarning returns the warning for an answer of so many rows, if rows may have been left out for their order as text.
// Where those are still at hand, Against tells whether any was.
func (p *Plan) CutWarning(chosen *ChosenNumbers, rows int) Warnings {
	return numberAsText.When(chosen.hasText && (p.Offset > 0 || int64(rows) == p.Limit))
}

// OrderWarning returns the warning for two values that have been ranked, if as numbers they would rank otherwise.
func OrderWarning(a, b value.Value) Warnings {
	x, y := numberIn(a), numberIn(b)
	return numberAsText.When(x.IsNumber() && y.IsNumber() && value.Order(x, y)*value.Order(a, b) < 0)
}

func numberIn(v value.Value) value.Value {
	if isNumberText(v) {
		return ParseNumber(v.Str())
	}
	return v
}

// NumberForms says whether some values have had numbers among them, and numbers as text.
type NumberForms struct{ number, text bool }

// With returns the forms of those values and of v.
func (f NumberForms) With(v value.Value) NumberForms {
	return NumberForms{f.number || v.IsNumber(), f.text || isNumberText(v)}
}

// Against returns the warning for matching those values with others.
func (f NumberForms) Against(other NumberForms) Warnings {
	return numberAsText.When(f.number && other.text || f.text && other.number)
}

// mismatch returns the warnings for two values that e can't compare or compute with.
func (e *Expr) mismatch(a, b value.Value) Warnings {
	wantsNumbers := a.IsNumber() || b.IsNumber() || e.Type == tNumber
	return e.Warn | numberAsText.When(!e.Lenient && wantsNumbers && (isNumberText(a) || isNumberText(b)))
}

// wrongArguments returns the warnings for a call that has an argument of the wrong type.
func (e *Expr) wrongArguments(args [3]value.Value) Warnings {
	w := e.Warn
	for i, want := range e.Fn.Params {
		w |= numberAsText.When(!e.Lenient && want == tNumber && isNumberText(args[i]))
	}
	return w
}

// numbersCompareOtherwise reports whether two strings, which nobody cast to text, hold numbers that would give the opposite result.
func (e *Expr) numbersCompareOtherwise(a, b value.Value, holds bool) bool {
	if e.Args[0].Type != tAny || !isNumberText(b) || !isNumberText(a) {
		return false
	}
	order, ok := value.Compare(ParseNumber(a.Str()), ParseNumber(b.Str()))
	return ok && e.Op.Holds(order) != holds
}

// isNumberText reports whether v is a string of digits, with any sign, fraction and exponent.
func isNumberText(v value.Value) bool {
	if v.Kind() != value.KindString {
		return false
	}
	rest := v.Str()
	skip := func(a, b byte) bool {
		found := rest != "" && (rest[0] == a || rest[0] == b)
		if found {
			rest = rest[1:]
		}
		return found
	}
	digits := func() (found bool) {
		for ; rest != "" && rest[0]-'0' <= 9; rest = rest[1:] {
			found = true
		}
		return found
	}
	skip('-', '+')
	if !digits() || skip('.', '.') && !digits() {
		return false
	}
	if skip('e', 'E') {
		skip('-', '+')
		return len(rest) <= 3 && digits() && rest == "" // With a longer exponent it is an id in hexadecimal.
	}
	return rest == ""
}

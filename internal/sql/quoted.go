package sql

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

var jsonNumber = regexp.MustCompile(`^-?(0|[1-9][0-9]*)(\.[0-9]+)?([eE][+-]?[0-9]+)?$`)

// readAs returns what a quoted literal is beside a value of type t, which is
// boolean or number. It is NULL if the literal does not read as that type.
func readAs(text string, t value.Type) value.Value {
	switch {
	case t == tNumber && len(text) <= maxLiteralBytes && jsonNumber.MatchString(text):
		return parseNumber(text)
	case t == tBool && len(text) <= len("false"):
		switch strings.ToLower(text) {
		case "t", "true":
			return value.Bool(true)
		case "f", "false":
			return value.Bool(false)
		}
	}
	return value.Null
}

// readableTypes returns e's type, and for a quoted literal every other that it reads as.
func readableTypes(e *Expr) TypeSet {
	types := TypesOf(e.Type)
	for _, t := range [...]value.Type{tBool, tNumber} {
		if e.quoted && !readAs(e.Value.Str(), t).IsNull() {
			types |= TypesOf(t)
		}
	}
	return types
}

// quoted makes a quoted literal, which has no type until it meets a value.
func (b *builder) quoted(text string) *Expr {
	return b.intern(Expr{Op: OpConst, Type: tString, Value: value.String(text), quoted: !b.original})
}

// typed returns e, or if that is a quoted literal, the constant that is only its string.
func (b *builder) typed(e *Expr) *Expr {
	if e.quoted {
		return b.constant(e.Value)
	}
	return e
}

// beside returns the constant that e is beside a value of type t. Anything but a
// quoted literal that reads as t is returned as it is.
func (b *builder) beside(e *Expr, t value.Type) *Expr {
	if !e.quoted {
		return e
	}
	if v := readAs(e.Value.Str(), t); !v.IsNull() {
		if t == tNumber && !b.floating {
			return cmp.Or(b.numberLiteral(e.Value.Str()), e)
		}
		if !b.earlier {
			v = exactlyWhole(e.Value.Str(), v)
		}
		return b.constant(v)
	}
	return e
}

// isAmbiguous reports whether e is a quoted literal that reads as more than a string.
func (e *Expr) isAmbiguous() bool { return e.quoted && readableTypes(e) != TypesOf(tString) }

// readings holds what an OpByType comes to for an operand of each type. Only the
// operator and the constants of a reading are used, never its Args[0].
type readings [tInterval + 1]*Expr

// comparison makes a node that compares its first argument with the others. If
// those are quoted literals whose types must wait for the event, it is an OpByType.
func (b *builder) comparison(e Expr) *Expr {
	operand := e.Args[0]
	if operand.Type != tAny || operand.isConst() || !slices.ContainsFunc(e.Args[1:], (*Expr).isAmbiguous) {
		return b.operator(e)
	}
	readingFor := func(t value.Type) *Expr {
		reading := e
		reading.Args = []*Expr{operand}
		for _, literal := range e.Args[1:] {
			reading.Args = append(reading.Args, b.readingOf(literal, t, operand))
		}
		own := *b.operator(reading)
		own.Warn = 1 // Any bit will do: compareByType raises its own in its place.
		return &own
	}
	var all readings
	asString := readingFor(tString)
	for t := range all {
		all[t] = asString
	}
	all[tBool], all[tNumber] = readingFor(tBool), readingFor(tNumber)
	name := "IS NOT DISTINCT FROM"
	if e.Op != OpCall {
		name = symbols[e.Op]
	}
	return b.intern(Expr{Op: OpByType, Name: name, Type: tBool, Args: e.Args, readings: &all})
}

// readingOf is beside for a literal that is compared with operand.
func (b *builder) readingOf(literal *Expr, t value.Type, operand *Expr) *Expr {
	read := b.beside(literal, t)
	if stored := b.besideField(read, operand); !stored.quoted {
		return stored
	}
	return read
}

// For returns the plain comparison that e, an OpByType, is wherever its operand
// has type t or is NULL. It reads the same slots and raises the same warning.
func (e *Expr) For(t value.Type) *Expr {
	reading := *e.readings[t]
	reading.Args = append([]*Expr{e.Args[0]}, reading.Args[1:]...)
	reading.Slots, reading.Warn = e.Slots, e.Warn
	return &reading
}

// compareByType computes an OpByType, given its operand's value.
func (e *Expr) compareByType(operand value.Value, w *Warnings) value.Value {
	var raised Warnings
	var result value.Value
	if reading := e.readings[operand.Type()]; reading.Op == OpIn {
		result = reading.in(operand, &raised)
	} else {
		result = reading.apply(operand, reading.Args[1].Value, value.Null, &raised, nil)
	}
	*w |= e.Warn.when(raised&^numberAsText != 0) | raised&numberAsText
	return result
}

// branches translates the alternative results of a CASE or a coalesce. A quoted
// literal among them is a string, unless all the others are known to be of
// one other type, which in earlier dialects only literals and casts were. A nil node is a NULL.
func (t *translator) branches(nodes []*pg.Node) []*Expr {
	results := make([]*Expr, len(nodes))
	var others []*Expr
	declared := true
	for i, node := range nodes {
		results[i] = t.null(tAny)
		if node != nil {
			results[i] = t.expr(node)
		}
		if !results[i].quoted {
			others = append(others, results[i])
			declared = declared && (results[i].isConst() || node.GetTypeCast() != nil)
		}
	}
	if !t.earlier {
		t.typeBranches(results)
	} else if declared {
		common := commonType(others)
		for i, result := range results {
			results[i] = t.beside(result, common)
		}
	}
	return results
}

// CastParams returns text with each parameter $n cast to types[n-1], unless that is "".
// Bind takes a parameter for a literal of its value, so this is how a protocol says that
// a string is only a string, a time a date, or a number a double precision.
func CastParams(text string, types []string) (string, error) {
	defer takeTurn(text)()
	scanned, err := scan(text)
	if err != nil {
		return "", err
	}
	var out strings.Builder
	done := 0
	for i, token := range scanned.Tokens {
		if token.Token != pg.Token_PARAM {
			continue
		}
		param := text[token.Start:token.End]
		if n, err := strconv.Atoi(param[1:]); err == nil && n >= 1 && n <= len(types) && types[n-1] != "" {
			if strings.HasSuffix(types[n-1], "[]") && isQuantified(scanned.Tokens, i) {
				continue // Its elements keep their types there, and a cast of each would bound a list at some 10,000.
			}
			out.WriteString(text[done:token.Start] + "(" + param + "::" + types[n-1] + ")")
			done = int(token.End)
		}
	}
	return out.String() + text[done:], nil
}

// isQuantified reports whether token i, with any cast of its own, is the array of ANY (...) or ALL (...).
func isQuantified(tokens []*pg.ScanToken, i int) bool {
	return i >= 2 && i+1 < len(tokens) && tokens[i-1].Token == pg.Token_ASCII_40 &&
		slices.Contains([]pg.Token{pg.Token_ANY, pg.Token_SOME, pg.Token_ALL}, tokens[i-2].Token) &&
		(tokens[i+1].Token == pg.Token_ASCII_41 || tokens[i+1].Token == pg.Token_TYPECAST)
}

// ReadsAsOtherType reports whether a quoted literal with this text could be a
// number or a boolean.
func ReadsAsOtherType(text string) bool {
	return !readAs(text, tNumber).IsNull() || !readAs(text, tBool).IsNull()
}

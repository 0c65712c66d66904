package bind

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/functions"
	"github.com/lanternwatch/shardlog/internal/sql/legacy"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// quoted makes a quoted literal, which has no type until it meets a value.
func (b *builder) quoted(text string) *sql.Expr {
	return b.intern(sql.Expr{Op: sql.OpConst, Type: tString, Value: value.String(text), Quoted: !b.original})
}

// Typed returns e, or if that is a quoted literal, the constant that is only its string.
func (b *builder) Typed(e *sql.Expr) *sql.Expr {
	if e.Quoted {
		return b.constant(e.Value)
	}
	return e
}

// beside returns the constant that e is beside a value of type t. Anything but a
// quoted literal that reads as t is returned as it is.
func (b *builder) beside(e *sql.Expr, t value.Type) *sql.Expr {
	if !e.Quoted {
		return e
	}
	if v := sql.ReadAs(e.Value.Str(), t); !v.IsNull() {
		if t == tNumber && !b.floating {
			return cmp.Or(b.numberLiteral(e.Value.Str()), e)
		}
		if !b.earlier {
			v = legacy.ExactlyWhole(e.Value.Str(), v)
		}
		return b.constant(v)
	}
	return e
}

// comparison makes a node that compares its first argument with the others. If
// those are quoted literals whose types must wait for the event, it is an OpByType.
func (b *builder) comparison(e sql.Expr) *sql.Expr {
	operand := e.Args[0]
	if operand.Type != tAny || operand.IsConst() || !slices.ContainsFunc(e.Args[1:], (*sql.Expr).IsAmbiguous) {
		return b.operator(e)
	}
	readingFor := func(t value.Type) *sql.Expr {
		reading := e
		reading.Args = []*sql.Expr{operand}
		for _, literal := range e.Args[1:] {
			reading.Args = append(reading.Args, b.readingOf(literal, t, operand))
		}
		own := *b.operator(reading)
		own.Warn = 1 // Any bit will do: compareByType raises its own in its place.
		return &own
	}
	var all sql.Readings
	asString := readingFor(tString)
	for t := range all {
		all[t] = asString
	}
	all[tBool], all[tNumber] = readingFor(tBool), readingFor(tNumber)
	name := "IS NOT DISTINCT FROM"
	if e.Op != sql.OpCall {
		name = sql.Symbols[e.Op]
	}
	return b.intern(sql.Expr{Op: sql.OpByType, Name: name, Type: tBool, Args: e.Args, Readings: &all})
}

// readingOf is beside for a literal that is compared with operand.
func (b *builder) readingOf(literal *sql.Expr, t value.Type, operand *sql.Expr) *sql.Expr {
	read := b.beside(literal, t)
	if stored := b.besideField(read, operand); !stored.Quoted {
		return stored
	}
	return read
}

// branches translates the alternative results of a CASE or a coalesce. A quoted
// literal among them is a string, unless all the others are known to be of
// one other type, which in earlier dialects only literals and casts were. A nil node is a NULL.
func (t *Binder) branches(nodes []*pg.Node) []*sql.Expr {
	results := make([]*sql.Expr, len(nodes))
	var others []*sql.Expr
	declared := true
	for i, node := range nodes {
		results[i] = t.null(tAny)
		if node != nil {
			results[i] = t.Bind(node)
		}
		if !results[i].Quoted {
			others = append(others, results[i])
			declared = declared && (results[i].IsConst() || node.GetTypeCast() != nil)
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

// ReadsAsOtherType reports whether a quoted literal with this text could be a
// number or a boolean.
func ReadsAsOtherType(text string) bool {
	return !sql.ReadAs(text, tNumber).IsNull() || !sql.ReadAs(text, tBool).IsNull()
}

// TypeAdvice says how to write a literal so that its type depends on no field's.
const TypeAdvice = "Give that a type of its own, as in 0, '0'::text or $1::numeric"

// knownType is the type of every value that e has been known to give, or TypeAny.
func (t *Binder) knownType(e *sql.Expr) value.Type {
	items := []*sql.Expr{e}
	if !t.textual {
		items = ItemsBehind(e, t.filledFrom)
	}
	if t.slotType != nil {
		return TypeOverSlots(items, t.slotType)
	}
	types := map[string]value.Type{tNumber.String(): tNumber, tBool.String(): tBool}
	return TypeOverFields(items, func(field string) value.Type {
		answer := t.Statement.Resolved[sql.TypeQuestion+field]
		if answer == parse.Undecided {
			t.Fail("the dataset has too many fields to tell the type of %q, which a quoted literal or parameter would take. %s", sql.Abbreviate(field), TypeAdvice)
		}
		return types[answer]
	})
}

// typeBranches reads the quoted literals among alternatives as the type that all the others have.
func (t *Binder) typeBranches(results []*sql.Expr) {
	if !slices.ContainsFunc(results, func(e *sql.Expr) bool { return e.Quoted && parse.CastsToOtherType(e.Value.Str()) }) {
		return
	}
	var types sql.TypeSet
	for _, e := range results {
		if !e.Quoted && (!e.IsNull() || e.Type != tAny) {
			t.Work(e.Weight)
			types |= sql.TypesOf(t.knownType(e))
		}
	}
	for _, common := range [...]value.Type{tNumber, tBool} {
		for i, e := range results {
			// With its type settled, it is read as a cast would: '.5' and 'yes' will do.
			if types == sql.TypesOf(common) && e.Quoted && !functions.Casts[common].Eval(e.Value, value.Null, value.Null).IsNull() {
				results[i] = t.parseLiteral(e.Value.Str(), common)
			}
		}
	}
}

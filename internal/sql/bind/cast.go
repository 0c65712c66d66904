package bind

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/functions"
	"github.com/lanternwatch/shardlog/internal/sql/legacy"
)

// numericLiteral reads a number that is of type numeric.
func (b *builder) numericLiteral(text string) *sql.Expr {
	return b.declare(b.parseLiteral(text, tNumber), sql.NumericType(sql.ScaleOfLiteral(text)))
}

// castTypes gives the type that each of PostgreSQL's type names stands for.
var castTypes = map[string]value.Type{
	"bool": tBool, "text": tString, "varchar": tString, "bpchar": tString, "name": tString, "string": tString,
	"int2": tNumber, "int4": tNumber, "int8": tNumber, "float4": tNumber, "float8": tNumber, "double": tNumber, "numeric": tNumber,
	"timestamp": tTime, "timestamptz": tTime, "date": tTime, "interval": tInterval, "time": tInterval, "json": tString, "jsonb": tString, "uuid": tString,
}

func (t *Binder) cast(n *pg.TypeCast) *sql.Expr {
	name := t.BuiltinName(n.TypeName.Names)
	to, ok := castTypes[name]
	if name == "inet" || name == "cidr" {
		t.Fail("a cast to %s is supported only in a comparison of networks, such as ip::inet <<= '10.0.0.0/8'", name)
	}
	if !ok || len(n.TypeName.ArrayBounds) > 1 || n.TypeName.Setof {
		t.Fail("casting to %s is not supported here", name)
	}
	var modifiers []int64
	for _, m := range n.TypeName.Typmods {
		if m.GetAConst().GetIval() == nil {
			t.Fail("the type %s takes only whole numbers in brackets", name)
		}
		modifiers = append(modifiers, int64(m.GetAConst().GetIval().Ival))
	}
	convert := func(e *sql.Expr) *sql.Expr {
		if name == "interval" && modifiers != nil && modifiers[0] != allIntervalFields {
			return t.intervalIn(e, modifiers)
		}
		return t.modified(t.castTo(t.Typed(e), name, to), name, modifiers)
	}
	if len(n.TypeName.ArrayBounds) > 0 {
		if list := t.typedList(n.Arg, name); list != nil && modifiers == nil {
			return list
		}
		return t.castToArray(n.Arg, convert)
	}
	return convert(t.Bind(n.Arg))
}

// castTo casts e to the type that PostgreSQL has this name for.
func (b *builder) castTo(e *sql.Expr, name string, to value.Type) *sql.Expr {
	if e.IsJSON() && to == tNumber && b.floating {
		e = b.declare(b.call("to_number", legacy.FloatingJSONToNumber, e), sql.NumericType(sql.ScaleUnknown))
	} else if e.IsJSON() && to == tNumber {
		e = b.call("to_numeric", functions.AnyToNumeric, e)
	}
	if name == "time" {
		b.expectTypes(e, sql.TypesOf(tString))
	}
	e = b.beforeCast(e, name)
	if to == tTime || name == "time" {
		e = b.beforeTimeCast(e)
	}
	switch {
	case name == "json":
		return b.castToJSON(e, sql.JSON)
	case name == "jsonb":
		return b.castToJSON(e, sql.JSONB)
	case name == "uuid":
		return b.asUUID(e)
	case name == "time":
		clock := b.asTimeOfDay(e)
		if e.IsConst() && !clock.IsConst() {
			b.Fail("%s is not a valid time of day", sql.Abbreviate(e.String()))
		}
		return clock
	case !isText(e) || to == tString:
	case name == "numeric":
		e = b.numericLiteral(e.Value.Str())
	case b.original || name != "date" && name != "timestamp":
		e = b.parseLiteral(e.Value.Str(), to)
	}
	if to != tString && e.Type != tAny && e.Type != tString && e.Type != to && (e.Temporal || to == tTime || to == tInterval) {
		b.Fail("can't cast type %s to %s; to_timestamp and extract(epoch FROM ...) convert to and from seconds", e.Type, to)
	}
	return b.Converted(e, name, to)
}

// castFunctions are the types whose names can be called as functions, as in int4(x).
var castFunctions = []string{"bool", "text", "int2", "int4", "int8", "float4", "float8", "timestamptz"}

func init() {
	for _, name := range castFunctions {
		define(name, 1, 1, nil, func(t *Binder, args []*sql.Expr) *sql.Expr {
			return t.castTo(t.Typed(args[0]), name, castTypes[name])
		})
	}
}

func (b *builder) Converted(e *sql.Expr, name string, to value.Type) *sql.Expr {
	if to == tTime || to == tInterval {
		b.expectTypes(e, sql.TypesOf(tString))
	}
	switch {
	case name == "int2" || name == "int4" || name == "int8":
		// ToInteger takes a half to the even neighbour, as PostgreSQL does for floats.
		kind := e.DeclaredType().Kind
		if b.original && e.IsConst() && e.Type == tNumber || kind == sql.Numeric || kind == sql.NumericOrFloat {
			e = b.roundToWhole(e)
		}
		return b.call("to_integer", functions.ToInteger, e)
	case name == "float8" || name == "double":
		return b.call("to_double", functions.ToDouble, e)
	case name == "float4":
		return b.call("to_real", functions.ToReal, e)
	case name == "numeric" && !b.original:
		return b.asNumeric(e)
	case name == "date":
		return b.asWallClock(e, sql.Date)
	case name == "timestamp":
		return b.asWallClock(e, sql.Timestamp)
	case name == "bpchar":
		return b.asText(e)
	case to == tString:
		return b.asText(e)
	case e.Type != to:
		if to == tTime && !e.IsNull() {
			b.useZone("casting a string, which may have no offset, to timestamptz", nil)
		}
		e = b.call("to_"+to.String(), functions.Casts[to], e)
	}
	return b.asInstant(e)
}

// modified applies what follows a type's name in brackets.
func (b *builder) modified(e *sql.Expr, name string, modifiers []int64) *sql.Expr {
	switch {
	case modifiers == nil && name == "bpchar":
		return b.withCaveat(e, functions.PaddedCharacters, b.constant(value.Int(0)))
	case modifiers == nil:
		return e
	case e.Type == tTime && len(modifiers) == 1, e.Type == tInterval && (name == "time") == (len(modifiers) == 1):
		return b.withPrecision(e, modifiers[len(modifiers)-1])
	case name == "numeric" && len(modifiers) <= 2:
		return b.call("round", functions.Math["round"], e, b.constant(value.Int(append(modifiers, 0)[1])))
	case (name == "varchar" || name == "bpchar") && len(modifiers) == 1 && modifiers[0] > 0:
		width := b.constant(value.Int(modifiers[0]))
		e = b.call("left", functions.Strings["left"], e, width)
		if name == "bpchar" {
			return b.withCaveat(e, functions.PaddedCharacters, width)
		}
		return e
	}
	b.Fail("this precision for the type %s is not supported", name)
	return nil
}

// allIntervalFields is the parser's code in interval(3).
const allIntervalFields = 0x7FFF

// intervalFields are the parser's codes for the unit in INTERVAL '5' MINUTE.
var intervalFields = map[int64]string{1 << 1: "month", 1 << 2: "year", 1 << 3: "day", 1 << 10: "hour", 1 << 11: "minute", 1 << 12: "second"}

func (b *builder) intervalIn(e *sql.Expr, modifiers []int64) *sql.Expr {
	name := intervalFields[modifiers[0]]
	if name == "" || len(modifiers) > 1 || !isText(e) || sql.ParseNumber(e.Value.Str()).IsNull() ||
		name != "second" && sql.ParseNumber(e.Value.Str()).Kind() != value.KindInt {
		b.Fail("this form of interval is not supported; write it like interval '5 minutes'")
	}
	return b.parseLiteral(e.Value.Str()+" "+name, tInterval)
}

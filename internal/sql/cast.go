package sql

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// casts convert to each type. What does not convert is NULL with a warning.
var casts = [...]*function{
	tBool: converting(tBool, nil, func(v value.Value) value.Value {
		if v.IsNumber() {
			return value.Bool(!v.IsZero())
		}
		return fromText(v, tBool, parseBool)
	}),
	tNumber:   converting(tNumber, nil, toNumber),
	tString:   writing(tAny, textOf),
	tTime:     converting(tTime, nil, func(v value.Value) value.Value { return fromText(v, tTime, parseInstant) }),
	tInterval: converting(tInterval, nil, func(v value.Value) value.Value { return fromText(v, tInterval, parseInterval) }),
}

var (
	toInteger = converting(tNumber, alwaysInteger, func(v value.Value) value.Value {
		v = toNumber(v)
		if v.IsNumber() {
			v = nearestWhole.eval(v, value.Null, value.Null)
		}
		if v.Kind() != value.KindInt {
			return value.Null
		}
		return value.Int(v.Int())
	})
	toDouble = throughFloat(Float, func(f float64) float64 { return f })
	toReal   = throughFloat(Real, func(f float64) float64 { return float64(float32(f)) })
)

// numericLiteral reads a number that is of type numeric.
func (b *builder) numericLiteral(text string) *Expr {
	return b.declare(b.parseLiteral(text, tNumber), numericType(scaleOfLiteral(text)))
}

func converting(to value.Type, declares declaration, convert func(value.Value) value.Value) *function {
	return &function{params: takes(tAny), result: to, declares: declares, eval: func(v, _, _ value.Value) value.Value { return convert(v) }}
}

func parseInstant(s string) value.Value {
	t, ok := parseTime(s)
	if !ok {
		return value.Null
	}
	return fromGoTime(t)
}

func throughFloat(kind DeclaredKind, round func(float64) float64) *function {
	return converting(tNumber, always(Declared{Kind: kind}), func(v value.Value) value.Value {
		v = toNumber(v)
		if v.IsNull() {
			return v
		}
		return value.Float(round(v.Float()))
	})
}

func fromText(v value.Value, to value.Type, parse func(string) value.Value) value.Value {
	switch v.Type() {
	case to:
		return v
	case tString:
		return parse(v.Str())
	}
	return value.Null
}

func toNumber(v value.Value) value.Value {
	if v.Kind() != value.KindBool {
		return fromText(v, tNumber, parseNumber)
	}
	if v.Bool() {
		return value.Int(1)
	}
	return value.Int(0)
}

// castTypes gives the type that each of PostgreSQL's type names stands for.
var castTypes = map[string]value.Type{
	"bool": tBool, "text": tString, "varchar": tString, "bpchar": tString, "name": tString, "string": tString,
	"int2": tNumber, "int4": tNumber, "int8": tNumber, "float4": tNumber, "float8": tNumber, "double": tNumber, "numeric": tNumber,
	"timestamp": tTime, "timestamptz": tTime, "date": tTime, "interval": tInterval, "time": tInterval, "json": tString, "jsonb": tString, "uuid": tString,
}

func (t *translator) cast(n *pg.TypeCast) *Expr {
	name := t.builtinName(n.TypeName.Names)
	to, ok := castTypes[name]
	if name == "inet" || name == "cidr" {
		t.fail("a cast to %s is supported only in a comparison of networks, such as ip::inet <<= '10.0.0.0/8'", name)
	}
	if !ok || len(n.TypeName.ArrayBounds) > 1 || n.TypeName.Setof {
		t.fail("casting to %s is not supported here", name)
	}
	var modifiers []int64
	for _, m := range n.TypeName.Typmods {
		if m.GetAConst().GetIval() == nil {
			t.fail("the type %s takes only whole numbers in brackets", name)
		}
		modifiers = append(modifiers, int64(m.GetAConst().GetIval().Ival))
	}
	convert := func(e *Expr) *Expr {
		if name == "interval" && modifiers != nil && modifiers[0] != allIntervalFields {
			return t.intervalIn(e, modifiers)
		}
		return t.modified(t.castTo(t.typed(e), name, to), name, modifiers)
	}
	if len(n.TypeName.ArrayBounds) > 0 {
		return t.castToArray(n.Arg, convert)
	}
	return convert(t.expr(n.Arg))
}

// castTo casts e to the type that PostgreSQL has this name for.
func (b *builder) castTo(e *Expr, name string, to value.Type) *Expr {
	if e.isJSON() && to == tNumber && b.floating {
		e = b.declare(b.call("to_number", floatingJSONToNumber, e), numericType(ScaleUnknown))
	} else if e.isJSON() && to == tNumber {
		e = b.call("to_numeric", anyToNumeric, e)
	}
	if name == "uuid" || name == "time" {
		b.expectTypes(e, TypesOf(tString))
	}
	e = b.beforeCast(e, name)
	if to == tTime || name == "time" {
		e = b.beforeTimeCast(e)
	}
	switch {
	case name == "json":
		return b.castToJSON(e, JSON)
	case name == "jsonb":
		return b.castToJSON(e, JSONB)
	case name == "uuid":
		uuid := b.call("to_uuid", toUUID, e)
		if e.isConst() && !uuid.isConst() {
			b.fail("%s is not a valid uuid", abbreviate(e.String()))
		}
		return uuid
	case name == "time":
		clock := b.asTimeOfDay(e)
		if e.isConst() && !clock.isConst() {
			b.fail("%s is not a valid time of day", abbreviate(e.String()))
		}
		return clock
	case !e.isText() || to == tString:
	case name == "numeric":
		e = b.numericLiteral(e.Value.Str())
	case b.original || name != "date" && name != "timestamp":
		e = b.parseLiteral(e.Value.Str(), to)
	}
	if to != tString && e.Type != tAny && e.Type != tString && e.Type != to && (e.temporal || to == tTime || to == tInterval) {
		b.fail("can't cast type %s to %s; to_timestamp and extract(epoch FROM ...) convert to and from seconds", e.Type, to)
	}
	return b.converted(e, name, to)
}

// castFunctions are the types whose names can be called as functions, as in int4(x).
var castFunctions = []string{"bool", "text", "int2", "int4", "int8", "float4", "float8", "timestamptz"}

func init() {
	for _, name := range castFunctions {
		define(name, 1, 1, nil, func(t *translator, args []*Expr) *Expr {
			return t.castTo(t.typed(args[0]), name, castTypes[name])
		})
	}
}

func (b *builder) converted(e *Expr, name string, to value.Type) *Expr {
	if to == tTime || to == tInterval {
		b.expectTypes(e, TypesOf(tString))
	}
	switch {
	case name == "int2" || name == "int4" || name == "int8":
		// toInteger takes a half to the even neighbour, as PostgreSQL does for floats.
		kind := e.declared().Kind
		if b.original && e.isConst() && e.Type == tNumber || kind == Numeric || kind == NumericOrFloat {
			e = b.roundToWhole(e)
		}
		return b.call("to_integer", toInteger, e)
	case name == "float8" || name == "double":
		return b.call("to_double", toDouble, e)
	case name == "float4":
		return b.call("to_real", toReal, e)
	case name == "numeric" && !b.original:
		return b.asNumeric(e)
	case name == "date":
		return b.asWallClock(e, Date)
	case name == "timestamp":
		return b.asWallClock(e, Timestamp)
	case name == "bpchar":
		return b.asText(e)
	case to == tString:
		return b.asText(e)
	case e.Type != to:
		if to == tTime && !e.isNull() {
			b.useZone("casting a string, which may have no offset, to timestamptz", nil)
		}
		e = b.call("to_"+to.String(), casts[to], e)
	}
	return b.asInstant(e)
}

// modified applies what follows a type's name in brackets.
func (b *builder) modified(e *Expr, name string, modifiers []int64) *Expr {
	switch {
	case modifiers == nil && name == "bpchar":
		return b.withCaveat(e, paddedCharacters, b.constant(value.Int(0)))
	case modifiers == nil:
		return e
	case e.Type == tTime && len(modifiers) == 1, e.Type == tInterval && (name == "time") == (len(modifiers) == 1):
		return b.withPrecision(e, modifiers[len(modifiers)-1])
	case name == "numeric" && len(modifiers) <= 2:
		return b.call("round", mathFunctions["round"], e, b.constant(value.Int(append(modifiers, 0)[1])))
	case (name == "varchar" || name == "bpchar") && len(modifiers) == 1 && modifiers[0] > 0:
		width := b.constant(value.Int(modifiers[0]))
		e = b.call("left", stringFunctions["left"], e, width)
		if name == "bpchar" {
			return b.withCaveat(e, paddedCharacters, width)
		}
		return e
	}
	b.fail("this precision for the type %s is not supported", name)
	return nil
}

// allIntervalFields is the parser's code in interval(3).
const allIntervalFields = 0x7FFF

// intervalFields are the parser's codes for the unit in INTERVAL '5' MINUTE.
var intervalFields = map[int64]string{1 << 1: "month", 1 << 2: "year", 1 << 3: "day", 1 << 10: "hour", 1 << 11: "minute", 1 << 12: "second"}

func (b *builder) intervalIn(e *Expr, modifiers []int64) *Expr {
	name := intervalFields[modifiers[0]]
	if name == "" || len(modifiers) > 1 || !e.isText() || parseNumber(e.Value.Str()).IsNull() ||
		name != "second" && parseNumber(e.Value.Str()).Kind() != value.KindInt {
		b.fail("this form of interval is not supported; write it like interval '5 minutes'")
	}
	return b.parseLiteral(e.Value.Str()+" "+name, tInterval)
}

package sql

import (
	"math"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/value"
)

// casts convert to each type. What does not convert is NULL with a warning.
var casts = [...]*function{
	tBool: converting(tBool, func(v value.Value) value.Value {
		if v.IsNumber() {
			return value.Bool(v != value.Int(0))
		}
		return fromText(v, tBool, parseBool)
	}),
	tNumber: converting(tNumber, toNumber),
	tString: converting(tString, func(v value.Value) value.Value { return value.String(v.String()) }),
	tTime: converting(tTime, func(v value.Value) value.Value {
		return fromText(v, tTime, func(s string) value.Value {
			if t, ok := parseTime(s); ok {
				return fromGoTime(t)
			}
			return value.Null
		})
	}),
	tInterval: converting(tInterval, func(v value.Value) value.Value { return fromText(v, tInterval, parseInterval) }),
}

var (
	toInteger = converting(tNumber, func(v value.Value) value.Value {
		if v = toNumber(v); v.Kind() == value.KindFloat {
			v = value.Float(math.RoundToEven(v.Float()))
		}
		if v.Kind() != value.KindInt {
			return value.Null
		}
		return v
	})
	toDouble = throughFloat(func(f float64) float64 { return f })
	toReal   = throughFloat(func(f float64) float64 { return float64(float32(f)) })
)

func converting(to value.Type, convert func(value.Value) value.Value) *function {
	return &function{params: takes(tAny), result: to, eval: func(v, _, _ value.Value) value.Value { return convert(v) }}
}

func throughFloat(round func(float64) float64) *function {
	return converting(tNumber, func(v value.Value) value.Value {
		if v = toNumber(v); v.IsNull() {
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
	"timestamp": tTime, "timestamptz": tTime, "date": tTime, "interval": tInterval,
}

func (t *translator) cast(n *pg.TypeCast) *Expr {
	name := t.builtinName(n.TypeName.Names)
	to, ok := castTypes[name]
	if !ok || len(n.TypeName.ArrayBounds) > 0 || n.TypeName.Setof {
		t.fail("casting to %s is not supported here", name)
	}
	var modifiers []int64
	for _, m := range n.TypeName.Typmods {
		if m.GetAConst().GetIval() == nil {
			t.fail("the type %s takes only whole numbers in brackets", name)
		}
		modifiers = append(modifiers, int64(m.GetAConst().GetIval().Ival))
	}
	e := t.expr(n.Arg)
	if to == tInterval && modifiers != nil {
		return t.intervalIn(e, modifiers)
	}
	if e.isText() && to != tString {
		e = t.parseLiteral(e.Value.Str(), to)
	}
	if to != tString && e.Type != tAny && e.Type != tString && e.Type != to && (e.temporal || to == tTime || to == tInterval) {
		t.fail("can't cast type %s to %s; to_timestamp and extract(epoch FROM ...) convert to and from seconds", e.Type, to)
	}
	return t.modified(t.converted(e, name, to), name, modifiers)
}

func (b *builder) converted(e *Expr, name string, to value.Type) *Expr {
	switch name {
	case "int2", "int4", "int8":
		if e.isConst() && e.Type == tNumber {
			// PostgreSQL rounds a literal's half away from zero, but a float's to even.
			e = b.call("round", mathFunctions["round"], e)
		}
		return b.call("to_integer", toInteger, e)
	case "float8", "double":
		return b.call("to_double", toDouble, e)
	case "float4":
		return b.call("to_real", toReal, e)
	}
	if e.Type != to {
		e = b.call("to_"+to.String(), casts[to], e)
	}
	if name == "date" && !e.clamped {
		return b.bucket(e, value.Day, 0)
	}
	return e
}

// modified applies what follows a type's name in brackets.
func (b *builder) modified(e *Expr, name string, modifiers []int64) *Expr {
	switch {
	case modifiers == nil:
		return e
	case name == "numeric" && len(modifiers) <= 2:
		return b.call("round", mathFunctions["round"], e, b.constant(value.Int(append(modifiers, 0)[1])))
	case (name == "varchar" || name == "bpchar") && len(modifiers) == 1 && modifiers[0] > 0:
		return b.call("left", stringFunctions["left"], e, b.constant(value.Int(modifiers[0])))
	}
	b.fail("this precision for the type %s is not supported", name)
	return nil
}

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

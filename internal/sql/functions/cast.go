package functions

import (
	"strings"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// Casts convert to each type. What does not convert is NULL with a warning.
var Casts = [...]*sql.Function{
	tBool: Converting(tBool, nil, func(v value.Value) value.Value {
		if v.IsNumber() {
			return value.Bool(!v.IsZero())
		}
		return sql.FromText(v, tBool, sql.ParseBool)
	}),
	tNumber:   Converting(tNumber, nil, ToNumber),
	tString:   Writing(tAny, sql.TextOf),
	tTime:     Converting(tTime, nil, func(v value.Value) value.Value { return sql.FromText(v, tTime, sql.ParseInstant) }),
	tInterval: Converting(tInterval, nil, func(v value.Value) value.Value { return sql.FromText(v, tInterval, sql.ParseInterval) }),
}

var (
	ToInteger = Converting(tNumber, AlwaysInteger, func(v value.Value) value.Value {
		v = ToNumber(v)
		if v.IsNumber() {
			v = NearestWhole.Eval(v, value.Null, value.Null)
		}
		if v.Kind() != value.KindInt {
			return value.Null
		}
		return value.Int(v.Int())
	})
	ToDouble = throughFloat(sql.Float, func(f float64) float64 { return f })
	ToReal   = throughFloat(sql.Real, func(f float64) float64 { return float64(float32(f)) })
)

func Converting(to value.Type, declares sql.Declaration, convert func(value.Value) value.Value) *sql.Function {
	return &sql.Function{Params: takes(tAny), Result: to, Declares: declares, Eval: func(v, _, _ value.Value) value.Value { return convert(v) }}
}

func throughFloat(kind sql.DeclaredKind, round func(float64) float64) *sql.Function {
	return Converting(tNumber, sql.Always(sql.Declared{Kind: kind}), func(v value.Value) value.Value {
		v = ToNumber(v)
		if v.IsNull() {
			return v
		}
		return value.Float(round(v.Float()))
	})
}

func ToNumber(v value.Value) value.Value {
	if v.Kind() != value.KindBool {
		return sql.FromText(v, tNumber, sql.ParseNumber)
	}
	if v.Bool() {
		return value.Int(1)
	}
	return value.Int(0)
}

// ToUUID is a cast to uuid, which gives the string in its usual form.
var ToUUID = &sql.Function{Params: OneString, Result: tString, Eval: func(v, _, _ value.Value) value.Value {
	const digits, longest = 32, 42
	if len(v.Str()) > longest {
		return value.Null
	}
	hex := strings.ToLower(strings.ReplaceAll(strings.Trim(v.Str(), "{}"), "-", ""))
	if len(hex) != digits || strings.Trim(hex, "0123456789abcdef") != "" {
		return value.Null
	}
	return value.String(hex[:8] + "-" + hex[8:12] + "-" + hex[12:16] + "-" + hex[16:20] + "-" + hex[20:])
}}

var StringAsTime = Converting(tTime, nil, func(v value.Value) value.Value {
	return sql.FromText(v, tTime, func(s string) value.Value {
		if t, ok := sql.ParseRFC3339(s); ok {
			return sql.FromGoTime(t)
		}
		return value.Null
	})
})

func Writing(from value.Type, write func(value.Value) string) *sql.Function {
	return &sql.Function{Params: takes(from), Result: tString, Eval: func(v, _, _ value.Value) value.Value { return value.String(write(v)) }}
}

var (
	DateToText = &sql.Function{Params: takes(tTime), Result: tString, Grid: FixedGrid(value.Day),
		Eval: func(t, _, _ value.Value) value.Value { return value.String(sql.GoTime(t).Format(time.DateOnly)) }}
	TimestampToText = Writing(tTime, func(t value.Value) string { return sql.GoTime(t).Format(sql.TimestampLayout) })
	FloatToText     = Writing(tNumber, func(v value.Value) string { return sql.FloatText(v.Float(), 64) })
	RealToText      = Writing(tNumber, func(v value.Value) string { return sql.FloatText(v.Float(), 32) })
	// ToOutput is how concat and format write a value, which differs from a cast only for booleans.
	ToOutput = Writing(tAny, func(v value.Value) string {
		if v.Kind() == value.KindBool {
			return v.String()[:1]
		}
		return sql.TextOf(v)
	})
)

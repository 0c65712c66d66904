package sql

import (
	"math"
	"math/big"
	"strconv"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// textOf writes a value of no declared type as PostgreSQL's cast to text does.
func textOf(v value.Value) string {
	switch {
	case v.Kind() == value.KindTime:
		return goTime(v).Format(timestampLayout + "-07")
	case v.IsDouble():
		return floatText(v.Float(), 64)
	case v.IsNumeric():
		return v.Decimal().String()
	}
	return v.String()
}

const timestampLayout = "2006-01-02 15:04:05.999999999"

// floatText writes a double precision (64 bits) or a real (32).
func floatText(f float64, bits int) string {
	format, large := byte('f'), 1e15
	if math.Abs(f) > math.MaxFloat32 {
		bits = 64 // A sum of reals can be.
	}
	if bits == 32 {
		large = 1e6
	}
	if f != 0 && (math.Abs(f) < 1e-4 || math.Abs(f) >= large) {
		format = 'e'
	}
	text := strconv.FormatFloat(f, format, -1, bits)
	for places := 0; math.Abs(f) >= large && !isNearest(f, text, bits); places++ {
		text = strconv.FormatFloat(f, 'e', places, bits)
	}
	return text
}

// isNearest reports whether a decimal is nearer to f than to any other float. Go's
// shortest decimal for a large float may lie exactly between two, and PostgreSQL's never does.
func isNearest(f float64, decimal string, bits int) bool {
	written, _ := new(big.Rat).SetString(decimal)
	exact := new(big.Rat).SetFloat64(f)
	toward := math.Inf(written.Cmp(exact))
	neighbour := math.Nextafter(f, toward)
	if bits == 32 {
		neighbour = float64(math.Nextafter32(float32(f), float32(toward)))
	}
	miss := written.Sub(written, exact)
	twiceMiss, _ := miss.Add(miss, miss).Float64()
	return math.Abs(twiceMiss) < math.Abs(neighbour-f)
}

func writing(from value.Type, write func(value.Value) string) *function {
	return &function{params: takes(from), result: tString, eval: func(v, _, _ value.Value) value.Value { return value.String(write(v)) }}
}

var (
	dateToText = &function{params: takes(tTime), result: tString, grid: fixedGrid(value.Day),
		eval: func(t, _, _ value.Value) value.Value { return value.String(goTime(t).Format(time.DateOnly)) }}
	timestampToText = writing(tTime, func(t value.Value) string { return goTime(t).Format(timestampLayout) })
	floatToText     = writing(tNumber, func(v value.Value) string { return floatText(v.Float(), 64) })
	realToText      = writing(tNumber, func(v value.Value) string { return floatText(v.Float(), 32) })
	// toOutput is how concat and format write a value, which differs from a cast only for booleans.
	toOutput = writing(tAny, func(v value.Value) string {
		if v.Kind() == value.KindBool {
			return v.String()[:1]
		}
		return textOf(v)
	})
)

// asText casts e to text.
func (b *builder) asText(e *Expr) *Expr {
	switch d := e.declared(); {
	case e.isJSON():
		return b.declareAs(b.beforeWritingJSON(e, rewrittenText), Undeclared)
	case d.Kind == Array:
		return b.arrayAsText(e)
	case e.Type == tString:
		return e
	case b.original:
	case d.Kind == Date:
		return b.call("date_to_text", dateToText, e)
	case d.Kind == Timestamp:
		return b.call("timestamp_to_text", timestampToText, e)
	case d.Kind == Float:
		return b.call("float_to_text", floatToText, e)
	case d.Kind == Real:
		return b.call("real_to_text", realToText, e)
	case d.Kind == Numeric && b.floating:
		return b.call("numeric_to_text", floatingToText, e, b.constant(value.Int(int64(max(0, d.Scale)))))
	}
	e = b.warnOfWholes(e, placesOfWholes)
	return b.callOnText("to_string", casts[tString], e)
}

// asOutput is asText for an argument of concat or format.
func (b *builder) asOutput(e *Expr) *Expr {
	if !b.original && (e.Type == tBool || e.Type == tAny && e.declared().Kind == Undeclared) {
		return b.callOnText("to_output", toOutput, e)
	}
	return b.forConcatenating(e)
}

// forConcatenating casts e to text, unless || would write it that way by itself.
func (b *builder) forConcatenating(e *Expr) *Expr {
	if b.original || e.declared().Kind == Undeclared {
		return e
	}
	return b.asText(e)
}

// concatenation is left || right.
func (b *builder) concatenation(left, right *Expr) *Expr {
	return b.callOnText("concat", concatenate, b.forConcatenating(left), b.forConcatenating(right))
}

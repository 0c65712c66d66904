package bind

import (
	"strings"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/formatting"
	"github.com/lanternwatch/shardlog/internal/sql/functions"
)

func init() {
	define("age", 1, 2, takes(tTime, tTime), func(t *Binder, args []*sql.Expr) *sql.Expr {
		if len(args) == 1 {
			args = []*sql.Expr{t.asWallClock(t.currentTime(), sql.Date), args[0]}
		}
		return t.call("age", functions.Age, t.literalLike(args[0], args[1]), t.literalLike(args[1], args[0]))
	})
	define("make_timestamp", 6, 6, takes(tNumber, tNumber, tNumber, tNumber, tNumber, tNumber), (*Binder).makeTimestamp)
	define("make_timestamptz", 6, 7, takes(tNumber, tNumber, tNumber, tNumber, tNumber, tNumber, tString), func(t *Binder, args []*sql.Expr) *sql.Expr {
		if len(args) == 6 {
			return t.asInstant(t.makeTimestamp(args))
		}
		name := args[6]
		if isText(name) && name.Value.Str() != "" && name.Value.Str()[0] <= '9' {
			t.Fail("make_timestamptz takes a zone's name, not an offset")
		}
		return t.inZone(name, t.makeTimestamp(args))
	})
	define("to_timestamp", 2, 2, nil, func(t *Binder, args []*sql.Expr) *sql.Expr {
		t.useZone("to_timestamp of a string", nil)
		return t.readTime("read_timestamp", args[0], args[1], true)
	})
	define("to_date", 2, 2, functions.TwoStrings, func(t *Binder, args []*sql.Expr) *sql.Expr {
		return t.withoutSessionZone(func() *sql.Expr { return t.asWallClock(t.readTime("read_date", args[0], args[1], false), sql.Date) })
	})
}

func (t *Binder) makeTimestamp(args []*sql.Expr) *sql.Expr {
	return t.arithmetic(sql.OpAdd, t.scalar("make_date", args[:3]), t.scalar("make_time", args[3:6]))
}

// intervalArithmetic makes an interval times or divided by a number, or returns nil.
func (b *builder) intervalArithmetic(op sql.Op, left, right *sql.Expr) *sql.Expr {
	if op == sql.OpMul && right.Type == tInterval {
		left, right = right, left
	}
	switch {
	case left.Type != tInterval || !sql.MayBeNumber(right):
		return nil
	case op == sql.OpMul:
		return b.call("multiply_interval", functions.MultiplyInterval, left, b.beforeScaling(left, right, functions.OtherProduct))
	case op == sql.OpDiv:
		return b.call("divide_interval", functions.DivideInterval, left, b.beforeScaling(left, b.unlessZero(right), functions.OtherQuotient))
	}
	return nil
}

func (b *builder) template(function string, e *sql.Expr) string {
	if !isText(e) || len(e.Value.Str()) > sql.MaxLiteralBytes {
		b.Fail("%s needs a short constant template", function)
	}
	return e.Value.Str()
}

// toChar formats a time or a number.
func (b *builder) toChar(e, template *sql.Expr) *sql.Expr {
	text := b.template("to_char", template)
	if b.original {
		return b.originalToChar(e, template)
	}
	// A field could be either, but no template is both.
	number, err := formatting.CompileNumber(text)
	if err == nil && sql.MayBeNumber(e) {
		return b.numberToChar(e, template, number)
	}
	var compiled *formatting.Time
	if e.Type != tNumber {
		compiled, err = formatting.CompileTime(text)
	}
	if err != nil {
		b.Fail("to_char: %v", err)
	}
	if e.Type == tInterval {
		return b.intervalToChar(e, template, compiled)
	}
	if upper := strings.ToUpper(text); e.Declared.Kind == sql.Date && (strings.Contains(upper, "TZ") || strings.Contains(upper, "OF")) {
		b.useZone(localAsInstant, nil)
	}
	name, hasZone := "to_char", e.Declared.Kind != sql.Timestamp
	if !hasZone {
		name = "local_to_char"
	}
	f := &sql.Function{Params: takes(tTime, tString), Result: tString,
		Eval: func(t, _, _ value.Value) value.Value { return value.String(compiled.Format(sql.GoTime(t), hasZone)) }}
	if compiled.Step() != 0 {
		f.Grid = functions.FixedGrid(int64(compiled.Step()))
	}
	return b.call(name, f, e, template)
}

func (b *builder) intervalToChar(e, template *sql.Expr, compiled *formatting.Time) *sql.Expr {
	_, err := compiled.FormatInterval(0, 0)
	if err != nil {
		b.Fail("to_char: %v", err)
	}
	eval := func(span, _, _ value.Value) value.Value {
		if span.Days() < 0 || span.Clock() < 0 {
			return value.Null // PostgreSQL would give each part a sign of its own.
		}
		text, _ := compiled.FormatInterval(int(span.Days()), time.Duration(span.Clock()))
		return value.String(text)
	}
	return b.call("interval_to_char", &sql.Function{Params: takes(tInterval, tString), Result: tString, Eval: eval}, b.withQueryCaveat(e, functions.NegativeSpan), template)
}

func (b *builder) numberToChar(e, template *sql.Expr, compiled *formatting.Number) *sql.Expr {
	if b.floating {
		return b.floatingToChar(e, template, compiled)
	}
	places := compiled.Places()
	eval := func(v, _, _ value.Value) value.Value {
		return value.String(compiled.Format(functions.FloatToPlaces(v, places)))
	}
	e = b.warnOfWholes(e, functions.LastDigitOfWholes, b.constant(value.Int(int64(places))))
	return b.call("number_to_char", &sql.Function{Params: takes(tNumber, tString), Result: tString, Eval: eval}, e, template)
}

// readTime is to_timestamp(text, template). Without applyOffset it gives the time as written.
func (b *builder) readTime(name string, text, template *sql.Expr, applyOffset bool) *sql.Expr {
	compiled, err := formatting.CompileTime(b.template("reading a time", template))
	if err == nil {
		err = compiled.CheckReadable()
	}
	if err != nil {
		b.Fail("the template %s: %v", sql.Abbreviate(template.String()), err)
	}
	eval := func(s, _, _ value.Value) value.Value {
		t, offset, ok := compiled.Parse(s.Str())
		if !ok {
			return value.Null
		}
		if applyOffset {
			t = t.Add(-offset)
		}
		return sql.FromGoTime(t)
	}
	text = b.withQueryCaveat(text, functions.LooseTemplate(compiled), template)
	return b.call(name, &sql.Function{Params: functions.TwoStrings, Result: tTime, Eval: eval}, text, template)
}

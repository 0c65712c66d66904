package bind

import (
	"math"
	"math/big"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/functions"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// unitArgument returns the unit that a constant such as 'minutes' names.
func (b *builder) unitArgument(function string, e *sql.Expr) string {
	if !isText(e) {
		b.Fail("%s needs a constant unit, such as 'minute'", function)
	}
	return sql.UnitName(e.Value.Str())
}

func (b *builder) extract(part, from *sql.Expr) *sql.Expr {
	return b.extractWith(part, from, !b.floating)
}

// extractWith rounds a fraction to float64, as date_part does, unless allDigits is set.
func (b *builder) extractWith(part, from *sql.Expr, allDigits bool) *sql.Expr {
	name := b.unitArgument("extract", part)
	parts, prefix := functions.TimeParts, "extract_"
	if from.Type == tInterval {
		parts, prefix = functions.IntervalParts, "extract_interval_"
	}
	if parts[name] == nil {
		b.Fail("extract does not support the unit %s here", sql.Abbreviate(part.String()))
	}
	scale, mayHaveFraction := sql.ScalesOfParts[name]
	if from.Declared.Kind == sql.Date {
		scale = 0
	}
	if mayHaveFraction && allDigits {
		return b.call(prefix+name, functions.ExactPart(name, parts[name].Params[0], scale), from)
	}
	return b.declare(b.call(prefix+name, parts[name], from), sql.NumericType(scale))
}

func (b *builder) dateTrunc(to, t *sql.Expr) *sql.Expr {
	if !to.IsConst() && t.Type != tInterval {
		b.noteTruncation(t, 0)
		return b.call("date_trunc_any", functions.TruncAnyUnit, t, to)
	}
	name := b.unitArgument("date_trunc", to)
	b.noteTruncation(t, sql.Units[name].Nanos)
	switch u := sql.Units[name]; {
	case t.Type == tInterval && u != sql.Unit{} && name != "week":
		return b.call("trunc_interval", functions.TruncInterval, t, b.constant(value.Interval(int32(u.Months), u.Nanos)))
	case u.Months != 0:
		return b.call("trunc_months", functions.TruncMonths, t, b.constant(value.Int(u.Months)))
	case name == "week":
		return b.bucket(t, u.Nanos, functions.FirstMonday)
	case u.Nanos != 0:
		return b.bucket(t, u.Nanos, 0)
	}
	b.Fail("date_trunc does not support the unit %s", sql.Abbreviate(to.String()))
	return nil
}

// dateBin takes (width, time) and perhaps an origin.
func (b *builder) dateBin(name string, args []*sql.Expr, defaultOrigin int64) *sql.Expr {
	width, origin := b.Coerce(args[0], tInterval, name), b.constant(value.Time(defaultOrigin))
	if len(args) > 2 {
		origin = args[2]
		if !b.earlier {
			origin = b.literalLikeTimestamp(origin, args[1])
		}
		origin = b.Usable(b.Coerce(origin, tTime, name))
	}
	if args[1].Declared.Kind == sql.Date || len(args) > 2 && isWallClock(args[1]) != isWallClock(origin) {
		b.useZone(localAsInstant, nil)
	}
	switch {
	case !width.IsConst() || !origin.IsConst():
		return b.call("date_bin_any", functions.BinAnyWidth, args[1], width, origin)
	case width.IsNull() || origin.IsNull():
		return b.null(tTime)
	}
	b.checkWidth(name, width.Value)
	return b.bucket(args[1], width.Value.Nanos(), origin.Value.Nanos())
}

func (b *builder) checkWidth(function string, width value.Value) {
	switch {
	case width.Months() != 0:
		b.Fail("%s can't use months or years; use date_trunc", function)
	case !functions.IsBucketWidth(width):
		b.Fail("%s needs a width above zero and at most 100 years", function)
	}
}

func (b *builder) bucket(t *sql.Expr, width, origin int64) *sql.Expr {
	origin = (origin%width + width) % width
	return b.call("date_bin", functions.Bucket, t, b.constant(value.Interval(0, width)), b.constant(value.Time(origin)))
}

// fromSeconds is to_timestamp of a number. A driver may send a float parameter as a numeric, and arithmetic may then
// hide that it was a float. So whatever is computed from a parameter rounds as a float does, unless it is cast to numeric.
func (t *Binder) fromSeconds(node *pg.Node) *sql.Expr {
	seconds, hasParam := t.Bind(node), false
	parse.Walk(node, func(m any) {
		_, isParam := m.(*pg.ParamRef)
		hasParam = hasParam || isParam
	})
	switch {
	case t.beforeObjects || seconds.DeclaredType().Kind == sql.Integer || parse.LastName(node.GetTypeCast().GetTypeName().GetNames()) == "numeric":
		return t.call("to_timestamp", functions.Times["to_timestamp"], seconds)
	case hasParam:
		return t.call("rounded_timestamp", functions.RoundedTimestamp, seconds)
	}
	return t.call("timestamp_by_type", functions.TimestampByType, seconds)
}

// floor recognises buckets of seconds since the epoch, which is how Grafana groups by time.
func (b *builder) floor(x *sql.Expr) *sql.Expr {
	epoch, seconds := x, value.Int(1)
	if x.Op == sql.OpDiv && x.Args[1].IsConst() && x.Args[1].Value.IsNumber() {
		epoch, seconds = x.Args[0], x.Args[1].Value
	}
	if epoch.IsCall("extract_epoch") {
		nanos := sql.Decimal(seconds)
		width := sql.FromRat(nanos.Mul(nanos, big.NewRat(value.Second, 1)))
		if nanos.IsInt() && width.Kind() == value.KindInt && width.Int() > 0 && width.Int() <= functions.MaxBucketWidth {
			number := b.call("epoch_bucket", functions.BucketNumber, epoch.Args[0], b.constant(value.Interval(0, width.Int())))
			return b.declare(number, b.declaredOfWhole(x))
		}
	}
	return b.call("floor", functions.Math["floor"], x)
}

// clampedTime stands for a time too early or too late for int64. It compares
// with every event's time as the real one would.
func (b *builder) clampedTime(late bool) *sql.Expr {
	limit := int64(math.MinInt64)
	if late {
		limit = math.MaxInt64
	}
	return b.intern(sql.Expr{Op: sql.OpConst, Type: tTime, Value: value.Time(limit), Clamped: true})
}

package pgwire

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/google/uuid"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/bind"
)

// oid names one of PostgreSQL's types.
type oid = uint32

// jsonbVersion begins a jsonb in binary.
const jsonbVersion = 1

const unknownType = pgtype.UnknownOID

// openType is cstring, which a client is told for a parameter that has no one type.
// Every driver can send a string as that, and pgx also a number, as it can't for text.
const openType = 2275

// maxBinaryNumberBytes is enough for any float64, and keeps decoding cheap.
const maxBinaryNumberBytes = 1 << 10

// typeNames reads the API's names. Mixed is TypeAny.
var typeNames = map[string]value.Type{
	"boolean": value.TypeBool, "number": value.TypeNumber, "string": value.TypeString, "time": value.TypeTime,
}

// kinds lists the types that a parameter may have.
var kinds = map[oid]value.Type{
	pgtype.BoolOID: value.TypeBool,
	pgtype.Int2OID: value.TypeNumber, pgtype.Int4OID: value.TypeNumber, pgtype.Int8OID: value.TypeNumber,
	pgtype.Float4OID: value.TypeNumber, pgtype.Float8OID: value.TypeNumber, pgtype.NumericOID: value.TypeNumber,
	pgtype.TextOID: value.TypeString, pgtype.VarcharOID: value.TypeString, pgtype.BPCharOID: value.TypeString, pgtype.NameOID: value.TypeString,
	pgtype.TimestamptzOID: value.TypeTime, pgtype.TimestampOID: value.TypeTime, pgtype.DateOID: value.TypeTime,
	pgtype.IntervalOID: value.TypeInterval, pgtype.TimeOID: value.TypeInterval, pgtype.OIDOID: value.TypeNumber,
	pgtype.JSONOID: value.TypeString, pgtype.JSONBOID: value.TypeString, pgtype.UUIDOID: value.TypeString,
}

// oidOf makes numbers numeric, the one type that holds every integer, float and sum exactly.
func oidOf(t value.Type, isCount bool) oid {
	if isCount {
		return pgtype.Int8OID
	}
	return [...]oid{
		value.TypeAny: pgtype.TextOID, value.TypeString: pgtype.TextOID, value.TypeBool: pgtype.BoolOID,
		value.TypeNumber: pgtype.NumericOID, value.TypeTime: pgtype.TimestamptzOID, value.TypeInterval: pgtype.IntervalOID,
	}[t]
}

// declaredOIDs are for the types that only a cast or a function gives.
var declaredOIDs = map[sql.DeclaredKind]oid{
	sql.Date: pgtype.DateOID, sql.Timestamp: pgtype.TimestampOID, sql.TimeOfDay: pgtype.TimeOID, sql.JSON: pgtype.JSONOID, sql.JSONB: pgtype.JSONBOID,
}

func newColumn(name string, t value.Type, isCount bool, declared sql.Declared) column {
	if declared.Kind == sql.Array {
		return column{name: name, oid: arrayOf(newColumn("", declared.ElementType, false, declared.Element()).oid), declared: declared}
	}
	return column{name: name, oid: cmp.Or(declaredOIDs[declared.Kind], oidOf(t, isCount))}
}

// timeLayouts are for text.
var timeLayouts = map[oid]string{
	pgtype.TimestamptzOID: "2006-01-02 15:04:05.999999-07", pgtype.TimestampOID: "2006-01-02 15:04:05.999999", pgtype.DateOID: time.DateOnly, pgtype.TimeOID: "15:04:05.999999",
}

// formats has no code for all text, one for all values, or one for each.
type formats []int16

func (f formats) fit(n int) bool {
	return (len(f) <= 1 || len(f) == n) && !slices.ContainsFunc(f, func(code int16) bool { return code&^1 != 0 })
}

func (f formats) of(i int) int16 {
	if len(f) == 0 {
		return pgtype.TextFormatCode
	}
	return f[min(i, len(f)-1)]
}

// encode appends a value that is not NULL, and that suits the type.
func (s *session) encode(dst []byte, c column, format int16, v value.Value) ([]byte, error) {
	t, inText := c.oid, format == pgtype.TextFormatCode
	switch {
	case c.declared.Kind == sql.Array:
		return s.encodeArray(dst, c, format, v.Str())
	case t == pgtype.JSONBOID && !inText:
		return append(append(dst, jsonbVersion), v.Str()...), nil
	case t == pgtype.NumericOID && inText:
		return appendNumeric(dst, v), nil
	case v.Type() >= value.TypeTime && inText && timeLayouts[t] != "":
		return microseconds(v).AppendFormat(dst, timeLayouts[t]), nil
	case t == pgtype.TimeOID:
		return binary.BigEndian.AppendUint64(dst, uint64(v.Nanos()/1000)), nil
	case t == pgtype.BoolOID:
		return s.codecs.Encode(t, format, v.Bool(), dst)
	case t == pgtype.IntervalOID && inText:
		whole, fraction, _ := strings.Cut(v.String(), ".")
		return append(append(dst, whole...), strings.TrimRight("."+fraction[:min(len(fraction), 6)], ".0")...), nil
	case t == pgtype.IntervalOID:
		return s.codecs.Encode(t, format, pgtype.Interval{
			Months: v.Months(), Days: int32(v.Days()), Microseconds: v.Clock() / 1000, Valid: true,
		}, dst)
	case inText || t == pgtype.TextOID || t == pgtype.JSONOID:
		return value.AppendText(dst, v), nil
	case t == pgtype.OIDOID:
		return binary.BigEndian.AppendUint32(dst, uint32(v.Int())), nil
	case t == pgtype.Int8OID:
		return binary.BigEndian.AppendUint64(dst, uint64(v.Int())), nil
	case v.Kind() == value.KindTime:
		return s.codecs.Encode(t, format, microseconds(v), dst)
	}
	// A binary numeric goes by way of its text, so that the two formats can't differ.
	whole, fraction, _ := strings.Cut(string(appendNumeric(nil, v)), ".")
	digits, isNumber := new(big.Int).SetString(whole+fraction, 10)
	if !isNumber {
		return nil, errResultChanged
	}
	return s.codecs.Encode(t, format, pgtype.Numeric{Int: digits, Exp: int32(-len(fraction)), Valid: true}, dst)
}

// appendNumeric writes a number without an exponent. A whole float has all of its digits, since they are read back as an exact integer.
func appendNumeric(dst []byte, v value.Value) []byte {
	if v.IsNumeric() {
		return append(dst, v.Decimal().String()...)
	}
	if v.Kind() != value.KindFloat {
		return value.AppendText(dst, v)
	}
	places := -1
	if v.Float() == math.Trunc(v.Float()) {
		places = 0
	}
	return strconv.AppendFloat(dst, v.Float(), 'f', places, 64)
}

// microseconds cuts a time to what PostgreSQL's clients can read.
func microseconds(v value.Value) time.Time {
	return time.Unix(0, v.Nanos()).UTC().Truncate(time.Microsecond)
}

// decode reads a parameter. Binary ones go by way of text, so that both
// formats mean just what a literal does.
func (s *session) decode(t oid, format int16, data []byte) (value.Value, error) {
	kind, ok := kinds[t]
	switch {
	case data == nil:
		return value.Null, nil
	case s.OtherZone() != "" && (t == pgtype.DateOID || t == pgtype.TimestampOID ||
		t == pgtype.TimestamptzOID && format == pgtype.TextFormatCode && !sql.NamesInstant(string(data))):
		// Once it is a value, nothing tells it from a time in UTC.
		return value.Null, sql.DependsOnZone("a time without an offset", s.OtherZone())
	case t == pgtype.UUIDOID && format != pgtype.TextFormatCode:
		id, err := uuid.FromBytes(data)
		return value.String(id.String()), err
	case t == pgtype.JSONBOID && format != pgtype.TextFormatCode:
		return s.decode(t, pgtype.TextFormatCode, bytes.TrimPrefix(data, []byte{jsonbVersion}))
	case !ok && t != 0:
		return value.Null, fmt.Errorf("the type with the OID %d is not supported", t)
	case format == pgtype.TextFormatCode || kind == value.TypeString || t == 0:
		if !utf8.Valid(data) {
			return value.Null, errors.New("it is not UTF-8")
		}
		switch t {
		case pgtype.DateOID:
			return bind.ParseWallClock(string(data), sql.Date)
		case pgtype.TimestampOID:
			return bind.ParseWallClock(string(data), sql.Timestamp)
		case pgtype.TimeOID:
			return bind.ParseTimeOfDay(string(data))
		}
		return bind.ParseLiteral(string(data), kind)
	}
	text, err := s.binaryAsText(t, data)
	if err != nil {
		return value.Null, err
	}
	if t == pgtype.TimeOID {
		return bind.ParseTimeOfDay(text)
	}
	return bind.ParseLiteral(text, kind)
}

// numericText leaves a numeric as it is written, for its cast to read: 1.50 keeps its zero.
func (s *session) numericText(format int16, data []byte) (v value.Value, err error) {
	text := string(data)
	if format != pgtype.TextFormatCode {
		text, err = s.binaryAsText(pgtype.NumericOID, data)
	}
	if err == nil {
		_, err = s.decode(pgtype.NumericOID, pgtype.TextFormatCode, []byte(text))
	}
	return value.String(text), err
}

// binaryAsText writes a number, a boolean, a time or an interval as a literal would have it.
func (s *session) binaryAsText(t oid, data []byte) (text string, err error) {
	if len(data) > maxBinaryNumberBytes {
		return "", errors.New("it is too long")
	}
	codec, _ := s.codecs.TypeForOID(t)
	decoded, err := codec.Codec.DecodeValue(s.codecs, t, pgtype.BinaryFormatCode, data)
	if err != nil {
		return "", err
	}
	switch v := decoded.(type) {
	case float32:
		text = strconv.FormatFloat(float64(v), 'e', -1, 64)
	case float64:
		text = strconv.FormatFloat(v, 'e', -1, 64)
	case time.Time:
		text = v.UTC().Format(time.RFC3339Nano)
	case pgtype.Time:
		text = value.Interval(0, v.Microseconds*1000).WithDays(0).String()
	case pgtype.Interval:
		text = fmt.Sprintf("%d months %d days %d microseconds", v.Months, v.Days, v.Microseconds)
	case pgtype.Numeric:
		if v.NaN || v.InfinityModifier != pgtype.Finite || v.Exp > 400 || v.Exp < -1100 {
			return "", errors.New("it is out of range")
		}
		written, err := v.MarshalJSON()
		return string(written), err
	default:
		text = fmt.Sprint(v)
	}
	return text, nil
}

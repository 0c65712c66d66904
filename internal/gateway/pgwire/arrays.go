package pgwire

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/query"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/jsontext"
)

// elementTypes gives the type of each array's elements.
var elementTypes = map[oid]oid{
	pgtype.BoolArrayOID: pgtype.BoolOID, pgtype.Int2ArrayOID: pgtype.Int2OID, pgtype.Int4ArrayOID: pgtype.Int4OID, pgtype.Int8ArrayOID: pgtype.Int8OID,
	pgtype.Float4ArrayOID: pgtype.Float4OID, pgtype.Float8ArrayOID: pgtype.Float8OID, pgtype.NumericArrayOID: pgtype.NumericOID, pgtype.OIDArrayOID: pgtype.OIDOID,
	pgtype.TextArrayOID: pgtype.TextOID, pgtype.VarcharArrayOID: pgtype.VarcharOID, pgtype.BPCharArrayOID: pgtype.BPCharOID, pgtype.NameArrayOID: pgtype.NameOID,
	pgtype.TimestamptzArrayOID: pgtype.TimestamptzOID, pgtype.TimestampArrayOID: pgtype.TimestampOID, pgtype.DateArrayOID: pgtype.DateOID,
	pgtype.TimeArrayOID: pgtype.TimeOID, pgtype.IntervalArrayOID: pgtype.IntervalOID, pgtype.UUIDArrayOID: pgtype.UUIDOID,
	pgtype.JSONArrayOID: pgtype.JSONOID, pgtype.JSONBArrayOID: pgtype.JSONBOID,
}

func arrayOf(element oid) oid {
	for array, of := range elementTypes {
		if of == element {
			return array
		}
	}
	return pgtype.TextArrayOID
}

// hasOpenElements reports whether a column is an array whose elements have the types that the events give them.
func (c column) hasOpenElements() bool {
	return c.declared.Kind == sql.Array && c.declared.ElementType == value.TypeAny
}

// narrowElements gives a type to such an array, unless it has one.
func (c *column) narrowElements(t value.Type) {
	if c.hasOpenElements() && c.oid == pgtype.TextArrayOID {
		c.oid = arrayOf(oidOf(t, false))
	}
}

// elementTypesIn returns the types of the elements of a column's arrays.
func elementTypesIn(rows [][]value.Value, column int) (types []value.Type) {
	for _, row := range rows {
		if row[column].IsNull() {
			continue
		}
		for text := range jsontext.Elements(row[column].Str()) {
			if v := (sql.Declared{}).ElementValue(text); !v.IsNull() && !slices.Contains(types, v.Type()) {
				types = append(types, v.Type())
			}
		}
	}
	return types
}

// narrowArrays gives arrays the type that all of their elements have, as other columns have that of their rows.
func narrowArrays(columns []column, rows [][]value.Value) {
	for i, c := range columns {
		if !c.hasOpenElements() || c.oid != pgtype.TextArrayOID {
			continue
		}
		if types := elementTypesIn(rows, i); len(types) == 1 {
			columns[i].narrowElements(types[0])
		}
	}
}

// narrowByRunning gives their types to the columns that are typedByRows, unless the statement needs parameters.
func (s *session) narrowByRunning(ctx context.Context, st *statement, columns []column) error {
	if len(st.params) > 0 || !slices.ContainsFunc(columns, func(c column) bool { return c.typedByRows }) {
		return nil
	}
	answer, err := s.server.cfg.Reads.Query(ctx, s.tenant, s.request(st.text, nil))
	if err != nil {
		return err
	}
	defer answer.Release()
	if !conforms(answer, columns) {
		return errResultChanged
	}
	narrowed := slices.Clone(columns)
	narrowArrays(narrowed, answer.Rows)
	for i, c := range narrowed {
		if c.typedByRows && c.oid == pgtype.TextOID {
			columns[i].oid = oidOf(typeNames[answer.Columns[i].Type], false)
		} else if c.typedByRows {
			columns[i] = c
		}
	}
	return nil
}

// checkTypedByRows fails if a column was promised as text or text[] for want of rows, and now has only numbers or only booleans.
func (st *statement) checkTypedByRows(answer *query.Answer) error {
	for i, c := range st.columns {
		if !c.typedByRows || c.oid != pgtype.TextArrayOID && c.oid != pgtype.TextOID {
			continue
		}
		types, casts := []value.Type{typeNames[answer.Columns[i].Type]}, "numeric, boolean or text"
		if c.oid == pgtype.TextArrayOID {
			types, casts = elementTypesIn(answer.Rows, i), "numeric[], boolean[] or text[]"
		}
		switch {
		case len(types) != 1 || types[0] == value.TypeString || types[0] == value.TypeAny:
		case len(st.params) == 0:
			return errResultChanged
		default:
			return errorf(notSupported, "the elements of the column %.63q are of type %s, which could not be told before the statement had its parameters: "+
				"cast it to %s", c.name, types[0], casts)
		}
	}
	return nil
}

// elementValue keeps the final zeros of a numeric.
func (c column) elementValue(text string) value.Value {
	declared := c.declared
	if declared.ElementKind == sql.Numeric {
		declared.Scale = sql.ScaleOfValue
	}
	return declared.ElementValue(text)
}

// encodeArray appends an array, which the answer has as JSON text.
func (s *session) encodeArray(dst []byte, c column, format int16, array string) ([]byte, error) {
	element, length := column{oid: elementTypes[c.oid]}, uint32(jsontext.Length(array))
	if format == pgtype.TextFormatCode {
		var failure error
		literal := sql.ArrayLiteral(array, func(text string) string {
			encoded, err := s.encode(nil, element, format, c.elementValue(text))
			failure = cmp.Or(failure, err)
			return string(encoded)
		})
		return append(dst, literal...), failure
	}
	header := []uint32{1, 1, element.oid, length, 1} // one dimension, which may have NULLs, and starts at 1
	if length == 0 {
		header = []uint32{0, 0, element.oid}
	}
	for _, n := range header {
		dst = binary.BigEndian.AppendUint32(dst, n)
	}
	for text := range jsontext.Elements(array) {
		dst = binary.BigEndian.AppendUint32(dst, ^uint32(0)) // the length of NULL
		v, start := c.elementValue(text), len(dst)
		if v.IsNull() {
			continue
		}
		if kinds[element.oid] != value.TypeString && v.Type() != kinds[element.oid] {
			return nil, errResultChanged
		}
		var err error
		dst, err = s.encode(dst, element, format, v)
		if err != nil {
			return nil, err
		}
		binary.BigEndian.PutUint32(dst[start-4:], uint32(len(dst)-start))
	}
	return dst, nil
}

var errBadArray = errors.New("it is not an array of one dimension")

// arrayElements cuts an array into its elements, of which a NULL is nil.
func arrayElements(format int16, data []byte) (elements [][]byte, err error) {
	if format == pgtype.TextFormatCode {
		array, ok := sql.ArrayElements(string(data))
		if !ok || !utf8.Valid(data) {
			return nil, errBadArray
		}
		for text := range jsontext.Elements(array) {
			elements = append(elements, nil)
			if text != "null" {
				elements[len(elements)-1] = append([]byte{}, jsontext.Unquote(text)...)
			}
		}
		return elements, nil
	}
	if len(data) < 12 || binary.BigEndian.Uint32(data) > 1 {
		return nil, errBadArray
	}
	// The number of dimensions, two other words, and two for each dimension.
	for data = data[min(12+8*int(data[3]), len(data)):]; len(data) > 0; {
		if len(data) < 4 || int(int32(binary.BigEndian.Uint32(data))) > len(data)-4 {
			return nil, errBadArray
		}
		length := int(int32(binary.BigEndian.Uint32(data)))
		elements, data = append(elements, nil), data[4:]
		if length >= 0 {
			elements[len(elements)-1], data = data[:length], data[length:]
		}
	}
	return elements, nil
}

// decodeArray reads an array parameter. It gives JSON text, whose elements keep their
// types, or if quoted an array literal, whose elements take the type of what they meet.
func (s *session) decodeArray(t oid, format int16, data []byte, quoted bool) (value.Value, error) {
	elements, err := arrayElements(format, data)
	if err != nil {
		return value.Null, err
	}
	texts := make([]string, len(elements))
	for i, element := range elements {
		of := elementTypes[t]
		if quoted && format == pgtype.TextFormatCode {
			of = 0
		}
		v, err := s.decode(of, format, element)
		if err != nil {
			return value.Null, err
		}
		texts[i] = string(value.AppendJSON(nil, v))
		if quoted && !v.IsNull() {
			texts[i] = `"` + literalEscapes.Replace(v.String()) + `"`
		}
	}
	if quoted {
		return value.String("{" + strings.Join(texts, ",") + "}"), nil
	}
	return value.String(jsontext.ArrayOf(texts)), nil
}

var literalEscapes = strings.NewReplacer(`"`, `\"`, `\`, `\\`)

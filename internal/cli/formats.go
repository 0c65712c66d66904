package cli

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/big"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/google/uuid"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// This file turns what is not JSON into events, for `shardlog send`.

// eventBuilder writes one JSON object at a time.
type eventBuilder struct{ text []byte }

func (b *eventBuilder) add(name string, valueJSON []byte) {
	separator := byte(',')
	if len(b.text) == 0 {
		separator = '{'
	}
	b.text = append(value.AppendJSON(append(b.text, separator), value.String(name)), ':')
	b.text = append(b.text, valueJSON...)
}

// finish returns the event, which is good until the next add.
func (b *eventBuilder) finish() []byte {
	if len(b.text) == 0 {
		return []byte("{}")
	}
	event := append(b.text, '}')
	b.text = event[:0]
	return event
}

func quoted(text string) []byte { return value.AppendJSON(nil, value.String(text)) }

// eachLine makes each line that is not blank the body of an event.
func eachLine(in io.Reader, emit func([]byte) error) error {
	var event eventBuilder
	lines := bufio.NewScanner(in)
	lines.Buffer(make([]byte, 256<<10), maxBodyBytes)
	for n := 1; lines.Scan(); n++ {
		if len(bytes.TrimSpace(lines.Bytes())) == 0 {
			continue
		}
		event.add("body", quoted(lines.Text()))
		if err := emit(event.finish()); err != nil {
			return fmt.Errorf("line %d: %w", n, err)
		}
	}
	return lines.Err()
}

// eachCSVRow takes the names from the first row. The columns named in asText are never read as numbers.
func eachCSVRow(in io.Reader, asText []string, emit func([]byte) error) error {
	rows := csv.NewReader(in)
	names, err := rows.Read()
	if err != nil {
		return fmt.Errorf("the first row must name the fields: %w", err)
	}
	names[0] = strings.TrimPrefix(names[0], "\uFEFF")
	for _, name := range asText {
		if !slices.Contains(names, name) {
			return fmt.Errorf("there is no column %q", name)
		}
	}
	var event eventBuilder
	for {
		row, err := rows.Read()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		for i, cell := range row {
			switch {
			case cell == "":
			case !slices.Contains(asText, names[i]) && isNumberOrBoolean(cell):
				event.add(names[i], []byte(cell))
			default:
				event.add(names[i], quoted(cell))
			}
		}
		if err := emit(event.finish()); err != nil {
			line, _ := rows.FieldPos(0)
			return fmt.Errorf("line %d: %w", line, err)
		}
	}
}

var fraction = regexp.MustCompile(`^-?(0|[1-9]\d*)\.\d+([eE][-+]?\d{1,2})?$`)

// isNumberOrBoolean leaves as text what a number would spoil: 007, an id of 30 digits, and 1e5, which may be hex.
func isNumberOrBoolean(cell string) bool {
	if n, err := strconv.ParseInt(cell, 10, 64); err == nil {
		return strconv.FormatInt(n, 10) == cell
	}
	return cell == "true" || cell == "false" || fraction.MatchString(cell)
}

// eachParquetRow gives nested columns dotted names. It undoes the JSON text of an export's columns.
func eachParquetRow(file *os.File, emit func([]byte) error) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if !info.Mode().IsRegular() {
		return errors.New("a pipe cannot hold Parquet, which is read from its end: name a file")
	}
	opened, err := parquet.OpenFile(file, info.Size())
	if err != nil {
		return err
	}
	columns, err := parquetColumns(opened)
	if err != nil {
		return err
	}
	var event eventBuilder
	number := 0
	for _, group := range opened.RowGroups() {
		err := eachRowOf(group, func(row parquet.Row) error {
			number++
			for _, v := range row {
				if v.IsNull() {
					continue
				}
				column := columns[v.Column()]
				text, err := column.convert(v)
				if err != nil {
					return fmt.Errorf("column %s: %w", column.name, err)
				}
				event.add(column.name, text)
			}
			return emit(event.finish())
		})
		if err != nil {
			return fmt.Errorf("row %d: %w", number, err)
		}
	}
	return nil
}

func eachRowOf(group parquet.RowGroup, visit func(parquet.Row) error) error {
	rows := group.Rows()
	defer rows.Close()
	batch := make([]parquet.Row, 256)
	for {
		n, readErr := rows.ReadRows(batch)
		for _, row := range batch[:n] {
			if err := visit(row); err != nil {
				return err
			}
		}
		if errors.Is(readErr, io.EOF) {
			return nil
		}
		if readErr != nil {
			return readErr
		}
	}
}

type parquetColumn struct {
	name    string
	convert func(parquet.Value) ([]byte, error)
}

// parquetColumns refuses a file before anything is sent, if a column's values could not be kept.
func parquetColumns(file *parquet.File) (columns []parquetColumn, err error) {
	var asJSON []string
	if listed, ok := file.Lookup("shardlog.json_columns"); ok {
		_ = json.Unmarshal([]byte(listed), &asJSON) // or else they stay text
	}
	for _, path := range file.Schema().Columns() {
		leaf, _ := file.Schema().Lookup(path...)
		column := parquetColumn{strings.Join(path, "."), converterFor(leaf.Node.Type())}
		if slices.Contains(asJSON, column.name) {
			column.convert = func(v parquet.Value) ([]byte, error) { return v.ByteArray(), nil }
		}
		if leaf.MaxRepetitionLevel > 0 || column.convert == nil {
			return nil, fmt.Errorf("the column %s is in a list or a map, or has a type that events lack: cast it to text", column.name)
		}
		columns = append(columns, column)
	}
	return columns, nil
}

// converterFor returns nil for a type that it does not know.
func converterFor(t parquet.Type) func(parquet.Value) ([]byte, error) {
	timeOf := func(instant func(n int64) time.Time) func(parquet.Value) ([]byte, error) {
		return func(v parquet.Value) ([]byte, error) {
			return quoted(instant(v.Int64()).UTC().Format(time.RFC3339Nano)), nil
		}
	}
	var annotation format.LogicalTypeValue
	if t.LogicalType() != nil {
		annotation = t.LogicalType().Value
	}
	switch logical := annotation.(type) {
	case nil, *format.StringType, *format.EnumType, *format.JsonType, *format.NullType:
	case *format.TimestampType:
		switch logical.Unit.Value.(type) {
		case *format.MilliSeconds:
			return timeOf(time.UnixMilli)
		case *format.MicroSeconds:
			return timeOf(time.UnixMicro)
		}
		return timeOf(func(nanos int64) time.Time { return time.Unix(0, nanos) })
	case *format.DateType:
		return timeOf(func(days int64) time.Time { return time.Unix(0, 0).UTC().AddDate(0, 0, int(int32(days))) })
	case *format.DecimalType:
		return func(v parquet.Value) ([]byte, error) { return decimalText(v, logical.Scale), nil }
	case *format.UUIDType:
		return func(v parquet.Value) ([]byte, error) {
			id, err := uuid.FromBytes(v.ByteArray())
			return quoted(id.String()), err
		}
	case *format.IntType:
		if !logical.IsSigned {
			return unsignedValue
		}
	default:
		return nil
	}
	if t.Kind() == parquet.Int96 || t.Kind() == parquet.FixedLenByteArray {
		return nil
	}
	return plainValue
}

func unsignedValue(v parquet.Value) ([]byte, error) {
	if v.Kind() == parquet.Int32 {
		return strconv.AppendUint(nil, uint64(v.Uint32()), 10), nil
	}
	return strconv.AppendUint(nil, v.Uint64(), 10), nil
}

func plainValue(v parquet.Value) ([]byte, error) {
	switch v.Kind() {
	case parquet.Boolean:
		return strconv.AppendBool(nil, v.Boolean()), nil
	case parquet.Int32:
		return strconv.AppendInt(nil, int64(v.Int32()), 10), nil
	case parquet.Int64:
		return strconv.AppendInt(nil, v.Int64(), 10), nil
	case parquet.Float:
		return finite(float64(v.Float()), 32)
	case parquet.Double:
		return finite(v.Double(), 64)
	}
	if !utf8.Valid(v.ByteArray()) {
		return nil, errors.New("a value is not UTF-8")
	}
	return quoted(string(v.ByteArray())), nil
}

func finite(f float64, bits int) ([]byte, error) {
	if math.IsNaN(f) || math.IsInf(f, 0) {
		return nil, errors.New("events cannot hold NaN or an infinity")
	}
	return strconv.AppendFloat(nil, f, 'e', -1, bits), nil
}

func decimalText(v parquet.Value, scale int32) []byte {
	unscaled := new(big.Int)
	switch v.Kind() {
	case parquet.Int32:
		unscaled.SetInt64(int64(v.Int32()))
	case parquet.Int64:
		unscaled.SetInt64(v.Int64())
	default: // big-endian, in two's complement
		digits := v.ByteArray()
		unscaled.SetBytes(digits)
		if len(digits) > 0 && digits[0] >= 0x80 {
			unscaled.Sub(unscaled, new(big.Int).Lsh(big.NewInt(1), uint(8*len(digits))))
		}
	}
	if scale == 0 {
		return unscaled.Append(nil, 10)
	}
	return fmt.Appendf(nil, "%de%d", unscaled, -scale)
}

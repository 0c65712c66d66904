package ipc

import (
	"errors"
	"fmt"
	"slices"
)

// Type is what a column holds, whatever its width or layout.
type Type uint8

// The types that can be read.
const (
	Null Type = iota
	Bool
	Int // also times of day and durations, in their own unit
	Uint
	Float
	Decimal
	Timestamp
	Date
	Text  // also binary of any length
	Bytes // binary of a fixed length
	List
	Struct
	Map // a list of structs of key and value
)

// Span marks an Int that is a length of time.
type Span uint8

// The kinds of Span.
const (
	NoSpan Span = iota
	TimeOfDay
	Duration
)

// Column is a part of the schema.
type Column struct {
	// ID numbers the stream's columns, nested ones too, from zero.
	ID       int
	Name     []byte
	Type     Type
	Span     Span
	Children []*Column
	// Unit is the nanoseconds in a step of a Timestamp, a Date or a Span.
	Unit int64
	// Scale is the decimal places of a Decimal.
	Scale int
	// IsBinary marks Bytes, and a Text that is not stated to be text.
	IsBinary bool
	// Extension names the extension type that the values are the storage of, if there is one.
	Extension []byte

	// width is the bytes in a value, or in an offset. Text without is in views,
	// and a List without has fixed items each.
	width, fixed int
	// index describes the indexes of a dictionary-encoded column.
	index      *Column
	dictionary *dictionary
}

// dictionary is values that may have come in parts.
type dictionary struct {
	column *Column
	parts  []*Array
	ends   []int
}

const (
	maxColumns = 1 << 15
	maxDepth   = 64
	// maxMetadata bounds the pairs of all columns' metadata together.
	maxMetadata = 32 * maxColumns
)

// readChildren reads a vector of Field tables.
func (r *Reader) readChildren(t table, slot, depth int) ([]*Column, error) {
	var columns []*Column
	offsets, at := t.vector(slot, 4)
	for i := 0; i < len(offsets); i += 4 {
		// Tables may be shared, so a few bytes can describe a huge tree.
		r.columns++
		if r.columns > maxColumns || depth > maxDepth {
			return nil, errors.New("the schema has too many columns, or nests too deep")
		}
		field := t.follow(at + i)
		c := &Column{ID: r.columns - 1}
		c.Name, _ = field.vector(0, 1)
		var err error
		c.Children, err = r.readChildren(field, 5, depth+1)
		if err != nil {
			return nil, err
		}
		if !c.setType(field.int(2, 1, 0), field.table(3)) {
			return nil, fmt.Errorf("column %.64q has a type that is not supported", c.Name)
		}
		if err := r.setExtension(c, field); err != nil {
			return nil, err
		}
		if encoding := field.table(4); encoding.buf != nil && !r.setDictionary(c, encoding) {
			return nil, fmt.Errorf("column %.64q has a bad dictionary", c.Name)
		}
		columns = append(columns, c)
	}
	return columns, nil
}

// setExtension refuses an extension type that is stored as bytes, such as DuckDB's HUGEINT, since those would not be its values.
// A UUID's hex digits are.
func (r *Reader) setExtension(c *Column, field table) error {
	pairs, at := field.vector(6, 4)
	r.metadata += len(pairs) / 4
	if r.metadata > maxMetadata {
		return errors.New("the schema has too much metadata")
	}
	for i := 0; i < len(pairs); i += 4 {
		pair := field.follow(at + i)
		if key, _ := pair.vector(0, 1); string(key) == "ARROW:extension:name" {
			c.Extension, _ = pair.vector(1, 1)
		}
	}
	if len(c.Extension) > 0 && string(c.Extension) != "arrow.uuid" && c.holdsBinary() {
		return fmt.Errorf("column %.64q has the type %.64q, which is not supported: cast it to text or a number", c.Name, c.Extension)
	}
	return nil
}

func (c *Column) holdsBinary() bool {
	return c.IsBinary || slices.ContainsFunc(c.Children, (*Column).holdsBinary)
}

// The members of the format's Type union.
const (
	tagNull = 1 + iota
	tagInt
	tagFloat
	tagBinary
	tagUTF8
	tagBool
	tagDecimal
	tagDate
	tagTime
	tagTimestamp
	_ // interval
	tagList
	tagStruct
	_ // union
	tagFixedBinary
	tagFixedList
	tagMap
	tagDuration
	tagLargeBinary
	tagLargeUTF8
	tagLargeList
	_ // run-end encoded
	tagBinaryView
	tagUTF8View
)

// timeUnits has the nanoseconds in each member of the format's TimeUnit.
var timeUnits = [...]int64{1e9, 1e6, 1e3, 1}

func (c *Column) setType(tag int64, t table) bool {
	set := func(typ Type, width int64, allowed ...int64) bool {
		c.Type, c.width = typ, int(width)
		return allowed == nil || slices.Contains(allowed, width)
	}
	c.IsBinary = tag == tagBinary || tag == tagLargeBinary || tag == tagBinaryView || tag == tagFixedBinary
	switch tag {
	case tagNull:
		return set(Null, 0)
	case tagBool:
		return set(Bool, 0)
	case tagInt:
		if t.int(1, 1, 0) == 0 {
			return set(Uint, t.int(0, 4, 0)/8, 1, 2, 4, 8)
		}
		return set(Int, t.int(0, 4, 0)/8, 1, 2, 4, 8)
	case tagFloat:
		return set(Float, 2<<uint16(t.int(0, 2, 0)), 2, 4, 8)
	case tagDecimal:
		c.Scale = int(t.int(1, 4, 0))
		return set(Decimal, t.int(2, 4, 128)/8, 4, 8, 16, 32)
	case tagTime:
		c.Span, c.Unit = TimeOfDay, timeUnits[t.int(0, 2, 1)]
		return set(Int, t.int(1, 4, 32)/8, 4, 8)
	case tagDuration:
		c.Span, c.Unit = Duration, timeUnits[t.int(0, 2, 1)]
		return set(Int, 8)
	case tagTimestamp:
		c.Unit = timeUnits[t.int(0, 2, 0)]
		return set(Timestamp, 8)
	case tagDate:
		unit := t.int(0, 2, 1)
		c.Unit = [...]int64{86400e9, 1e6}[unit]
		return set(Date, 4<<unit)
	case tagBinary, tagUTF8:
		return set(Text, 4)
	case tagLargeBinary, tagLargeUTF8:
		return set(Text, 8)
	case tagBinaryView, tagUTF8View:
		return set(Text, 0)
	case tagFixedBinary:
		return set(Bytes, t.int(0, 4, 0)) && c.width >= 0
	case tagList:
		return set(List, 4) && len(c.Children) == 1
	case tagLargeList:
		return set(List, 8) && len(c.Children) == 1
	case tagFixedList:
		c.fixed = int(t.int(0, 4, 0))
		return set(List, 0) && len(c.Children) == 1 && c.fixed >= 0
	case tagStruct:
		return set(Struct, 0)
	case tagMap:
		return set(Map, 4) && len(c.Children) == 1 && c.Children[0].Type == Struct && len(c.Children[0].Children) == 2
	}
	return false
}

func (r *Reader) setDictionary(c *Column, encoding table) bool {
	id := encoding.int(0, 8, 0)
	if r.dictionaries[id] == nil {
		r.dictionaries[id] = &dictionary{column: c}
	}
	c.index, c.dictionary = &Column{Type: Int, width: 4}, r.dictionaries[id]
	if t := encoding.table(1); t.buf != nil && !c.index.setType(tagInt, t) {
		return false
	}
	// Sharing is for flat values only, so that no dictionary can contain itself.
	first := c.dictionary.column
	return first == c || first.Type == c.Type && first.width == c.width && len(first.Children)+len(c.Children) == 0
}

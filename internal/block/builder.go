package block

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"unsafe"

	"github.com/lanternwatch/shardlog/internal/base/intern"
)

// uniqueAfter is how many values a field may have without a repeat before it
// stops looking for repeats.
const uniqueAfter = 256

// Builder gathers events as columns. Its memory follows the number of values,
// however sparse the fields. The zero Builder is empty.
type Builder struct {
	times []int64
	names intern.Table
	// fields[i] has name i. Those past the last name are empty and wait for reuse.
	fields []*Field
	spare  spareArrays
	// marks is nil until a row has one. lastMark is the latest, and spelledMark is scratch space.
	marks       *Field
	lastMark    Mark
	spelledMark [4 * len(Mark{})]byte
}

// spareArrays are lent to fields by kind. If each field kept its own, then blocks
// of many shapes would leave every field with the longest arrays of every kind.
type spareArrays struct {
	texts   []fieldTexts
	numbers []numbers
}

func borrow[T any](to *T, from *[]T) {
	if last := len(*from) - 1; last >= 0 {
		*to = (*from)[last]
		*from = slices.Delete(*from, last, last+1)
	}
}

// Field takes one field's values. Each must be for a later row than the last,
// and every such row must have been ended before the block is encoded.
type Field struct {
	spare *spareArrays
	fieldTexts
	// arrayRows are among textRows.
	arrayRows []uint32

	numbers numbers
	// guess is the scale at which the last float was a decimal.
	guess uint8

	bools numbers
}

type fieldTexts struct {
	textRows []uint32
	// Once direct is set, entries is simply the values, and codes is not kept.
	direct  bool
	codes   []uint32
	entries intern.Table
}

func (t *fieldTexts) size() int { return 4*(cap(t.textRows)+cap(t.codes)) + t.entries.Size() }

func (f *Field) readyTexts() {
	if f.textRows == nil {
		borrow(&f.fieldTexts, &f.spare.texts)
	}
}

func (f *Field) ready(n *numbers) {
	if n.rows == nil {
		borrow(n, &f.spare.numbers)
	}
}

func (f *Field) add(n *numbers, row uint32, v int64, scale uint8) {
	f.ready(n)
	n.add(row, v, scale)
}

// Rows counts the rows ended so far, and so is the number of the next.
func (b *Builder) Rows() int { return len(b.times) }

// Time returns a row's time.
func (b *Builder) Time(row int) int64 { return b.times[row] }

// Fields counts the names that Field was given.
func (b *Builder) Fields() int { return b.names.Len() }

// Names yields those names, which are valid until Reset.
func (b *Builder) Names() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for id := range uint32(b.Fields()) {
			if !yield(b.names.At(id)) {
				return
			}
		}
	}
}

// Grow makes room for that many more rows. Growing by steps would hold them twice over.
func (b *Builder) Grow(rows int) { b.times = slices.Grow(b.times, rows) }

// EndRow gives the next row its time.
func (b *Builder) EndRow(time int64) { b.times = append(b.times, time) }

// Field finds or adds a field, which is valid until Reset.
func (b *Builder) Field(name []byte) (*Field, error) {
	if len(name) > MaxNameBytes || string(name) == TimeField || string(name) >= markName {
		return nil, fmt.Errorf("a field cannot be named %q", name)
	}
	return b.field(name), nil
}

func (b *Builder) field(name []byte) *Field {
	id := b.names.Intern(name)
	if int(id) == len(b.fields) {
		b.fields = append(b.fields, &Field{spare: &b.spare})
	}
	return b.fields[id]
}

// Has reports whether the last value added was for row.
func (f *Field) Has(row uint32) bool {
	last := func(rows []uint32) bool { return len(rows) > 0 && rows[len(rows)-1] == row }
	return last(f.numbers.rows) || last(f.textRows) || last(f.bools.rows)
}

// AddBool adds a boolean.
func (f *Field) AddBool(row uint32, v bool) {
	var n int64
	if v {
		n = 1
	}
	f.add(&f.bools, row, n, 0)
}

// AddBools is AddBool for each of some rows, with 1 for true.
func (f *Field) AddBools(rows []uint32, values []int64) {
	n := &f.bools
	f.ready(n)
	n.rows, n.vals, n.scales = append(n.rows, rows...), append(n.vals, values...), append(n.scales, make([]uint8, len(rows))...)
}

// AddInt adds an integer.
func (f *Field) AddInt(row uint32, v int64) { f.add(&f.numbers, row, v, 0) }

// AddDecimal adds the float nearest to digits / 10^scale, without computing it.
// digits is at most 2^53 in size, and scale at most MaxScale.
func (f *Field) AddDecimal(row uint32, digits int64, scale uint8) {
	f.add(&f.numbers, row, digits, scale)
}

// AddDecimals is AddDecimal for each of some rows.
func (f *Field) AddDecimals(rows []uint32, digits []int64, scales []uint8) {
	n := &f.numbers
	f.ready(n)
	n.rows, n.vals, n.scales = append(n.rows, rows...), append(n.vals, digits...), append(n.scales, scales...)
}

// AddFloat adds a finite number.
func (f *Field) AddFloat(row uint32, v float64) {
	if n, ok := wholeNumber(v); ok {
		f.AddInt(row, n)
		return
	}
	// Only short decimals are worth finding, since a long one widens the column.
	const mostPlaces, mostDigits = 9, 1e14
	for scale := max(f.guess, 1); scale <= mostPlaces; scale++ {
		digits := math.RoundToEven(v * float64(intPowers[scale]))
		if math.Abs(digits) > mostDigits {
			break
		}
		if toFloat(int64(digits), scale) == v {
			f.guess = scale
			f.AddDecimal(row, int64(digits), scale)
			return
		}
	}
	f.add(&f.numbers, row, floatKey(v), rawScale)
}

// AddText adds a copy of a string, which must be valid UTF-8. It may read, and
// ignore, bytes between the length of s and its capacity.
func (f *Field) AddText(row uint32, s []byte) {
	f.readyTexts()
	f.textRows = append(f.textRows, row)
	if f.direct {
		f.entries.Add(s)
		return
	}
	f.noteCodes(append(f.codes, f.entries.Intern(s)))
}

// Texts counts the strings that were added.
func (f *Field) Texts() int { return len(f.textRows) }

// RepeatText is AddText of the string that was added after so many others.
func (f *Field) RepeatText(row uint32, earlier int) {
	f.textRows = append(f.textRows, row)
	if f.direct {
		f.entries.Add(f.entries.At(uint32(earlier)))
	} else {
		f.codes = append(f.codes, f.codes[earlier])
	}
}

// AddSpans is AddText for a part of data in each of some rows. A span has its start, and 32 bits higher its end.
func (f *Field) AddSpans(rows []uint32, data []byte, spans []int64) {
	f.readyTexts()
	f.textRows = append(f.textRows, rows...)
	if f.direct {
		f.entries.AddSpans(data, spans)
	} else {
		f.noteCodes(f.entries.InternSpans(f.codes, data, spans))
	}
}

func (f *Field) noteCodes(codes []uint32) {
	f.codes, f.direct = codes, len(codes) >= uniqueAfter && f.entries.Len() == len(codes)
}

// TextBytes is the size of the strings that the field has had to copy.
func (f *Field) TextBytes() int { return len(f.entries.Data) }

// AddShorts is AddText for a short string in each of some rows.
func (f *Field) AddShorts(rows []uint32, strings []intern.Short) {
	f.readyTexts()
	f.textRows = append(f.textRows, rows...)
	if f.direct {
		for _, s := range strings {
			f.entries.AddShort(s)
		}
		return
	}
	f.noteCodes(f.entries.InternShorts(f.codes, strings))
}

// Encode returns the block, and leaves the builder as it was.
func (b *Builder) Encode(effort Effort) ([]byte, error) {
	if len(b.times) == 0 {
		return nil, errors.New("a block needs at least one row")
	}
	if len(b.times) > MaxRows {
		return nil, tooLarge("more than %d rows", MaxRows)
	}
	e := newEncoder(effort)
	defer e.release()
	e.rows = len(b.times)
	e.putTimes(b.times)
	for _, id := range b.byName() {
		name, f := b.names.At(id), b.fields[id]
		e.putInts(name, Bool, f.bools.rows, f.bools.vals, 0)
		e.putNumbers(name, &f.numbers)
		e.putTexts(name, f.textRows, f.codes, &f.entries.List, idShape{})
	}
	if f := b.marks; f != nil {
		e.putTexts([]byte(markName), f.textRows, f.codes, &f.entries.List, idShape{})
	}
	return e.finish()
}

func (b *Builder) byName() []uint32 {
	ids := make([]uint32, b.Fields())
	for i := range ids {
		ids[i] = uint32(i)
	}
	slices.SortFunc(ids, func(x, y uint32) int { return bytes.Compare(b.names.At(x), b.names.At(y)) })
	return ids
}

// fieldsAndMarks returns the fields that are in use, and then the marks if there are any.
func (b *Builder) fieldsAndMarks() []*Field {
	if b.marks == nil {
		return b.fields[:b.Fields()]
	}
	return append(slices.Clip(b.fields[:b.Fields()]), b.marks)
}

// Reset empties the builder and keeps its memory.
func (b *Builder) Reset() {
	for _, f := range slices.Backward(b.fieldsAndMarks()) { // The first fields are mostly the fullest, and will borrow first.
		for _, n := range []*numbers{&f.bools, &f.numbers} {
			if n.rows != nil {
				n.reset()
				b.spare.numbers = append(b.spare.numbers, *n)
			}
		}
		if f.textRows != nil {
			f.entries.Reset()
			b.spare.texts = append(b.spare.texts, fieldTexts{textRows: f.textRows[:0], codes: f.codes[:0], entries: f.entries})
		}
		*f = Field{spare: &b.spare}
	}
	b.times, b.marks = b.times[:0], nil
	b.names.Reset()
}

// Size is the memory that the builder holds, in bytes, in use or not.
func (b *Builder) Size() int {
	size := 8*cap(b.times) + b.names.Size()
	for _, f := range b.fields {
		size += int(unsafe.Sizeof(*f)) + f.numbers.size() + f.bools.size() + f.fieldTexts.size()
	}
	if b.marks != nil {
		size += b.marks.fieldTexts.size()
	}
	for i := range b.spare.texts {
		size += b.spare.texts[i].size()
	}
	for i := range b.spare.numbers {
		size += b.spare.numbers[i].size()
	}
	return size
}

// LongestText returns the length of the longest string, if that is above atLeast.
// Otherwise it returns no more than atLeast, and mostly without a look at the strings.
func (b *Builder) LongestText(atLeast int) (longest int) {
	for _, f := range b.fields[:b.Fields()] {
		if len(f.entries.Data) <= atLeast {
			continue
		}
		for i := range uint32(f.entries.Len()) {
			longest = max(longest, len(f.entries.At(i)))
		}
	}
	return longest
}

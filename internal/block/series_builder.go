package block

import (
	"bytes"
	"errors"
	"fmt"
	"unicode/utf8"

	"github.com/lanternwatch/shardlog/internal/base/intern"
	"github.com/lanternwatch/shardlog/internal/base/lazymap"
)

// SeriesBuilder gathers samples for a block. The zero value is empty.
//
// A series is added by Begin, then its labels in any order, and then Add. One target's series come together, so
// most labels repeat those of the series before. Repeat knows them by their bytes in the request, which so need no decoding.
type SeriesBuilder struct {
	samples Samples
	starts  []uint32

	names intern.Table
	// labels[i] has name i. Those past the last name are empty and wait for reuse.
	labels []*labelBuilder
	// begun counts the calls to Begin. pending has the labels since the last, of which latest is the last or else first.
	begun   int
	pending []uint32
	latest  *labelBuilder
	first   labelBuilder
	bytes   int
	// waiting is the size of the values that have been given, but not yet copied.
	waiting int
	// long has the code of each long value that a label has had in this request. Many series may name one, at two bytes each.
	long map[longValue]uint32
}

// longValue stands for a value by where it lies in the request.
type longValue struct {
	label *labelBuilder
	first *byte
	size  int
}

// longValueBytes is the size from which looking a value up is cheaper than reading it.
const longValueBytes = 512

// bytesPerTextByte allows for a dictionary's growth, and for its encoding.
const bytesPerTextByte = 4

type labelBuilder struct {
	// value is the last that was given, and spelling its bytes in the request. Both are the request's memory.
	value, spelling []byte
	// next is the label that last followed this one, and seen is when it was last given.
	next *labelBuilder
	seen int
	// code is the value's number in entries, or unnumbered.
	code, number uint32
	runs         []Run
	name         string
	entries      intern.Table
}

// Rows counts the samples so far.
func (b *SeriesBuilder) Rows() int { return b.samples.Len() }

// Labels counts the names of labels so far.
func (b *SeriesBuilder) Labels() int { return b.names.Len() }

// Bytes is about the memory that the samples so far take, that Add will take for the labels' text, and that Encode will take for both.
func (b *SeriesBuilder) Bytes() int { return b.bytes + bytesPerTextByte*b.waiting }

// EndRequest lets go of the memory that labels were given in.
func (b *SeriesBuilder) EndRequest() {
	for _, l := range b.labels[:b.Labels()] {
		l.value, l.spelling = nil, nil
	}
	b.waiting, b.long = 0, nil
}

// Begin starts a series. Nothing is kept of the labels before, unless Add has taken them.
func (b *SeriesBuilder) Begin() { b.begun, b.pending, b.latest = b.begun+1, b.pending[:0], &b.first }

// Pending counts the series' labels so far.
func (b *SeriesBuilder) Pending() int { return len(b.pending) }

// Repeat takes labels for as long as data begins with the spelling of the one that is expected next, and returns the rest.
func (b *SeriesBuilder) Repeat(data []byte) []byte {
	latest, pending := b.latest, b.pending
	for l := latest.next; l != nil && l.seen != b.begun && len(l.spelling) > 0 && bytes.HasPrefix(data, l.spelling); l = l.next {
		l.seen, latest, pending, data = b.begun, l, append(pending, l.number), data[len(l.spelling):]
	}
	b.latest, b.pending = latest, pending
	return data
}

// Label takes one, or says what is wrong with it. An empty value is as no label. Wherever spelling comes in the
// request in place of a label, it must stand for this one, whatever follows. It may be empty.
func (b *SeriesBuilder) Label(name, value, spelling []byte) (err error) {
	if len(value) == 0 {
		return nil
	}
	l := b.latest.next
	if l == nil || l.name != string(name) {
		l, err = b.label(name)
		if err != nil {
			return err
		}
		b.latest.next = l
	}
	if l.seen == b.begun {
		return fmt.Errorf("it has the label %q twice", l.name)
	}
	if len(value) >= longValueBytes {
		err = b.setLong(l, value, spelling)
	} else if !bytes.Equal(value, l.value) {
		err = b.set(l, value, spelling, codeOfNew(value))
	}
	if err != nil {
		return err
	}
	l.seen, b.latest, b.pending = b.begun, l, append(b.pending, l.number)
	return nil
}

// notUTF8 stands in place of such a value's code.
const notUTF8 = unnumbered - 1

func codeOfNew(value []byte) uint32 {
	if utf8.Valid(value) {
		return unnumbered
	}
	return notUTF8
}

func (b *SeriesBuilder) setLong(l *labelBuilder, value, spelling []byte) error {
	const bytesPerEntry = 64
	key := longValue{l, &value[0], len(value)}
	code, isKnown := b.long[key]
	if !isKnown {
		code = l.code
		if !bytes.Equal(value, l.value) {
			code = codeOfNew(value)
		}
		lazymap.Put(&b.long, key, code)
		b.bytes += bytesPerEntry
	}
	return b.set(l, value, spelling, code)
}

func (b *SeriesBuilder) set(l *labelBuilder, value, spelling []byte, code uint32) error {
	if code == notUTF8 {
		return fmt.Errorf("the value of its label %q is not UTF-8", l.name)
	}
	if l.code == unnumbered {
		b.waiting -= len(l.value)
	}
	if code == unnumbered {
		b.waiting += len(value)
	}
	l.value, l.spelling, l.code = value, spelling, code
	return nil
}

// Add gives the labels since Begin, of which there must be some, at least one sample. The samples may be in any order,
// with times from zero to MaxMillis. It may be called again for the same labels, and a series may come again.
func (b *SeriesBuilder) Add(samples Samples) {
	const bytesPerSeries, bytesPerSample, bytesPerRun = 32, 48, 48
	series, first := uint32(len(b.starts)), b.Rows()
	for _, number := range b.pending {
		l := b.labels[number]
		if l.code == unnumbered {
			before := len(l.entries.Data)
			l.code = l.entries.Intern(l.value)
			b.bytes, b.waiting = b.bytes+bytesPerTextByte*(len(l.entries.Data)-before), b.waiting-len(l.value)
			if len(l.value) >= longValueBytes {
				b.long[longValue{l, &l.value[0], len(l.value)}] = l.code
			}
		}
		if last := len(l.runs) - 1; last >= 0 && l.runs[last].To == series && l.runs[last].Code == l.code {
			l.runs[last].To++
		} else {
			l.runs, b.bytes = append(l.runs, Run{series, series + 1, l.code}), b.bytes+bytesPerRun
		}
	}
	b.starts, b.bytes = append(b.starts, uint32(first)), b.bytes+bytesPerSeries+bytesPerSample*samples.Len()
	for i, time := range samples.Times {
		b.samples.Append(time, samples.Values[i])
	}
	if samples.Len() > 1 {
		b.samples.sortFrom(first)
	}
}

func (b *SeriesBuilder) label(name []byte) (*labelBuilder, error) {
	const bytesPerLabel = 1024
	if len(name) >= MaxNameBytes {
		return nil, fmt.Errorf("the name of one of its labels is longer than %d bytes", MaxNameBytes-1)
	}
	id := int(b.names.Intern(name))
	if id == len(b.labels) {
		b.labels = append(b.labels, new(labelBuilder))
	}
	label := b.labels[id]
	if label.name == "" {
		if len(name) == 0 || !utf8.Valid(name) {
			return nil, fmt.Errorf("a label cannot be named %q", name)
		}
		label.name, label.number, b.bytes = string(name), uint32(id), b.bytes+bytesPerLabel
	}
	return label, nil
}

// Encode returns the block.
func (b *SeriesBuilder) Encode(effort Effort) ([]byte, error) {
	if b.Rows() == 0 {
		return nil, errors.New("a block needs at least one row")
	}
	if b.Rows() > MaxRows {
		return nil, tooLarge("more than %d rows", MaxRows)
	}
	e := newEncoder(effort)
	defer e.release()
	starts := append(b.starts, uint32(b.Rows()))
	e.putSamples(starts, b.samples, AllKeys)
	for _, l := range b.labels[:b.Labels()] {
		e.putLabel(l.name, starts, l.runs, &l.entries.List)
	}
	return e.finish()
}

// Reset empties the builder and keeps its memory.
func (b *SeriesBuilder) Reset() {
	for _, l := range b.labels[:b.Labels()] {
		l.entries.Reset()
		*l = labelBuilder{entries: l.entries, runs: l.runs[:0]}
	}
	b.names.Reset()
	b.waiting, b.long = 0, nil
	b.samples.Truncate(0)
	b.starts, b.first, b.begun, b.bytes = b.starts[:0], labelBuilder{}, 0, 0
}

// Size is the memory that the builder holds, in bytes, in use or not.
func (b *SeriesBuilder) Size() int {
	size := 16*cap(b.samples.Times) + 4*cap(b.starts) + b.names.Size()
	for _, l := range b.labels {
		size += 256 + l.entries.Size() + 12*cap(l.runs)
	}
	return size
}

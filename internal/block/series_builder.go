package block

import (
	"bytes"
	"errors"
	"fmt"
	"unicode/utf8"

	"github.com/lanternwatch/shardlog/internal/base/intern"
)

// RawLabel is a label as a request has it.
type RawLabel struct{ Name, Value []byte }

// SeriesBuilder gathers samples for a block. The zero value is empty.
type SeriesBuilder struct {
	samples Samples
	starts  []uint32

	names intern.Table
	// labels[i] has name i. Those past the last name are empty and wait for reuse.
	labels []*labelBuilder
	// first stands before the first label of a series.
	first labelBuilder
	// adding has a place for each label of the series that is being added, and calls counts such series.
	adding []pendingLabel
	calls  int
	bytes  int
}

type labelBuilder struct {
	name    string
	entries intern.Table
	runs    []Run
	// last is the value of the last run. One target's series come together, so most labels repeat it.
	last []byte
	// next is the label that last followed this one, and seen is the last call that gave it.
	next *labelBuilder
	seen int
}

type pendingLabel struct {
	*labelBuilder
	repeats bool
}

// Rows counts the samples so far.
func (b *SeriesBuilder) Rows() int { return b.samples.Len() }

// Labels counts the names of labels so far.
func (b *SeriesBuilder) Labels() int { return b.names.Len() }

// Bytes is about the memory that the samples so far take, and that Encode will take for them.
func (b *SeriesBuilder) Bytes() int { return b.bytes }

// Add takes at least one sample of a series, in any order, with times from zero to MaxMillis. A series may come again.
// A label with an empty value is as none. After an error, which says what is wrong with the labels, nothing of the series is kept.
func (b *SeriesBuilder) Add(labels []RawLabel, samples Samples) error {
	const bytesPerSeries, bytesPerSample, bytesPerRun = 32, 48, 48
	if err := b.check(labels); err != nil {
		return err
	}
	series, first := uint32(len(b.starts)), b.Rows()
	for i, l := range b.adding {
		if l.labelBuilder == nil {
			continue
		}
		last := len(l.runs) - 1
		if l.repeats && l.runs[last].To == series {
			l.runs[last].To++
			continue
		}
		run := Run{From: series, To: series + 1}
		if l.repeats {
			run.Code = l.runs[last].Code
		} else {
			before := len(l.entries.Data)
			run.Code = l.entries.Intern(labels[i].Value)
			l.last, b.bytes = l.entries.At(run.Code), b.bytes+4*(len(l.entries.Data)-before)
		}
		l.runs, b.bytes = append(l.runs, run), b.bytes+bytesPerRun
	}
	b.starts, b.bytes = append(b.starts, uint32(first)), b.bytes+bytesPerSeries+bytesPerSample*samples.Len()
	for i, time := range samples.Times {
		b.samples.Append(time, samples.Values[i])
	}
	b.samples.sortFrom(first)
	return nil
}

// check sets adding.
func (b *SeriesBuilder) check(labels []RawLabel) (err error) {
	b.adding, b.calls = resize(b.adding, len(labels)), b.calls+1
	before := &b.first
	for i, l := range labels {
		if len(l.Value) == 0 {
			b.adding[i] = pendingLabel{}
			continue
		}
		label := before.next
		if label == nil || label.name != string(l.Name) {
			label, err = b.label(l.Name)
			if err != nil {
				return err
			}
			before.next = label
		}
		if label.seen == b.calls {
			return fmt.Errorf("it has the label %q twice", label.name)
		}
		repeats := bytes.Equal(l.Value, label.last)
		if !repeats && !utf8.Valid(l.Value) {
			return fmt.Errorf("the value of its label %q is not UTF-8", label.name)
		}
		b.adding[i], label.seen, before = pendingLabel{label, repeats}, b.calls, label
	}
	if before == &b.first {
		return errors.New("it has no labels")
	}
	return nil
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
		label.name, b.bytes = string(name), b.bytes+bytesPerLabel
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
	b.samples.Truncate(0)
	b.starts, b.first, b.calls, b.bytes = b.starts[:0], labelBuilder{}, 0, 0
}

// Size is the memory that the builder holds, in bytes, in use or not.
func (b *SeriesBuilder) Size() int {
	size := 16*cap(b.samples.Times) + 4*cap(b.starts) + b.names.Size()
	for _, l := range b.labels {
		size += 256 + l.entries.Size() + 12*cap(l.runs)
	}
	return size
}

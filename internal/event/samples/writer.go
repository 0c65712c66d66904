package samples

import (
	"math"

	"google.golang.org/protobuf/encoding/protowire"
)

// Label is one of a series' labels. The metric's name is the label block.NameLabel.
type Label struct{ Name, Value string }

// Writer makes a body of the format event.RemoteWrite1, for samples that came in another form. The zero value is empty.
type Writer struct {
	data, series []byte
	count        int
}

// Add writes one sample, whose labels may be in any order.
func (w *Writer) Add(labels []Label, unixMillis int64, value float64) {
	const tagBytes, valueBytes = 1, 8
	s := w.series[:0]
	for _, l := range labels {
		s = protowire.AppendVarint(append(s, byte(tagLabels)), uint64(2*tagBytes+protowire.SizeBytes(len(l.Name))+protowire.SizeBytes(len(l.Value))))
		s = protowire.AppendString(append(s, byte(tagName)), l.Name)
		s = protowire.AppendString(append(s, byte(tagText)), l.Value)
	}
	s = append(s, byte(tagSample), byte(2*tagBytes+valueBytes+protowire.SizeVarint(uint64(unixMillis))))
	s = protowire.AppendFixed64(append(s, byte(tagValue)), math.Float64bits(value))
	s = protowire.AppendVarint(append(s, byte(tagTime)), uint64(unixMillis))
	w.data, w.series, w.count = protowire.AppendBytes(append(w.data, byte(tagSeries1)), s), s, w.count+1
}

// Len counts the samples.
func (w *Writer) Len() int { return w.count }

// Bytes returns the body, which is good until the next change.
func (w *Writer) Bytes() []byte { return w.data }

// Reset empties the writer and keeps its memory.
func (w *Writer) Reset() { w.data, w.count = w.data[:0], 0 }

package block

import (
	"encoding/binary"
	"encoding/hex"

	"github.com/zeebo/xxh3"
)

// Traces are what is kept of deleted rows, so that their repeats can be told from new ones. An event leaves its mark. A sample
// leaves its time and its series' id, in a block of samples that has that id for its only label, and zero for each value.
//
// The zero Traces has none.
type Traces struct {
	Marks []Mark

	series SeriesBuilder
	full   [][]byte
}

const (
	// traceLabel is stored.
	traceLabel = "series"
	// traceBytes is about the most memory that building one block of samples' traces takes.
	traceBytes = 8 << 20
)

func (id SeriesID) spelled() []byte {
	return hex.AppendEncode(nil, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, id.high), id.low))
}

// InTraces returns the id that the series has in a block of traces.
func (id SeriesID) InTraces() SeriesID {
	return labelID(xxh3.HashString(traceLabel), string(id.spelled()))
}

// Add takes the traces of some of a block's rows.
func (t *Traces) Add(b *Block, isDeleted func(row int) bool) error {
	if b.Series > 0 {
		return t.addSamples(b, isDeleted)
	}
	return b.EachMark(b.All(), b.Get, func(row int, m Mark) {
		if isDeleted(row) {
			t.Marks = append(t.Marks, m)
		}
	})
}

func (t *Traces) addSamples(b *Block, isDeleted func(row int) bool) error {
	table, err := b.ReadSeries(b.Data())
	if err != nil {
		return err
	}
	var all, deleted Samples
	for i, id := range table.IDs {
		all.Truncate(0)
		deleted.Truncate(0)
		chunk := table.Chunk(i)
		if err := chunk.AppendTo(&all); err != nil {
			return err
		}
		for n, time := range all.Times {
			if isDeleted(table.Rows(i).From + n) {
				deleted.Append(time, 0)
			}
		}
		if deleted.Len() == 0 {
			continue
		}
		t.series.Begin()
		if err := t.series.Label([]byte(traceLabel), id.spelled(), nil); err != nil {
			return err
		}
		t.series.Add(deleted)
		if t.series.Bytes() > traceBytes {
			if _, err := t.SampleBlocks(); err != nil {
				return err
			}
		}
	}
	return nil
}

// SampleBlocks encodes the traces of the samples so far.
func (t *Traces) SampleBlocks() ([][]byte, error) {
	if t.series.Rows() > 0 {
		data, err := t.series.Encode(Fast)
		if err != nil {
			return nil, err
		}
		t.full = append(t.full, data)
		t.series.Reset()
	}
	return t.full, nil
}

package block

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/test/fixture"
)

// markOf gives the row whose field n has that number a mark of its own, one that it shares, or none.
func markOf(n int64) (Mark, bool) {
	if n%7 < 3 {
		n = -1 - n/500
	}
	sum := sha256.Sum256(fmt.Append(nil, n))
	return Mark(sum[:]), n%7 != 6
}

func buildMarked(t *testing.T, from, to int64, effort Effort) *Block {
	t.Helper()
	var b Builder
	for n := from; n < to; n++ {
		row := b.Rows()
		b.field([]byte("n")).AddInt(uint32(row), n)
		b.field([]byte("host")).AddText(uint32(row), fmt.Append(nil, "h", n%5))
		b.EndRow(n * 7919 % 100_003)
		if mark, ok := markOf(n); ok {
			b.AddMark(row, mark)
		}
	}
	b.DropRows(append([]bool{true}, make([]bool, b.Rows()-1)...))
	data, err := b.Encode(effort)
	if err != nil {
		t.Fatal(err)
	}
	opened, err := Open(data)
	if err != nil {
		t.Fatal(err)
	}
	return opened
}

// checkMarks wants each row to have its own mark, and no reader of fields to meet one.
func checkMarks(t *testing.T, b *Block) {
	t.Helper()
	rows, err := b.ReadRows()
	if err != nil {
		t.Fatal(err)
	}
	if first, end := b.FindPrefix(""); b.NumColumns() != 3 || end-first != 2 || len(rows[0].Fields) != 2 || b.TextBytes > int64(2*b.Rows) {
		t.Fatalf("the block shows %d columns, %d bytes of text and the row %v", b.NumColumns(), b.TextBytes, rows[0])
	}
	filter, err := b.FilterMarks(b.Get)
	if err != nil {
		t.Fatal(err)
	}
	middle := rows[len(rows)/2].Time
	for _, span := range []Span{b.All(), b.Between(middle, middle)} {
		got := map[int]Mark{}
		if err := b.EachMark(span, b.Get, func(row int, m Mark) { got[row] = m }); err != nil {
			t.Fatal(err)
		}
		for row := span.From; row < span.To; row++ {
			want, isMarked := markOf(rows[row].Fields["n"].(int64))
			if mark, has := got[row]; has != isMarked || has && mark != want || filter.MayHave(&want) != isMarked {
				t.Fatalf("row %d has the mark %x, want %x (%t). The filter says %t", row, mark, want, isMarked, filter.MayHave(&want))
			}
		}
		if span == b.All() && len(got) != b.MarkedRows() {
			t.Fatalf("%d rows have marks, and the header says %d", len(got), b.MarkedRows())
		}
	}
}

func TestMarksStayWithTheirRowsAndOutOfSight(t *testing.T) {
	inputs := []MergeInput{{Block: buildMarked(t, 0, 300, Fast)}, {Block: buildMarked(t, 300, 40_000, Fast), Drop: []uint64{0xf0f}}}
	checkMarks(t, inputs[0].Block)
	for _, layout := range []Layout{{}, {Keys: []string{"host"}}, {Buckets: Buckets{Field: "host", Bits: 1}}} {
		merge, err := NewMerge(inputs)
		if err != nil {
			t.Fatal(err)
		}
		merge.Layout = layout
		outputs, err := merge.Write(nil, MaxRows, Small)
		if err != nil {
			t.Fatal(err)
		}
		for _, b := range outputs {
			checkMarks(t, b)
			erased, ok, err := Erase(MergeInput{Block: b, Drop: []uint64{0x35}}, Small)
			if !ok || erased.Rows != b.Rows-4 {
				t.Fatalf("the erasure gave %t, %v", ok, err)
			}
			checkMarks(t, erased)
		}
	}
}

func TestMarksAreNotAField(t *testing.T) {
	var b Builder
	if _, err := b.Field([]byte(markName)); err == nil {
		t.Error("a field may take the name of the marks")
	}
	for i := range MaxFields {
		b.field([]byte(fmt.Sprint("f", i))).AddBool(0, true)
	}
	b.EndRow(1)
	b.AddMark(0, Mark{1})
	if _, err := b.Encode(Fast); err != nil {
		t.Errorf("beside the most fields there is no room for marks: %v", err)
	}
	for name := range b.Names() {
		if !strings.HasPrefix(string(name), "f") {
			t.Errorf("%q counts as a name", name)
		}
	}
}

func TestStoredBlockWithMarks(t *testing.T) {
	stored, err := Open(fixture.File(t, "marks.block", buildMarked(t, 0, 100, Small).Data))
	if err != nil {
		t.Fatal(err)
	}
	checkMarks(t, stored)
}

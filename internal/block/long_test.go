package block

import "testing"

// Times this many are encoded in place, by a path of their own.
func TestAHugeSortedBatchCanBeRead(t *testing.T) {
	const rows, second = maxCopiedValues + 100, int64(1e9)
	var b Builder
	b.Grow(rows)
	for i := range int64(rows) {
		b.EndRow(i / 1000 * second)
	}
	data, err := b.Encode(Fast)
	if err != nil {
		t.Fatal(err)
	}
	opened, err := Open(data)
	if err != nil {
		t.Fatal(err)
	}
	times, err := opened.Column(TimeColumn)
	if err != nil {
		t.Fatal(err)
	}
	for i := range rows {
		if got, want := times.Int(i), int64(i)/1000*second; got != want {
			t.Fatalf("row %d is at %d, want %d", i, got, want)
		}
	}
	if span := opened.Between(2000*second, 2000*second); !span.Covers(Span{2_000_000, 2_001_000}) || span.Len() > rows/10 {
		t.Errorf("one second is in rows %v", span)
	}
}

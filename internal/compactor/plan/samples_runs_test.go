package plan

import (
	"slices"
	"testing"
)

// BND8.
func TestSamplesAreMergedByTheirDecodedSize(t *testing.T) {
	p := Policy{JobBytes: 320} // which allows 100
	got := p.SampleRuns([]Run{{To: 7, DecodedBytes: 1}, {From: 7, To: 8}}, []int64{40, 40, 40, 70, 500, 60, 40, 500})
	want := []Run{{0, 2, false, 81}, {2, 3, false, 41}, {3, 4, true, 71}, {4, 5, true, 501}, {5, 7, false, 101}, {7, 8, false, 500}}
	if !slices.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}

package filesource

import "testing"

// UPG2, RCV8
func TestAFileThatAnEarlierReleaseBeganWasTypedAsAWhole(t *testing.T) {
	rows := make([]int, 10_001)
	for n := range rows {
		rows[n] = n
	}
	name := sourceName(sum{1}, 0)
	stored, err := comparisonOf(rows[:10_000]).sampleAs(name)
	if err != nil {
		t.Fatal(err)
	}
	for what, tc := range map[string]struct {
		note                pathNote
		saved, events, want uint64
	}{
		"interrupted":            {pathNote{source: name}, 5000, 10_000, 10_000},
		"interrupted at its end": {pathNote{source: name}, 9999, 10_000, 10_000},
		"interrupted and moved":  {pathNote{}, 5000, 10_000, 10_000},
		"retyped":                {pathNote{source: name}, 5000, 10_001, 5000},
		"grown":                  {pathNote{source: name, whole: "00"}, 10_000, 10_001, 10_000},
		"grown and moved":        {pathNote{}, 10_000, 10_001, 10_000},
	} {
		j := job{Sender: &Sender{files: map[string]description{name: {sample: stored}}}, last: tc.note}
		if got := j.lastLength(&identity{source: &candidate{name: name}, saved: tc.saved}, comparisonOf(rows[:tc.events]), func() bool { return what != "retyped" }); got != tc.want {
			t.Errorf("%s: typed by %d rows, want %d", what, got, tc.want)
		}
	}
}

package filesource

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/tools/eventfile"
	"github.com/lanternwatch/shardlog/test/isolate"
)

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

func TestSuchAFileIsResumedWithoutTheQueryScope(t *testing.T) {
	file, name := comparisonOf([]int{1, 2, 3, 4}), sourceName(sum{1}, 0)
	stored, err := file.sampleAs(name)
	if err != nil {
		t.Fatal(err)
	}
	j := job{Sender: &Sender{files: map[string]description{name: {sample: stored}}, cannotQuery: true}, last: pathNote{source: name}}
	j.file.Each = func(visit func(eventfile.Event) error) error { return visit(eventfile.Event{JSON: []byte(`{"n":1}`)}) }
	got := j.lastLength(&identity{source: &candidate{name: name}, saved: 2}, file, func() bool { return j.hasFirstEvent(t.Context()) })
	isolate.ExpectFailure(t, "UPG2", isolate.Limits{}, func(t *testing.T) {
		if got != 4 {
			t.Errorf("it is typed by %d rows", got)
		}
	})
}

// ZAP7
func TestAnOldFileIsNotTakenForUnchanged(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `{"started": "2027-01-04T09:00:00Z"}`)
	}))
	defer node.Close()
	api, err := client.New(client.Config{URLs: []string{node.URL}, Token: "t"})
	file, name := comparisonOf([]int{1, 2, 3, 4}), sourceName(sum{1}, 0)
	stored, failure := file.sampleAs(name)
	if err := errors.Join(err, failure); err != nil {
		t.Fatal(err)
	}
	j := job{Sender: &Sender{Client: api, Dataset: "d", files: map[string]description{name: {sample: stored}}, cannotQuery: true}, last: pathNote{source: name}}
	j.file = File{Modified: time.Unix(1, 0), Each: func(func(eventfile.Event) error) error { return nil },
		Resuming: func(events int64) error { return fmt.Errorf("typed by %d rows", events) }}
	if err := j.takeEvents(t.Context(), &identity{source: &candidate{name: name}, saved: 2}, file); fmt.Sprint(err) != "typed by 2 rows" {
		t.Error(err)
	}
}

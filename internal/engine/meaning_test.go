package engine

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"flag"
	"os"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/sql"
)

var pin = flag.Bool("pin", false, "pin the results of new queries in testdata/meaning, or of all once the meaning has changed")

const (
	corpusEvents  = "testdata/meaning/events.block"
	corpusQueries = "testdata/meaning/queries.sql"
	corpusResults = "testdata/meaning/results.json.gz"
)

// corpus is what an earlier build saved, by query.
type corpus struct {
	Meaning string
	Results map[string]pinnedResult
}

// pinnedResult has a partial of the earlier half of the events, and the digest of all of them.
type pinnedResult struct {
	Earlier []byte
	Digest  uint64
}

func readCorpus() (c corpus, err error) {
	data, err := os.ReadFile(corpusResults)
	if err != nil {
		return c, err
	}
	text, err := gzip.NewReader(bytes.NewReader(data))
	if err != nil {
		return c, err
	}
	return c, json.NewDecoder(text).Decode(&c)
}

func (c corpus) write() error {
	var data bytes.Buffer
	text := gzip.NewWriter(&data)
	return errors.Join(json.NewEncoder(text).Encode(c), text.Close(), os.WriteFile(corpusResults, data.Bytes(), 0o644))
}

// Slices outlive the build that saved them. If this fails, an upgrade would mix results of two meanings:
// raise meaningVersion, and run the test with -pin.
func TestSavedResultsKeepTheirMeaning(t *testing.T) {
	pinned, err := readCorpus()
	events, eventsErr := os.ReadFile(corpusEvents)
	queries, queriesErr := os.ReadFile(corpusQueries)
	if err := errors.Join(err, eventsErr, queriesErr); err != nil {
		t.Fatal(err)
	}
	if pinned.Meaning != Meaning() {
		if !*pin {
			t.Fatalf("the results are pinned for %q, and this is %q: run the test with -pin", pinned.Meaning, Meaning())
		}
		pinned = corpus{Meaning(), map[string]pinnedResult{}}
	}
	const middle = epoch + 100e9
	b, earlier, later := openBlock(t, events), sql.Range{Min: sql.AllTime.Min, Max: middle}, sql.Range{Min: middle + 1, Max: sql.AllTime.Max}
	for line := range strings.Lines(string(queries)) {
		text := strings.TrimSpace(line)
		plan := planOf(t, text)
		// Errors are passed on from one call to the next.
		scan := func(within sql.Range) *Partial {
			p := NewPartial(plan, nil)
			_ = p.Scan(t.Context(), b, within)
			return p
		}
		scanned, err := scan(sql.AllTime).Digest(t.Context())
		want, known := pinned.Results[text]
		if !known && *pin && err == nil {
			want.Digest = scanned
			want.Earlier, err = scan(earlier).Append(nil, Ask{})
			pinned.Results[text], known = want, true
		}
		if !known || err != nil {
			t.Fatalf("%s: pinned: %t, error: %v", text, known, err)
		}
		if scanned != want.Digest {
			t.Errorf("%s: a scan no longer gives the pinned result", text)
		}
		mixed := scan(later)
		_ = mixed.MergeBytes(bytes.Clone(want.Earlier))
		if restored, err := mixed.Digest(t.Context()); restored != want.Digest || err != nil {
			t.Errorf("%s: the saved partial no longer adds up with a new one (%v)", text, err)
		}
	}
	if *pin && !t.Failed() {
		if err := pinned.write(); err != nil {
			t.Fatal(err)
		}
	}
}

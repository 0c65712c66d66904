package elastic

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/clock/clocktest"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/test/fixture"
)

// spelt is a document whose _id and further members are given as JSON.
type spelt struct{ id, members string }

func (s spelt) request(n int) string {
	return fmt.Sprintf(`{"index":{"_index":"d","_id":%s}}`+"\n"+`{"id":%d,%s}`+"\n", s.id, n, s.members)
}

const inUTC = `"@timestamp":"1999-01-01T12:00:00.5Z"`

var respellings = [][2]spelt{
	{{`"a"`, inUTC + `,"l":[{"sku":"s","n":{"x":1,"y":2}}]`}, {`"a"`, `"l":[{"n":{"y":2,"x":1},"sku":"s"}],` + inUTC}},
	{{`"a"`, inUTC + `,"l":[1,100,0.5,0]`}, {`"a"`, inUTC + `,"l":[ 1.0, 1e2, 5E-1, -0 ]`}},
	{{`"a"`, inUTC + `,"l":["a/é\"\n"]`}, {`"a"`, inUTC + `,"l":["\u0061\/\u00e9\u0022\u000a"]`}},
	{{`"a"`, inUTC}, {`"a"`, `"@timestamp":"1999-01-01T14:00:00.500+02:00"`}},
	{{`"a/b"`, inUTC}, {`"\u0061\/b"`, inUTC}},
	{{`7`, inUTC}, {`"7"`, inUTC}},
}

// PUB1.
func TestADocumentCountsOnceHoweverItIsSpelt(t *testing.T) {
	for _, wait := range []time.Duration{0, 3 * time.Hour} {
		withNode(t, func(f *fleet, node *ledger) {
			for spelling := range 2 {
				for n, pair := range respellings {
					f.send(node, pair[spelling].request(n))
				}
				f.serve(wait)
			}
			f.wantOnce(between(0, len(respellings)))
		})
	}
}

func TestDocumentsWithOtherValuesStayApart(t *testing.T) {
	withNode(t, func(f *fleet, node *ledger) {
		others := []string{`[1,2]`, `[2,1]`, `[12]`, `[[1],2]`, `["1","2"]`, `["1\",\"2"]`, `"[1, 2]"`, `"[1,  2]"`, `[9007199254740992]`, `[9007199254740993]`,
			`[{"a":1,"b":2}]`, `[{"a":2,"b":1}]`, `[{"a":1},{"b":2}]`, `[null]`, `[]`, `[{}]`}
		for _, value := range others {
			f.send(node, spelt{`"a"`, inUTC + `,"l":` + value}.request(1))
		}
		if stored := f.stored()[1]; stored != len(others) {
			t.Errorf("%d of %d documents are stored", stored, len(others))
		}
	})
}

func (f *fleet) addAtVersion4() *ledger {
	config := ingest.Config{Log: f.logs, Blobs: f.blobs, Shards: 4, Clock: clocktest.Run(f.t, 0), ClusterVersion: func() version.Cluster { return version.V4 }}
	return &ledger{Node: ingest.New(config, slog.New(slog.DiscardHandler), nil), saved: map[string]int{}, lose: -1}
}

func TestWhatVersion4StoredIsKnownByItsSpelling(t *testing.T) {
	timeless := spelt{`7`, `"l":[1, 2]`}
	for _, wait := range []time.Duration{0, 3 * time.Hour} {
		simtime.Test(t, func(t *testing.T) {
			f := newFleet(t)
			before := f.addAtVersion4()
			var all string
			for n, pair := range respellings {
				f.send(before, pair[1].request(n))
				all += pair[1].request(n)
			}
			f.serve(wait)
			f.send(before, timeless.request(6)+spelt{`"8"`, inUTC}.request(8))
			f.deleteWhere(before, "id = 8")
			for _, entries := range f.records() {
				for _, e := range entries {
					data, isData := orPanic(shard.Decode(e.Record)).(*shard.Data)
					claim, isClaim := orPanic(shard.Decode(e.Record)).(*shard.Claim)
					if isData && data.Version != 0 || isClaim && (claim.Version != 0 || claim.Batches[len(claim.Batches)-1].Aliases != nil) {
						t.Fatalf("the last release can't read %v or %v", data, claim)
					}
				}
			}
			after := f.add(quota.Limits{})
			f.send(after, timeless.request(6)+spelt{`"9"`, inUTC}.request(7))
			f.wantDoubted(after, all+spelt{`"8"`, inUTC}.request(8), 8)
			f.wantOnce(between(0, 9))
		})
	}
}

// WRI8.
func TestAShardVoidsWhatANodeWithAStaleViewHasPrepared(t *testing.T) {
	withNode(t, func(f *fleet, node *ledger) {
		pair := respellings[0]
		f.send(node, pair[0].request(1))
		f.send(f.addAtVersion4(), timedLines(2)) // whose block suits any version
		stale := f.addAtVersion4()
		if _, err := f.try(stale, stale, pair[1].request(1)+pair[1].request(3)); !apierr.Is(err, apierr.Unavailable) {
			t.Errorf("the stale node answers %v", err)
		}
		f.send(stale, pair[1].request(1)+pair[1].request(3))
		f.send(node, pair[0].request(3))
		f.wantOnce([]int{1, 2, 3})
	})
}

// WRI3.
func TestALineCountsOnceWhateverStandsInForIt(t *testing.T) {
	wide := document("1", `{"id":1,`+inUTC+`,"a":1,"b":1,"c":1,"d":1,"e":1,"f":1,"g":1,"h":1}`)
	long := document("2", `{"id":2,`+inUTC+`,"text":"`+strings.Repeat("x", 300)+`"}`)
	bad := document("3", `{"id":3,`+inUTC+`,"text":"a "quote""}`)
	for _, wait := range []time.Duration{0, 3 * time.Hour} {
		withNode(t, func(f *fleet, ample *ledger) {
			tight := func(bytes int64) *ledger { return f.add(quota.Limits{quota.FieldNames: 7, quota.ValueBytes: bytes}) }
			for i, node := range []*ledger{tight(200), tight(100), ample, tight(200)} {
				orPanic(0, f.syslog(node, timedDocuments(10+i)+wide+long+bad))
				f.serve(wait)
			}
			f.wantOnce([]int{1, 2, 3, 10, 11, 12, 13})
		})
	}
}

// A stored row is found only by the mark that it was given, so no later build may give these others.
func TestStoredMarksOfIDs(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		f := newFleet(t)
		for i, node := range []*ledger{f.addAtVersion4(), f.add(quota.Limits{})} {
			for n, pair := range respellings {
				f.send(node, pair[1].request(10*i+n))
			}
			orPanic(0, f.syslog(node, document(fmt.Sprint("bad", i), `{"b":1, "time":"never"}`)))
		}
		var lines []string
		for _, e := range f.records()[homeOfD] {
			if claim, isClaim := orPanic(shard.Decode(e.Record)).(*shard.Claim); isClaim {
				lines = append(lines, fmt.Sprintf("%x", claim.Batches[0].Events))
			}
		}
		fixture.Lines(t, "marks.txt", lines)
	})
}

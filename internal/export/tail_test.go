package export

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/query"
	"github.com/lanternwatch/shardlog/internal/rollback"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
	"github.com/lanternwatch/shardlog/test/isolate"
)

// A tailer sends numbered events, and follows them.
type tailer struct {
	*fixture
	request TailRequest
	sent    int
	// unread has the events that are saved and not deleted, and that the tail has not given.
	unread   map[int]bool
	missed   uint64
	warnings []string
}

func newTailer(t *testing.T, where string) *tailer {
	r := &tailer{fixture: newFixtureOf(t, 4), request: TailRequest{Dataset: "d", Where: where}, unread: map[int]bool{}}
	r.exporter.Queries = r.node
	r.sendRows(3)
	clear(r.unread)
	r.read(1)
	return r
}

func (r *tailer) nextBlock(n int) writer.Block {
	var rows []block.Row
	for range n {
		rows = append(rows, block.Row{Time: int64(r.sent % 7), Fields: map[string]any{"n": int64(r.sent)}})
		r.unread[r.sent] = true
		r.sent++
	}
	data, upload, err := encodeRows(rows)
	r.must(err)
	batch := shard.Batch{Key: shard.KeyOf(fmt.Sprint(r.sent)), Keyed: true}
	return writer.Block{Bytes: data, Upload: upload, Fields: []shard.Field{{Name: "n", Types: shard.Number}}, Batches: []shard.Batch{batch}}
}

// sendRows saves a batch twice under its key.
func (r *tailer) sendRows(n int) {
	b := r.nextBlock(n)
	for range 2 {
		to, err := r.writer.Route(r.Context(), r.id, b.Batches[0].Key)
		r.must(err)
		_, err = r.writer.Save(r.Context(), r.id, to, b)
		r.must(err)
	}
}

func (r *tailer) read(limit int) (more bool) {
	r.Helper()
	r.request.Limit = limit
	page, err := r.exporter.Tail(r.Context(), query.Tenant{ID: r.id.Tenant}, r.request)
	r.must(err)
	defer page.Close()
	var events []struct{ N int }
	r.must(json.Unmarshal(fmt.Appendf(nil, "[%s]", page.Events), &events))
	for _, e := range events {
		if !r.unread[e.N] || len(events) > limit {
			r.Fatalf("event %d is old, deleted or a repeat, or one too many: %s", e.N, page.Events)
		}
		delete(r.unread, e.N)
	}
	r.request.Cursor, r.missed, r.warnings = page.Cursor, r.missed+page.Missed, append(r.warnings, page.Warnings...)
	return page.More
}

func (r *tailer) readAll() {
	for r.read(5) {
	}
}

func (r *tailer) trim(s logtypes.Shard) {
	end, err := r.exporter.Log.Committed(r.Context(), s)
	r.must(err)
	r.must(r.exporter.Log.Trim(r.Context(), s, end))
}

func (r *tailer) widen(width shard.Width) {
	_, err := dataset.New(r.writer).Configure(r.Context(), r.id, dataset.Change{Partitions: &width})
	r.must(err)
}

func TestATailGivesEachEventOnceThroughWidthsDeletesAndDrops(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			rng, where := rand.New(rand.NewPCG(seed, 0)), []string{"", "n % 2 = 0"}[seed%2]
			r := newTailer(t, where)
			for range 150 {
				switch step := rng.IntN(40); {
				case step == 0:
					r.must(dataset.New(r.writer).Drop(t.Context(), r.id, ""))
					clear(r.unread)
					r.read(1)
					r.sendRows(1)
				case step < 3:
					_, err := dataset.New(r.writer).Delete(t.Context(), r.id, dataset.Deletion{Where: "n % 3 = 0"})
					r.must(err)
					maps.DeleteFunc(r.unread, func(n int, _ bool) bool { return n%3 == 0 })
				case step < 6:
					r.widen(1 << rng.IntN(4))
				case step < 25:
					r.sendRows(1 + rng.IntN(9))
				default:
					r.read(1 + rng.IntN(20))
				}
				maps.DeleteFunc(r.unread, func(n int, _ bool) bool { return where != "" && n%2 == 1 })
			}
			r.readAll()
			if len(r.unread) > 0 || r.missed > 0 || len(r.warnings) > 0 {
				t.Errorf("it left out %v, said that it missed %d, and warned %q", slices.Sorted(maps.Keys(r.unread)), r.missed, r.warnings)
			}
		})
	}
}

func TestATailGivesAReplacementAndNotWhatThatTook(t *testing.T) {
	r := newTailer(t, "")
	r.widen(4)
	for round := range 6 {
		for range 8 {
			r.sendRows(2)
		}
		clear(r.unread)
		_, err := r.writer.Replace(t.Context(), r.id, r.nextBlock(3), "")
		r.must(err)
		r.sendRows(2)
		r.widen(2 << (round % 2))
		if round%3 == 0 {
			continue
		}
		r.readAll()
		if len(r.unread) > 0 || r.missed > 0 || len(r.warnings) > 0 {
			t.Fatalf("it left out %v, missed %d, and warned %q", r.unread, r.missed, r.warnings)
		}
	}
}

func TestATailCountsJustWhatItMisses(t *testing.T) {
	var missed uint64
	for seed := range uint64(20) {
		rng, r := rand.New(rand.NewPCG(seed, 0)), newTailer(t, "")
		for range 100 {
			switch step := rng.IntN(20); {
			case step == 0:
				names := r.exporter.Blobs.(*blobtest.Store).Names()
				r.must(r.exporter.Blobs.Delete(t.Context(), names[:rng.IntN(len(names)+1)]))
			case step < 3:
				r.trim(logtypes.Shard(rng.IntN(4)))
			case step < 4:
				r.widen(1 << rng.IntN(3))
			case step < 14:
				r.sendRows(1 + rng.IntN(9))
			default:
				r.read(1 + rng.IntN(20))
			}
		}
		r.readAll()
		if r.missed != uint64(len(r.unread)) || len(r.warnings) > 0 {
			t.Errorf("seed %d: it left out %d, said that it missed %d, and warned %q", seed, len(r.unread), r.missed, r.warnings)
		}
		missed += r.missed
	}
	if missed == 0 {
		t.Error("no tail fell behind")
	}
}

func TestATailMissesNothingOfAShardsEarlierLife(t *testing.T) {
	r := newTailer(t, "")
	r.widen(4)
	for range 20 {
		r.sendRows(1)
	}
	r.must(dataset.New(r.writer).Drop(t.Context(), r.id, ""))
	r.sendRows(1)
	for s := range logtypes.Shard(4) {
		r.trim(s)
	}
	r.request.Cursor = ""
	clear(r.unread)
	r.read(1)
	r.widen(4)
	for range 20 {
		r.sendRows(1)
	}
	r.readAll()
	if len(r.unread) > 0 || r.missed > 0 {
		t.Errorf("it left out %d, and said that it missed %d", len(r.unread), r.missed)
	}
}

// KN21. None, fewer, as many and more events come after the loss than it took.
func TestATailSaysThatTheClusterWentBackAndGivesAllThatFollows(t *testing.T) {
	for _, later := range []int{0, 2, 5, 9} {
		r := newTailer(t, "")
		home := r.exporter.Layout.Home(r.id)
		kept, err := r.exporter.Log.Committed(t.Context(), home)
		r.must(err)
		r.sendRows(5)
		r.readAll()
		r.must(r.exporter.Log.(*logtest.Log).Lose(home, kept))
		r.must((&rollback.Cluster{Log: r.exporter.Log, Blobs: r.exporter.Blobs, Layout: r.exporter.Layout, KeyWindow: time.Hour}).Reconcile(t.Context()))
		for range later {
			r.sendRows(1)
		}
		r.readAll()
		r.readAll()
		if len(r.unread) > 0 || r.missed > 0 || len(r.warnings) != 1 {
			t.Errorf("of %d events it left out %d, missed %d, and warned %q", later, len(r.unread), r.missed, r.warnings)
		}
	}
}

// countingQueries adds up the rows that its queries have scanned.
type countingQueries struct {
	*query.Node
	scanned *int64
}

func (q countingQueries) Query(ctx context.Context, tenant query.Tenant, req query.Request) (*query.Answer, error) {
	answer, err := q.Node.Query(ctx, tenant, req)
	if err == nil {
		*q.scanned += answer.Stats.RowsScanned
	}
	return answer, err
}

func TestATailsConditionIsCheckedWithoutAScan(t *testing.T) {
	r, scanned := newTailer(t, "n >= 0 OR n IS NULL -- all"), int64(0)
	r.exporter.Queries = countingQueries{r.node, &scanned}
	r.sendRows(9)
	r.readAll()
	if scanned > 0 || len(r.unread) > 0 {
		t.Errorf("it scanned %d rows, and left out %d", scanned, len(r.unread))
	}
}

func TestATailRefuses(t *testing.T) {
	r := newTailer(t, "")
	for code, requests := range map[apierr.Code][]TailRequest{
		apierr.NotFound:   {{Dataset: "other"}},
		apierr.BadRequest: {{Dataset: "other", Cursor: r.request.Cursor}, {Dataset: "d", Cursor: r.request.Cursor[:8]}, {Dataset: "d", Cursor: "!"}},
		apierr.BadQuery:   {{Dataset: "d", Where: "n >"}, {Dataset: "d", Where: "n IN (SELECT n FROM d)"}, {Dataset: "d", Where: "true GROUP BY n"}},
	} {
		for _, request := range requests {
			if _, err := r.exporter.Tail(t.Context(), query.Tenant{ID: r.id.Tenant}, request); !apierr.Is(err, code) {
				t.Errorf("%+v: got %v, want %s", request, err, code)
			}
		}
	}
}

// REC3 and STR5. The events are from 1970, so any retention takes them.
func TestATailLeavesOutWhatHasExpired(t *testing.T) {
	for _, thenDrop := range []bool{false, true} {
		t.Run(fmt.Sprint(thenDrop), func(t *testing.T) {
			r := newTailer(t, "")
			sendWidely := func() {
				r.widen(4)
				for range 20 {
					r.sendRows(1)
				}
			}
			sendWidely()
			s, err := dataset.New(r.writer).Configure(t.Context(), r.id, dataset.Change{Partitions: new(shard.Width(1)), Retention: new(time.Hour)})
			r.must(err)
			for at := range logtypes.Shard(4) {
				_, err := r.writer.Append(t.Context(), at, &shard.Expire{Dataset: r.id, KeepFields: true})
				r.must(err)
			}
			clear(r.unread)
			if thenDrop {
				r.must(dataset.New(r.writer).Narrow(t.Context(), r.id, s))
				r.must(dataset.New(r.writer).Drop(t.Context(), r.id, ""))
			}
			sendWidely()
			r.readAll()
			if len(r.unread) > 0 || r.missed > 0 {
				t.Errorf("it left out %d, and missed %d", len(r.unread), r.missed)
			}
		})
	}
}

// CON8.
func TestAFieldInAnotherCaseOrTypeDoesNotEndATail(t *testing.T) {
	r := newTailer(t, "n >= 0 OR level = 'error' OR level LIKE 'e%'")
	r.must(dataset.New(r.writer).Drop(t.Context(), r.id, ""))
	for _, field := range []string{"N", "level"} {
		r.send(field)
		r.readAll()
	}
	r.sendRows(2)
	r.readAll()
	if len(r.unread) > 0 {
		t.Errorf("it left out %v", r.unread)
	}
}

// KN14. Upkeep goes as far as it may without evicting anyone.
func TestUpkeepWaitsForATailThatHasPaused(t *testing.T) {
	r := newTailer(t, "")
	ctx, home := t.Context(), r.exporter.Layout.Home(r.id)
	step := func(record shard.Record) writer.Result {
		result, err := r.writer.Append(ctx, home, record)
		r.must(err)
		return result
	}
	for range 3 {
		r.sendRows(2)
		name, err := r.writer.NewBlob(ctx, home, 0)
		r.must(err)
		mark := step(&shard.Mark{})
		step(&shard.Checkpoint{At: mark.Position, Digest: mark.Digest, Blob: name})
	}
	step(&shard.Release{Grace: time.Hour})
	var q shard.AskCatalog
	_, err := shard.Ask(ctx, r.exporter.Log, home, &q)
	r.must(err)
	catalog, err := shard.LoadCatalog(r.exporter.Layout, home, q.Encoded, q.Digest)
	r.must(err)
	r.must(r.exporter.Log.Trim(ctx, home, catalog.Floor))
	r.readAll()
	if catalog.Floor == 0 || len(r.unread) > 0 {
		t.Errorf("with the floor at %d, it left out %d", catalog.Floor, len(r.unread))
	}
}

func TestATailGoesOnFromAnyDistance(t *testing.T) {
	isolate.ExpectFailure(t, "KN14", isolate.Limits{}, func(t *testing.T) {
		r := newTailer(t, "")
		r.sendRows(2)
		r.trim(r.exporter.Layout.Home(r.id))
		r.readAll()
		if len(r.unread) > 0 {
			t.Errorf("it left out %d", len(r.unread))
		}
	})
}

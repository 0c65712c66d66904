package elastic

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/gateway/intake"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// A way is one by which events come in. Each has its own hundred numbers.
type way int

const (
	byKey way = iota
	byBulk
	bySiftedRequest // as Loki's and OTLP's logs are
	byBulkWithIDs
	bySyslog
	bySpans
	ways
)

func (w way) hasIDs() bool { return w >= byBulkWithIDs }

// modelSource is an event that is too long for some limits, or has a field of its own, in one case of four each.
func modelSource(n int, isRespelt bool) string {
	at, list := time.Date(1999, 1, 1, 0, 0, n, 1, time.UTC), `[{"a":1,"b":2}]`
	if isRespelt {
		at, list = at.In(time.FixedZone("", 3600)), `[{"b":2.0, "a":1}]`
	}
	more := map[int]string{2: fmt.Sprintf(`,"f%d":1`, n), 3: `,"long":"` + strings.Repeat("x", 300) + `"`}[n%4]
	return fmt.Sprintf(`{"id":%d,"span":"s%[1]d","@timestamp":%q,"list":%s%s}`, n, at.Format(time.RFC3339Nano), list, more)
}

// sendBy returns the events that the sender is told are saved. It may be told nothing, or less than is so.
func (f *fleet) sendBy(w way, node *ledger, numbers []int, isRespelt bool) (told []int) {
	var bulk, lines string
	for _, n := range numbers {
		source := modelSource(n, isRespelt)
		lines += source + "\n"
		if w.hasIDs() {
			bulk += document(fmt.Sprint(n), source)
		} else {
			bulk += plainItems("d", source, 1)
		}
	}
	limits, tenant, ctx := node.limits, ingest.Tenant{ID: 1}, f.arrive()
	in := intake.New(node, 64<<20, nil, nil)
	var err error
	switch w {
	case byKey: // A duplicate's receipt says nothing of later removals.
		var receipt ingest.Receipt
		receipt, err = node.Ingest(ctx, tenant, ingest.Request{Dataset: "d", Key: fmt.Sprint(numbers), Body: strings.NewReader(lines)})
		if err == nil && !receipt.Duplicate {
			told = numbers
		}
	case bySiftedRequest, bySpans:
		batch := intake.Batch{Protocol: intake.OTLP, Tenant: tenant, Limits: limits, Dataset: "d", Key: fmt.Sprint(numbers, isRespelt), Lines: []byte(lines), Memory: in.Reserve(tenant)}
		if w == bySpans {
			batch.Identity.Field, batch.Identified = "span", true
		}
		var saved intake.Saved
		isWhole := true
		saved, err = in.SaveSifted(ctx, batch, func(intake.Refused) []byte { isWhole = false; return nil })
		if err == nil && isWhole && saved.Doubted == 0 {
			told = numbers
		}
	default:
		r := httptest.NewRequestWithContext(ctx, http.MethodPost, "/_bulk", strings.NewReader(bulk))
		if w == bySyslog {
			r.Header = syslogNGs.Clone()
		}
		var outcome *Outcome
		outcome, err = Bulk(in, r, tenant, limits)
		for i := 0; err == nil && i < len(numbers); i++ {
			if it := &outcome.items[i]; it.saved() && it.conflict() == nil {
				told = append(told, numbers[i])
			}
		}
	}
	if err != nil && limits == (quota.Limits{}) && !apierr.Is(err, apierr.Unavailable) {
		f.t.Errorf("%v got %v", numbers, err)
	}
	return told
}

// visible counts the rows that a query would see, if each delete names one id.
func (f *fleet) visible() map[int]int {
	counts := map[int]int{}
	for s := range logtypes.Shard(fleetLayout.Shards) {
		q := shard.AskBlocks{Dataset: datasetD, First: shard.AllTimes.First, Last: shard.AllTimes.Last}
		orPanic(shard.Ask(f.t.Context(), f.logs, s, &q))
		for _, b := range q.Found.Blocks {
			data := orPanic(f.blobs.Get(f.t.Context(), b.Blob.Name(s), 0, int64(b.Bytes)))
			for _, row := range orPanic(orPanic(block.Open(data)).ReadRows()) {
				id, hasID := row.Fields["id"].(int64)
				takesIt := func(d shard.Predicate) bool { return d.Where == fmt.Sprint("id = ", id) }
				if hasID && !slices.ContainsFunc(q.Found.DeletesFor(b), takesIt) {
					counts[int(id)]++
				}
			}
		}
	}
	return counts
}

// Every way in meets removals, and tries that race, come after the key window, are batched anew or respelt, or meet other limits.
// No event is there twice, none is back within the key window after it was taken, and none that succeeds is missing.
func TestEventsCountOnceByEveryWayInAndStayGone(t *testing.T) {
	for seed := range uint64(5) {
		withNode(t, func(f *fleet, node *ledger) {
			rng, taken := rand.New(rand.NewPCG(seed, 0)), map[int]time.Time{}
			orPanic(0, f.resize(node, "d", shard.Width(1<<rng.IntN(3))))
			f.send(node, timedDocuments(1000))
			for _, limits := range []quota.Limits{{}, {quota.ValueBytes: 100}, {quota.FieldNames: 9}, {quota.StoredBytes: 10}} {
				f.add(limits)
			}
			for step := range 120 {
				time.Sleep(time.Second)
				before, told := f.visible(), make([][]int, 1+rng.IntN(2))
				w, first := way(rng.IntN(int(ways))), 4*rng.IntN(2)
				switch rng.IntN(24) {
				case 0, 1, 2:
					f.serve(80 * time.Minute)
				case 3, 4:
					orPanic(node.Delete(f.arrive(), ingest.Tenant{ID: 1}, ingest.Deletion{Dataset: "d", Where: fmt.Sprint("id = ", 100*int(w)+rng.IntN(8)), Key: fmt.Sprint(step)}))
				case 5:
					orPanic(node.Ingest(f.arrive(), ingest.Tenant{ID: 1}, ingest.Request{Dataset: "d", Key: fmt.Sprint(step), Body: strings.NewReader(`{"id":-1}`), Replaces: true}))
				case 6:
					orPanic(0, f.resize(node, "d", shard.Width(1<<rng.IntN(3))))
				case 7: // What it takes may be loaded again.
					f.drop(node)
					time.Sleep(time.Minute)
					f.send(node, timedDocuments(2000+step))
					clear(before)
					clear(taken)
				default:
					var tries sync.WaitGroup
					for i := range told {
						numbers, through := between(100*int(w)+first, 100*int(w)+first+4), f.nodes[rng.IntN(len(f.nodes))]
						if w.hasIDs() {
							numbers = between(100*int(w)+rng.IntN(4), 100*int(w)+4+rng.IntN(5))
						}
						isRespelt := w.hasIDs() && rng.IntN(2) == 0
						tries.Go(func() { told[i] = f.sendBy(w, through, numbers, isRespelt) })
					}
					tries.Wait()
				}
				now := f.visible()
				for n := range before {
					if now[n] == 0 {
						taken[n] = time.Now()
					}
				}
				for n, rows := range now {
					if at, wasTaken := taken[n]; rows > 1 || wasTaken && time.Since(at) < time.Hour {
						t.Fatalf("seed %d, step %d: event %d has %d rows, and was taken at %v", seed, step, n, rows, at)
					}
				}
				for _, n := range slices.Concat(told...) {
					if now[n] == 0 {
						t.Fatalf("seed %d, step %d: event %d succeeds, and is missing", seed, step, n)
					}
				}
			}
		})
	}
}

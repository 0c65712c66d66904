package elastic

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/gateway/intake"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

var fleetLayout = shard.Layout{Shards: 4}

// documents has one for each number, which is its _id and its field id.
func documents(numbers ...int) string {
	var body strings.Builder
	for _, n := range numbers {
		body.WriteString(document(fmt.Sprint(n), fmt.Sprintf(`{"id":%d,"text":"of %[1]d","odd":%t}`, n, n%2 == 1)))
	}
	return body.String()
}

// timedDocuments is documents with a time of their own, which is as many seconds into 1999 as their number.
func timedDocuments(numbers ...int) string {
	var body strings.Builder
	for _, n := range numbers {
		body.WriteString(document(fmt.Sprint(n), timedSource(n)))
	}
	return body.String()
}

func timedSource(n int) string {
	return fmt.Sprintf(`{"id":%d,"time":%q}`, n, time.Date(1999, 1, 1, 0, 0, n, 1, time.UTC).Format(time.RFC3339Nano))
}

// timedLines is timedDocuments without ids.
func timedLines(numbers ...int) (body string) {
	for _, n := range numbers {
		body += plainItems("d", timedSource(n), 1)
	}
	return body
}

func document(id, text string) string {
	return fmt.Sprintf(`{"index":{"_index":"d","_id":%q}}`+"\n%s\n", id, text)
}

func between(from, to int) (numbers []int) {
	for n := from; n < to; n++ {
		numbers = append(numbers, n)
	}
	return numbers
}

// stored counts the rows in all blocks by their field id.
func (f *fleet) stored() map[int]int {
	f.t.Helper()
	counts := map[int]int{}
	for _, row := range f.rows() {
		id := int(row.Fields["id"].(int64))
		if odd, has := row.Fields["odd"]; has && (odd != (id%2 == 1) || row.Fields["text"] != fmt.Sprint("of ", id)) {
			f.t.Errorf("a row has another's values: %v", row)
		}
		counts[id]++
	}
	return counts
}

func (f *fleet) rows() (all []block.Row) {
	f.t.Helper()
	must := func(err error) {
		if err != nil {
			f.t.Fatal(err)
		}
	}
	for s := range logtypes.Shard(fleetLayout.Shards) {
		var q shard.AskSnapshot
		_, err := shard.Ask(f.t.Context(), f.logs, s, &q)
		must(err)
		m := shard.NewMachine(fleetLayout, s)
		must(m.Restore(q.Snapshot))
		for _, upload := range m.LiveBlocks() {
			if isTombstone(m.Catalog(), upload.Blob) {
				continue
			}
			data, err := f.blobs.Get(f.t.Context(), upload.Blob.Name(s), 0, int64(upload.Bytes))
			must(err)
			b, err := block.Open(data)
			must(err)
			rows, err := b.ReadRows()
			must(err)
			all = append(all, rows...)
		}
	}
	return all
}

func (f *fleet) send(l *ledger, body string) {
	f.t.Helper()
	if saved, err := f.try(l, l, body); err != nil || len(saved) == 0 {
		f.t.Errorf("%d items are told that they are saved: %v", len(saved), err)
	}
}

func (f *fleet) wantOnce(numbers []int) {
	f.t.Helper()
	counts := f.stored()
	for _, n := range numbers {
		if counts[n] != 1 {
			f.t.Fatalf("document %d is stored %d times", n, counts[n])
		}
	}
}

func (f *fleet) repartition(width shard.Width) error {
	c, id := writer.New(writer.Config{Log: f.logs, Blobs: f.blobs, Layout: fleetLayout}), shard.DatasetID{Tenant: 1, Name: "d"}
	s, err := c.Converge(f.t.Context(), id)
	if err != nil {
		return err
	}
	return dataset.New(c).Resize(f.t.Context(), id, s.Settings, width)
}

// KN8.
func TestDocumentsThatAreBatchedAnewCountOnce(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		f := newFleet(t)
		nodes := []*ledger{f.add(quota.Limits{}), f.add(quota.Limits{})}
		for i, width := range []shard.Width{4, 2, 1, 4} {
			f.send(nodes[i%2], documents(between(100*i, 100*i+500)...))
			f.send(nodes[0], documents(7, 100*i+499, 100*i+500, 100*i+500))
			f.send(nodes[1], documents(i, i+1))
			f.send(nodes[0], documents(i, i+1))
			f.send(nodes[1], document("bad", `{"id":-1,"time":"never"}`)+documents(i, 100*i+501))
			f.send(nodes[1], document("bad", `{"id":-1,"time":"never"}`)+documents(i))
			f.send(nodes[0], documents(i)+wideItems("other", 1000+i, 1001+i))
			if err := f.repartition(width); err != nil {
				t.Fatal(err)
			}
		}
		f.wantOnce(append(between(0, 802), between(1000, 1004)...))
	})
}

func TestALargeRequestIsClaimedInParts(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		f, all := newFleet(t), between(0, shard.MaxClaimed+10)
		node := f.add(quota.Limits{})
		f.send(node, documents(shard.MaxClaimed+5))
		f.send(node, documents(all...))
		f.send(node, documents(0, shard.MaxClaimed+9))
		f.wantOnce(all)
	})
}

func TestOnlyTheSameIDWithTheSameContentsIsARepeat(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		f, want := newFleet(t), 0
		node := f.add(quota.Limits{})
		for i, c := range []struct {
			id, fields string
			isNew      bool
		}{
			{"a", `"x":1,"y":2`, true}, {"a", `"y":2.0, "x":1`, false}, {"b", `"x":1,"y":2`, true},
			{"a", `"x":2,"y":1`, true}, {"a", `"x":true,"y":2`, true}, {"a", `"x":"1","y":2`, true},
			{"a", `"x":0.1,"y":2`, true}, {"a", `"x":1,"y":2,"z":""`, true}, {"a", `"x":1`, true},
			{"a", `"x":1,"time":1700000000`, true}, {"a", `"x":1,"time":1700000001`, true}, {"a", `"time":1700000001,"x":1`, false},
			{"", `"x":1`, true}, {"", `"x":1`, true},
		} {
			time.Sleep(time.Second)
			f.send(node, documents(i+1)+document(c.id, `{"id":0,`+c.fields+"}"))
			if c.isNew {
				want++
			}
			if got := f.stored()[0]; got != want {
				t.Fatalf("after %+v, %d are stored, want %d", c, got, want)
			}
		}
		for other := range 2 {
			r := httptest.NewRequest("POST", "/_bulk", strings.NewReader(documents(1, 100+other)))
			r.Header.Set("Idempotency-Key", "meant as new")
			if _, err := Bulk(intake.New(node, 64<<20, nil, nil), r, ingest.Tenant{ID: 1}, quota.Limits{}); err != nil || f.stored()[1] != 2 {
				t.Errorf("under a key of its own, it is stored %d times: %v", f.stored()[1], err)
			}
		}
	})
}

// holdFirstData holds up the next Data record, whose events are claimed by then.
func (f *fleet) holdFirstData() (release func()) {
	var held atomic.Bool
	released := make(chan struct{})
	f.logs.SetHook(func(_ context.Context, call logtest.Call) error {
		if r, _ := shard.Decode(call.Record); r != nil {
			if _, isData := r.(*shard.Data); isData && held.CompareAndSwap(false, true) {
				<-released
			}
		}
		return nil
	})
	return func() { close(released) }
}

func TestAClaimThatIsHeldUpNeitherLosesNorDoublesADocument(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		f := newFleet(t)
		paused, other := f.add(quota.Limits{}), f.add(quota.Limits{})
		release := f.holdFirstData()
		var first sync.WaitGroup
		first.Go(func() { f.send(paused, documents(1, 2, 3)) })
		time.Sleep(time.Second)
		f.send(other, documents(2, 3, 4))
		if got := f.stored(); !maps.Equal(got, map[int]int{2: 1, 3: 1, 4: 1}) {
			t.Errorf("while the first is held up: %v", got)
		}
		release()
		first.Wait()
		f.wantOnce(between(1, 5))
	})
}

func TestRacingShippersCountEachDocumentOnceThroughFaults(t *testing.T) {
	for seed := range uint64(8) {
		simtime.Test(t, func(t *testing.T) {
			f, faults := newFleet(t), rand.New(rand.NewPCG(seed, 0))
			nodes := []*ledger{f.add(quota.Limits{}), f.add(quota.Limits{}), f.add(quota.Limits{})}
			f.send(nodes[0], documents(0))
			var mu sync.Mutex
			f.logs.SetHook(func(context.Context, logtest.Call) error {
				mu.Lock()
				delay, fails := time.Duration(faults.ExpFloat64()*float64(30*time.Millisecond)), faults.IntN(40) == 0
				mu.Unlock()
				time.Sleep(delay)
				if fails {
					return log.ErrUnavailable
				}
				return nil
			})
			var all sync.WaitGroup
			all.Go(func() {
				for _, width := range []shard.Width{4, 1, 2, 4} {
					_ = f.repartition(width) // the writers finish it
					time.Sleep(2 * time.Second)
				}
			})
			for shipper := range uint64(4) {
				all.Go(func() {
					rng := rand.New(rand.NewPCG(seed, 1+shipper))
					for next := 0; next < 200; {
						node, end := nodes[rng.IntN(len(nodes))], next+1+rng.IntN(20)
						if _, err := f.try(node, node, documents(between(next, end)...)); err == nil {
							next = end
						}
					}
				})
			}
			all.Wait()
			f.logs.SetHook(func(context.Context, logtest.Call) error { return nil })
			time.Sleep(time.Minute)
			f.wantOnce(between(0, 200))
		})
	}
}

// crowdedFleet has log nodes with room for about 1,500 ids, and has saved 10,000.
func crowdedFleet(t *testing.T) (*fleet, *ledger) {
	f, memory := newFleet(t), shard.NewLedger(1<<20)
	f.logs = logtest.New(func(s logtypes.Shard) log.Machine { return memory.NewMachine(fleetLayout, s) })
	node := f.add(quota.Limits{})
	for from := 0; from < 10_000; from += 100 {
		f.send(node, documents(between(from, from+100)...))
	}
	return f, node
}

func TestIDsThatOutgrowTheirRoomRefuseNothing(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		f, node := crowdedFleet(t)
		f.send(node, documents(between(9000, 10_001)...))
		f.wantOnce(between(0, 10_001))
		var q shard.AskSnapshot
		if _, err := shard.Ask(t.Context(), f.logs, fleetLayout.Home(shard.DatasetID{Tenant: 1, Name: "d"}), &q); err != nil || len(q.Snapshot) > 64<<10 {
			t.Errorf("the home's state has %d bytes: %v", len(q.Snapshot), err)
		}
	})
}

func TestAResendOfMoreIDsThanThereIsRoomForCountsOnce(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		f, node := crowdedFleet(t)
		for from := 5000; from < 10_100; from += 70 {
			if doubted := f.doubted(node, documents(between(from, from+70)...)); len(doubted) > 0 {
				t.Fatalf("%v get 409, though they are new or remembered", doubted)
			}
		}
		f.wantOnce(between(0, 10_100))
		f.wantDoubted(node, documents(7000, 20_000))
		f.wantOnce([]int{7000, 20_000})
	})
}

// KN8.
func TestADocumentCountsOnceAfterMoreIDsThanThereIsRoomFor(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		f, node := crowdedFleet(t)
		f.send(node, documents(1))
		f.wantOnce([]int{1})
	})
}

package elastic

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/clock/clocktest"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/gateway/intake"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// fleet is ingest nodes with clocks on one log.
type fleet struct {
	t     *testing.T
	logs  *logtest.Log
	blobs *blobtest.Store
	nodes []*ledger
}

func newFleet(t *testing.T) *fleet {
	return &fleet{t: t, blobs: blobtest.NewStore(),
		logs: logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(shard.Layout{Shards: 4}, s) })}
}

func (f *fleet) add(limits quota.Limits) *ledger {
	l := &ledger{saved: map[string]int{}, limits: limits, lose: -1}
	config := ingest.Config{Log: f.logs, Blobs: f.blobs, Shards: 4, Clock: clocktest.Run(f.t, 0), Limits: func(shard.TenantID) quota.Limits { return limits }}
	l.Node = ingest.New(config, slog.New(slog.DiscardHandler), nil)
	f.nodes = append(f.nodes, l)
	return l
}

func (f *fleet) saved() map[string]int {
	all := map[string]int{}
	for _, l := range f.nodes {
		for id, times := range l.saved {
			all[id] += times
		}
	}
	return all
}

// try returns the ids that a request is told are saved.
func (f *fleet) try(l *ledger, to intake.Ingester, body string) (map[string]int, error) {
	r := httptest.NewRequest("POST", "/_bulk", strings.NewReader(body)).WithContext(clocktest.Arrive(f.t.Context(), ""))
	outcome, err := Bulk(intake.New(to, 64<<20, nil, nil), r, ingest.Tenant{ID: 1}, l.limits)
	if err != nil {
		return nil, err
	}
	defer outcome.release()
	saved := map[string]int{}
	for _, it := range outcome.items {
		if it.saved() {
			saved[ids.FindStringSubmatch(string(it.document))[1]]++
		}
	}
	return saved, nil
}

func (f *fleet) resize(l *ledger, name string, width shard.Width) error {
	_, err := l.Configure(clocktest.Arrive(f.t.Context(), fmt.Sprint(time.Now().UnixNano())), ingest.Tenant{ID: 1}, name, dataset.Change{Partitions: &width})
	return err
}

// heldIndex holds up the batches of the index "new".
type heldIndex struct {
	*ledger
	release chan struct{}
}

func (h heldIndex) Ingest(ctx context.Context, t ingest.Tenant, r ingest.Request) (ingest.Receipt, error) {
	if r.Dataset == "new" {
		<-h.release
	}
	return h.ledger.Ingest(ctx, t, r)
}

// CM3. One try is held up, and another is refused an index, which may then be made with any width.
func TestNoTrySavesARefusedIndexOnceItIsADataset(t *testing.T) {
	for n := range 12 {
		simtime.Test(t, func(t *testing.T) {
			f, body := newFleet(t), wideItems("d", 0, 5)+wideItems("new", 5, 6+n)
			low, high := f.add(quota.Limits{quota.Datasets: 1}), f.add(quota.Limits{})
			held, slow := heldIndex{high, make(chan struct{})}, make(chan error)
			go func() { _, err := f.try(high, held, body); slow <- err }()
			time.Sleep(3 * time.Second)
			first, err := f.try(low, low, body)
			if err == nil && n%3 > 0 {
				err = f.resize(high, "new", 1<<(n%3))
			}
			if err != nil || len(first) != 5 {
				t.Fatalf("%d items are saved: %v", len(first), err)
			}
			close(held.release)
			if err := <-slow; !apierr.Is(err, apierr.Unavailable) {
				t.Errorf("case %d: the try that was held up got %v", n, err)
			}
			time.Sleep(50 * time.Minute)
			if again, err := f.try(high, high, body); err != nil || !maps.Equal(again, first) || !maps.Equal(f.saved(), first) {
				t.Errorf("case %d: the repeat was told of %d items, and %d are saved: %v", n, len(again), len(f.saved()), err)
			}
		})
	}
}

// CM3. Nodes differ in their limits, reads fail, and widths change.
func TestTriesThatRaceAreAllToldTheSame(t *testing.T) {
	for seed := range uint64(100) {
		simtime.Test(t, func(t *testing.T) {
			var mu sync.Mutex
			rng, f := rand.New(rand.NewPCG(seed, 0)), newFleet(t)
			n := func(below int) int { mu.Lock(); defer mu.Unlock(); return rng.IntN(below) }
			free, body, next := f.add(quota.Limits{}), "", 0
			for _, name := range []string{"a", "b", "c"} {
				if n(2) == 0 {
					_, _ = f.try(free, free, wideItems(name, 1000, 1001+n(20)))
				}
				if count := []int{0, 2, 20, 70}[n(4)]; count > 0 || name == "c" && body == "" {
					body, next = body+wideItems(name, next, next+count+1), next+count+1
				}
			}
			clear(free.saved)
			f.logs.SetHook(func(_ context.Context, call logtest.Call) error {
				time.Sleep(time.Duration(n(20)+n(30)/29*n(1500)) * time.Millisecond)
				if call.Method == "Inspect" && n(150) == 0 {
					return log.ErrUnavailable
				}
				return nil
			})
			var all sync.WaitGroup
			replies := make([]map[string]int, 4)
			for i := range replies {
				l := f.add(quota.Limits{quota.Datasets: int64(n(3)), quota.FieldNames: []int64{0, 1, 15, 50}[n(4)]})
				all.Go(func() { time.Sleep(time.Duration(n(3000)) * time.Millisecond); replies[i], _ = f.try(l, l, body) })
			}
			all.Go(func() { time.Sleep(time.Duration(n(5000)) * time.Millisecond); _ = f.resize(free, "b", 1<<n(3)) })
			all.Wait()
			f.logs.SetHook(nil)
			time.Sleep(time.Minute)
			last, err := f.try(free, free, body)
			if err != nil || len(last) == 0 || !maps.Equal(last, f.saved()) {
				t.Errorf("seed %d: the last try was told of %d items, and %d are saved: %v", seed, len(last), len(f.saved()), err)
			}
			for _, reply := range replies {
				if len(reply) > 0 && !maps.Equal(reply, last) {
					t.Errorf("seed %d: one try was told of %d items, and the last of %d", seed, len(reply), len(last))
				}
			}
		})
	}
}

// aborts sends requests with 100 indexes that are refused, until one fails or its good item is refused too.
// It returns how many AbortKey records there were, with and without a receipt.
func (f *fleet) forgoes(l *ledger, requests int, withAGoodItem bool) (receipts, others int64) {
	var with, without atomic.Int64
	f.logs.SetHook(func(_ context.Context, call logtest.Call) error {
		if record, _ := shard.Decode(call.Record); call.Done {
			if r, ok := record.(*shard.AbortKey); ok && r.Selection != 0 {
				with.Add(1)
			} else if ok {
				without.Add(1)
			}
		}
		return nil
	})
	for id := range requests {
		var body strings.Builder
		if withAGoodItem {
			fmt.Fprintf(&body, `{"index":{"_index":"d"}}`+"\n"+`{"id":%d}`+"\n", id)
		}
		for i := range 100 {
			fmt.Fprintf(&body, `{"index":{"_index":"d%d"}}`+"\n"+`{"id":%d,"text":"this is too long"}`+"\n", i, id)
		}
		if saved, err := f.try(l, l, body.String()); err != nil || withAGoodItem && len(saved) == 0 {
			break
		}
	}
	return with.Load(), without.Load()
}

// SL3.
func TestRefusalsCountAgainstTheKeysThatATenantMayHave(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		f := newFleet(t)
		l := f.add(quota.Limits{quota.ValueBytes: 10, quota.RememberedKeys: 1000})
		for i := range 100 {
			if err := f.resize(l, fmt.Sprint("d", i), 1); err != nil {
				t.Fatal(err)
			}
		}
		if receipts, _ := f.forgoes(l, 50, true); receipts < 800 || receipts > 1100 {
			t.Errorf("%d keys were taken", receipts)
		}
	})
}

// SL3.
func TestRequestsThatSaveNothingLeaveLittleInTheShards(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		f := newFleet(t)
		l := f.add(quota.Limits{quota.ValueBytes: 10})
		if _, entries := f.forgoes(l, 200, false); entries > 17000 {
			t.Errorf("the shards remember %d refusals", entries)
		}
		time.Sleep(time.Minute)
		if _, entries := f.forgoes(l, 2, false); entries != 200 {
			t.Errorf("a minute later, %d of 200 refusals were told", entries)
		}
	})
}

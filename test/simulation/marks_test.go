package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/clock/clocktest"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/query"
	"github.com/lanternwatch/shardlog/internal/rollback"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

const (
	// resendFor is several lives of a key, which outlives shortKeyWindow by two lives of a request.
	resendFor      = 3 * time.Minute
	shortKeyWindow = 10 * time.Second
	// Deletes take only the events whose numbers are multiples of deletedEvery.
	deletedEvery = 5
	// fewClaimsBytes leaves room for some dozens of claimed events.
	fewClaimsBytes = 16 << 10
)

// A shipment is one request. Its events have times of their own, and either all have ids or none has.
type shipment struct {
	events  []int
	withIDs bool
}

// resender sends events again, however late, and those with ids in other company.
type resender struct {
	*world
	epoch atomic.Uint64

	mu        sync.Mutex
	shipments []shipment
	// owed are the events that were acknowledged since the last loss, and that no delete takes. losses counts the losses that have begun or ended.
	owed   []int
	losses int
}

// Claims lose their room, keys age, blocks are merged and erased, the dataset is repartitioned, and for odd seeds shards lose records.
func TestEventsCountOnceHoweverLateTheyComeAgain(t *testing.T) {
	all := &totals{counts: map[string]float64{}}
	t.Run("seed", func(t *testing.T) {
		for seed := range max(*seeds/3, 2) {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				simtime.Test(t, func(t *testing.T) { simulateResends(t, seed, all) })
			})
		}
	})
	for _, path := range []string{"ingest_lookups_total", "ingest_repeated_events_total", "compactions_total committed", "told of a delete", "losses"} {
		t.Logf("%s: %.0f", path, all.counts[path])
		if all.counts[path] == 0 {
			t.Errorf("%s never happened", path)
		}
	}
}

func (t *totals) count(name string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.counts[name]++
}

func simulateResends(t *testing.T, seed uint64, all *totals) {
	r := &resender{world: newWorld(t, seed, all, shard.NewLedger(fewClaimsBytes<<(seed%3*2)))}
	r.keyWindow, r.clock = shortKeyWindow, clocktest.Run(t, 0)
	ctx, stop := context.WithCancel(t.Context())
	var nodes, clients sync.WaitGroup
	defer nodes.Wait()
	defer stop()
	r.startNodes(ctx, seed, &nodes)
	r.ship(newDice(seed, 2), shipment{events: []int{int(r.nextID.Add(1))}})
	steps := []func(*dice){r.sendNew, r.sendNew, r.regroup, r.regroup, r.sendAgain, r.deleteSome, r.repartition, r.count}
	if seed%2 == 1 {
		steps = append(steps, r.lose)
	}
	end := time.Now().Add(resendFor)
	for i, step := range steps {
		clients.Go(func() {
			for d := newDice(seed, uint64(100+i)); time.Now().Before(end); time.Sleep(d.upTo(time.Second)) {
				step(d)
			}
		})
	}
	clients.Wait()
	r.net.healed.Store(true)
	r.net.late.Wait()
	time.Sleep(2 * longPause)
	for _, s := range r.shipments {
		r.ship(newDice(seed, 3), s)
	}
	if !r.check(newDice(seed, 4)) {
		t.Error("no answer once healed")
	}
}

// inEpoch has a call name the epoch, as a sender does once it has replayed what was lost.
func (r *resender) inEpoch(ctx context.Context) context.Context {
	return writer.WithEpoch(ctx, shard.Epoch(r.epoch.Load()))
}

// persistInEpoch is persist for a call that a loss may overtake.
func (r *resender) persistInEpoch(d *dice, send func(context.Context, *ingest.Node) error) {
	r.persist(d, func(ctx context.Context, n *ingest.Node) error {
		err := send(r.inEpoch(ctx), n)
		if apierr.Is(err, apierr.EpochRequired) || apierr.Is(err, apierr.KeyExpired) {
			return apierr.New(apierr.Unavailable, "%v", err)
		}
		return err
	})
}

// ship does what a gateway does: it saves a batch, and confirms the events that this try has not saved.
func (r *resender) ship(d *dice, s shipment) {
	r.mu.Lock()
	losses := r.losses
	r.mu.Unlock()
	var body strings.Builder
	for _, n := range s.events { // The times are out of order, so that new events meet those of forgotten ones.
		fmt.Fprintf(&body, "{\"time\":%d,\"id\":%d,\"uid\":\"%[2]d\"}\n", time.Date(1999, 1, 1, 0, 0, n+n*7919%100, 0, time.UTC).UnixNano(), n)
	}
	key, identity := fmt.Sprintf("%.128s", fmt.Sprint(s)), ingest.EventIdentity{}
	if s.withIDs {
		identity.Field = "uid"
	}
	var fates []writer.Fate
	r.persistInEpoch(d, func(ctx context.Context, n *ingest.Node) error {
		fates = nil
		receipt, err := n.Ingest(ctx, tenant, ingest.Request{
			Dataset: name, Key: key, KeyIsHash: true, Identity: identity, Format: event.NDJSON, Body: strings.NewReader(body.String()),
		})
		if err == nil && !receipt.HasSavedAll() {
			fates, err = n.Confirm(ctx, tenant, ingest.Repeat{Dataset: name, Keys: []string{key}, Identity: identity, Format: event.NDJSON, Text: []byte(body.String())})
		}
		return err
	})
	r.mu.Lock()
	defer r.mu.Unlock()
	if losses != r.losses || losses%2 == 1 { // A loss may have come between its steps.
		return
	}
	for i, n := range s.events {
		isRemoved := len(fates) > 0 && fates[i] == writer.Removed
		switch {
		case n%deletedEvery != 0 && isRemoved:
			r.t.Errorf("event %d of %v was told of a delete that cannot have taken it", n, s)
		case n%deletedEvery != 0:
			r.owed = append(r.owed, n)
		case isRemoved:
			r.totals.count("told of a delete")
		}
	}
}

func (r *resender) newEvents(d *dice) (events []int) {
	for range 1 + d.below(4) {
		events = append(events, int(r.nextID.Add(1)))
	}
	return events
}

// begin lists a shipment before it is sent, so that others may race it.
func (r *resender) begin(d *dice, s shipment) {
	r.mu.Lock()
	r.shipments = append(r.shipments, s)
	r.mu.Unlock()
	r.ship(d, s)
}

// earlier picks one of the latest shipments, or any.
func (r *resender) earlier(d *dice) (s shipment) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if n := len(r.shipments); n > 0 {
		s = r.shipments[n-1-d.below([]int{min(n, 3), n}[d.below(2)])]
	}
	return s
}

func (r *resender) sendNew(d *dice) { r.begin(d, shipment{r.newEvents(d), d.below(3) > 0}) }

func (r *resender) sendAgain(d *dice) {
	if s := r.earlier(d); s.events != nil {
		r.ship(d, s)
	}
}

func (r *resender) regroup(d *dice) {
	events := r.newEvents(d)[1:]
	for range 3 {
		if s := r.earlier(d); s.withIDs {
			events = append(events, s.events[d.below(len(s.events))])
		}
	}
	slices.Sort(events)
	if len(events) > 0 {
		r.begin(d, shipment{slices.Compact(events), true})
	}
}

func (r *resender) deleteSome(d *dice) {
	time.Sleep(d.upTo(30 * time.Second))
	where := fmt.Sprintf("id %% %d = 0 AND id < %d", deletedEvery, d.below(int(r.nextID.Load())))
	ctx, cancel := context.WithTimeout(r.t.Context(), 5*time.Second)
	defer cancel()
	_, _ = r.ingest[d.below(2)].Delete(r.inEpoch(ctx), tenant, ingest.Deletion{Dataset: name, Where: where})
}

func (r *resender) repartition(d *dice) {
	time.Sleep(d.upTo(20 * time.Second))
	ctx, cancel := context.WithTimeout(r.t.Context(), d.upTo(2*time.Second))
	defer cancel()
	_, _ = r.ingest[d.below(2)].Configure(ctx, tenant, name, dataset.Change{Partitions: new(shard.Width(1) << d.below(4))})
}

// lose has one of the dataset's first shards lose its last seconds, and accepts that.
func (r *resender) lose(d *dice) {
	time.Sleep(20*time.Second + d.upTo(40*time.Second))
	loser := layout.ReadSet(shard.DatasetID{Tenant: tenant.ID, Name: name}, 2)[d.below(2)]
	ctx := context.WithValue(r.t.Context(), faultless{}, true)
	lose := r.logs.PrepareLoss(loser)
	time.Sleep(d.upTo(3 * time.Second))
	r.noteLoss()
	defer r.noteLoss()
	cluster := &rollback.Cluster{Log: r.logs, Blobs: r.blobs, Layout: layout, KeyWindow: shortKeyWindow}
	var guard shard.AskGuard
	err := errors.Join(lose(), cluster.Reconcile(ctx))
	if err == nil {
		_, err = shard.Ask(ctx, r.logs, loser, &guard)
	}
	if err != nil {
		r.t.Errorf("accepting a loss: %v", err)
	}
	r.epoch.Store(uint64(guard.Epoch))
	r.totals.count("losses")
}

func (r *resender) noteLoss() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.owed, r.losses = nil, r.losses+1
}

func (r *resender) count(d *dice) { r.check(d) }

// check reports whether it got an answer.
func (r *resender) check(d *dice) bool {
	r.mu.Lock()
	owed, losses := r.owed, r.losses
	r.mu.Unlock()
	got, err := r.query[d.below(2)].Load().Query(r.t.Context(), reader, query.Request{SQL: "SELECT id, count(*) FROM events GROUP BY id", Timeout: 5 * time.Second})
	r.mu.Lock()
	defer r.mu.Unlock()
	if err != nil || losses != r.losses || losses%2 == 1 {
		return false
	}
	found := map[int]bool{}
	for _, row := range got.Rows {
		found[int(row[0].Int())] = true
		// A loss may undo the delete of a row whose event has been saved anew in another shard.
		if row[1].Int() > 1 && (losses == 0 || row[0].Int()%deletedEvery != 0) {
			r.t.Errorf("event %d counts %d times at %v", row[0].Int(), row[1].Int(), got.Positions)
		}
	}
	if i := slices.IndexFunc(owed, func(n int) bool { return !found[n] }); i >= 0 {
		r.t.Errorf("event %d was acknowledged, and is absent at %v", owed[i], got.Positions)
	}
	return true
}

// withHealthyResender has little room for claims, a key window of an hour and no faults.
func withHealthyResender(t *testing.T, test func(*testing.T, *resender, *dice)) {
	simtime.Test(t, func(t *testing.T) {
		all, d := &totals{counts: map[string]float64{}}, newDice(0, 0)
		r := &resender{world: newWorld(t, 0, all, shard.NewLedger(fewClaimsBytes))}
		r.net.healed.Store(true)
		r.keyWindow, r.clock = time.Hour, clocktest.Run(t, 0)
		ctx, stop := context.WithCancel(t.Context())
		var nodes sync.WaitGroup
		defer nodes.Wait()
		defer stop()
		r.startNodes(ctx, 1, &nodes)
		test(t, r, d)
	})
}

// KN8. No fault is needed.
func TestADeletedEventStaysDeletedAfterItsClaimAndItsRowAreGone(t *testing.T) {
	withHealthyResender(t, func(t *testing.T, r *resender, d *dice) {
		ctx, all := t.Context(), r.totals
		r.ship(d, shipment{[]int{deletedEvery, 6}, true})
		if _, err := r.ingest[0].Delete(ctx, tenant, ingest.Deletion{Dataset: name, Where: fmt.Sprint("id = ", deletedEvery)}); err != nil {
			t.Fatal(err)
		}
		for n := 100; n < 200; n++ {
			r.ship(d, shipment{[]int{n}, true})
		}
		time.Sleep(2 * time.Minute)
		r.ship(d, shipment{[]int{deletedEvery, 7}, true})
		if all.counts["told of a delete"] != 1 || !r.check(d) {
			t.Error("the resend was not told of the delete")
		}

		// Ids belong to a dataset's incarnation.
		if err := r.ingest[0].Drop(ctx, tenant, name); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Minute)
		r.ship(d, shipment{[]int{deletedEvery, 8}, true})
		if all.counts["told of a delete"] != 1 {
			t.Error("after a drop, the event is still taken for deleted")
		}
	})
}

// KN8. A shard once kept the marks of at most 65,536 erased rows.
func TestNoNumberOfErasedEventsComesBack(t *testing.T) {
	const perRequest, deleted = 7000, 10 * 7000
	withHealthyResender(t, func(t *testing.T, r *resender, d *dice) {
		for first := 0; first < deleted; first += perRequest {
			s := shipment{withIDs: true}
			for n := first; n < first+perRequest; n++ {
				s.events = append(s.events, n*deletedEvery)
			}
			r.ship(d, s)
		}
		time.Sleep(time.Minute)
		r.ship(d, shipment{[]int{1}, true}) // The other claims lose their room.
		if _, err := r.ingest[0].Delete(t.Context(), tenant, ingest.Deletion{Dataset: name, Where: "id <> 1"}); err != nil {
			t.Fatal(err)
		}
		time.Sleep(2 * time.Minute)
		r.ship(d, shipment{[]int{0, 2, (deleted - 1) * deletedEvery}, true})
		if told := r.totals.counts["told of a delete"]; told != 2 || !r.check(d) {
			t.Errorf("%v of 2 resent events were told of the delete", told)
		}
	})
}

// The erasure of both deletes comes within the key window of the second.
func TestAnEventThatWasDeletedLongAgoIsSavedAnewBesideARecentDelete(t *testing.T) {
	withHealthyResender(t, func(t *testing.T, r *resender, d *dice) {
		remove := func(where string) {
			if _, err := r.ingest[0].Delete(t.Context(), tenant, ingest.Deletion{Dataset: name, Where: where}); err != nil {
				t.Fatal(err)
			}
		}
		r.ship(d, shipment{[]int{5, 10, 15, 20, 25, 30, 35, 40}, true})
		r.blobs.SetHook(func(_ context.Context, op blobtest.Op, _ string) error {
			if op == blobtest.Get { // so that nothing is erased yet
				return blob.ErrUnavailable
			}
			return nil
		})
		remove("id = 5")
		time.Sleep(70 * time.Minute)
		remove("id < 35")
		r.blobs.SetHook(nil)
		time.Sleep(10 * time.Minute)
		r.ship(d, shipment{[]int{5, 10}, true})
		if told := r.totals.counts["told of a delete"]; told != 1 {
			t.Errorf("%v resent events were told of a delete, want 1", told)
		}
	})
}

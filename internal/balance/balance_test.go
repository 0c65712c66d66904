package balance

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/place"
)

const shards, workers = 200, 3

// fleet has a query node and an ingest node on each of 16 hosts, compactors on 12 others, and a load.
type fleet struct {
	log  *logtest.Log
	view *control.View
	stop [workers]context.CancelFunc

	// burst multiplies the load of shard 0.
	burst  atomic.Uint64
	events [shards]atomic.Uint64
}

func rate(s logtypes.Shard) uint64 { return 1000 + 100_000/(1+uint64(s)/16) }

// slowness, if set, is how busy each host is for each million events a second.
func newFleet(t *testing.T, slowness func(host string) float64) *fleet {
	var members []cluster.Member
	for role, hosts := range map[cluster.Role][2]int{cluster.Query: {0, 16}, cluster.Ingest: {0, 16}, cluster.Compactor: {16, 28}} {
		for i := hosts[0]; i < hosts[1]; i++ {
			members = append(members, cluster.Member{Name: fmt.Sprint(role, "-", i), Role: role, Host: fmt.Sprint("host-", i)})
		}
	}
	f := &fleet{log: logtest.New(func(logtypes.Shard) log.Machine { return control.NewMachine() })}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	logger := slog.New(slog.DiscardHandler)
	running.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(time.Second) {
			for s := range logtypes.Shard(shards) {
				f.events[s].Add(rate(s))
			}
			f.events[0].Add(rate(0) * f.burst.Load())
		}
	})
	for w := range workers {
		time.Sleep(4300 * time.Millisecond)
		view := control.NewView(f.log, members, logger)
		work := func() map[logtypes.Shard]Work {
			work := map[logtypes.Shard]Work{}
			for s := w; s < shards; s += workers {
				work[logtypes.Shard(s)] = Work{Events: f.events[s].Load(), At: logtypes.TimeOf(time.Now())}
			}
			return work
		}
		ctx, stop := context.WithCancel(t.Context())
		f.view, f.stop[w] = view, stop
		running.Go(func() { view.Run(t.Context(), control.Watchers{}) })
		running.Go(func() {
			_ = New(Config{View: view, Admin: control.NewAdmin(view, 3), Work: work}, logger, nil).Run(ctx)
		})
	}
	for _, m := range members {
		if slowness != nil && m.Role == cluster.Query {
			read := func() float64 { return slowness(m.Host) * f.loads(cluster.Query)[m.Host] / 1e6 }
			gauge := Gauge{View: f.view, Admin: control.NewAdmin(f.view, 3), Self: m, Read: read}
			running.Go(func() { _ = gauge.Run(t.Context(), logger) })
		}
	}
	return f
}

func (f *fleet) loads(role cluster.Role) map[string]float64 {
	table, _ := f.view.Placement().Table(role)
	by := map[string]float64{}
	for s := range logtypes.Shard(shards) {
		by[table.Rank(s)[0].Host] += float64(rate(s))
	}
	return by
}

func (f *fleet) busiest(role cluster.Role) float64 { return spread(f.loads(role)) }

// spread is the highest value over the mean.
func spread(by map[string]float64) float64 {
	var total float64
	for _, v := range by {
		total += v
	}
	return slices.Max(slices.Collect(maps.Values(by))) * float64(len(by)) / total
}

func (f *fleet) awaitMoves(t *testing.T) {
	for waited := 0; f.view.Placement().Version == 0; waited++ {
		time.Sleep(time.Second)
		if waited > 120 {
			t.Fatal("no shard was moved")
		}
	}
}

func TestShardsMoveAfterAHandoverAndThenStay(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		f := newFleet(t, nil)
		hashed := f.busiest(cluster.Query)
		f.awaitMoves(t)
		time.Sleep(defaultPace.handover - 2*time.Second)
		if got := f.busiest(cluster.Query); got != hashed || hashed < 1.3 {
			t.Fatalf("the busiest had %.2f times the mean, and %.2f before the handover was over", hashed, got)
		}
		time.Sleep(2 * defaultPace.period)
		for _, role := range roles {
			if got := f.busiest(role); got > 1.12 {
				t.Errorf("the busiest %s node has %.2f times the mean", role, got)
			}
		}
		queries, _ := f.view.Placement().Table(cluster.Query)
		gatherers, _ := f.view.Placement().Table(cluster.Ingest)
		for s := range logtypes.Shard(shards) {
			if queries.Rank(s)[0].Host != gatherers.Rank(s)[0].Host {
				t.Fatalf("shard %d is gathered on another host than it is read on", s)
			}
		}

		converged, _ := f.log.Committed(t.Context(), logtypes.Control)
		time.Sleep(10 * time.Minute)
		f.burst.Store(50)
		time.Sleep(time.Second)
		f.burst.Store(0)
		time.Sleep(10 * time.Minute)
		if end, _ := f.log.Committed(t.Context(), logtypes.Control); end != converged {
			t.Errorf("a steady load and a brief burst made %d control records", end-converged)
		}
	})
}

func TestAnyWorkerFinishesMovesOnceTheControlLogIsBack(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		f := newFleet(t, nil)
		f.awaitMoves(t)
		f.log.SetHook(func(context.Context, logtest.Call) error { return log.ErrUnavailable })
		f.stop[0]()
		f.stop[1]()
		time.Sleep(10 * time.Minute)
		f.log.SetHook(nil)
		time.Sleep(2 * defaultPace.handover)
		if got := f.busiest(cluster.Query); got > 1.12 {
			t.Errorf("the busiest has %.2f times the mean", got)
		}
	})
}

func TestHostsOfUnlikeSpeedsEndUpEquallyBusy(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		slowness := func(host string) float64 { return 1.5 + float64(host[len(host)-1]%2) }
		f := newFleet(t, slowness)
		time.Sleep(10 * time.Minute)
		busy, placed := f.loads(cluster.Query), f.view.Placement().Version
		for host := range busy {
			busy[host] *= slowness(host)
		}
		var records atomic.Int64
		f.log.SetHook(func(_ context.Context, c logtest.Call) error {
			if c.Record != nil && c.Done {
				records.Add(1)
			}
			return nil
		})
		// A reading that is only a little off is corrected at its refresh, which may lead to one
		// more move. That is two changes of placement: the handover's start and its end.
		version, changes := placed, 0
		for range 10 * 60 {
			time.Sleep(time.Second)
			if now := f.view.Placement().Version; now != version {
				version = now
				changes++
			}
		}
		if recorded := records.Swap(0); changes > 2 || recorded > 16*6 {
			t.Errorf("the placement changed %d more times, with %d records", changes, recorded)
		}
		time.Sleep(10 * time.Minute)
		if got := spread(busy); got > 1.17 || f.view.Placement().Version != version || records.Load() > 16*6 {
			t.Errorf("the busiest is at %.2f times the mean, or shards went on moving; %d records since", got, records.Load())
		}
	})
}

func TestTheFirstShardOfAGroupCarriesItsViews(t *testing.T) {
	const span, narrow, wide = 12, 50, 400
	var got []uint64
	for offset := range uint32(span + 1) {
		w := Work{Events: narrow + wide, Wide: []Part{{Events: wide, Offset: offset, Span: span}}}
		got = append(got, w.withViews(place.NewGrouping(8, false)).Events-narrow)
	}
	if want := []uint64{1100, 300, 300, 300, 300, 300, 300, 300, 700, 300, 300, 300, wide}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

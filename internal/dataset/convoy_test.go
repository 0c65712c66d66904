package dataset

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

const convoyShards = 512

// wideClient has a dataset on all shards. before is called ahead of each later call to the logs.
func wideClient(t *testing.T, before func(context.Context, logtest.Call)) *Client {
	c, logs := newClient(convoyShards)
	must(c.Configure(t.Context(), id, Change{Partitions: new(shard.Width(convoyShards))}))
	logs.SetHook(func(ctx context.Context, call logtest.Call) error {
		if !call.Done {
			before(ctx, call)
		}
		return ctx.Err()
	})
	return c
}

// deleteEvery begins some deletes a period apart, and returns what became of each.
func deleteEvery(t *testing.T, c *Client, count int, period, timeout time.Duration) ([]writer.Positions, []error) {
	positions, errs := make([]writer.Positions, count), make([]error, count)
	var deletes sync.WaitGroup
	for i := range count {
		deletes.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			positions[i], errs[i] = c.Delete(ctx, id, Deletion{Where: fmt.Sprint("k = ", i), Key: fmt.Sprint(i), Force: true})
		})
		time.Sleep(period)
	}
	deletes.Wait()
	return positions, errs
}

// LIM4.
func TestDeletesThatOverlapShareTheirVisitsToAShard(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		type visit struct {
			shard logtypes.Shard
			at    int64
		}
		var mu sync.Mutex
		visits, questions := map[visit]bool{}, 0
		c := wideClient(t, func(_ context.Context, call logtest.Call) {
			mu.Lock()
			if call.Method == "Append" {
				visits[visit{call.Shard, time.Now().UnixNano()}] = true
			} else {
				questions++
			}
			mu.Unlock()
			time.Sleep(30 * time.Millisecond)
		})
		const deletes = 16
		all, errs := deleteEvery(t, c, deletes, 20*time.Millisecond, time.Minute)
		taken := map[visit]bool{}
		for i, positions := range all {
			if errs[i] != nil || len(positions) != convoyShards {
				t.Fatalf("delete %d has %d positions: %v", i, len(positions), errs[i])
			}
			for s, at := range positions {
				taken[visit{s, int64(at)}] = true
			}
		}
		if len(taken) != deletes*convoyShards {
			t.Errorf("the deletes have %d positions of their own, want %d", len(taken), deletes*convoyShards)
		}
		if most := deletes * convoyShards / 3; len(visits) > most || questions > most {
			t.Errorf("they made %d visits to append and asked %d questions, want %d of each at most", len(visits), questions, most)
		}
	})
}

func TestADeleteWaitsForNoConvoyIfItIsAloneOrShortOfTime(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		c := wideClient(t, func(context.Context, logtest.Call) { time.Sleep(time.Millisecond) })
		for count, timeout := range map[int]time.Duration{1: time.Minute, 4: 100 * time.Millisecond} {
			began := time.Now()
			_, errs := deleteEvery(t, c, count, 0, timeout)
			if took := time.Since(began); took > 20*time.Millisecond || errs[count-1] != nil {
				t.Errorf("%d deletes took %v: %v", count, took, errs)
			}
		}
	})
}

func TestShardsThatAreDownKeepAConvoyFromNoOthers(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		var home logtypes.Shard
		var appended atomic.Int64
		c := wideClient(t, func(ctx context.Context, call logtest.Call) {
			if (call.Shard-home)%2 == 1 && call.Method == "Append" {
				<-ctx.Done()
			} else if beat.Sleep(ctx, 30*time.Millisecond) && call.Method == "Append" {
				appended.Add(1)
			}
		})
		home = c.Layout.Home(id)
		const deletes = 20 // whose unanswered calls are more than the window
		deleteEvery(t, c, deletes, time.Millisecond, 30*time.Second)
		if got := appended.Load(); got != deletes*convoyShards/2 {
			t.Errorf("the shards that are up got %d records, want %d", got, deletes*convoyShards/2)
		}
	})
}

// The logs here take seven deletes a second, and are given twenty, for long enough that the later ones would time out.
func TestDeletesThatComeFasterThanTheLogsTakeThemAreRefusedEarly(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		processor := make(chan struct{}, 1)
		c := wideClient(t, func(ctx context.Context, call logtest.Call) {
			if call.Method != "Append" {
				return
			}
			select {
			case processor <- struct{}{}:
				time.Sleep(time.Second / 7 / convoyShards)
				<-processor
			case <-ctx.Done():
			}
		})
		_, errs := deleteEvery(t, c, 120, 50*time.Millisecond, 10*time.Second)
		done, refused := 0, 0
		for i, err := range errs {
			switch {
			case err == nil:
				done++
			case apierr.Is(err, apierr.OverLimit):
				refused++
			default:
				t.Errorf("delete %d: %v", i, err)
			}
		}
		if done < 40 || refused == 0 {
			t.Errorf("%d deletes were done and %d refused", done, refused)
		}
	})
}

func TestDeletesWaitForAChangeOfWidthButNotUntilTheyTimeOut(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		c := wideClient(t, func(context.Context, logtest.Call) {})
		changing, stop := context.WithCancel(t.Context())
		defer stop()
		change := func() { context.AfterFunc(changing, c.MakeWay(id, convoyShards)) }
		change()
		go func() {
			for beat.Sleep(changing, time.Second) {
				change()
			}
		}()
		began := time.Now()
		_, errs := deleteEvery(t, c, 1, 0, 20*time.Second)
		if took := time.Since(began); errs[0] != nil || took < 10*time.Second {
			t.Errorf("the delete took %v: %v", took, errs[0])
		}
	})
}

// A batch whose key is moving waits from its old shard's fence until its new one is opened.
func TestAHandoverTakesTwoRoundTripsAfterItsFence(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		const roundTrip = time.Second
		c, logs := newClient(4)
		must(c.Configure(t.Context(), id, Change{Partitions: new(shard.Width(2))}))
		shards := c.Layout.ReadSet(id, 4)
		var appended [4]time.Time // last, by offset
		logs.SetHook(func(_ context.Context, call logtest.Call) error {
			if !call.Done {
				time.Sleep(roundTrip)
			} else if call.Method == "Append" {
				appended[slices.Index(shards, call.Shard)] = time.Now()
			}
			return nil
		})
		must(c.Configure(t.Context(), id, Change{Partitions: new(shard.Width(4))}))
		if took := appended[3].Sub(appended[1]); took != 2*roundTrip {
			t.Errorf("it took %v", took)
		}
	})
}

func TestABlockThatAChangeOvertookLeavesTheNewRouteKnown(t *testing.T) {
	c, logs := newClient(2)
	send(t.Context(), c, "first")
	moving := func(name string) shard.Key { return shard.WithPartition(shard.KeyOf(name), 1) }
	save := func(key shard.Key) writer.Saved {
		block := writer.Block{Bytes: []byte("x"), Upload: shard.Upload{Rows: 1}, Batches: []shard.Batch{{Key: key}}}
		return must(c.Save(t.Context(), id, must(c.Route(t.Context(), id, key)), block))
	}
	var changed atomic.Bool
	logs.SetHook(func(_ context.Context, call logtest.Call) error {
		if call.Method == "Append" && changed.CompareAndSwap(false, true) {
			must(c.Configure(t.Context(), id, Change{Partitions: new(shard.Width(2))}))
			save(moving("learns of the change"))
			must(c.Route(t.Context(), id, moving("asks for the route")))
		}
		return nil
	})
	if saved := save(moving("overtaken")); saved.Position != 0 || c.KnownWidth(id) != 2 {
		t.Errorf("the block is at %d, and the known width is %d", saved.Position, c.KnownWidth(id))
	}
}

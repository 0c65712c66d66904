package ingest

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit/limit"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/test/isolate"
)

// openLoad is batches that are sent on a timer, to each node in turn.
type openLoad struct {
	// Outcomes count for length, after warmUp.
	gap, warmUp, length time.Duration
	timeout             func(batch int) time.Duration
}

type outcomes struct{ saved, refused, lost int }

func always(d time.Duration) func(int) time.Duration { return func(int) time.Duration { return d } }

func (l openLoad) send(t *testing.T, fleet []*Node) outcomes {
	return l.sendBy(t, len(fleet), func(ctx context.Context, node int) error {
		_, err := fleet[node].Ingest(ctx, acme, request("", "{}"))
		return err
	})
}

func (l openLoad) sendBy(t *testing.T, nodes int, send func(ctx context.Context, node int) error) (got outcomes) {
	var mu sync.Mutex
	var senders sync.WaitGroup
	for i := range int((l.warmUp + l.length) / l.gap) {
		senders.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), l.timeout(i))
			defer cancel()
			err := send(ctx, i%nodes)
			mu.Lock()
			defer mu.Unlock()
			switch {
			case i < int(l.warmUp/l.gap):
			case ctx.Err() == nil && err == nil:
				got.saved++
			case ctx.Err() == nil && apierr.Is(err, apierr.OverLimit):
				got.refused++
			default:
				got.lost++
			}
		})
		time.Sleep(l.gap)
	}
	senders.Wait()
	return got
}

// runningFleet has blob calls take as long as store does.
func runningFleet(t *testing.T, nodes int, cfg Config, store func(context.Context) error) (fleet []*Node) {
	c := newCluster(t)
	c.blobs.SetHook(func(ctx context.Context, _ blobtest.Op, _ string) error { return store(ctx) })
	cfg.Linger = -1
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for range nodes {
		n := c.node(cfg)
		running.Go(func() { _ = n.Run(t.Context()) })
		fleet = append(fleet, n)
	}
	return fleet
}

// A processor runs one job at a time, in order of arrival.
type processor chan struct{}

func (p processor) run(ctx context.Context, length time.Duration) error {
	select {
	case p <- struct{}{}:
		time.Sleep(length)
		<-p
	case <-ctx.Done():
	}
	return ctx.Err()
}

// oneAtATime is a store that takes each for every call.
func oneAtATime(each time.Duration) func(context.Context) error {
	p := make(processor, 1)
	return func(ctx context.Context) error { return p.run(ctx, each) }
}

// K9: the store is kept busy with batches whose senders still wait, and once the load fits, nothing more is refused.
func TestALastingOverloadIsShedAndThenForgotten(t *testing.T) {
	const each, length = 100 * time.Millisecond, time.Minute
	for _, c := range []struct {
		nodes, times         int
		timeout, saveTimeout time.Duration
	}{{10, 2, 4 * time.Second, 0}, {10, 4, 4 * time.Second, 0}, {10, 2, time.Minute, 4 * time.Second}} {
		simtime.Test(t, func(t *testing.T) {
			fleet := runningFleet(t, c.nodes, Config{SaveTimeout: c.saveTimeout}, oneAtATime(each))
			got := openLoad{each / time.Duration(c.times), 20 * time.Second, length, always(c.timeout)}.send(t, fleet)
			t.Logf("%+v: %+v", c, got)
			if fits := int(length / each); got.saved < fits*2/3 || got.lost > (got.saved+got.refused)/5 {
				t.Errorf("%+v: %d batches fit, and the outcomes were %+v", c, fits, got)
			}
			light := openLoad{2 * each, 10 * time.Second, 10 * time.Second, always(c.timeout)}
			if got := light.send(t, fleet); got.refused+got.lost > 0 {
				t.Errorf("%+v: 10 s after the overload: %+v", c, got)
			}
		})
	}
}

// K9: each node sees only one batch a second.
func TestAnOverloadThatIsSpreadOverManyNodesIsShed(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		fleet := runningFleet(t, 20, Config{}, oneAtATime(100*time.Millisecond))
		if got := (openLoad{50 * time.Millisecond, 20 * time.Second, 20 * time.Second, always(4 * time.Second)}).send(t, fleet); got.lost > (got.saved+got.refused)/3 {
			t.Errorf("%+v", got)
		}
	})
}

// overloadStarvedNodes sends the load above to nodes that share the store's one processor. Each step of theirs
// runs for a millisecond, and must wait behind the store's work for over 50 times as long.
func overloadStarvedNodes(t *testing.T) outcomes {
	processor := make(processor, 1)
	var ran, waited atomic.Int64
	step := func(ctx context.Context) error {
		began := time.Now()
		err := processor.run(ctx, time.Millisecond)
		ran.Add(int64(time.Millisecond))
		waited.Add(int64(time.Since(began)))
		return err
	}
	fleet := runningFleet(t, 20, Config{}, func(ctx context.Context) error { return cmp.Or(processor.run(ctx, 100*time.Millisecond), step(ctx)) })
	load := openLoad{50 * time.Millisecond, 20 * time.Second, 20 * time.Second, always(4 * time.Second)}
	got := load.sendBy(t, len(fleet), func(ctx context.Context, node int) error {
		if err := step(ctx); err != nil { // to read the request
			return err
		}
		_, err := fleet[node].Ingest(ctx, acme, request("", "{}"))
		return err
	})
	t.Logf("%+v, and the nodes waited %d times as long as they ran", got, waited.Load()/ran.Load())
	if waited.Load() < 50*ran.Load() {
		t.Fatal("the nodes were not starved, so this test shows nothing")
	}
	return got
}

// An expected failure passes whatever makes it fail, so this checks that the next test's nodes are starved.
func TestNodesThatShareAnOverloadedProcessorAreStarved(t *testing.T) {
	for range 16 {
		simtime.Test(t, func(t *testing.T) { overloadStarvedNodes(t) })
	}
}

// K9 is open for this.
func TestBatchesThatDoNotFitStarvedNodesAreRefusedToo(t *testing.T) {
	isolate.ExpectFailure(t, "K9", isolate.Limits{}, func(t *testing.T) {
		// The order of simultaneous steps varies, and about half of the orders pass. All must.
		for round := 0; round < 16 && !t.Failed(); round++ {
			simtime.Test(t, func(t *testing.T) {
				if got := overloadStarvedNodes(t); got.lost > (got.saved+got.refused)/3 {
					t.Errorf("%+v", got)
				}
			})
		}
	})
}

func TestNoBatchIsRefusedWhereThatWouldNotHelp(t *testing.T) {
	const quick, timeout = 20 * time.Millisecond, 4 * time.Second
	stalls := func(length, every time.Duration) func(time.Duration) time.Duration {
		return func(at time.Duration) time.Duration { return quick + max(length-at%every, 0) }
	}
	for name, c := range map[string]struct {
		takes   func(at time.Duration) time.Duration
		timeout func(int) time.Duration
	}{
		"healthy":                      {func(time.Duration) time.Duration { return quick }, always(timeout)},
		"stalls that senders outwait":  {stalls(3*time.Second, 4*time.Second), always(timeout)},
		"stalls that they do not":      {stalls(7*time.Second, 20*time.Second), always(timeout)},
		"one such stall after another": {stalls(6*time.Second, 9*time.Second), always(timeout)},
		"a few calls hang": {func(at time.Duration) time.Duration {
			return quick + 6*time.Second*time.Duration(max(1-at/(250*time.Millisecond)%7, 0))
		}, always(timeout)},
		"slow disks, and a few hasty senders": {func(at time.Duration) time.Duration { return time.Second + at*7919/1000%(2*time.Second) },
			func(i int) time.Duration {
				if i%21 == 20 {
					return 1500 * time.Millisecond
				}
				return timeout
			}},
	} {
		t.Run(name, func(t *testing.T) {
			simtime.Test(t, func(t *testing.T) {
				began := time.Now()
				fleet := runningFleet(t, 4, Config{}, func(context.Context) error { time.Sleep(c.takes(time.Since(began))); return nil })
				if got := (openLoad{250 * time.Millisecond, 0, time.Minute, c.timeout}).send(t, fleet); got.refused > 0 {
					t.Errorf("%+v", got)
				}
			})
		})
	}
}

// SP1: the store is slow whatever the load, so no window can save the hasty senders, and the others must not pay for trying.
func TestHastySendersDoNotGetPatientOnesRefused(t *testing.T) {
	const gap, length = 400 * time.Millisecond, time.Minute // which keeps under maxSaves
	for _, patientFrom := range []time.Duration{0, 15 * time.Second} {
		simtime.Test(t, func(t *testing.T) {
			fleet := runningFleet(t, 1, Config{}, func(context.Context) error { time.Sleep(1500 * time.Millisecond); return nil })
			var hasty sync.WaitGroup
			hasty.Go(func() {
				openLoad{gap * 3 / 2, 0, patientFrom + 2*length, always(1200 * time.Millisecond)}.send(t, fleet)
			})
			time.Sleep(patientFrom + gap/3)
			// Those that come late find a window, which ends when one of them has got through.
			if got := (openLoad{gap, patientFrom, length, always(time.Minute)}).send(t, fleet); got.refused+got.lost > 0 {
				t.Errorf("patient senders from %v on: %+v", patientFrom, got)
			}
			hasty.Wait()
		})
	}
}

// TG4: as above, but a patient sender is forgotten before its next batch comes.
func TestHastySendersDoNotGetRarePatientOnesRefused(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		const length = 10 * time.Minute
		fleet := runningFleet(t, 1, Config{}, func(context.Context) error { time.Sleep(1500 * time.Millisecond); return nil })
		var hasty sync.WaitGroup
		hasty.Go(func() { openLoad{310 * time.Millisecond, 0, length, always(1200 * time.Millisecond)}.send(t, fleet) })
		time.Sleep(7 * time.Millisecond)
		got := openLoad{4 * calmAfter, 0, length, always(time.Minute)}.send(t, fleet)
		hasty.Wait()
		if got.refused+got.lost > 0 {
			t.Errorf("patient senders: %+v", got)
		}
	})
}

// SP1: every other batch goes to a dead shard, and the rest are slow but in time.
func TestADeadShardDoesNotGetSlowBatchesForOthersRefused(t *testing.T) {
	for _, timeout := range []time.Duration{2 * time.Second, 4 * time.Second, 15 * time.Second} {
		simtime.Test(t, func(t *testing.T) {
			var c limit.Limiter[shard.TenantID]
			var senders sync.WaitGroup
			defer senders.Wait()
			for i := range 300 {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				ticket, admitted := c.Enter(ctx, acme.ID, 1)
				if !admitted {
					cancel()
					t.Fatalf("with senders that wait %v, batch %d was refused", timeout, i)
				}
				senders.Go(func() {
					defer cancel()
					time.Sleep([]time.Duration{1500 * time.Millisecond, 15 * time.Second}[i%2])
					ticket.Leave([]limit.Outcome{limit.Served, limit.TimedOut}[i%2])
				})
				time.Sleep(200 * time.Millisecond)
			}
		})
	}
}

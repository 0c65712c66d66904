package fanout

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/place"
)

const fleetSize, widest = 1500, 8192

// readers runs a query over the widest dataset, in which each node's reply is
// delayed as told. It returns who read each shard, and who relayed.
func (f *fleet) readers(t *testing.T, delay func(Try) time.Duration) (readers [widest]string, relays []string, took time.Duration) {
	type reading struct {
		shard logtypes.Shard
		node  string
	}
	var mu sync.Mutex
	var gather func(ctx context.Context, from string, direct bool, shards []logtypes.Shard) ([]reading, []logtypes.Shard, error)
	ask := func(ctx context.Context, try Try) (read []reading, failed []logtypes.Shard, err error) {
		if f.moods[try.Node.Name] == dead {
			return nil, nil, ErrNodeFailed
		}
		if err := sleep(ctx, delay(try)); err != nil || !try.Relay {
			for _, s := range try.Shards {
				read = append(read, reading{s, try.Node.Name})
			}
			return read, nil, err
		}
		mu.Lock()
		relays = append(relays, try.Node.Name)
		mu.Unlock()
		return gather(ctx, try.Node.Name, true, try.Shards)
	}
	gather = func(ctx context.Context, from string, direct bool, shards []logtypes.Shard) ([]reading, []logtypes.Shard, error) {
		result, err := Gather(ctx, f.peers[from], Query[[]reading]{Ask: ask, ReadTimeout: readTimeout, Usual: f.usual, Direct: direct}, shards)
		return slices.Concat(result.Replies...), result.Missing, err
	}
	shards := make([]logtypes.Shard, widest)
	for i := range shards {
		shards[i] = logtypes.Shard(i)
	}
	began := time.Now()
	read, missing, err := gather(t.Context(), "q0", false, shards)
	took = time.Since(began)
	synctest.Wait()
	for _, r := range read {
		readers[r.shard] = r.node
	}
	if err != nil || len(missing) > 0 || len(read) != widest || slices.Contains(readers[:], "") {
		t.Fatalf("%d shards were read and %d are missing: %v", len(read), len(missing), err)
	}
	return readers, relays, took
}

func prompt(Try) time.Duration { return work }

func TestATenthOf1500NodesTakeOrLeaveATenthOfTheShards(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		f := newFleet(t, fleetSize+fleetSize/10)
		use := func(members []place.Node) {
			table := place.NewTable(members)
			for _, p := range f.peers {
				p.table.Store(table)
			}
		}
		use(f.members[:fleetSize])
		last, _, _ := f.readers(t, prompt)
		expectMoved := func(what string) {
			now, _, _ := f.readers(t, prompt)
			moved := 0
			for s := range now {
				if now[s] != last[s] {
					moved++
				}
			}
			last = now
			if moved < widest*7/100 || moved > widest*12/100 {
				t.Errorf("%s moved %d of %d shards", what, moved, widest)
			}
			t.Logf("%s moved %d of %d shards", what, moved, widest)
		}
		use(f.members)
		expectMoved("adding a tenth")
		for _, m := range f.members[1 : 1+len(f.members)/10] {
			f.moods[m.Name] = dead
		}
		expectMoved("losing a tenth")
	})
}

// Time is virtual here, so the waits are exact.
func TestNoQueryWaitsForASlowRelay(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		const slowness = 10 * time.Second
		f := newFleet(t, fleetSize)
		_, relays, usual := f.readers(t, prompt)
		f.usual = usual
		for i := range 15 {
			_, _, took := f.readers(t, func(try Try) time.Duration {
				if try.Node.Name == slices.Max(relays) {
					return slowness
				}
				return work
			})
			if took > 180*time.Millisecond {
				t.Errorf("query %d took %v", i, took)
			}
		}
	})
}

package fanout

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/place"
)

type mood int

const (
	healthy mood = iota
	dead
	paused
	sluggish
	cutFromLog
	diesMidway
	numMoods
)

const (
	work        = 5 * time.Millisecond
	readTimeout = 4 * time.Second
)

// fleet is nodes whose replies are the shards that they cover.
type fleet struct {
	members []place.Node
	peers   map[string]*Peers
	moods   map[string]mood
	lost    map[logtypes.Shard]bool // unreadable everywhere
	usual   time.Duration
	// lag is added to every ping, and three times to every read.
	lag time.Duration

	asked, askedByRoot, pings atomic.Int64
}

func newFleet(t *testing.T, size int) *fleet {
	f := &fleet{peers: map[string]*Peers{}, moods: map[string]mood{}, lost: map[logtypes.Shard]bool{}}
	for i := range size {
		name := fmt.Sprint("q", i)
		f.members = append(f.members, place.Node{Name: name, Host: name, Addr: name})
	}
	table := place.NewTable(f.members)
	for _, m := range f.members {
		f.peers[m.Name] = NewPeers(m.Name, f.ping)
		f.peers[m.Name].table.Store(table)
	}
	t.Cleanup(func() { time.Sleep(2 * pingTimeout) })
	return f
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (f *fleet) ping(ctx context.Context, addr string) error {
	f.pings.Add(1)
	switch f.moods[addr] {
	case dead, diesMidway:
		return ErrNodeFailed
	case paused:
		return sleep(ctx, time.Hour)
	}
	if f.lag > 0 {
		return sleep(ctx, f.lag)
	}
	return nil
}

func (f *fleet) gather(ctx context.Context, from string, direct bool, shards []logtypes.Shard) (read, missing []logtypes.Shard, err error) {
	result, err := Gather(ctx, f.peers[from], Query[[]logtypes.Shard]{
		ReadTimeout: readTimeout, Usual: f.usual, Direct: direct,
		Ask: func(ctx context.Context, try Try) ([]logtypes.Shard, []logtypes.Shard, error) {
			f.asked.Add(1)
			if !direct {
				f.askedByRoot.Add(1)
			}
			return f.serve(ctx, try)
		},
	}, shards)
	return slices.Concat(result.Replies...), result.Missing, err
}

func (f *fleet) serve(ctx context.Context, try Try) (read, failed []logtypes.Shard, err error) {
	m, wait := f.moods[try.Node.Name], work+3*f.lag
	switch m {
	case dead:
		return nil, nil, ErrNodeFailed
	case diesMidway:
		return try.Shards, nil, errors.Join(sleep(ctx, 70*time.Millisecond), ErrNodeFailed)
	case paused:
		return nil, nil, sleep(ctx, time.Hour)
	case sluggish:
		wait = time.Second
	}
	if try.Relay {
		return f.gather(ctx, try.Node.Name, true, try.Shards)
	}
	for _, s := range try.Shards {
		if m == cutFromLog || f.lost[s] {
			failed, wait = append(failed, s), try.ReadTimeout
		} else {
			read = append(read, s)
		}
	}
	return read, failed, sleep(ctx, wait)
}

// query asks q0 for n shards, and checks that each is accounted for once.
func (f *fleet) query(t *testing.T, n int) (missing []logtypes.Shard, took time.Duration) {
	t.Helper()
	shards := make([]logtypes.Shard, n)
	for i := range shards {
		shards[i] = logtypes.Shard(i)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	start := time.Now()
	read, missing, err := f.gather(ctx, "q0", false, shards)
	if err != nil {
		t.Fatal(err)
	}
	if all := slices.Sorted(slices.Values(slices.Concat(read, missing))); !slices.Equal(all, shards) {
		t.Fatalf("%d shards were read and %d are missing, of %d", len(read), len(missing), n)
	}
	return missing, time.Since(start)
}

func TestEachShardCountsOnceWhateverFails(t *testing.T) {
	for seed := range uint64(150) {
		simtime.Test(t, func(t *testing.T) {
			rng := rand.New(rand.NewPCG(seed, 0))
			f := newFleet(t, []int{1, 2, 3, 10, 70}[seed%5])
			f.usual = time.Duration(rng.IntN(2)) * work
			cut := false
			for _, m := range f.members[1:] {
				if rng.IntN(3) == 0 {
					f.moods[m.Name] = mood(rng.IntN(int(numMoods)))
					cut = cut || f.moods[m.Name] == cutFromLog
				}
			}
			for range rng.IntN(3) {
				f.lost[logtypes.Shard(rng.IntN(256))] = true
			}
			for range 3 {
				missing, _ := f.query(t, 256)
				if len(missing) < len(f.lost) || !cut && len(missing) > len(f.lost) {
					t.Fatalf("seed %d: missing %v, lost %v", seed, missing, f.lost)
				}
			}
		})
	}
}

// The limits here and for a paused node are figures, not the package's own
// constants, so that raising one of those fails a test.
func TestOneBadNodeCostsLittleTime(t *testing.T) {
	for _, m := range []mood{dead, paused, sluggish, cutFromLog} {
		simtime.Test(t, func(t *testing.T) {
			f := newFleet(t, 3)
			f.usual, f.moods["q1"] = work, m
			for i := range 100 {
				limit := work
				if i < 3 && m != dead {
					limit += 60 * time.Millisecond
				}
				if missing, took := f.query(t, 64); len(missing) > 0 || took > limit {
					t.Fatalf("mood %d, query %d: missing %v after %v", m, i, missing, took)
				}
			}
		})
	}
}

func TestAClusterThatIsSlowAllOverHardlyHedges(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		f := newFleet(t, 2)
		f.usual, f.moods["q0"], f.moods["q1"] = work, sluggish, sluggish
		for range 1000 {
			f.query(t, 64)
		}
		if f.asked.Load() > 2040 {
			t.Errorf("%d tries, where 2000 are needed", f.asked.Load())
		}
	})
}

func TestAPausedNodeIsAvoidedUntilItAnswers(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		f := newFleet(t, 2)
		f.moods["q1"] = paused
		if _, took := f.query(t, 64); took > 150*time.Millisecond+work {
			t.Errorf("the first query took %v", took)
		}
		if _, took := f.query(t, 64); took != work {
			t.Errorf("the second query took %v", took)
		}
		time.Sleep(2 * pingTimeout)
		synctest.Wait()
		f.moods["q1"] = healthy
		f.query(t, 64)
		f.asked.Store(0)
		f.query(t, 64)
		if f.asked.Load() != 2 {
			t.Errorf("%d nodes were asked after the recovery", f.asked.Load())
		}
	})
}

func TestAnUnreadableShardIsNamedWithinThePatience(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		f := newFleet(t, 5)
		f.lost[7] = true
		if missing, took := f.query(t, 64); !slices.Equal(missing, []logtypes.Shard{7}) || took > readTimeout {
			t.Errorf("missing %v after %v", missing, took)
		}
	})
}

func TestALongScanIsNotDoneTwice(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		f := newFleet(t, 2)
		f.moods["q0"], f.moods["q1"] = sluggish, sluggish
		f.query(t, 64)
		if f.asked.Load() != 2 {
			t.Errorf("%d tries", f.asked.Load())
		}
	})
}

func TestAWideQueryGoesDownATreePastASlowNode(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		f := newFleet(t, 1500)
		f.query(t, 8192)
		if f.askedByRoot.Load() > maxDirect || f.pings.Load() > 0 {
			t.Errorf("the root asked %d nodes, and %d were pinged", f.askedByRoot.Load(), f.pings.Load())
		}
		synctest.Wait()
		f.moods["q700"] = sluggish
		if _, took := f.query(t, 8192); took > 120*time.Millisecond {
			t.Errorf("took %v", took)
		}
	})
}

func TestAnUnreadableShardIsNamedThoughTheOnlyOtherNodeIsPaused(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		f := newFleet(t, 2)
		f.usual, f.moods["q1"] = work, paused
		var own logtypes.Shard
		for f.peers["q0"].table.Load().Rank(own)[0].Name != "q0" {
			own++
		}
		f.lost[own] = true
		ctx, cancel := context.WithTimeout(t.Context(), readTimeout)
		defer cancel()
		if _, missing, err := f.gather(ctx, "q0", false, []logtypes.Shard{own}); len(missing) != 1 {
			t.Errorf("missing %v: %v", missing, err)
		}
	})
}

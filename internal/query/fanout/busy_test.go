package fanout

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/test/isolate"
)

// pair is two nodes, and a shard that the first asks the second for.
type pair struct {
	*Peers
	shard logtypes.Shard
}

func newPair(t *testing.T) pair {
	p := pair{Peers: newFleet(t, 2).peers["q0"]}
	for p.table.Load().Rank(p.shard)[0].Name != "q1" {
		p.shard++
	}
	return p
}

// ask runs a query that takes first on the shard's own node and second on the other.
func (p pair) ask(t *testing.T, usual, first, second time.Duration) time.Duration {
	began := time.Now()
	_, err := Gather(t.Context(), p.Peers, Query[bool]{
		ReadTimeout: readTimeout, Usual: usual,
		Ask: func(ctx context.Context, try Try) (bool, []logtypes.Shard, error) {
			if try.Node.Name == "q1" {
				return true, nil, sleep(ctx, first)
			}
			return true, nil, sleep(ctx, second)
		},
	}, []logtypes.Shard{p.shard})
	if err != nil {
		t.Error(err)
	}
	return time.Since(began)
}

// Both nodes are slow at random, pings too, so the second try often wins by luck.
func TestNodesThatAreMerelyBusyAreHardlyRaced(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		const queries = 5000
		p, rng := newPair(t), rand.New(rand.NewPCG(1, 0))
		p.ping = func(ctx context.Context, _ string) error { return sleep(ctx, 200*time.Millisecond) }
		wait := func() time.Duration { return work + time.Duration(rng.Int64N(int64(300*time.Millisecond))) }
		for range queries {
			p.ask(t, work, wait(), wait())
		}
		if c := p.Counts(); c.Hedges > queries/50 {
			t.Errorf("%+v in %d queries", c, queries)
		}
		t.Logf("%+v in %d queries", p.Counts(), queries)
	})
}

func TestEarlyRacesLeaveEnoughForANodeThatIsReallySlow(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		p := newPair(t)
		for range 50 {
			p.ask(t, work, 100*time.Millisecond, time.Second)
		}
		if took := p.ask(t, work, time.Minute, work); took > 250*time.Millisecond+work {
			t.Errorf("took %v", took)
		}
	})
}

func TestNeitherACostlyQueryNorABusyNodeRacesEarly(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		p := newPair(t)
		p.ping = func(ctx context.Context, _ string) error { return sleep(ctx, 200*time.Millisecond) }
		p.ask(t, 40*time.Millisecond, 240*time.Millisecond, work)
		time.Sleep(time.Second)
		p.Busy = func() bool { return true }
		p.ask(t, work, 240*time.Millisecond, work)
		if c := p.Counts(); c.Hedges > 0 {
			t.Errorf("%+v", c)
		}
	})
}

func TestOneHiccupDoesNotMoveANodesWork(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		p := newPair(t)
		var queries sync.WaitGroup
		for range 5 {
			queries.Go(func() { p.ask(t, work, 100*time.Millisecond, work) })
		}
		queries.Wait()
		if took := p.ask(t, work, work, time.Second); took != work {
			t.Errorf("took %v", took)
		}
	})
}

// Bug K9. Where every node waits for a core, pings and second tries must not add to the load.
func TestAStarvedNodeNeitherPingsOftenNorTakesSlowPeersForSilent(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		p := newPair(t)
		p.CoreWait = func() float64 { return 50 }
		var pings atomic.Int64
		pingTakes := func(d time.Duration) {
			time.Sleep(2 * pingTimeout)
			p.mu.Lock()
			defer p.mu.Unlock()
			p.ping = func(ctx context.Context, _ string) error {
				pings.Add(1)
				return sleep(ctx, d)
			}
		}
		pingTakes(10 * time.Millisecond)
		p.ask(t, 0, 3*time.Second, work)
		if pings.Load() > 6 {
			t.Errorf("%d pings for one request", pings.Load())
		}
		pingTakes(600 * time.Millisecond)
		p.ask(t, 0, 3*time.Second, work)
		if c := p.Counts(); c.Hedges > 0 {
			t.Errorf("a slow node's work was done twice: %+v", c)
		}
		pingTakes(time.Hour)
		if took := p.ask(t, 0, time.Hour, work); took > 2*time.Second {
			t.Errorf("a paused node cost %v", took)
		}
	})
}

// UA1
func TestOneUnreadableShardDoesNotMoveABusyNodesWork(t *testing.T) {
	for busy, want := range map[bool]int{false: 1, true: maxUnreadable} {
		simtime.Test(t, func(t *testing.T) {
			f := newFleet(t, 2)
			p := f.peers["q0"]
			f.moods["q1"], p.Busy = cutFromLog, func() bool { return busy }
			tries := 0
			for ; !p.suspect(&f.members[1]); tries++ {
				f.query(t, 64)
			}
			if tries != want {
				t.Errorf("busy %v: it was passed over after %d tries", busy, tries)
			}
		})
	}
}

// UA1
func TestAStandInBuildsViewsOnlyIfASilenceLasts(t *testing.T) {
	for m, wantAtFirst := range map[mood]bool{paused: true, dead: false} {
		simtime.Test(t, func(t *testing.T) {
			f := newFleet(t, 2)
			f.query(t, 64)
			f.moods["q1"] = m
			f.query(t, 64)
			p := f.peers["q0"]
			isHedge := func() bool {
				g := &gather[int]{Query: Query[int]{Anchor: func(s logtypes.Shard) logtypes.Shard { return s }}, peers: p, table: p.ranking()}
				tries, _ := g.assign([]logtypes.Shard{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}, history{})
				return tries[0].Hedge
			}
			atFirst := isHedge()
			time.Sleep(briefSilence)
			if later := isHedge(); atFirst != wantAtFirst || later {
				t.Errorf("mood %d: its shards went elsewhere as hedges at first: %v, and later: %v", m, atFirst, later)
			}
		})
	}
}

// KN31
func TestAFleetThatIsSlowAllOverReadsEachShardOnce(t *testing.T) {
	readOnceThoughSlow(t, 20)
	readOnceThoughSlow(t, 64)
}

func TestARelayOfFewSlowNodesReadsEachShardOnce(t *testing.T) {
	isolate.ExpectFailure(t, "KN31", isolate.Limits{}, func(t *testing.T) { readOnceThoughSlow(t, 66) })
}

func readOnceThoughSlow(t *testing.T, size int) {
	simtime.Test(t, func(t *testing.T) {
		f := newFleet(t, size)
		f.query(t, 8192)
		usual := f.asked.Swap(0)
		f.lag = 600 * time.Millisecond
		for _, p := range f.peers {
			p.Busy = func() bool { return true } // which stops only the hedges that are rationed
		}
		for range 3 {
			missing, _ := f.query(t, 8192)
			if asked := f.asked.Swap(0); asked > usual || len(missing) > 0 {
				t.Errorf("%d nodes got %d requests in place of %d, and %d shards are missing", size, asked, usual, len(missing))
			}
		}
	})
}

func TestAFleetThatIsMostlyPausedStillAnswers(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		f := newFleet(t, 20)
		for _, m := range f.members[5:] {
			f.moods[m.Name] = paused
		}
		if missing, took := f.query(t, 8192); len(missing) > 0 || took > fleetStall+time.Second {
			t.Errorf("%d shards are missing after %v", len(missing), took)
		}
	})
}

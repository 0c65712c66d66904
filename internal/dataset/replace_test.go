package dataset

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/clock/clocktest"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// replace puts batch n in place of all others.
func (s *story) replace(ctx context.Context, key string, n int) (writer.Saved, error) {
	b := writer.Block{Bytes: []byte("x"), Epoch: writer.NamedEpoch(ctx), Upload: shard.Upload{Rows: uint32(n + 1)}, Batches: []shard.Batch{{Content: uint64(n)}}}
	return s.Replace(clocktest.Arrive(ctx, key), id, b, "token")
}

// dieAfter runs what a node does until it has made some calls to the logs.
func (s *story) dieAfter(calls int, do func()) {
	var made atomic.Int64
	s.logs.SetHook(func(context.Context, logtest.Call) error {
		if made.Add(1) > int64(calls) {
			return log.ErrUnavailable
		}
		return nil
	})
	do()
	s.logs.SetHook(nil)
}

// read returns the batches that a reader finds at a cut, unless it must try again.
func (s *story) read(at cut) (batches []int, ok bool) {
	part := func(i logtypes.Shard) shard.Dataset {
		m := s.machine(int(i), at[i])
		must(0, m.Restore(m.Snapshot(nil)))
		must(0, m.CheckInvariants())
		return m.Catalog().Dataset(id)
	}
	common := shard.AnyGeneration
	for _, i := range s.Layout.ReadSet(id, part(s.Layout.Home(id)).Span) {
		d := part(i)
		ok = common.Narrow(d.Generations())
		for _, b := range d.Blocks {
			batches = append(batches, int(b.Rows)-1)
		}
	}
	slices.Sort(batches)
	return batches, ok
}

// The writer dies at any step, maybe in an unfinished change of width or drop, and a reader takes each shard at any moment.
func TestAReaderSeesOneWholeVersionWhereverAReplacementStops(t *testing.T) {
	for seed := range uint64(60) {
		simtime.Test(t, func(t *testing.T) {
			s, rng, ctx := newStory(t), rand.New(rand.NewPCG(seed, 0)), t.Context()
			for range 4 {
				s.widen(1 << rng.IntN(3))
				s.do("batch", rng.IntN(6))
				if rng.IntN(8) == 0 {
					s.do("drop", 1)
				}
				s.dieAfter(rng.IntN(20), func() { _, _ = s.Configure(ctx, id, Change{Partitions: new(shard.Width(1 << rng.IntN(3)))}) })
				before, old := s.now(), s.batches()
				s.dieAfter(rng.IntN(16), func() { _ = s.try("replacement") })
				n := len(s.calls) - 1
				must(0, s.repeat(n))
				after := s.now()
				if got, ok := s.read(after); !ok || !slices.Equal(got, []int{n}) || !slices.Equal(s.batches(), got) {
					t.Fatalf("seed %d: replacement %d left %v", seed, n, s.batches())
				}
				for range 20 {
					at := before
					for i := range at {
						at[i] += logtypes.Position(rng.Uint64N(uint64(after[i]-before[i]) + 1))
					}
					if got, ok := s.read(at); ok && !slices.Equal(got, old) && !slices.Equal(got, []int{n}) {
						t.Fatalf("seed %d: between %v and %d a reader finds %v", seed, old, n, got)
					}
				}
				later := s.do("batch", 1)
				must(0, s.repeat(n))
				if !slices.Equal(s.batches(), []int{n, later}) {
					t.Fatalf("seed %d: a repeat left %v", seed, s.batches())
				}
			}
		})
	}
}

func TestAReplacementFinishesADropAndOutlivesIt(t *testing.T) {
	for calls := range 30 {
		simtime.Test(t, func(t *testing.T) {
			s := newStory(t)
			s.widen(4)
			s.do("batch", 8)
			s.dieAfter(calls, func() { _ = s.try("drop") })
			n := s.do("replacement", 1)
			must(s.Converge(t.Context(), id))
			if got, ok := s.read(s.now()); !ok || !slices.Equal(got, []int{n}) || len(must(s.List(t.Context(), id.Tenant))) != 1 {
				t.Errorf("after %d steps of a drop there are %v", calls, got)
			}
		})
	}
}

func TestAHeldUpReplacementDoesNotUndoTheNext(t *testing.T) {
	for _, key := range []string{"", "key"} {
		simtime.Test(t, func(t *testing.T) {
			s, ctx := newStory(t), t.Context()
			s.do("batch", 3)
			s.logs.SetHook(func(_ context.Context, c logtest.Call) error {
				if c.Record != nil && !c.Done {
					s.logs.SetHook(nil)
					repeat, next := must(s.replace(ctx, key, 1)), must(s.replace(ctx, "next", 2))
					if repeat.Position == 0 || next.Position == 0 {
						t.Errorf("the repeat got %+v, and the next %+v", repeat, next)
					}
				}
				return nil
			})
			if saved := must(s.replace(ctx, key, 1)); saved.Position != 0 || !slices.Equal(s.batches(), []int{2}) {
				t.Errorf("with the key %q it got %+v, and left %v", key, saved, s.batches())
			}
		})
	}
}

func TestAReplacementAcrossARollback(t *testing.T) {
	for partition := range uint32(2) {
		eachRollback(t, func(s *story, goBack func(cut)) {
			s.widen(2)
			s.do("batch", 8)
			before := s.now()
			lost := s.do("batch", 8)
			n := s.do("replacement", 1)
			goBack(s.but(s.now(), partition, before))
			left, common := s.batches(), shard.AnyGeneration
			for i := range uint32(2) {
				if d := s.catalog(s.t.Context(), s.Layout.Partition(id, i)).Dataset(id); !common.Narrow(d.Generations()) {
					s.t.Fatal("no reader would ever be answered")
				}
			}
			if homeHasIt := partition != 0; homeHasIt != slices.Equal(left, []int{n}) || homeHasIt == needsEpoch(s.repeat(n)) {
				s.t.Fatalf("partition %d went back, and there are %v", partition, left)
			}
			must(0, s.insist(n))
			for i := range lost + 1 {
				if err := s.repeat(i); err != nil && !needsEpoch(err) || !slices.Equal(s.batches(), []int{n}) {
					s.t.Fatalf("the replay of batch %d got %v, and left %v", i, err, s.batches())
				}
			}
			s.want(true, "batch")
		})
	}
}

func TestReplacementsAwaitErasureWithoutPilingUp(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := newStory(t)
		s.do("replacement", 50)
		load := shard.AskDeleteLoad{Dataset: id}
		must(shard.Ask(t.Context(), s.Log, s.Layout.Home(id), &load))
		if listed := must(s.Unerased(t.Context(), id)); len(listed) != 1 || load.Unerased.Count != 2 {
			t.Errorf("%v are listed, and they count as %+v", listed, load.Unerased)
		}
		s.erase(0)
		if listed := must(s.Unerased(t.Context(), id)); len(listed) != 0 {
			t.Errorf("%v are still listed", listed)
		}
	})
}

func TestABackupThatIsBroughtForwardKnowsAReplacementsKey(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := newStory(t)
		s.do("replacement", 2)
		home := s.Layout.Home(id)
		followed := shard.NewMachine(s.Layout, home)
		for _, e := range must(s.logs.Read(t.Context(), home, 0, 1<<30)).Entries {
			must(0, followed.Follow(e))
		}
		if !slices.Equal(followed.Snapshot(nil), s.machine(int(home), s.now()[home]).Snapshot(nil)) {
			t.Error("its state differs from the log's")
		}
	})
}

// CON2. The node dies at each step, and batches then go to every partition.
func TestAReplacementTakesNoBatchThatFollowsItsCommit(t *testing.T) {
	for calls, finished := 0, false; !finished; calls++ {
		simtime.Test(t, func(t *testing.T) {
			s := newStory(t)
			s.widen(4)
			s.do("replacement", 1)
			s.dieAfter(calls, func() { finished = s.try("replacement") == nil })
			want, _ := s.read(s.now())
			for partition := range uint32(4) {
				for s.Layout.Owner(id, shard.KeyOf(fmt.Sprint(len(s.calls))), 4) != s.Layout.Partition(id, 3-partition) {
					s.calls = append(s.calls, "a key of another partition")
				}
				want = append(want, s.do("batch", 1))
			}
			must(s.Converge(t.Context(), id))
			if got, ok := s.read(s.now()); !ok || !slices.Equal(got, want) {
				t.Errorf("after %d steps there are the batches %v, want %v", calls, got, want)
			}
		})
	}
}

// The node stands still just before its commit, until a batch has lifted its fence. It then dies just after the commit.
func TestAReplacementWhoseFenceWasLiftedPutsItUpAgain(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := newStory(t)
		s.widen(2)
		var paused, dead atomic.Bool
		s.logs.SetHook(func(ctx context.Context, c logtest.Call) error {
			record, _ := shard.Decode(c.Record)
			r, _ := record.(*shard.Data)
			switch {
			case dead.Load():
				return log.ErrUnavailable
			case r == nil || r.Replaces == nil:
			case !paused.Swap(true):
				s.do("batch", 1)
			case c.Done:
				dead.Store(must(s.Metadata(ctx, id)).Settings.Generation != 0)
			}
			return nil
		})
		_ = s.try("replacement")
		s.logs.SetHook(nil)
		s.nextKeyOf(1)
		later := s.do("batch", 1)
		must(s.Converge(t.Context(), id))
		if !dead.Load() || !slices.Equal(s.batches(), []int{0, later}) {
			t.Errorf("there are the batches %v", s.batches())
		}
	})
}

func TestAReplacementThatCannotFenceAShardChangesNothing(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := newStory(t)
		s.widen(4)
		old := s.do("replacement", 1)
		s.logs.SetHook(func(_ context.Context, c logtest.Call) error {
			if c.Shard == s.Layout.Partition(id, 3) {
				return log.ErrUnavailable
			}
			return nil
		})
		err, began := s.try("replacement"), time.Now()
		for s.Layout.Owner(id, shard.KeyOf(strconv.Itoa(len(s.calls))), 4) != s.Layout.Partition(id, 1) {
			s.calls = append(s.calls, "a key of another partition")
		}
		later := s.do("batch", 1)
		s.logs.SetHook(nil)
		if err == nil || time.Since(began) >= writer.HelpAfter(0) || !slices.Equal(s.batches(), []int{old, later}) {
			t.Errorf("it got %v, and after %v there are the batches %v", err, time.Since(began), s.batches())
		}
	})
}

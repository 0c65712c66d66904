package dataset

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/clock/clocktest"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// try makes a new call without the epoch.
func (s *story) try(call string) error {
	s.calls = append(s.calls, call)
	return s.repeat(len(s.calls) - 1)
}

// want tries a new call under enough keys to reach every shard.
func (s *story) want(refused bool, call string) {
	s.t.Helper()
	for range 12 {
		if err := s.try(call); needsEpoch(err) != refused || !refused && err != nil {
			s.t.Fatalf("a %s got %v", call, err)
		}
	}
}

// The shortcut of judging only in the home fails: that recognizes the delete, and another shard has lost it.
func TestEachShardJudgesAReplayedDelete(t *testing.T) {
	eachRollback(t, func(s *story, goBack func(cut)) {
		s.widen(2)
		before := s.now()
		n := s.do("delete", 1)
		goBack(s.but(s.now(), 1, before))
		s.do("batch", 12)
		if err := s.repeat(n); len(s.batches()) != 12 || !needsEpoch(err) {
			s.t.Errorf("the replay got %v, and left %v", err, s.batches())
		}
	})
}

// The shortcut of guarding only the deletes that survived fails: a lost one is repeated, and then its batches are replayed.
// Those go to shards that have joined since, too.
func TestADeleteThatCameSinceGuardsAsWell(t *testing.T) {
	for _, call := range []string{"delete of ann", "drop"} {
		eachRollback(t, func(s *story, goBack func(cut)) {
			s.widen(1)
			before := s.now()
			s.do("batch of ann", 12)
			removal := s.do(call, 1)
			goBack(before)
			s.want(false, "batch of ann") // so the writer has a screen without the call
			must(0, s.insist(removal))
			s.widen(4)
			for n := range removal {
				if err := s.repeat(n); len(s.batches()) > 0 || !needsEpoch(err) {
					s.t.Fatalf("after a %s, batch %d got %v, and there are %v", call, n, err, s.batches())
				}
			}
			s.want(call == "drop", "batch of bob")
		})
	}
}

// The shortcut of counting epochs fails: both rollbacks go to one state, and so would get one number.
func TestAReplayCannotNameTheEpochOfASecondRollback(t *testing.T) {
	eachRollback(t, func(s *story, goBack func(cut)) {
		s.keepStates()
		s.do("batch", 1)
		before, original := s.now(), s.logs
		s.do("batch", 1)
		goBack(before)
		n := s.do("delete", 1)
		s.logs = original
		goBack(before)
		later := s.do("batch", 1)
		if err := s.repeat(n); !slices.Contains(s.batches(), later) || !needsEpoch(err) {
			s.t.Errorf("the replay got %v, and left %v", err, s.batches())
		}
	})
}

// The delete survives only in a shard that then leaves the read set.
func TestOnlyBatchesThatMatchASurvivingDeleteNeedTheEpoch(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := newStory(t)
		s.widen(2)
		known := s.do("batch of ann", 1)
		before := s.now()
		s.do("delete of ann", 1)
		s.lose(s.but(s.now(), 0, before))
		for _, narrowed := range []bool{false, true} {
			if narrowed {
				s.widen(1)
				m := must(s.Metadata(t.Context(), id))
				must(0, s.Step(t.Context(), s.Layout.Home(id), &shard.Narrow{Dataset: id, Change: m.Route.Change, Span: 1}))
				time.Sleep(screenLife)
			}
			s.want(true, "batch of ann")
			s.want(false, "batch of bob")
			must(0, s.repeat(known))
		}
	})
}

// erase takes the text of a partition's deletes off its shard, which must have no blocks.
func (s *story) erase(partition uint32) {
	ctx, at := s.t.Context(), s.Layout.Partition(id, partition)
	through := s.now()[at]
	for range 2 {
		mark := must(s.Append(ctx, at, &shard.Mark{}))
		must(0, s.Step(ctx, at, &shard.Checkpoint{At: mark.Position, Digest: mark.Digest, Blob: must(s.NewBlob(ctx, at, 0))}))
	}
	must(0, s.Step(ctx, at, &shard.Release{Grace: time.Hour}))
	must(0, s.Step(ctx, at, &shard.Collected{Through: through, AfterDrop: slices.Contains(s.calls, "drop")}))
	time.Sleep(screenLife)
}

func TestAConditionThatEveryShardHasErasedMatchesAll(t *testing.T) {
	eachRollback(t, func(s *story, goBack func(cut)) {
		s.widen(2)
		before := s.now()
		s.do("batch", 1)
		goBack(before)
		s.do("delete of ann", 1)
		s.erase(0)
		s.want(true, "batch of ann")
		s.want(false, "batch of bob")
		s.erase(1)
		s.want(true, "batch of bob")
	})
}

// The delete comes between the search of the block and its record.
func TestADeleteThatOvertakesAReplayedBatchStopsIt(t *testing.T) {
	for _, call := range []string{"delete of ann", "drop"} {
		eachRollback(t, func(s *story, goBack func(cut)) {
			s.widen(1)
			before := s.now()
			batch, removal := s.do("batch of ann", 1), s.do(call, 1)
			goBack(before)
			s.want(false, "batch of ann")
			s.logs.SetHook(func(_ context.Context, c logtest.Call) error {
				r, _ := shard.Decode(c.Record)
				if _, isBatch := r.(*shard.Data); isBatch {
					s.logs.SetHook(nil)
					return s.insist(removal)
				}
				return nil
			})
			if err := s.repeat(batch); len(s.batches()) > 0 || !needsEpoch(err) {
				s.t.Errorf("after a %s, the replay got %v, and there are %v", call, err, s.batches())
			}
		})
	}
}

func TestADatasetThatTheRollbackTookIsGuardedToo(t *testing.T) {
	for _, call := range []string{"delete", "drop"} {
		eachRollback(t, func(s *story, goBack func(cut)) {
			before := s.now()
			s.do("batch", 1)
			n := s.do(call, 1)
			goBack(before)
			if err := s.repeat(n); !needsEpoch(err) {
				s.t.Errorf("without the dataset, a %s got %v", call, err)
			}
			s.want(false, "batch")
			if err := s.repeat(n); len(s.batches()) != 12 || !needsEpoch(err) {
				s.t.Errorf("a %s got %v, and left %v", call, err, s.batches())
			}
		})
	}
}

func TestACallThatFindsNoDatasetStillGuardsIt(t *testing.T) {
	for _, call := range []string{"delete of ann", "drop"} {
		eachRollback(t, func(s *story, goBack func(cut)) {
			before := s.now()
			batch, removal := s.do("batch of ann", 1), s.do(call, 1)
			goBack(before)
			if err := s.insist(removal); !apierr.Is(err, apierr.NotFound) {
				s.t.Errorf("the %s got %v", call, err)
			}
			if err := s.repeat(batch); len(s.batches()) > 0 || !needsEpoch(err) {
				s.t.Errorf("after a %s, the replay got %v, and there are %v", call, err, s.batches())
			}
		})
	}
}

// The batch's shard never hears of the delete: it leaves the dataset before that, and joins it again.
func TestADeleteStopsAReplayInAShardThatWasAway(t *testing.T) {
	eachRollback(t, func(s *story, goBack func(cut)) {
		s.widen(2)
		before := s.now()
		s.nextKeyOf(1)
		batch, removal := s.do("batch of ann", 1), s.do("delete of ann", 1)
		goBack(before)
		s.logs.SetHook(func(ctx context.Context, c logtest.Call) error {
			r, _ := shard.Decode(c.Record)
			if data, isBatch := r.(*shard.Data); isBatch && data.Clearance.Epoch != 0 {
				s.logs.SetHook(nil)
				s.widen(1)
				must(0, cmp.Or(s.Narrow(ctx, id, must(s.Metadata(ctx, id))), s.insist(removal)))
				s.widen(2)
			}
			return nil
		})
		if err := s.repeat(batch); len(s.batches()) > 0 || !needsEpoch(err) {
			s.t.Errorf("the replay got %v, and there are %v", err, s.batches())
		}
	})
}

// Periods end a little apart. A delete that the home has taken must not stop halfway.
func TestADeleteAfterTheHomesPeriodIsFinishedEverywhere(t *testing.T) {
	eachRollback(t, func(s *story, goBack func(cut)) {
		s.widen(2)
		s.do("batch", 12)
		before := s.now()
		s.do("batch", 1)
		goBack(before)
		must(0, s.Step(s.t.Context(), s.Layout.Home(id), &shard.EndReplays{Epoch: writer.NamedEpoch(s.inEpoch())}))
		time.Sleep(idempotency.RepeatAfter)
		if err := s.try("delete"); err != nil || len(s.batches()) > 0 {
			s.t.Errorf("the delete got %v, and left %v", err, s.batches())
		}
	})
}

func TestAnOperatorEndsThePeriodButNotForTriesThatWereHeldUp(t *testing.T) {
	eachRollback(t, func(s *story, goBack func(cut)) {
		ctx := s.t.Context()
		s.widen(2)
		s.do("delete", 1)
		before := s.now()
		s.do("batch", 1)
		goBack(before)
		s.want(true, "batch")
		arrived := time.Now()
		heldUp := clocktest.Arrive(ctx, "held up")
		if s.cluster().EndReplays(ctx, writer.NamedEpoch(s.inEpoch())+1) == nil {
			s.t.Error("the word for another epoch was taken")
		}
		must(0, s.cluster().EndReplays(ctx, must(s.cluster().Aftermath(ctx)).Epoch))
		s.want(false, "batch")
		if _, err := s.Delete(heldUp, id, Deletion{Where: "true", Key: "held up"}); err == nil || len(s.batches()) != 12 {
			s.t.Errorf("a try from %v ago got %v, and left %v", time.Since(arrived), err, s.batches())
		}
		s.want(false, "delete")
		if e := must(s.cluster().Aftermath(ctx)).Epoch; e != 0 {
			s.t.Errorf("%v is still asked for", e)
		}
	})
}

// Each shard goes back to any record, up to twice. New calls, which name the epoch, mix with blind replays of any
// earlier call. No replay may take a later batch, or bring one back while any shard has had a later call that took it.
func TestNoBlindReplayDoesHarm(t *testing.T) {
	calls := []string{"batch of ann", "batch of ann", "batch of bob", "batch of bob", "batch of cy", "delete of ann", "delete of bob"}
	takes := func(removal, batch string) bool {
		return removal == "drop" || removal == strings.Replace(batch, "batch", "delete", 1)
	}
	for seed := range uint64(150) {
		simtime.Test(t, func(t *testing.T) {
			s, rng := newStory(t), rand.New(rand.NewPCG(seed, 1))
			s.keepStates()
			type extent struct{ from, to cut }
			removals := map[int]extent{} // that some shard has
			act := func() {
				call, from := calls[rng.IntN(len(calls))], s.now()
				if exists := must(s.Metadata(t.Context(), id)).Exists; !exists || rng.IntN(6) == 0 {
					s.widen(1 << rng.IntN(3))
					return
				} else if rng.IntN(30) == 0 {
					call = "drop"
				}
				if n := s.do(call, 1); !strings.HasPrefix(call, "batch") {
					removals[n] = extent{from, s.now()}
				}
			}
			cuts := []cut{s.now()}
			for range 15 {
				act()
				cuts = append(cuts, s.now())
			}
			for round := range 1 + rng.IntN(2) {
				to := s.now()
				for i := range to {
					if rng.IntN(2) == 0 {
						to[i] = cuts[rng.IntN(len(cuts))][i]
					}
				}
				for n, at := range removals {
					for i := range to {
						if to[i] < at.to[i] {
							at.to[i] = at.from[i]
						}
					}
					removals[n] = at
					if at.from == at.to {
						delete(removals, n)
					}
				}
				restores := round == 0 && seed%3 == 0
				if restores {
					s.restore(to)
				} else {
					s.lose(to)
				}
				cuts = []cut{to, s.now()}
				for range 30 {
					if rng.IntN(4) == 0 {
						act()
						cuts = append(cuts, s.now())
						continue
					}
					n, had := rng.IntN(len(s.calls)), s.batches()
					err := s.repeat(n)
					got, replay := s.batches(), fmt.Sprintf("seed %d: the replay of %d, a %s,", seed, n, s.calls[n])
					if err != nil && !needsEpoch(err) && !apierr.Is(err, apierr.NotFound) || !slices.Equal(after(n+1, got), after(n+1, had)) {
						t.Fatalf("%s got %v, and left %v of %v", replay, err, got, had)
					}
					for removal := range removals {
						if removal > n && takes(s.calls[removal], s.calls[n]) && len(got) > len(had) {
							t.Fatalf("%s undid %d", replay, removal)
						}
					}
				}
				if restores {
					break // the cuts from before a restore are not the new cluster's
				}
			}
		})
	}
}

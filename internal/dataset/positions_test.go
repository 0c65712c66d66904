package dataset

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// Batches and deletes alternate with up to three rollbacks, each to any earlier state, also of a history that was abandoned.
// A repeat must take exactly the matching batches from before its delete, or be refused and take nothing.
func TestARepeatByPositionsIsExactOverSeveralRollbacks(t *testing.T) {
	users := []string{"ann", "bob", "cy"}
	var exact, refused int
	for seed := range uint64(150) {
		plainStory(t, func(s *story) {
			rng := rand.New(rand.NewPCG(seed, 1))
			s.keepStates()
			s.widen(4)
			var backups, disks []cut // a loss can go back only to the present cluster's states
			var deletes []int
			rollbacks := 1 + int(seed%3)
			for done := 0; ; done++ {
				for range 2 {
					for range 5 {
						s.do("batch of "+users[rng.IntN(3)], 1)
					}
					backups, disks = append(backups, s.now()), append(disks, s.now())
					deletes = append(deletes, s.do("delete of "+users[rng.IntN(3)], 1))
				}
				if done == rollbacks {
					break
				}
				if rng.IntN(2) == 0 {
					s.restoreAs(backups[rng.IntN(len(backups))], s.unusedEpoch(rng, backups))
					disks = nil
					continue
				}
				to := s.now()
				for i := range to {
					if rng.IntN(3) > 0 {
						to[i] = disks[rng.IntN(len(disks))][i]
					}
				}
				s.lose(to)
				if rng.IntN(2) == 0 {
					s.endReplays()
				}
			}
			for _, i := range rng.Perm(len(deletes)) {
				n, before := deletes[i], s.batches()
				want := slices.DeleteFunc(slices.Clone(before), func(b int) bool { return b < n && conditionOf(s.calls[b]) == conditionOf(s.calls[n]) })
				switch err := s.repeatByPositions(n); {
				case err == nil && slices.Equal(s.batches(), want):
					exact++
				case apierr.Is(err, apierr.Conflict) && slices.Equal(s.batches(), before) && rollbacks > 2:
					refused++
				default:
					s.t.Fatalf("seed %d: the repeat of %d got %v, and left %v of %v, want %v", seed, n, err, s.batches(), before, want)
				}
			}
		})
	}
	t.Logf("%d repeats were exact, and %d refused", exact, refused)
}

// unusedEpoch returns one whose restore begins a history that no cut is near. A real one is that with a chance of about 0.999.
func (s *story) unusedEpoch(rng *rand.Rand, cuts []cut) shard.Epoch {
	for {
		epoch := shard.Epoch(1 + rng.Uint64N(1024))
		collides := false
		for _, from := range cuts {
			start := slices.Max(from[:]).History() + uint64(epoch)
			for used := range s.states {
				collides = collides || start <= used.History() && used.History() < start+4
			}
		}
		if !collides {
			return epoch
		}
	}
}

// The first restore's history has a higher number than the second's, and so lies within the third's gap.
func TestAPositionFromAnAbandonedHistoryTakesNoLaterBatch(t *testing.T) {
	plainStory(t, func(s *story) {
		s.keepStates()
		s.do("batch", 1)
		backup := s.now()
		s.restoreAs(backup, 500)
		abandoned := s.do("delete", 1)
		s.restoreAs(backup, 200)
		later := s.do("batch", 1)
		backup = s.now()
		s.wantLeft(s.repeatByPositions(abandoned), later)
		s.restoreAs(backup, 900)
		if err := s.repeatByPositions(abandoned); !apierr.Is(err, apierr.Conflict) || !slices.Contains(s.batches(), later) {
			s.t.Errorf("the repeat got %v, and left %v", err, s.batches())
		}
	})
}

// STL2. The later batches have keys from a slow clock, and are replayed before the delete is.
func TestARepeatByPositionsSparesASlowSendersBatches(t *testing.T) {
	eachDatedRollback(t, func(s *story, goBack func(cut)) {
		s.widen(2)
		s.do("batch", 8)
		before := s.now()
		lost := s.do("delete", 1)
		var later []int
		for range 8 {
			later, s.made[len(s.calls)] = append(later, len(s.calls)), s.made[lost].Add(-time.Second/2)
			must(0, s.try("batch"))
		}
		goBack(s.but(s.now(), 1, before))
		for _, n := range later {
			must(0, s.insist(n))
		}
		s.endReplays()
		s.wantLeft(s.repeatByPositions(lost), later...)
	})
}

func TestARepeatByPositionsWorksLongAfterItsKeyHasExpired(t *testing.T) {
	eachDatedRollback(t, func(s *story, goBack func(cut)) {
		s.widen(2)
		s.do("batch", 4)
		lost := s.undo("delete", goBack)
		s.serveFor(3 * time.Hour)
		later := s.do("batch", 1)
		s.wantLeft(s.repeatByPositions(lost), later)
	})
}

// The salvage has the first delete and the batches that followed it, but not the second delete. A restore must not forget that.
func TestARepeatByPositionsKnowsWhatASalvageBroughtBack(t *testing.T) {
	for _, restored := range []bool{false, true} {
		plainStory(t, func(s *story) {
			s.do("batch", 1)
			before := s.now()
			salvaged := s.do("delete", 1)
			between := s.do("batch", 1)
			must(0, s.Blobs.Delete(s.t.Context(), storeCheckpoints(s.t.Context(), s.Client, s.Layout.Home(id))))
			lost := s.do("delete", 1)
			s.lose(before)
			if restored {
				s.restore(s.now())
			}
			later := s.do("batch", 1)
			s.wantLeft(s.repeatByPositions(salvaged), between, later)
			s.wantLeft(s.repeatByPositions(lost), later)
		})
	}
}

// The home gets back the block of a replacement that it had lost, and the lost delete came after that.
func TestARepeatByPositionsTakesRowsOfAnEarlierReplacementThatWasReinstated(t *testing.T) {
	plainStory(t, func(s *story) {
		s.do("batch", 1)
		s.widen(4)
		before := s.now()
		s.refresh(1)
		lost := s.do("delete", 1)
		s.lose(s.but(s.now(), 0, before))
		s.wantLeft(nil, 1)
		later := s.do("batch", 1)
		s.wantLeft(s.repeatByPositions(lost), later)
	})
}

func TestBlocksFromBothSidesOfARollbackAreNeverMerged(t *testing.T) {
	eachRollback(t, func(s *story, goBack func(cut)) {
		ctx, home := s.t.Context(), s.Layout.Home(id)
		s.do("batch", 2)
		lost := s.undo("delete", goBack)
		s.do("batch", 1)
		s.endReplays()
		s.do("batch", 1)
		blocks := s.catalog(ctx, home).Dataset(id).Blocks
		merge := func(a, b int) shard.Outcome {
			output := shard.Upload{Blob: must(s.NewBlob(ctx, home, 0)), Rows: blocks[b].Rows}
			inputs := []shard.BlockID{blocks[a].ID, blocks[b].ID}
			return must(s.Append(ctx, home, &shard.Compaction{Dataset: id, Stamp: s.now()[home], Inputs: inputs, Outputs: []shard.Upload{output}})).Outcome
		}
		if across, before, after := merge(1, 2), merge(0, 1), merge(2, 3); across != shard.Stale || before != shard.Applied || after != shard.Applied {
			s.t.Fatalf("the merges across, before and after the rollback were %v, %v and %v", across, before, after)
		}
		s.wantLeft(s.repeatByPositions(lost), 4)
	})
}

// A second loss brings back a batch from after the delete, between the repeat's question and its record.
func TestARepeatByPositionsThatARollbackOvertakesTakesNothing(t *testing.T) {
	plainStory(t, func(s *story) {
		s.keepStates()
		s.do("batch", 1)
		before := s.now()
		lost := s.do("delete", 1)
		later := s.do("batch", 1)
		whole := s.now()
		s.lose(before)
		s.endReplays()
		undated := shard.Delete{Dataset: id, Where: "true", Meaning: shard.Meaning{Dialect: 5}, Repeat: true, BeforeHistory: 1}
		undated.Before = writer.NamedEpoch(s.inEpoch())
		s.logs.SetHook(func(_ context.Context, call logtest.Call) error {
			if r, _ := shard.Decode(call.Record); r != nil && shard.CallOf(r) != nil {
				s.logs.SetHook(nil)
				s.lose(whole)
				s.endReplays()
			}
			return nil
		})
		if err := s.repeatByPositions(lost); err == nil || !slices.Equal(s.batches(), []int{later}) {
			s.t.Errorf("the repeat got %v, and left %v", err, s.batches())
		}
		if got := must(s.Append(s.t.Context(), s.Layout.Home(id), &undated)).Outcome; got != shard.Late {
			s.t.Errorf("a record of the earlier epoch that no date voids is %v", got)
		}
		s.wantLeft(s.repeatByPositions(lost), later)
	})
}

func TestARepeatByPositionsScreensReplayedBatches(t *testing.T) {
	eachRollback(t, func(s *story, goBack func(cut)) {
		s.do("batch of bob", 1)
		lost := s.undo("delete of ann", goBack)
		s.widen(4)
		s.want(false, "batch of ann")
		must(0, s.repeatByPositions(lost))
		s.want(true, "batch of ann")
		s.want(false, "batch of bob")
	})
}

// The restore is one that an earlier release made.
func TestPositionsThatCannotBePlacedTakeNothing(t *testing.T) {
	plainStory(t, func(s *story) {
		active := version.V3
		s.ClusterVersion = func() version.Cluster { return active }
		s.widen(2)
		s.do("batch", 8)
		lost := s.undo("delete", s.restore)
		s.do("batch", 8)
		want := func(code apierr.Code, why string) {
			if err := s.repeatByPositions(lost); !apierr.Is(err, code) || len(s.batches()) != 16 {
				s.t.Errorf("%s, the repeat got %v, and left %v", why, err, s.batches())
			}
		}
		active = version.V4
		want(apierr.Conflict, "after a rollback from before finalize")
		home := s.Layout.Home(id)
		for code, all := range map[apierr.Code][]writer.Positions{
			apierr.BadRequest: {{}, {home: 0}, {home: 1, storyShards: 1}, {s.Layout.Partition(id, 1): 1}},
			apierr.Conflict:   {{home: s.now()[home] + 100}},
		} {
			for _, s.positions[lost] = range all {
				want(code, fmt.Sprint("with ", s.positions[lost]))
			}
		}
	})
}

func TestACompleteDeleteFromAnEarlierEpochGetsItsReceipt(t *testing.T) {
	eachDatedRollback(t, func(s *story, goBack func(cut)) {
		s.widen(4)
		kept := s.do("delete", 1)
		first := s.positions[kept]
		s.undo("batch", goBack)
		later := s.do("batch", 1)
		delete(s.positions, kept)
		s.wantLeft(s.repeat(kept), later)
		if !maps.Equal(s.positions[kept], first) {
			s.t.Errorf("the receipt was %v, and is %v", first, s.positions[kept])
		}
	})
}

package dataset

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/clock/clocktest"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/rollback"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
	"github.com/lanternwatch/shardlog/test/isolate"
)

// OPS19. The block's events are from long after the deletes' times.
func TestAReplayThatIsDatedOnArrivalMeetsDeletesByTime(t *testing.T) {
	const now = int64(40 * 365 * 24 * time.Hour)
	for where, refused := range map[string]bool{
		"time < '1980-01-01'":                               true,
		"who = 'ann' AND time < '1980-01-01'":               true,
		"who = 'bob' AND time < '1980-01-01'":               false,
		"who = 'ann' AND time < '1980-01-01' OR who = 'cy'": true,
		"who = 'bob' AND time < '1980-01-01' OR who = 'cy'": false,
		"who = 'ann' AND extract(year FROM time) % 2 = 0":   true,
	} {
		eachRollback(t, func(s *story, goBack func(cut)) {
			s.do("batch", 1)
			s.undo("batch", goBack)
			must(s.Delete(clocktest.Arrive(s.inEpoch(), "k"), id, Deletion{Where: where, Key: "k", Force: true}))
			for _, arrival := range []int64{now, now + 1} {
				b := sevenRows()
				b.Bytes, b.Arrivals = must(block.Build([]block.Row{{Time: now, Fields: map[string]any{"who": "ann"}}}, block.Fast)), []int64{arrival}
				if _, err := s.Save(s.t.Context(), id, s.Layout.Home(id), b); needsEpoch(err) != (refused && arrival == now) || err != nil && !needsEpoch(err) {
					s.t.Errorf("after %s, the batch that arrived at %d got %v", where, arrival, err)
				}
			}
		})
	}
}

// OPS21, and OPS18 for a salvage.
func TestASalvagedCallDoesNotStrikeAgain(t *testing.T) {
	for _, call := range []string{"replacement", "delete"} {
		simtime.Test(t, func(t *testing.T) {
			s, ctx := newStory(t), t.Context()
			s.widen(4)
			s.do("batch", 24)
			before := s.now()
			n := s.do(call, 1)
			s.do("batch", 24)
			for at := range logtypes.Shard(storyShards) {
				must(0, s.Blobs.Delete(ctx, storeCheckpoints(ctx, s.Client, at)))
			}
			s.lose(before)
			if len(must(s.Unerased(ctx, id))) != 1 {
				t.Errorf("the %s's erasure is forgotten", call)
			}
			for range 2 {
				if err := s.insist(n); err != nil || len(after(n+1, s.batches())) != 24 {
					t.Errorf("the repeat of the %s got %v, and left %v", call, err, s.batches())
				}
			}
		})
	}
}

// OPS18.
func TestAnErasureGoesOnAfterARestore(t *testing.T) {
	plainStory(t, func(s *story) {
		s.do("batch", 1)
		s.do("delete", 1)
		s.restore(s.now())
		if left := s.catalog(s.t.Context(), s.Layout.Home(id)).Dataset(id).Retired; len(left) != 1 {
			s.t.Errorf("the retired deletes are %v", left)
		}
	})
}

// ADM6.
func TestAReplayDoesNotForgetASource(t *testing.T) {
	eachRollback(t, func(s *story, goBack func(cut)) {
		ctx := s.t.Context()
		sendNext(ctx, s.Client, 0)
		before := s.now()
		must(0, s.ForgetSource(clocktest.Arrive(ctx, "k"), id, sourceKey(0)))
		goBack(before)
		if err := s.ForgetSource(clocktest.Arrive(ctx, "k"), id, sourceKey(0)); !needsEpoch(err) {
			s.t.Fatalf("the replay got %v", err)
		}
		must(0, s.ForgetSource(clocktest.Arrive(s.inEpoch(), "k"), id, sourceKey(0)))
		must(0, s.ForgetSource(clocktest.Arrive(ctx, "k"), id, sourceKey(0)))
	})
}

// OPS20.
func TestARollbackOfVersionOneStillGuardsAgainstReplayedDeletes(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := newStory(t)
		s.made, s.calls = map[int]logtypes.Time{0: logtypes.TimeOf(time.Now())}, []string{"delete"}
		time.Sleep(time.Minute)
		must(0, s.Step(t.Context(), s.Layout.Home(id), &shard.Spare{Now: logtypes.TimeOf(time.Now()), IsRollback: true}))
		s.do("batch", 1)
		if err := s.repeat(0); !apierr.Is(err, apierr.KeyExpired) || len(s.batches()) != 1 {
			t.Errorf("the replay got %v, and left %v", err, s.batches())
		}
		s.do("delete", 1)
	})
}

// OPS15.
func TestTwoRestoresOfOneBackupHaveOtherPositions(t *testing.T) {
	start := func(seed string) logtypes.Position {
		return rollback.Restore([]*shard.Machine{shard.NewMachine(shard.Layout{Shards: 1}, 0)}, shard.Restoration{Epoch: shard.EpochFrom(seed), KeyWindow: time.Hour})
	}
	if start("one") == start("another") {
		t.Errorf("both start at %d", start("one"))
	}
}

// ADM5. The retention is lengthened after an expiry.
func TestARewindKeepsWhatHadRightlyExpired(t *testing.T) {
	plainStory(t, func(s *story) {
		home := s.Layout.Home(id)
		must(s.Configure(s.t.Context(), id, Change{Retention: new(24 * time.Hour)}))
		must(0, s.Step(s.t.Context(), home, &shard.Expire{Dataset: id}))
		must(s.Configure(s.t.Context(), id, Change{Retention: new(720 * time.Hour)}))
		for _, witnessedAhead := range []time.Duration{0, time.Minute} {
			all := s.machines()
			m := all[home]
			before, now := m.Catalog().Dataset(id).Expiry.Before, m.Catalog().Time.Add(-time.Minute)
			m.Rewind(now, now.Add(witnessedAhead), all)
			if fall := time.Duration(before - m.Catalog().Dataset(id).Expiry.Before); fall != witnessedAhead {
				s.t.Errorf("with the witnessed time %v ahead, the expiry went back by %v", witnessedAhead, fall)
			}
		}
	})
}

func (s *story) machines() (all []*shard.Machine) {
	for i, at := range s.now() {
		all = append(all, s.machine(i, at))
	}
	return all
}

// rewound returns the shards' machines, as if all the time since now had been a leap of the clocks.
func (s *story) rewound(now logtypes.Time) []*shard.Machine {
	all := s.machines()
	for _, m := range all {
		m.Rewind(now, 0, all)
	}
	return all
}

// RUN1.
func TestARewindUndoesOnlyTheExpiryOfTheLeap(t *testing.T) {
	for _, leap := range []struct{ early, later time.Duration }{{0, 10 * time.Minute}, {10 * time.Minute, time.Minute}, {0, 3 * time.Hour}} {
		plainStory(t, func(s *story) {
			ctx := s.t.Context()
			s.widen(2)
			must(s.Configure(ctx, id, Change{Retention: new(time.Hour), Caller: "ann"}))
			now := logtypes.TimeOf(time.Now()).Add(time.Second)
			expireAfter := func(d time.Duration) {
				time.Sleep(d)
				for i := range uint32(2) {
					must(s.Append(ctx, s.Layout.Partition(id, i), &shard.Expire{Dataset: id}))
				}
			}
			expireAfter(leap.early + time.Second)
			must(s.Configure(ctx, id, Change{Retention: new(2 * time.Hour), Caller: "ann"}))
			expireAfter(leap.later)
			all := s.rewound(now)
			for i := range uint32(2) {
				if age := time.Duration(now - all[s.Layout.Partition(id, i)].Catalog().Dataset(id).Expiry.Before); age != time.Hour {
					s.t.Errorf("with %v of the leap before and after the lengthening, partition %d keeps %v", leap, i, age)
				}
			}
		})
	}
}

// RUN2.
func TestARequestAfterARewindFollowsTheDropsBeforeIt(t *testing.T) {
	plainStory(t, func(s *story) {
		now := logtypes.TimeOf(time.Now())
		time.Sleep(time.Hour)
		s.do("batch", 1)
		s.do("drop", 1)
		q := shard.AskDrops{Dataset: id, Try: idempotency.Date{Earliest: now.Add(time.Minute), Latest: now.Add(time.Minute), Life: time.Minute}}
		s.rewound(now)[s.Layout.Home(id)].Answer(&q)
		if len(q.Drops) != 1 {
			s.t.Errorf("it follows the drops %v", q.Drops)
		}
	})
}

// ADM1 and ADM7.
func TestAPurgeIsRememberedThroughASalvageAndHastensErasure(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s, ctx := newStory(t), t.Context()
		home := s.Layout.Home(id)
		s.do("batch", 1)
		s.do("delete of ann", 1)
		before := s.now()
		must(0, s.Step(ctx, home, &shard.Purge{Dataset: id, Noted: true}))
		if _, within := s.machine(int(home), s.now()[home]).Obsolete(); within >= shard.MinEraseWithin {
			t.Errorf("the log has %v to erase the condition", within)
		}
		must(0, s.Blobs.Delete(ctx, storeCheckpoints(ctx, s.Client, home)))
		s.lose(before)
		if purged := must(s.cluster().PurgedTenants(ctx, nil)); len(purged) != 1 || purged[id.Tenant] == 0 {
			t.Errorf("the purged tenants are %v", purged)
		}
	})
}

// ADM7.
func TestADropDoesNotPutOffTheErasureOfACondition(t *testing.T) {
	plainStory(t, func(s *story) {
		for _, call := range []string{"batch", "delete of ann", "drop"} {
			s.do(call, 1)
		}
		s.erase(0)
		home := s.Layout.Home(id)
		if through, within := s.machine(int(home), s.now()[home]).Obsolete(); through == 0 || within >= shard.MinEraseWithin {
			s.t.Errorf("the log has %v to erase through %d", within, through)
		}
	})
}

func TestALostDeletesRepeatSparesWhatCameAfterTheRollback(t *testing.T) {
	datedStory(t, func(s *story) {
		s.do("batch", 1)
		lost := s.undo("delete", s.restore)
		later := s.do("batch", 1)
		s.wantLeft(s.repeatByPositions(lost), later)
	})
}

func TestALossLeavesNoGapInASource(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s, ctx, moving := newStory(t), t.Context(), 0
		for s.Layout.Owner(id, sourceKey(moving), 4) == s.Layout.Home(id) {
			moving++
		}
		sendNext(ctx, s.Client, moving)
		before := s.now()
		sendNext(ctx, s.Client, moving)
		s.widen(4)
		sendNext(ctx, s.Client, moving)
		s.lose(s.but(s.now(), 0, before))
		if gap := must(writer.ReadSource(ctx, s.logs, s.Layout, id, sourceKey(moving))).Gap(); gap.From != 1 || gap.To != 2 {
			t.Errorf("offset 1 is lost, and senders are told of %v", gap)
		}
		sendLowest(s.inEpoch(), s.Client, moving)
		if source := must(writer.ReadSource(ctx, s.logs, s.Layout, id, sourceKey(moving))); source.First != 0 || source.Last().Next != 3 {
			t.Errorf("no sender can save the offsets below %d again", source.First)
		}
	})
}

// CK2. The shards that joined after the delete never had it, and keep later events.
func TestALostDeletesRepeatSparesShardsThatJoinedLater(t *testing.T) {
	datedStory(t, func(s *story) {
		s.do("batch", 1)
		before := s.now()
		lost := s.do("delete", 1)
		s.widen(4)
		s.do("batch", 24)
		s.lose(s.but(s.now(), 0, before))
		want := after(lost, s.batches())
		if err := s.repeatByPositions(lost); err != nil || len(want) == 0 || !slices.Equal(s.batches(), want) {
			s.t.Errorf("the repeat got %v, and left %v of %v", err, s.batches(), want)
		}
	})
}

// KN18.
func TestAKnownReplayThatNamesTheEpochTakesNoLaterBatch(t *testing.T) {
	for _, call := range []string{"delete", "drop", "replacement"} {
		for _, ended := range []bool{false, true} {
			eachDatedRollback(t, func(s *story, goBack func(cut)) {
				s.do("batch", 1)
				lost := s.undo(call, goBack)
				s.named[lost] = writer.NamedEpoch(s.inEpoch())
				time.Sleep(time.Minute)
				if ended {
					s.endReplays()
				}
				s.do("batch", 1)
				if err := s.repeat(lost); err != writer.ErrEarlierEpoch || len(s.batches()) != 2 {
					s.t.Errorf("the repeat of a %s got %v, and left %v (replays ended: %v)", call, err, s.batches(), ended)
				}
			})
		}
	}
}

func TestOnlyTheClustersEpochKeepsBlocksFromBeingMerged(t *testing.T) {
	eachRollback(t, func(s *story, goBack func(cut)) {
		ctx, home := s.t.Context(), s.Layout.Home(id)
		merge := func() shard.Outcome {
			blocks := s.catalog(ctx, home).Dataset(id).Blocks
			output := shard.Upload{Blob: must(s.NewBlob(ctx, home, 0)), Rows: 1}
			return must(s.Append(ctx, home, &shard.Compaction{Dataset: id, Stamp: s.now()[home], Inputs: []shard.BlockID{blocks[0].ID, blocks[1].ID}, Outputs: []shard.Upload{output}})).Outcome
		}
		s.named[0], s.named[1] = 7, 8
		s.do("batch", 2)
		if got := merge(); got != shard.Applied {
			s.t.Errorf("the merge of batches that named other epochs was %v", got)
		}
		s.undo("batch", goBack)
		s.do("batch", 1)
		if got := merge(); got != shard.Stale {
			s.t.Errorf("the merge across the rollback was %v", got)
		}
	})
}

func TestAReplayAfterThePeriodDoesNoHarm(t *testing.T) {
	isolate.ExpectFailure(t, "CK2", isolate.Limits{}, func(t *testing.T) {
		plainStory(t, func(s *story) {
			s.do("batch", 1)
			lost := s.undo("delete", s.restore)
			s.endReplays()
			later := s.do("batch", 1)
			if err := s.repeat(lost); !slices.Contains(s.batches(), later) {
				s.t.Errorf("the replay under an opaque key got %v, and took a later batch", err)
			}
		})
	})
}

// OPS20.
func TestARollbackOfVersionOneStillGuardsAgainstReplayedDrops(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := newStory(t)
		s.made, s.calls = map[int]logtypes.Time{0: logtypes.TimeOf(time.Now())}, []string{"drop"}
		time.Sleep(time.Minute)
		home := s.Layout.Home(id)
		must(0, s.logs.Lose(home, 0))
		for _, r := range []shard.Record{&shard.Suspend{Round: 1}, &shard.Spare{Now: logtypes.TimeOf(time.Now()), IsRollback: true}, &shard.Resume{Round: 1}} {
			must(0, s.Step(t.Context(), home, r))
		}
		s.do("batch", 1)
		if err := s.repeat(0); !apierr.Is(err, apierr.KeyExpired) || len(s.batches()) != 1 {
			t.Errorf("the replay got %v, and left %v", err, s.batches())
		}
		s.do("drop", 1)
		s.do("batch", 1)
		if left := must(s.Unerased(t.Context(), id)); len(s.batches()) != 1 || len(left) > 0 {
			t.Errorf("a new drop has left the batches %v and the deletes %v", s.batches(), left)
		}
	})
}

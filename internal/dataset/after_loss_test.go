package dataset

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
	"github.com/lanternwatch/shardlog/test/isolate"
)

// afterMoves returns a source whose home has lost all but the first of its batches.
func afterMoves(t *testing.T, moves int, version3 bool) (source *shard.Source) {
	simtime.Test(t, func(t *testing.T) {
		s, ctx, moving := newStory(t), t.Context(), 0
		if version3 {
			ctx = asVersion3(ctx)
		}
		for s.Layout.Owner(id, sourceKey(moving), 4) == s.Layout.Home(id) {
			moving++
		}
		sendNext(ctx, s.Client, moving)
		before := s.now()
		for move := range moves {
			s.widen([]shard.Width{4, 1}[move%2])
			sendNext(ctx, s.Client, moving)
		}
		s.lose(s.but(s.now(), 0, before))
		source = must(writer.ReadSource(ctx, s.logs, s.Layout, id, sourceKey(moving)))
	})
	if source.First != uint64(moves) {
		t.Fatalf("offset %d is lost, and all from %d on are said to be saved", moves-1, source.First)
	}
	return source
}

func TestAGapIsKnownAfterALossOverManyChangesOfWidth(t *testing.T) {
	for _, moves := range []int{9, 19, 31} {
		if gap := afterMoves(t, moves, true).Gap(); gap != (shard.Gap{From: 2, To: 3}) {
			t.Errorf("after %d moves offset 2 is lost, and senders are told of %v", moves, gap)
		}
	}
}

func TestAGapIsKnownAfterALossOverMoreMovesThanAreListed(t *testing.T) {
	expectUnknownGap(t, afterMoves(t, 35, true).Gap())
}

func TestAGapIsKnownAfterALossOverMovesFromBeforeVersion3(t *testing.T) {
	expectUnknownGap(t, afterMoves(t, 19, false).Gap())
}

func expectUnknownGap(t *testing.T, gap shard.Gap) {
	want := shard.Gap{From: 2, To: 3}
	if gap != want && gap != (shard.Gap{}) {
		t.Fatalf("senders are told of the wrong gap, %v", gap)
	}
	isolate.ExpectFailure(t, "KN19", isolate.Limits{}, func(t *testing.T) {
		if gap != want {
			t.Errorf("offset 2 is lost, and senders are told of %v", gap)
		}
	})
}

// KN19. Later losses reach further back, into a list that earlier ones have shortened.
func TestNoWrongGapFollowsLossesOverManyMoves(t *testing.T) {
	t.Parallel()
	for seed := range uint64(150) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			ctx, rng := asVersion3(t.Context()), rand.New(rand.NewPCG(seed, 0))
			c, logs := newClient(modelShards)
			for range 4 + rng.IntN(28) {
				must(c.Configure(ctx, id, Change{Partitions: new(shard.Width(1) << rng.IntN(4))}))
				for n := modelSources / 2; n < modelSources; n++ {
					sendNext(ctx, c, n)
				}
			}
			for _, s := range rng.Perm(modelShards)[:4] {
				must(0, logs.Lose(logtypes.Shard(s), logtypes.Position(rng.Uint64N(uint64(must(logs.Committed(ctx, logtypes.Shard(s))))+1))))
				c = New(writer.New(c.Config))
				must(0, c.cluster().Reconcile(ctx))
				checkSources(t, logs, true)
				ctx = writer.WithEpoch(ctx, must(c.cluster().Aftermath(ctx)).Epoch)
				for range rng.IntN(12) {
					sendLowest(ctx, c, modelSources/2+rng.IntN(modelSources/2))
				}
			}
			checkSources(t, logs, true)
		})
	}
}

// KN19. Shard 1 has offset 2, but a first loss has replaced the copy that said so.
func TestNoGapIsToldBelowOneWhoseBoundsWereUnknown(t *testing.T) {
	old := &shard.Source{Segments: []shard.Segment{{Position: 1, Next: 2}, {Shard: 1, Position: 9, Next: 5}, {Position: 2, Next: 6}}}
	replacing := &shard.Source{First: 76, Segments: []shard.Segment{{Position: 50, Next: 77}}}
	v := shard.Survival{KeepsGaps: true, Copies: map[shard.Key][]*shard.Source{{}: {old, replacing}},
		IsLost: func(_ logtypes.Shard, at logtypes.Position) bool { return at > 8 }}
	if left := v.Of(old); left.First != 5 || left.Gap() != (shard.Gap{}) {
		t.Errorf("first is %d, and the gap %v", left.First, left.Gap())
	}
}

// KN19. A loss over more moves than are listed leaves a gap without bounds.
func TestLossesAfterAnUnknownGapTakeNoSourceBelowItsEvents(t *testing.T) {
	t.Parallel()
	for seed := range uint64(300) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			ctx, rng := t.Context(), rand.New(rand.NewPCG(seed, 0))
			c, logs := newClient(modelShards)
			for range 3 + rng.IntN([]int{8, 8, 8, 60}[seed%4]) {
				must(c.Configure(ctx, id, Change{Partitions: new(shard.Width(1) << rng.IntN(4))}))
				for range 2 * modelSources {
					sendNext(ctx, c, rng.IntN(modelSources))
				}
			}
			for i, s := range rng.Perm(modelShards)[:4] {
				must(0, logs.Lose(logtypes.Shard(s), logtypes.Position(rng.Uint64N(uint64(must(logs.Committed(ctx, logtypes.Shard(s))))+1))))
				c = New(writer.New(c.Config))
				cluster := c.cluster()
				for calls, err := int64(0), log.ErrUnavailable; err != nil; calls += 1 + rng.Int64N(40) {
					failAfter(logs, calls)
					err = cluster.Reconcile(ctx)
				}
				logs.SetHook(nil)
				for n, offsets := range heldOffsets(ctx, logs) {
					if len(offsets) == 0 {
						continue
					}
					slices.Sort(offsets)
					source := must(writer.ReadSource(ctx, logs, c.Layout, id, sourceKey(n)))
					from, _ := slices.BinarySearch(offsets, source.First)
					next, gap := source.Last().Next, source.Gap()
					if next != slices.Max(offsets)+1 || slices.ContainsFunc(offsets, func(o uint64) bool { return gap.From <= o && o < gap.To }) {
						t.Fatalf("after loss %d source %d takes %d and %v, and the blocks have %v", i, n, next, gap, offsets)
					}
					if uint64(len(offsets)-from) != next-source.First {
						t.Fatalf("after loss %d source %d is whole from %d, and the blocks have %v", i, n, source.First, offsets)
					}
				}
				ctx = writer.WithEpoch(ctx, must(cluster.Aftermath(ctx)).Epoch)
				for range rng.IntN(6) {
					sendLowest(ctx, c, rng.IntN(modelSources))
				}
			}
		})
	}
}

// leftOf returns the furthest of some copies, once the batches at some positions are lost.
func leftOf(keepsGaps bool, lost []logtypes.Position, copies ...*shard.Source) *shard.Source {
	furthest, v := shard.LatestSources{}, shard.Survival{KeepsGaps: keepsGaps, Copies: map[shard.Key][]*shard.Source{{}: copies},
		IsLost: func(_ logtypes.Shard, at logtypes.Position) bool { return slices.Contains(lost, at) }}
	for _, s := range copies {
		furthest.Add(v.Of(s))
	}
	return furthest[shard.Key{}]
}

// KN19. Shard 1 keeps offset 2, and the first round replaces its copy.
func TestASecondLossKeepsWhatWasLeftBelowAnUnknownGap(t *testing.T) {
	whole := &shard.Source{Segments: []shard.Segment{{Position: 1, Next: 2}, {Shard: 1, Position: 3, Next: 5}, {Position: 4, Next: 6}}}
	own := &shard.Source{Segments: []shard.Segment{{Position: 1, Next: 2}, {Shard: 1, Position: 2, Next: 3}}}
	if left := leftOf(false, []logtypes.Position{3, 4}, leftOf(false, []logtypes.Position{3}, whole, own)); left.Last().Next != 3 {
		t.Errorf("these are left: %v", left.Segments)
	}
}

// KN19. Shard 0 has filled a gap, and then shard 1 loses only its last batch.
func TestAFilledGapDoesNotOutrankLaterOffsets(t *testing.T) {
	filled := &shard.Source{Below: &shard.Patchwork{End: 2, Patches: []shard.Patch{{To: 2, Position: 4}}},
		Segments: []shard.Segment{{Change: 2, Shard: 1, Position: 3, Next: 9}}}
	own := &shard.Source{Segments: []shard.Segment{{Position: 1, Next: 2}, {Change: 1, Shard: 1, Position: 2, Next: 8}}}
	if left := leftOf(true, []logtypes.Position{1, 3}, filled, own); left.First != 0 || left.Last().Next != 8 {
		t.Errorf("these are left from %d on: %v", left.First, left.Segments)
	}
}

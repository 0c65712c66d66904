package dataset

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/rollback"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

const modelSources, modelShards = 8, 6

func sourceKey(n int) shard.Key { return shard.SourceKey(fmt.Sprint(n)) }

type datesOffsets struct{}

// asVersion3 has sendOffset date its batches, as that cluster version does.
func asVersion3(ctx context.Context) context.Context {
	return context.WithValue(ctx, datesOffsets{}, true)
}

// sendNext saves a source's next offset, as a sender does that knows nothing of gaps.
func sendNext(ctx context.Context, c *Client, source int) { sendOffset(ctx, c, source, false) }

// sendLowest saves the next offset of a source's gap, if it has one.
func sendLowest(ctx context.Context, c *Client, source int) { sendOffset(ctx, c, source, true) }

// sendOffset saves a block whose Level and MinTime say which source and offset it is.
func sendOffset(ctx context.Context, c *Client, source int, fillsGap bool) {
	for key := sourceKey(source); ; {
		to := must(c.Route(ctx, id, key))
		q, o := must(c.AskSource(ctx, id, to, key)), &shard.Offsets{To: 1}
		if fillsGap && q.Source != nil && q.Source.Gap().To != 0 {
			o.From, o.To = q.Source.Gap().From, q.Source.Gap().From+1
		} else if q.Source != nil {
			o.From, o.To = q.Source.Last().Next, q.Source.Last().Next+1
		} else {
			must(c.AllowStart(ctx, q, o, idempotency.Date{}))
		}
		if ctx.Value(datesOffsets{}) != nil {
			o.Opened = logtypes.TimeOf(time.Now().Add(time.Hour))
		}
		upload := shard.Upload{Rows: 1, Level: uint8(source), MinTime: logtypes.Time(o.From), MaxTime: logtypes.Time(o.From)}
		if must(c.Save(ctx, id, to, writer.Block{Bytes: []byte("x"), Epoch: writer.NamedEpoch(ctx), Upload: upload, Batches: []shard.Batch{{Key: key, Source: o}}})).Position != 0 {
			return
		}
	}
}

// churnSources sends batches while the dataset changes width and is dropped.
func churnSources(ctx context.Context, c *Client, rng *rand.Rand, changes int) {
	for range changes {
		for range 1 + rng.IntN(2*modelSources) {
			sendNext(ctx, c, rng.IntN(modelSources))
		}
		if rng.IntN(6) == 0 {
			must(0, c.Drop(ctx, id, ""))
		} else {
			must(c.Configure(ctx, id, Change{Partitions: new(shard.Width(1) << rng.IntN(4))}))
		}
	}
}

// heldOffsets returns those of each source's live blocks.
func heldOffsets(ctx context.Context, logs shard.Inspector) [][]uint64 {
	held := make([][]uint64, modelSources)
	for s := range logtypes.Shard(modelShards) {
		var q shard.AskCatalog
		must(shard.Ask(ctx, logs, s, &q))
		for _, b := range must(shard.LoadCatalog(shard.Layout{Shards: modelShards}, s, q.Encoded, q.Digest)).Dataset(id).Blocks {
			held[b.Level] = append(held[b.Level], uint64(b.MinTime))
		}
	}
	return held
}

// checkSources compares each source with the live blocks. Without a gap among those, it must have just their offsets.
func checkSources(t *testing.T, logs shard.Inspector, gapsAllowed bool) (gaps int) {
	t.Helper()
	layout, held := shard.Layout{Shards: modelShards}, heldOffsets(t.Context(), logs)
	for n, offsets := range held {
		slices.Sort(offsets)
		var first, next uint64
		if s, err := writer.ReadSource(t.Context(), logs, layout, id, sourceKey(n)); err != writer.ErrNoSource {
			first, next = must(s, err).First, s.Last().Next
			lowest := uint64(0)
			for slices.Contains(offsets, lowest) {
				lowest++
			}
			if gap := s.Gap(); gap.To != 0 && (gap.From != lowest || int(lowest) >= len(offsets) || gap.To != offsets[lowest]) {
				t.Fatalf("source %d has the gap %v, and the blocks have %v", n, gap, offsets)
			}
		}
		from, _ := slices.BinarySearch(offsets, first)
		isOnce := len(slices.Compact(slices.Clone(offsets))) == len(offsets)
		isWhole := uint64(len(offsets)-from) == next-first && (len(offsets) == 0 || offsets[len(offsets)-1] == next-1)
		hasGap := uint64(len(offsets)) < next
		if !isOnce || !isWhole || first > 0 && !(hasGap && gapsAllowed) {
			t.Fatalf("source %d has %d-%d, and the blocks have %v", n, first, next, offsets)
		}
		if hasGap {
			gaps++
		}
	}
	return gaps
}

// failAfter has the logs fail once they have had so many calls.
func failAfter(logs *logtest.Log, calls int64) {
	var made atomic.Int64
	logs.SetHook(func(context.Context, logtest.Call) error {
		if made.Add(1) > calls {
			return log.ErrUnavailable
		}
		return nil
	})
}

// Any record may be ordered again, however late.
func TestSourcesFollowTheirBlocksThroughWidthsDropsAndLateRecords(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		ctx, rng := t.Context(), rand.New(rand.NewPCG(seed, 0))
		c, logs := newClient(modelShards)
		for range 25 {
			churnSources(ctx, c, rng, 1)
			for s := range logtypes.Shard(modelShards) {
				entries := must(logs.Read(ctx, s, 0, 1<<30)).Entries
				for i := 0; i < 5 && len(entries) > 0; i++ {
					must(logs.Append(ctx, s, entries[rng.IntN(len(entries))].Record))
				}
			}
			checkSources(t, logs, false)
		}
	}
}

func TestAfterALossSourcesHaveTheOffsetsThatAreLeft(t *testing.T) {
	t.Parallel()
	gaps := 0
	for seed := range uint64(200) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			ctx, rng := t.Context(), rand.New(rand.NewPCG(seed, 0))
			c, logs := newClient(modelShards)
			churnSources(ctx, c, rng, 6)
			for _, s := range rng.Perm(modelShards)[:1+rng.IntN(3)] {
				kept := rng.Uint64N(uint64(must(logs.Committed(ctx, logtypes.Shard(s)))) + 1)
				must(0, logs.Lose(logtypes.Shard(s), logtypes.Position(kept)))
			}
			c = New(writer.New(c.Config))
			for calls, err := int64(0), log.ErrUnavailable; err != nil; calls += 1 + rng.Int64N(20) {
				failAfter(logs, calls)
				err = c.cluster().Reconcile(ctx)
			}
			logs.SetHook(nil)
			gaps += checkSources(t, logs, true)
			ctx = writer.WithEpoch(ctx, must(c.cluster().Aftermath(ctx)).Epoch)
			for range 3 {
				churnSources(ctx, c, rng, 1)
				checkSources(t, logs, true)
			}
		})
	}
	if gaps == 0 {
		t.Error("no loss left a gap")
	}
}

// KN19. Later losses take batches that filled gaps, and those that followed them.
func TestGapsAreFilledThroughSeveralLosses(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			ctx, rng := t.Context(), rand.New(rand.NewPCG(seed, 0))
			c, logs := newClient(modelShards)
			for _, s := range rng.Perm(modelShards)[:4] {
				lossy := logtypes.Shard(s)
				since := must(logs.Committed(ctx, lossy))
				for range 2 {
					must(c.Configure(ctx, id, Change{Partitions: new(shard.Width(1) << rng.IntN(4))}))
					for range 3 * modelSources {
						sendLowest(ctx, c, rng.IntN(modelSources))
					}
				}
				entries := must(logs.Read(ctx, lossy, since, 1<<30)).Entries
				if len(entries) == 0 {
					continue
				}
				must(0, logs.Lose(lossy, entries[rng.IntN(len(entries))].Position))
				c = New(writer.New(c.Config))
				for calls, err := int64(0), log.ErrUnavailable; err != nil; calls += 1 + rng.Int64N(40) {
					failAfter(logs, calls)
					err = c.cluster().Reconcile(ctx)
				}
				logs.SetHook(nil)
				checkSources(t, logs, true)
				ctx = writer.WithEpoch(ctx, must(c.cluster().Aftermath(ctx)).Epoch)
			}
			for n := range modelSources {
				for sendLowest(ctx, c, n); must(writer.ReadSource(ctx, logs, c.Layout, id, sourceKey(n))).Gap().To != 0; {
					sendLowest(ctx, c, n)
				}
			}
			checkSources(t, logs, false)
		})
	}
}

type restoredShards []*shard.Machine

func (all restoredShards) Inspect(_ context.Context, s logtypes.Shard, question []byte) ([]byte, logtypes.Position, error) {
	answer, err := all[s].Inspect(question)
	return answer, 0, err
}

// A backup's cut leaves no gaps. These snapshots are from any moments at all.
func TestAfterARestoreSourcesHaveTheOffsetsThatAreHeld(t *testing.T) {
	t.Parallel()
	for seed := range uint64(50) {
		ctx, rng := t.Context(), rand.New(rand.NewPCG(seed, 0))
		c, logs := newClient(modelShards)
		churnSources(ctx, c, rng, 6)
		for range 20 {
			var machines restoredShards
			for s := range logtypes.Shard(modelShards) {
				m, entries := shard.NewMachine(c.Layout, s), must(logs.Read(ctx, s, 0, 1<<30)).Entries
				for _, e := range entries[:rng.IntN(len(entries)+1)] {
					must(m.Apply(e.Position, e.Time, e.Record))
				}
				machines = append(machines, m)
			}
			rollback.Restore(machines, shard.Restoration{Epoch: 1, KeyWindow: time.Hour, KeepsLineage: true})
			checkSources(t, machines, true)
		}
	}
}

func TestAForgottenSourceIsNotBroughtBackByAnyWidth(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	c, logs := newClient(modelShards)
	for _, width := range []shard.Width{1, 8, 2, 4} {
		must(c.Configure(ctx, id, Change{Partitions: &width}))
		for n := range modelSources {
			sendNext(ctx, c, n)
		}
	}
	for n := range modelSources {
		must(0, c.ForgetSource(ctx, id, sourceKey(n)))
	}
	for _, width := range []shard.Width{4, 8, 2, 1} {
		must(c.Configure(ctx, id, Change{Partitions: &width}))
		for n := range modelSources {
			if s, err := writer.ReadSource(ctx, logs, c.Layout, id, sourceKey(n)); err != writer.ErrNoSource {
				t.Fatalf("at width %d source %d is %+v, %v", width, n, s, err)
			}
		}
	}
}

// A shard that has left the read set gets no delete of a drop.
func TestAShardThatMissedADropBringsNoSourceBack(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	c, logs := newClient(modelShards)
	for n := range modelSources {
		sendNext(ctx, c, n)
	}
	must(c.Configure(ctx, id, Change{Partitions: new(shard.Width(4))}))
	must(0, c.Narrow(ctx, id, must(c.Configure(ctx, id, Change{Partitions: new(shard.Width(1))}))))
	must(0, c.Drop(ctx, id, ""))
	must(c.Configure(ctx, id, Change{Partitions: new(shard.Width(4))}))
	checkSources(t, logs, false)
}

func TestHandoverOfManyPagesOfSources(t *testing.T) {
	t.Parallel()
	const sources = 2*shard.SourcesPerPage + 1
	ctx, block := t.Context(), writer.Block{Bytes: []byte("x"), Upload: shard.Upload{Rows: 1}}
	c, logs := newClient(modelShards)
	for n := range sources {
		block.Batches = append(block.Batches, shard.Batch{Key: sourceKey(n), Source: &shard.Offsets{To: uint64(n + 1), Starts: true}})
	}
	must(c.Save(ctx, id, c.Layout.Home(id), block))
	must(c.Configure(ctx, id, Change{Partitions: new(shard.Width(4))}))
	for n := range sources {
		if s := must(writer.ReadSource(ctx, logs, c.Layout, id, sourceKey(n))); s.Last().Next != uint64(n+1) {
			t.Fatalf("source %d is %+v", n, s)
		}
	}
}

func TestASalvagedDatasetHasTheSourcesOfItsCheckpoint(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	c, logs := newClient(modelShards)
	home := c.Layout.Home(id)
	sendNext(ctx, c, 0)
	kept := c.catalog(ctx, home)
	sendNext(ctx, c, 0)
	sendNext(ctx, c, 1)
	input := kept.Dataset(id).Blocks[0]
	output := input.Upload
	output.Blob = must(c.NewBlob(ctx, home, 0))
	must(c.Append(ctx, home, &shard.Compaction{Dataset: id, Stamp: kept.Position, Inputs: []shard.BlockID{input.ID}, Outputs: []shard.Upload{output}}))
	checkpoint, _ := c.catalog(ctx, home).Encode()
	sendNext(ctx, c, 0)
	must(0, c.Blobs.Put(ctx, must(c.NewBlob(ctx, home, 0)).Name(home), checkpoint))
	must(0, c.Blobs.Delete(ctx, []string{input.Blob.Name(home)}))
	must(0, logs.Lose(home, kept.Position))
	must(0, c.cluster().Reconcile(ctx))
	checkSources(t, logs, false)
	if next := must(writer.ReadSource(ctx, logs, c.Layout, id, sourceKey(0))).Last().Next; next != 2 {
		t.Errorf("the source is at %d, and was at 2 in the checkpoint", next)
	}
}

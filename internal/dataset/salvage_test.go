package dataset

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/clock/clocktest"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/rollback"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// storeCheckpoints does as a retention worker until all of a shard's garbage may be collected, and returns that.
func storeCheckpoints(ctx context.Context, c *Client, s logtypes.Shard) (garbage []string) {
	for range 2 {
		at := must(c.Append(ctx, s, &shard.Mark{})).Position
		image, digest := c.catalog(ctx, s).Encode()
		keys, name := shard.AskRecentKeys{Through: at, WithCalls: !writesVersionTwo(c)}, must(c.NewBlob(ctx, s, 0))
		must(shard.Ask(ctx, c.Log, s, &keys))
		must(0, c.Blobs.Put(ctx, name.Name(s), append(image, keys.Trailer...)))
		must(c.Append(ctx, s, &shard.Checkpoint{At: at, Digest: digest, Blob: name}))
	}
	for _, g := range c.catalog(ctx, s).Garbage {
		garbage = append(garbage, g.Blob.Name(s))
	}
	return garbage
}

func visibleRows(ctx context.Context, c *Client) (rows uint64) {
	for _, s := range c.Layout.ReadSet(id, must(c.Metadata(ctx, id)).Span) {
		d := c.catalog(ctx, s).Dataset(id)
		rows += d.Rows()
	}
	return rows
}

func sevenRows() writer.Block {
	return writer.Block{Bytes: []byte("x"), Upload: shard.Upload{Rows: 7}, Batches: make([]shard.Batch, 1)}
}

// The old version lies outside the home, which therefore lacks no block when it loses the replacement.
func TestALossLeavesOneVersionOfATableOrNamesIt(t *testing.T) {
	for _, tc := range []struct {
		otherLoses, collected, homeHasCheckpoint bool
		rows                                     uint64
	}{{true, true, true, 7}, {false, true, true, 7}, {true, false, false, 1}, {true, true, false, 0}, {false, true, false, 0}} {
		ctx, width := t.Context(), shard.Width(2)
		c, logs := newClient(2)
		home, other := c.Layout.Home(id), c.Layout.Partition(id, 1)
		must(c.Configure(ctx, id, Change{Partitions: &width}))
		key := "k"
		for must(c.Route(ctx, id, shard.KeyOf(key))) != other {
			key += "k"
		}
		send(ctx, c, key)
		inHome, inOther := must(logs.Committed(ctx, home)), must(logs.Committed(ctx, other))

		must(c.Replace(ctx, id, sevenRows(), ""))
		if garbage := storeCheckpoints(ctx, c, other); tc.collected {
			must(0, c.Blobs.Delete(ctx, garbage))
		}
		if tc.homeHasCheckpoint {
			storeCheckpoints(ctx, c, home)
		}
		if tc.otherLoses {
			must(0, logs.Lose(other, inOther))
		}
		must(0, errors.Join(logs.Lose(home, inHome), c.cluster().Reconcile(ctx)))
		if rows, named := visibleRows(ctx, c), must(c.cluster().LostReplacements(ctx))[id]; rows != tc.rows || named != (rows == 0) {
			t.Errorf("%+v: the table has %d rows, and named is %v", tc, rows, named)
		}

		c = New(writer.New(c.Config))
		again := sevenRows()
		again.Epoch = must(c.cluster().Aftermath(ctx)).Epoch
		must(c.Replace(writer.WithEpoch(ctx, again.Epoch), id, again, ""))
		if rows, named := visibleRows(ctx, c), must(c.cluster().LostReplacements(ctx))[id]; rows != 7 || named {
			t.Errorf("%+v: replaced again, the table has %d rows, and named is %v", tc, rows, named)
		}
	}
}

// loseACollectableMerge returns the ten blocks that the log has kept, and that its lost records had merged and were free to delete.
func loseACollectableMerge(t *testing.T, c *Client, logs *logtest.Log) (inputs []string) {
	ctx := t.Context()
	sendAll(t, c, 10, map[int]receipt{})
	before, merged := c.catalog(ctx, 0), shard.Upload{Blob: must(c.NewBlob(ctx, 0, 0)), Rows: 10, Level: 1}
	merge := shard.Compaction{Dataset: id, Stamp: before.Position, Outputs: []shard.Upload{merged}}
	for _, b := range before.Dataset(id).Blocks {
		merge.Inputs = append(merge.Inputs, b.ID)
	}
	must(0, c.Blobs.Put(ctx, merged.Blob.Name(0), []byte("SLB")))
	must(c.Append(ctx, 0, &merge))
	inputs = storeCheckpoints(ctx, c, 0)
	must(0, logs.Lose(0, before.Position))
	return inputs
}

func TestBlocksThatTheLostRecordsMayHaveDeletedAreNotCountedOn(t *testing.T) {
	ctx := t.Context()
	c, logs := newClient(1)
	stale := loseACollectableMerge(t, c, logs)
	must(0, errors.Join(c.cluster().Reconcile(ctx), c.Blobs.Delete(ctx, stale)))
	if must(c.cluster().LacksBlocks(ctx, 0)) || visibleRows(ctx, c) != 10 {
		t.Error("the events went with the stale copies")
	}
}

// mostlySilent is a store of which only a node without copies answers.
type mostlySilent struct{ blob.Store }

func (mostlySilent) List(context.Context, string, string, int) (blob.Listing, error) {
	return blob.Listing{Incomplete: true, Partial: true}, nil
}

func TestARecoveryWaitsForBlobNodesThatMayHaveWhatItLacks(t *testing.T) {
	ctx := t.Context()
	c, logs := newClient(1)
	must(0, c.Blobs.Delete(ctx, loseACollectableMerge(t, c, logs)))
	early := c.cluster()
	early.Blobs = mostlySilent{c.Blobs}
	if err := early.Reconcile(ctx); !errors.Is(err, rollback.ErrBlobNodesSilent) {
		t.Errorf("without the nodes, got %v", err)
	}
	must(0, c.cluster().Reconcile(ctx))
	if must(c.cluster().LacksBlocks(ctx, 0)) || visibleRows(ctx, c) != 10 {
		t.Error("the events were not salvaged once the nodes were back")
	}
}

// ADM4 and OPS3. Only the home goes back, to before the replacement or before the table, and it has no checkpoint.
func TestAReplacementThatOnlyTheHomeHasLostIsFinished(t *testing.T) {
	for _, homeKeepsTheTable := range []bool{true, false} {
		simtime.Test(t, func(t *testing.T) {
			s, ctx := newStory(t), t.Context()
			before := s.now()
			s.widen(4)
			s.do("batch", 12)
			if homeKeepsTheTable {
				before = s.now()
			}
			s.calls = append(s.calls, "replacement")
			table := sevenRows()
			table.Bytes, table.Upload.Rows = must(block.Build([]block.Row{{Time: 1, Fields: map[string]any{"new": true}}}, block.Fast)), 13
			must(s.Replace(clocktest.Arrive(ctx, "k"), id, table, ""))
			s.nextKeyOf(1)
			later := s.do("batch", 1)
			s.lose(s.but(s.now(), 0, before))
			for _, when := range []string{"the recovery", "the repeat"} {
				if home := s.catalog(ctx, s.Layout.Home(id)).Dataset(id); !slices.Equal(s.batches(), []int{12, later}) || home.FieldTypes("new") != shard.Boolean {
					t.Fatalf("after %s, there are the batches %v and the fields %v", when, s.batches(), home.Fields)
				}
				table.Epoch = writer.NamedEpoch(s.inEpoch())
				must(s.Replace(clocktest.Arrive(s.inEpoch(), "k"), id, table, ""))
			}
			if len(must(s.cluster().LostReplacements(ctx))) > 0 {
				t.Error("it is called lost")
			}
		})
	}
}

// refresh replaces the events with a real block, as call n, and names the epoch if there is one.
func (s *story) refresh(n int) {
	if n == len(s.calls) {
		s.calls = append(s.calls, "replacement")
	}
	time.Sleep(10 * time.Second)
	table := sevenRows()
	table.Bytes, table.Upload.Rows, table.Epoch = must(block.Build([]block.Row{{Time: 1}}, block.Fast)), uint32(n+1), writer.NamedEpoch(s.inEpoch())
	must(s.Replace(clocktest.Arrive(s.inEpoch(), strconv.Itoa(n)), id, table, ""))
}

// BAK2. The home loses three replacements, of which some were made before any other shard could see them.
func TestLostReplacementsThatAreReplayedInOrderLeaveTheLast(t *testing.T) {
	for unseen := range 3 {
		simtime.Test(t, func(t *testing.T) {
			s := newStory(t)
			s.do("batch", 1)
			before := s.now()
			for n := range 3 {
				if n == unseen {
					s.widen(4)
				}
				s.refresh(n + 1)
			}
			want := []int{3}
			if unseen == 0 {
				s.nextKeyOf(1)
				want = append(want, s.do("batch", 1))
			}
			s.lose(s.but(s.now(), 0, before))
			for n := range 3 {
				s.refresh(n + 1)
			}
			if got := s.batches(); !slices.Equal(got, want) {
				t.Errorf("with %d unseen, there are the batches %v, and not %v", unseen, got, want)
			}
		})
	}
}

func TestALostReplacementsReplayDoesNotUndoTheDropThatFollowedIt(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := newStory(t)
		s.widen(4)
		before := s.now()
		s.refresh(0)
		drop := s.do("drop", 1)
		s.lose(s.but(s.now(), 0, before))
		s.refresh(0)
		if err := s.insist(drop); err != nil || len(s.batches()) > 0 {
			t.Errorf("got %v, and the batches %v", err, s.batches())
		}
	})
}

func TestALostDeletesReplaySparesTheReplacementThatFollowedIt(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := newStory(t)
		s.do("batch", 1)
		s.widen(4)
		before := s.now()
		time.Sleep(time.Minute)
		deletion := s.do("delete", 1)
		s.refresh(2)
		s.lose(s.but(s.now(), 0, before))
		if err := s.repeatByPositions(deletion); err != nil || !slices.Equal(s.batches(), []int{2}) {
			t.Errorf("got %v, and the batches %v", err, s.batches())
		}
	})
}

// neverInSync is a store whose nodes all answer, but can't vouch that a blob is not there.
type neverInSync struct{ blob.Store }

func (s neverInSync) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	data, err := s.Store.Get(ctx, name, offset, length)
	if errors.Is(err, blob.ErrNotFound) {
		err = blob.ErrUnavailable
	}
	return data, err
}

// BAK4.
func TestARecoveryEndsThoughALostReplacementsBlockWasOnEmptiedDisks(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s, ctx := newStory(t), t.Context()
		s.widen(4)
		s.do("batch", 12)
		home, before := s.Layout.Home(id), s.now()
		s.refresh(12)
		must(0, s.Blobs.Delete(ctx, []string{must(s.Metadata(ctx, id)).Settings.Table.Value().Block.Blob.Name(home)}))
		must(0, s.logs.Lose(home, before[home]))
		c := s.cluster()
		c.Blobs = mostlySilent{neverInSync{s.Blobs}}
		if err := c.Reconcile(ctx); !errors.Is(err, rollback.ErrBlobNodesSilent) {
			t.Errorf("while nodes are silent, got %v", err)
		}
		c.Blobs = neverInSync{s.Blobs}
		if err := c.Reconcile(ctx); err != nil || !must(c.LostReplacements(ctx))[id] {
			t.Errorf("once all answer, the dataset is not named: %v", err)
		}
	})
}

// OPS21, with a checkpoint from before `finalize`.
func TestAReplacementThatIsSalvagedWithoutItsKeyTakesNoLaterBatch(t *testing.T) {
	for _, tc := range []struct{ batches int }{{24}, {0}} {
		simtime.Test(t, func(t *testing.T) {
			s, ctx := newStory(t), t.Context()
			upgrade := s.writeVersionTwo()
			s.widen(4)
			s.do("batch", 24)
			before := s.now()
			n := s.do("replacement", 1)
			s.do("batch", tc.batches)
			for at := range logtypes.Shard(storyShards) {
				must(0, s.Blobs.Delete(ctx, storeCheckpoints(ctx, s.Client, at)))
			}
			upgrade()
			s.lose(before)
			if err := s.insist(n); apierr.Is(err, apierr.KeyExpired) != (tc.batches > 0) || len(after(n+1, s.batches())) != tc.batches {
				t.Errorf("%+v: the repeat got %v, and left %v", tc, err, s.batches())
			}
			s.made = map[int]logtypes.Time{}
			s.do("replacement", 1) // under a new UUIDv7
			s.made = nil
			s.do("batch", 4)
			if last := s.do("replacement", 1); !slices.Equal(s.batches(), []int{last}) {
				t.Errorf("%+v: new replacements left %v", tc, s.batches())
			}
		})
	}
}

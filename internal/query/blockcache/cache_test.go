package blockcache

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const largeRows = 40_000

// encoded returns a block of random integers in the fields a and b, and the sum of a.
func encoded(t *testing.T, rows int) (data []byte, sum int64) {
	rng := rand.New(rand.NewPCG(1, 2))
	events := make([]block.Row, rows)
	for i := range events {
		a := rng.Int64()
		sum += a
		events[i] = block.Row{Time: int64(i), Fields: map[string]any{"a": a, "b": rng.Int64()}}
	}
	data, err := block.Build(events, block.Fast)
	if err != nil {
		t.Fatal(err)
	}
	return data, sum
}

type fixture struct {
	*Cache
	store *blobtest.Store
	dir   *disk.Fake
	group *Group
	refs  []*shard.Block
	sum   int64
	// These are for its readers.
	reuse   Reuse
	scratch *block.Scratch
}

func newFixture(t *testing.T, memory int64, blocks, rows int) *fixture {
	f := &fixture{store: blobtest.NewStore(), dir: disk.NewFake(rand.New(rand.NewPCG(1, 2)))}
	if _, err := f.dir.Create("left-by-the-last-process"); err != nil {
		t.Fatal(err)
	}
	f.Cache = New(Config{MemoryBytes: memory, Dir: f.dir, DiskBytes: 2 << 20}, slog.New(slog.DiscardHandler))
	t.Cleanup(f.Close)
	f.group = f.Group(Scope{Dataset: shard.DatasetID{Tenant: 1, Name: "d"}})
	var data []byte
	data, f.sum = encoded(t, rows)
	headerBytes, _ := block.HeaderBytes(data)
	for i := range blocks {
		f.refs = append(f.refs, &shard.Block{ID: shard.BlockID(i), Upload: shard.Upload{
			Blob: shard.BlobID{Era: shard.Era(i)}, Rows: uint32(rows), Bytes: uint32(len(data)), HeaderBytes: uint32(headerBytes),
			MaxTime: logtypes.Time(rows - 1),
		}})
		if err := f.store.Put(t.Context(), f.refs[i].Blob.Name(0), data); err != nil {
			t.Fatal(err)
		}
	}
	return f
}

// read checks field a of a block.
func (f *fixture) read(ctx context.Context, ref *shard.Block) error {
	r := f.group.Block(ref, 10).Reader()
	r.Reuse, r.Scratch = f.reuse, f.scratch
	if err := r.Open(ctx, f.store); err != nil {
		return err
	}
	i, _ := r.Header().Find("a")
	if err := r.Fetch(ctx, f.store, []int{i}); err != nil {
		return err
	}
	column, err := r.Column(ctx, i)
	if err != nil {
		return err
	}
	var sum int64
	for row := range column.Count {
		sum += column.Int(row)
	}
	if sum != f.sum {
		return errors.New("wrong values")
	}
	return nil
}

func (f *fixture) readAll(t *testing.T) {
	t.Helper()
	for _, ref := range f.refs {
		if err := f.read(t.Context(), ref); err != nil {
			t.Fatal(err)
		}
		synctest.Wait()
		if s := f.Stats(); s.MemoryBytes > f.memoryBytes || s.DiskBytes > f.diskBytes || f.dir.Used() > f.diskBytes {
			t.Fatalf("over budget: %+v", s)
		}
	}
}

func TestConcurrentReadersShareRangedFetches(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		f := newFixture(t, 64<<20, 1, largeRows)
		f.store.SetHook(func(ctx context.Context, _ blobtest.Op, _ string) error {
			select {
			case <-time.After(time.Second):
			case <-ctx.Done():
			}
			return ctx.Err()
		})
		// The first reader leaves in the middle of the load that the others wait for.
		impatient, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		var wg sync.WaitGroup
		wg.Go(func() { _ = f.read(impatient, f.refs[0]) })
		synctest.Wait()
		for range 20 {
			wg.Go(func() {
				if err := f.read(t.Context(), f.refs[0]); err != nil {
					t.Error(err)
				}
			})
		}
		wg.Wait()
		if s := f.Stats(); s.Fetches != 2 || s.FetchedBytes > int64(f.refs[0].Bytes)*6/10 {
			t.Errorf("%+v, for a header and one column of %d bytes", s, f.refs[0].Bytes)
		}
	})
}

func TestTheDiskTakesOnlyWhatMemoryCannotAndIsNotTrusted(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		f := newFixture(t, 1<<20, 5, largeRows)
		f.readAll(t)
		if f.dir.Used() != 0 {
			t.Error("columns were written on their first use")
		}
		f.readAll(t)
		before := f.Stats()
		f.readAll(t)
		if f.Stats().Fetches != before.Fetches || f.Stats().DiskHits != 5 {
			t.Errorf("from %+v to %+v", before, f.Stats())
		}
		names, _ := f.dir.List()
		for _, name := range names {
			f.dir.FlipBit(name, 100)
		}
		f.readAll(t)
		if f.Stats().DiskHits != 5 {
			t.Error("damaged files were used")
		}
		f.dir.SetCapacity(0)
		f.readAll(t)

		f.group.Drop()
		synctest.Wait()
		if names, _ := f.dir.List(); len(names) > 0 || f.Stats().MemoryBytes != 0 || len(f.Groups()) > 0 {
			t.Errorf("left after the drop: %v, %+v", names, f.Stats())
		}
	})
}

func TestALargeScanLeavesDerivedValuesAlone(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		f := newFixture(t, 2<<20, 20, largeRows)
		b := f.group.Block(f.refs[0], 10)
		b.Keep(Tag{Serial: 1}, "kept", 1000)
		f.readAll(t)
		f.readAll(t)
		if b.Derived(Tag{Serial: 1}) != "kept" || f.Stats().Evictions == 0 {
			t.Errorf("%+v", f.Stats())
		}
		if f.Group(Scope{Dataset: shard.DatasetID{Tenant: 2, Name: "d"}}).Block(f.refs[0], 10).Derived(Tag{Serial: 1}) != nil {
			t.Error("another tenant saw the value")
		}
	})
}

func TestRetainDropsOnlyWhatIsKnownToHaveLeft(t *testing.T) {
	f := newFixture(t, 1<<20, 3, 10)
	left, stays, newer := f.group.Block(f.refs[0], 10), f.group.Block(f.refs[1], 10), f.group.Block(f.refs[2], 30)
	for _, b := range []*Block{left, stays, newer} {
		b.Keep(Tag{}, true, 1)
	}
	f.group.Retain(20, func(id shard.BlockID) bool { return id == f.refs[1].ID })
	left.Keep(Tag{}, true, 1) // A query that was still reading it.
	if left.Derived(Tag{}) != nil || stays.Derived(Tag{}) == nil || newer.Derived(Tag{}) == nil {
		t.Error("wrong blocks dropped")
	}
}

func TestABlobThatIsNotTheLoggedBlockIsDamaged(t *testing.T) {
	f := newFixture(t, 1<<20, 1, 10)
	ref := f.refs[0]
	ref.Rows++
	if err := f.read(t.Context(), ref); !errors.Is(err, block.ErrDamaged) {
		t.Error(err)
	}
}

func (f *fixture) age(ticks tick) {
	for range ticks {
		f.Age()
	}
}

func TestMemoryFollowsUseWhateverTheBudget(t *testing.T) {
	f := newFixture(t, 1<<40, 3, largeRows)
	f.scratch = new(block.Scratch)
	readAll := func() int64 {
		for _, ref := range f.refs {
			if err := f.read(t.Context(), ref); err != nil {
				t.Fatal(err)
			}
			f.scratch.Release()
		}
		return f.Stats().MemoryBytes
	}
	const decoded = 3 * 8 * largeRows
	once, twice := readAll(), readAll()
	if once > f.Stats().FetchedBytes*11/10 || twice < once+decoded {
		t.Errorf("one scan left %d bytes, and a second %d", once, twice)
	}
	for range 3 {
		f.age(columnLife - 1)
		if held := f.Stats().MemoryBytes; held != twice || readAll() != twice {
			t.Errorf("columns that are in use went from %d bytes to %d", twice, held)
		}
	}
	fetches := f.Stats().Fetches
	f.age(columnLife)
	for range 3 {
		if held := readAll(); held > once || f.Stats().Fetches != fetches {
			t.Errorf("scans that come seldom keep %d bytes, after %d more fetches", held, f.Stats().Fetches-fetches)
		}
		f.age(bytesLife - 1)
	}
	f.age(smallLife)
	if s := f.Stats(); s.MemoryBytes != 0 || s.DiskBytes != 0 || s.Evictions != 0 || len(f.due) != 0 {
		t.Errorf("left when idle: %+v, and %d ticks that are due", s, len(f.due))
	}
}

func TestAReaderThatKeepsNothingTakesNothingAway(t *testing.T) {
	f := newFixture(t, 1<<30, 1, largeRows)
	for _, step := range []struct {
		reuse   Reuse
		columns int64
	}{{Never, 0}, {Perhaps, 1}, {Never, 1}} {
		f.reuse, f.scratch = step.reuse, new(block.Scratch)
		if err := f.read(t.Context(), f.refs[0]); err != nil || f.Stats().MemoryBytes/(8*largeRows) != step.columns {
			t.Errorf("%+v left %+v: %v", step, f.Stats(), err)
		}
	}
}

func TestAReaderMayKeepOnlyTheStoredBytes(t *testing.T) {
	f := newFixture(t, 1<<30, 1, largeRows)
	f.reuse, f.scratch = Undecoded, new(block.Scratch)
	for _, idle := range []tick{0, 0, bytesLife - 1} {
		f.age(idle)
		err := f.read(t.Context(), f.refs[0])
		if s := f.Stats(); err != nil || s.Fetches != 2 || s.MemoryBytes > s.FetchedBytes*11/10 {
			t.Errorf("%+v, for a header and one column: %v", s, err)
		}
	}
}

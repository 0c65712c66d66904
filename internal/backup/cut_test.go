package backup

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

const busyShards = 4

// request is a call of a client. sent and answered are ticks of one counter.
type request struct {
	dataset        shard.DatasetID
	kind           string
	sent, answered int64
	// first and last are the positions, by shard, of its records that changed something.
	first, last map[logtypes.Shard]logtypes.Position
}

type requestKey struct{}

// busyCluster has fake logs that answer after random delays, and clients whose requests it records.
type busyCluster struct {
	*logtest.Log
	ticks    atomic.Int64
	mu       sync.Mutex
	requests []*request
	oddities
}

type oddities struct {
	// abridged has snapshots leave out every batch's key, and has each batch sent twice.
	abridged bool
	// deleters is how many more clients send deletes to each dataset.
	deleters int
}

func (b *busyCluster) Inspect(ctx context.Context, s logtypes.Shard, question []byte) ([]byte, logtypes.Position, error) {
	if !b.abridged || s == logtypes.Control || ctx.Value(requestKey{}) != nil {
		return b.Log.Inspect(ctx, s, question)
	}
	var q shard.AskSnapshot // the run asks a shard nothing else
	position, err := shard.Ask(ctx, b.Log, s, &q)
	m := shard.NewMachine(shard.Layout{Shards: busyShards}, s)
	if err := cmp.Or(err, m.Restore(q.Snapshot), m.Restore(m.Abridged(0))); err != nil {
		return nil, 0, err
	}
	answer, err := m.Inspect(question)
	return answer, position, err
}

func (b *busyCluster) Append(ctx context.Context, s logtypes.Shard, record []byte) (log.Appended, error) {
	appended, err := b.Log.Append(ctx, s, record)
	v, _ := shard.DecodeVerdict(appended.Verdict)
	if r, ok := ctx.Value(requestKey{}).(*request); ok && err == nil && v.Outcome == shard.Applied && v.First == 0 {
		switch decoded, _ := shard.Decode(record); decoded.(type) {
		case *shard.Data, *shard.Delete, *shard.Configure:
			b.mu.Lock()
			defer b.mu.Unlock()
			r.last[s] = appended.Position
			if r.first[s] == 0 {
				r.first[s] = appended.Position
			}
		}
	}
	return appended, err
}

func (b *busyCluster) do(ctx context.Context, id shard.DatasetID, kind string, call func(context.Context) error) {
	r := &request{dataset: id, kind: kind, sent: b.ticks.Add(1), first: map[logtypes.Shard]logtypes.Position{}, last: map[logtypes.Shard]logtypes.Position{}}
	if call(context.WithValue(ctx, requestKey{}, r)) == nil {
		r.answered = b.ticks.Add(1)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.requests = append(b.requests, r)
}

// send saves one batch.
func (b *busyCluster) send(ctx context.Context, c *writer.Client, id shard.DatasetID) {
	b.do(ctx, id, "batch", func(ctx context.Context) error {
		batch := shard.Batch{Key: shard.KeyOf(fmt.Sprint(b.ticks.Add(1))), Keyed: true}
		to, err := c.Route(ctx, id, batch.Key)
		block := writer.Block{Bytes: []byte("x"), Upload: shard.Upload{Rows: 1}, Batches: []shard.Batch{batch}}
		if err == nil {
			_, err = c.Save(ctx, id, to, block)
		}
		if err == nil && b.abridged {
			_, err = c.Save(ctx, id, to, block)
		}
		return err
	})
}

// work changes a dataset's width, sends batches and deletes or drops them, without a pause.
func (b *busyCluster) work(ctx context.Context, c *writer.Client, id shard.DatasetID, rng *rand.Rand) {
	for ctx.Err() == nil {
		b.do(ctx, id, "change of width", func(ctx context.Context) error {
			_, err := dataset.New(c).Configure(ctx, id, dataset.Change{Partitions: new(shard.Width(1) << rng.IntN(3))})
			return err
		})
		for range 4 {
			b.send(ctx, c, id)
		}
		if rng.IntN(2) == 0 {
			b.do(ctx, id, "drop", func(ctx context.Context) error { return dataset.New(c).Drop(ctx, id, "") })
			continue
		}
		b.delete(ctx, c, id)
	}
}

func (b *busyCluster) delete(ctx context.Context, c *writer.Client, id shard.DatasetID) {
	b.do(ctx, id, "delete", func(ctx context.Context) error {
		_, err := dataset.New(c).Delete(ctx, id, dataset.Deletion{Where: "b < 1", Force: true, Key: fmt.Sprint(b.ticks.Add(1))})
		return err
	})
}

// readBusyCluster returns a run that has read the shards while clients worked, and the tick at which it began.
// before is called ahead of each of the run's own calls.
func readBusyCluster(t *testing.T, seed uint64, before func(*busyCluster, logtest.Call)) (b *busyCluster, r *run, began int64) {
	b, r, began, err := tryBusyCluster(t, seed, oddities{}, before)
	if err != nil {
		t.Fatalf("seed %d: %v", seed, err)
	}
	return b, r, began
}

func tryBusyCluster(t *testing.T, seed uint64, odd oddities, before func(*busyCluster, logtest.Call)) (b *busyCluster, r *run, began int64, err error) {
	layout := shard.Layout{Shards: busyShards}
	b = &busyCluster{oddities: odd, Log: logtest.New(func(s logtypes.Shard) log.Machine {
		if s == logtypes.Control {
			return control.NewMachine()
		}
		return shard.NewMachine(layout, s)
	})}
	rng := rand.New(rand.NewPCG(seed, 0))
	upTo := func(d time.Duration) time.Duration {
		b.mu.Lock()
		defer b.mu.Unlock()
		return time.Duration(rng.Int64N(int64(d)))
	}
	b.SetClock(func() time.Time { return time.Now().Add(-upTo(time.Second)) }) // stamps say nothing of the order across logs
	b.SetHook(func(ctx context.Context, call logtest.Call) error {
		if ctx.Value(requestKey{}) != nil {
			time.Sleep(upTo(4 * time.Millisecond))
		} else if call.Shard != logtypes.Control {
			time.Sleep(upTo(time.Duration(1+call.Shard*call.Shard) * 5 * time.Millisecond))
			if !call.Done {
				before(b, call)
			}
		}
		return nil
	})
	ctx, stop := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop()
	c := writer.New(writer.Config{Log: b, Blobs: blobtest.NewStore(), Layout: layout, KeyWindow: time.Hour})
	for i := range uint64(6) {
		id := shard.DatasetID{Tenant: 1, Name: fmt.Sprint("d", i)}
		clients.Go(func() { b.work(ctx, c, id, rand.New(rand.NewPCG(seed, 1+i))) })
		for range odd.deleters {
			clients.Go(func() {
				for ctx.Err() == nil {
					b.delete(ctx, c, id)
				}
			})
		}
		clients.Go(func() { // a sender that does not wait for the calls
			for seed%2 == 1 && ctx.Err() == nil {
				b.send(ctx, c, id)
			}
		})
	}
	view := control.NewView(b, nil, slog.New(slog.DiscardHandler))
	go view.Run(ctx, control.Watchers{})
	time.Sleep(200 * time.Millisecond)
	r = &run{
		from: Source{File: &cluster.File{Shards: busyShards}, Log: b, View: view}, to: &Destination{folder(t.TempDir())}, reader: "backup",
		manifest: &Manifest{Shards: busyShards, Positions: make([]logtypes.Position, busyShards)},
		blocks:   make([][]shard.Upload, busyShards), pins: map[logtypes.Shard]logtypes.Position{},
	}
	began = b.ticks.Add(1)
	return b, r, began, r.takeSnapshots(ctx)
}

func (q *request) isWhollyIn(m *Manifest) bool {
	for s, position := range q.last {
		if position > m.Positions[s] {
			return false
		}
	}
	return true
}

func (q *request) isPartlyIn(m *Manifest) bool {
	for s, position := range q.first {
		if position <= m.Positions[s] {
			return true
		}
	}
	return false
}

// checkStates checks that the backup has all from before it began, and each shard just as it was at its position.
func checkStates(t *testing.T, b *busyCluster, r *run, began int64) {
	for _, q := range b.requests {
		if q.answered != 0 && q.answered < began && !q.isWhollyIn(r.manifest) {
			t.Errorf("the backup lacks a %s from before it began", q.kind)
		}
	}
	for i, position := range r.manifest.Positions {
		s := logtypes.Shard(i)
		got, err := r.to.Machine(t.Context(), r.manifest, s)
		if err != nil {
			t.Fatal(err)
		}
		if at, _ := got.Position(); at != position || !slices.Equal(got.LiveBlocks(), r.blocks[s]) {
			t.Errorf("the state of shard %d is at %d, and its position or its blocks are from %d", s, at, position)
		}
	}
}

// CK5.
func TestABackupHoldsAllThatPrecededACallInIt(t *testing.T) {
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			b, r, began := readBusyCluster(t, seed, func(*busyCluster, logtest.Call) {})
			checkStates(t, b, r, began)
			if kinds := checkCut(t, seed, b, r); len(kinds) != 3 {
				t.Errorf("seed %d had only %v", seed, kinds)
			}
		})
	}
}

// checkCut returns the kinds of call that the backup has.
func checkCut(t *testing.T, seed uint64, b *busyCluster, r *run) map[string]bool {
	kinds := map[string]bool{}
	for _, call := range b.requests {
		if call.kind == "batch" || !call.isPartlyIn(r.manifest) {
			continue
		}
		kinds[call.kind] = true
		for _, q := range b.requests {
			if q.dataset == call.dataset && q.answered != 0 && q.answered < call.sent && !q.isWhollyIn(r.manifest) {
				t.Fatalf("seed %d: the backup at %v has a %s at %v, and lacks an earlier %s at %v", seed, r.manifest.Positions, call.kind, call.first, q.kind, q.last)
			}
		}
	}
	return kinds
}

// CK5. The log is trimmed under the run, as when its pin is evicted: at one of its reads, or at each from that one on.
func TestABackupFindsACutOrFails(t *testing.T) {
	for _, nth := range []int32{1, 2} {
		for _, lasting := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				var reads atomic.Int32
				b, r, began, err := tryBusyCluster(t, 1, oddities{}, func(b *busyCluster, call logtest.Call) {
					if call.Method != "Read" || call.Shard != busyShards-1 {
						return
					}
					if n := reads.Add(1); n == nth || lasting && n > nth {
						_ = b.Trim(t.Context(), call.Shard, 1<<30)
					}
				})
				if lasting != (err != nil) || lasting && !strings.Contains(err.Error(), "consistent cut") {
					t.Fatalf("with trims from read %d on (lasting: %v), the run got %v", nth, lasting, err)
				}
				if !lasting {
					checkStates(t, b, r, began)
					checkCut(t, 1, b, r)
				}
			})
		}
	}
}

// CK5 and NZ1. Every batch is sent twice and logs are marked, so the replay meets each verdict that rests on receipts.
func TestShardsWhoseSnapshotsLeaveKeysOutAreBroughtToACut(t *testing.T) {
	for seed := range uint64(6) {
		synctest.Test(t, func(t *testing.T) {
			b, r, began, err := tryBusyCluster(t, seed, oddities{abridged: true}, func(b *busyCluster, call logtest.Call) {
				if call.Method == "Committed" {
					_, _ = b.Log.Append(t.Context(), call.Shard, shard.Encode(&shard.Mark{}))
				}
			})
			if err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			checkStates(t, b, r, began)
			checkCut(t, seed, b, r)
			for i, position := range r.manifest.Positions {
				checkAgainstWholeState(t, b, r, logtypes.Shard(i), position)
			}
		})
	}
}

// checkAgainstWholeState checks that a shard's state has the log's catalog, and would save none of its batches a second time.
func checkAgainstWholeState(t *testing.T, b *busyCluster, r *run, s logtypes.Shard, position logtypes.Position) {
	b.SetHook(nil)
	whole := shard.NewMachine(shard.Layout{Shards: busyShards}, s)
	var saved []*shard.Data
	got, err := r.to.Machine(t.Context(), r.manifest, s)
	err = cmp.Or(err, r.read(t.Context(), s, 0, position, func(e logtypes.Entry) error {
		record, _ := shard.Decode(e.Record)
		v, _ := shard.DecodeVerdict(e.Verdict)
		if data, ok := record.(*shard.Data); ok && v.Outcome == shard.Applied {
			saved = append(saved, data)
		}
		_, err := whole.Apply(e.Position, e.Time, e.Record)
		return err
	}))
	if err != nil {
		t.Fatal(err)
	}
	_, want := whole.Catalog().Encode()
	if _, digest := got.Catalog().Encode(); digest != want {
		t.Errorf("the catalog of shard %d is not the log's", s)
	}
	for _, data := range saved {
		at, stamp := got.Position()
		data.Block.Blob.Unique[0]++
		data.FieldsSince = 0
		encoded, _ := got.Apply(at+1, stamp, shard.Encode(data))
		if v, err := shard.DecodeVerdict(encoded); err != nil || v.Outcome == shard.Applied {
			t.Fatalf("shard %d would save a batch twice: %v", s, err)
		}
	}
}

// CK5. There is never a moment without a delete under way in each dataset.
func TestABackupFindsACutAmidOverlappingDeletes(t *testing.T) {
	for seed := range uint64(2) {
		synctest.Test(t, func(t *testing.T) {
			b, r, began, err := tryBusyCluster(t, seed, oddities{deleters: 4}, func(*busyCluster, logtest.Call) {})
			if err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			checkStates(t, b, r, began)
			checkCut(t, seed, b, r)
		})
	}
}

// A delete's copy comes in below a batch of another dataset. Its home, and a third shard's batch, have to follow.
func TestACopyInTheCutBringsItsCallAndWhatPrecededThat(t *testing.T) {
	id, none, deleted := shard.DatasetID{Name: "d"}, heard{version: 1}, heard{version: 1, delete: 7}
	copied := &tail{steps: []step{{dataset: id, before: none, after: deleted}}, held: 1}
	home := &tail{steps: []step{
		{dataset: id, before: none, after: deleted, isCall: true},
		{dataset: id, before: deleted, after: heard{version: 1, delete: 8}, isCall: true},
	}}
	third := &tail{steps: []step{{dataset: id, before: none, after: none}, {dataset: id, before: deleted, after: deleted}}}
	for extend([]*tail{copied, home, third}) {
	}
	if home.held != 1 || third.held != 1 {
		t.Errorf("the cut has %d of the home's steps and %d of the third shard's, want the first of each", home.held, third.held)
	}
}

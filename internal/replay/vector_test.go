package replay

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/test/fixture"
)

type blobMap map[string][]byte

func (m blobMap) Get(_ context.Context, name string, offset, length int64) ([]byte, error) {
	if m[name] == nil {
		return nil, errors.New("lost")
	}
	return m[name][offset : offset+length], nil
}

// vectorWorld is one shard with a few blocks, all of the same rows.
type vectorWorld struct {
	t       *testing.T
	id      shard.DatasetID
	machine *shard.Machine
	catalog *shard.Catalog
	now     logtypes.Time
	rows    engine.Block
	blobs   blobMap
	serial  uint16
}

func (w *vectorWorld) must(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

func (w *vectorWorld) append(r shard.Record) shard.Outcome {
	w.now = w.now.Add(3 * time.Second)
	e := logtypes.Entry{Position: w.catalog.Position + 1, Time: w.now, Record: shard.Encode(r)}
	var err error
	e.Verdict, err = w.machine.Apply(e.Position, e.Time, e.Record)
	w.must(err)
	_, err = w.catalog.Replay(e)
	w.must(err)
	v, err := shard.DecodeVerdict(e.Verdict)
	w.must(err)
	return v.Outcome
}

func (w *vectorWorld) newBlob() shard.BlobID {
	w.serial++
	return shard.BlobID{Era: shard.EraOf(w.now.Add(time.Hour)), Unique: [12]byte{byte(w.serial), byte(w.serial >> 8)}}
}

func (w *vectorWorld) hider(b *shard.Block) *Hider {
	vector, _ := ReadVector(w.t.Context(), w.blobs, 0, b)
	return &Hider{Block: b, Vector: vector, Criterion: Criterion}
}

// search does a compactor's job on some of the blocks, and returns its record.
func (w *vectorWorld) search(rng *rand.Rand) *shard.Searched {
	d := w.catalog.Dataset(w.id)
	out := VectorWriter{Record: shard.Searched{Dataset: w.id, Through: w.catalog.Position}}
	for _, b := range d.Blocks {
		if rng.IntN(4) > 0 {
			next, err := w.hider(b).Search(w.t.Context(), w.rows, &d)
			w.must(err)
			out.Add(b, next)
		}
	}
	if len(out.Blob) > 0 {
		out.Record.Blob = w.newBlob()
		w.blobs[out.Record.Blob.Name(0)] = out.Blob
	}
	return &out.Record
}

// check holds each block's vector to its conditions, as a reader at any earlier position would use it.
func (w *vectorWorld) check() (saved int) {
	image, digest := w.catalog.Encode()
	loaded, err := shard.LoadCatalog(shard.Layout{Shards: 1}, 0, image, digest)
	w.must(err)
	d := loaded.Dataset(w.id)
	for _, b := range d.Blocks {
		h, want, got := w.hider(b), w.rows, w.rows
		deletes := d.DeletesFor(b)
		for i := range deletes {
			condition, err := Condition(deletes[i])
			w.must(err)
			want.Hidden, err = engine.Hide(w.t.Context(), want, condition)
			w.must(err)
			got.Hidden, err = h.Hide(w.t.Context(), got, deletes[i:i+1], nil)
			w.must(err)
			if !slices.Equal(got.Hidden, want.Hidden) {
				w.t.Fatalf("block %d has other rows hidden after %+v", b.ID, deletes[i])
			}
			if rows, _ := h.Saved(&deletes[i]); len(rows) > 0 && deletes[i].Announced != 0 {
				saved++
			}
		}
		inUse := func(g shard.Garbage) bool { return b.Vector != nil && g.Blob == b.Vector.Blob }
		if slices.ContainsFunc(loaded.Garbage, inUse) || b.Vector != nil && b.Vector.Rows > 0 && len(loaded.Orphans([]shard.BlobID{b.Vector.Blob})) > 0 {
			w.t.Fatalf("the vector of block %d would be collected", b.ID)
		}
	}
	return saved
}

// Announcements, deletes and searches race, some announced deletes never come, and vectors get lost.
func TestVectorsHideWhatTheirConditionsDo(t *testing.T) {
	rows := make([]block.Row, 200)
	for i := range rows {
		rows[i] = block.Row{Time: int64(i), Fields: map[string]any{"a": i % 40, "b": i % 23}}
	}
	encoded, err := block.Build(rows, block.Fast)
	if err != nil {
		t.Fatal(err)
	}
	data, err := block.Open(encoded)
	if err != nil {
		t.Fatal(err)
	}
	saved := 0
	for seed := range uint64(60) {
		rng, layout := rand.New(rand.NewPCG(seed, 0)), shard.Layout{Shards: 1}
		w := &vectorWorld{
			t: t, id: shard.DatasetID{Name: "d"}, machine: shard.NewMachine(layout, 0), catalog: shard.NewCatalog(layout, 0),
			rows: engine.Block{Header: data.Header, Columns: data}, blobs: blobMap{},
		}
		meaning := shard.Meaning{Dialect: uint8(sql.CurrentDialect)}
		anyCondition := func() string { return fmt.Sprintf("%c = %d", 'a'+rng.IntN(2), rng.IntN(45)) }
		var announced string
		var inFlight []*shard.Searched
		var committed []shard.BlobID
		for step := range 50 {
			switch choice := rng.IntN(10); {
			case step == 0 || choice == 0:
				w.append(&shard.Data{Dataset: w.id, Batches: []shard.Batch{{}}, Block: shard.Upload{Blob: w.newBlob(), Rows: 200, Level: 1}, KeyWindow: time.Hour})
			case choice <= 2:
				announced = anyCondition()
				w.append(&shard.Announce{Dataset: w.id, Where: announced, Meaning: meaning})
			case choice <= 4:
				where := anyCondition()
				if announced != "" && rng.IntN(2) == 0 {
					where = announced
				}
				w.append(&shard.Delete{Dataset: w.id, Where: where, Meaning: meaning, Key: shard.Key{byte(step)}, KeyWindow: time.Hour})
			case choice <= 6:
				inFlight = append(inFlight, w.search(rng))
			case choice <= 8 && len(inFlight) > 0:
				r := inFlight[len(inFlight)-1-rng.IntN(min(2, len(inFlight)))] // perhaps again
				if w.append(r) == shard.Applied && r.Blob != (shard.BlobID{}) && !slices.Contains(committed, r.Blob) {
					committed = append(committed, r.Blob)
				}
				if rng.IntN(10) == 0 {
					delete(w.blobs, r.Blob.Name(0))
				}
			default:
				w.append(&shard.Release{})
			}
			saved += w.check()
		}
		w.append(&shard.Delete{Dataset: w.id, Where: "true", Covers: shard.Always, KeyWindow: time.Hour})
		for _, blob := range committed {
			if n := len(slices.DeleteFunc(slices.Clone(w.catalog.Garbage), func(g shard.Garbage) bool { return g.Blob != blob })); n != 1 {
				t.Fatalf("seed %d: a blob of vectors became garbage %d times", seed, n)
			}
		}
	}
	if saved < 100 {
		t.Errorf("only %d lists of announced deletes were used", saved)
	}
}

func TestStoredVector(t *testing.T) {
	want := Matches{7: {0, 1, 300}, 1 << 40: {1<<20 - 1}}
	stored := fixture.File(t, "v1.vector", func() []byte { return want.append(nil, 9) })
	b := &shard.Block{ID: 9, Upload: shard.Upload{Rows: 1 << 20}, Vector: &shard.Vector{Rows: 4}}
	if got, ok := decodeMatches(stored, b); !ok || fmt.Sprint(got) != fmt.Sprint(want) {
		t.Errorf("got %v", got)
	}
	b.ID++
	if _, ok := decodeMatches(stored, b); ok {
		t.Error("another block's vector was taken")
	}
}

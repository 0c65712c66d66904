package idempotency

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

func TestATableWithABrokenIndexIsNoticed(t *testing.T) {
	var table Table
	table.Add(Receipt{Key: Key{1}})
	table.Add(Receipt{Key: Key{2}})
	sound := codec.Digest(table.CodeSummary)
	table.unindex(Key{1})
	if codec.Digest(table.CodeSummary) == sound || table.IsIndexed() {
		t.Error("a lost key does not show")
	}
	table.index.insert(Key{1}, 1)
	if r, ok := table.Find(Key{1}); ok {
		t.Errorf("a key got another's receipt: %+v", r)
	}
	defer func() {
		if recover() == nil {
			t.Error("a lost key was forgotten unnoticed")
		}
	}()
	table.Forget(1)
}

// plainTable is what a Table must behave like.
type plainTable struct {
	first    uint64
	receipts []Receipt
}

func (p *plainTable) encode() []byte {
	return codec.Encode(nil, func(c *codec.Codec) {
		codec.Number(c, &p.first)
		codec.List(c, &p.receipts, CodeReceipt)
	})
}

func (p *plainTable) find(key Key) (Receipt, bool) {
	for _, r := range slices.Backward(p.receipts) {
		if r.Key == key {
			return r, true
		}
	}
	return Receipt{}, false
}

func TestATableIsAListOfReceipts(t *testing.T) {
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 0))
		table, plain := tableFrom(seed*(1<<31-500)), plainTable{first: seed * (1<<31 - 500)}
		someKey := func() Key { return KeyOf(strconv.Itoa(random.IntN(3000))) }
		var now logtypes.Time
		for range 20 {
			frozen, then := codec.Freeze(table.Code, 0), plain.encode()
			saver, wild := logtypes.Shard(random.IntN(2)), random.IntN(3) == 0
			for range random.IntN(700) {
				now++
				r := Receipt{Key: someKey(), Shard: saver, Position: logtypes.Position(now), Kept: now}
				r.Content, r.Tail = HashBody(r.Key[:])
				if wild {
					r.Shard, r.Position = logtypes.Shard(random.IntN(3)), logtypes.Position(random.Uint64()>>random.IntN(64)>>1)
					r.Kept, r.Tail = []logtypes.Time{now, math.MinInt64}[random.IntN(2)], []Tail{{}, SelectionTail, r.Tail}[random.IntN(3)]
				}
				table.Add(r)
				plain.receipts = append(plain.receipts, r)
			}
			horizon := now + 20 - logtypes.Time(random.IntN(1500))
			table.Forget(horizon)
			for len(plain.receipts) > 0 && plain.receipts[0].Kept < horizon {
				plain.first, plain.receipts = plain.first+1, plain.receipts[1:]
			}

			var decoded Table
			if err := codec.Decode(plain.encode(), decoded.Code); err != nil || codec.Digest(decoded.CodeSummary) != codec.Digest(table.CodeSummary) {
				t.Fatalf("seed %d: the summary differs after decoding: %v", seed, err)
			}
			if !bytes.Equal(codec.Encode(nil, table.Code), plain.encode()) || !bytes.Equal(frozen(nil), then) || !table.IsIndexed() {
				t.Fatalf("seed %d: the table or its snapshot has other receipts", seed)
			}
			if table.MayHaveEarlierBuilds() != slices.ContainsFunc(plain.receipts, Receipt.MayBeOfEarlierBuild) {
				t.Fatalf("seed %d: it miscounts the receipts of earlier builds", seed)
			}
			for range 20 {
				key := someKey()
				got, ok := table.Find(key)
				if want, known := plain.find(key); got != want || ok != known {
					t.Fatalf("seed %d: found %+v, want %+v", seed, got, want)
				}
			}
			split, through := random.IntN(len(plain.receipts)+1), logtypes.Position(now)-logtypes.Position(random.IntN(50))
			var highest logtypes.Position
			var saved, got []Receipt
			for i, r := range slices.Backward(plain.receipts) {
				if r.Shard == saver {
					saved = append(saved, r)
				}
				if r.Shard == saver && i < split && r.Position <= through {
					highest = max(highest, r.Position)
				}
			}
			for _, r := range table.SavedBy(saver) {
				got = append(got, r)
			}
			if !slices.Equal(got, saved) || table.HighestBefore(saver, plain.first+uint64(split), through) != highest {
				t.Fatalf("seed %d: it finds other receipts of shard %d", seed, saver)
			}
		}
	}
}

// fill adds receipts as a producer's would be: five to a record, and 20 a second.
func fill(table *Table, count int) {
	for range count {
		_, n := table.Numbers()
		r := Receipt{Shard: 77, Position: logtypes.Position(n / 3), Kept: logtypes.Time(n) * logtypes.Time(50*time.Millisecond+1)}
		r.Content, r.Tail = HashBody(binary.AppendUvarint(nil, n))
		r.Key, r.Tail = Key(r.Tail[4:]), r.Tail.Shortened()
		table.Add(r)
	}
}

func TestARememberedKeyTakes48Bytes(t *testing.T) {
	const count = 50_000
	live := func() int64 {
		runtime.GC()
		runtime.GC() // the first leaves what pools hold
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	var table Table
	before := live()
	fill(&table, count)
	for range 10 {
		fill(&table, count/10)
		_, end := table.Numbers()
		table.Forget(table.At(end - count).Kept)
	}
	each := float64(live()-before) / float64(table.Len())
	if each > 48 {
		t.Errorf("each takes %.1f", each)
	}
}

func BenchmarkAddAndForget(b *testing.B) {
	const count = 4 << 20
	var table Table
	for n := 0; n < count || b.Loop(); n++ {
		r := Receipt{Content: rand.Uint64(), Position: logtypes.Position(n / 3), Kept: logtypes.Time(n)}
		binary.LittleEndian.PutUint64(r.Key[:], rand.Uint64())
		table.Find(r.Key)
		table.Add(r)
		table.Forget(logtypes.Time(n - count))
	}
}

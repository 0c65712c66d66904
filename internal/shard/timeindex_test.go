package shard

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

func TestTheTimeIndexFindsWhatAWalkWould(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	var d Dataset
	var snapshots []Dataset
	for id := range BlockID(6000) {
		// Most blocks are of the present, but some are late, early or wide.
		from := logtypes.Time(id) * 10
		if rng.IntN(100) == 0 {
			from = logtypes.Time(rng.IntN(70000))
		}
		d.Blocks = append(d.Blocks, &Block{ID: id + 1, Upload: Upload{MinTime: from, MaxTime: from + logtypes.Time(rng.IntN(1<<rng.IntN(10)))}})
		if rng.IntN(200) == 0 {
			removeFrom := BlockID(rng.IntN(int(id) + 1))
			d.Blocks = without(d.Blocks, func(b *Block) bool { return b.ID > removeFrom && rng.IntN(3) == 0 })
		}
		d.indexBlocks()
		if id%100 == 0 {
			snapshots = append(snapshots, d)
		}
	}
	if len(d.zones.all()) == 0 || len(d.zones.all()) > 2*len(d.Blocks)/zoneBlocks+1 {
		t.Errorf("%d blocks have %d zones", len(d.Blocks), len(d.zones.all()))
	}
	for _, s := range snapshots {
		for range 30 {
			first := rng.Int64N(62000)
			last := first + rng.Int64N(1<<rng.IntN(17))
			want := slices.DeleteFunc(slices.Clone(s.Blocks), func(b *Block) bool { return int64(b.MaxTime) < first || int64(b.MinTime) > last })
			if got := slices.Collect(s.BlocksBetween(first, last)); !slices.Equal(got, want) {
				t.Fatalf("from %d to %d it found %d blocks, want %d", first, last, len(got), len(want))
			}
		}
	}
}

// BenchmarkBlocksOfAnAlert finds the last five minutes among two weeks of blocks.
func BenchmarkBlocksOfAnAlert(b *testing.B) {
	const blocks, each = 20_000, 60e9
	var walked Dataset
	for id := range BlockID(blocks) {
		walked.Blocks = append(walked.Blocks, &Block{ID: id + 1, Upload: Upload{MinTime: logtypes.Time(id) * each, MaxTime: logtypes.Time(id+1) * each}})
	}
	indexed := walked
	indexed.indexBlocks()
	for name, d := range map[string]Dataset{"walked": walked, "indexed": indexed} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				for range d.BlocksBetween((blocks-5)*each, blocks*each) {
				}
			}
		})
	}
}

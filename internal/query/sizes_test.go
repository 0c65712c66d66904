package query

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/access"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// saveNoise saves a block in which each of some fields has 8 random bytes in each row. The last field is left unlisted if hides is set.
func (c *cluster) saveNoise(rows int, hides bool, names ...string) {
	list := make([]block.Row, rows)
	for i := range list {
		list[i] = block.Row{Time: int64(i + 1), Fields: fields{}}
		for _, name := range names {
			list[i].Fields[name] = int64(rand.Uint64())
		}
	}
	var listed []shard.Field
	for i, name := range names {
		if !hides || i < len(names)-1 {
			listed = append(listed, shard.Field{Name: name, Types: shard.Number})
		}
	}
	c.saveKept(list, listed...)
}

// failingStore fails every read once fails is set.
type failingStore struct {
	blob.Store
	fails atomic.Bool
}

func (s *failingStore) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if s.fails.Load() {
		return nil, errors.New("the disks are gone")
	}
	return s.Store.Get(ctx, name, offset, length)
}

func TestSizesNameTheFieldsThatTakeTheBytes(t *testing.T) {
	failing, counted := new(failingStore), new(countedStore)
	c := newCluster(t, 1, 4, func(cfg *Config) { failing.Store, counted.Store, cfg.Blobs = cfg.Blobs, failing, counted })
	c.spread()
	c.saveNoise(3000, false, "large")
	c.saveNoise(1000, true, "large", "small", "unlisted")
	described, err := c.nodes[0].Describe(t.Context(), tenant, "d")
	c.must(err)
	sizes, err := c.nodes[0].Sizes(t.Context(), tenant, "d")
	c.must(err)
	sum := sizes.OtherBytes
	for _, f := range sizes.Fields {
		sum += f.Bytes
	}
	if sizes.Bytes != described.Bytes || sum != sizes.Bytes || sizes.Blocks != described.Blocks || sizes.BlocksRead != sizes.Blocks {
		t.Errorf("%+v does not add up to %+v", sizes, described)
	}
	// A column has a few bytes besides its values.
	inKB := fmt.Sprint(sizes.Fields[0].Name, sizes.Fields[0].Bytes/1000, sizes.Fields[1].Name, sizes.Fields[1].Bytes/1000, len(sizes.Fields))
	if inKB != "large32small8 5" || sizes.OtherBytes < 8000 {
		t.Errorf("%s: %+v", inKB, sizes)
	}
	if read := counted.bytes.Load(); read > sizes.Bytes/4 {
		t.Errorf("%d of %d bytes were read", read, sizes.Bytes)
	}

	_, err = c.nodes[0].Sizes(t.Context(), Tenant{ID: tenant.ID, Datasets: access.Datasets{"other"}}, "d")
	wantCode(t, err, apierr.NotFound)
	failing.fails.Store(true)
	_, err = c.nodes[0].Sizes(t.Context(), tenant, "d")
	wantCode(t, err, apierr.Unavailable)
}

func TestSizesOfManyBlocksComeFromASample(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.saveNoise(20_000, false, "old")
	for range 2 * sizedBlocks {
		c.saveNoise(100, false, "new")
	}
	sizes, err := c.nodes[0].Sizes(t.Context(), tenant, "d")
	c.must(err)
	isNear := func(f FieldSize, name string, rows float64) bool {
		return f.Name == name && math.Abs(float64(f.Bytes)/(8*rows)-1) < 0.25
	}
	if sizes.BlocksRead != sizedBlocks || sizes.Blocks != 1+2*sizedBlocks || !isNear(sizes.Fields[0], "new", 200*sizedBlocks) || !isNear(sizes.Fields[1], "old", 20_000) {
		t.Errorf("%+v", sizes)
	}
}

func TestASampleOfBlocksGivesEachKindItsShareOfTheBytes(t *testing.T) {
	// Each kind has a third of the bytes. HeaderBytes tells them apart.
	var sample blockSample
	for kind, blocks := range []int{8, 800, 80_000} {
		for i := range blocks {
			sample.add(fmt.Sprint(kind, "/", i), &shard.Upload{Bytes: uint32(800_000_000 / blocks), HeaderBytes: uint32(kind)})
		}
	}
	var shares [3]float64
	blocks, weights := sample.weighted()
	for i, b := range blocks {
		shares[b.headerBytes] += weights[i] * float64(b.bytes) / float64(sample.bytes)
	}
	for _, share := range shares {
		if len(blocks) != sizedBlocks || math.Abs(share-1.0/3) > 0.06 {
			t.Fatalf("%d blocks give the shares %v", len(blocks), shares)
		}
	}
}

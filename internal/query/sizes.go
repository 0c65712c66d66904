package query

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/query/leaf"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// Sizes says which fields take the bytes of a dataset's live blocks.
type Sizes struct {
	Blocks int64 `json:"blocks"`
	Bytes  int64 `json:"bytes"`
	// BlocksRead is less than Blocks if the fields' bytes are estimated from a sample.
	BlocksRead int64 `json:"blocks_read"`
	// Fields come largest first.
	Fields []FieldSize `json:"fields"`
	// OtherBytes is the rest of Bytes: headers, word indexes, marks, and fields that the dataset does not list.
	OtherBytes int64 `json:"other_bytes"`
}

// FieldSize is what a field's columns and their filters take.
type FieldSize struct {
	Name  string `json:"name"`
	Bytes int64  `json:"bytes"`
}

// Sizes reads the headers of at most sizedBlocks blocks, and makes sizingReads reads at a time.
const sizedBlocks, sizingReads = 256, 16

// Sizes reads blocks' headers, and no events.
func (n *Node) Sizes(ctx context.Context, tenant Tenant, name string) (sizes *Sizes, err error) {
	err = n.admitListing(ctx, tenant, func(ctx context.Context, readTimeout time.Duration) error {
		described, err := n.describe(ctx, tenant, name, readTimeout)
		if err != nil {
			return err
		}
		sample, err := n.sampleBlocks(ctx, shard.DatasetID{Tenant: tenant.ID, Name: name}, described.Read, readTimeout)
		if err == nil {
			sizes, err = n.sizesOf(ctx, sample, describeFields(described.Contents), readTimeout)
		}
		if err != nil {
			return apierr.New(apierr.Unavailable, "the sizes of the fields cannot be read: %v", err)
		}
		return nil
	})
	return sizes, err
}

// A blockSample is a priority sample (Duffield, Lund and Thorup): it favours large blocks, so that the many small
// ones that wait for compaction don't crowd out the few that have the bytes. It is the same for the same blocks.
type blockSample struct {
	blocks, bytes int64
	// kept has the highest priorities, falling. One past sizedBlocks only gives the threshold.
	kept []sampledBlock
}

type sampledBlock struct {
	name               string
	bytes, headerBytes int64
	priority           float64
}

func (s *blockSample) add(name string, b *shard.Upload) {
	s.blocks, s.bytes = s.blocks+1, s.bytes+int64(b.Bytes)
	priority := float64(b.Bytes) / math.Ldexp(float64(xxh3.HashString(name))+1, -64)
	at, _ := slices.BinarySearchFunc(s.kept, priority, func(kept sampledBlock, priority float64) int { return cmp.Compare(priority, kept.priority) })
	if at <= sizedBlocks {
		s.kept = slices.Insert(s.kept[:min(len(s.kept), sizedBlocks)], at, sampledBlock{name, int64(b.Bytes), int64(b.HeaderBytes), priority})
	}
}

// weighted returns the blocks to read, and for each how many like it it stands for. Together they stand for all the bytes.
func (s *blockSample) weighted() (blocks []sampledBlock, weights []float64) {
	blocks, threshold, sum := s.kept, 0.0, 0.0
	if len(blocks) > sizedBlocks {
		blocks, threshold = blocks[:sizedBlocks], blocks[sizedBlocks].priority
	}
	for _, b := range blocks {
		sum += max(float64(b.bytes), threshold)
	}
	for _, b := range blocks {
		weights = append(weights, max(1, threshold/float64(b.bytes))*(float64(s.bytes)/sum))
	}
	return blocks, weights
}

// eachFewAtOnce makes reads that each have a time limit, and stops at the first error.
func eachFewAtOnce[T any](ctx context.Context, items []T, timeout time.Duration, read func(context.Context, int, T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(sizingReads)
	for i, item := range items {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			if err := ctx.Err(); err != nil {
				return err
			}
			return read(ctx, i, item)
		})
	}
	return group.Wait()
}

func (n *Node) sampleBlocks(ctx context.Context, id shard.DatasetID, shards []leaf.Reading, timeout time.Duration) (*blockSample, error) {
	var sample blockSample
	var mu sync.Mutex
	return &sample, eachFewAtOnce(ctx, shards, timeout, func(ctx context.Context, _ int, r leaf.Reading) error {
		q := shard.AskBlocks{Dataset: id, First: math.MinInt64, Last: math.MaxInt64}
		if _, err := shard.Ask(ctx, n.datasets.Log, r.Shard, &q); err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		for _, b := range q.Found.Blocks {
			sample.add(b.Blob.Name(r.Shard), &b.Upload)
		}
		return nil
	})
}

// sizesOf names only the fields that are listed, since a block may still have one that a delete has taken.
func (n *Node) sizesOf(ctx context.Context, sample *blockSample, listed []Field, timeout time.Duration) (*Sizes, error) {
	places, sums := map[string]int{}, make([]float64, len(listed))
	for i, field := range listed {
		places[field.Name] = i
	}
	blocks, weights := sample.weighted()
	var mu sync.Mutex
	err := eachFewAtOnce(ctx, blocks, timeout, func(ctx context.Context, i int, b sampledBlock) error {
		data, err := n.datasets.Blobs.Get(ctx, b.name, 0, b.headerBytes)
		if err != nil {
			return err
		}
		header, err := block.ReadHeader(data)
		if err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		for column := range header.NumColumns() {
			if place, isListed := places[header.Info(column).Name]; isListed {
				sums[place] += weights[i] * float64(header.StoredBytes(column))
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	sizes := &Sizes{Blocks: sample.blocks, Bytes: sample.bytes, BlocksRead: int64(len(blocks)), Fields: []FieldSize{}, OtherBytes: sample.bytes}
	for i, field := range listed {
		sizes.Fields = append(sizes.Fields, FieldSize{field.Name, int64(sums[i])})
		sizes.OtherBytes -= int64(sums[i])
	}
	slices.SortStableFunc(sizes.Fields, func(a, b FieldSize) int { return cmp.Compare(b.Bytes, a.Bytes) })
	return sizes, nil
}

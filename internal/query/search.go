package query

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/admit/guard"
	"github.com/lanternwatch/shardlog/internal/admit/sched"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/leaf"
	"github.com/lanternwatch/shardlog/internal/replay"
	"github.com/lanternwatch/shardlog/internal/replay/remotesearch"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const (
	// searchesAtOnce is how many of one request's blocks are being fetched or searched.
	searchesAtOnce = 2
	// searchRank is what a request counts as having used before it begins. It is one of many, so
	// it must not pass for a short query. Nor must it wait behind long scans, since a delete waits for it.
	searchRank = 100 * time.Millisecond
	// searchBytesPerRow is about what a block's search holds besides text.
	searchBytesPerRow = 16
)

// handleSearch searches blocks for deleted rows on behalf of a compactor, at the tenant's expense.
// It goes past the cache, since each block is read once.
func (n *Node) handleSearch(ctx context.Context, body []byte) ([]byte, error) {
	return n.handle(ctx, body, func(ctx context.Context, body []byte) (reply []byte, err error) {
		request, err := remotesearch.DecodeRequest(body)
		if err != nil {
			return nil, err
		}
		err = n.attempt(ctx, leaf.Request{Dataset: request.ID, MemoryBytes: n.queryMemory}, nil, func(e *execution) error {
			e.cpu.Expect(searchRank)
			results := make([]replay.SearchResult, len(request.Excerpt.Blocks))
			searches, ctx := errgroup.WithContext(ctx)
			searches.SetLimit(searchesAtOnce)
			for i, b := range request.Excerpt.Blocks {
				searches.Go(func() error {
					return guard.Run(func() (err error) {
						results[i], err = e.searchBlock(ctx, request, b)
						return err
					})
				})
			}
			if err := searches.Wait(); err != nil {
				return err
			}
			reply = remotesearch.AppendReply(nil, results)
			return nil
		})
		return reply, err
	})
}

func (n *Node) handleFiltered(_ context.Context, body []byte) ([]byte, error) {
	return remotesearch.ServeFiltered(body, n.scanner.Filtered)
}

// searchBlock leaves only its result charged to the execution's memory.
func (e *execution) searchBlock(ctx context.Context, request *remotesearch.Request, b *shard.Block) (result replay.SearchResult, err error) {
	slot, memory := e.cpu.Slot(), e.memory.Part()
	defer slot.Release()
	defer memory.Close()
	store := yieldingStore{e.node.datasets.Blobs, slot}
	source, err := replay.OpenBlock(ctx, store, request.Shard, b)
	if err == nil {
		err = memory.Grow(searchBytesPerRow * int64(b.Rows))
	}
	if err != nil {
		return result, err
	}
	vector, _ := replay.ReadVector(ctx, store, request.Shard, b) // One that can't be read only means more to search.
	hider := replay.Hider{Block: b, Vector: vector, Criterion: func(d shard.Predicate) (*engine.Criterion, error) {
		return e.node.scanner.Criterion(request.ID.Tenant, d)
	}}
	columns := replay.DecodeOnce(source.Header, source, memory.Grow)
	if err := slot.Yield(ctx); err != nil {
		return result, err
	}
	result, err = hider.Search(slot.Polite(ctx), columns, &request.Excerpt)
	if err != nil {
		return result, err
	}
	return result, e.memory.Grow(2 * int64(len(result.Vector))) // It is copied into the reply.
}

// yieldingStore gives up a processor while it waits for a blob, and returns holding one.
type yieldingStore struct {
	store replay.Getter
	slot  *sched.Slot
}

func (s yieldingStore) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	s.slot.Release()
	data, err := s.store.Get(ctx, name, offset, length)
	if err := s.slot.Acquire(ctx); err != nil {
		return nil, err
	}
	return data, err
}

package remotesearch

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/place"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// FilteredMethod is the name under which query nodes tell how often a dataset's queries have compared each field with strings.
const FilteredMethod = "query.filtered.1"

const (
	// The nodes that rank first for a dataset's home shard see most of its queries.
	askedNodes = 8
	// A merge waits for their replies.
	filteredTimeout = 200 * time.Millisecond
	// A field counts if it is in one in leastShare of the queries that filter at all, and in leastUses.
	leastShare, leastUses = 8, 3
)

// ServeFiltered answers a call of FilteredMethod.
func ServeFiltered(request []byte, usesOf func(shard.DatasetID) map[string]int) (reply []byte, err error) {
	in := wire.NewReader(request)
	id := readDataset(in)
	if err := in.Done(); err != nil {
		return nil, err
	}
	uses := usesOf(id)
	reply = wire.AppendUvarint(nil, len(uses))
	for field, n := range uses {
		reply = wire.AppendUvarint(wire.AppendBytes(reply, []byte(field)), n)
	}
	return reply, nil
}

// Filtered returns the fields that a dataset is often filtered on, the commonest first, as far as any node says in time.
func (c *Client) Filtered(ctx context.Context, id shard.DatasetID, home logtypes.Shard) []string {
	ctx, cancel := context.WithTimeout(ctx, filteredTimeout)
	defer cancel()
	nodes, uses, total := place.NewTable(c.usable()).Rank(home), map[string]int{}, 0
	var mu sync.Mutex
	var all sync.WaitGroup
	for _, node := range nodes[:min(len(nodes), askedNodes)] {
		all.Go(func() {
			reply, err := c.calls.Call(ctx, node.Addr, FilteredMethod, appendDataset(nil, id))
			if err != nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			in := wire.NewReader(reply)
			for range in.Count(2) {
				field, n := string(in.Bytes()), int(in.Uvarint32())
				uses[field], total = uses[field]+n, total+n
			}
		})
	}
	all.Wait()
	maps.DeleteFunc(uses, func(_ string, n int) bool { return n < max(total/leastShare, leastUses) })
	return slices.SortedFunc(maps.Keys(uses), func(a, b string) int { return cmp.Or(cmp.Compare(uses[b], uses[a]), cmp.Compare(a, b)) })
}

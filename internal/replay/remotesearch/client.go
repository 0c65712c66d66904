package remotesearch

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/place"
	"github.com/lanternwatch/shardlog/internal/replay"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const (
	// maxNodes bounds the calls of one search.
	maxNodes = 64
	// A node whose call failed is left out for restAfterFailure timeouts.
	restAfterFailure = 4
)

// Caller is an rpc.Pool.
type Caller interface {
	Call(ctx context.Context, addr, method string, req ...[]byte) ([]byte, error)
}

// Client is safe for concurrent use.
type Client struct {
	calls   Caller
	locator blob.Locator // or nil
	timeout time.Duration

	mu      sync.Mutex
	members []place.Node
	// restsUntil has the nodes that have failed, by name.
	restsUntil map[string]time.Time
}

// NewClient returns a client that waits up to timeout for each node. It needs SetMembers.
func NewClient(calls Caller, store blob.Store, timeout time.Duration) *Client {
	locator, _ := store.(blob.Locator)
	return &Client{calls: calls, locator: locator, timeout: timeout}
}

// SetMembers names the query nodes.
func (c *Client) SetMembers(members []place.Node) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.members, c.restsUntil = members, map[string]time.Time{}
}

func (c *Client) usable() []place.Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	return slices.DeleteFunc(slices.Clone(c.members), func(n place.Node) bool { return now.Before(c.restsUntil[n.Name]) })
}

func (c *Client) rest(n place.Node) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.restsUntil[n.Name] = time.Now().Add(restAfterFailure * c.timeout)
}

// Search returns what replay.Hider.Search gives for those of a dataset's blocks that some node answered for.
func (c *Client) Search(ctx context.Context, id shard.DatasetID, s logtypes.Shard, d *shard.Dataset, blocks []*shard.Block) map[shard.BlockID]replay.SearchResult {
	blocks = slices.SortedFunc(slices.Values(blocks), func(a, b *shard.Block) int { return cmp.Compare(a.ID, b.ID) })
	calls, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	found := map[shard.BlockID]replay.SearchResult{}
	var mu sync.Mutex
	var all sync.WaitGroup
	for node, share := range c.deal(s, blocks) {
		all.Go(func() {
			request := Request{ID: id, Shard: s, Excerpt: d.Excerpt(share)}
			request.Excerpt.Announcement = d.Announcement
			reply, err := c.calls.Call(calls, node.Addr, Method, request.append(nil))
			var results []replay.SearchResult
			if err == nil {
				results, err = decodeReply(reply, len(share))
			}
			if err != nil {
				c.rest(node)
				return
			}
			mu.Lock()
			defer mu.Unlock()
			for i, b := range share {
				found[b.ID] = results[i]
			}
		})
	}
	all.Wait()
	return found
}

// deal gives each block to the node beside a copy that has fewest so far. Once there are
// maxNodes, or if no node is beside a copy, distance is ignored.
func (c *Client) deal(s logtypes.Shard, blocks []*shard.Block) map[place.Node][]*shard.Block {
	nodes := c.usable()
	if len(nodes) == 0 {
		return nil
	}
	onHost := map[string][]place.Node{}
	for _, n := range nodes {
		onHost[n.Host] = append(onHost[n.Host], n)
	}
	shares := map[place.Node][]*shard.Block{}
	var chosen []place.Node
	for _, b := range blocks {
		var candidates []place.Node
		if c.locator != nil {
			for _, host := range c.locator.HostsOf(b.Blob.Name(s)) {
				candidates = append(candidates, onHost[host]...)
			}
		}
		if len(candidates) == 0 {
			candidates = append(candidates, nodes[uint64(b.ID)%uint64(len(nodes))])
		}
		if len(chosen) == maxNodes {
			candidates = slices.DeleteFunc(candidates, func(n place.Node) bool { return shares[n] == nil })
		}
		if len(candidates) == 0 {
			candidates = chosen
		}
		node := slices.MinFunc(candidates, func(a, b place.Node) int { return cmp.Compare(len(shares[a]), len(shares[b])) })
		if shares[node] == nil {
			chosen = append(chosen, node)
		}
		shares[node] = append(shares[node], b)
	}
	return shares
}

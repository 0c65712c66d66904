// Package dataset deletes a dataset's events, changes its settings and width, and drops it. Each of these takes records
// in several shards. The home shard decides, and package writer then brings the other shards into line.
package dataset

import "github.com/lanternwatch/shardlog/internal/writer"

// Client is a writer.Client that can also delete events, change settings and drop datasets. It is safe for concurrent use.
type Client struct {
	*writer.Client
	// Search says when a delete waits for compactors to find its rows.
	Search SearchPolicy
	// ShardDeleteBytes, if set, bounds the deletes of all tenants together that await erasure in one shard.
	ShardDeleteBytes int64
}

// New returns a client that searches by DefaultSearch.
func New(w *writer.Client) *Client { return &Client{Client: w, Search: DefaultSearch} }

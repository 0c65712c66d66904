package leaf

import (
	"time"

	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/order"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/value"
)

// Op is what a request wants besides positions and the home shard's standing.
type Op uint8

const (
	// Describe wants Contents.
	Describe Op = iota
	// Scan wants a query's partial result.
	Scan
	// Mention and Expect want no reply. They say that a Scan like this one may come,
	// and Expect that it is large enough to prepare for even so.
	Mention
	Expect
)

// Request asks about some shards of one dataset.
type Request struct {
	Op      Op
	Dataset shard.DatasetID
	Shards  []order.Shard
	// Patience is how long to wait for the log or a blob before failing a shard.
	Patience time.Duration
	// Relay asks the node to pass the request on, and Usual is for it to hedge by.
	Relay bool
	Usual time.Duration
	// Lead asks a relay to gather as a coordinator would, and in its own numbers.
	// Leader is its address, which goes on to the nodes that it asks.
	Lead   bool
	Leader string

	// The rest is for Scan. Every node plans the query anew from the first three.
	SQL    string
	Params []value.Value
	Now    int64
	// MemoryBytes is the query's limit on each node, or zero for the default.
	MemoryBytes   int64
	NoResultCache bool
	// Finish says that Shards are thought to be all of the dataset's. If so, the
	// node should send the result, which may be far smaller than the partial one.
	Finish bool
	// IfWhole says to scan only if Shards prove to be all of the dataset's.
	// Otherwise the reply is good for its Home alone.
	IfWhole bool
	// Ask is how the partial result is to be encoded.
	Ask engine.Ask
}

// Reply covers the shards in Read, each from one snapshot, and holds nothing of
// those in Failed.
type Reply struct {
	Read   []Reading
	Failed []order.Shard
	// Home is set if the dataset's home shard was asked for and its log could be
	// read, even if its blocks could not.
	Home *Home

	// Contents is for Describe, and its Fields also for a SELECT *.
	Contents Contents

	// Partial is nil if no block had anything to add.
	Partial *engine.Partial
	// Result takes the place of Partial in a reply that IsWhole.
	Result *engine.Result
	// Known has, for each of the plan's Named fields, the types that the shards know it by.
	Known []shard.Types
	Stats scan.Stats
}

// IsWhole reports whether a reply, to a request for the first shards of the
// dataset's read set, covers all of that set.
func (r *Reply) IsWhole() bool {
	return r.Home != nil && r.Home.Exists && len(r.Failed) == 0 && len(r.Read) == int(r.Home.Span)
}

// Reading says where a shard was read.
type Reading struct {
	Shard    order.Shard
	Position order.Position
	Expiry   shard.Expiry
}

// Home is what the home shard says about the whole dataset.
type Home struct {
	Position  order.Position
	Exists    bool
	Span      uint32
	Width     shard.Width
	Autoscale bool
	Retention time.Duration
}

// Contents sums up live blocks.
type Contents struct {
	Blocks, Bytes, Rows int64
	Fields              map[string]shard.Types
}

func (c *Contents) addField(name string, types shard.Types) {
	if c.Fields == nil {
		c.Fields = map[string]shard.Types{}
	}
	c.Fields[name] |= types
}

// Later returns the more recent of two, either of which may be nil.
func (h *Home) Later(other *Home) *Home {
	if h == nil || other != nil && other.Position > h.Position {
		return other
	}
	return h
}

// Absorb takes in a reply for other shards, all but its results and its Failed.
func (r *Reply) Absorb(other *Reply) {
	r.Read = append(r.Read, other.Read...)
	r.Home = r.Home.Later(other.Home)
	r.Contents.Blocks += other.Contents.Blocks
	r.Contents.Bytes += other.Contents.Bytes
	r.Contents.Rows += other.Contents.Rows
	for name, types := range other.Contents.Fields {
		r.Contents.addField(name, types)
	}
	for i, known := range other.Known {
		if i == len(r.Known) {
			r.Known = append(r.Known, 0)
		}
		r.Known[i] |= known
	}
	r.Stats.Add(other.Stats)
}

func (c *Contents) addBlocks(blocks []*shard.Block) {
	for _, b := range blocks {
		c.Blocks++
		c.Bytes += int64(b.Bytes)
		c.Rows += int64(b.Rows)
	}
}

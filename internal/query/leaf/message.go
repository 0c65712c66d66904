package leaf

import (
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/place"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// Op is what a request wants besides positions and the home shard's standing.
type Op uint8

const (
	// Describe wants Contents.
	Describe Op = iota
	// Scan wants a query's partial result.
	Scan
	// Mention wants no reply. It says that a Scan like this one may come.
	Mention
)

// Request asks about some shards of one dataset.
type Request struct {
	Op       Op
	Dataset  shard.DatasetID
	Shards   []logtypes.Shard
	Priority admit.Priority
	// OtherDialect is set by DecodeRequest if the sender could not read this node's partial results.
	OtherDialect bool
	// ReadTimeout is how long to wait for the log or a blob before failing a shard.
	ReadTimeout time.Duration
	// Relay asks the node to pass the request on, and Usual is for it to hedge by.
	Relay bool
	Usual time.Duration
	// Hedge says that another node was asked first, and may yet reply.
	Hedge bool
	// Root asks a relay to be the root of the merge: to gather as a coordinator would, and in its own numbers.
	// RootAddr is its address, which goes on to the nodes that it asks.
	Root     bool
	RootAddr string
	Hold     Hold
	// Round, unless zero, lets a position that the log has given for the same round stand for this request too.
	Round uint64

	// The rest is for Scan. Every node plans the query from the first five, unless it has kept the plan.
	// SQL is a plain statement as its client wrote it. For a part of a composite one it is empty, and Fragment is set.
	SQL      string
	Fragment parse.Fragment
	// Resolved is the coordinator's decision on names that the dataset's qualifies.
	Resolved map[string]string
	Params   []value.Value
	Now      int64
	// MemoryBytes is the query's limit on each node, or zero for the default.
	MemoryBytes   int64
	NoResultCache bool
	// WarmOnly wants sched.ErrBusy at once, unless views can answer without a build or a long scan.
	WarmOnly bool
	// Finish says that Shards are thought to be all of the dataset's. If so, the
	// node should send the result, which may be far smaller than the partial one.
	Finish bool
	// IfWhole says to scan only if Shards prove to be all of the dataset's.
	// Otherwise the reply is good for its Home alone.
	IfWhole bool
	// ListOnly wants the snapshots in place of their partial result. Their blobs are
	// sure to be there for only as long as Hold lasts.
	ListOnly bool
	// Together has the coordinator read all the shards itself: see samples.go. It is never sent.
	// OnlyContested needs it, and is as in scan.Job.
	Together, OnlyContested bool
	// Instalment is sent only by AppendStaged.
	Instalment Instalment
	// Ask is how the partial result is to be encoded.
	Ask engine.Ask
}

// Reply covers the shards in Read, each from one snapshot, and holds nothing of
// those in Failed.
type Reply struct {
	Read   []Reading
	Failed []logtypes.Shard
	// Home is set if the dataset's home shard was asked for and its log could be
	// read, even if its blocks could not.
	Home *Home

	// Contents is for Describe, its Blocks also for a Scan, and its Fields for a SELECT *.
	Contents Contents

	// Partial is nil if no block had anything to add.
	Partial *engine.Partial
	// Result takes the place of Partial in a reply that IsWhole.
	Result *engine.Result
	// Listed takes its place for ListOnly. It has an excerpt of each snapshot in Read.
	Listed []scan.Snapshot
	// Slabs takes its place for Sizing. It is empty unless the shards would have to be scanned.
	Slabs []scan.Slab
	// Known has, for each of the plan's Named fields and then each of its Deciding, the types that the shards know it by.
	// For Describe it has one entry, shard.Unlisted, if a shard has more fields than it lists, and otherwise none.
	Known []shard.Types
	Stats scan.Stats
}

// HasMembers is set in an entry of a Scan's Known if the field may be an object in some event.
// Only a node that plans the query alike reads that reply, so a build that lacks this bit never sees it.
const HasMembers shard.Types = 1 << 7

// FieldsTruncated reports whether a reply to Describe may lack fields, or types of the fields that it has.
func (r *Reply) FieldsTruncated() bool { return len(r.Known) > 0 }

// IsWhole reports whether a reply, to a request for the first shards of the
// dataset's read set, covers all of that set.
func (r *Reply) IsWhole() bool {
	return r.Home != nil && r.Home.Exists && len(r.Failed) == 0 && len(r.Read) == int(r.Home.Span)
}

// Reading says where a shard was read.
type Reading struct {
	Shard       logtypes.Shard
	Position    logtypes.Position
	Expiry      shard.Expiry
	Generations shard.Generations
	// Holder is the node that read it, if the request had a Hold or that node was asked for every shard. Whoever asked that node fills it in.
	Holder *place.Node
}

// Home is what the home shard says about the whole dataset.
type Home struct {
	Position    logtypes.Position
	Exists      bool
	Span        uint32
	Width       shard.Width
	Autoscale   bool
	Retention   time.Duration
	EraseWithin time.Duration
	KeepsEqual  bool
	Definitions shard.Definitions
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
	r.Listed = append(r.Listed, other.Listed...)
	r.Slabs = append(r.Slabs, other.Slabs...)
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

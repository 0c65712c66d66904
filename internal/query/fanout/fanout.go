// Package fanout gets one whole reply for each shard of a query, from whichever
// nodes can give it.
//
// A node is asked once for all of its shards and merges them into one reply,
// which cannot be taken apart again. So a second try always races for exactly
// the shards of the first, and only one side's replies are kept. By induction,
// each shard ends up in one reply or is reported missing, whatever the timing.
package fanout

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/order"
	"github.com/lanternwatch/shardlog/internal/place"
)

const (
	// maxDirect is the most nodes that one node asks before it uses relays.
	maxDirect = 48
	// A try is slow once it has taken slowFactor times its usual wait, and at least
	// minHedgeDelay, which is above ordinary jitter. The factor is generous because the
	// second node's cache is cold, so only cheap queries are raced that soon.
	slowFactor    = 8
	minHedgeDelay = 60 * time.Millisecond
	// crowd is how many tries it takes for the last few to count as stragglers.
	crowd = 8
)

// Try is one request to one node.
type Try struct {
	// Node may be this node.
	Node   *place.Node
	Shards []order.Shard
	// Relay asks the node to gather the shards from others.
	Relay bool
	// Lead is set with Relay if the shards are all that were asked for.
	Lead bool
	// Patience is how long the node should wait for the log or for a blob
	// before it gives a shard up.
	Patience time.Duration
}

// ErrNodeFailed, wrapped in an error from Ask, means that another node may do
// better. Any other error ends the query.
var ErrNodeFailed = errors.New("query node failed")

// Query is what to gather.
type Query[R any] struct {
	// Ask returns a reply that covers the try's shards except the failed ones.
	// It is called concurrently, and must return soon after ctx ends.
	Ask func(ctx context.Context, try Try) (reply R, failed []order.Shard, err error)
	// Patience is how long all tries together wait for a shard that cannot be read.
	Patience time.Duration
	// Usual is how long such a query tends to take, or zero if that is unknown.
	Usual time.Duration
	// Direct forbids relays. A relay sets it, so that the tree has two levels.
	Direct bool
	// Lead has the first shard's node do the gathering, if that takes more than one.
	Lead bool
}

// Result has each shard that was asked for in one of Replies, or in Missing.
type Result[R any] struct {
	Replies []R
	Missing []order.Shard
}

// Add takes in the result for other shards.
func (r *Result[R]) Add(other Result[R]) {
	r.Replies = append(r.Replies, other.Replies...)
	r.Missing = append(r.Missing, other.Missing...)
}

// Gather asks for the shards, which must be distinct.
func Gather[R any](ctx context.Context, peers *Peers, q Query[R], shards []order.Shard) (Result[R], error) {
	g := &gather[R]{Query: q, peers: peers, table: peers.table.Load()}
	tries, _ := g.assign(shards, history{})
	if len(tries) > 1 && q.Lead {
		tries = []Try{{Node: tries[0].Node, Shards: shards, Relay: true, Lead: true, Patience: q.Patience}}
	} else if len(tries) > maxDirect && !q.Direct {
		tries = g.bundle(tries)
	}
	return g.all(ctx, tries, history{})
}

type gather[R any] struct {
	Query[R]
	peers *Peers
	table *place.Table
	// coldToo lets nodes that have just started be chosen like any other.
	coldToo bool
}

// history is what was tried for a set of shards.
type history struct {
	nodes []string
	// unreadable is set once a node has answered that it cannot read them.
	unreadable bool
}

func (h history) with(n *place.Node) history {
	h.nodes = append(slices.Clip(h.nodes), n.Name)
	return h
}

// assign groups shards by the best node that is left for each.
func (g *gather[R]) assign(shards []order.Shard, past history) (tries []Try, hopeless []order.Shard) {
	// The first try gets most of the patience, as it may span a log's election.
	// The second only has to show whether the fault was the first node's own.
	patience := g.Patience * 5 / 8
	if past.unreadable {
		patience = g.Patience * 3 / 8
	}
	index := map[string]int{}
	for _, s := range shards {
		node := g.choose(s, past)
		if node == nil {
			hopeless = append(hopeless, s)
			continue
		}
		i, ok := index[node.Name]
		if !ok {
			i, index[node.Name] = len(tries), len(tries)
			tries = append(tries, Try{Node: node, Patience: patience})
		}
		tries[i].Shards = append(tries[i].Shards, s)
	}
	return tries, hopeless
}

// choose never returns nil for an empty history.
func (g *gather[R]) choose(s order.Shard, past history) *place.Node {
	usable := func(n *place.Node) bool { return !slices.Contains(past.nodes, n.Name) && !g.peers.suspect(n) }
	ranked := g.table.Rank(s)
	for i, n := range ranked {
		if !usable(n) {
			continue
		}
		if i == 0 && len(ranked) > 1 && !g.coldToo && g.peers.cold(n) && !g.peers.cold(ranked[1]) && usable(ranked[1]) {
			return ranked[1]
		}
		return n
	}
	if self := &g.peers.self; !slices.Contains(past.nodes, self.Name) {
		return self
	}
	return nil
}

// bundle turns n tries into about the square root of n, each to a relay.
func (g *gather[R]) bundle(tries []Try) (relays []Try) {
	for group := range slices.Chunk(tries, int(math.Ceil(math.Sqrt(float64(len(tries)))))) {
		relay := Try{Node: group[0].Node, Relay: true, Patience: g.Patience}
		for _, t := range group {
			relay.Shards = append(relay.Shards, t.Shards...)
		}
		relays = append(relays, relay)
	}
	return relays
}

// elsewhere gathers shards from nodes that have not been tried for them.
func (g *gather[R]) elsewhere(ctx context.Context, shards []order.Shard, past history) (Result[R], error) {
	tries, hopeless := g.assign(shards, past)
	result, err := g.all(ctx, tries, past)
	result.Missing = append(result.Missing, hopeless...)
	return result, err
}

type outcome[R any] struct {
	Result[R]
	err error
}

func (o *outcome[R]) complete() bool { return o.err == nil && len(o.Missing) == 0 }

// all settles tries for disjoint shards side by side, and tells them when they
// have become slow.
func (g *gather[R]) all(ctx context.Context, tries []Try, past history) (total Result[R], err error) {
	if len(tries) == 0 {
		return total, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	start, slow := time.Now(), make(chan struct{})
	timer := time.AfterFunc(g.hedgeDelay(tries[0]), func() { close(slow) })
	defer timer.Stop()
	if len(tries) == 1 {
		o := g.settle(ctx, tries[0], past, slow)
		return o.Result, o.err
	}

	outcomes := make(chan outcome[R], len(tries))
	for _, try := range tries {
		go func() { outcomes <- g.settle(ctx, try, past, slow) }()
	}
	for left := len(tries) - 1; left >= 0; left-- {
		o := <-outcomes
		if o.err != nil {
			return Result[R]{}, o.err
		}
		total.Add(o.Result)
		if len(tries) >= crowd && left == max(1, len(tries)/10) && timer.Stop() {
			timer.Reset(max(time.Since(start), minHedgeDelay))
		}
	}
	return total, nil
}

func (g *gather[R]) hedgeDelay(try Try) time.Duration {
	if g.Usual == 0 {
		return math.MaxInt64 // For all we know it is a huge scan, not worth doing twice.
	}
	delay := max(slowFactor*g.Usual, minHedgeDelay)
	if try.Relay {
		return 2 * delay // Let the relay deal with its own slow nodes first.
	}
	return delay
}

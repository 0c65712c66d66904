// Package fanout gets one whole reply for each shard of a query, from whichever
// nodes can give it.
//
// A node is asked once for all of its shards and merges them into one reply,
// which cannot be taken apart again. So a second try is always for exactly
// the shards of the first, and only one side's replies are kept. By induction,
// each shard ends up in one reply or is reported missing, whatever the timing.
package fanout

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/place"
)

const (
	// maxDirect is the most nodes that one node asks before it uses relays.
	maxDirect = 48
	// A try is slow once it has taken slowFactor times its usual wait, and at least
	// minHedgeDelay, which is above ordinary jitter. The factor is generous because the
	// second node's cache is cold, so only cheap queries are hedged that soon.
	slowFactor    = 8
	minHedgeDelay = 60 * time.Millisecond
	// crowd is how many tries it takes for the last few to count as stragglers.
	crowd = 8
)

// Try is one request to one node.
type Try struct {
	// Node may be this node.
	Node   *place.Node
	Shards []logtypes.Shard
	// Relay asks the node to gather the shards from others.
	Relay bool
	// Hedge says that the node that was asked first may yet reply, or that the shards' own has only just gone silent.
	Hedge bool
	// Root is set with Relay if the shards are all that were asked for.
	Root bool
	// ReadTimeout is how long the node should wait for the log or for a blob
	// before it gives a shard up.
	ReadTimeout time.Duration
}

// ErrNodeFailed, wrapped in an error from Ask, means that another node may do
// better, as does a Cordon. Any other error ends the query.
var ErrNodeFailed = errors.New("query node failed")

// ErrUnsuited from Ask also has another node asked, but says nothing about this one's other tries.
var ErrUnsuited = errors.New("the query node cannot serve this request")

// Query is what to gather.
type Query[R any] struct {
	// Ask returns a reply that covers the try's shards except the failed ones.
	// It is called concurrently, and must return soon after ctx ends.
	Ask func(ctx context.Context, try Try) (reply R, failed []logtypes.Shard, err error)
	// ReadTimeout is how long all tries together wait for a shard that cannot be read.
	ReadTimeout time.Duration
	// Usual is how long such a query tends to take, or zero if that is unknown.
	Usual time.Duration
	// Direct forbids relays. A relay sets it, so that the tree has two levels.
	Direct bool
	// Root has the first shard's node do the gathering, if that takes more than one.
	Root bool
	// Anchor, if set, returns the shard whose nodes are to be asked for another.
	Anchor func(logtypes.Shard) logtypes.Shard
	// Holders are asked first for their shards, whoever those are assigned to. It needs Direct, and not Root.
	Holders map[logtypes.Shard]*place.Node
}

// Result has each shard that was asked for in one of Replies, or in Missing.
type Result[R any] struct {
	Replies []R
	Missing []logtypes.Shard
}

// Add takes in the result for other shards.
func (r *Result[R]) Add(other Result[R]) {
	r.Replies = append(r.Replies, other.Replies...)
	r.Missing = append(r.Missing, other.Missing...)
}

// Gather asks for the shards, which must be distinct.
func Gather[R any](ctx context.Context, peers *Peers, q Query[R], shards []logtypes.Shard) (Result[R], error) {
	g := &gather[R]{Query: q, peers: peers, table: peers.ranking()}
	tries, _ := g.assign(shards, history{})
	if len(tries) > 1 && q.Root {
		tries = []Try{{Node: tries[0].Node, Shards: shards, Relay: true, Root: true, ReadTimeout: q.ReadTimeout}}
	} else if len(tries) > maxDirect && !q.Direct {
		tries = g.bundle(tries)
	}
	return g.all(ctx, tries, history{})
}

type gather[R any] struct {
	Query[R]
	peers *Peers
	table *place.Table
}

// history is what was tried for a set of shards.
type history struct {
	nodes []string
	// unreadable is set once a node has answered that it cannot read them.
	unreadable bool
	// hedged is set while the first of the nodes may yet reply.
	hedged bool
	// hedgedAfter is how long that node had been trying by then.
	hedgedAfter time.Duration
}

func (h history) with(n *place.Node) history {
	h.nodes = append(slices.Clip(h.nodes), n.Name)
	return h
}

// assign groups shards by the best node that is left for each.
func (g *gather[R]) assign(shards []logtypes.Shard, past history) (tries []Try, hopeless []logtypes.Shard) {
	// The first try gets most of the timeout, as it may span a log's election.
	// The second only has to show whether the fault was the first node's own.
	readTimeout := g.ReadTimeout * 5 / 8
	if past.unreadable {
		readTimeout = g.ReadTimeout * 3 / 8
	} else if past.hedgedAfter < 2*g.ReadTimeout {
		// The first node may be about to give a shard up, and then waits for the hedge. Both must be done in time.
		readTimeout = min(readTimeout, max(g.ReadTimeout-past.hedgedAfter, g.ReadTimeout*3/8))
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
			tries = append(tries, Try{Node: node, ReadTimeout: readTimeout, Hedge: past.hedged})
		}
		tries[i].Shards = append(tries[i].Shards, s)
		tries[i].Hedge = tries[i].Hedge || len(past.nodes) == 0 && g.standsInBriefly(s, node)
	}
	return tries, hopeless
}

// standsInBriefly reports whether a node was chosen only because the shard's own may be about to reply again.
func (g *gather[R]) standsInBriefly(s logtypes.Shard, chosen *place.Node) bool {
	if g.Anchor == nil || g.Holders[s] != nil {
		return false
	}
	ranked := g.table.Rank(g.Anchor(s))
	return len(ranked) > 0 && ranked[0].Name != chosen.Name && g.peers.isBrieflySilent(ranked[0])
}

// choose never returns nil for an empty history.
func (g *gather[R]) choose(s logtypes.Shard, past history) *place.Node {
	untried := func(n *place.Node) bool { return !slices.Contains(past.nodes, n.Name) }
	if holder := g.Holders[s]; holder != nil && untried(holder) && !g.peers.ailing(holder) {
		return holder
	}
	if g.Anchor != nil {
		s = g.Anchor(s)
	}
	for _, n := range g.table.Rank(s) {
		if untried(n) && !g.peers.suspect(n) {
			return n
		}
	}
	if self := &g.peers.self; untried(self) {
		return self
	}
	return nil
}

// bundle turns n tries into about the square root of n, each to a relay.
func (g *gather[R]) bundle(tries []Try) (relays []Try) {
	for group := range slices.Chunk(tries, int(math.Ceil(math.Sqrt(float64(len(tries)))))) {
		relay := Try{Node: group[0].Node, Relay: true, ReadTimeout: g.ReadTimeout}
		for _, t := range group {
			relay.Shards = append(relay.Shards, t.Shards...)
		}
		relays = append(relays, relay)
	}
	return relays
}

// elsewhere gathers shards from nodes that have not been tried for them.
func (g *gather[R]) elsewhere(ctx context.Context, shards []logtypes.Shard, past history) (Result[R], error) {
	g = &gather[R]{Query: g.Query, peers: g.peers, table: g.peers.ranking()} // A node may have said that it is Out.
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
		o := g.resolve(ctx, tries[0], past, slow)
		return o.Result, o.err
	}

	outcomes := make(chan outcome[R], len(tries))
	for _, try := range tries {
		go func() { outcomes <- g.resolve(ctx, try, past, slow) }()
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

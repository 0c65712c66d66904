package fanout

import (
	"errors"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/place"
)

// A node that should not serve its shards just now says so itself, to each try and each ping. So
// nothing has to be recorded or cleaned up, and it works while the control log is down.

// A Cordon is a node's word that it serves no shards. It is the error of Ask, or of a ping.
type Cordon uint8

const (
	// Serving is the absence of a cordon.
	Serving Cordon = iota
	// Away leaves each shard to its standby, as a failure would.
	Away
	// Out has the shards ranked as if the node were no member, because it is joining or leaving for good.
	// That differs, since a standby is in another failure domain and need not have the next best hash.
	Out
)

func (Cordon) Error() string { return "the query node is cordoned" }

const (
	// A cordoned node is pinged this often while queries would like to use it. Without
	// those its word lapses after cordonLasts, and it is simply tried again.
	cordonPingEvery = 250 * time.Millisecond
	cordonLasts     = 2 * time.Second
	// CordonLag is how long others may go by a cordon that has ended.
	CordonLag = cordonLasts + time.Second
)

// SetCordon is for this node's own.
func (p *Peers) SetCordon(c Cordon) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.own.Store(uint32(c))
	p.rerank()
}

// Cordon returns this node's own.
func (p *Peers) Cordon() Cordon { return Cordon(p.own.Load()) }

// Heard takes in the outcome of a call to a node that was not made by Gather, and that it would decline if cordoned.
func (p *Peers) Heard(n *place.Node, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.heard(p.of(n), err)
}

// heard needs p.mu, as do the next three.
func (p *Peers) heard(h *health, err error) {
	c, cordoned := errors.AsType[Cordon](err)
	h.down, h.cordonHeard = err != nil && !cordoned, time.Now()
	h.alive = time.Time{}
	if !h.down {
		h.alive = h.cordonHeard
		p.setCordonOf(h, c)
	}
}

func (p *Peers) setCordonOf(h *health, c Cordon) {
	was := h.cordon
	h.cordon = c
	if (was == Out) != (c == Out) {
		p.rerank()
	}
}

// cordonOf also keeps what is known of it fresh.
func (p *Peers) cordonOf(n *place.Node) Cordon {
	h := p.health[n.Name]
	switch {
	case n.Name == p.self.Name:
		return p.Cordon()
	case h == nil || h.cordon == Serving:
		return Serving
	case time.Since(h.cordonHeard) > cordonLasts && !h.pinging:
		p.setCordonOf(h, Serving)
	default:
		p.probe(n, h, cordonPingEvery)
	}
	return h.cordon
}

// rerank leaves the nodes that are Out out of the table.
func (p *Peers) rerank() {
	var in []place.Node
	p.out = nil
	for i, n := range p.members {
		if h := p.health[n.Name]; n.Name == p.self.Name && p.Cordon() == Out || h != nil && h.cordon == Out {
			p.out = append(p.out, &p.members[i])
		} else {
			in = append(in, n)
		}
	}
	p.table.Store(p.table.Load().WithNodes(in))
}

// ranking returns the table to go by now.
func (p *Peers) ranking() *place.Table {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, n := range p.out {
		p.cordonOf(n)
	}
	return p.table.Load()
}

// IsFirst reports whether this node is a shard's first choice.
func (p *Peers) IsFirst(s logtypes.Shard) bool {
	ranked := p.table.Load().Rank(s)
	return len(ranked) > 0 && ranked[0].Name == p.self.Name
}

// Standbys returns the nodes that would be asked for the shards in this one's place.
// anchor is as in Query.
func (p *Peers) Standbys(shards []logtypes.Shard, anchor func(logtypes.Shard) logtypes.Shard) []Try {
	standbys := p.others(p.ranking(), shards, anchor)
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, s := range standbys {
		p.probe(s.Node, p.of(s.Node), cordonPingEvery) // This node may never have asked it anything else.
	}
	return standbys
}

// Owners returns the nodes that a query would ask first for some shards.
func (p *Peers) Owners(shards []logtypes.Shard, anchor func(logtypes.Shard) logtypes.Shard) []Try {
	g := &gather[struct{}]{Query: Query[struct{}]{Anchor: anchor}, peers: p, table: p.ranking()}
	tries, _ := g.assign(shards, history{})
	return tries
}

func (p *Peers) others(table *place.Table, shards []logtypes.Shard, anchor func(logtypes.Shard) logtypes.Shard) []Try {
	g := &gather[struct{}]{Query: Query[struct{}]{Anchor: anchor}, peers: p, table: table}
	tries, _ := g.assign(shards, history{nodes: []string{p.self.Name}})
	return tries
}

// StandIns returns the nodes that serve this one's shards, out of so many, while it has a cordon.
func (p *Peers) StandIns(shards int, c Cordon) []Try {
	isSelf := func(n place.Node) bool { return n.Name == p.self.Name }
	table := p.ranking()
	rest := slices.DeleteFunc(slices.Clone(table.Nodes()), isSelf)
	p.mu.Lock()
	members := p.members
	p.mu.Unlock()
	i := slices.IndexFunc(members, isSelf)
	if i < 0 {
		return nil
	}
	table = table.WithNodes(append(rest, members[i]))
	var own []logtypes.Shard
	for s := range logtypes.Shard(shards) {
		ranked := table.Rank(s)
		// A shard that is on its way here comes at once if its owner is away too, as when a zone returns.
		next := table.Next(s)
		if i := slices.IndexFunc(ranked, func(n *place.Node) bool { return isSelf(*n) || !p.suspect(n) }); i >= 0 && isSelf(*ranked[i]) || next != nil && isSelf(*next) {
			own = append(own, s)
		}
	}
	if c == Out {
		table = table.WithNodes(rest)
	}
	return p.others(table, own, nil)
}

// NextOwners returns the other nodes that are about to take over some of the shards.
func (p *Peers) NextOwners(shards []logtypes.Shard, anchor func(logtypes.Shard) logtypes.Shard) (tries []Try) {
	table := p.table.Load()
	for _, s := range shards {
		next := table.Next(anchor(s))
		if next == nil || next.Name == p.self.Name || p.suspect(next) {
			continue
		}
		i := slices.IndexFunc(tries, func(t Try) bool { return t.Node == next })
		if i < 0 {
			i, tries = len(tries), append(tries, Try{Node: next})
		}
		tries[i].Shards = append(tries[i].Shards, s)
	}
	return tries
}

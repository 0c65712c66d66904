package fanout

import (
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/place"
)

const (
	// warmUp is how long a node that has restarted leaves its shards to those that
	// stood in for it. By then they have told it of each query that comes once a minute.
	warmUp = 90 * time.Second
	// A node that finds others serving its shards within justStarted has restarted.
	justStarted = 10 * time.Second
)

// Age is how long this node has been running.
func (p *Peers) Age() time.Duration { return time.Since(p.born) }

// NoteRestart takes in that this node had views before it started.
func (p *Peers) NoteRestart() { p.restarted.Store(true) }

// JustRestarted reports whether this node has lost its views too lately to stand in for another that did.
func (p *Peers) JustRestarted() bool { return p.restarted.Load() && p.Age() <= justStarted }

// NoteAge takes in what a node said when it was pinged. If it restarted together with this one, then most
// likely all did. It keeps its shards, since a stand-in would be as cold, and would later hand them back.
func (p *Peers) NoteAge(addr string, age time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if h := p.missed[addr]; h != nil {
		if together := p.restarted.Load() && (p.Age()-age).Abs() <= justStarted; !together {
			h.coldUntil = time.Now().Add(warmUp - age)
		}
		delete(p.missed, addr)
	}
}

// NoteStandIn takes in that another node is serving a shard.
func (p *Peers) NoteStandIn(s logtypes.Shard) {
	if p.Age() <= justStarted && p.IsFirst(s) {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.of(&p.self).coldUntil = p.born.Add(warmUp)
	}
}

// IsFirst reports whether this node is a shard's first choice.
func (p *Peers) IsFirst(s logtypes.Shard) bool {
	ranked := p.table.Load().Rank(s)
	return len(ranked) > 0 && ranked[0].Name == p.self.Name
}

// Owns is IsFirst, except that a node that has just restarted says no, while those that
// stand in for it are busy catching up.
func (p *Peers) Owns(s logtypes.Shard) bool { return p.Age() > warmUp/3 && p.IsFirst(s) }

// cold reports whether a node is known to have restarted lately.
func (p *Peers) cold(n *place.Node) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	h := p.health[n.Name]
	return h != nil && !h.coldUntil.IsZero() && time.Now().Before(h.coldUntil)
}

// Standbys returns the nodes that would be asked for the shards in this one's place.
// anchor is as in Query.
func (p *Peers) Standbys(shards []logtypes.Shard, anchor func(logtypes.Shard) logtypes.Shard) []Try {
	g := &gather[struct{}]{Query: Query[struct{}]{Anchor: anchor}, peers: p, table: p.table.Load(), coldToo: true}
	tries, _ := g.assign(shards, history{nodes: []string{p.self.Name}})
	return tries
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

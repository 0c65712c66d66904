package fanout

import (
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/order"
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

// NoteAge takes in what a node said when it was pinged.
func (p *Peers) NoteAge(addr string, age time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if h := p.missed[addr]; h != nil {
		h.coldUntil = time.Now().Add(warmUp - age)
		delete(p.missed, addr)
	}
}

// NoteStandIn takes in that another node is serving the shards.
func (p *Peers) NoteStandIn(shards []order.Shard) {
	if len(shards) == 0 || p.Age() > justStarted {
		return
	}
	if ranked := p.table.Load().Rank(shards[0]); len(ranked) > 0 && ranked[0].Name == p.self.Name {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.of(&p.self).coldUntil = p.born.Add(warmUp)
	}
}

// Owns reports whether this node is a shard's first choice. One that has just
// restarted says no, while those that stand in for it are busy catching up.
func (p *Peers) Owns(s order.Shard) bool {
	ranked := p.table.Load().Rank(s)
	return p.Age() > warmUp/3 && len(ranked) > 0 && ranked[0].Name == p.self.Name
}

// cold reports whether a node is known to have restarted lately.
func (p *Peers) cold(n *place.Node) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	h := p.health[n.Name]
	return h != nil && !h.coldUntil.IsZero() && time.Now().Before(h.coldUntil)
}

// Standbys returns the nodes that would be asked for the shards in this one's place.
func (p *Peers) Standbys(shards []order.Shard) []Try {
	g := &gather[struct{}]{peers: p, table: p.table.Load(), coldToo: true}
	tries, _ := g.assign(shards, history{nodes: []string{p.self.Name}})
	return tries
}

// Heirs returns the other nodes that are about to take over some of the shards.
func (p *Peers) Heirs(shards []order.Shard) (tries []Try) {
	table := p.table.Load()
	for _, s := range shards {
		heir := table.Next(s)
		if heir == nil || heir.Name == p.self.Name || p.suspect(heir) {
			continue
		}
		i := slices.IndexFunc(tries, func(t Try) bool { return t.Node == heir })
		if i < 0 {
			i, tries = len(tries), append(tries, Try{Node: heir})
		}
		tries[i].Shards = append(tries[i].Shards, s)
	}
	return tries
}

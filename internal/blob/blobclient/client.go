// Package blobclient is the blob.Store over our own blob nodes. It does the
// replicating: it sends each copy to its node and counts the answers.
package blobclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/placement"
	"github.com/lanternwatch/shardlog/internal/blob/protocol"
	"github.com/lanternwatch/shardlog/internal/rpc"
	"github.com/lanternwatch/shardlog/internal/rpc/outlier"
	"github.com/lanternwatch/shardlog/internal/topology"
)

// Config describes the service to a client.
type Config struct {
	RPC rpc.Config
	// Members is the founding list, good until SetMembers.
	Members  []blob.Member
	Replicas int
	// IsCurrent reports whether the control log has lately confirmed a version of the members.
	// It may be nil if nodes are never removed by force.
	IsCurrent func(version logtypes.Position) bool
	// HedgeAfter is the least that a small read waits before it asks a second node too,
	// 20 ms by default. A caller that nobody waits for should allow much longer.
	HedgeAfter time.Duration
	// LateBytes bounds what one slow node can make the client hold for puts that have
	// returned, 128 MiB by default. Past it, their copies are left to repair.
	LateBytes int64
	// Host is where the client runs. It reads from a node there if it can, or else from one in its Zone.
	Host string
	// Zone, if set, is asked at each change of members.
	Zone func() string
	// WriteNearby has one copy of what it writes stay on that host. That spares the
	// network, but fills disks unevenly unless every host has such a writer.
	WriteNearby bool
	// ReadOn, if set, tells the host that will read a shard's objects, which then keeps a copy too.
	ReadOn func(logtypes.Shard) (host string)
}

// Client is safe for concurrent use, and one is enough for a process. It does
// not retry what the whole service could not do.
type Client struct {
	cfg     Config
	pool    *rpc.Pool
	logger  *slog.Logger
	view    atomic.Pointer[view]
	viewMu  sync.Mutex
	batcher batcher
	seed    maphash.Seed

	hedgeAfter hedgeDelay
	budget     hedgeBudget
	// heardAt has, by address, the time.Time at which each node last answered a read.
	heardAt sync.Map
	layouts layouts
	heard   heardClaims
	// coding is set once a node has said that the cluster has fragments.
	coding atomic.Bool

	// slowReaders has the nodes that lost to a hedge, and slowWriters those that are slow to store copies.
	slowReaders, slowWriters *outlier.Detector

	hedges, denied, abandoned, ejections, degraded prometheus.Counter
}

var _ blob.Claimable = (*Client)(nil)

// view is a member list and what the client has seen of each node.
type view struct {
	*placement.Map
	version logtypes.Position
	nodes   []*node
	site    topology.Site // the client's
	// cheapest lists, by the host that will read them, the groups to write to.
	cheapest func() map[string][]placement.Group
}

type node struct {
	addr string
	// lateBytes is the data of finished puts that this node has yet to answer.
	lateBytes atomic.Int64
}

// New returns a client that must be closed. It dials only when it has a call to
// make. The registerer may be nil.
func New(cfg Config, logger *slog.Logger, registerer prometheus.Registerer) (*Client, error) {
	if err := placement.Check(cfg.Members, cfg.Replicas); err != nil {
		return nil, err
	}
	cfg.HedgeAfter = cmp.Or(cfg.HedgeAfter, 20*time.Millisecond)
	cfg.LateBytes = cmp.Or(cfg.LateBytes, 128<<20)
	counter := func(name, help string) prometheus.Counter {
		return promauto.With(registerer).NewCounter(prometheus.CounterOpts{Name: "shardlog_blob_client_" + name, Help: help})
	}
	c := &Client{
		pool: rpc.NewPool(cfg.RPC), logger: logger, cfg: cfg, seed: maphash.MakeSeed(),
		hedges:      counter("hedged_reads_total", "Reads sent to another node because the first was slow."),
		denied:      counter("denied_hedges_total", "Slow reads that were not sent to another node at once, because too many had been."),
		abandoned:   counter("abandoned_copies_total", "Copies left to repair because their node was too far behind."),
		ejections:   counter("ejections_total", "Times that new objects were steered away from a node that was slow to store them."),
		degraded:    counter("degraded_reads_total", "Ranges of fragments that were rebuilt from the others for a reader."),
		slowReaders: outlier.New(1), slowWriters: outlier.New(slowPutsToEject),
	}
	c.batcher.client, c.hedgeAfter.least = c, cfg.HedgeAfter
	c.view.Store(c.newView(placement.New(cfg.Members, cfg.Replicas), 0, nil))
	return c, nil
}

func (c *Client) newView(m *placement.Map, version logtypes.Position, old []*node) *view {
	c.slowReaders.SetPeers(len(m.Members))
	c.slowWriters.SetPeers(len(m.Members))
	known := map[string]*node{}
	for _, n := range old {
		known[n.addr] = n
	}
	v := &view{Map: m, version: version, cheapest: sync.OnceValue(func() map[string][]placement.Group { return c.cheapestGroups(m) })}
	v.site.Host = c.cfg.Host
	if c.cfg.Zone != nil {
		v.site.Zone = c.cfg.Zone()
	}
	for _, member := range m.Members {
		if known[member.Addr] == nil {
			known[member.Addr] = &node{addr: member.Addr}
		}
		v.nodes = append(v.nodes, known[member.Addr])
	}
	return v
}

// SetMembers replaces the list of blob nodes, unless a node has told the client of a later version.
func (c *Client) SetMembers(members []blob.Member, version logtypes.Position) {
	c.viewMu.Lock()
	defer c.viewMu.Unlock()
	if old := c.view.Load(); version >= old.version {
		c.view.Store(c.newView(old.With(members), version, old.nodes))
	}
}

// ListVersion implements blob.Listed.
func (c *Client) ListVersion() logtypes.Position { return c.view.Load().version }

// listTries bounds how often a put or a delete is aimed again because the members have changed.
const listTries = 4

// catchUp takes the list of a node that has refused a call aimed by v, so that the client need not
// wait for the control log, which it may be cut off from. It reports whether there is a later list now.
func (c *Client) catchUp(ctx context.Context, v *view, n placement.Node) bool {
	if c.view.Load().version > v.version {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, protocol.SearchTimeout)
	defer cancel()
	reply, err := c.call(ctx, v.nodes[n].addr, protocol.MethodMembers)
	if err != nil {
		return false
	}
	theirs, err := protocol.DecodeMembers(reply)
	if err != nil {
		return false
	}
	c.viewMu.Lock()
	defer c.viewMu.Unlock()
	if old := c.view.Load(); theirs.Version > old.version {
		members := slices.Clone(theirs.List)
		for i, m := range members {
			if known, ok := old.Find(m.Name); ok { // another host may reach it by another address
				members[i].Addr = old.Members[known].Addr
			}
		}
		c.view.Store(c.newView(old.With(members), theirs.Version, old.nodes))
	}
	return c.view.Load().version > v.version
}

// Close fails the calls under way. Copies that were still on their way are left
// to repair.
func (c *Client) Close() { c.pool.Close() }

func (c *Client) call(ctx context.Context, addr, method string, req ...[]byte) ([]byte, error) {
	reply, err := c.pool.Call(ctx, addr, method, req...)
	if err == nil && (method == protocol.MethodGet || method == protocol.MethodGetAll) {
		c.heardAt.Store(addr, time.Now())
	}
	return reply, protocol.FromWire(err)
}

// trustsAbsence reports whether a node's lack of an object is evidence. If its member
// list is not ours, there may be nodes that we never asked.
func (v *view) trustsAbsence(s protocol.SyncState) bool {
	return s.InSync && s.Members == v.Fingerprint
}

// mostCopiesOn returns how many copies of an object may be on the nodes that doubted picks.
func (v *view) mostCopiesOn(doubted func(placement.Node) bool) int {
	var sites []topology.Site
	for i, member := range v.Members {
		if doubted(placement.Node(i)) {
			sites = append(sites, member.Site())
		}
	}
	return v.Rule.MostOn(sites)
}

// stragglerWait is how long to wait for the last few nodes once the others have
// settled the answer.
const stragglerWait = 200 * time.Millisecond

// unavailable keeps the nodes' errors as text only: what one node said must not
// pass for what the service says.
func unavailable(what string, causes []error) error {
	return fmt.Errorf("%w: %s: %v", blob.ErrUnavailable, what, errors.Join(causes[:min(len(causes), 5)]...))
}

package blobserver

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/placement"
	"github.com/lanternwatch/shardlog/internal/blob/protocol"
	"github.com/lanternwatch/shardlog/internal/rpc"
)

const (
	// readyGrace is how long a starting node waits for a peer that is down.
	readyGrace = 2 * time.Second
	// movingFor is how long after handing copies off a node says that it is not
	// in sync. It outlasts a client's search, which could otherwise ask the new
	// holders too early and the old ones too late.
	movingFor = 2 * protocol.SearchTimeout
)

// assignment is this node's opinion of who should hold each group: the homes, with
// stand-ins for peers that it has not reached for a long time. It is immutable.
type assignment struct {
	*placement.Map
	self    placement.Node
	member  bool // whether self is valid
	holders [placement.Groups][]placement.Node
	mine    placement.Set
	shared  []placement.Set // by node: the groups that both it and this node hold
}

func newAssignment(m *placement.Map, self string, lost func(placement.Node) bool) *assignment {
	r := &assignment{Map: m, shared: make([]placement.Set, len(m.Members))}
	r.self, r.member = m.Find(self)
	for g := range placement.Group(placement.Groups) {
		r.holders[g] = m.Choose(g, lost)
		if r.member && slices.Contains(r.holders[g], r.self) {
			r.mine.Add(g)
			for _, n := range r.holders[g] {
				r.shared[n].Add(g)
			}
		}
	}
	return r
}

// peer is what this node knows of another.
type peer struct {
	busy  bool
	dueAt time.Time
	// caughtUp is set once we have fetched all that it had of our groups. Until
	// that holds for every peer, our own disk may be old without knowing it.
	caughtUp  bool
	formatted bool
	impaired  bool      // see protocol.CompareReply
	awaySince time.Time // zero while it answers
	lost      bool
	lastErr   error
	// gaps counts, by group, the objects that one of us has and the other lacks.
	gaps map[placement.Group]int
}

// peers keeps the assignment and the state of each peer. It does no I/O.
type peers struct {
	self   string
	pace   Pace
	logger *slog.Logger

	assignment atomic.Pointer[assignment]
	blank      atomic.Bool // see protocol.CompareReply
	caughtUp   atomic.Bool // with every member
	lastMoveAt atomic.Pointer[time.Time]

	// assignmentMu is held to replace the assignment, and to act on it staying the same.
	assignmentMu sync.RWMutex
	told         bool // whether setMembers has been called; guarded by assignmentMu

	mu       sync.Mutex // taken after assignmentMu
	byName   map[string]*peer
	wasReady bool
}

func newPeers(self string, m *placement.Map, blank bool, pace Pace, logger *slog.Logger) *peers {
	p := &peers{self: self, pace: pace, logger: logger}
	p.blank.Store(blank)
	p.rebuild(m)
	return p
}

func (p *peers) setMembers(members []blob.Member) {
	p.assignmentMu.Lock()
	defer p.assignmentMu.Unlock()
	old := p.assignment.Load()
	if m := old.With(members); m != old.Map {
		if !p.told {
			p.startOver(old, m)
		}
		p.rebuild(m)
	}
	p.told = true
}

// startOver is for the first list that a node is given. It may have been in force
// long before the node started, and then what the node compared under the founding
// list left out copies that it had acknowledged. It runs under assignmentMu.
func (p *peers) startOver(old *assignment, m *placement.Map) {
	gained := false
	for g := range newAssignment(m, p.self, func(placement.Node) bool { return false }).mine.All() {
		gained = gained || !old.mine.Has(g)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.wasReady = false
	if gained {
		p.caughtUp.Store(false)
		for name, pe := range p.byName { // new ones, so that a visit under way counts for nothing
			p.byName[name] = &peer{awaySince: pe.awaySince, lost: pe.lost}
		}
	}
}

// rebuild runs under assignmentMu.
func (p *peers) rebuild(m *placement.Map) {
	p.mu.Lock()
	defer p.mu.Unlock()
	old, lost := p.byName, make([]bool, len(m.Members))
	p.byName = map[string]*peer{}
	for i, member := range m.Members {
		if member.Name == p.self {
			continue
		}
		pe := old[member.Name]
		if pe == nil {
			pe = &peer{}
		}
		pe.dueAt, pe.gaps = time.Time{}, nil
		p.byName[member.Name], lost[i] = pe, pe.lost
	}
	p.assignment.Store(newAssignment(m, p.self, func(n placement.Node) bool { return lost[n] }))
	p.review()
}

// review runs under mu.
func (p *peers) review() {
	all := p.assignment.Load().member
	for _, pe := range p.byName {
		all = all && pe.caughtUp
	}
	p.caughtUp.Store(all)
}

// withAssignment runs f while the assignment cannot change.
func (p *peers) withAssignment(f func(*assignment)) {
	p.assignmentMu.RLock()
	defer p.assignmentMu.RUnlock()
	f(p.assignment.Load())
}

func (p *peers) syncState() protocol.SyncState {
	movedAt := p.lastMoveAt.Load()
	return protocol.SyncState{
		InSync:  p.caughtUp.Load() && !p.blank.Load() && (movedAt == nil || time.Since(*movedAt) > movingFor),
		Members: p.assignment.Load().Fingerprint,
	}
}

// refilled reports whether a blank node may now be formatted.
func (p *peers) refilled() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	formatted := func(pe *peer) bool { return pe.formatted }
	return p.caughtUp.Load() && slices.ContainsFunc(slices.Collect(maps.Values(p.byName)), formatted)
}

// allSound reports whether this node has fetched all that its peers have, and none of them is in trouble.
func (p *peers) allSound() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	troubled := func(pe *peer) bool { return pe.lastErr != nil || pe.impaired || !pe.formatted }
	return p.caughtUp.Load() && !slices.ContainsFunc(slices.Collect(maps.Values(p.byName)), troubled)
}

// visit is one comparison with one peer.
type visit struct {
	assignment *assignment
	node       placement.Node
	peer       *peer // guarded by peers.mu
	first      bool
}

func (v visit) member() blob.Member { return v.assignment.Members[v.node] }

// due returns the visits to begin now. After its first, a peer is visited only
// if we share a group, are waiting for it, or have copies of its groups.
func (p *peers) due(now time.Time, hurry bool, hasCopies func(placement.Group) bool) (visits []visit) {
	p.mu.Lock()
	defer p.mu.Unlock()
	r := p.assignment.Load()
	if !r.member {
		return nil
	}
	var wanted []bool
	for i, member := range r.Members {
		pe := p.byName[member.Name]
		if pe == nil {
			continue
		}
		if hurry {
			pe.dueAt = time.Time{}
		}
		if pe.busy || now.Before(pe.dueAt) {
			continue
		}
		if wanted == nil {
			wanted = r.holdersOf(func(g placement.Group) bool { return r.mine.Has(g) || hasCopies(g) })
		}
		pe.dueAt = now.Add(p.pace.CompareEvery)
		if wanted[i] || !pe.caughtUp || !pe.awaySince.IsZero() {
			pe.busy = true
			visits = append(visits, visit{r, placement.Node(i), pe, !pe.caughtUp})
		}
	}
	return visits
}

func (r *assignment) holdersOf(include func(placement.Group) bool) []bool {
	holds := make([]bool, len(r.Members))
	for g := range placement.Group(placement.Groups) {
		if include(g) {
			for _, n := range r.holders[g] {
				holds[n] = true
			}
		}
	}
	return holds
}

func (p *peers) update(v visit, change func(*peer)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	change(v.peer)
}

// finish records how a visit ended: err is nil if we now have all that the peer had.
func (p *peers) finish(v visit, now time.Time, err error) {
	p.mu.Lock()
	pe := v.peer
	wasLost, wasWell := pe.lost, pe.lastErr == nil
	pe.busy, pe.lastErr = false, err
	if !errors.Is(err, rpc.ErrUnreachable) {
		pe.awaySince = time.Time{}
	} else if pe.awaySince.IsZero() {
		pe.awaySince = now
	}
	pe.lost = !pe.awaySince.IsZero() && now.Sub(pe.awaySince) >= p.pace.RebuildAfter
	if err == nil {
		pe.caughtUp = true
	}
	pause := p.pace.CompareEvery
	if err != nil && !pe.caughtUp {
		pause = min(pause, retryAfter)
	}
	if !pe.dueAt.IsZero() { // or else it was asked for again meanwhile
		pe.dueAt = now.Add(pause)
	}
	changed, lost := pe.lost != wasLost, pe.lost
	p.review()
	p.mu.Unlock()

	if err != nil && wasWell {
		p.logger.Warn("cannot compare copies with a peer", "peer", v.member().Name, "error", err)
	}
	if changed {
		p.logger.Info("moving copies for a peer that left or came back", "peer", v.member().Name, "left", lost)
		p.assignmentMu.Lock()
		defer p.assignmentMu.Unlock()
		p.rebuild(p.assignment.Load().Map)
	}
}

// away returns, by node of r, whether the last visit could not reach it.
func (p *peers) away(r *assignment) []bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	away := make([]bool, len(r.Members))
	for i, member := range r.Members {
		pe := p.byName[member.Name]
		away[i] = pe != nil && !pe.awaySince.IsZero()
	}
	return away
}

// gaps returns each group's largest gap with any peer.
func (p *peers) gaps() map[placement.Group]int {
	p.mu.Lock()
	defer p.mu.Unlock()
	gaps := map[placement.Group]int{}
	for _, pe := range p.byName {
		for g, n := range pe.gaps {
			gaps[g] = max(gaps[g], n)
		}
	}
	return gaps
}

// ready stays nil once it has been: it is about this node's start.
func (p *peers) ready() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.wasReady {
		return nil
	}
	r := p.assignment.Load()
	if !r.member {
		return fmt.Errorf("%s is not among the blob nodes yet", p.self)
	}
	unmet := make([]bool, len(r.Members))
	for i, member := range r.Members {
		pe := p.byName[member.Name]
		unmet[i] = pe != nil && !pe.caughtUp
		if !unmet[i] {
			continue
		}
		if pe.awaySince.IsZero() || time.Since(pe.awaySince) < readyGrace {
			return errors.Join(fmt.Errorf("comparing copies with %s", member.Name), pe.lastErr)
		}
	}
	for g := range r.mine.All() {
		var down []string
		for _, n := range r.Homes(g) {
			if unmet[n] {
				down = append(down, r.Members[n].Name)
			}
		}
		if len(down) >= r.Majority() {
			return fmt.Errorf("cannot be refilled while %v are down", down)
		}
	}
	p.wasReady = true
	return nil
}

package blobserver

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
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
	// longVisit is how long a visit may take to settle a difference that is only routine.
	longVisit = 2 * time.Second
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
	listed  bool // whether the members were read from the control log, and are not just the founders
	member  bool // whether self is valid, which it is only if they were
	lost    func(placement.Node) bool
	holders [placement.Groups][]placement.Node
	mine    placement.Set
	shared  []placement.Set // by node: the groups that both it and this node hold
}

func newAssignment(m *placement.Map, listed bool, self string, lost func(placement.Node) bool) *assignment {
	r := &assignment{Map: m, listed: listed, lost: lost, shared: make([]placement.Set, len(m.Members))}
	if listed {
		r.self, r.member = m.Find(self)
	}
	// A draining node stands in for nobody: others would drop their copies on its word.
	skip := func(n placement.Node) bool { return m.Members[n].Draining || lost(n) }
	for g := range placement.Group(placement.Groups) {
		r.holders[g] = m.Choose(g, skip)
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
	backAt    time.Time // when it last began to answer
	heardAt   time.Time // when it last answered a ping
	lost      bool
	lastErr   error
	// gaps counts, by group, the objects that one of us has and the other lacks.
	gaps map[placement.Group]int

	refusing bool // see protocol.CompareReply
	// madeRound is set once it has been through all its copies since this node could take them.
	madeRound bool
	// missedAt is when it last failed to stand in, for any reason but its own disk.
	missedAt time.Time
	// began is when the latest visit did. The rest is about the last one that has ended.
	began, lastBegan time.Time
	lastUnder        *assignment
	lastGaps         int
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

	mu       sync.Mutex // taken after assignmentMu
	byName   map[string]*peer
	wasReady bool
	listedAt time.Time // when this node last became a member
}

func newPeers(self string, m *placement.Map, blank bool, pace Pace, logger *slog.Logger) *peers {
	p := &peers{self: self, pace: pace, logger: logger}
	p.blank.Store(blank)
	p.rebuild(m, false)
	return p
}

// setMembers then runs with, so that the two changes are one to withAssignment.
func (p *peers) setMembers(members []blob.Member, with func()) {
	p.assignmentMu.Lock()
	defer p.assignmentMu.Unlock()
	defer with()
	old := p.assignment.Load()
	if m := old.With(members); m != old.Map || !old.listed {
		p.rebuild(m, true)
	}
}

// rebuild runs under assignmentMu.
func (p *peers) rebuild(m *placement.Map, listed bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	old, lost := p.byName, make([]bool, len(m.Members))
	p.byName = map[string]*peer{}
	// Readers take it that no zone has a majority. That is so only once this node has what now belongs here.
	rezoned := listed && m.Rezones(p.assignment.Load().Map)
	for i, member := range m.Members {
		if member.Name == p.self {
			continue
		}
		pe := old[member.Name]
		if pe == nil {
			pe = &peer{}
		}
		pe.dueAt, pe.gaps, pe.caughtUp = time.Time{}, nil, pe.caughtUp && !rezoned
		p.byName[member.Name], lost[i] = pe, pe.lost
	}
	r := newAssignment(m, listed, p.self, func(n placement.Node) bool { return lost[n] })
	if was := p.assignment.Swap(r); r.member && !was.member {
		p.listedAt = time.Now()
	}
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

// anyBehind reports whether a peer may still have to hear of deletes that it missed. It hears
// when it offers its copies, which it does before it has been back for a few rounds.
func (p *peers) anyBehind() bool {
	const rounds = 6
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, pe := range p.byName {
		if !pe.caughtUp || !pe.awaySince.IsZero() || time.Since(pe.backAt) < rounds*p.pace.CompareEvery {
			return true
		}
	}
	return false
}

// visit is one comparison with one peer.
type visit struct {
	assignment *assignment
	node       placement.Node
	peer       *peer // guarded by peers.mu
	first      bool
	// awaitsRound is set if this node cannot be ready until the peer has made a round.
	awaitsRound bool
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
	awaitsRounds := p.awaitsRounds()
	for i, member := range r.Members {
		pe := p.byName[member.Name]
		if pe == nil {
			continue
		}
		if hurry {
			pe.dueAt = time.Time{}
		}
		if awaitsRounds && !pe.madeRound && pe.dueAt.After(now.Add(retryAfter)) {
			pe.dueAt = now.Add(retryAfter)
		}
		if pe.busy || now.Before(pe.dueAt) {
			continue
		}
		if wanted == nil {
			wanted = r.holdersOf(func(g placement.Group) bool { return r.mine.Has(g) || hasCopies(g) })
		}
		pe.dueAt = now.Add(p.pace.CompareEvery)
		awaitsRound := awaitsRounds && !pe.madeRound
		if wanted[i] || !pe.caughtUp || !pe.awaySince.IsZero() || awaitsRound {
			pe.busy, pe.began = true, now
			visits = append(visits, visit{r, placement.Node(i), pe, !pe.caughtUp, awaitsRound})
		}
	}
	return visits
}

// awaitsRounds reports whether this node is starting while a peer cannot store copies. It may
// have stood in for that peer, and lost those copies. They are not of its own groups, so it does
// not fetch them: it waits until their other holders have offered them again. It runs under mu.
func (p *peers) awaitsRounds() bool {
	if p.wasReady {
		return false
	}
	for _, pe := range p.byName {
		if pe.refusing && pe.awaySince.IsZero() {
			return true
		}
	}
	return false
}

// hurry makes every peer due.
func (p *peers) hurry() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, pe := range p.byName {
		pe.dueAt = time.Time{}
	}
}

// sharers yields the peers that hold some of this node's groups. It runs under mu.
func (p *peers) sharers(yield func(string, *peer) bool) {
	r := p.assignment.Load()
	for i, member := range r.Members {
		if pe := p.byName[member.Name]; pe != nil && !r.shared[i].Empty() && !yield(member.Name, pe) {
			return
		}
	}
}

// roundAge is protocol.CompareReply.RoundAge. A round is a hand-off, and a visit to each of those peers.
func (p *peers) roundAge(waiter string, handedOffFrom time.Time) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	began := handedOffFrom
	for _, pe := range p.sharers {
		if pe.lastBegan.Before(began) {
			began = pe.lastBegan
		}
	}
	if pe := p.byName[waiter]; pe == nil || !pe.missedAt.Before(began) {
		return math.MaxInt64
	}
	return time.Since(began)
}

func (p *peers) noteMissed(name string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if pe := p.byName[name]; pe != nil {
		pe.missedAt = time.Now()
	}
}

func (p *peers) noteHeard(name string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if pe := p.byName[name]; pe != nil {
		pe.heardAt = time.Now()
	}
}

// silentSince returns those of the named peers that have answered no ping since then.
func (p *peers) silentSince(then time.Time, names []string) (silent []string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, name := range names {
		if pe := p.byName[name]; pe != nil && pe.heardAt.Before(then) {
			silent = append(silent, name)
		}
	}
	return silent
}

// unconverged returns nil if the last visits found this node's groups whole on all their holders.
// Copies that are only on their way do not count, or it would flicker under any load.
// Copies that could not be read were in no comparison, so only visits since they were regained count.
func (p *peers) unconverged(regainedAt time.Time) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	for name, pe := range p.sharers {
		switch {
		case pe.lastUnder != p.assignment.Load():
			return fmt.Errorf("has yet to compare copies with %s since the members changed", name)
		case pe.lastBegan.Before(regainedAt):
			return fmt.Errorf("has yet to compare copies with %s since some became readable again", name)
		case pe.lastErr != nil:
			return fmt.Errorf("cannot compare copies with %s: %w", name, pe.lastErr)
		case pe.lastGaps > 0:
			return fmt.Errorf("%d blobs lack a copy here or on %s", pe.lastGaps, name)
		case pe.busy && len(pe.gaps) > 0 && time.Since(pe.began) > longVisit:
			return fmt.Errorf("is exchanging missing copies with %s", name)
		}
	}
	return nil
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
	pe.lastBegan, pe.lastUnder, pe.lastGaps = pe.began, v.assignment, 0
	for _, n := range pe.gaps {
		pe.lastGaps += n
	}
	if !errors.Is(err, rpc.ErrUnreachable) {
		if !pe.awaySince.IsZero() || !pe.caughtUp {
			pe.backAt = now
		}
		pe.awaySince = time.Time{}
	} else if pe.awaySince.IsZero() {
		pe.awaySince = now
	}
	pe.lost = !pe.awaySince.IsZero() && now.Sub(pe.awaySince) >= p.pace.RebuildAfter
	if err == nil && !p.assignment.Load().Rezones(v.assignment.Map) {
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
		p.rebuild(p.assignment.Load().Map, true)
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
	if !r.listed {
		return errNoList
	}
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
	if p.awaitsRounds() {
		for _, member := range r.Members {
			if pe := p.byName[member.Name]; pe != nil && pe.awaySince.IsZero() && !pe.madeRound {
				return fmt.Errorf("waiting for %s to offer the copies that a full or failing node has refused", member.Name)
			}
		}
	}
	p.wasReady = true
	return nil
}

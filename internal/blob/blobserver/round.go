package blobserver

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/placement"
	"github.com/lanternwatch/shardlog/internal/blob/protocol"
	"github.com/lanternwatch/shardlog/internal/blob/stripe"
	"github.com/lanternwatch/shardlog/internal/blob/volume"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const (
	// surveyObjects is how many objects are asked about at once. Few, since what is heard gets old as they are worked on.
	surveyObjects = 128
	// askTimeout is for the calls of a round, which peers answer from memory.
	askTimeout = 10 * time.Second
	// maxRemembered bounds the sets of names that only spare work.
	maxRemembered = 1 << 16
)

// round is one pass over this node's share of the coded objects, under one assignment.
type round struct {
	server *Server
	*assignment
	version logtypes.Position
	began   time.Time
	// repairsOnly is set while the node is not ready, so that moves and coding don't hold that up.
	repairsOnly bool
	// movingSince is when the step under way first supplied a part that was no repair.
	movingSince time.Time
	// movesFor is how long it may go on with those, and overtime how long the steps went on after that.
	movesFor, overtime time.Duration
	// silent marks the nodes that are not called again in this round, and refusing those that are sent no more parts.
	// Those that are unfit refuse them because of their disks, so others stand in.
	silent, refusing, unfit []atomic.Bool
	refusals                atomic.Int64
	// debts is from the rounds before. owed names the objects that this one has found in need of repair, by supplier.
	debts map[placement.Node]debt
	owed  map[placement.Node]map[string]bool

	// short counts the objects that were left short of a fragment, and lacking those of them that this node
	// awaits. unvisited estimates how many are still to come. cramped counts those that wait for room.
	short, lacking, unvisited, cramped atomic.Int64
	sawShort                           atomic.Bool
	// failure says why the round may have missed some. It can be read once the round has ended.
	failure  error
	failOnce sync.Once

	queue  []string
	queued map[string]bool
}

func (s *Server) newRound() *round {
	r := &round{server: s, began: time.Now(), queued: map[string]bool{}, owed: map[placement.Node]map[string]bool{}}
	s.peers.withAssignment(func(current *assignment) { r.assignment, r.version = current, s.standing.version() })
	r.repairsOnly = r.member && !s.coder.filled.Load()
	r.silent, r.refusing = make([]atomic.Bool, len(r.Members)), make([]atomic.Bool, len(r.Members))
	r.unfit = make([]atomic.Bool, len(r.Members))
	r.movesFor = stallRounds * s.pace.CompareEvery
	if last := s.coder.last.Load(); last != nil && last.assignment == r.assignment {
		r.movesFor = max(r.movesFor, last.overtime) // or a large move would spend its time in looking for repairs
		r.debts = last.carryDebts()
	}
	for n, away := range s.peers.away(r.assignment) {
		r.silent[n].Store(away)
	}
	return r
}

// run does repairs first, then moves, and then codes for a while.
func (r *round) run(ctx context.Context) {
	for _, step := range []func(context.Context){r.findGaps, r.findStrays, r.findCold} {
		step(ctx)
		r.flush(ctx)
		if r.hasMovedEnough() {
			r.overtime += time.Since(r.movingSince) - r.movesFor
			r.server.coder.hurry()
		}
		r.movingSince = time.Time{}
	}
}

// hasMovedEnough reports whether the rest of this step's moves are left to the next round, so that no repair waits for them all.
func (r *round) hasMovedEnough() bool {
	return !r.movingSince.IsZero() && time.Since(r.movingSince) > r.movesFor
}

// goesOn reports whether the round is still worth going on with.
func (r *round) goesOn(ctx context.Context) bool {
	if ctx.Err() != nil || r.server.peers.assignment.Load() != r.assignment || r.server.standing.version() != r.version {
		r.fail(errors.New("the members changed while it compared fragments"))
		r.server.coder.hurry()
		return false
	}
	return true
}

func (r *round) fail(err error) { r.failOnce.Do(func() { r.failure = err }) }

func (r *round) isSelf(n placement.Node) bool { return r.member && n == r.self }

// takes reports whether a part can be sent to a node now.
func (r *round) takes(n placement.Node) bool {
	return n != nowhere && !r.silent[n].Load() && !r.refusing[n].Load()
}

// refuse has no more parts sent to a node in this round, and reports whether that is news.
func (r *round) refuse(n placement.Node, unfit bool) bool {
	if unfit {
		r.unfit[n].Store(true)
	}
	news := !r.refusing[n].Swap(true)
	if news {
		r.refusals.Add(1)
	}
	return news
}

// ask calls a peer unless it is silent, and reports whether take accepted its reply.
func (r *round) ask(ctx context.Context, n placement.Node, method string, req []byte, take func([]byte) error) bool {
	if r.silent[n].Load() {
		return false
	}
	reply, err := r.server.call(ctx, askTimeout, r.Members[n].Addr, method, req)
	if err == nil {
		err = take(reply)
	}
	if err != nil {
		r.silent[n].Store(true)
		if !r.Members[n].Draining {
			r.fail(fmt.Errorf("cannot compare fragments with %s: %w", r.Members[n].Name, err))
		}
	}
	return err == nil
}

// askAll calls all peers at once, and returns the replies by node. This node's own is there too, as node -1 if it is no member.
func askAll[T any](ctx context.Context, r *round, method string, req []byte, own func() T, decode func([]byte) (T, error)) map[placement.Node]T {
	var mu sync.Mutex
	var calls sync.WaitGroup
	replies := map[placement.Node]T{r.ownNode(): own()}
	for n := range placement.Node(len(r.Members)) {
		if r.isSelf(n) {
			continue
		}
		calls.Go(func() {
			r.ask(ctx, n, method, req, func(b []byte) error {
				reply, err := decode(b)
				if err == nil {
					mu.Lock()
					defer mu.Unlock()
					replies[n] = reply
				}
				return err
			})
		})
	}
	calls.Wait()
	return replies
}

func (r *round) ownNode() placement.Node {
	if !r.member {
		return -1
	}
	return r.self
}

// suspect has an object converged in this round.
func (r *round) suspect(ctx context.Context, object string) {
	if r.queued[object] {
		return
	}
	if len(r.queued) >= maxRemembered {
		clear(r.queued)
	}
	r.queue, r.queued[object] = append(r.queue, object), true
	if len(r.queue) == surveyObjects {
		r.flush(ctx)
	}
}

func (r *round) flush(ctx context.Context) {
	if len(r.queue) > 0 && r.goesOn(ctx) {
		r.converge(ctx, r.queue)
	}
	r.unvisited.Store(max(r.unvisited.Load()-int64(len(r.queue)), 0))
	r.queue = nil
}

// findGaps finds the objects of which either this node or a peer in the same stripe has no fragment.
func (r *round) findGaps(ctx context.Context) {
	var gaps map[placement.GroupSlot]gap
	for look := range looks {
		latest := r.compareSlots(ctx)
		if look > 0 {
			maps.DeleteFunc(latest, func(at placement.GroupSlot, _ gap) bool { return gaps[at].peers == nil })
		}
		gaps = latest
		if len(gaps) == 0 || look < looks-1 && !beat.Sleep(ctx, betweenLooks) {
			return
		}
	}
	byPeer := make([]placement.Set, len(r.Members))
	for at, gap := range gaps {
		r.unvisited.Add(int64(gap.objects))
		for _, n := range gap.peers {
			byPeer[n].Add(at.Group)
		}
	}
	for n := range byPeer {
		if !byPeer[n].Empty() {
			r.compareFragments(ctx, placement.Node(n), &byPeer[n])
		}
	}
}

// gap is how this node's fragments of one group and scheme differ from the others'.
type gap struct {
	// peers has one node for each other digest.
	peers []placement.Node
	// objects is the least number that differ.
	objects int
}

// compareSlots looks at the stripes in which this node has a seat. Until it is ready
// it looks at all, since it may have had fragments that were out of place.
func (r *round) compareSlots(ctx context.Context) map[placement.GroupSlot]gap {
	type held struct {
		protocol.SlotDigest
		node placement.Node
	}
	slots := askAll(ctx, r, protocol.MethodSlots, nil, r.server.slots, protocol.DecodeSlots)
	strays := map[placement.GroupSlot][]held{} // for each stripe in use, under index 0
	for n, theirs := range slots {
		for at, digest := range theirs {
			first := at
			first.Index = 0
			found := strays[first]
			if !r.seats(n, at) {
				found = append(found, held{digest, n})
			}
			strays[first] = found
		}
	}
	gaps := map[placement.GroupSlot]gap{}
	for first, all := range strays {
		var ours protocol.SlotDigest
		at, nodes := first, r.stripe(first.Group, first.Scheme)
		for i, n := range nodes {
			at.Index = i
			if slots[n] != nil {
				all = append(all, held{slots[n][at], n})
			}
			if r.isSelf(n) {
				ours = slots[n][at]
			}
		}
		regular := len(strays[first]) == 0 && !slices.ContainsFunc(all, func(h held) bool { return h.Digest != all[0].Digest })
		if regular || !r.repairsOnly && !slices.Contains(nodes, r.ownNode()) {
			continue
		}
		seen := []uint64{ours.Digest}
		for _, theirs := range all {
			if !slices.Contains(seen, theirs.Digest) && theirs.node != r.ownNode() {
				excess := ours.Fragments - theirs.Fragments
				seen, gaps[first] = append(seen, theirs.Digest), gap{append(gaps[first].peers, theirs.node), max(gaps[first].objects, excess, -excess, 1)}
			}
		}
	}
	return gaps
}

// compareFragments goes through a peer's fragments and this node's, a page at a time. Its own count only in their places.
func (r *round) compareFragments(ctx context.Context, peer placement.Node, groups *placement.Set) {
	for after, more := "", true; more && r.goesOn(ctx); {
		var page protocol.InventoryReply
		req := protocol.Inventory{Groups: *groups, After: after}
		if !r.ask(ctx, peer, protocol.MethodFragments, req.Encode(), func(b []byte) (err error) {
			page, err = protocol.DecodeInventoryReply(b)
			return err
		}) {
			return
		}
		through := ""
		if page.More {
			through = page.Entries[len(page.Entries)-1].Name
		}
		theirs := map[stripe.Fragment]bool{} // all with index 0
		for _, e := range page.Entries {
			switch f, ok := stripe.Parse(e.Name); {
			case !ok || e.Damaged:
			case r.seats(peer, placement.SlotOf(f)):
				f.Index = 0
				theirs[f] = true
			default:
				r.suspect(ctx, f.Object)
			}
		}
		for f, damaged := range r.ownFragments(ctx, groups, after, through) {
			if damaged || !r.seats(r.self, placement.SlotOf(f)) {
				continue
			}
			f.Index = 0
			if !theirs[f] {
				r.suspect(ctx, f.Object)
			}
			delete(theirs, f)
		}
		for f := range theirs {
			r.suspect(ctx, f.Object)
		}
		after, more = through, page.More
	}
}

// ownFragments yields what volume.Select would, and whether each is damaged.
func (r *round) ownFragments(ctx context.Context, groups *placement.Set, after, through string) iter.Seq2[stripe.Fragment, bool] {
	return func(yield func(stripe.Fragment, bool) bool) {
		for more := true; more && r.goesOn(ctx); {
			page := r.server.volume.SelectOf(volume.Fragments, groups, after, through, protocol.MaxNames)
			for _, e := range page {
				if f, ok := stripe.Parse(e.Name); ok && !yield(f, e.Damaged) {
					return
				}
				after = e.Name
			}
			more = len(page) == protocol.MaxNames
		}
	}
}

// findStrays finds this node's fragments that are damaged or out of place, and its copies of which peers have fragments.
func (r *round) findStrays(ctx context.Context) {
	belongs := func(at placement.GroupSlot) bool { return r.seats(r.ownNode(), at) }
	var groups placement.Set
	for at, tally := range r.server.volume.FragmentTallies() {
		if tally.NeedsRepair() || !belongs(at) {
			groups.Add(at.Group)
		}
	}
	for f, damaged := range r.ownFragments(ctx, &groups, "", "") {
		if damaged || !belongs(placement.SlotOf(f)) {
			r.suspect(ctx, f.Object)
		}
	}
	for _, object := range r.server.coder.takeLeftovers() {
		r.suspect(ctx, object)
	}
}

// findCold finds the objects that are to be coded, or coded more strongly.
// It stops in time for the next round's repairs, and goes on from there in that one.
func (r *round) findCold(ctx context.Context) {
	if r.repairsOnly {
		return
	}
	s, best, roomy := r.server, r.Scheme(), r.server.volume.Headroom() > 0
	var weaker placement.Set
	for at := range s.volume.FragmentTallies() {
		if roomy && r.Scheme(at.Scheme) != at.Scheme {
			weaker.Add(at.Group)
		}
	}
	codes := s.cfg.Coding && s.hasMemoryToCode()
	coldBefore := shard.Era(s.cfg.Now().Add(-s.pace.CodeAfter).Unix())
	until, tallies := time.Now().Add(2*s.pace.CompareEvery), s.volume.Tallies()
	for range placement.Groups {
		g := s.coder.nextGroup
		s.coder.nextGroup = (g + 1) % placement.Groups
		if tallies[g].Copies == 0 && !weaker.Has(g) {
			continue
		}
		// Nothing is begun that could not be finished, or that would have to move when a node returns.
		nodes := r.Stripe(g, best)
		begins := nodes != nil && !slices.ContainsFunc(nodes, func(n placement.Node) bool { return r.silent[n].Load() || r.refusing[n].Load() })
		for _, object := range s.volume.CopiesFrom(g, s.pace.CodeFromBytes) {
			era := shard.EraOfName(object)
			cold := codes && begins && era != 0 && era < coldBefore && len(object)+stripe.SuffixBytes <= blob.MaxNameBytes
			if _, begun := s.fragmentOf(object); cold || begun {
				r.suspect(ctx, object)
			}
		}
		if begins && weaker.Has(g) {
			var group placement.Set
			group.Add(g)
			for f := range r.ownFragments(ctx, &group, "", "") {
				if r.Scheme(f.Scheme) != f.Scheme {
					r.suspect(ctx, f.Object)
				}
			}
		}
		if time.Now().After(until) {
			s.coder.hurry()
			return
		}
	}
}

package blobserver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/blobclient"
	"github.com/lanternwatch/shardlog/internal/blob/placement"
	"github.com/lanternwatch/shardlog/internal/blob/protocol"
	"github.com/lanternwatch/shardlog/internal/blob/stripe"
	"github.com/lanternwatch/shardlog/internal/rpc"
)

// coder is the state of a node's work on coded objects. That goes in rounds:
// round.go finds the objects that are not as they should be, and converge.go puts each right.
type coder struct {
	// inUse is set once this node has had a fragment, or has heard that a peer has.
	inUse atomic.Bool
	// filled is set once a round has found that this node lacks no fragment that could be rebuilt.
	filled atomic.Bool
	// now cuts the pause before the next round short.
	now chan struct{}
	// last is the latest round that has ended, and current the one under way, if any.
	last, current atomic.Pointer[round]

	mu sync.Mutex
	// leftovers names the copies here that peers have replaced by fragments. Any that are left out are offered, and noted, again.
	leftovers []string
	reader    *blobclient.Client
	readsBy   *placement.Map

	// nextGroup is where the search for cold objects goes on. It belongs to the rounds' goroutine.
	nextGroup placement.Group
}

func (c *coder) noteInUse() {
	if !c.inUse.Swap(true) {
		c.hurry()
	}
}

func (c *coder) noteLeftover(object string) {
	c.noteInUse()
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.leftovers) < maxRemembered {
		c.leftovers = append(c.leftovers, object)
	}
}

func (c *coder) takeLeftovers() (objects []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	objects, c.leftovers = c.leftovers, nil
	return objects
}

func (c *coder) hurry() {
	select {
	case c.now <- struct{}{}:
	default:
	}
}

// code runs the rounds. It sleeps for as long as there is nothing to code, and nothing is coded.
func (s *Server) code(ctx context.Context, checked <-chan struct{}) {
	c := &s.coder
	<-checked
	for {
		var due <-chan time.Time
		if r := s.newRound(); r.listed && (c.inUse.Load() || s.cfg.Coding && r.Scheme() != stripe.Scheme{}) {
			started := s.peers.ready() == nil
			c.current.Store(r)
			r.run(ctx)
			c.last.Store(r)
			c.current.Store(nil)
			if started && r.failure == nil && r.lacking.Load() == 0 {
				c.filled.Store(true)
			}
			due = beat.After(s.pace.CompareEvery)
			if r.repairsOnly {
				due = time.After(min(max(retryAfter, time.Since(r.began)), s.pace.CompareEvery))
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-c.now:
		case <-due:
		}
	}
}

// partMemoryBytes is about what a fragment takes in the index, with the garbage collector's share.
const partMemoryBytes = 160

// hasMemoryToCode keeps the index, which coding makes three times as long, within a third of the budget.
func (s *Server) hasMemoryToCode() bool {
	return int64(s.volume.Stats().Copies)*partMemoryBytes < s.cfg.MemoryBytes/3
}

// readWhole reads an object as a client would, from whatever parts there are.
func (s *Server) readWhole(ctx context.Context, m *placement.Map, version logtypes.Position, object string, size uint32) (_ []byte, err error) {
	c := &s.coder
	c.mu.Lock()
	if c.reader == nil {
		cfg := blobclient.Config{RPC: s.cfg.RPC, Members: s.cfg.Members, Replicas: s.cfg.Replicas, HedgeAfter: time.Second}
		c.reader, err = blobclient.New(cfg, s.logger, nil)
	}
	if err == nil && (c.readsBy != m || version > c.reader.ListVersion()) {
		c.reader.SetMembers(m.Members, max(version, c.reader.ListVersion()))
		c.readsBy = m
	}
	c.mu.Unlock()
	if err != nil {
		return nil, err
	}
	return c.reader.Get(ctx, object, 0, int64(size))
}

// stripe returns who should hold each fragment of a group's objects, or nil if the scheme does not fit.
func (r *assignment) stripe(g placement.Group, s stripe.Scheme) []placement.Node {
	return r.ChooseStripe(g, s, r.lost)
}

// seats reports whether a node should hold a slot's fragments.
func (r *assignment) seats(n placement.Node, at placement.GroupSlot) bool {
	nodes := r.stripe(at.Group, at.Scheme)
	return nodes != nil && nodes[at.Index] == n
}

// keeps reports whether a part is in its place on this node. It may yet give way to a stronger scheme.
func (r *assignment) keeps(part string) bool {
	if f, ok := stripe.Parse(part); ok {
		return r.member && r.seats(r.self, placement.SlotOf(f))
	}
	return r.mine.Has(placement.GroupOf(part))
}

// fragmentOf returns one of this node's fragments of an object.
func (s *Server) fragmentOf(object string) (stripe.Fragment, bool) {
	if !s.coder.inUse.Load() {
		return stripe.Fragment{}, false
	}
	parts := s.volume.Parts(object)
	if len(parts) == 0 {
		return stripe.Fragment{}, false
	}
	return stripe.Parse(parts[len(parts)-1].Name)
}

func (s *Server) slots() protocol.Slots {
	slots := protocol.Slots{}
	for at, t := range s.volume.FragmentTallies() {
		slots[at] = protocol.SlotDigest{Digest: t.Digest, Fragments: int(t.Copies - t.Damaged)}
	}
	return slots
}

func (s *Server) handleSlots(context.Context, []byte) (rpc.Reply, error) {
	return replyOf(s.slots().Encode()), nil
}

// holdings answers a survey. Others drop parts on this word, so it is given under one assignment.
func (s *Server) holdings(objects []string) protocol.SurveyReply {
	reply, before := protocol.SurveyReply{Holdings: make([]protocol.Holding, len(objects))}, s.syncState()
	s.peers.withAssignment(func(r *assignment) {
		reply.Version, reply.Accepting = s.standing.version(), r.member && !s.volume.IsRefusing()
		for i, object := range objects {
			h := &reply.Holdings[i]
			for _, e := range s.volume.Parts(object) {
				h.Parts = append(h.Parts, protocol.Part{Entry: protocol.Entry(e), Kept: !e.Damaged && r.keeps(e.Name)})
			}
		}
	})
	for i, object := range objects { // this may read the disk
		reply.Holdings[i].Deleted = len(reply.Holdings[i].Parts) == 0 && s.volume.Deleted(object)
	}
	reply.SyncState = s.syncStateSince(before)
	return reply
}

func (s *Server) handleSurvey(_ context.Context, req []byte) (rpc.Reply, error) {
	objects, err := protocol.DecodeSurvey(req)
	if err != nil {
		return rpc.Reply{}, err
	}
	return replyOf(s.holdings(objects).Encode()), nil
}

func (s *Server) handleStore(ctx context.Context, req []byte) (rpc.Reply, error) {
	puts, err := protocol.DecodePuts(req)
	if err != nil || len(puts) != 1 {
		return rpc.Reply{}, errors.Join(blob.ErrInvalid, err)
	}
	leave, err := s.largePuts.enter(ctx, int64(len(req))) // not among those that a writer waits for
	if err != nil {
		return rpc.Reply{}, err
	}
	defer leave()
	return rpc.Reply{}, s.store(puts[0])
}

func (s *Server) store(part protocol.Put) error {
	done, err := s.standing.admit()
	if err != nil {
		return err
	}
	defer done()
	switch {
	case part.Version < s.standing.version():
		return protocol.ErrOldList
	case !part.Object.Intact(part.Name):
		return fmt.Errorf("%w: on its way to the node", blob.ErrDamaged)
	}
	s.coder.noteInUse()
	return s.volume.Restore(part.Name, part.Object)
}

// countFragments adds coded objects to a status.
func (s *Server) countFragments(status *Status, r *assignment, away []bool) {
	if s.cfg.Coding {
		status.Coding = "none"
		if scheme := r.Scheme(); scheme != (stripe.Scheme{}) && s.hasMemoryToCode() {
			status.Coding = scheme.String()
		}
	}
	if !s.coder.inUse.Load() {
		return
	}
	status.Fragments = map[string]int{}
	short := 0
	for at, t := range s.volume.FragmentTallies() {
		status.Fragments[at.Scheme.String()] += int(t.Copies)
		switch {
		case !r.listed:
		case !r.member || !r.seats(r.self, at):
			status.Misplaced += int(t.Copies)
		case slices.ContainsFunc(r.stripe(at.Group, at.Scheme), func(n placement.Node) bool { return away[n] }):
			short += int(t.Copies)
		default:
			short += int(t.Damaged)
		}
	}
	status.ShortOfCopies += max(short, s.coder.short())
}

// short counts the objects that were last found to lack a fragment. A long round goes by its digests until it ends.
func (c *coder) short() int {
	short := int64(0)
	if r := c.last.Load(); r != nil {
		short = r.short.Load()
	}
	if r := c.current.Load(); r != nil && time.Since(r.began) > longVisit && r.sawShort.Load() {
		short = max(r.short.Load()+r.unvisited.Load(), 1)
	}
	return int(short)
}

// unconverged is peers.unconverged for fragments.
func (c *coder) unconverged(current *assignment) error {
	switch r := c.last.Load(); {
	case !c.inUse.Load():
	case r == nil || r.assignment != current:
		return errors.New("has yet to compare fragments since the members changed")
	case r.failure != nil:
		return r.failure
	case c.short() > 0:
		return fmt.Errorf("%d blobs lack a fragment", c.short())
	}
	return nil
}

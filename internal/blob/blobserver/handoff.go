package blobserver

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/blob/checksum"
	"github.com/lanternwatch/shardlog/internal/blob/placement"
	"github.com/lanternwatch/shardlog/internal/blob/protocol"
	"github.com/lanternwatch/shardlog/internal/blob/volume"
)

const (
	// One offer is about as much as a peer can fetch in a few seconds.
	offerEntries = 2048
	offerBytes   = 256 << 20
	offerTimeout = 10 * time.Minute
)

// handOff passes on strays: copies of groups that this node should not hold,
// because members changed or because it stood in for a node that is back. It
// also asks about damaged copies, which comparisons leave out. A node that has
// been removed does so too: it may have taken puts before it heard.
func (s *Server) handOff(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.handOffNow:
		case <-beat.After(s.pace.CompareEvery):
		}
		began, r, tallies := time.Now(), s.peers.assignment.Load(), s.volume.Tallies()
		if !r.listed {
			continue
		}
		var groups placement.Set
		for g := range placement.Group(placement.Groups) {
			if tallies[g].NeedsRepair() || tallies[g].Copies > 0 && !r.mine.Has(g) {
				groups.Add(g)
			}
		}
		for after := ""; !groups.Empty() && ctx.Err() == nil && s.peers.assignment.Load() == r; {
			entries := s.selectEntries(volume.Copies, &groups, after, "", protocol.MaxNames)
			if len(entries) == 0 {
				break
			}
			after = entries[len(entries)-1].Name
			s.place(ctx, r, slices.DeleteFunc(entries, func(e protocol.Entry) bool {
				return !e.Damaged && r.mine.Has(placement.GroupOf(e.Name))
			}))
		}
		if s.peers.assignment.Load() == r {
			s.handedOffFrom.Store(&began)
		}
	}
}

// place offers copies to all of their other holders, and drops those that a
// full set of holders keeps, or that a majority has with other bytes. It finds
// stand-ins for the holders that refuse them.
//
// A damaged copy is never dropped because the others lack the object. It may have
// been acknowledged on stand-ins, and a read that failed may work again, so this can
// be the last copy. If the object was deleted, the search for orphans removes it.
//
// A stray is dropped only on the word of nodes that mean to keep it, and only
// if this node has not meant to keep it at any time since it began to ask. So
// nodes with different assignments cannot each drop a copy on the other's word.
func (s *Server) place(ctx context.Context, r *assignment, entries []protocol.Entry) {
	votes := s.poll(ctx, r, entries)
	var moved, outvoted []volume.Entry
	for _, e := range entries {
		switch tally := votes[e.Name]; {
		case tally.conflicting >= r.Majority():
			s.logger.Error("dropping a copy that differs from the majority's", "name", e.Name)
			outvoted = append(outvoted, volume.Entry(e))
		case tally.kept >= r.Replicas && !r.mine.Has(placement.GroupOf(e.Name)):
			moved = append(moved, volume.Entry(e))
		case e.Damaged && tally.kept == 0:
			s.mend(ctx, r, e)
		}
	}
	if len(outvoted) > 0 {
		s.volume.Drop(outvoted)
	}
	s.dropMoved(r, moved)
	s.spread(ctx, r, entries, votes)
}

// mend replaces a damaged copy of which no peer has an intact one, if they have every chunk between them. The next hand-off tries again.
func (s *Server) mend(ctx context.Context, r *assignment, e protocol.Entry) {
	if own, _ := s.volume.Stat(e.Name); !own.Damaged || r.Replicas == 1 || s.fetcher.rate.wait(ctx, e.Size) != nil {
		return
	}
	leave, err := s.fetcher.memory.enter(ctx, 2*int64(e.Size))
	if err != nil {
		return
	}
	defer leave()
	ctx, cancel := context.WithTimeout(ctx, s.fetcher.timeoutFor(e.Size))
	defer cancel()
	data, err := s.readWhole(ctx, r.Map, s.standing.version(), e.Name, e.Size)
	if object := checksum.Seal(e.Name, data); err == nil && object.Sum() == e.Sum && s.volume.Restore(e.Name, object) == nil {
		s.metrics.repairedCopies.Inc()
	}
}

// dropMoved drops parts that others keep, unless the assignment by which they were asked has changed.
func (s *Server) dropMoved(r *assignment, moved []volume.Entry) {
	s.peers.withAssignment(func(current *assignment) {
		if current == r && len(moved) > 0 {
			s.peers.lastMoveAt.Store(new(time.Now()))
			s.volume.Drop(moved)
			s.peers.lastMoveAt.Store(new(time.Now()))
			s.metrics.handedOff.Add(float64(len(moved)))
		}
	})
}

// spread has stand-ins take the copies that holders have refused, as a writer would. Otherwise an
// object stays short for as long as those are full, and a stand-in's copy that is lost is never made again.
// It goes object by object: standing in for all that a full node holds would fill the next one.
func (s *Server) spread(ctx context.Context, r *assignment, entries []protocol.Entry, votes map[string]votes) {
	unfit := make([]bool, len(r.Members))
	keepers := map[string][]placement.Node{}
	for _, e := range entries {
		refused := votes[e.Name].refused
		if len(refused) == 0 {
			continue
		}
		for _, n := range refused {
			unfit[n] = true
		}
		// A holder that is silent counts, until it has been away for long enough to be replaced.
		nodes := slices.DeleteFunc(slices.Clone(r.holders[placement.GroupOf(e.Name)]), func(n placement.Node) bool { return slices.Contains(refused, n) })
		if r.member && !r.Members[r.self].Draining && !r.Crowds(r.self, nodes) {
			nodes = append(nodes, r.self)
		}
		keepers[e.Name] = nodes
	}
	skip := func(n placement.Node) bool { return unfit[n] || r.Members[n].Draining }
	// Each turn finds an object another keeper, or finds a node unfit.
	for ctx.Err() == nil {
		offers := map[placement.Node][]protocol.Entry{}
		for _, e := range entries {
			if nodes, short := keepers[e.Name]; short && len(nodes) < r.Replicas {
				if n, ok := r.StandIn(placement.GroupOf(e.Name), nodes, skip); ok {
					offers[n] = append(offers[n], e)
				}
			}
		}
		if len(offers) == 0 {
			return
		}
		s.offerAll(ctx, r, offers, func(n placement.Node, e protocol.Entry, verdict protocol.Verdict) {
			switch verdict {
			case protocol.Kept, protocol.Held:
				keepers[e.Name] = append(keepers[e.Name], n)
			case protocol.Lacking:
				unfit[n] = true
				s.peers.noteMissed(r.Members[n].Name)
			case protocol.Refused:
				unfit[n] = true
			default:
				delete(keepers, e.Name)
			}
		})
	}
}

type votes struct {
	kept, conflicting int
	refused           []placement.Node
}

// poll offers each copy to the other holders of its group, all at once.
func (s *Server) poll(ctx context.Context, r *assignment, entries []protocol.Entry) map[string]votes {
	byHolder, away := map[placement.Node][]protocol.Entry{}, s.peers.away(r)
	for _, e := range entries {
		for _, n := range r.holders[placement.GroupOf(e.Name)] {
			if !away[n] && !(r.member && n == r.self) {
				byHolder[n] = append(byHolder[n], e)
			}
		}
	}
	byName := map[string]votes{}
	s.offerAll(ctx, r, byHolder, func(n placement.Node, e protocol.Entry, verdict protocol.Verdict) {
		tally := byName[e.Name]
		switch verdict {
		case protocol.Kept:
			tally.kept++
		case protocol.Conflicting:
			tally.conflicting++
		case protocol.Refused:
			tally.refused = append(tally.refused, n)
		}
		byName[e.Name] = tally
	})
	return byName
}

// offerAll makes its offers at once, and gives record the verdicts one at a time.
func (s *Server) offerAll(ctx context.Context, r *assignment, byNode map[placement.Node][]protocol.Entry,
	record func(placement.Node, protocol.Entry, protocol.Verdict)) {
	var mu sync.Mutex
	var offers sync.WaitGroup
	for n, offered := range byNode {
		offers.Go(func() {
			verdicts := s.offer(ctx, r, n, offered)
			mu.Lock()
			defer mu.Unlock()
			for i, e := range offered {
				record(n, e, verdicts[i])
			}
		})
	}
	offers.Wait()
}

// offer returns a peer's verdicts, which are Lacking where it gave none. It
// deletes here the objects that the peer knows to be deleted.
func (s *Server) offer(ctx context.Context, r *assignment, to placement.Node, entries []protocol.Entry) []protocol.Verdict {
	verdicts := make([]protocol.Verdict, len(entries))
	addr := s.cfg.Addr
	if r.member {
		addr = r.Members[r.self].Addr
	}
	for from, end := 0, 0; from < len(entries); from = end {
		for size := 0; end < len(entries) && end-from < offerEntries && size < offerBytes; end++ {
			size += int(entries[end].Size)
		}
		req := protocol.Offer{From: addr, Version: s.standing.version(), Entries: entries[from:end]}
		reply, err := s.call(ctx, offerTimeout, r.Members[to].Addr, protocol.MethodOffer, req.Encode())
		if err != nil || len(reply) != end-from {
			break
		}
		var deleted []string
		for i, b := range reply {
			verdicts[from+i] = protocol.Verdict(b)
			switch verdicts[from+i] {
			case protocol.Deleted:
				deleted = append(deleted, entries[from+i].Name)
			case protocol.Replaced:
				s.coder.noteLeftover(entries[from+i].Name)
			}
		}
		if len(deleted) > 0 {
			s.delete(deleted, req.Version)
		}
	}
	return verdicts
}

package blobserver

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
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
// also asks about damaged copies, which comparisons leave out.
func (s *Server) handOff(ctx context.Context) {
	for beat.Sleep(ctx, s.pace.CompareEvery) {
		r := s.peers.assignment.Load()
		away, tallies := s.peers.away(r), s.volume.Tallies()
		var groups placement.Set
		for g := range placement.Group(placement.Groups) {
			waiting := slices.ContainsFunc(r.holders[g], func(n placement.Node) bool { return away[n] })
			if r.member && !waiting && (tallies[g].Damaged > 0 || tallies[g].Copies > 0 && !r.mine.Has(g)) {
				groups.Add(g)
			}
		}
		for after := ""; !groups.Empty() && ctx.Err() == nil && s.peers.assignment.Load() == r; {
			entries := s.selectEntries(&groups, after, "", protocol.MaxNames)
			if len(entries) == 0 {
				break
			}
			after = entries[len(entries)-1].Name
			s.place(ctx, r, slices.DeleteFunc(entries, func(e protocol.Entry) bool {
				return !e.Damaged && r.mine.Has(placement.GroupOf(e.Name))
			}))
		}
	}
}

// place offers copies to all of their other holders, and drops those that a
// full set of holders keeps, or that a majority has with other bytes.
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
		}
	}
	if len(outvoted) > 0 {
		s.volume.Drop(outvoted)
	}
	s.peers.withAssignment(func(current *assignment) {
		if current == r && len(moved) > 0 {
			s.peers.lastMoveAt.Store(new(time.Now()))
			s.volume.Drop(moved)
			s.peers.lastMoveAt.Store(new(time.Now()))
			s.metrics.handedOff.Add(float64(len(moved)))
		}
	})
}

type votes struct{ kept, conflicting int }

// poll offers each copy to the other holders of its group, all at once.
func (s *Server) poll(ctx context.Context, r *assignment, entries []protocol.Entry) map[string]votes {
	byHolder := map[placement.Node][]protocol.Entry{}
	for _, e := range entries {
		for _, n := range r.holders[placement.GroupOf(e.Name)] {
			if n != r.self {
				byHolder[n] = append(byHolder[n], e)
			}
		}
	}
	var mu sync.Mutex
	var offers sync.WaitGroup
	byName := map[string]votes{}
	for n, offered := range byHolder {
		offers.Go(func() {
			verdicts := s.offer(ctx, r, n, offered)
			mu.Lock()
			defer mu.Unlock()
			for i, e := range offered {
				tally := byName[e.Name]
				switch verdicts[i] {
				case protocol.Kept:
					tally.kept++
				case protocol.Conflicting:
					tally.conflicting++
				}
				byName[e.Name] = tally
			}
		})
	}
	offers.Wait()
	return byName
}

// offer returns a peer's verdicts, which are Lacking where it gave none. It
// deletes here the objects that the peer knows to be deleted.
func (s *Server) offer(ctx context.Context, r *assignment, to placement.Node, entries []protocol.Entry) []protocol.Verdict {
	verdicts := make([]protocol.Verdict, len(entries))
	for from, end := 0, 0; from < len(entries); from = end {
		for size := 0; end < len(entries) && end-from < offerEntries && size < offerBytes; end++ {
			size += int(entries[end].Size)
		}
		req := protocol.Offer{From: r.Members[r.self].Addr, Entries: entries[from:end]}
		reply, err := s.call(ctx, offerTimeout, r.Members[to].Addr, protocol.MethodOffer, req.Encode())
		if err != nil || len(reply) != end-from {
			break
		}
		var deleted []string
		for i, b := range reply {
			verdicts[from+i] = protocol.Verdict(b)
			if verdicts[from+i] == protocol.Deleted {
				deleted = append(deleted, entries[from+i].Name)
			}
		}
		if len(deleted) > 0 {
			s.volume.Delete(deleted)
		}
	}
	return verdicts
}

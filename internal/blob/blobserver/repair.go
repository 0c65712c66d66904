package blobserver

import (
	"cmp"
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
	repairTick = 100 * time.Millisecond
	retryAfter = 250 * time.Millisecond
	// Groups differ for a moment whenever a put or a delete is on its way. Only
	// those that differ on every one of several looks are worth listing.
	looks        = 3
	betweenLooks = 50 * time.Millisecond
	// callTimeout ends a call to a peer whose process lives but whose disk hangs.
	callTimeout = 30 * time.Second
	// firstOffersFor is how long a first visit waits for its offers in all. This node is not ready
	// until that visit ends, and what a peer has yet to store is no reason for that. Later visits offer the rest.
	firstOffersFor = 10 * time.Second
)

// repair visits each peer on a goroutine of its own, so that a slow one holds
// up no other. It begins once the disk has had its first check.
func (s *Server) repair(ctx context.Context, checked <-chan struct{}) {
	var visits sync.WaitGroup
	defer visits.Wait()
	<-checked
	for damage := int64(0); ; {
		found := s.volume.DamageFound()
		tallies := sync.OnceValue(s.volume.Tallies)
		hasCopies := func(g placement.Group) bool { return s.coder.inUse.Load() || tallies()[g].Copies > 0 } // any peer may share a stripe
		for _, v := range s.peers.due(time.Now(), found != damage, hasCopies) {
			visits.Go(func() {
				if err := s.reconcile(ctx, v); ctx.Err() == nil {
					s.peers.finish(v, time.Now(), err)
				}
			})
		}
		damage = found
		if s.peers.blank.Load() && s.peers.refilled() && Format(s.cfg.Dir, s.cfg.RPC.Cluster, s.cfg.Name) == nil {
			s.peers.blank.Store(false)
			s.logger.Info("filled from peers", "copies", s.volume.Stats().Copies)
		}
		if !beat.Sleep(ctx, repairTick) {
			return
		}
	}
}

// reconcile fetches what the peer has and we lack, and offers it the reverse.
// It fails only if we may still lack something; the rest is the peer's concern.
func (s *Server) reconcile(ctx context.Context, v visit) error {
	groups := v.assignment.shared[v.node]
	if v.first { // it may hold strays of groups that we don't share
		groups = v.assignment.mine
	}
	var gaps map[placement.Group]int
	for look := range looks {
		var err error
		gaps, err = s.compare(ctx, v, &groups)
		if err != nil {
			return err
		}
		groups = placement.Set{}
		for g := range gaps {
			groups.Add(g)
		}
		if len(gaps) == 0 || look < looks-1 && !beat.Sleep(ctx, betweenLooks) {
			break
		}
	}
	s.peers.update(v, func(pe *peer) { pe.gaps = gaps })
	if groups.Empty() {
		return nil
	}
	e := &exchange{Server: s, visit: v, groups: groups, unconverged: map[placement.Group]int{}}
	if err := e.run(ctx); err != nil {
		return err
	}
	s.peers.update(v, func(pe *peer) { pe.gaps = e.unconverged })
	return e.fetchErr
}

// compare returns the groups that differ, with the least number of objects by
// which each does.
func (s *Server) compare(ctx context.Context, v visit, groups *placement.Set) (map[placement.Group]int, error) {
	tallies := s.volume.Tallies()
	req := protocol.Compare{Groups: *groups, Digest: combinedDigest(tallies, groups)}
	if v.awaitsRound {
		req.Waiter = s.cfg.Name
	}
	asked := time.Now()
	b, err := s.call(ctx, callTimeout, v.member().Addr, protocol.MethodCompare, req.Encode())
	if err != nil {
		return nil, err
	}
	reply, err := protocol.DecodeCompareReply(b)
	if err != nil {
		return nil, err
	}
	if reply.Coding {
		s.coder.noteInUse()
	}
	s.peers.update(v, func(pe *peer) {
		pe.formatted, pe.impaired, pe.refusing = !reply.Blank, reply.Impaired, reply.Refusing
		pe.madeRound = pe.madeRound || v.awaitsRound && reply.RoundAge < asked.Sub(s.peers.listedAt)
	})
	gaps := map[placement.Group]int{}
	for _, theirs := range reply.Groups {
		ours := tallies[theirs.Group]
		if ours.Digest != theirs.Digest && (theirs.Copies > 0 || v.assignment.shared[v.node].Has(theirs.Group)) {
			excess := int(ours.Copies-ours.Damaged) - theirs.Copies
			gaps[theirs.Group] = max(excess, -excess, 1)
		}
	}
	return gaps, nil
}

func combinedDigest(tallies *[placement.Groups]volume.Tally, groups *placement.Set) (digest uint64) {
	for g := range groups.All() {
		digest ^= tallies[g].Digest
	}
	return digest
}

// exchange settles the groups that differ with one peer, a page at a time.
type exchange struct {
	*Server
	visit
	groups      placement.Set
	unconverged map[placement.Group]int
	fetchErr    error
	gaveFor     time.Duration
}

func (e *exchange) run(ctx context.Context) error {
	for after := ""; ; {
		req := protocol.Inventory{Groups: e.groups, After: after}
		b, err := e.call(ctx, callTimeout, e.member().Addr, protocol.MethodInventory, req.Encode())
		if err != nil {
			return err
		}
		page, err := protocol.DecodeInventoryReply(b)
		if err != nil {
			return err
		}
		through := ""
		if page.More {
			through = page.Entries[len(page.Entries)-1].Name
		}
		e.take(ctx, page.Entries)
		e.give(ctx, page.Entries, after, through)
		after = through
		if !page.More || ctx.Err() != nil {
			return ctx.Err()
		}
	}
}

// take fetches those of the peer's copies that we lack.
func (e *exchange) take(ctx context.Context, theirs []protocol.Entry) {
	var wanted []protocol.Entry
	for _, entry := range theirs {
		if own, ok := e.volume.Stat(entry.Name); !entry.Damaged && (!ok || own.Damaged) {
			wanted = append(wanted, entry)
		}
	}
	verdicts, err := e.obtainAll(ctx, e.member().Addr, wanted)
	e.fetchErr = cmp.Or(e.fetchErr, err)
	e.tally(wanted, verdicts)
}

// give offers our copies in (after, through] that are not among the peer's.
func (e *exchange) give(ctx context.Context, theirs []protocol.Entry, after, through string) {
	offering, began := ctx, time.Now()
	if e.first {
		var cancel context.CancelFunc
		offering, cancel = context.WithTimeout(ctx, firstOffersFor-e.gaveFor)
		defer cancel()
	}
	for more := true; more && ctx.Err() == nil; {
		ours := e.selectEntries(volume.Copies, &e.groups, after, through, protocol.MaxNames)
		more = len(ours) == protocol.MaxNames
		if more {
			after = ours[len(ours)-1].Name
		}
		var missing, disputed []protocol.Entry
		for _, own := range ours {
			i, ok := slices.BinarySearchFunc(theirs, own.Name, func(e protocol.Entry, name string) int { return cmp.Compare(e.Name, name) })
			switch {
			case ok && theirs[i].Sum != own.Sum:
				disputed = append(disputed, own)
			case (!ok || theirs[i].Damaged) && e.assignment.shared[e.node].Has(placement.GroupOf(own.Name)):
				missing = append(missing, own)
			}
		}
		verdicts := e.offer(offering, e.assignment, e.node, missing)
		e.tally(missing, verdicts)
		var refused []protocol.Entry
		for i, own := range missing {
			if verdicts[i] == protocol.Refused {
				refused = append(refused, own)
			}
		}
		e.place(offering, e.assignment, slices.Concat(disputed, refused))
	}
	e.gaveFor += time.Since(began)
}

// tally keeps the count of objects short of copies up to date.
func (e *exchange) tally(entries []protocol.Entry, verdicts []protocol.Verdict) {
	e.peers.update(e.visit, func(pe *peer) {
		for i, entry := range entries {
			if g := placement.GroupOf(entry.Name); verdicts[i] == protocol.Lacking || verdicts[i] == protocol.Refused {
				e.unconverged[g]++
			} else if pe.gaps[g] > 0 {
				pe.gaps[g]--
			}
		}
	})
}

func (s *Server) selectEntries(kind volume.Kind, groups *placement.Set, after, through string, limit int) []protocol.Entry {
	selected := s.volume.SelectOf(kind, groups, after, through, limit)
	entries := make([]protocol.Entry, len(selected))
	for i, e := range selected {
		entries[i] = protocol.Entry(e)
	}
	return entries
}

func (s *Server) call(ctx context.Context, timeout time.Duration, addr, method string, req []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	reply, err := s.pool.Call(ctx, addr, method, req)
	return reply, protocol.FromWire(err)
}

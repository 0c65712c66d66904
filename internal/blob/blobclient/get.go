package blobclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/grow"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/placement"
	"github.com/lanternwatch/shardlog/internal/blob/protocol"
	"github.com/lanternwatch/shardlog/internal/topology"
)

const (
	// A read goes to a second node after the client's hedgeDelay, plus the time that its
	// bytes would take at hedgeBytesPerSecond.
	hedgeBytesPerSecond = 50 << 20
	// localHedgeAfter is the least wait for a node on the reader's own host. If that is slow, the host is
	// most likely short of processors, and a read over the network would take more of them.
	localHedgeAfter = 300 * time.Millisecond
	// readTimeout ends a read from nodes whose processes live but whose disks hang.
	readTimeout = 2 * time.Minute
	// moveTries bounds how often a read begins again because fragments have moved under it.
	moveTries = 4
)

// Get implements blob.Store. It asks the object's homes one by one, hedging
// against a slow one, and if none has it, every other node. One that has a fragment instead says so.
func (c *Client) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if err := blob.CheckName(name); err != nil {
		return nil, err
	}
	if _, err := blob.RangeEnd(blob.MaxObjectBytes, offset, length); err != nil {
		return nil, err
	}
	return c.getInPieces(ctx, name, offset, length)
}

func (c *Client) getWhole(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	for range moveTries {
		if data, err := c.get(ctx, name, offset, length); err != errMoved {
			return data, err
		}
	}
	return nil, unavailable("get "+name, []error{errMoved})
}

func (c *Client) get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if layout, ok := c.layouts.get(name); ok {
		return c.getCoded(ctx, name, layout, offset, length)
	}
	reply, err := c.find(ctx, protocol.Get{Name: name, Offset: offset, Length: length})
	if err == nil && reply.Outcome == protocol.SizeOnly {
		length = reply.Size - offset
		reply, err = c.find(ctx, protocol.Get{Name: name, Offset: offset, Length: length})
	}
	if err != nil {
		return nil, err
	}
	if reply.Outcome == protocol.Coded {
		c.layouts.set(name, reply.Layout)
		return c.getCoded(ctx, name, reply.Layout, offset, length)
	}
	if length == blob.ToEnd {
		length = reply.Size - offset
	}
	return reply.Span.Trim(offset, offset+length), nil
}

func (c *Client) hedgeFor(length int64) time.Duration {
	return c.hedgeAfter.get() + time.Duration(max(length, 0))*time.Second/hedgeBytesPerSecond
}

// avoids reports whether a node should be read from only as a last resort.
func (c *Client) avoids(addr string) bool { return c.slowReaders.Avoid(addr) || c.pool.Suspect(addr) }

// search is one lookup of a range of one object.
type search struct {
	view    *view
	request protocol.Get
	answers chan answer
	hedging

	homes      []*node // in the order in which they are asked
	localFirst bool    // whether the first of them is on this host
	asked      map[string]bool
	waiting    map[string]bool
	referred   []string
	ruledOut   []string // the nodes that surely have no copy
	// inconclusive counts the answers that don't rule out a copy on that node.
	inconclusive, damaged int
	errs                  []error
}

type answer struct {
	addr  string
	reply protocol.GetReply
	err   error
}

func (c *Client) find(parent context.Context, request protocol.Get) (protocol.GetReply, error) {
	ctx, cancel := context.WithCancel(parent)
	defer cancel()
	s := &search{
		hedging: c.beginRead(), view: c.view.Load(), request: request, answers: make(chan answer),
		asked: map[string]bool{}, waiting: map[string]bool{},
	}
	s.orderHomes()
	hedge := c.hedgeFor(request.Length)
	if s.localFirst {
		hedge = max(hedge, localHedgeAfter)
	}
	timer := time.NewTimer(hedge)
	defer timer.Stop()
	for s.askNext(ctx); len(s.waiting) > 0; {
		select {
		case <-ctx.Done():
			return protocol.GetReply{}, ctx.Err()
		case <-timer.C:
			if len(s.next()) > 0 && s.mayHedge() {
				s.askNext(ctx)
			} else if s.absent() || time.Since(s.began) > readTimeout {
				return protocol.GetReply{}, s.failure()
			}
			hedge = min(2*hedge, protocol.SearchTimeout/4)
		case a := <-s.answers:
			if s.record(a) {
				if a.addr == s.homes[0].addr {
					c.hedgeAfter.firstAnswered(s.wasSlow())
					c.slowReaders.Quick(a.addr)
				}
				return a.reply, a.err
			}
			s.askNext(ctx)
		}
		timer.Reset(hedge)
	}
	if err := ctx.Err(); err != nil {
		return protocol.GetReply{}, err
	}
	return protocol.GetReply{}, s.failure()
}

// orderHomes spreads objects over their homes, but sends all readers of one
// object to the same node, whose page cache then serves them. A home on the
// reader's own host comes before that, and then those in its zone.
func (s *search) orderHomes() {
	group := placement.GroupOf(s.request.Name)
	homes := s.view.Homes(group)
	var byDistance [topology.Apart + 1][]*node
	var suspects []*node
	for i := range homes {
		home := homes[(i+s.view.FirstAsked(group))%len(homes)]
		n := s.view.nodes[home]
		if s.client.avoids(n.addr) {
			suspects = append(suspects, n)
		} else {
			d := s.view.site.To(s.view.Members[home].Site())
			byDistance[d] = append(byDistance[d], n)
		}
	}
	s.homes, s.localFirst = append(slices.Concat(byDistance[:]...), suspects...), len(byDistance[topology.SameHost]) > 0
}

// next returns one more home to ask or, when those are used up, everyone else.
func (s *search) next() (addrs []string) {
	if len(s.asked) < len(s.homes) {
		return []string{s.homes[len(s.asked)].addr}
	}
	if len(s.waiting) >= s.view.Majority() && len(s.asked) == len(s.homes) {
		return nil // the homes are only slow, and one of them should have it
	}
	for _, n := range s.view.nodes {
		addrs = append(addrs, n.addr)
	}
	return slices.DeleteFunc(append(addrs, s.referred...), func(addr string) bool { return s.asked[addr] })
}

func (s *search) askNext(ctx context.Context) {
	for _, addr := range s.next() {
		s.ask(ctx, addr)
	}
}

func (s *search) ask(ctx context.Context, addr string) {
	if s.asked[addr] {
		return
	}
	s.asked[addr], s.waiting[addr] = true, true
	go func() {
		grow.Stack()
		a := answer{addr: addr}
		var b []byte
		b, a.err = s.client.call(ctx, addr, protocol.MethodGet, s.request.Encode())
		if a.err == nil {
			a.reply, a.err = protocol.DecodeGetReply(b, s.request)
		}
		select {
		case s.answers <- a:
		case <-ctx.Done():
		}
	}()
}

// record reports whether the answer ends the search.
func (s *search) record(a answer) bool {
	delete(s.waiting, a.addr)
	switch {
	case errors.Is(a.err, blob.ErrInvalid):
		return true
	case errors.Is(a.err, blob.ErrDamaged):
		s.damaged++
		fallthrough
	case a.err != nil:
		s.inconclusive++
		s.errs = append(s.errs, a.err)
	case a.reply.Outcome != protocol.Absent:
		for _, n := range s.homes {
			if n.addr == a.addr {
				break
			}
			if s.waiting[n.addr] {
				s.overtook(n.addr)
			}
		}
		return true
	default:
		s.referred = slices.Concat(s.referred, a.reply.Holders)
		if !s.view.trustsAbsence(a.reply.SyncState) {
			s.inconclusive++
			s.errs = append(s.errs, fmt.Errorf("%s lacks it, but is catching up", a.addr))
		} else {
			s.ruledOut = append(s.ruledOut, a.addr)
		}
	}
	return false
}

// absent reports whether the object is proved not to exist: it would have a
// majority of its copies somewhere, and too few nodes are left to hide them.
func (s *search) absent() bool {
	if len(s.asked) < len(s.view.nodes) || s.damaged > 0 || time.Since(s.began) >= protocol.SearchTimeout {
		return false
	}
	strangers := s.inconclusive + len(s.waiting) // those in doubt that are no members, whose zones are unknown
	onMembers := s.view.mostCopiesOn(func(n placement.Node) bool {
		doubted := !slices.Contains(s.ruledOut, s.view.nodes[n].addr)
		if doubted {
			strangers--
		}
		return doubted
	})
	return onMembers+max(strangers, 0) < s.view.Majority()
}

func (s *search) failure() error {
	switch {
	case s.absent():
		return fmt.Errorf("%w: %s", blob.ErrNotFound, s.request.Name)
	case s.damaged > 0 && s.damaged == s.inconclusive && len(s.waiting) == 0:
		return fmt.Errorf("%w: every copy of %s", blob.ErrDamaged, s.request.Name)
	case s.damaged > 1:
		return severalDamaged{unavailable("get "+s.request.Name, s.errs)}
	}
	return unavailable("get "+s.request.Name, s.errs)
}

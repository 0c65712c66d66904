package blobserver

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/placement"
	"github.com/lanternwatch/shardlog/internal/blob/protocol"
	"github.com/lanternwatch/shardlog/internal/blob/volume"
	"github.com/lanternwatch/shardlog/internal/rpc"
	"github.com/lanternwatch/shardlog/internal/shard"
)

func (s *Server) newRPCServer() *rpc.Server {
	server := rpc.NewServer(s.cfg.RPC, s.logger)
	for method, handle := range map[string]rpc.BorrowingHandler{
		protocol.MethodPut:       s.handlePut,
		protocol.MethodGet:       s.handleGet,
		protocol.MethodGetAll:    s.handleGetAll,
		protocol.MethodList:      s.handleList,
		protocol.MethodDelete:    s.handleDelete,
		protocol.MethodClaims:    s.handleClaims,
		protocol.MethodErase:     s.handleErase,
		protocol.MethodRetract:   s.handleRetract,
		protocol.MethodMembers:   s.handleMembers,
		protocol.MethodCompare:   s.handleCompare,
		protocol.MethodInventory: s.inventoryOf(volume.Copies),
		protocol.MethodFragments: s.inventoryOf(volume.Fragments),
		protocol.MethodSlots:     s.handleSlots,
		protocol.MethodSurvey:    s.handleSurvey,
		protocol.MethodRoom:      s.handleRoom,
		protocol.MethodRefused:   s.handleRefused,
		protocol.MethodStore:     s.handleStore,
		protocol.MethodOffer:     s.handleOffer,
	} {
		succeeded, failed := s.metrics.calls.WithLabelValues(method, "ok"), s.metrics.calls.WithLabelValues(method, "error")
		server.HandleBorrowing(method, func(ctx context.Context, req []byte) (rpc.Reply, error) {
			reply, err := handle(ctx, req)
			if err != nil {
				failed.Inc()
				return reply, protocol.ToWire(err)
			}
			succeeded.Inc()
			return reply, nil
		})
	}
	return server
}

func replyOf(b []byte) rpc.Reply { return rpc.Reply{Parts: [][]byte{b}} }

func (s *Server) handlePut(ctx context.Context, req []byte) (rpc.Reply, error) {
	puts, err := protocol.DecodePuts(req)
	if err != nil {
		return rpc.Reply{}, err
	}
	// On a slow disk puts wait here, where a client that gives up frees them.
	gate := s.smallPuts
	if len(req) > 4<<20 {
		gate = s.largePuts
	}
	leave, err := gate.enter(ctx, int64(len(req)))
	if err != nil {
		return rpc.Reply{}, err
	}
	defer leave()
	done, refusal := s.standing.admit()
	if refusal == nil {
		defer done()
	}
	version := s.standing.version()
	objects := make([]volume.Object, len(puts))
	var oldest shard.Era
	for i, p := range puts {
		objects[i] = (volume.Object{Name: p.Name, Span: p.Object, Spare: s.isSpare(p.Name)})
		switch {
		case p.Version < version:
			// This guards against a node that was removed while it was silent, and so takes the put.
			objects[i].Err = protocol.ErrOldList
		case refusal != nil:
			objects[i].Err = refusal
		case !p.Object.Intact(p.Name):
			objects[i].Err = fmt.Errorf("%w: on its way to the node", blob.ErrDamaged)
		default:
			oldest = blob.EarlierEra(oldest, shard.EraOfName(p.Name))
		}
	}
	_ = s.arrivals.expect(ctx, oldest) // the next put tries again, and a disk that is full or failing refuses these too
	s.volume.PutAll(objects)
	results := make(protocol.Results, len(puts))
	for i, o := range objects {
		results[i] = o.Err
		if o.Err == nil {
			s.metrics.storedCopies.Inc()
			s.arrivals.Note(o.Name)
			if o.Uncached && !o.Spare {
				s.recent.keep(o, time.Now())
			}
		} else if o.Err != protocol.ErrOldList { // which is routine, and is sent again
			s.metrics.refusedCopies.Inc()
		}
	}
	return replyOf(results.Encode()), nil
}

// smallReadBytes is the size up to which reads are bounded only by their number.
const smallReadBytes = 64 << 10

func (s *Server) handleGet(ctx context.Context, req []byte) (rpc.Reply, error) {
	m, err := protocol.DecodeGet(req)
	if err != nil {
		return rpc.Reply{}, err
	}
	length := m.Length
	if m.Length == blob.ToEnd && m.Offset >= 0 {
		e, _ := s.volume.Stat(m.Name)
		length = int64(e.Size) - m.Offset
		if length > protocol.MaxUnsizedBytes {
			return rpc.Reply{Parts: protocol.GetReply{Outcome: protocol.SizeOnly, Size: int64(e.Size)}.Encode()}, nil
		}
	}
	// A read holds its memory until the reply is sent. Small ones never wait behind larger ones.
	leave := func() {}
	switch {
	case length > protocol.MaxUnsizedBytes:
		leave, err = s.largeReads.enter(ctx, length)
	case length > smallReadBytes:
		leave, err = s.mediumReads.enter(ctx, length)
	}
	if err != nil {
		return rpc.Reply{}, err
	}
	before := s.syncState()
	r, err := s.read(m.Name, m.Offset, m.Length)
	if errors.Is(err, volume.ErrDiskFailed) {
		// Disks fail together, as when the power goes. The reader must try again, not give the object up.
		err = volume.ErrDiskFailed
	}
	if err != nil {
		leave()
	}
	if errors.Is(err, blob.ErrNotFound) {
		if f, ok := s.fragmentOf(m.Name); ok {
			return rpc.Reply{Parts: protocol.GetReply{Outcome: protocol.Coded, Layout: f.Layout}.Encode()}, nil
		}
		assignment := s.peers.assignment.Load()
		absent := protocol.GetReply{Outcome: protocol.Absent, SyncState: s.syncStateSince(before)}
		for _, n := range assignment.holders[placement.GroupOf(m.Name)] {
			absent.Holders = append(absent.Holders, assignment.Members[n].Addr)
		}
		return rpc.Reply{Parts: absent.Encode()}, nil
	}
	if err != nil {
		return rpc.Reply{}, err
	}
	found := protocol.GetReply{Outcome: protocol.Found, Size: r.size, Span: r.Span}
	return rpc.Reply{Parts: found.Encode(), Sent: func() { r.release(); leave() }}, nil
}

func (s *Server) handleGetAll(ctx context.Context, req []byte) (rpc.Reply, error) {
	m, bytes, err := protocol.DecodeGetAll(req)
	if err != nil {
		return rpc.Reply{}, err
	}
	leave, err := s.largeReads.enter(ctx, bytes) // not among those that a query waits for
	if err != nil {
		return rpc.Reply{}, err
	}
	reply, readings := make(protocol.GetAllReply, len(m)), make([]reading, 0, len(m))
	for i := 0; i < len(m) && ctx.Err() == nil; i++ {
		if r, err := s.readBy(s.volume.ReadOnce, m[i].Name, 0, int64(m[i].Size)); err == nil {
			readings = append(readings, r)
			s.recent.noteMerging(m[i].Name, time.Now()) // Only compactors make this call.
			if r.size == int64(m[i].Size) {
				reply[i] = r.Span
			}
		}
	}
	return rpc.Reply{Parts: reply.Encode(), Sent: func() {
		for _, r := range readings {
			r.release()
		}
		leave()
	}}, nil
}

// syncState is out of sync while there is a file that could not be read, since any object may be in it.
func (s *Server) syncState() protocol.SyncState {
	state := s.peers.syncState()
	state.InSync = state.InSync && !s.volume.HasUnreadable()
	return state
}

// syncStateSince is in sync only if the node was so before and after it looked: a
// refill may end, or a hand-off begin, in between.
func (s *Server) syncStateSince(before protocol.SyncState) protocol.SyncState {
	after := s.syncState()
	after.InSync = after.InSync && before.InSync
	return after
}

func (s *Server) handleList(_ context.Context, req []byte) (rpc.Reply, error) {
	m, err := protocol.DecodeList(req)
	if err != nil {
		return rpc.Reply{}, err
	}
	before := s.syncState()
	entries := s.volume.List(m.Prefix, m.After, m.Limit+1)
	reply := protocol.ListReply{SyncState: s.syncStateSince(before), More: len(entries) > m.Limit, OldestArrival: s.arrivals.Oldest()}
	for _, e := range entries[:min(len(entries), m.Limit)] {
		reply.Names = append(reply.Names, e.Name)
	}
	return replyOf(reply.Encode()), nil
}

func (s *Server) handleDelete(_ context.Context, req []byte) (rpc.Reply, error) {
	m, err := protocol.DecodeDelete(req)
	if err != nil {
		return rpc.Reply{}, err
	}
	s.delete(m.Names, m.Version)
	if m.Version < s.standing.version() {
		return rpc.Reply{}, protocol.ErrOldList
	}
	if s.coder.inUse.Load() {
		return replyOf([]byte{1}), nil
	}
	return rpc.Reply{}, nil
}

func (s *Server) handleErase(ctx context.Context, prefix []byte) (rpc.Reply, error) {
	// Calls wait here, where one that is given up leaves, and not behind a slow disk.
	select {
	case s.erasing <- struct{}{}:
		defer func() { <-s.erasing }()
		return rpc.Reply{}, s.volume.Erase(string(prefix))
	case <-ctx.Done():
		return rpc.Reply{}, ctx.Err()
	}
}

func (s *Server) handleMembers(context.Context, []byte) (rpc.Reply, error) {
	list, err := s.standing.members()
	return replyOf(list.Encode()), err
}

func (s *Server) handleRetract(_ context.Context, req []byte) (rpc.Reply, error) {
	m, err := protocol.DecodeRetract(req)
	if err == nil {
		s.volume.Drop([]volume.Entry{{Name: m.Name, Sum: m.Sum}})
	}
	return rpc.Reply{}, err
}

func (s *Server) handleCompare(_ context.Context, req []byte) (rpc.Reply, error) {
	m, err := protocol.DecodeCompare(req)
	if err != nil {
		return rpc.Reply{}, err
	}
	stats := s.volume.Stats()
	reply := protocol.CompareReply{Blank: s.peers.blank.Load(), Impaired: stats.Damaged+stats.Unreadable > 0}
	reply.Refusing, reply.Coding = stats.WriteFailed, s.coder.inUse.Load()
	if m.Waiter != "" {
		reply.RoundAge = s.peers.roundAge(m.Waiter, *s.handedOffFrom.Load())
		s.hurry()
	}
	if tallies := s.volume.Tallies(); combinedDigest(tallies, &m.Groups) != m.Digest {
		for g := range m.Groups.All() {
			t := tallies[g]
			reply.Groups = append(reply.Groups, protocol.GroupDigest{Group: g, Digest: t.Digest, Copies: int(t.Copies - t.Damaged)})
		}
	}
	return replyOf(reply.Encode()), nil
}

func (s *Server) inventoryOf(kind volume.Kind) rpc.BorrowingHandler {
	return func(_ context.Context, req []byte) (rpc.Reply, error) {
		m, err := protocol.DecodeInventory(req)
		if err != nil {
			return rpc.Reply{}, err
		}
		entries := s.selectEntries(kind, &m.Groups, m.After, "", protocol.MaxNames)
		return replyOf(protocol.InventoryReply{Entries: entries, More: len(entries) == protocol.MaxNames}.Encode()), nil
	}
}

func (s *Server) handleOffer(ctx context.Context, req []byte) (rpc.Reply, error) {
	m, err := protocol.DecodeOffer(req)
	if err != nil {
		return rpc.Reply{}, err
	}
	behind := s.standing.version() < m.Version
	verdicts, err := s.obtainAll(ctx, m.From, m.Entries) // any other failure shows as Lacking
	refusing := errors.Is(err, errCannotStore)
	reply := make([]byte, len(verdicts))
	// The caller may drop its copy on our word, so give it under the lock that
	// orders our own drops with changes to the assignment.
	s.peers.withAssignment(func(r *assignment) {
		// By an old list, the caller may be counting on a node that has been removed, too.
		current := m.Version >= s.standing.version()
		for i, e := range m.Entries {
			own, ok := s.volume.Stat(e.Name)
			switch {
			case verdicts[i] == protocol.Held && current && ok && own.Sum == e.Sum && !own.Damaged && r.mine.Has(placement.GroupOf(e.Name)):
				verdicts[i] = protocol.Kept
			case verdicts[i] == protocol.Deleted && behind: // see deletes.go
				verdicts[i] = protocol.Lacking
			case verdicts[i] == protocol.Lacking && refusing && !e.Damaged:
				verdicts[i] = protocol.Refused
			}
			reply[i] = byte(verdicts[i])
		}
	})
	return replyOf(reply), nil
}

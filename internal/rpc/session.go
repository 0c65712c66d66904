package rpc

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/grow"
)

// session is the server's end of a multiplexed connection.
type session struct {
	server   *Server
	in       frameReader
	out      *sender
	arriving map[uint64]*request // used by the reader alone
	handlers sync.WaitGroup
	stall    stallWatch

	mu      sync.Mutex
	running map[uint64]context.CancelFunc
}

type request struct {
	incoming
	header header
	method method
	buffer *Buffer // nil if the handler owns the data
	spare  bool    // whether it counts among Server.spareBytes
}

func (s *Server) serveCalls(_ context.Context, c *Conn) {
	ses := &session{
		server: s, in: c.in, out: newSender(c.nc, s.cfg.StallAfter),
		arriving: map[uint64]*request{}, running: map[uint64]context.CancelFunc{},
	}
	ses.stall.period, ses.stall.end = s.cfg.StallAfter/stallTicks, ses.out.close
	ses.handlers.Go(ses.out.run)
	var err error
	for err == nil {
		err = ses.readFrame()
		if len(ses.arriving) == 0 {
			ses.stall.rest()
		}
	}
	ses.stall.rest()
	if errors.Is(err, ErrBadFrame) {
		s.complain("closed a connection", c.RemoteAddr(), err)
	}
	ses.out.close()
	for _, r := range ses.arriving {
		ses.release(r)
	}
	ses.mu.Lock()
	for _, cancel := range ses.running {
		cancel()
	}
	ses.mu.Unlock()
	ses.handlers.Wait()
}

func (s *session) readFrame() error {
	h, err := s.in.header(MaxMessageBytes)
	if err != nil {
		return err
	}
	switch h.kind {
	case kindCall:
		if s.arriving[h.id] != nil {
			return fmt.Errorf("%w: call %d begun twice", ErrBadFrame, h.id)
		}
		r, err := s.accept(h)
		if err != nil {
			s.fail(h.id, err)
			return s.in.skip(h)
		}
		return s.readRequest(r, h)
	case kindMore:
		if r := s.arriving[h.id]; r != nil {
			return s.readRequest(r, h)
		}
	case kindCancel:
		s.cancel(h.id)
	case kindPing:
		s.out.send(header{kind: kindPong}, nil, nil)
	default:
		return fmt.Errorf("%w: kind %d", ErrBadFrame, h.kind)
	}
	return s.in.skip(h)
}

// accept sets memory aside for a request, or says why not.
func (s *session) accept(h header) (*request, error) {
	m, ok := s.server.method(h.method)
	if !ok {
		return nil, Errorf(CodeNoMethod, "no such method")
	}
	s.mu.Lock()
	calls := len(s.running) + len(s.arriving)
	s.mu.Unlock()
	if calls >= maxCalls || int64(s.out.queuedBytes()) > min(maxBacklogBytes, s.server.cfg.HeldBytes) {
		return nil, Errorf(CodeBusy, "too many calls on this connection")
	}
	// Tiny requests are bounded by their count, so reads go on while writes are refused.
	r, limit, size := &request{header: h, method: m}, s.server.cfg.HeldBytes, int64(h.total)
	if held := s.server.heldBytes.Add(size); held > limit && held-size > limit/2 && size > copyBytes {
		r.spare = true
		if s.server.spareBytes.Add(size) > limit/8 {
			s.release(r)
			return nil, Errorf(CodeBusy, "too many request bytes in flight")
		}
	}
	if m.borrows {
		r.buffer = NewBuffer(int(h.total))
		r.data = r.buffer.Bytes
	} else {
		r.data = make([]byte, h.total)
	}
	return r, nil
}

func (s *session) release(r *request) {
	s.server.heldBytes.Add(-int64(r.header.total))
	if r.spare {
		s.server.spareBytes.Add(-int64(r.header.total))
	}
	if r.buffer != nil {
		r.buffer.Release()
	}
}

func (s *session) readRequest(r *request, h header) error {
	if r.header.total > smallBytes {
		s.stall.progress()
	}
	whole, err := r.read(s.in, h)
	if !whole {
		s.arriving[h.id] = r
		return err
	}
	delete(s.arriving, h.id)
	// The session cancels its calls itself, which spares them a shared parent's lock.
	var ctx context.Context
	var cancel context.CancelFunc
	if r.header.timeoutMS > 0 {
		ctx, cancel = context.WithTimeout(context.Background(), time.Duration(r.header.timeoutMS)*time.Millisecond)
	} else {
		ctx, cancel = context.WithCancel(context.Background())
	}
	s.mu.Lock()
	s.running[h.id] = cancel
	s.mu.Unlock()
	s.handlers.Go(func() {
		defer cancel()
		grow.Stack()
		s.answer(ctx, r)
	})
	return nil
}

func (s *session) answer(ctx context.Context, r *request) {
	id := r.header.id
	reply, err := r.method.handle(ctx, r.data)
	s.release(r)
	s.mu.Lock()
	delete(s.running, id)
	s.mu.Unlock()
	if err == nil && sizeOf(reply.Parts) > MaxMessageBytes {
		err = fmt.Errorf("reply of %s: %w", r.method.name, ErrTooLarge)
	}
	if err == nil && ctx.Err() != context.Canceled {
		s.out.send(header{kind: kindReply, id: id}, reply.Parts, reply.Sent)
		return
	}
	if reply.Sent != nil {
		reply.Sent()
	}
	if ctx.Err() != context.Canceled {
		s.fail(id, err)
	}
}

func (s *session) fail(id uint64, err error) {
	code := CodeOf(err)
	if code == 0 {
		code = CodeInternal
		if errors.Is(err, context.DeadlineExceeded) {
			code = CodeDeadline
		}
	}
	s.out.send(header{kind: kindReply, id: id, code: code}, [][]byte{[]byte(err.Error())}, nil)
}

func (s *session) cancel(id uint64) {
	if r := s.arriving[id]; r != nil {
		delete(s.arriving, id)
		s.release(r)
	}
	s.mu.Lock()
	cancel := s.running[id]
	s.mu.Unlock()
	if cancel != nil {
		cancel()
	}
	s.out.abandon(id)
}

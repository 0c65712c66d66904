package rpc

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
)

const (
	// The watchdog ticks ticksToDeath times in Config.DeadAfter.
	ticksToDeath     = 16
	ticksToSuspicion = 3
	// redialAfter is how long a failed dial answers for the next ones.
	redialAfter = 50 * time.Millisecond
	// probeGrace is how long calls wait on a dial to a peer that was down.
	probeGrace = 100 * time.Millisecond
	// suspectFor is how long a failed dial keeps a peer suspect. Callers that
	// shun suspects would otherwise never learn that it is back.
	suspectFor = time.Second
)

var (
	errIdle   = errors.New("closed as idle")
	errSilent = errors.New("no answer to pings")
)

// Pool makes calls, over one connection per address that is dialled on first
// use. Once a peer is known to be down, calls to it fail at once until it is
// back. It is safe for concurrent use, and one is enough for a process.
type Pool struct {
	cfg    Config
	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	mu    sync.RWMutex
	peers map[string]*peer
}

// peer is guarded by Pool.mu.
type peer struct {
	link     *link
	dialing  chan struct{} // closed when the dial under way ends
	dialedAt time.Time
	down     error // why the peer was last given up, until a dial succeeds
	downAt   time.Time
}

// NewPool returns a pool that must be closed.
func NewPool(cfg Config) *Pool {
	p := &Pool{cfg: cfg.withDefaults(), peers: map[string]*peer{}}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	p.tasks.Go(p.watch)
	return p
}

// Call sends the parts of req, joined, and returns a reply that the caller
// owns. The error is an *Error from the peer, the context's, or one that
// matches ErrUnreachable. Calls are never retried, and may overtake each other.
//
// Parts are not copied. After an error they may still be read for a while, so
// reuse their memory only after a call that succeeded.
func (p *Pool) Call(ctx context.Context, addr, method string, req ...[]byte) ([]byte, error) {
	if sizeOf(req) > MaxMessageBytes {
		return nil, fmt.Errorf("%w: %w", ErrNotSent, ErrTooLarge)
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	l, err := p.connect(ctx, addr)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNotSent, err)
	}
	return l.call(ctx, method, req)
}

// Suspect reports whether the peer has lately been down or silent, so that a
// caller with a choice can try others first. It sends nothing.
func (p *Pool) Suspect(addr string) bool {
	p.mu.RLock()
	defer p.mu.RUnlock()
	switch pe := p.peers[addr]; {
	case pe == nil:
		return false
	case pe.dialing != nil:
		return pe.down != nil || time.Since(pe.dialedAt) > suspectFor
	case pe.down != nil:
		return time.Since(pe.downAt) < suspectFor
	default:
		return pe.link != nil && pe.link.silentTicks.Load() >= ticksToSuspicion
	}
}

func (p *Pool) connect(ctx context.Context, addr string) (*link, error) {
	p.mu.RLock()
	var l *link
	if pe := p.peers[addr]; pe != nil {
		l = pe.link
	}
	p.mu.RUnlock()
	if l != nil && l.closed() == nil {
		return l, nil
	}

	pe, now, err := p.startDial(addr)
	if err != nil {
		return nil, err
	}
	if now.dialing != nil {
		var grace <-chan time.Time
		if now.down != nil {
			grace = time.After(probeGrace - time.Since(now.dialedAt))
		}
		select {
		case <-now.dialing:
		case <-grace:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	p.mu.RLock()
	defer p.mu.RUnlock()
	if pe.down != nil {
		return nil, pe.down
	}
	return pe.link, nil
}

// startDial dials if that is due, and returns the peer with a copy of its state.
func (p *Pool) startDial(addr string) (*peer, peer, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.ctx.Err() != nil {
		return nil, peer{}, unreachable(addr, ErrClosed)
	}
	pe := p.peers[addr]
	if pe == nil {
		pe = &peer{}
		p.peers[addr] = pe
	}
	connected := pe.link != nil && pe.link.closed() == nil
	if !connected && pe.dialing == nil && (pe.down == nil || time.Since(pe.downAt) >= redialAfter) {
		pe.dialing, pe.dialedAt = make(chan struct{}), time.Now()
		p.tasks.Go(func() { p.dial(addr, pe) })
	}
	return pe, *pe, nil
}

func (p *Pool) dial(addr string, pe *peer) {
	c, err := Dial(p.ctx, p.cfg, addr, callService)
	p.mu.Lock()
	defer p.mu.Unlock()
	if err == nil && p.ctx.Err() != nil {
		c.Close()
		err = unreachable(addr, ErrClosed)
	}
	pe.down, pe.downAt = err, time.Now()
	if err == nil {
		pe.link = newLink(addr, c)
		p.tasks.Go(pe.link.read)
		p.tasks.Go(pe.link.out.run)
	}
	close(pe.dialing)
	pe.dialing = nil
}

func (p *Pool) watch() {
	period := p.cfg.DeadAfter / ticksToDeath
	for {
		select {
		case <-p.ctx.Done():
			return
		case <-beat.After(p.cfg.Stretch(period)):
		}
		p.mu.Lock()
		for addr, pe := range p.peers {
			if pe.link != nil && pe.link.tick(int(p.cfg.IdleAfter/period)) {
				pe.down, pe.downAt = pe.link.closed(), time.Now()
			}
			unused := pe.dialing == nil && (pe.link == nil || pe.link.closed() != nil)
			if unused && time.Since(pe.downAt) > p.cfg.IdleAfter {
				delete(p.peers, addr)
			}
		}
		p.mu.Unlock()
	}
}

// Close fails the calls in flight and waits for the pool's goroutines.
func (p *Pool) Close() {
	p.mu.Lock()
	p.cancel()
	for addr, pe := range p.peers {
		if pe.link != nil {
			pe.link.close(unreachable(addr, ErrClosed))
		}
	}
	p.mu.Unlock()
	p.tasks.Wait()
}

package blobclient

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/blob/protocol"
)

const (
	// Waking a node and its disk costs several times what storing a small object
	// does. So after copies leave, the next ones wait waitPerPut for each other
	// put under way, up to maxWait. A lone caller never waits.
	waitPerPut = 2 * time.Millisecond
	maxWait    = 10 * time.Millisecond
	// A parcel that reaches either of these leaves at once.
	parcelBytes  = 1 << 20
	parcelCopies = 256
	// parcelTimeout ends a call to a node whose process lives but whose disk hangs.
	parcelTimeout = 2 * time.Minute
)

// outbox gathers the copies of concurrent puts into one call per node.
type outbox struct {
	client *Client
	puts   atomic.Int64 // under way, and not told when to leave

	mu      sync.Mutex
	forming map[*node]*parcel
	// Parcels do not leave before nextAt. They do at armedFor, unless that is zero.
	nextAt, armedFor time.Time
	timer            *time.Timer
}

// parcel is one call to one node.
type parcel struct {
	ctx      context.Context
	cancel   context.CancelFunc
	attempts []*attempt
	bytes    int64
	// wanted counts the attempts not given up, and one more until the parcel leaves.
	wanted atomic.Int32
}

func newParcel() *parcel {
	p := &parcel{}
	p.ctx, p.cancel = context.WithTimeout(context.Background(), parcelTimeout)
	p.wanted.Store(1)
	return p
}

func (p *parcel) add(a *attempt) {
	a.parcel, p.attempts = p, append(p.attempts, a)
	p.bytes += int64(len(a.put.request.Object.Data))
	p.wanted.Add(1)
}

// release cancels the call, and so frees its memory, once no one wants it.
func (p *parcel) release() {
	if p.wanted.Add(-1) == 0 {
		p.cancel()
	}
}

func (o *outbox) add(attempts []*attempt, leaveBy time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.forming == nil {
		o.forming = map[*node]*parcel{}
	}
	for _, a := range attempts {
		to := a.put.view.nodes[a.node]
		p, alone := o.forming[to], len(a.put.request.Object.Data) >= parcelBytes
		if p == nil || alone {
			p = newParcel()
		}
		switch p.add(a); {
		case alone:
			go o.deliver(to, p)
		case p.bytes >= parcelBytes || len(p.attempts) >= parcelCopies:
			delete(o.forming, to)
			go o.deliver(to, p)
		default:
			o.forming[to] = p
		}
	}
	if leaveBy.Before(o.nextAt) {
		leaveBy = o.nextAt
	}
	switch wait := time.Until(leaveBy); {
	case len(o.forming) == 0, !o.armedFor.IsZero() && !leaveBy.Before(o.armedFor):
	case wait <= 0:
		o.flush()
	case o.timer == nil:
		o.armedFor, o.timer = leaveBy, time.AfterFunc(wait, func() {
			o.mu.Lock()
			defer o.mu.Unlock()
			o.flush()
		})
	default:
		o.armedFor = leaveBy
		o.timer.Reset(wait)
	}
}

// flush runs under mu.
func (o *outbox) flush() {
	for to, p := range o.forming {
		go o.deliver(to, p)
	}
	clear(o.forming)
	if o.timer != nil {
		o.timer.Stop()
	}
	o.armedFor, o.nextAt = time.Time{}, time.Now().Add(min(time.Duration(o.puts.Load()-1)*waitPerPut, maxWait))
}

func (o *outbox) deliver(to *node, p *parcel) {
	defer p.cancel()
	p.release()
	puts := make(protocol.Puts, len(p.attempts))
	for i, a := range p.attempts {
		puts[i] = a.put.request
	}
	var results protocol.Results
	reply, err := o.client.call(p.ctx, to.addr, protocol.MethodPut, puts.Encode()...)
	if err == nil {
		results, err = protocol.DecodeResults(reply, len(puts))
	}
	for i, a := range p.attempts {
		if err != nil {
			a.answer(err)
		} else {
			a.answer(results[i])
		}
	}
}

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
	// A batch that reaches either of these leaves at once.
	batchBytes  = 7 << 19
	batchCopies = 256
	// aloneBytes is the size from which a node gives an object a file, and so an fsync, of its own.
	aloneBytes = 1 << 20
	// A call is slow after slowPut, plus the time that its bytes would take at slowPutBytesPerSecond,
	// but not before slowFactor times the median call. On full hosts all calls are late, and
	// blocks that were steered away from their readers' hosts would only add to the traffic.
	slowPut               = 200 * time.Millisecond
	slowPutBytesPerSecond = 20 << 20
	slowFactor            = 4
	slowPutsToEject       = 3
	// batchTimeout ends a call to a node whose process lives but whose disk hangs.
	batchTimeout = 2 * time.Minute
)

// batcher gathers the copies of concurrent puts into one call per node.
type batcher struct {
	client *Client
	puts   atomic.Int64  // under way, and not told when to leave
	usual  runningMedian // of the calls

	mu      sync.Mutex
	forming map[*node]*batch
	// Batches do not leave before nextAt. They do at armedFor, unless that is zero.
	nextAt, armedFor time.Time
	timer            *time.Timer
}

// batch is one call to one node.
type batch struct {
	ctx      context.Context
	cancel   context.CancelFunc
	attempts []*attempt
	bytes    int64
	// wanted counts the attempts not given up, and one more until the batch leaves.
	wanted atomic.Int32
}

func newBatch() *batch {
	p := &batch{}
	p.ctx, p.cancel = context.WithTimeout(context.Background(), batchTimeout)
	p.wanted.Store(1)
	return p
}

func (p *batch) add(a *attempt) {
	a.batch, p.attempts = p, append(p.attempts, a)
	p.bytes += int64(len(a.put.request.Object.Data))
	p.wanted.Add(1)
}

// release cancels the call, and so frees its memory, once no one wants it.
func (p *batch) release() {
	if p.wanted.Add(-1) == 0 {
		p.cancel()
	}
}

func (b *batcher) add(attempts []*attempt, leaveBy time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.forming == nil {
		b.forming = map[*node]*batch{}
	}
	for _, a := range attempts {
		to := a.put.view.nodes[a.node]
		p, alone := b.forming[to], len(a.put.request.Object.Data) >= aloneBytes
		if p == nil || alone {
			p = newBatch()
		}
		p.add(a)
		switch {
		case alone:
			go b.deliver(to, p)
		case p.bytes >= batchBytes || len(p.attempts) >= batchCopies:
			delete(b.forming, to)
			go b.deliver(to, p)
		default:
			b.forming[to] = p
		}
	}
	if leaveBy.Before(b.nextAt) {
		leaveBy = b.nextAt
	}
	switch wait := time.Until(leaveBy); {
	case len(b.forming) == 0, !b.armedFor.IsZero() && !leaveBy.Before(b.armedFor):
	case wait <= 0:
		b.flush()
	case b.timer == nil:
		b.armedFor, b.timer = leaveBy, time.AfterFunc(wait, func() {
			b.mu.Lock()
			defer b.mu.Unlock()
			b.flush()
		})
	default:
		b.armedFor = leaveBy
		b.timer.Reset(wait)
	}
}

// flush runs under mu.
func (b *batcher) flush() {
	for to, p := range b.forming {
		go b.deliver(to, p)
	}
	clear(b.forming)
	if b.timer != nil {
		b.timer.Stop()
	}
	b.armedFor, b.nextAt = time.Time{}, time.Now().Add(min(time.Duration(b.puts.Load()-1)*waitPerPut, maxWait))
}

func (b *batcher) deliver(to *node, p *batch) {
	defer p.cancel()
	p.release()
	puts := make(protocol.Puts, len(p.attempts))
	for i, a := range p.attempts {
		puts[i] = a.put.request
	}
	var results protocol.Results
	limit := max(slowPut+time.Duration(p.bytes)*time.Second/slowPutBytesPerSecond, slowFactor*b.usual.get())
	began, end := time.Now(), b.client.slowWriters.Watch(to.addr, limit, b.client.ejections.Inc)
	reply, err := b.client.call(p.ctx, to.addr, protocol.MethodPut, puts.Encode()...)
	end(err == nil)
	if err == nil {
		b.usual.add(time.Since(began))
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

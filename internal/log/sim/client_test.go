package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log/core"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/log/protocol"
)

// client is a connection to one process. It checks every reply.
type client struct {
	w       *world
	process *process
	session *core.Session
	calls   map[uint64]*call
	backlog int
}

type call struct {
	protocol.Request
	oracle *oracle
	// floor is the highest position that any call had returned when this one began.
	floor logtypes.Position
	then  func(*protocol.Reply)
	// asserted is a provisional reply that waits for more testimony than heard.
	asserted *protocol.Reply
	heard    []protocol.Testimony
}

func newClient(w *world, p *process) *client {
	c := &client{w: w, process: p, calls: map[uint64]*call{}}
	c.session = core.NewSession(c)
	return c
}

func (c *client) Backlog() int { return c.backlog }

// Send checks replies as they leave the node, which is the strictest moment.
func (c *client) Send(frame []byte) {
	c.backlog += len(frame)
	c.w.input(c.process, c.w.upTo(c.w.weather.latency), func() { c.backlog -= len(frame) })
	replies, err := protocol.ParseReplies(nil, frame)
	c.w.must(err)
	c.w.observe(c.process)
	for i := range replies {
		p := &replies[i]
		k := c.calls[p.ID]
		if k == nil {
			c.w.failf("a request was answered twice")
		}
		delete(c.calls, p.ID)
		k.take(p)
	}
}

// take checks a reply, unless it is provisional and has not been borne out yet.
func (k *call) take(p *protocol.Reply) {
	k.asserted = nil
	if p.Assertion.IsSet() {
		if p.Assertion.Lacks(k.heard) > 0 {
			k.asserted = p
			return
		}
		k.oracle.w.witnessedReads++
	}
	if k.Op != protocol.OpWitness {
		k.check(p)
	}
	if k.then != nil {
		k.then(p)
	}
}

func (k *call) check(p *protocol.Reply) {
	o := k.oracle
	if o.w.oldHistoriesRun && p.Position.History() < o.history && p.Status != protocol.StatusRefused {
		return // as package highwater has clients do
	}
	switch p.Status {
	case protocol.StatusOK:
	case protocol.StatusGap:
		o.w.reached.gaps++
		if p.Position <= k.Position || p.Position > o.trimAsked {
			o.failf("reading above %d met a gap through %d, with %d trimmed", k.Position, p.Position, o.trimAsked)
		}
		return
	case protocol.StatusRefused:
		o.failf("refused: %s", p.Payload)
	default:
		return
	}
	fresh := true
	switch k.Op {
	case protocol.OpTime:
		return // It has no position. Its caller checks the time.
	case protocol.OpAppend:
		o.w.reached.appends++
		if !o.has(logtypes.Entry{Position: p.Position, Time: p.Time, Record: k.Payload, Verdict: p.Payload}) || p.Position <= k.floor {
			o.failf("acknowledged a record at %d that is not there, or is below %d", p.Position, k.floor)
		}
	case protocol.OpInspect:
		if logtest.ParseChain(p.Payload) != o.chainAt(p.Position) {
			o.failf("the state at %d is wrong", p.Position)
		}
	case protocol.OpRead, protocol.OpFollow:
		o.w.reached.reads++
		entries, err := protocol.ParseEntries(p.Payload)
		want := o.records[o.countThrough(k.Position):o.countThrough(max(k.Position, p.Position))]
		if err != nil || p.Position < k.Position || !slices.EqualFunc(entries, want, sameEntry) {
			o.failf("the page from %d through %d is wrong", k.Position, p.Position)
		}
		fresh = k.Op == protocol.OpRead && len(p.Payload) < int(k.MaxBytes)
	}
	if p.Position > o.committed || fresh && p.Position < k.floor {
		o.failf("op %d returned %d, with %d returned before and %d committed", k.Op, p.Position, k.floor, o.committed)
	}
	o.returned = max(o.returned, p.Position)
}

func (w *world) call(h *host, o *oracle, q protocol.Request, then func(*protocol.Reply)) {
	p := h.process
	if p == nil {
		return
	}
	w.requests++
	q.ID, q.Shard = w.requests, o.shard
	if q.Op == protocol.OpAppend {
		q.Payload = fmt.Appendf(nil, "%0*d", pick(w, 1, 20, 200), q.ID)
	}
	k := &call{Request: q, oracle: o, floor: o.returned, then: then}
	if (w.asksWitnesses || witnessesEverywhere) && (q.Op == protocol.OpCommitted || q.Op == protocol.OpRead || q.Op == protocol.OpInspect) && w.chance(0.8) {
		w.askWitnesses(k)
	}
	w.submit(p, k, w.upTo(ms))
}

func (w *world) submit(p *process, k *call, delay time.Duration) {
	p.client.calls[k.ID] = k
	w.input(p, delay, func() { w.must(p.Serve(p.client.session, k.Append(nil))) })
}

// callNow is the workload. It asks every node that may think itself the
// sequencer, since the deposed ones are those that could go wrong.
func (w *world) callNow() {
	if w.healed {
		return
	}
	o := pick(w, w.logs...)
	for _, h := range w.hosts {
		if h.process == nil || !h.process.LogStatus(o.shard).Sequencer && w.chance(0.95) {
			continue
		}
		for range pick(w, 1, 1, 3) {
			w.call(h, o, w.drawRequest(o), nil)
		}
	}
	w.after(w.upTo(w.weather.callGap), w.callNow)
}

func (w *world) drawRequest(o *oracle) protocol.Request {
	q := protocol.Request{Op: protocol.OpAppend}
	if w.chance(0.5) {
		return q
	}
	q.Op = pick(w, protocol.OpCommitted, protocol.OpCommitted, protocol.OpInspect, protocol.OpRead, protocol.OpFollow, protocol.OpTrim)
	q.Position = o.returned - logtypes.Position(w.rng.Uint64N(min(uint64(o.returned), pick[uint64](w, 2, 30, 1000))+1))
	q.MaxBytes = pick[uint32](w, 1, 1<<10)
	if q.Op == protocol.OpTrim && w.chance(0.7) {
		q.Op = protocol.OpCommitted
	} else if q.Op == protocol.OpTrim {
		o.trimAsked = max(o.trimAsked, q.Position)
	}
	return q
}

// finalCheck returns a function that appends a record and then reads the whole
// log, a step at each call, and says what is left to do.
func (o *oracle) finalCheck() func() string {
	var appended, read logtypes.Position
	retryAt := time.Duration(0)
	return func() string {
		w := o.w
		if appended > 0 && read >= appended {
			return ""
		}
		if o.sequencer != nil && w.now >= retryAt {
			retryAt = w.now + time.Second
			q := protocol.Request{Op: protocol.OpRead, Position: read, MaxBytes: 1 << 20}
			if appended == 0 {
				q = protocol.Request{Op: protocol.OpAppend}
			}
			w.call(o.sequencer, o, q, func(p *protocol.Reply) {
				retryAt = 0
				if q.Op == protocol.OpAppend && p.Status == protocol.StatusOK {
					appended = p.Position
				} else if p.Status == protocol.StatusOK || p.Status == protocol.StatusGap {
					read = p.Position
				}
			})
		}
		return fmt.Sprintf("log %d took a record at %d and was read through %d", o.shard, appended, read)
	}
}

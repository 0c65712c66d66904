package logclient

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/placement"
	"github.com/lanternwatch/shardlog/internal/log/protocol"
	"github.com/lanternwatch/shardlog/internal/rpc"
)

// promptFollowTries is how often a subscription is tried before it rests between tries.
const promptFollowTries = 6

// These are about how often the whole crowd tries again to read the control log, and
// to get its state. That is large: sent to all at once, it would reach none in time.
const controlReadEvery, controlInspectEvery = time.Millisecond, 5 * time.Millisecond

// A call is one request through all its tries. It is pending at one node, or
// waits to be retried, or has its reply.
type call struct {
	protocol.Request
	// Exactly one of these takes the reply, unless the call is a question.
	done    chan struct{}
	deliver func(log.Page, error)
	inBurst bool
	// earlier is the call before it in Client.starting.
	earlier *call

	at        *node
	tries     int
	guesses   int
	resent    bool
	abandoned bool
	why       string // the last try failed
	reply     protocol.Reply
	// wanted is the highest position that other calls have shown a subscription's log to have.
	wanted logtypes.Position
	// inquiry is set for a try whose answer may be provisional, and for the calls to its witnesses.
	inquiry *inquiry
	// unproven is set once witnesses have failed to bear a reply out.
	unproven bool
	// isGivenBack is set if it was ended because the node is impaired.
	isGivenBack bool
	// about is set for a question, which has no caller and never goes to the silent node.
	about *silence
}

func (k *call) err() error {
	switch k.reply.Status {
	case 0: // no reply
		if k.isGivenBack {
			return fmt.Errorf("%w: %s: this node cannot reach it, and others can", log.ErrUnavailable, nameOf(k.Shard))
		}
		return fmt.Errorf("%w: %w", log.ErrUnavailable, rpc.ErrClosed)
	case protocol.StatusGap:
		return &log.GapError{Shard: k.Shard, Trimmed: k.reply.Position}
	case protocol.StatusRefused:
		return fmt.Errorf("%w: %s", log.ErrRefused, k.reply.Payload)
	}
	return nil
}

func (k *call) page() (log.Page, error) {
	if err := k.err(); err != nil {
		return log.Page{}, err
	}
	entries, err := protocol.ParseEntries(k.reply.Payload)
	if err != nil {
		return log.Page{}, fmt.Errorf("page of shard %d: %w", k.Shard, err)
	}
	return log.Page{After: k.Position, Through: k.reply.Position, Entries: entries}, nil
}

// start has a call dispatched. The first of those that come together waits for the lock, and dispatches them all.
// Thousands of callers would otherwise queue there, each for a turn on a processor, and every reply behind them.
func (c *Client) start(k *call) {
	for {
		earlier := c.starting.Load()
		k.earlier = earlier
		if !c.starting.CompareAndSwap(earlier, k) {
			continue
		}
		if earlier == nil {
			c.dispatchStarting()
		}
		return
	}
}

func (c *Client) dispatchStarting() {
	c.mu.Lock()
	defer c.mu.Unlock()
	calls := make([]*call, 0, 16)
	for k := c.starting.Swap(nil); k != nil; k = k.earlier {
		calls = append(calls, k)
	}
	for _, k := range slices.Backward(calls) {
		k.earlier = nil
		if k.Op == protocol.OpCommitted { // its caller will want the records, and one frame can ask for both
			c.rouse(k.Shard)
		}
		c.dispatch(k)
	}
}

// abandon stops trying, and returns why the last try failed.
func (c *Client) abandon(k *call) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	k.abandoned = true
	k.endInquiry()
	if k.Op == protocol.OpFollow {
		c.unsubscribe(k)
	}
	if n := k.at; n != nil {
		n.release(k)
		if k.Op == protocol.OpFollow {
			n.enqueue(&protocol.Request{ID: k.ID, Op: protocol.OpCancel, Shard: k.Shard})
		}
	}
	return k.why
}

// dispatch and the functions below it need c.mu.
func (c *Client) dispatch(k *call) {
	k.endInquiry()
	if k.abandoned {
		return
	}
	if c.ctx.Err() != nil {
		if k.done != nil {
			close(k.done)
		}
		return
	}
	n := c.sequencers[k.Shard]
	if n == nil || !k.mayGoTo(n) {
		n = c.guess(k)
	}
	if n == nil {
		c.retry(k, "no log node can be reached")
		return
	}
	c.beginInquiry(k, n)
	c.assign(k, n)
	c.sendInTime(k)
}

func (k *call) mayGoTo(n *node) bool { return !n.down && (k.about == nil || k.about.node != n) }

// assign makes a call pending at a node, which is dialled if need be.
func (c *Client) assign(k *call, n *node) {
	c.lastID++
	k.ID = c.lastID
	n.take(k)
	c.keepConnected(n)
}

func (c *Client) keepConnected(n *node) {
	if !n.running {
		n.running = true
		c.goroutines.Go(func() { c.run(n) })
	}
}

// guess takes turns between the nodes where the log belongs and all the others,
// where it may still be after a change of members.
func (c *Client) guess(k *call) *node {
	c.candidates = c.candidates[:0]
	for id, n := range c.nodes {
		if k.mayGoTo(n) && (n.listed || n.running) {
			c.candidates = append(c.candidates, placement.Node{ID: id, Host: n.host, Zone: n.zone})
		}
	}
	if len(c.candidates) == 0 {
		return nil
	}
	likely := len(placement.Choose(k.Shard, c.candidates, c.rule))
	if k.guesses == 0 && time.Now().Before(c.nodes[c.candidates[0].ID].slowUntil) {
		k.guesses++
	}
	i := k.guesses % (likely + 1)
	k.guesses++
	if i == likely {
		i = rand.IntN(len(c.candidates))
	}
	return c.nodes[c.candidates[i].ID]
}

func (c *Client) retry(k *call, why string) {
	if k.Op == protocol.OpWitness {
		c.weigh(k.inquiry)
		return
	}
	k.endInquiry()
	if k.about == nil {
		c.retries.Inc()
	} else if k.about.isOver() || k.tries == questionTries {
		return
	}
	k.tries++
	k.why = why
	if k.tries > questionTries && c.giveBack(k) {
		return
	}
	if k.tries <= 2 { // a redirect or a dead node: the next try is likely to work
		c.dispatch(k)
		return
	}
	if k.Op == protocol.OpFollow && c.cfg.Rest > 0 && k.Shard != logtypes.Control && k.tries > promptFollowTries {
		// Each client has many, and their retries would add to whatever ails the log.
		if !k.abandoned {
			c.resting[k] = struct{}{}
		}
		return
	}
	wait := c.retryAfter(k)
	time.AfterFunc(wait/2+rand.N(wait), func() { c.start(k) })
}

func (c *Client) retryAfter(k *call) time.Duration {
	longest := 100 * time.Millisecond
	if k.tries > 50 {
		longest *= 4
	}
	wait := min(time.Millisecond<<min(k.tries-2, 16), longest)
	// Every client reads the control log, and asks it for the time, however idle it is.
	switch crowd := time.Duration(c.cfg.Crowd); {
	case k.Shard != logtypes.Control || k.Op == protocol.OpAppend:
		return wait
	case k.Op == protocol.OpInspect && crowd*controlInspectEvery > longest:
		return crowd * controlInspectEvery
	default:
		return max(wait, crowd*controlReadEvery)
	}
}

func (c *Client) onReply(n *node, p *protocol.Reply) {
	k := n.pending[p.ID]
	if k == nil {
		c.onPollReply(n, p)
		return
	}
	n.release(k)
	if k.Op == protocol.OpWitness {
		c.onTestimony(k, n, p)
		return
	}
	switch p.Status {
	case protocol.StatusBusy:
		c.retry(k, string(p.Payload))
	case protocol.StatusElsewhere, protocol.StatusUnknown:
		k.resent = k.resent || p.Status == protocol.StatusUnknown
		if p.Slow {
			c.avoid(n)
		}
		c.redirect(k, n, p.Payload)
	default:
		if c.sequencers[k.Shard] != n && p.Status != protocol.StatusRefused {
			c.sequencers[k.Shard] = n
		}
		k.reply = *p
		k.reply.Payload = slices.Clone(p.Payload)
		switch {
		case k.about != nil:
			k.about.onAnswer(p.Status)
		case k.done == nil:
			c.pages.put(k)
		case !p.Assertion.IsSet():
			c.finish(k)
		case k.inquiry != nil:
			c.onAssertion(k)
		default:
			c.retry(k, "the reply was provisional, unasked")
		}
	}
}

// finish gives a call's reply to its caller.
func (c *Client) finish(k *call) {
	k.endInquiry()
	c.reached(k.Shard, k.reply.Position)
	close(k.done)
}

const avoidSlowNodeFor = 20 * time.Second

// avoid forgets every log that a slow node ordered. Otherwise each log's next call would wait for that node to redirect it.
func (c *Client) avoid(n *node) {
	now := time.Now()
	if now.After(n.slowUntil) {
		maps.DeleteFunc(c.sequencers, func(_ logtypes.Shard, sequencer *node) bool { return sequencer == n })
	}
	n.slowUntil = now.Add(avoidSlowNodeFor)
}

func (c *Client) redirect(k *call, from *node, payload []byte) {
	if c.sequencers[k.Shard] == from {
		delete(c.sequencers, k.Shard)
		delete(c.witnesses, k.Shard)
	}
	if hint, ok := protocol.ParseHint(payload); ok {
		n := c.node(hint.ID)
		if !n.listed && hint.Addr != "" {
			n.addr = hint.Addr
		}
		if !k.mayGoTo(n) && n != from {
			n.relay = from
		}
		if k.about != nil && k.about.node == n { // It is still the sequencer.
			return
		}
		if n.addr != "" {
			c.sequencers[k.Shard] = n
		}
	}
	c.retry(k, "no sequencer can be reached")
}

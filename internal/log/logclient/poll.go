package logclient

import (
	"context"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log/protocol"
)

// A poll asks where many logs end, in one frame to each node. It sends what a call to each would, but keeps no
// call, timer or goroutine for any, and retries nothing. Only protocol.Assertion.Lacks has a part in safety.
// Client.mu guards it until it is withdrawn.
type poll struct {
	shards []logtypes.Shard
	// positions has the answers that are confirmed.
	positions []logtypes.Position
	// claims has the provisional ones, with their testimony.
	claims []claim
	// The request to a log's sequencer has the ID firstID+2*i, and those to its witnesses the next.
	firstID uint64
	debts   []*debt
	// sequencers and witnesses count the requests that have no reply yet.
	sequencers, witnesses int
	// progress is signalled when either falls to zero.
	progress chan struct{}
}

type claim struct {
	position  logtypes.Position
	assertion protocol.Assertion
	heard     [2]protocol.Testimony // enough for five voters
}

// A debt is the replies that one node owes a poll.
type debt struct {
	*poll
	node                  *node
	sequencers, witnesses int
}

// Poll implements log.Log. It leaves out the logs whose sequencers are unknown, down or silent, or do not answer at the first try.
func (c *Client) Poll(ctx context.Context, shards []logtypes.Shard) []logtypes.Position {
	p := c.poll(ctx, shards, c.usesWitnesses.Load())
	var unproven []logtypes.Shard
	var at []int
	for i := range p.claims {
		switch k := &p.claims[i]; {
		case !k.assertion.IsSet():
		case k.assertion.Lacks(k.heard[:]) == 0:
			p.positions[i] = k.position
		default:
			unproven, at = append(unproven, shards[i]), append(at, i)
		}
	}
	if len(unproven) > 0 { // Their sequencers confirm them.
		for i, position := range c.poll(ctx, unproven, false).positions {
			p.positions[at[i]] = position
		}
	}
	return p.positions
}

func (c *Client) poll(ctx context.Context, shards []logtypes.Shard, provisional bool) *poll {
	p := &poll{shards: shards, positions: make([]logtypes.Position, len(shards)), progress: make(chan struct{}, 1)}
	if provisional {
		p.claims = make([]claim, len(shards))
	}
	began := time.Now()
	var late <-chan time.Time
	c.mu.Lock()
	defer c.mu.Unlock()
	if ctx.Err() == nil && c.ctx.Err() == nil {
		c.sendPoll(p, began)
	}
	for waits := true; waits && p.sequencers+p.witnesses > 0; {
		if p.sequencers == 0 && late == nil {
			late = time.After(max(time.Since(began), leastPatience))
		}
		c.mu.Unlock()
		select {
		case <-p.progress:
		case <-late:
			waits = false
		case <-ctx.Done():
			waits = false
		}
		c.mu.Lock()
	}
	for _, d := range p.debts {
		if d.witnesses > 0 && late != nil {
			d.node.lateAt = time.Now()
		}
		d.node.debts = slices.DeleteFunc(d.node.debts, func(other *debt) bool { return other == d })
	}
	return p
}

// sendPoll and the functions below it need c.mu.
func (c *Client) sendPoll(p *poll, now time.Time) {
	p.firstID = c.lastID + 1
	c.lastID += 2 * uint64(len(p.shards))
	var chosen []*node
	for i, shard := range p.shards {
		n := c.sequencers[shard]
		if n == nil || n.down || n.silence != nil {
			continue
		}
		q := protocol.Request{ID: p.firstID + 2*uint64(i), Op: protocol.OpCommitted, Shard: shard, Provisional: p.claims != nil}
		chosen = chosen[:0]
		if q.Provisional { // If no witness is known yet, the assertion names them for the next poll.
			known := c.witnesses[shard]
			for range min(protocol.NeededOf(len(known)), len(claim{}.heard)) {
				if w := bestWitness(known, chosen, now); w != nil {
					chosen = append(chosen, w)
				}
			}
			if len(chosen) < protocol.NeededOf(len(known)) {
				q.Provisional, chosen = false, chosen[:0]
			}
		}
		n.add(&q)
		p.debtOf(n).count(1, 0)
		for _, w := range chosen {
			w.add(&protocol.Request{ID: q.ID + 1, Op: protocol.OpWitness, Shard: shard})
			p.debtOf(w).count(0, 1)
		}
	}
	for _, d := range p.debts {
		c.keepConnected(d.node)
		d.node.flush()
	}
}

// debtOf is for sendPoll, during which no other poll can come to a node.
func (p *poll) debtOf(n *node) *debt {
	if len(n.debts) == 0 || n.debts[len(n.debts)-1].poll != p {
		d := &debt{poll: p, node: n}
		p.debts, n.debts = append(p.debts, d), append(n.debts, d)
	}
	return n.debts[len(n.debts)-1]
}

func (d *debt) count(sequencers, witnesses int) {
	p := d.poll
	d.sequencers, d.witnesses = d.sequencers+sequencers, d.witnesses+witnesses
	p.sequencers, p.witnesses = p.sequencers+sequencers, p.witnesses+witnesses
	if sequencers < 0 && p.sequencers == 0 || witnesses < 0 && p.witnesses == 0 {
		select {
		case p.progress <- struct{}{}:
		default:
		}
	}
}

// forgiveDebts keeps polls from waiting for a connection that has ended.
func (n *node) forgiveDebts() {
	for _, d := range n.debts {
		d.count(-d.sequencers, -d.witnesses)
	}
	n.debts = nil
}

// onPollReply takes a reply that no call waits for.
func (c *Client) onPollReply(n *node, reply *protocol.Reply) {
	at := slices.IndexFunc(n.debts, func(d *debt) bool { return reply.ID-d.firstID < 2*uint64(len(d.shards)) })
	if at < 0 {
		return
	}
	d := n.debts[at]
	i, isTestimony := (reply.ID-d.firstID)/2, (reply.ID-d.firstID)%2 == 1
	if isTestimony {
		d.count(0, -1)
		if t, ok := protocol.ParseTestimony(reply); ok {
			heard := &d.claims[i].heard
			heard[0], heard[1] = t, heard[0]
		}
		return
	}
	d.count(-1, 0)
	if reply.Status != protocol.StatusOK {
		return
	}
	if !reply.Assertion.IsSet() {
		d.positions[i] = reply.Position
	} else if d.claims != nil {
		d.claims[i].position, d.claims[i].assertion = reply.Position, reply.Assertion
		c.noteWitnesses(d.shards[i], &reply.Assertion)
	}
	c.reached(d.shards[i], reply.Position)
}

package blobclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/checksum"
	"github.com/lanternwatch/shardlog/internal/blob/placement"
	"github.com/lanternwatch/shardlog/internal/blob/protocol"
	"github.com/lanternwatch/shardlog/internal/rpc"
)

// lateOverheadBytes is about what a waiting call costs beside its data.
const lateOverheadBytes = 4 << 10

// Put implements blob.Store. It returns once a majority of copies are fsynced,
// and goes on sending the rest.
func (c *Client) Put(ctx context.Context, name string, data []byte) error {
	if err := blob.CheckPut(name, data); err != nil {
		return err
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	object := checksum.Seal(name, data)
	leaveBy := blob.Leaves(ctx)
	if leaveBy.IsZero() {
		c.batcher.puts.Add(1)
		defer c.batcher.puts.Add(-1)
	}
	for try := 1; ; try++ {
		p := &put{client: c, view: c.view.Load(), name: name, group: placement.GroupOf(name)}
		p.request = protocol.Put{Name: name, Object: object, Version: p.view.version}
		p.cost = int64(len(data)) + lateOverheadBytes
		p.answers = make(chan *attempt, 2*p.view.Replicas)
		err := p.run(ctx, leaveBy)
		if err != errAimAgain {
			return err
		}
		if try == listTries {
			return unavailable("put "+name, p.errs)
		}
	}
}

var errAimAgain = errors.New("the client has a later list of members now")

func (p *put) run(ctx context.Context, leaveBy time.Time) error {
	p.send(leaveBy, p.targets()...)
	for p.waiting > 0 && !(p.durable() && p.onMembers()) {
		select {
		case a := <-p.answers:
			p.record(a)
			if errors.Is(a.err, protocol.ErrOldList) {
				// Those that take this put may all have been removed, so none of them counts.
				p.leave(false)
				if p.client.catchUp(ctx, p.view, a.node) {
					return errAimAgain
				}
				return cmp.Or(ctx.Err(), unavailable("put "+p.name, p.errs))
			}
		case <-ctx.Done():
			p.leave(false)
			return ctx.Err()
		}
	}
	if p.durable() && p.onMembers() {
		p.leave(true)
		return nil
	}
	if p.durable() {
		return unavailable("put "+p.name+" needs an answer from one more node while the control log cannot be read", p.errs)
	}
	if p.conflicts >= p.view.Majority() {
		p.retract(ctx, p.request.Object.Sum())
	}
	return p.failure()
}

// put is one call of Put, aimed by one list of members.
type put struct {
	client  *Client
	view    *view
	name    string
	group   placement.Group
	request protocol.Put
	cost    int64
	answers chan *attempt // has room for every attempt

	attempts                                                  []*attempt
	waiting, waitingHomes                                     int
	stored, storedAtHome, conflicts, refusedFull, refusedBusy int
	errs                                                      []error
}

// attempt is one copy on its way to one node.
type attempt struct {
	put      *put
	node     placement.Node
	batch    *batch
	err      error
	recorded bool
	// claimed is set by whichever comes first: the node's answer, or Put
	// returning and charging the node for the wait.
	claimed atomic.Bool
}

func (p *put) suspect(n placement.Node) bool { return p.client.pool.Suspect(p.view.nodes[n].addr) }

func (p *put) isHome(n placement.Node) bool { return slices.Contains(p.view.Homes(p.group), n) }

// targets passes over homes that seem to be down, if others can stand in.
func (p *put) targets() []placement.Node {
	if chosen := p.view.Choose(p.group, p.suspect); len(chosen) == p.view.Replicas {
		return chosen
	}
	return p.view.Homes(p.group)
}

func (p *put) send(leaveBy time.Time, nodes ...placement.Node) {
	before := len(p.attempts)
	for _, n := range nodes {
		p.attempts = append(p.attempts, &attempt{put: p, node: n})
		p.waiting++
		if p.isHome(n) {
			p.waitingHomes++
		}
	}
	p.client.batcher.add(p.attempts[before:], leaveBy)
}

// answer is called once for each attempt, from any goroutine.
func (a *attempt) answer(err error) {
	a.err = err
	if a.claimed.Swap(true) {
		a.put.view.nodes[a.node].lateBytes.Add(-a.put.cost)
	}
	a.put.answers <- a
}

func (p *put) record(a *attempt) {
	a.recorded = true
	home := p.isHome(a.node)
	p.waiting--
	if home {
		p.waitingHomes--
	}
	switch {
	case a.err == nil:
		p.stored++
		if home {
			p.storedAtHome++
		}
		return
	case errors.Is(a.err, blob.ErrConflict):
		p.conflicts++
	case errors.Is(a.err, blob.ErrFull):
		p.refusedFull++
	case rpc.CodeOf(a.err) == rpc.CodeBusy:
		p.refusedBusy++
	}
	p.errs = append(p.errs, fmt.Errorf("%s: %w", p.view.Members[a.node].Name, a.err))
	if p.conflicts == 0 && !errors.Is(a.err, protocol.ErrOldList) && len(p.attempts) < cap(p.answers) {
		p.tryAnother()
	}
}

// tryAnother replaces a failed copy, where it crowds none of the others. So any majority keeps to the rule.
func (p *put) tryAnother() {
	var alive []placement.Node
	for _, a := range p.attempts {
		if !a.recorded || a.err == nil {
			alive = append(alive, a.node)
		}
	}
	tried := func(n placement.Node) bool {
		return slices.ContainsFunc(p.attempts, func(a *attempt) bool { return a.node == n })
	}
	n, ok := p.view.StandIn(p.group, alive, func(n placement.Node) bool { return tried(n) || p.suspect(n) })
	if !ok {
		n, ok = p.view.StandIn(p.group, alive, tried)
	}
	if ok {
		p.send(time.Time{}, n)
	}
}

// durable counts stand-ins only once the homes have had their say, since only
// the homes would know if the name is taken.
func (p *put) durable() bool {
	majority := p.view.Majority()
	return p.storedAtHome >= majority || p.stored >= majority && p.waitingHomes == 0 && p.conflicts == 0
}

// onMembers reports whether the nodes that have answered can be taken to be members. Two that were
// removed while they were silent do not know it, and if they wake cut off together with a writer as
// old as they are, they make a majority. So unless the control log has lately confirmed the list, one
// node more must have found nothing wrong with it. A forced removal waits until that confirmation has run out.
// If all of them were removed, only the shard's log can tell: see shard/bloblist.go.
func (p *put) onMembers() bool {
	isCurrent := p.client.cfg.IsCurrent
	return isCurrent == nil || p.stored+p.refusedFull >= min(p.view.Majority()+1, p.view.Replicas) || isCurrent(p.view.version)
}

// leave lets the unanswered copies go on if they are wanted and their node is
// not too far behind. A node that is not behind may have one of any size.
func (p *put) leave(wanted bool) {
	for _, a := range p.attempts {
		if a.claimed.Swap(true) {
			continue
		}
		late := p.view.nodes[a.node].lateBytes.Add(p.cost)
		if !wanted {
			a.batch.release()
		} else if late > max(p.client.cfg.LateBytes, p.cost) {
			a.batch.release()
			p.client.abandoned.Inc()
		}
	}
}

// retract takes the other bytes back from the nodes that had no copy to compare
// them with. If that fails, repair finds them outvoted.
func (p *put) retract(ctx context.Context, sum checksum.Sum) {
	ctx, cancel := context.WithTimeout(ctx, protocol.SearchTimeout)
	defer cancel()
	req := protocol.Retract{Name: p.name, Sum: sum}.Encode()
	for _, a := range p.attempts {
		if a.err == nil {
			if _, err := p.client.call(ctx, p.view.nodes[a.node].addr, protocol.MethodRetract, req); err != nil {
				p.client.logger.Warn("cannot take back a conflicting copy", "name", p.name, "error", err)
			}
		}
	}
}

func (p *put) failure() error {
	switch {
	case p.conflicts > 0:
		return fmt.Errorf("%w: put %s: %v", blob.ErrConflict, p.name, errors.Join(p.errs...))
	case p.refusedFull > 0 && p.stored+p.refusedFull >= p.view.Majority():
		return fmt.Errorf("%w: put %s: %v", blob.ErrFull, p.name, errors.Join(p.errs...))
	case p.refusedBusy > 0 && p.stored+p.refusedBusy >= p.view.Majority():
		return fmt.Errorf("%w: put %s: %v", blob.ErrBusy, p.name, errors.Join(p.errs...))
	}
	return unavailable(fmt.Sprintf("put %s made %d of the %d copies it needs", p.name, p.stored, p.view.Majority()), p.errs)
}

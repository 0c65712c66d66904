package query

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/query/fanout"
	"github.com/lanternwatch/shardlog/internal/rpc"
)

// This file decides when a node serves its shards. It warms before it begins to, and
// has its stand-ins warm before it stops: see handover.go.

// Duty is what a node's cordon depends on, besides the members.
type Duty struct {
	// Starting lasts until the node knows the members.
	Starting bool
	Draining bool
	// Slow is set while the node does its work much worse than its peers could, or not at all.
	Slow bool
	// Yielding is set while it does its work worse than they could, but well enough to go on until they are warm.
	Yielding bool
	// CutOff is set while the node's zone is out of the others' reach, and they serve its shards.
	CutOff   bool
	Stopping bool
}

// duty has what the node should do, for keepCordon to carry out.
type duty struct {
	mu sync.Mutex
	Duty
	member bool
	// current ends with each change.
	current context.Context
	outdate context.CancelFunc
	// resumed is when the node last began to serve, and cold says that no other node had stood in for it.
	resumed time.Time
	cold    bool
	// exits is when a node that is stopping does so, whether or not it has handed over. It may be nil.
	exits atomic.Pointer[time.Time]
}

func (d *duty) change(change func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	was, wasMember := d.Duty, d.member
	change()
	if d.Duty != was || d.member != wasMember {
		d.outdate()
		d.current, d.outdate = context.WithCancel(context.Background())
	}
}

func (d *duty) read() (now Duty, wanted fanout.Cordon, current context.Context) {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case d.Starting:
		wanted = fanout.Away
	case d.Draining || !d.member:
		wanted = fanout.Out
	case d.Slow || d.Yielding || d.CutOff || d.Stopping:
		wanted = fanout.Away
	}
	return d.Duty, wanted, d.current
}

// resumption returns how long ago the node began to serve, and whether it did so cold.
func (d *duty) resumption() (ago time.Duration, cold bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return time.Since(d.resumed), d.cold
}

// ChangeDuty has the node give its shards up or take them back, in the background.
func (n *Node) ChangeDuty(change func(*Duty)) { n.duty.change(func() { change(&n.duty.Duty) }) }

// ErrWarming is Ready's error while a node leaves its shards to others until it has their views.
var ErrWarming = errors.New("it is building its shards' views, and other nodes serve them meanwhile")

// Warming reports whether the node is about to serve its shards.
func (n *Node) Warming() bool {
	d, wanted, _ := n.duty.read()
	return d.Starting || wanted == fanout.Serving && n.peers.Cordon() != fanout.Serving
}

// HandingOver reports whether the node still serves shards that it is to give up.
func (n *Node) HandingOver() bool {
	_, wanted, _ := n.duty.read()
	return wanted != fanout.Serving && n.peers.Cordon() == fanout.Serving
}

// isCutOff lasts for some seconds after a cut has healed. Peers come back into reach one by one, and the first would be
// sent every shard's queries, and take them all over. So the node's tries count as hedges until then, which build nothing.
func (n *Node) isCutOff() bool {
	if n.peers.Cordon() == fanout.Serving {
		return false
	}
	d, _, _ := n.duty.read()
	return d.CutOff
}

// declineUnlessSteady returns the reply for work that only a node should take which serves, and will go on doing so.
func (n *Node) declineUnlessSteady() error {
	if n.HandingOver() {
		return errHandingOver
	}
	return n.declineIfCordoned()
}

var errHandingOver = rpc.Errorf(codeHandingOver, "the query node is handing its shards over")

func (n *Node) declineIfCordoned() error {
	if c := n.peers.Cordon(); c != fanout.Serving {
		return rpc.Errorf(codeHandingOver+rpc.Code(c), "%v", c)
	}
	return nil
}

// cordonIn returns the fanout.Cordon that a call was declined with, or else err.
func cordonIn(err error) error {
	if code := rpc.CodeOf(err); code > codeHandingOver && code <= codeHandingOver+rpc.Code(fanout.Out) {
		return fanout.Cordon(code - codeHandingOver)
	}
	return err
}

// keepCordon brings the cordon in line with the duty until ctx ends.
func (n *Node) keepCordon(ctx context.Context) {
	for ctx.Err() == nil {
		d, wanted, current := n.duty.read()
		step, cancel := context.WithCancel(ctx)
		unhook := context.AfterFunc(current, cancel)
		n.moveTo(step, d, wanted)
		if !d.Starting {
			n.open()
		}
		<-step.Done()
		unhook()
	}
}

func (n *Node) moveTo(ctx context.Context, d Duty, wanted fanout.Cordon) {
	began := time.Now()
	switch was := n.peers.Cordon(); {
	case wanted == was:
		return
	case wanted == fanout.Serving:
		awaitShared := n.shareAnswered(ctx)
		queries, cold := n.takeBack(ctx, was)
		awaitShared()
		n.duty.change(func() { n.duty.resumed, n.duty.cold = time.Now(), cold })
		n.logger.Info("warmed", "queries", queries, "took", time.Since(began))
		defer n.releaseStandIns(ctx, was, cold)
	case was == fanout.Serving && !d.Slow && !d.CutOff: // Even a cold node answers sooner than a slow one.
		awaitShared := n.shareAnswered(ctx)
		queries := n.warmStandIns(ctx, wanted)
		awaitShared()
		n.logger.Info("handed its shards over", "queries", queries, "took", time.Since(began))
	}
	if ctx.Err() == nil {
		n.peers.SetCordon(wanted)
	}
}

// Leave hands the shards over, and returns once other nodes have stopped asking for them.
func (n *Node) Leave(ctx context.Context) {
	if deadline, limited := ctx.Deadline(); limited {
		n.duty.exits.Store(&deadline)
	}
	n.ChangeDuty(func(d *Duty) { d.Stopping = true })
	for n.HandingOver() && ctx.Err() == nil {
		time.Sleep(warmPoll)
	}
	n.reads.AwaitQuiet(ctx)
}

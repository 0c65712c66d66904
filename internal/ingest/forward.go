package ingest

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/client/affinity"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/ingest/memory"
	"github.com/lanternwatch/shardlog/internal/place"
	"github.com/lanternwatch/shardlog/internal/rpc"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// A partition's small batches reach all ingest nodes, too thinly spread to share
// blocks. So each is passed to the node that gathers for its shard. That choice
// only saves work: the log judges a batch the same from whichever node it comes.
//
// A batch that misses its gatherer costs several times as much. So a busy cluster never changes a route:
// a gatherer is left only if it is dead, or far slower than the node that leaves it.

const (
	methodForward = "ingest.forward.1"
	// methodForwardIdentified is for a key that is a hash of the request. It has the batch's
	// EventIdentity before the rest, which may be zero. Its reply ends with the rows left out.
	methodForwardIdentified = "ingest.forward-identified.1"
	// maxForwardBytes is about where sending a body again costs what its own block would.
	maxForwardBytes = affinity.MaxBodyBytes
	// A gatherer that takes slowForward over slowForwardsToEject batches in a row, beyond their lingering, is passed over.
	slowForward         = 300 * time.Millisecond
	slowForwardsToEject = 3
	// One that fails a batch, or holds one for stuckForward, is passed over for shunFor.
	// Neither counts unless the node's own blocks take under one part in slowerBy of that time.
	slowerBy              = 2
	stuckForward, shunFor = 5 * time.Second, 30 * time.Second
	// GathererTimeout is the DeadAfter for Config.PatientPeers. It is what a proxy allows a silent ingest node.
	GathererTimeout = 8 * time.Second
	// A gatherer gets that timeout only if it has answered within heardLately.
	heardLately = 2 * time.Second
	// codeDeclined means that the gatherer saved nothing, and never will.
	codeDeclined = rpc.CodeUser
	// codeCordoned means the same, and that it wants no more batches.
	codeCordoned = rpc.CodeUser + 1
	// codeShed means the same as codeDeclined, and that the sender is to be told so.
	codeShed = rpc.CodeUser + 2
)

// SetMembers names all the ingest nodes.
func (n *Node) SetMembers(members []place.Node) {
	members = slices.DeleteFunc(slices.Clone(members), func(m place.Node) bool { return m.Addr == "" })
	n.gatherers.Store(cmp.Or(n.gatherers.Load(), new(place.Table)).WithNodes(members))
	peers := slices.DeleteFunc(slices.Clone(members), func(m place.Node) bool { return m.Name == n.cfg.Name || n.cfg.Peers == nil })
	n.peers.Store(&peers)
	n.slowGatherers.SetPeers(len(members))
	n.batcher.nodes.Store(int64(len(members)))
}

// SetOverrides names the shards that were moved between ingest nodes. It must
// not be called while SetMembers is.
func (n *Node) SetOverrides(o place.Overrides) {
	n.gatherers.Store(n.gatherers.Load().WithOverrides(o))
}

// gatherer returns the address of the node that should save b, if that is another, and sets b.gatherer.
// A batch without a key or a source stays, since its sender could not make up for a second
// node's failure by sending it again.
func (n *Node) gatherer(to logtypes.Shard, b *batch) (addr string, ok bool) {
	b.gatherer = ""
	if n.cfg.Peers == nil || n.cfg.Linger < 0 || b.forwarded || b.homeOnly || !b.Keyed && b.Source == nil || !b.isSmall() {
		return "", false
	}
	m := n.rankedGatherer(to, n.peersFor(b))
	if m == nil {
		return "", false
	}
	b.gatherer = m.Name
	return m.Addr, m.Name != n.cfg.Name
}

// rankedGatherer returns the first of a shard's nodes that is this one, or that can be called through the pool. It may return nil.
func (n *Node) rankedGatherer(to logtypes.Shard, through *rpc.Pool) *place.Node {
	for _, m := range n.gatherers.Load().Rank(to) {
		if m.Name == n.cfg.Name || !n.cfg.Peers.Suspect(m.Addr) && !through.Suspect(m.Addr) && !n.isShunned(m.Addr) && !n.slowGatherers.Avoid(m.Addr) {
			return m
		}
	}
	return nil
}

// isSmall reports whether a batch is small enough to be forwarded, and to share a block with others.
func (b *batch) isSmall() bool { return len(b.sent.data) <= maxForwardBytes && b.textBytes < fullBytes }

// countsOnceForGood reports whether a second try of b is void however late it comes.
func (b *batch) countsOnceForGood() bool { return b.KeyTime != 0 || b.Source != nil }

// peersFor returns the pool to forward b through. If its gatherer falls silent, a batch that counts once for good is saved
// here instead. Any other can only get 503, so it waits longer for a gatherer that may just be short of processors.
func (n *Node) peersFor(b *batch) *rpc.Pool {
	if b.countsOnceForGood() {
		return n.cfg.Peers
	}
	return cmp.Or(n.cfg.PatientPeers, n.cfg.Peers)
}

// isAwake reports whether a gatherer has answered lately, and asks it if not. A node learns of a pause only by
// a call of its own, so without this each of a sender's tries could wait in vain, on one node after another.
func (n *Node) isAwake(ctx context.Context, addr string) bool {
	if at, ok := n.heard.Load(addr); ok && time.Since(at.(time.Time)) < heardLately {
		return true
	}
	_, err := n.cfg.Peers.Call(ctx, addr, methodReportUse, encodeUse(n.cfg.Name, nil))
	return err == nil
}

// shun leaves a gatherer alone for a while. Its connection may be good while it can't reach the
// storage nodes, and every retry of a batch, through any node, would then fail in the same way.
// Any number may be shunned at once, since this node can always save a batch itself.
func (n *Node) shun(addr string) { n.shunned.Store(addr, time.Now().Add(shunFor)) }

func (n *Node) isShunned(addr string) bool {
	until, ok := n.shunned.Load(addr)
	return ok && time.Now().Before(until.(time.Time))
}

// isQuickerThan reports whether a gatherer that has taken so long, beyond the tick, is to blame for that.
func (n *Node) isQuickerThan(took time.Duration) bool {
	return slowerBy*n.batcher.delay.current(time.Now()) < took
}

// watchGatherer times a call. A call counts as slow or stuck as soon as it is, so that a gatherer which answers nothing is noticed too.
func (n *Node) watchGatherer(addr string) (end func(saved bool)) {
	slow := time.AfterFunc(n.cfg.Linger+slowForward, func() {
		if n.isQuickerThan(slowForward) && n.slowGatherers.Slow(addr) {
			n.metrics.ejections.Inc()
		}
	})
	stuck := time.AfterFunc(n.cfg.Linger+stuckForward, func() {
		if n.isQuickerThan(stuckForward / slowerBy) {
			n.shun(addr)
		}
	})
	return func(saved bool) {
		stuck.Stop()
		if slow.Stop() && saved {
			n.slowGatherers.Quick(addr)
		}
	}
}

// forward has the gatherer save a batch, and saves it here if that one can't.
// So every refusal is this node's own, unless it is for the gatherer's load.
func (n *Node) forward(ctx context.Context, addr string, b *batch) (Receipt, error) {
	b.forwarded = true
	peers := n.peersFor(b)
	if peers != n.cfg.Peers && !n.isAwake(ctx, addr) {
		return n.saveInstead(ctx, b)
	}
	began, end := time.Now(), n.watchGatherer(addr)
	method, head := methodForward, []byte(nil)
	if !b.identity.isZero() || b.keyIsHash {
		method, head = methodForwardIdentified, wire.AppendBytes(wire.AppendString(nil, b.identity.Field), b.identity.IDs)
		head = append(head, b.identity.Scope[:]...)
	}
	reply, err := peers.Call(ctx, addr, method, b.appendHead(head), b.sent.data)
	end(err == nil)
	if err == nil {
		n.heard.Store(addr, time.Now())
		n.lastForward.Store(&forwardTime{time.Now(), time.Since(began) - n.cfg.Linger})
		r := wire.NewReader(reply)
		receipt := Receipt{Events: int(r.Uvarint()), Shard: logtypes.Shard(r.Uvarint32()), Position: logtypes.Position(r.Uvarint()), Duplicate: r.Bool()}
		b.mayLinger = r.Bool()
		if method == methodForwardIdentified {
			receipt.leftOutRows = string(r.Bytes())
		}
		n.metrics.forwarded.Inc()
		return receipt, r.Done()
	}
	// The call may still be reading the body, so that must not go back to its pool.
	b.sent.data = append(make([]byte, 0, cap(b.sent.data)), b.sent.data...)
	code := rpc.CodeOf(err)
	if code == codeShed {
		return Receipt{}, errGathererBusy
	}
	if code == codeCordoned {
		n.shun(addr)
	}
	if errors.Is(err, rpc.ErrNotSent) || code == codeDeclined || code == codeCordoned {
		return n.saveInstead(ctx, b)
	}
	// A sender that hangs up proves nothing, unless it has waited many times as long as this node's own batches take.
	took := time.Since(began) - n.cfg.Linger
	if ctx.Err() == nil && n.isQuickerThan(max(took, stuckForward)/slowerBy) || took > slowForward && n.isQuickerThan(took/(2*slowerBy)) {
		n.shun(addr)
	}
	// The gatherer may yet wake and save it, after any length of time.
	if b.countsOnceForGood() && ctx.Err() == nil {
		// A duplicate may be of the gatherer's copy, and then no earlier try saved it.
		if receipt, err := n.saveInstead(ctx, b); err == nil && !receipt.Duplicate {
			return receipt, nil
		}
	}
	return Receipt{}, apierr.New(apierr.Unavailable, "the batch may or may not be saved, so send it again under its key: %v", err)
}

// saveInstead is for a batch that its gatherer has not taken.
func (n *Node) saveInstead(ctx context.Context, b *batch) (Receipt, error) {
	b.gatherer = ""
	return n.saveHere(ctx, b)
}

func (b *batch) appendHead(dst []byte) []byte {
	dst = wire.AppendString(wire.AppendUvarint(dst, b.tenant.ID), b.dataset.Name)
	dst = append(wire.AppendBool(dst, b.prepaid), b.Key[:]...)
	dst = wire.AppendUvarint(wire.AppendUvarint(dst, b.selection), b.epoch)
	dst = wire.AppendVarint(wire.AppendVarint(dst, b.KeyTime), b.arrival)
	dst = wire.AppendVarint(wire.AppendVarint(wire.AppendVarint(dst, b.Date.Earliest), b.Date.Latest), b.Date.Life)
	dst = wire.AppendBool(append(dst, byte(b.format), byte(b.encoding)), b.Source != nil)
	if b.Source != nil {
		dst = wire.AppendBytes(wire.AppendVarint(dst, b.order.opened), b.Source.Append(nil))
	}
	return dst
}

func readHead(r *wire.Reader) *batch {
	b := &batch{routing: routing{forwarded: true, fromPeer: true}}
	b.dataset = shard.DatasetID{Tenant: shard.TenantID(r.Uvarint()), Name: r.Text()}
	b.tenant = Tenant{ID: b.dataset.Tenant}
	b.prepaid = r.Bool()
	copy(b.Key[:], r.Raw(len(b.Key)))
	b.selection, b.epoch = r.Uvarint(), shard.Epoch(r.Uvarint())
	b.Keyed, b.KeyTime, b.arrival = true, logtypes.Time(r.Varint()), r.Varint()
	b.Date = idempotency.Date{Earliest: logtypes.Time(r.Varint()), Latest: logtypes.Time(r.Varint()), Life: time.Duration(r.Varint())}
	b.format, b.encoding = event.Format(r.Byte()), Encoding(r.Byte())
	if hasSource := r.Bool(); hasSource {
		var err error
		b.Keyed, b.order.opened = false, logtypes.Time(r.Varint())
		b.Source, err = shard.DecodeOffsets(r.Bytes())
		if err != nil {
			r.Fail()
		}
	}
	return b
}

// Leave returns once a cordoned node has saved the batches that others passed to it, and no more come.
func (n *Node) Leave(ctx context.Context) { n.gathering.AwaitQuiet(ctx) }

func (n *Node) handleForward(ctx context.Context, req []byte) (rpc.Reply, error) {
	return n.serveForward(ctx, wire.NewReader(req), nil)
}

func (n *Node) handleForwardIdentified(ctx context.Context, req []byte) (rpc.Reply, error) {
	r := wire.NewReader(req)
	identity := EventIdentity{Field: r.Text(), IDs: r.Bytes()}
	copy(identity.Scope[:], r.Raw(len(identity.Scope)))
	return n.serveForward(ctx, r, &identity)
}

// serveForward takes an identity only with methodForwardIdentified.
func (n *Node) serveForward(ctx context.Context, r *wire.Reader, identity *EventIdentity) (rpc.Reply, error) {
	n.gathering.Begin()
	defer n.gathering.End()
	if n.cfg.Cordoned != nil && n.cfg.Cordoned() {
		return rpc.Reply{}, rpc.Errorf(codeCordoned, "the gatherer is cordoned")
	}
	if n.cfg.Loaded != nil && n.cfg.Loaded() != nil { // Other requests wait for that to have their tokens checked.
		return rpc.Reply{}, rpc.Errorf(codeDeclined, "the gatherer is starting")
	}
	b := readHead(r)
	b.version = n.datasets.ClusterVersion()
	if identity != nil {
		b.keyIsHash, b.identity = true, *identity
	}
	sent := r.Rest()
	if err := r.Err(); err != nil {
		return rpc.Reply{}, err
	}
	receipt, err := n.gather(ctx, b, sent)
	if isShed(err) && err != memory.ErrExhausted {
		return rpc.Reply{}, rpc.Errorf(codeShed, "the gatherer is overloaded")
	}
	if err != nil {
		switch f := apierr.From(err); f.Code {
		case apierr.OverLimit, apierr.BadEvent, apierr.BadRequest, apierr.TooLarge, apierr.KeyReused, apierr.KeyExpired, apierr.EpochRequired, apierr.QuotaExceeded, apierr.OffsetMismatch:
			return rpc.Reply{}, rpc.Errorf(codeDeclined, "%v", f)
		}
		return rpc.Reply{}, err
	}
	reply := wire.AppendUvarint(wire.AppendUvarint(wire.AppendUvarint(nil, receipt.Events), receipt.Shard), receipt.Position)
	reply = wire.AppendBool(wire.AppendBool(reply, receipt.Duplicate), b.mayLinger)
	if identity != nil {
		reply = wire.AppendString(reply, receipt.leftOutRows)
	}
	return rpc.Reply{Parts: [][]byte{reply}}, nil
}

// gather saves a batch that another node has passed on.
func (n *Node) gather(ctx context.Context, b *batch, sent []byte) (Receipt, error) {
	if !n.overload.enter(b.tenant.ID) {
		return Receipt{}, ErrTooMany
	}
	defer n.overload.leave(b.tenant.ID)
	if err := n.checkRates(b.tenant); err != nil && !b.prepaid {
		return Receipt{}, err
	}
	b.held = n.memory.Reserve(b.tenant.ID)
	defer b.held.Release()
	b.sent = buffer{held: b.held}
	defer b.sent.free()
	if err := b.sent.grow(len(sent)); err != nil {
		return Receipt{}, err
	}
	b.sent.data = append(b.sent.data, sent...)
	b.textBytes = estimateText(sent, b.encoding)
	return n.answer(ctx, b)
}

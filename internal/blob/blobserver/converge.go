package blobserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/checksum"
	"github.com/lanternwatch/shardlog/internal/blob/placement"
	"github.com/lanternwatch/shardlog/internal/blob/protocol"
	"github.com/lanternwatch/shardlog/internal/blob/stripe"
	"github.com/lanternwatch/shardlog/internal/blob/volume"
	"github.com/lanternwatch/shardlog/internal/topology"
)

// Coding an object, rebuilding or moving a fragment, changing the scheme and going back to copies are all
// one job: ask every node what it has, supply the parts that the object should have, and drop the others.
//
// A node drops only its own parts, and only once every part that the object should have is durable on a node
// that means to keep it, by the same list of members. Within one list, an object only goes from a scheme that does
// not fit to copies or to one that does, or else to a stronger one. So no two forms are each dropped on the other's word.
// Within one form, the argument is that of Server.place. Nothing is recorded, so a crash leaves nothing to undo.

// supplyWorkers is enough for small fragments to share fsyncs.
const supplyWorkers = 8

// census is what the nodes have of one object, and what they should have.
type census struct {
	object  string
	deleted bool
	// layout is the object's goal. Its scheme is zero for copies.
	layout stripe.Layout
	goal   []placed
	parts  []heldPart
	coded  bool
}

// placed is a part's name, and a node.
type placed struct {
	name string
	node placement.Node
}

type heldPart struct {
	protocol.Part
	node placement.Node
}

func (r *round) converge(ctx context.Context, objects []string) {
	var supplied []string
	var others []*census
	var workers errgroup.Group
	workers.SetLimit(supplyWorkers)
	for _, c := range r.survey(ctx, objects) {
		if c.isShort(r.Replicas) {
			r.sawShort.Store(true)
		}
		duties := r.duties(c)
		if len(duties) == 0 {
			others = append(others, c)
			continue
		}
		supplied = append(supplied, c.object)
		workers.Go(func() error { return r.supply(ctx, c, duties) })
	}
	if err := workers.Wait(); err != nil && ctx.Err() == nil {
		r.server.logger.Warn("cannot code a blob, or rebuild its fragments", "error", err)
	}
	r.conclude(others)
	if len(supplied) > 0 {
		r.conclude(r.survey(ctx, supplied))
	}
}

func (r *round) survey(ctx context.Context, objects []string) []*census {
	replies := askAll(ctx, r, protocol.MethodSurvey, protocol.Survey(objects).Encode(),
		func() protocol.SurveyReply { return r.server.holdings(objects) },
		func(b []byte) (protocol.SurveyReply, error) { return protocol.DecodeSurveyReply(b, len(objects)) })
	all := make([]*census, len(objects))
	for i, object := range objects {
		all[i] = &census{object: object}
	}
	for n, reply := range replies {
		if n >= 0 && (!reply.Accepting || reply.Version != r.version) {
			r.refusing[n].Store(true)
		}
		for i, h := range reply.Holdings {
			all[i].deleted = all[i].deleted || h.Deleted
			for _, p := range h.Parts {
				p.Kept = p.Kept && reply.Version == r.version
				all[i].parts = append(all[i].parts, heldPart{p, n})
			}
		}
	}
	for _, c := range all {
		r.aim(c)
	}
	return all
}

// layoutOf has a zero scheme for a copy.
func layoutOf(p heldPart) stripe.Layout {
	if f, ok := stripe.Parse(p.Name); ok {
		return f.Layout
	}
	return stripe.Layout{Size: p.Size, Sum: p.Sum}
}

// aim sets an object's goal. It has none if it is gone, or while repair has yet to outvote other bytes under its name.
func (r *round) aim(c *census) {
	if c.deleted || len(c.parts) == 0 {
		return
	}
	var has []stripe.Scheme
	c.layout = layoutOf(c.parts[0])
	for _, p := range c.parts {
		l := layoutOf(p)
		if l.Size != c.layout.Size || l.Sum != c.layout.Sum {
			return
		}
		if l.Valid() {
			has = append(has, l.Scheme)
		}
	}
	g := placement.GroupOf(c.object)
	c.layout.Scheme, c.coded = r.Scheme(has...), len(has) > 0
	for i, n := range r.stripe(g, c.layout.Scheme) {
		c.goal = append(c.goal, placed{stripe.Fragment{Object: c.object, Layout: c.layout, Index: i}.Name(), n})
	}
	if !c.layout.Valid() {
		for _, n := range r.holders[g] {
			c.goal = append(c.goal, placed{c.object, n})
		}
	}
}

// intact returns the part of that name on that node, unless it is damaged.
func (c *census) intact(want placed) (heldPart, bool) {
	i := slices.IndexFunc(c.parts, func(p heldPart) bool { return p.node == want.node && p.Name == want.name && !p.Damaged })
	if i < 0 {
		return heldPart{}, false
	}
	return c.parts[i], true
}

// count returns the number of undamaged copies, or of a scheme's different fragments, wherever they are.
func (c *census) count(s stripe.Scheme) int {
	copies, indexes := 0, uint(0)
	for _, p := range c.parts {
		switch f, ok := stripe.Parse(p.Name); {
		case p.Damaged || f.Scheme != s:
		case ok:
			indexes |= 1 << f.Index
		default:
			copies++
		}
	}
	return copies + bits.OnesCount(indexes)
}

func (c *census) isReadable() bool {
	return c.count(stripe.Scheme{}) > 0 || slices.ContainsFunc(stripe.Schemes[:], func(s stripe.Scheme) bool { return c.count(s) >= s.Data })
}

// isShort reports whether the object has fragments, and neither all of a scheme's nor all its copies.
func (c *census) isShort(replicas int) bool {
	whole := func(s stripe.Scheme) bool { return c.count(s) == s.Width() }
	return c.coded && c.count(stripe.Scheme{}) < replicas && !slices.ContainsFunc(stripe.Schemes[:], whole)
}

// supplier returns the node that is to supply a part: one that has just that, or else a copy, or else any fragment.
// Among equals it goes by the object, so all nodes share the work. If two of them differ on it, work is only done twice, or later.
func (c *census) supplier(part string) placement.Node {
	rank := func(p heldPart) int {
		switch {
		case p.Damaged:
			return 0
		case p.Name == part:
			return 3
		case p.Name == c.object:
			return 2
		}
		return 1
	}
	score := func(p heldPart) uint64 { return topology.Score(uint64(c.layout.Sum), uint64(p.node)) }
	return slices.MaxFunc(c.parts, func(a, b heldPart) int { return cmp.Or(rank(a)-rank(b), cmp.Compare(score(a), score(b))) }).node
}

// duties returns the indexes in the goal of the parts that this node is to supply now.
func (r *round) duties(c *census) (duties []int) {
	if r.repairsOnly && !c.isShort(r.Replicas) {
		return nil
	}
	for i, want := range c.goal {
		switch _, ok := c.intact(want); {
		case ok:
		case r.silent[want.node].Load() || r.refusing[want.node].Load():
			if !c.isShort(r.Replicas) {
				return nil // a part of the goal would only take room
			}
		case c.supplier(want.name) == r.ownNode():
			duties = append(duties, i)
		}
	}
	if len(duties) > 0 && !c.isReadable() { // fragments can still be passed on as they are
		return slices.DeleteFunc(duties, func(i int) bool { return !r.has(c, c.goal[i].name) })
	}
	return duties
}

func (r *round) has(c *census, part string) bool {
	_, ok := c.intact(placed{part, r.ownNode()})
	return ok
}

func (r *round) supply(ctx context.Context, c *census, duties []int) error {
	s, size := r.server, c.layout.Size
	asTheyAre := !slices.ContainsFunc(duties, func(i int) bool { return !r.has(c, c.goal[i].name) })
	if asTheyAre && c.layout.Valid() {
		size = uint32(c.layout.FragmentBytes())
	}
	if err := s.fetcher.rate.wait(ctx, size); err != nil {
		return err
	}
	leave, err := s.fetcher.memory.enter(ctx, int64(size)*5/2) // what was read, the object, and its parity
	if err != nil {
		return err
	}
	defer leave()
	if asTheyAre {
		err = r.passOn(ctx, c, duties)
	} else {
		err = r.recode(ctx, c, duties)
	}
	if errors.Is(err, blob.ErrNotFound) { // it was deleted meanwhile
		return nil
	}
	return err
}

func (r *round) passOn(ctx context.Context, c *census, duties []int) error {
	for _, i := range duties {
		part, err := r.server.volume.ReadOnce(c.goal[i].name, 0, blob.ToEnd)
		if err != nil {
			return err
		}
		if r.send(ctx, c.goal[i], part.Span, "moved") {
			part.Release()
		}
	}
	return nil
}

// recode makes parts from the whole object.
func (r *round) recode(ctx context.Context, c *census, duties []int) (err error) {
	var object volume.Reading
	how, own := "rebuilt", r.has(c, c.object)
	if own {
		how = "coded"
		if c.coded {
			how = "resumed"
		}
		object, err = r.server.volume.ReadOnce(c.object, 0, blob.ToEnd)
	} else {
		object.Data, err = r.server.readWhole(ctx, r.Map, c.object, c.layout.Size)
		object.Span = checksum.Seal(c.object, object.Data)
	}
	if err != nil {
		return err
	}
	if object.Sum() != c.layout.Sum {
		return fmt.Errorf("%s does not have the sum that its writer gave it", c.object)
	}
	parts := slices.Repeat([][]byte{object.Data}, len(c.goal))
	if c.layout.Valid() {
		parts, err = c.layout.Encode(object.Data)
		if err != nil {
			return err
		}
	}
	var sends sync.WaitGroup
	sent := make([]bool, len(duties))
	for at, i := range duties {
		sends.Go(func() { sent[at] = r.send(ctx, c.goal[i], checksum.Seal(c.goal[i].name, parts[i]), how) })
	}
	sends.Wait()
	if own && !slices.Contains(sent, false) {
		object.Release()
	}
	return nil
}

// send reports whether the part was stored. If not, the call may still be reading its memory.
func (r *round) send(ctx context.Context, to placed, part checksum.Span, how string) bool {
	if r.refusing[to.node].Load() {
		return false
	}
	s := r.server
	limited, cancel := context.WithTimeout(ctx, s.fetcher.timeoutFor(uint32(len(part.Data))))
	defer cancel()
	req := protocol.Puts{{Name: to.name, Object: part, Version: r.version}}
	var err error
	if r.isSelf(to.node) { // behind NAT, it may not reach its own address
		err = s.store(req[0])
	} else {
		_, err = s.pool.Call(limited, r.Members[to.node].Addr, protocol.MethodStore, req.Encode()...)
	}
	switch err := protocol.FromWire(err); {
	case err == nil:
		s.metrics.suppliedParts.WithLabelValues(how).Inc()
	case errors.Is(err, blob.ErrConflict): // it was deleted meanwhile
	case !r.refusing[to.node].Swap(true) && ctx.Err() == nil:
		s.logger.Warn("cannot give a peer its fragments", "peer", r.Members[to.node].Name, "error", err)
	}
	return err == nil
}

// conclude drops what this node need no longer hold, and counts the objects that are left short.
func (r *round) conclude(all []*census) {
	s := r.server
	var deleted []string
	var replaced, moved []volume.Entry
	for _, c := range all {
		if c.deleted {
			deleted = append(deleted, c.object)
		}
		reached, seated, lacking := len(c.goal) >= r.Replicas, false, false
		for _, want := range c.goal {
			p, ok := c.intact(want)
			reached = reached && p.Kept
			if r.isSelf(want.node) {
				seated, lacking = true, !ok
			}
		}
		if c.isShort(r.Replicas) {
			r.short.Add(1)
			if lacking && c.isReadable() && !r.refusing[r.self].Load() {
				r.lacking.Add(1)
			}
		}
		for _, p := range c.parts {
			switch {
			case !reached || p.node != r.ownNode() || slices.Contains(c.goal, placed{p.Name, p.node}):
			case p.Name == c.object && seated: // a reader that asks here is told of the fragments, so none can miss the object
				replaced = append(replaced, volume.Entry(p.Entry))
			default:
				moved = append(moved, volume.Entry(p.Entry))
			}
		}
	}
	if len(deleted) > 0 {
		s.volume.Delete(deleted)
	}
	s.dropMoved(r.assignment, moved)
	s.peers.withAssignment(func(current *assignment) {
		if current == r.assignment && len(replaced) > 0 {
			s.volume.Drop(replaced)
			s.metrics.codedCopies.Add(float64(len(replaced)))
		}
	})
}

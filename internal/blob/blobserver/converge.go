package blobserver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/checksum"
	"github.com/lanternwatch/shardlog/internal/blob/placement"
	"github.com/lanternwatch/shardlog/internal/blob/protocol"
	"github.com/lanternwatch/shardlog/internal/blob/stripe"
	"github.com/lanternwatch/shardlog/internal/blob/volume"
)

// Coding an object, rebuilding or moving a fragment, changing the scheme and going back to copies are all
// one job: ask every node what it has (census.go), supply the parts that the object should have, and drop the others.
//
// A node drops only its own parts, and only once every part that the object should have is durable on a node
// that means to keep it, by the same list of members. Within one list, an object only goes from a scheme that does
// not fit to copies or to one that does, or else to a stronger one. So no two forms are each dropped on the other's word.
// Within one form, the argument is that of Server.place. Nothing is recorded, so a crash leaves nothing to undo.

// supplyWorkers is enough for small fragments to share fsyncs.
const supplyWorkers = 8

// converge takes another turn whenever it has found a node unfit, so that others stand in for that one.
func (r *round) converge(ctx context.Context, objects []string) {
	all := r.survey(ctx, objects)
	for {
		refusals := r.refusals.Load()
		supplied := r.supplyAll(ctx, all)
		if len(supplied) == 0 {
			return
		}
		all = r.survey(ctx, supplied)
		if r.refusals.Load() == refusals {
			r.conclude(all)
			return
		}
	}
}

// supplyAll returns the objects for which this node had duties, and concludes the others.
func (r *round) supplyAll(ctx context.Context, all []*census) (supplied []string) {
	var others []*census
	var short []string
	var workers errgroup.Group
	workers.SetLimit(supplyWorkers)
	for _, c := range all {
		duties := r.duties(c)
		if len(duties) == 0 && c.short {
			short = append(short, c.object)
			continue
		}
		if len(duties) == 0 {
			others = append(others, c)
			continue
		}
		if c.short {
			r.sawShort.Store(true)
		} else if r.movingSince.IsZero() {
			r.movingSince = time.Now()
		}
		supplied = append(supplied, c.object)
		workers.Go(func() error { return r.supply(ctx, c, duties) })
	}
	if err := workers.Wait(); err != nil && ctx.Err() == nil {
		r.server.logger.Warn("cannot code a blob, or rebuild its fragments", "error", err)
	}
	r.conclude(others)
	if len(short) > 0 { // a part that moved while the nodes were asked may have been seen on neither
		r.conclude(r.survey(ctx, short))
	}
	return supplied
}

// duties returns the indexes in the goal of the parts that this node is to supply now.
func (r *round) duties(c *census) (duties []int) {
	if !c.short && (r.repairsOnly || r.hasMovedEnough()) {
		return nil
	}
	readable := c.stock.Readable() || r.has(c, c.object)
	inPieces := c.short && c.remains.Readable()
	for i, want := range c.goal {
		// Fragments that are too few to be read can still be passed on as they are.
		sure := readable || r.has(c, want.name)
		if !c.lacks(want) || !r.takes(want.node) || !sure && !inPieces {
			continue
		}
		supplier := r.supplier(c, want.name)
		if c.short && sure { // a peer has not stalled if what it tries can't be done
			r.noteOwed(supplier, c.object)
		}
		if supplier == r.ownNode() {
			duties = append(duties, i)
		}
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
		object.Data, err = r.server.readWhole(ctx, r.Map, r.version, c.object, c.layout.Size)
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
	case r.refuse(to.node, !errors.Is(err, protocol.ErrOldList)) && ctx.Err() == nil:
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
		seated := slices.ContainsFunc(c.goal, func(want placed) bool { return r.isSelf(want.node) })
		if c.short {
			r.short.Add(1)
			r.sawShort.Store(true)
		}
		if c.cramped {
			r.cramped.Add(1)
		}
		if r.awaits(c) {
			r.lacking.Add(1)
		}
		for _, p := range c.parts {
			switch {
			case p.node != r.ownNode() || !r.isSuperseded(c, p):
			case p.Name == c.object && seated: // a reader that asks here is told of the fragments, so none can miss the object
				replaced = append(replaced, volume.Entry(p.Entry))
			default:
				moved = append(moved, volume.Entry(p.Entry))
			}
		}
	}
	if len(deleted) > 0 {
		s.delete(deleted, r.version)
	}
	s.dropMoved(r.assignment, moved)
	s.peers.withAssignment(func(current *assignment) {
		if current == r.assignment && len(replaced) > 0 {
			s.volume.Drop(replaced)
			s.metrics.codedCopies.Add(float64(len(replaced)))
		}
	})
}

// isSuperseded reports whether this node may drop a part, since the goal is reached without it.
func (r *round) isSuperseded(c *census, p heldPart) bool {
	if len(c.goal) == 0 || slices.ContainsFunc(c.goal, c.lacks) || slices.Contains(c.goal, placed{p.Name, p.node}) {
		return false
	}
	passing := func(want placed) bool { held, _ := c.intact(want); return !held.Kept }
	if f, ok := stripe.Parse(p.Name); ok && f.Layout == c.layout && !c.final {
		// One fragment has moved ahead of the others. That must not give its zone more than it will have in the end.
		to := c.goal[f.Index]
		return !r.keeps(p.Name) && !passing(to) && r.inZoneOf(to.node, c.goal) <= r.inZoneOf(to.node, r.seatsOf(c, c.layout))
	}
	// Peers may be dropping their parts on the word of another scheme's fragments, but not on that of copies beside a scheme that fits.
	return !slices.ContainsFunc(c.goal, passing) && (c.final || c.layout.Valid() && p.Name == c.object)
}

func (r *round) inZoneOf(n placement.Node, goal []placed) (parts int) {
	for _, want := range goal {
		if want.node != nowhere && r.SharesZone(n, want.node) {
			parts++
		}
	}
	return parts
}

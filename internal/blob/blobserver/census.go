package blobserver

import (
	"context"
	"maps"
	"slices"

	"github.com/lanternwatch/shardlog/internal/blob/placement"
	"github.com/lanternwatch/shardlog/internal/blob/protocol"
	"github.com/lanternwatch/shardlog/internal/blob/stripe"
)

// An object's form is its copies, or the fragments of one scheme. Repair comes before conversion: its present
// form is made whole before any other is aimed at, and stays its goal for as long as that other is out of reach.

// census is what the nodes have of one object, and what they should have next.
type census struct {
	object  string
	deleted bool
	parts   []heldPart
	// stock has those of them that are intact, and on members.
	stock stripe.Stock
	// remains has the damaged ones too, whose intact chunks may add up to the object.
	remains stripe.Stock
	// coded is set if the object has any fragment, and short if none of its forms is whole besides.
	coded, short bool
	// holds is set if this node's host has a part that the present form counts on.
	holds bool
	// cramped is set if it would be given another form, or more spare fragments, but for want of room.
	cramped bool

	// layout is the goal's form. Its scheme is zero for copies.
	layout stripe.Layout
	// goal has a place for each copy, or for each fragment by index.
	goal []placed
	// final is set if the goal is the one that the members call for, so that it replaces all other forms.
	final bool
}

// placed is a part's name, and a node.
type placed struct {
	name string
	node placement.Node
}

// nowhere is the node of a part for which no host is left.
const nowhere placement.Node = -2

type heldPart struct {
	protocol.Part
	node placement.Node
}

func (r *round) survey(ctx context.Context, objects []string) []*census {
	replies := askAll(ctx, r, protocol.MethodSurvey, protocol.Survey(objects).Encode(),
		func() protocol.SurveyReply { return r.server.holdings(objects) },
		func(b []byte) (protocol.SurveyReply, error) { return protocol.DecodeSurveyReply(b, len(objects)) })
	all := make([]*census, len(objects))
	for i, object := range objects {
		all[i] = &census{object: object}
	}
	for _, n := range slices.Sorted(maps.Keys(replies)) { // so that all nodes come to the same goals
		reply := replies[n]
		if n >= 0 && (!reply.Accepting || reply.Version != r.version) {
			r.refuse(n, reply.Version == r.version)
		}
		for i, h := range reply.Holdings {
			all[i].deleted = all[i].deleted || h.Deleted && reply.Version >= r.version // see deletes.go
			for _, p := range h.Parts {
				p.Kept = p.Kept && reply.Version == r.version
				all[i].parts = append(all[i].parts, heldPart{p, n})
			}
		}
	}
	room := r.newRoom(ctx)
	for _, c := range all {
		r.takeStock(c)
		r.aim(c, room)
	}
	return all
}

// takeStock counts on the unfit nodes first. So of two that have the same fragment, the one that is left free can take another.
func (r *round) takeStock(c *census) {
	for _, unfit := range []bool{true, false} {
		for _, p := range c.parts {
			if p.node < 0 || r.unfit[p.node].Load() != unfit {
				continue
			}
			c.remains.Add(r.Members[p.node].Host, p.Name)
			if !p.Damaged {
				c.stock.Add(r.Members[p.node].Host, p.Name)
			}
		}
	}
}

// layoutOf has a zero scheme for a copy.
func layoutOf(p heldPart) stripe.Layout {
	if f, ok := stripe.Parse(p.Name); ok {
		return f.Layout
	}
	return stripe.Layout{Size: p.Size, Sum: p.Sum}
}

// aim sets an object's goal. It has none if it is gone, or while repair has yet to outvote other bytes under its name.
func (r *round) aim(c *census, room room) {
	if c.deleted || len(c.parts) == 0 {
		return
	}
	var has []stripe.Scheme
	copies := layoutOf(c.parts[0]).In(stripe.Scheme{})
	for _, p := range c.parts {
		l := layoutOf(p)
		if l.In(stripe.Scheme{}) != copies {
			return
		}
		if l.Valid() && !slices.Contains(has, l.Scheme) {
			has = append(has, l.Scheme)
		}
	}
	best, spare := c.stock.Best()
	present, wanted := copies.In(best.Scheme), copies.In(r.Scheme(has...))
	whole := false
	for _, s := range append([]stripe.Scheme{wanted.Scheme, best.Scheme, {}}, has...) {
		if hosts := c.stock.Hosts(copies.In(s)); len(hosts) >= r.Replicas && !slices.Contains(hosts, "") {
			present, whole = copies.In(s), true
			break
		}
	}
	c.coded = len(has) > 0
	c.short = c.coded && !whole
	c.holds = r.member && c.stock.Needs(r.Members[r.self].Host, present)

	seats := r.seatsOf(c, present)
	c.layout, c.goal, c.final = present, seats, present == wanted
	if c.short && r.lacksAZone() {
		c.goal, c.final = r.patch(c, present, seats), false
		r.ration(c, room, spare)
		if c.cramped {
			return
		}
	} else if r.attainable(c, seats) < len(seats) {
		c.goal, c.final = r.patch(c, present, seats), false
	}
	if present == wanted || c.short && r.canAdvance(c, c.goal) {
		return
	}

	next := r.seatsOf(c, wanted)
	attainable := r.attainable(c, next)
	// A part of the next form only takes room, unless it is safer than all that the present one can be.
	if attainable < len(next) && !(c.short && attainable-max(wanted.Data, 1) > spare) {
		return
	}
	// Coding copies frees room. Any other change waits for it, even if the object can lose nothing more:
	// that is true of nearly all once a zone is gone, and their copies would stop every write.
	if present.Valid() && !room.reserve(c, wanted, next) {
		c.cramped = true
		return
	}
	c.layout, c.goal, c.final = wanted, next, true
}

// seatsOf returns where each part of a form belongs, which is nowhere if the form does not fit the members.
func (r *round) seatsOf(c *census, form stripe.Layout) (seats []placed) {
	g := placement.GroupOf(c.object)
	nodes, width := r.holders[g], r.Replicas
	if form.Valid() {
		nodes, width = r.stripe(g, form.Scheme), form.Width()
	}
	for i := range width {
		seat := placed{c.object, nowhere}
		if form.Valid() {
			seat.name = stripe.Fragment{Object: c.object, Layout: form, Index: i}.Name()
		}
		if i < len(nodes) {
			seat.node = nodes[i]
		}
		seats = append(seats, seat)
	}
	return seats
}

// patch returns the goal for a form whose seats can't all be filled. A fragment moves if its seat is free, and other parts stay.
// Each missing one goes to a host that has none: its seat's, if that is only away or can take it, or else a stand-in's.
func (r *round) patch(c *census, form stripe.Layout, seats []placed) []placed {
	goal, hosts := slices.Clone(seats), c.stock.Hosts(form)
	var taken []placement.Node
	place := func(choose func(i int) (placement.Node, bool)) {
		for i := range goal {
			if goal[i].node != nowhere {
				continue
			}
			if n, ok := choose(i); ok {
				goal[i].node, taken = n, append(taken, n)
			}
		}
	}
	for i := range goal {
		goal[i].node = nowhere
	}
	place(func(i int) (placement.Node, bool) {
		seat := seats[i]
		other := func(p heldPart) bool {
			return p.node >= 0 && layoutOf(p) == form && p.Name != seat.name && r.SharesHost(seat.node, []placement.Node{p.node})
		}
		return seat.node, form.Valid() && !c.short && r.attainable(c, seats[i:i+1]) == 1 && !slices.ContainsFunc(c.parts, other)
	})
	place(func(i int) (placement.Node, bool) {
		for _, p := range c.parts {
			if i < len(hosts) && p.node >= 0 && !p.Damaged && p.Name == goal[i].name && r.Members[p.node].Host == hosts[i] {
				return p.node, true
			}
		}
		return nowhere, false
	})
	place(func(i int) (placement.Node, bool) {
		for _, seat := range seats {
			if seat.name == goal[i].name && seat.node != nowhere && !r.unfit[seat.node].Load() && !r.SharesHost(seat.node, taken) {
				return seat.node, true
			}
		}
		return nowhere, false
	})
	place(func(int) (placement.Node, bool) {
		return r.Refuge(placement.GroupOf(c.object), taken, func(n placement.Node) bool { return !r.takes(n) })
	})
	return goal
}

// intact returns the part of that name on that node, unless it is damaged.
func (c *census) intact(want placed) (heldPart, bool) {
	i := slices.IndexFunc(c.parts, func(p heldPart) bool { return p.node == want.node && p.Name == want.name && !p.Damaged })
	if i < 0 {
		return heldPart{}, false
	}
	return c.parts[i], true
}

func (c *census) lacks(want placed) bool {
	_, ok := c.intact(want)
	return !ok
}

// attainable counts the parts of a goal that are in place, or could be stored now.
func (r *round) attainable(c *census, goal []placed) (parts int) {
	for _, want := range goal {
		if !c.lacks(want) || r.takes(want.node) {
			parts++
		}
	}
	return parts
}

// canAdvance reports whether any missing part of a goal could be stored now.
func (r *round) canAdvance(c *census, goal []placed) bool {
	return slices.ContainsFunc(goal, func(want placed) bool { return c.lacks(want) && r.takes(want.node) })
}

// awaits reports whether an object keeps this node from being ready. A node can't know what its disk once had,
// wherever the seats are. So it answers for every short object that it has no part of, if that can still be mended.
func (r *round) awaits(c *census) bool {
	if !c.short || c.holds || !r.member {
		return false
	}
	_, spare := c.stock.Best()
	if c.cramped && spare > 0 && r.lacksAZone() {
		return false // it has all that there is room for
	}
	for n := range r.silent {
		if r.silent[n].Load() {
			spare++
		}
	}
	return spare >= 0 && slices.ContainsFunc(c.goal, func(want placed) bool {
		return want.node == nowhere || c.lacks(want) && !r.silent[want.node].Load()
	})
}

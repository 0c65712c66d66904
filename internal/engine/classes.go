package engine

import (
	"context"
	"slices"

	"github.com/lanternwatch/shardlog/internal/engine/agg"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// Classes stands for some events, as a Cube does, but can be stored. A Tabulator makes them.
// The block has one row for each class, with the fields that its events agree in, and the start of their cell of time.
type Classes struct {
	Block Block
	// Events counts those of each row.
	Events []uint64
	// States has, for each aggregate that they are added to, the classes' states of it. An element is
	// nil for count(*), and for an aggregate whose argument is the same all through a class.
	States []*States
}

// ScanClasses adds the events of the classes whose rows are within a range. The plan's filters, keys and
// weights must come to the same for a class's row as for each of its events, and raise the same warnings.
func (p *Partial) ScanClasses(ctx context.Context, c *Classes, within sql.Range) error {
	return p.scanThrough(ctx, c.Block, within, func(i int, own agg.Aggregator) agg.Aggregator {
		adder := agg.ClassAdder{Aggregator: own, Events: c.Events}
		if i < len(c.States) {
			adder.States = c.States[i]
		}
		return adder
	})
}

// scanThrough is Scan with a stand-in for each of a grouped plan's aggregators.
func (p *Partial) scanThrough(ctx context.Context, b Block, within sql.Range, standIn func(i int, own agg.Aggregator) agg.Aggregator) error {
	if p.env.Err != nil {
		return p.env.Err
	}
	g := p.state.(*groups)
	own := g.aggregates
	defer func() { g.aggregates = own }()
	g.aggregates = slices.Clone(own)
	for i := range own {
		g.aggregates[i].Aggregator = standIn(i, own[i].Aggregator)
	}
	return p.Scan(ctx, b, within)
}

// AddDifference adds the rows that addAll gives to a partial, less those that addGone gives, which must be among them and be
// scanned. If there is no telling what is left, as for Subtract, it adds nothing and reports false.
func (p *Partial) AddDifference(addAll, addGone func(*Partial) error) (ok bool, err error) {
	// Without dictionaries, in which the values that are gone would stay.
	plan := Counted(p.plan)
	shared := &Shared{plan: plan, fingerprint: plan.Fingerprint}
	gone := shared.NewPartial(p.env.Budget)
	defer gone.Release()
	if err := addGone(gone); err != nil {
		return false, err
	}
	if gone.Empty() {
		return true, addAll(p)
	}
	all := shared.NewPartial(p.env.Budget)
	defer all.Release()
	if err := addAll(all); err != nil {
		return false, err
	}
	encoded, err := all.Encode()
	if err != nil {
		return false, err
	}
	rest, ok := shared.Subtract(encoded, gone, nil, sql.AllTime)
	if !ok {
		return false, nil
	}
	return true, p.MergeBytes(rest.data)
}

// A Difference is some classes, less some of the rows that they count.
type Difference interface {
	AddClasses(context.Context, *Partial) error
	AddRemoved(context.Context, *Partial) error
}

// AddDifferences adds them to a partial together, since subtracting costs about as much as the result is large. It
// finds the few of which there is no telling what is left by halving, and returns those in their order.
func AddDifferences[D Difference](ctx context.Context, p *Partial, all []D) (unknown []D, err error) {
	each := func(add func(D, context.Context, *Partial) error) func(*Partial) error {
		return func(to *Partial) (err error) {
			for i := 0; i < len(all) && err == nil; i++ {
				err = add(all[i], ctx, to)
			}
			return err
		}
	}
	if len(all) == 0 {
		return nil, nil
	}
	switch added, err := p.AddDifference(each(D.AddClasses), each(D.AddRemoved)); {
	case added || err != nil:
		return nil, err
	case len(all) == 1:
		return all, nil
	}
	first, err := AddDifferences(ctx, p, all[:len(all)/2])
	if err != nil {
		return nil, err
	}
	second, err := AddDifferences(ctx, p, all[len(all)/2:])
	return slices.Concat(first, second), err
}

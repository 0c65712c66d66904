// Package engine runs plans over blocks. It does no I/O.
//
// A Partial accumulates one plan's result. Scan adds a block's rows to it, the
// Merge methods add other partials, and Finish turns it into an answer. The
// answer depends only on which events went in, not on their order or on how
// they were cut into blocks and partials.
//
// This package groups rows, and makes and encodes results (format_doc.go). It builds on:
//
//	topk    upper bounds, so that a top N merges only the groups that may be in it
//	agg     the state of each aggregate function
//	dict    numbers for values, shared by a node's queries
//	vector  selections, filters and kernels over one block
package engine

import (
	"context"
	"errors"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine/agg"
	"github.com/lanternwatch/shardlog/internal/engine/topk"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
	"github.com/lanternwatch/shardlog/internal/sql"
)

var errReleased = errors.New("the partial result was released")

// state is what a partial has accumulated: groups, or events.
type state interface {
	// scan adds the rows of the scanner's block that pass filter.
	scan(s *vector.Scanner, filter vector.Predicate)
	append(dst []byte, how agg.Encoding) []byte
	merge(in *agg.Input)
	finish(ctx context.Context, out *output) error
	empty() bool
	reset()
	Size() int
}

// Partial is a plan's result over the events that it has been given so far. It
// is for one goroutine at a time. After an error it may hold part of what was
// being added, so it gives that error until Reset.
type Partial struct {
	// Spread, if set, lets Append use more processors. It calls work for each number
	// below n, perhaps side by side, and returns when all are done.
	Spread func(n int, work func(i int))

	plan     *sql.Plan
	shared   *Shared
	filter   vector.Predicate // nil if the plan has none
	state    state
	warnings sql.Warnings
	in       agg.Input
	// pruned and numbered are set once such an encoding has been merged.
	pruned, numbered bool

	// meter is for the expressions that are evaluated outside a scanner.
	meter sql.Meter

	env agg.Env
}

// NewPartial returns an empty partial. A nil budget sets no limit.
func NewPartial(plan *sql.Plan, budget Budget) *Partial {
	return (&Shared{plan: plan, fingerprint: plan.Fingerprint}).NewPartial(budget)
}

// NewPartial returns an empty partial that uses the dictionaries.
func (s *Shared) NewPartial(budget Budget) *Partial {
	plan := s.plan
	p := &Partial{plan: plan, shared: s, warnings: s.found.warnings, filter: vector.CompileFilter(plan.Filter)}
	p.env = agg.Env{Plan: plan, Dictionaries: &s.dictionaries, Hurry: s.hurry, Budget: budget}
	p.meter.Reset(context.Background(), false)
	p.env.Meter = &p.meter
	if plan.Grouped {
		p.state = newGroups(p)
	} else {
		p.state = newEvents(p)
	}
	p.env.State = p.state
	return p
}

// Reset empties the partial and keeps its buffers, which makes it much cheaper
// than a new one for scanning and encoding one block after another.
func (p *Partial) Reset() {
	p.state.reset()
	p.warnings, p.env.Err, p.pruned, p.numbered, p.env.Shortcuts = p.shared.found.warnings, nil, false, false, 0
	p.env.Built, p.env.Output = 0, 0
	p.env.Charge(0)
}

// Release returns the partial's memory to its budget. Do not use it afterwards.
func (p *Partial) Release() {
	if p.env.Budget != nil && p.env.Charged > 0 {
		_ = p.env.Budget.Grow(int64(-p.env.Charged)) // Returning memory cannot fail.
	}
	if g, ok := p.state.(*groups); ok {
		g.table.Release()
	}
	*p = Partial{plan: p.plan, shared: p.shared, env: agg.Env{Err: errReleased}}
}

// Size is the memory that the partial is using, in bytes.
func (p *Partial) Size() int { return p.state.Size() }

// Under lets ctx cancel the partial's evaluations until end is called. Scan and
// Finish do that themselves, but merging events evaluates their order too.
func (p *Partial) Under(ctx context.Context) (end func()) {
	outer := p.meter
	p.meter.Reset(ctx, false)
	return func() { p.meter = outer }
}

// eval evaluates an expression outside a scanner. If the partial has failed, the value means nothing.
func (p *Partial) eval(e *sql.Expr, row []value.Value, w *sql.Warnings) value.Value {
	if p.env.Err != nil {
		return value.Null
	}
	v := p.meter.Eval(e, row, w)
	p.env.Fail(p.meter.Err())
	return v
}

// evalOutput is eval for a value that Finish may keep.
func (p *Partial) evalOutput(e *sql.Expr, row []value.Value, w *sql.Warnings) value.Value {
	v := p.eval(e, row, w)
	if bytes := len(v.Str()); bytes > vector.ShortStringBytes {
		p.env.Output += bytes
		_ = p.env.NoteBuilt(bytes, 0) // The environment keeps the error.
	}
	return v
}

// Scan adds the rows of b that are not hidden, pass the plan's filter and have
// a time within the given range. That range stands in for the plan's own, so a
// caller can cover a whole block or one slice of time for its cache. A slice of
// a sorted block costs only its own rows.
func (p *Partial) Scan(ctx context.Context, b Block, within sql.Range) error {
	if p.env.Err != nil || !within.Overlaps(b.Header.MinTime, b.Header.MaxTime) {
		return p.env.Err
	}
	if b.Rows != (block.Span{}) && !b.Chosen && !within.Empty() && !b.Header.AllIn(b.Rows, within.Min, within.Max) {
		p.env.Fail(errors.New("the columns lack rows that are in range"))
		return p.env.Err
	}
	s := vector.NewScanner(ctx, b, p.plan.Fields, within)
	defer s.Release()
	s.Meter.Reset(ctx, p.plan.Unlimited)
	s.Account = &p.env
	defer p.Under(ctx)()
	p.state.scan(s, p.filter)
	p.warnings |= s.Warnings
	p.env.Fail(s.Err)
	p.env.Fail(tooLarge(p.warnings))
	p.env.Charge(0)
	return p.env.Err
}

func tooLarge(w sql.Warnings) error {
	if w&sql.TooLarge != 0 {
		return apierr.New(apierr.QueryTooLarge, "an expression builds a string that is too long, or matches patterns against one")
	}
	return nil
}

// Wanted returns the times at which an event could still change the result. It
// narrows as a query for the latest or earliest events fills up, so go through
// the blocks in the order that NewestFirst gives and skip those outside it.
func (p *Partial) Wanted() sql.Range {
	if e, ok := p.state.(*events); ok {
		return e.wanted()
	}
	return sql.AllTime
}

// NewestFirst reports whether blocks are best scanned from the latest back.
func (p *Partial) NewestFirst() bool {
	e, ok := p.state.(*events)
	return ok && e.byTime != oldestFirst
}

// Merge adds what other holds. The two may then share memory, so they count as
// one when it comes to goroutines.
func (p *Partial) Merge(other *Partial) error {
	shared := p.shared.fingerprint == other.shared.fingerprint
	how := agg.Encoding{Shared: shared, WithoutBags: true}
	var indexes []topk.HeldIndex
	if g, ok := other.state.(*groups); ok && shared && other.env.Err == nil {
		indexes, how.Only = g.lendIndexes()
	}
	f, err := other.encode(how)
	p.env.Fail(err)
	_ = p.merge(agg.Input{Reader: *wire.NewReader(f.data), Trusted: true, Shared: shared, From: &other.env})
	return p.hold(indexes...)
}

// Empty reports whether merging the partial into another would change nothing.
func (p *Partial) Empty() bool { return p.env.Err == nil && p.warnings == 0 && p.state.empty() }

// Shortcuts returns those that were taken in encoding or finishing the partial.
func (p *Partial) Shortcuts() Shortcuts { return p.env.Shortcuts }

// IDLookups returns those of the latest Append. They outlive the partial.
func (p *Partial) IDLookups() []*IDLookup { return p.env.Lookups }

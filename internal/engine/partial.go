// Package engine runs plans over blocks. It does no I/O.
//
// A Partial accumulates one plan's result. Scan adds a block's rows to it, the
// Merge methods add other partials, and Finish turns it into an answer. The
// answer depends only on which events went in, not on their order or on how
// they were cut into blocks and partials.
//
// All meaning comes from sql.Expr.Eval. A scan saves work in two ways: it
// evaluates an expression once for all rows that have the same codes (memo.go),
// and it runs the commonest comparisons and aggregates on a column's codes
// directly (kernels.go). docs/formats/partial.md has the encoding.
//
// The rest spares work on large results, and changes no answer:
//
//	frozen.go, without.go      results for a cache, and taking deleted rows out of them
//	dictionary.go, renewal.go  numbers for a field's values, shared by a node's queries
//	ranking.go, pages.go       a top N that merges only the groups that may be in it
//	ask.go, leaders.go         replies that leave out what cannot matter
//	translation.go             one node's numbers in another's
//	numbering.go               distinct values sent as the reader's numbers
package engine

import (
	"context"
	"errors"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/exact"
	"github.com/lanternwatch/shardlog/internal/fault"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/wire"
)

// Block is what a scan reads.
type Block struct {
	Header *block.Header
	// Columns is asked for a column only once a row needs it.
	Columns Columns
	// Rows, unless it is zero, is the only rows that Columns' columns hold, as
	// Header.Between gives them for a scan's range. Hide does not take it.
	Rows block.Span
	// Hidden is the rows that deletes and retention have removed.
	Hidden RowSet
	// Absent is strings that are known not to be in their columns. It only spares
	// reading, and changes no result.
	Absent []Needle
}

// Columns gives a block's decoded columns by index. *block.Block is one.
type Columns interface {
	Column(i int) (*block.Column, error)
}

// Budget is charged for the memory that a partial has in use, and half as much
// again for the spare room of slices that grow by doubling. A running scan also
// has scratch space, of at most some tens of megabytes.
type Budget interface {
	// Grow charges n bytes, or returns them if n is negative. They count as
	// charged even after an error, which the partial passes on unchanged.
	Grow(n int64) error
}

var errReleased = errors.New("the partial result was released")

const (
	// chargeUnit is the step in which memory is charged, so that most small
	// blocks cost no call to a budget that other threads share.
	chargeUnit = 16 << 10
	// maxPartialBytes keeps every offset and id within 32 bits.
	maxPartialBytes = 1<<32 - 1<<29
)

// state is what a partial has accumulated: groups, or events.
type state interface {
	// scan adds the rows of the scanner's block that pass filter.
	scan(s *scanner, filter predicate)
	append(dst []byte, how encoding) []byte
	merge(in *input)
	finish(ctx context.Context, out *output) error
	empty() bool
	reset()
	size() int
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
	filter   predicate // nil if the plan has none
	state    state
	warnings sql.Warnings
	in       input
	bags     []*exact.Bags // of its percentiles
	inPlace  int           // of the latest encoding: see Frozen.Work
	// abridged and numbered are set once such an encoding has been merged.
	abridged, numbered bool
	lessons            []*Lesson
	shortcuts          Shortcuts

	budget  Budget
	charged int
	err     error
}

// NewPartial returns an empty partial. A nil budget sets no limit.
func NewPartial(plan *sql.Plan, budget Budget) *Partial {
	return (&Shared{plan: plan, key: plan.Fingerprint, fingerprint: plan.Fingerprint}).NewPartial(budget)
}

// NewPartial returns an empty partial that uses the dictionaries.
func (s *Shared) NewPartial(budget Budget) *Partial {
	plan := s.plan
	p := &Partial{plan: plan, shared: s, budget: budget, filter: compileFilter(plan.Filter)}
	if plan.Grouped {
		p.state = newGroups(p)
	} else {
		p.state = newEvents(p)
	}
	return p
}

// Reset empties the partial and keeps its buffers, which makes it much cheaper
// than a new one for scanning and freezing one block after another.
func (p *Partial) Reset() {
	p.state.reset()
	p.warnings, p.err, p.abridged, p.numbered, p.shortcuts = 0, nil, false, false, 0
	p.charge(0)
}

// Release returns the partial's memory to its budget. Do not use it afterwards.
func (p *Partial) Release() {
	if p.budget != nil && p.charged > 0 {
		_ = p.budget.Grow(int64(-p.charged)) // Returning memory cannot fail.
	}
	if g, ok := p.state.(*groups); ok {
		g.table.release()
	}
	*p = Partial{plan: p.plan, shared: p.shared, err: errReleased}
}

// Size is the memory that the partial is using, in bytes.
func (p *Partial) Size() int { return p.state.size() }

// charge brings the budget up to date with the state plus extra bytes of
// scratch space, and reports whether work may go on.
func (p *Partial) charge(extra int) bool {
	used := p.state.size()
	size := (used + used/2 + extra + chargeUnit - 1) / chargeUnit * chargeUnit
	if size != p.charged && p.budget != nil {
		p.fail(p.budget.Grow(int64(size - p.charged)))
	}
	p.charged = size
	if used > maxPartialBytes {
		p.fail(fault.New(fault.QueryTooLarge, "the query needs more than %d bytes in one place", maxPartialBytes))
	}
	return p.err == nil
}

func (p *Partial) fail(err error) {
	if p.err == nil {
		p.err = err
	}
}

// Scan adds the rows of b that are not hidden, pass the plan's filter and have
// a time within the given range. That range stands in for the plan's own, so a
// caller can cover a whole block or one slice of time for its cache. A slice of
// a sorted block costs only its own rows.
func (p *Partial) Scan(ctx context.Context, b Block, within sql.Range) error {
	if p.err != nil || !within.Overlaps(b.Header.MinTime, b.Header.MaxTime) {
		return p.err
	}
	if b.Rows != (block.Span{}) && !within.Empty() && !b.Rows.Covers(b.Header.Between(within.Min, within.Max)) {
		p.fail(errors.New("the columns lack rows that are in range"))
		return p.err
	}
	s := newScanner(ctx, b, p.plan.Fields, within)
	defer s.release()
	p.state.scan(s, p.filter)
	p.warnings |= s.warnings
	p.fail(s.err)
	p.fail(tooLarge(p.warnings))
	p.charge(0)
	return p.err
}

func tooLarge(w sql.Warnings) error {
	if w&sql.TooLarge != 0 {
		return fault.New(fault.QueryTooLarge, "an expression builds a string that is too long, or matches patterns against one")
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
	how := encoding{shared: shared, withoutBags: true}
	var books []heldBook
	if g, ok := other.state.(*groups); ok && shared && other.err == nil {
		books, how.only = g.lendBooks()
	}
	f, err := other.freeze(how)
	p.fail(err)
	_ = p.merge(input{Reader: *wire.NewReader(f.data), trusted: true, shared: shared, from: other})
	return p.hold(books...)
}

// Empty reports whether merging the partial into another would change nothing.
func (p *Partial) Empty() bool { return p.err == nil && p.warnings == 0 && p.state.empty() }

// Shortcuts is a set of the ways in which a partial has been spared work.
type Shortcuts uint8

// The shortcuts, which ShortcutNames has in the same order.
const (
	// SkippedPages says that a top N was found without merging all cached groups.
	SkippedPages Shortcuts = 1 << iota
	// LeadersOnly says that groups were left out of an encoding.
	LeadersOnly
	// Windows says that a percentile's numbers were.
	Windows
	// Numbers says that distinct values were written in the reader's numbers.
	Numbers
)

// ShortcutNames has a name for each bit of Shortcuts, from the lowest.
var ShortcutNames = []string{"pages", "leaders", "windows", "numbers"}

// Shortcuts returns those that were taken in encoding or finishing the partial.
func (p *Partial) Shortcuts() Shortcuts { return p.shortcuts }

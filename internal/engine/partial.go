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
package engine

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"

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
	// Only, unless it is nil, is the rows to look at. The others cost a bit each.
	Only RowSet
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

// ErrMalformed means that bytes are not an encoded partial of this plan.
var ErrMalformed = errors.New("malformed partial result")

var errReleased = errors.New("the partial result was released")

const (
	formatVersion = 6
	// abridgedMark is added to the version of an encoding that says what it leaves out.
	abridgedMark = 0x80
	// fingerprintBytes is how much of the plan's fingerprint an encoding carries.
	fingerprintBytes = 8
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

// encoding is how a partial is written.
type encoding struct {
	// withoutBags leaves out the numbers of exact percentiles, for a reader that
	// can take them from the partial itself and so save sorting them.
	withoutBags bool
	// shared lets values be written as their numbers in the partial's dictionaries.
	shared bool
	// only, unless it is nil, has the groups to write. If shared is set, none may
	// be in a dictionary, unless the keys are written apart.
	only []uint32
	// abridged adds what has been left out, here or before. ask may allow more to
	// be, except from the groups in whole.
	abridged bool
	ask      Ask
	whole    map[uint32]bool
	// numbered adds sets in another node's numbers.
	numbered bool
}

// groups yields those to write, out of n.
func (how *encoding) groups(n int) iter.Seq[uint32] {
	only := how.only
	if only != nil {
		n = len(only)
	}
	return func(yield func(uint32) bool) {
		for i := range uint32(n) {
			if only != nil {
				i = only[i]
			}
			if !yield(i) {
				return
			}
		}
	}
}

// input is an encoded partial that is being merged.
type input struct {
	wire.Reader
	// trusted bytes came from Freeze in this process. Others are also put
	// through the checks that cost more than merging does.
	trusted                    bool
	shared, abridged, numbered bool // as in encoding
	// from has the bags that were left out, if they were.
	from *Partial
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

// Frozen is an immutable, compact partial for a cache. Any number of goroutines
// may merge it into partials with the same Fingerprint: their Shared's, or else their plan's.
type Frozen struct {
	data    []byte
	inPlace int
	book    *book // more groups, or nil
	// numbered stands in for the rest if the partial had dictionaries.
	numbered *numbered
}

// Size is the memory that f holds, in bytes.
func (f Frozen) Size() int {
	if f.numbered != nil {
		return f.numbered.size
	}
	return cap(f.data) + f.book.size()
}

// Work is about how many bytes of keys and counts take as long to merge as f does.
// The sorted values of exact percentiles, which are searched where they lie, count
// for nothing, and numbers from a dictionary and the pages of a top N for little.
func (f Frozen) Work() int {
	if f.numbered != nil {
		return f.numbered.work
	}
	if f.book != nil {
		return len(f.data) + 2*len(f.book.pages)
	}
	return len(f.data) - f.inPlace
}

var encodeBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Freeze returns a copy of what the partial holds now.
func (p *Partial) Freeze() (Frozen, error) {
	f, err := p.freezeWhole()
	if err != nil {
		return Frozen{}, err
	}
	return p.shared.track(f)
}

func (p *Partial) freezeWhole() (Frozen, error) {
	if g, ok := p.state.(*groups); ok {
		if g.openAll(); p.err == nil && g.worthPaging() {
			return p.freezePaged(g)
		}
	}
	return p.freeze(encoding{shared: true})
}

func (p *Partial) freezePaged(g *groups) (Frozen, error) {
	b, others := g.makeBook()
	f, err := p.freeze(encoding{shared: true, only: others})
	f.book = b
	return f, err
}

func (p *Partial) freeze(how encoding) (Frozen, error) {
	if p.err != nil {
		return Frozen{}, p.err
	}
	const maxKept = 16 << 20
	buf := encodeBuffers.Get().(*[]byte)
	data := p.append((*buf)[:0], how)
	if cap(data) <= maxKept {
		*buf, data = data, bytes.Clone(data)
		encodeBuffers.Put(buf)
	}
	return Frozen{data: data, inPlace: p.inPlace}, p.err
}

// Append encodes the partial for MergeBytes on another node.
func (p *Partial) Append(dst []byte, ask Ask) ([]byte, error) {
	if p.err != nil {
		return dst, p.err
	}
	dst = p.append(dst, encoding{abridged: ask.Abridged, ask: ask})
	return dst, p.err
}

func (p *Partial) append(dst []byte, how encoding) []byte {
	p.inPlace = 0
	how.abridged, how.numbered, p.lessons = how.abridged || p.abridged, len(how.ask.Numbering) > 0 || p.numbered, nil
	dst = append(append(dst, formatVersion|byte(abridgedMark*oneIf(how.abridged)|numberedMark*oneIf(how.numbered))), p.fingerprint(how.shared)...)
	return p.state.append(wire.AppendUvarint(dst, p.warnings), how)
}

func (p *Partial) fingerprint(shared bool) []byte {
	if shared {
		return p.shared.fingerprint[:fingerprintBytes]
	}
	return p.plan.Fingerprint[:fingerprintBytes]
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

// MergeFrozen adds what f holds.
func (p *Partial) MergeFrozen(f Frozen) error {
	if p.err == nil {
		f, p.err = p.shared.resolve(f, p.budget)
	}
	if p.merge(input{Reader: *wire.NewReader(f.data), trusted: true, shared: true}) == nil && f.book != nil {
		return p.hold(f.book.held(f.book.size() / heldDiscount))
	}
	return p.err
}

// MergeBytes adds a partial that Append wrote, or fails with ErrMalformed. The
// partial may go on referring to data, so the caller must not reuse it.
func (p *Partial) MergeBytes(data []byte) error { return p.merge(input{Reader: *wire.NewReader(data)}) }

func (p *Partial) merge(from input) error {
	if p.err != nil {
		return p.err
	}
	in := &p.in
	*in = from
	version := in.Byte()
	in.abridged, in.numbered = version&abridgedMark != 0, version&numberedMark != 0
	p.abridged, p.numbered = p.abridged || in.abridged, p.numbered || in.numbered
	if version&^(abridgedMark|numberedMark) != formatVersion || !bytes.Equal(in.Raw(fingerprintBytes), p.fingerprint(in.shared)) {
		p.fail(fmt.Errorf("%w: it is of another plan or version", ErrMalformed))
		return p.err
	}
	p.warnings |= sql.Warnings(in.Uvarint())
	p.state.merge(in)
	if in.Done() != nil {
		p.fail(ErrMalformed)
	}
	*in = input{}
	p.charge(0)
	return p.err
}

package engine

import (
	"context"
	"encoding/binary"
	"errors"

	"github.com/lanternwatch/shardlog/internal/engine/agg"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// In an incident many people open the same panels, each with a filter of their own. A shared scan does once what their plans have in common:
//
//  1. Each distinct filter is evaluated once for a block, into a set of rows.
//  2. The rows that pass the same filters are a stratum (strata.go).
//  3. Plans with the same keys are a family. Its rows are put in groups once, and each of its distinct
//     aggregates takes each row once, with the stratum as one more key (family.go).
//  4. After the last block, each plan merges the states of the strata that pass its filter.
//
// A filter or a key that raises a warning, fails or takes long over a block is thrown away, and no aggregate is shared that could
// warn of it. Its plans then scan that block for themselves. So all of that happens to a plan just as it would without the others.
// journal/shared-scans.md has what each part gains.

const (
	// minSharedRows pay for the setting up.
	minSharedRows = 1 << 14
	// maxUnitsPerRow bounds the work of a filter or a key, in the units of a sql.Meter.
	maxUnitsPerRow = 1 << 10
	// A shared scan is full from fullBytes on.
	fullBytes = 128 << 20
)

var errNotShared = errors.New("the work is left to each plan")

// A SharedScan does the work that some grouped plans have in common. It is for one goroutine until it is sealed, and immutable from then on.
// A nil one shares nothing.
type SharedScan struct {
	members  map[*Shared]*member
	filters  []*selected
	families []*family
	budget   Budget
	hurry    bool
	// charged is what the encoded states have been charged.
	charged int64
}

// A member is one of a shared scan's plans.
type member struct {
	*Shared
	filter *selected
	// family is nil unless measures has one for each of the plan's aggregates, and then one that counts rows. index is its place there.
	family   *family
	measures []*sharedMeasure
	index    int
	// wants is set if it is to get the latest block's rows, and taken if its family has them. any is set once that has had some.
	wants, taken, any bool
}

// selected is the rows of the latest block that pass a filter.
type selected struct {
	// filter is a part of the plan.
	plan   *sql.Plan
	filter *sql.Expr
	// wanted counts the plans that are to get those rows.
	wanted int
	// rows means nothing unless the filter is known, which it is once it has been evaluated without a warning.
	rows         RowSet
	count        int
	tried, known bool
}

// NewSharedScan charges its states to a budget, which may be nil. The caller must Release it. With hurry it shares the work on a few rows too.
func NewSharedScan(plans []*Shared, budget Budget, hurry bool) *SharedScan {
	s := &SharedScan{members: make(map[*Shared]*member, len(plans)), budget: budget, hurry: hurry}
	var key []byte
	filters, families := map[string]*selected{}, map[string]*family{}
	filterOf := func(plan *sql.Plan, e *sql.Expr) *selected {
		key = appendIdentity(key[:0], e)
		f := filters[string(key)]
		if f == nil {
			f = &selected{plan: plan, filter: e}
			filters[string(key)], s.filters = f, append(s.filters, f)
		}
		return f
	}
	times := map[*Shared]int{} // A member stands for one partial.
	for _, shared := range plans {
		times[shared]++
	}
	for _, shared := range plans {
		plan := shared.plan
		if !plan.Grouped || plan.Pass != nil || plan.Unlimited || times[shared] > 1 {
			continue
		}
		m := &member{Shared: shared, filter: filterOf(plan, plan.Filter)}
		s.members[shared] = m
		if !aggregatesFields(plan) {
			continue
		}
		key = shared.appendDictionary(appendIdentity(append(key[:0], byte(vector.OneIf(plan.Counted))), plan.Keys...), plan.Keys...)
		f := families[string(key)]
		if f == nil {
			f = &family{first: shared}
			families[string(key)], s.families = f, append(s.families, f)
		}
		f.join(m, filterOf)
	}
	return s
}

// appendIdentity appends what is equal for the expressions of two plans only if they come to the same, and warn of the same rows.
func appendIdentity(key []byte, exprs ...*sql.Expr) []byte {
	key = binary.AppendUvarint(key, uint64(len(exprs)))
	for _, e := range exprs {
		if e == nil {
			key = append(key, 0)
			continue
		}
		key = appendIdentity(e.AppendIdentity(append(key, 1, byte(vector.OneIf(e.Warn != 0)))), e.Args...)
	}
	return key
}

func (s *Shared) appendDictionary(key []byte, exprs ...*sql.Expr) []byte {
	if d := s.dictionaries.For(exprs...); d != nil {
		return binary.AppendUvarint(append(key, 1), d.Serial)
	}
	return append(key, 0)
}

// Add works on the rows that Scan would take of b, which are about so many, for the plans that want them. Each of those must then call ScanRest.
// An error concerns them all.
func (s *SharedScan) Add(ctx context.Context, b Block, within sql.Range, rows int64, wants func(*Shared) bool) error {
	for _, f := range s.filters {
		f.wanted, f.tried, f.known = 0, false, false
	}
	// Columns that lack rows in range would be refused, or were chosen for one plan.
	worthwhile := (rows >= minSharedRows || s.hurry) && within.Overlaps(b.Header.MinTime, b.Header.MaxTime) &&
		(b.Rows.Len() == 0 || b.Header.AllIn(b.Rows, within.Min, within.Max))
	for _, m := range s.members {
		m.wants, m.taken = worthwhile && wants(m.Shared), false
		m.filter.wanted += vector.OneIf(m.wants)
	}
	if !worthwhile {
		return nil
	}
	w := &sharing{Context: ctx, SharedScan: s, block: b, within: within, rows: b.Header.Rows, scratch: sharingScratches.Get()}
	defer sharingScratches.Put(w.scratch)
	if b.Rows.Len() > 0 {
		w.rows = b.Rows.Len()
	}
	for _, f := range s.filters {
		if f.wanted > 1 && f.filter != nil {
			w.evaluate(f)
		}
	}
	if err := w.aggregate(); err != nil {
		return err
	}
	return ctx.Err()
}

// sharing is the work on one block. It is the context of each filter and key.
type sharing struct {
	context.Context
	*SharedScan
	*scratch
	block  Block
	within sql.Range
	// rows is the length of each RowSet, in rows.
	rows int
	// units is the work of the step under way. Once a step has had too many, no other begins.
	units     int
	overspent bool
}

// evaluate reports whether a filter is known.
func (w *sharing) evaluate(f *selected) bool {
	if !f.tried {
		f.tried, f.rows = true, w.emptied(f.rows)
		f.known = w.step(f.plan, vector.CompileFilter(f.filter), func(s *vector.Scanner, passed vector.Selection) bool {
			s.Mark(f.rows, passed)
			return true
		})
		f.count = f.rows.Count()
	}
	return f.known
}

// emptied returns an empty set for the block, in the memory of another if that has room.
func (w *sharing) emptied(rows RowSet) RowSet { return agg.Extend(rows[:0], (w.rows+63)/64) }

// step goes through the rows that pass a filter, with a plan's slots. It reports whether what visit made of them may be shared.
func (w *sharing) step(plan *sql.Plan, filter vector.Predicate, visit func(*vector.Scanner, vector.Selection) bool) bool {
	if w.overspent {
		return false
	}
	w.units = 0
	s := vector.NewScanner(w, w.block, plan.Fields, w.within)
	defer s.Release()
	s.Account = w
	finished := true
	s.EachChunk(filter, false, func(rows vector.Selection) bool {
		finished = visit(s, rows)
		return finished && s.Warnings == 0
	})
	return finished && s.Warnings == 0 && s.Err == nil
}

// Pause implements sql.Pauser.
func (w *sharing) Pause() error { return sql.Pause(w.Context) }

// CountWork implements sql.WorkLimiter. A view that is too costly can be dropped only for work of its own.
func (w *sharing) CountWork(units int) error {
	w.units += units
	w.overspent = w.overspent || w.units > maxUnitsPerRow*max(w.rows, minSharedRows)
	if w.overspent {
		return errNotShared
	}
	return nil
}

// NoteBuilt implements vector.StringAccount. Long strings are for the account of the plan that builds them.
func (w *sharing) NoteBuilt(int, int) error { return errNotShared }

// IsFull reports whether the plans should take their states now, and another shared scan the blocks that are left.
func (s *SharedScan) IsFull() bool {
	bytes := 0
	for _, f := range s.families {
		bytes += f.Size()
	}
	return bytes >= fullBytes
}

// Seal follows the last block.
func (s *SharedScan) Seal(ctx context.Context) error {
	for _, f := range s.families {
		if err := f.seal(ctx, s); err != nil {
			return err
		}
	}
	return nil
}

// Release returns the memory of the states to the budget.
func (s *SharedScan) Release() {
	if s == nil || s.budget == nil {
		return
	}
	for _, f := range s.families {
		s.charged, f.env.Charged = s.charged+int64(f.env.Charged), 0
	}
	_ = s.budget.Grow(-s.charged) // Returning memory cannot fail.
	s.charged = 0
}

// ShareScan is NewSharedScan, Add and Seal for one block. Like a scan's scratch space, the result is charged to no budget.
func ShareScan(ctx context.Context, plans []*Shared, b Block, within sql.Range, rows int64, hurry bool) (*SharedScan, error) {
	if len(plans) < 2 || rows < minSharedRows && !hurry {
		return nil, nil
	}
	s := NewSharedScan(plans, nil, hurry)
	if err := s.Add(ctx, b, within, rows, func(*Shared) bool { return true }); err != nil {
		return nil, err
	}
	return s, s.Seal(ctx)
}

func (s *SharedScan) memberOf(p *Partial) *member {
	if s == nil {
		return nil
	}
	return s.members[p.shared]
}

// HasStatesFor reports whether MergeShared has anything for a partial.
func (s *SharedScan) HasStatesFor(p *Partial) bool {
	m := s.memberOf(p)
	return m != nil && m.any
}

// ScanRest is Scan for the block and the range that a shared scan was last given, less what that has done.
func (p *Partial) ScanRest(ctx context.Context, s *SharedScan, b Block, within sql.Range) error {
	switch m := s.memberOf(p); {
	case m == nil || !m.wants:
	case m.taken:
		return p.env.Err
	case m.filter.known && p.filter != nil:
		own := p.filter
		defer func() { p.filter = own }()
		p.filter = vector.Among(m.filter.rows)
	}
	return p.Scan(ctx, b, within)
}

// MergeShared adds the rows that a sealed shared scan has taken for the partial's plan.
func (p *Partial) MergeShared(ctx context.Context, s *SharedScan) error {
	if s.HasStatesFor(p) && p.env.Err == nil {
		defer p.Under(ctx)()
		p.state.(*groups).mergeFamily(ctx, s.memberOf(p))
	}
	return p.env.Err
}

// ScanShared is ScanRest and MergeShared, for what ShareScan has returned.
func (p *Partial) ScanShared(ctx context.Context, s *SharedScan, b Block, within sql.Range) error {
	_ = p.ScanRest(ctx, s, b, within) // The partial keeps its error.
	return p.MergeShared(ctx, s)
}

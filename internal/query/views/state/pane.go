package state

import (
	"cmp"
	"context"
	"slices"

	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/views/grid"
	"github.com/lanternwatch/shardlog/internal/query/views/meta"
	"github.com/lanternwatch/shardlog/internal/query/views/tally"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A pane is a plan's result over a range of time. It is immutable.
//
// Invariant: in a state, the fragments of a pane that is not stale add up to the plan's
// result over exactly the epoch's rows in its share. Each pane holds this by
// itself. So panes may nest or overlap, and any of them may be dropped at any time.
type pane struct {
	share
	// span covers the times of the rows in the fragments, and is sql.NoTime if there are none.
	span      sql.Range
	fragments []*fragment // oldest first
	bytes     int64       // of the fragments
	// added and addedAt are meta.Pane's Rows and ChangedAt.
	added, addedAt int64
	history        tally.History
	// repaired is the count of deletes up to which it has been rid of their rows, if its fragments are older.
	repaired uint64
}

// setFragments is for a pane that is still being made.
func (p *pane) setFragments(fragments ...*fragment) {
	p.fragments, p.bytes = fragments, sizeOf(fragments)
}

// A fragment is the result over some of a pane's rows. Its bytes hold no pointers.
type fragment struct {
	engine.Encoded
	// deletes is the epoch's count of deletes when the fragment was made.
	deletes uint64
}

// What a pane and a fragment take besides their results.
const paneBytes, fragmentBytes = 144, 64

// contents is one view's part of a state. A draft changes a copy.
type contents struct {
	plan *sql.Plan
	// shared has the dictionaries whose numbers the fragments use.
	shared         *engine.Shared
	needs          fieldsNeeded
	triedBorrowing bool
	// panes are by their first times, and then the widest first.
	panes []*pane
}

// newContents returns nil if the flow lacks one of the plan's fields.
func (e *Epoch) newContents(plan *sql.Plan, share func(*sql.Plan) *engine.Shared) *contents {
	needs, has := e.needOf(meta.AppendStored(nil, plan.Fields))
	if !has {
		return nil
	}
	return &contents{plan: plan, shared: share(plan), needs: needs}
}

func (c *contents) clone() *contents {
	next := *c
	next.panes = slices.Clone(c.panes)
	return &next
}

func (c *contents) sort() {
	slices.SortStableFunc(c.panes, func(a, b *pane) int { return grid.Compare(a.times, b.times) })
}

// replace puts a pane in the place of any with the same times. The caller must sort.
func (c *contents) replace(p *pane) {
	c.panes = append(slices.DeleteFunc(c.panes, func(old *pane) bool { return old.times == p.times }), p)
}

func sizeOf(fragments []*fragment) (bytes int64) {
	for _, p := range fragments {
		bytes += fragmentBytes + int64(p.Size())
	}
	return bytes
}

// cover splits a window between the panes that usable admits, the widest first, and
// gaps. Each time in the window is in exactly one of them. A pane that reaches outside
// the window will do if all of its rows are inside, or if none is: an empty one then stands for it.
func cover(panes []*pane, window sql.Range, usable func(*pane) bool) (used []*pane, gaps []sql.Range) {
	if window.Empty() {
		return nil, nil
	}
	next := window.Min // the first time that is not accounted for
	for _, p := range panes {
		if p.times.Min > window.Max {
			break
		}
		clashes := p.times.Min < next && next != window.Min
		inside := p.span.Empty() || grid.Covers(window, p.span)
		if p.times.Max < next || clashes || !inside && grid.Overlap(window, p.span) || !usable(p) {
			continue
		}
		if p.times.Min > next {
			gaps = append(gaps, sql.Range{Min: next, Max: p.times.Min - 1})
		}
		if !inside {
			p = &pane{share: p.share, span: sql.NoTime}
		}
		used = append(used, p)
		if p.times.Max >= window.Max {
			return used, gaps
		}
		next = p.times.Max + 1
	}
	return used, append(gaps, sql.Range{Min: next, Max: window.Max})
}

// mergeInto adds fragments to a partial of their view.
func mergeInto(ctx context.Context, sum *engine.Partial, fragments []*fragment) error {
	for _, p := range fragments {
		if err := cmp.Or(ctx.Err(), sum.MergeEncoded(p.Encoded)); err != nil {
			return err
		}
	}
	return nil
}

// A Charger is a context that limits the memory of the fragments which are made under it.
type Charger interface{ Charge(bytes int64) error }

// seal makes a fragment of what a partial holds and of some more fragments, and empties the partial.
func seal(ctx context.Context, sum *engine.Partial, more []*fragment, deletes uint64) (*fragment, error) {
	return sealBy(ctx, sum, more, deletes, sum.Encode)
}

func sealBy(ctx context.Context, sum *engine.Partial, more []*fragment, deletes uint64,
	encode func() (engine.Encoded, error)) (*fragment, error) {
	defer sum.Reset()
	if err := mergeInto(ctx, sum, more); err != nil {
		return nil, err
	}
	encoded, err := encode()
	// Small fragments are bounded by the number of tasks.
	if charger, charged := ctx.(Charger); charged && err == nil && int64(encoded.Size())-sizeOf(more) > smallFragmentBytes {
		err = charger.Charge(int64(encoded.Size()) - sizeOf(more))
	}
	return &fragment{encoded, deletes}, err
}

// fill adds what a partial holds to a pane that is still being made, which keeps one fragment at most.
func (p *pane) fill(ctx context.Context, sum *engine.Partial, span sql.Range, deletes uint64) error {
	if sum.Empty() {
		return nil
	}
	only, err := seal(ctx, sum, p.fragments, deletes)
	if err == nil {
		p.span = grid.Hull(p.span, span)
		p.setFragments(only)
	}
	return err
}

func sharesOf(panes []*pane, within sql.Range) []share {
	shares := make([]share, len(panes))
	for i, p := range panes {
		shares[i] = share{p.times.Intersect(within), p.owesFrom}
	}
	return shares
}

const (
	// A fragment of up to smallFragmentBytes costs less to write again than to have beside another.
	smallFragmentBytes = 600
	maxFragments       = 4
)

// absorbable returns how many of a pane's last fragments should be merged with a new one.
// It leaves the first frozen alone. The sizes are tiered, so that a trickle of late rows
// does not have a large fragment written again and again.
func absorbable(fragments []*fragment, frozen int) int {
	fragments = fragments[frozen:]
	switch n := len(fragments); {
	case n == 0:
		return 0
	case fragments[n-1].Size() <= smallFragmentBytes:
		return 1
	case n < maxFragments:
		return 0
	case sizeOf(fragments[1:]) < sizeOf(fragments[:1])/4:
		return n - 1
	default:
		return n
	}
}

package relational

import (
	"context"
	"slices"
	"sync/atomic"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// Kept holds the plan of a statement that repeats, between its runs. Planning
// takes a tenth as long as a cached aggregation does, and wrapping one should cost less.
// The zero value is empty, and it is safe for concurrent use.
//
// A dashboard sends the same statement with other times, as quoted literals or as
// parameters. The plan still holds if those times only go into the fragments
// of scans, which are made anew for each run.
type Kept struct{ plan atomic.Pointer[plan] }

// KeptBytes is the most memory that a Kept holds.
const KeptBytes = 128 << 10

// plan is a statement that is ready to run.
type plan struct {
	*planner
	query *query
	root  *operator
}

// quotedTime is a node of the plan that holds one of Statement.Times.
type quotedTime struct {
	text  *pg.String
	index int
}

// quoted binds a quoted literal.
func (b *binder) quoted(node *pg.Node) *pg.Node {
	text := node.GetAConst().GetSval().Sval
	index, isTime := b.Statement.Placeholders[text]
	if !isTime {
		// Expressions are matched by their text, so this literal may now be taken for one that will change.
		b.fixedTimes = b.fixedTimes || slices.Contains(b.Statement.Times, text)
		return node
	}
	bound := parse.TimeLiteral(b.Statement.Times[index])
	b.quotedTimes = append(b.quotedTimes, quotedTime{bound.GetAConst().GetSval(), index})
	return bound
}

// reusable reports whether the plan would be the same next time. What it has learnt of datasets, or of the session, may not be.
func (p *plan) reusable() bool {
	learnt := p.catalogTables > 0 || p.settingChanges != nil || p.listed != nil || len(p.described) > 0 || len(p.large) > 0
	return !learnt && !p.compiler.Folded().Now && !p.compiler.TypedByValue() && p.Statement.Explain == parse.NoExplain && p.planningBytes <= KeptBytes
}

// put keeps a plan that has just run, without any of that run's rows.
func (k *Kept) put(p *plan) {
	if k == nil || !p.reusable() {
		return
	}
	for _, forget := range p.forgetters {
		forget()
	}
	for _, v := range p.variables {
		v.likelyKnown = false
	}
	clear(p.registers)
	*p.execution = execution{Request: Request{Statement: p.Statement, Params: p.Params}, registers: p.registers, onlyScan: p.onlyScan}
	p.planning.Reset(context.Background(), false)
	k.plan.Store(p)
}

// take returns the kept plan, set up for a run, or nil. Until it is put back, other runs make their own.
func (k *Kept) take(ctx context.Context, req Request) *plan {
	if k == nil {
		return nil
	}
	p := k.plan.Swap(nil)
	if p == nil || !p.suits(req) {
		return nil
	}
	for _, t := range p.quotedTimes {
		t.text.Sval = req.Statement.Times[t.index]
	}
	registers, onlyScan := p.registers, p.onlyScan
	*p.execution = *newExecution(ctx, req)
	p.registers, p.onlyScan = registers, onlyScan
	return p
}

// suits reports whether a request differs from the last one only in what the plan does not depend on.
func (p *plan) suits(req Request) bool {
	if p.Statement.Tree != req.Statement.Tree {
		return false
	}
	folded, old, times := p.compiler.Folded(), p.Statement.Times, req.Statement.Times
	sameParam := func(a, b value.Value) bool {
		return a == b || !folded.Params && a.Kind() == b.Kind() && sql.IsTime(a) && sql.IsTime(b)
	}
	if !slices.EqualFunc(p.Params, req.Params, sameParam) {
		return false
	}
	if slices.Equal(old, times) {
		return true
	}
	if folded.Times || p.fixedTimes || len(times) > maxChangingTimes {
		return false
	}
	for i := range times {
		// Times that were equal may have been bound as one.
		first := slices.Index(old, old[i])
		if times[i] != times[first] || !sql.IsTime(value.String(old[i])) || !sql.IsTime(value.String(times[i])) {
			return false
		}
	}
	return true
}

// maxChangingTimes bounds the work of suits, which is quadratic.
const maxChangingTimes = 64

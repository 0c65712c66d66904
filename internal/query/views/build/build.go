// Package build makes the panes that it is ordered to, from blocks, slices and kept rows. It never chooses which.
//
// There are three ways, which give the same panes at different costs:
//
//	scan.go   holds the blocks in memory together, and suits many narrow panes; only this way reads slices
//	sweep.go  passes over one block at a time, side by side, and suits a busy dataset's minutes
//	bulk.go   makes one wide pane by a long scan that other nodes share
package build

import (
	"context"

	"github.com/lanternwatch/shardlog/internal/admit/budget"
	"github.com/lanternwatch/shardlog/internal/admit/sched"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/views/grid"
	"github.com/lanternwatch/shardlog/internal/query/views/meta"
	"github.com/lanternwatch/shardlog/internal/query/views/saved"
	"github.com/lanternwatch/shardlog/internal/query/views/state"
	"github.com/lanternwatch/shardlog/internal/query/views/tally"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A Target is a view that is to get panes.
type Target struct {
	View state.ViewID
	Plan *sql.Plan
	// Slices have the view's Result for some times.
	Slices meta.Slices
	Result saved.ResultID
	// RemnantBytes bounds a remnant of so many rows. It is nil if the view should leave none.
	RemnantBytes func(rows int64) int64
	// Spreader has other nodes help with a bulk scan. It may be nil.
	Spreader scan.Spreader
}

// An Order asks for one pane.
type Order struct {
	*Target
	Times sql.Range
	// Rows is as in meta.Pane.
	Rows int64
}

// A Runner accounts for a build's work.
type Runner interface {
	// NoteParts is told of parts that are about to be read for so many views.
	NoteParts(parts []scan.Part, views int)
	// NoteWork is told of other work, and of the rows that it reads.
	NoteWork(work, rows int64)
	// OnView runs some work for a view. If that fails by the view's own fault, it has the view dropped and returns nil.
	// It returns an error of the memory budget instead.
	OnView(ctx context.Context, v state.ViewID, work func(context.Context) error) error
	// OpenMemory returns an account apart from the job's.
	OpenMemory() *budget.Account
}

// A Builder adds panes to a draft. Its methods are called holding Slot, and may return without it.
type Builder struct {
	Runner
	Draft   *state.Draft
	Job     *scan.Job
	Slot    *sched.Slot
	Scanner *scan.Scanner
	Store   *saved.Store
}

// A pane is an order that the draft has accepted.
type pane struct {
	*state.NewPane
	target *Target
	from   *recipe
	// unusable is set if a slice turned out to be so. The pane is then left for the next build.
	unusable bool
}

// A recipe is shared by the panes that have the same times.
type recipe struct {
	*meta.Recipe
	parts []scan.Part
}

// accept returns the panes of the orders that the draft does not refuse.
func (b *Builder) accept(orders []Order) (panes []*pane) {
	for _, o := range orders {
		if p := b.Draft.NewPane(o.View, o.Times, o.Rows); p != nil {
			panes = append(panes, &pane{NewPane: p, target: o.Target})
		}
	}
	return panes
}

func timesOf(panes []*pane) sql.Range {
	times := sql.NoTime
	for _, p := range panes {
		times = grid.Hull(times, p.Times())
	}
	return times
}

// planRecipes gives each pane its recipe, and returns the distinct ones. The slices must have all of the panes' results.
func (b *Builder) planRecipes(panes []*pane, from meta.Slices) (recipes []*recipe) {
	near, byTimes := b.Draft.BlocksOver(timesOf(panes)), map[sql.Range]*recipe{}
	for _, p := range panes {
		p.from = byTimes[p.Times()]
		if p.from == nil {
			r := meta.RecipeFor(near, from, p.Times())
			p.from = &recipe{r, state.PartsOf(r.Parts, b.Draft.Snapshots(), sql.AllTime)}
			byTimes[p.Times()], recipes = p.from, append(recipes, p.from)
		}
	}
	return recipes
}

// insert gives the draft the finished panes.
func (b *Builder) insert(panes []*pane, how tally.Event) {
	finished := make([]*state.NewPane, len(panes))
	for i, p := range panes {
		finished[i] = p.NewPane
	}
	b.Draft.Insert(finished)
	b.Draft.Counts.Add(how, len(panes))
}

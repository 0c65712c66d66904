// Package policy decides what views do: which are kept, built, saved and dropped, and whether a query waits or scans.
//
// It is pure. Each order follows from the arguments: demand (View), costs (package meta), and load and time (Moment). What the
// policy has learned lives in values that its caller keeps and passes back: Capacity, Pace, BuildPace and Wait.
// It sees no row and no result, so a wrong decision costs only time. The tests of package query run a random policy to show that.
package policy

import (
	"time"

	"github.com/lanternwatch/shardlog/internal/query/views/meta"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A Policy gives the orders that change a set's state, or choose how a query is answered. Limits is the one that nodes use.
type Policy interface {
	// Admit and Review choose the views (ranking.go, capacity.go).
	Admit(v *View, c Candidate, set *Capacity, at Moment) Admission
	Review(r Review, set *Capacity, at Moment) Drops

	// Read and Patience choose between waiting and scanning (wait.go).
	Read(q *Query, w *Wait, at Moment) ReadOrder
	Patience(q *Query, w *Wait, p Progress, at Moment) WaitOrder

	// NextStep and Repair choose what a set does next (steps.go).
	NextStep(s Status, p *Pace, at Moment) Step
	Repair(all []meta.Repair, room Room) RepairOrder

	// These shape the rows in memory (flow.go).
	Open(f meta.Flow, p *Pace, room Room) meta.Opening
	CloseUntil(f meta.Flow, p *Pace, room Room, at Moment) int64
	Retire(f meta.Flow, views []*View, p *Pace, room Room, at Moment) meta.Retirement
	Backfill(lacked sql.Range, f meta.Flow, p *Pace, room Room) (times sql.Range, width int64)
	Edges(views []*View, site Site, p *Pace, panes PaneFinder) []Edge

	// These shape the panes (build.go, tidy.go).
	KeepPanes(v *View, site Site) sql.Range
	Folds(v *View, site Site) bool
	CatchesUpEarly(v *View) bool
	HolesToFold(n *Need, kept func(sql.Range) []sql.Range) []sql.Range
	Build(needs, followers []*Need, site Site, p *BuildPace, room Room, at Moment) BuildOrder
	Rollups(v *View, panes []meta.Pane, width int64, site Site, room Room) []meta.Rollup
	Consolidations(v *View, panes []meta.Pane, site Site) []sql.Range

	// Save chooses the next slices of a shard (save.go).
	Save(s SaveSite) SaveOrder
}

// Processors says how short a node is of them. Each level includes what the lower ones leave out.
type Processors int

const (
	// Idle means that there is time for work which can be done without.
	Idle Processors = iota
	// Busy means that there is none.
	Busy
	// Queueing means that several tenants' short queries wait for their turns. Only views that pay are kept.
	Queueing
	// Starved means that threads wait long for a core. Large scans that a step will make needless are refused.
	Starved
)

// A Moment is the time, and the node's load then.
type Moment struct {
	Now time.Time
	CPU Processors
	// Memory is how much the process should give up, as a part of what views may hold.
	Memory float64
}

// shortOfMemory reports whether the node lacks more than its cache of columns can give up.
func (m Moment) shortOfMemory() bool { return m.Memory > 0.25 }

// frugal reports whether the node must not spend more on views than plain scans would cost.
func (m Moment) frugal() bool { return m.CPU >= Queueing || m.shortOfMemory() }

// A Site describes the epoch that an order is for.
type Site struct {
	// Cutoff and Floor are as in meta.Flow.
	Cutoff, Floor int64
	Retention     time.Duration
	// Phase is the set's, and is given only for Consolidations.
	Phase float64
	// The rest is set only for Build. Datasets are by snapshot.
	Datasets []*shard.Dataset
	Blocks   func(sql.Range) []meta.Block
	RowsIn   func(r sql.Range, limit int64) int64
}

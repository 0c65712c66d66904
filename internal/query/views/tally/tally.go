// Package tally counts what happens to a node's views.
package tally

import "sync/atomic"

// An Event is something that happens to views, and is counted.
type Event int

// The events.
const (
	Served            Event = iota // a group of shards was read from a view
	ServedFromFlow                 // it had no view, and was read from kept rows
	Advanced                       // a set moved to a new epoch
	Backfilled                     // a segment was read from blocks
	CaughtUp                       // a view's panes took in the late rows
	PaneFolded                     // from a segment
	PaneFromCube                   // one of those, without reading its rows
	PaneShared                     // one of those, or one that was built or swept, with states that were made once for many views
	PaneBorrowed                   // from another view
	PaneBuilt                      // from blocks
	PaneSwept                      // a minute at once
	PaneSweptFromFlow              // one of those, from kept rows
	PaneSweptInParts               // one of those, by passes that went side by side
	PaneBuiltInBulk                // by a long scan
	PaneRepaired                   // by subtracting deleted rows
	PaneSpoiled                    // deleted rows could not be subtracted
	PaneRolledUp                   // from narrower ones
	PaneConsolidated               // its fragments were merged into one
	Converted                      // a view moved to new dictionaries
	Evicted                        // a view was dropped for lack of memory
	Shed                           // a view was dropped because it saved too little work on a busy node
	Failed                         // a view was dropped because its plan failed or was too slow
	Reset                          // a set lost track of the log, and dropped its views
	Audited                        // a view agreed with a plain scan
	AuditMismatch                  // it did not, and was dropped
	SliceSaved                     // to the blob store
	SaveFailed                     // a slice was not saved
	RemnantSaved                   // a sweep's result spared a slice its scan
	SliceRead                      // a slice was fetched
	SliceServed                    // an answer had a pane that was built from one
	SliceRepaired                  // deleted rows were subtracted from a saved result
	SliceUnusable                  // a result could not be saved or used, and blocks took its place
	FetchedAhead                   // a block's rows, for an announced delete
	EdgeRead                       // the rows where some panels' next windows start
	IntakeCut                      // an advance had too much text to take in at once
	OrderRefused                   // an order of the policy made no sense, and was not carried out
	SummaryAudited                 // an answer from summaries agreed with a plain scan
	ServedInBands                  // a query was divided where it compares the time
	NumEvents
)

// Names has each event's label in the metrics.
var Names = [NumEvents]string{
	"served", "served_from_flow", "advanced", "backfilled", "caught_up", "pane_folded", "pane_from_cube", "pane_shared", "pane_borrowed",
	"pane_built", "pane_swept", "pane_swept_from_flow", "pane_swept_in_parts", "pane_built_in_bulk", "pane_repaired", "pane_spoiled",
	"pane_rolled_up", "pane_consolidated", "converted", "evicted", "shed", "failed", "reset", "audited", "audit_mismatch",
	"slice_saved", "save_failed", "remnant_saved", "slice_read", "slice_served", "slice_repaired", "slice_unusable",
	"fetched_ahead", "edge_read", "intake_cut", "order_refused", "summary_audited",
	"served_in_bands",
}

// Counts has a counter for each event. It is safe for concurrent use.
type Counts [NumEvents]atomic.Int64

// Add counts an event n times.
func (c *Counts) Add(e Event, n int) { c[e].Add(int64(n)) }

// A History is the set of events by which a pane got its rows or lost them. The audit samples each event alike.
type History uint64

// With adds an event.
func (h History) With(e Event) History { return h | 1<<e }

// Has reports whether the set has an event.
func (h History) Has(e Event) bool { return h&(1<<e) != 0 }

package policy

import (
	"math"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// Limits is the policy that nodes use. Its fields are the settings that small tests change.
type Limits struct {
	// paneLimit bounds a pane's rows times its seconds. A query scans half a pane at its
	// window's edge and merges the others, and this is where the two costs balance.
	paneLimit float64
	// segmentLimit is the same for a segment, and so for the panes that are folded from it. None is wider than widestSegment.
	segmentLimit  float64
	widestSegment int64
	// A segment is closed closeSegmentAfter its end, or later if producers lag.
	closeSegmentAfter int64
	// A field with ManyValues in the node's dictionary has its numbers from that in the flow.
	ManyValues int
	// backfillAfter is how old a flow is before it reads the rows from before its start.
	backfillAfter time.Duration
	// minRowsPerBlock keeps a range of time whole if its blocks have so few rows in it
	// that splitting would only have each of them opened more often.
	minRowsPerBlock int64
	// RollupWidths are the widths that panes are merged into.
	RollupWidths []int64
	// keepFine is how far ahead of a window's start the panes under a rollup are kept.
	// Further ahead they are dropped, and built again when the start comes near.
	keepFine int64
	// quietPane is how long a pane must have had no new rows before its fragments are merged.
	quietPane int64
	// waitRows is the most rows that a query scans itself rather than wait for a step.
	waitRows int64
	// A set advances every advanceEvery, or once advanceRows have come.
	advanceEvery time.Duration
	advanceRows  int64
	// stepRows is about how many rows one step reads, and holds in memory, at once.
	stepRows int64
	// stepBlocks is the most blocks that a build holds in memory at once.
	stepBlocks int
	// bulkRows is the fewest rows in a hole that are built in bulk.
	bulkRows int64
	// SearchRows is how many rows the first step of a repair searches.
	SearchRows int64
	// A flow may have lateRows late rows however few others come, and keeps them for lateLife even if no alert owes them.
	lateRows int
	lateLife time.Duration
	// A flow keeps the rows that are dated ahead while they are at most earlyRows.
	earlyRows int
	// A table's hidden rows are still in memory, so none is kept past maxTableAge, even while the log's time stands still.
	maxTableAge time.Duration
	// tidyEvery, ForgetEvery and auditEvery are the periods of upkeep.
	tidyEvery, ForgetEvery, auditEvery time.Duration
	// rushLasts is how long the rules keep coming that are due at the start of each minute.
	rushLasts time.Duration
	// After an audit, a node waits auditRest times as long as it computed.
	auditRest time.Duration
	// longestGap is the most time between two batches of new fields.
	longestGap time.Duration
	// stuckAfter is how long deletes may hold up a build before it holds up them.
	stuckAfter time.Duration
	// RegroupAfter is how long queries must ask for other shards before a set follows them.
	RegroupAfter time.Duration
	// TakeOverAfter is how long queries must come to a standby before it builds panels that they did not ask for.
	TakeOverAfter time.Duration

	// A window that reaches longReach back is swept, and may be left to summaries.
	longReach int64
	// A view is saved in a shard if its window reaches minSavedReach back, and has minSavedRows there.
	minSavedReach, minSavedRows int64
	series                      []Series // by reach
	// A block of stableRows is not merged again.
	stableRows uint32
	// A slice is made of minSliceRows to maxSliceRows that no other has, or of more if it is NarrowestSlice wide.
	minSliceRows, maxSliceRows, NarrowestSlice int64
	// closeAfter is how long events take to reach stable blocks, and resaveAfter how long a slice stays as it is despite deletes.
	closeAfter, resaveAfter int64
	// saveEvery is how often a shard is looked at for something to save.
	saveEvery time.Duration
}

// Normal returns the limits for production.
func Normal() *Limits {
	return &Limits{
		paneLimit: 5e6, minRowsPerBlock: 256, ManyValues: 1 << 11,
		segmentLimit: 6e6, widestSegment: 5 * value.Minute, closeSegmentAfter: value.Second,
		backfillAfter: assumedPeriod,
		RollupWidths:  []int64{value.Minute, 5 * value.Minute, value.Hour, value.Day},
		keepFine:      65 * value.Minute, quietPane: 90 * value.Second,
		waitRows: 1 << 16, advanceEvery: 10 * time.Second, advanceRows: 1 << 18,
		stepRows: 1 << 21, stepBlocks: 1 << 16, bulkRows: 1 << 23, SearchRows: 1 << 24,
		earlyRows: 1 << 17, lateRows: 1 << 19, lateLife: 2 * time.Minute, maxTableAge: 20 * time.Minute,
		tidyEvery: 10 * time.Second, ForgetEvery: 10 * time.Second, auditEvery: 10 * time.Second,
		longestGap: 8 * time.Second, stuckAfter: time.Second, RegroupAfter: 10 * time.Second, TakeOverAfter: 2 * time.Second,
		longReach: 12 * value.Minute, minSavedReach: 150 * value.Minute, minSavedRows: 1 << 20, stableRows: 1 << 16,
		series: []Series{
			{reach: 60 * value.Hour, Resolution: 15 * value.Minute, widest: value.Hour, mergeFrom: 15 * value.Minute},
			{reach: math.MaxInt64, Resolution: value.Hour, widest: value.Day, mergeFrom: 15 * value.Minute},
		},
		minSliceRows: 1 << 18, maxSliceRows: 1 << 22, NarrowestSlice: value.Minute,
		closeAfter: 40 * value.Second, resaveAfter: 6 * value.Hour, saveEvery: time.Minute,
		rushLasts: 5 * time.Second, auditRest: 200,
	}
}

// Hurried has short periods and small panes, so that small tests reach all paths.
func Hurried() *Limits {
	return &Limits{
		paneLimit: 2e3, minRowsPerBlock: 8, ManyValues: 16,
		segmentLimit: 8e3, widestSegment: 5 * value.Second, closeSegmentAfter: value.Second / 4,
		backfillAfter: 50 * time.Millisecond,
		RollupWidths:  []int64{5 * value.Second, value.Minute, value.Hour},
		keepFine:      20 * value.Second, quietPane: 3 * value.Second,
		waitRows: 1 << 8, advanceEvery: time.Second, advanceRows: 1 << 13,
		stepRows: 1 << 16, stepBlocks: 8, bulkRows: 1 << 12, SearchRows: 1 << 16,
		earlyRows: 1 << 11, lateRows: 1 << 12, lateLife: time.Second / 2, maxTableAge: 40 * time.Second,
		tidyEvery: time.Second, ForgetEvery: time.Second, auditEvery: 250 * time.Millisecond,
		longestGap: 200 * time.Millisecond, stuckAfter: 100 * time.Millisecond, RegroupAfter: time.Second,
		longReach: 25 * value.Second, minSavedReach: 25 * value.Second, minSavedRows: 1 << 11, stableRows: 1 << 8,
		series: []Series{
			{reach: 100 * value.Second, Resolution: 5 * value.Second, widest: 15 * value.Second},
			{reach: math.MaxInt64, Resolution: 15 * value.Second, widest: 5 * value.Minute, mergeFrom: 30 * value.Second},
		},
		minSliceRows: 1 << 9, maxSliceRows: 1 << 16, NarrowestSlice: 5 * value.Second,
		closeAfter: 2 * value.Second, resaveAfter: value.Minute, saveEvery: time.Second / 2, auditRest: 10,
	}
}

// These bound the work and the memory of the package that carries orders out.
const (
	// KeepOldStates is how long a state stays readable after the next epoch, for statements that hold snapshots. At most
	// MaxStates are kept.
	KeepOldStates, MaxStates = 3 * time.Second, 12
	// A set that has not advanced for MaxLag, or has MaxChanges to take in, starts afresh.
	// That also bounds how long it keeps deleted rows while steps fail.
	MaxLag, MaxChanges = 2 * time.Minute, 1 << 17
	// RetryAfter is the pause after a step has failed.
	RetryAfter = 500 * time.Millisecond
	// A goroutine rests briefly after so many steps. That costs real work next to nothing, and
	// keeps steps that do nothing from taking a whole processor.
	StepsPerRest, BriefRest = 16, time.Millisecond
	// InterruptEvery keeps a stream of deletes from interrupting every optional read.
	InterruptEvery = 5 * time.Second
	// A delete reaches a dataset's shards within milliseconds. Taking it in from all of them
	// at once lets more panes subtract its rows, so an advance tries for that a few times.
	DeleteTries, DeletePause = 5, 10 * time.Millisecond
	// Deletes that come within DeleteGap of the last that were taken in call for no advance of their own.
	DeleteGap = time.Second
	// QuickRead is how long a step waits for a blob or the log, and PatientRead how long one does that no query waits for.
	QuickRead, PatientRead = time.Second, 8 * time.Second
	// LongStep is more than the scheduler takes for a short job.
	LongStep = 50 * time.Millisecond
	// TidyTime is about how long one step tidies.
	TidyTime = 50 * time.Millisecond
	// A view that has not moved to its new dictionaries within MaxConversionTime is dropped, since the old ones may hold deleted values.
	MaxConversionTime = 20 * time.Minute
	// MaxAnnouncedBlocks bounds the blocks whose rows wait to be fetched ahead of a delete.
	MaxAnnouncedBlocks = 1 << 16
	// RemnantLife outlasts the runs that a dashboard must have before it is saved.
	RemnantLife = 5 * time.Minute
	// BuildTurn is how long a build's step keeps its place in the node's queue. turnDelay is how much longer
	// a build waits there than one of the turn before.
	BuildTurn, turnDelay = time.Second, 10 * time.Second
	// WarmingLasts is how long a set counts as only warming after a handover last asked for it, unless a query comes.
	WarmingLasts = time.Second
	// SaveTimeout bounds the making of one shard's next slices.
	SaveTimeout = time.Minute
	// AuditTimeout bounds an audit, and MaxAuditPause the time between two.
	AuditTimeout, MaxAuditPause = time.Minute, 10 * time.Minute
	// An audit's window reaches up to AuditMargin past its sample. It picks one in AuditEmptyPanes of the panes without rows.
	AuditMargin, AuditEmptyPanes = value.Second, 8
)

// ReadTimeout is how long a step waits for a blob or the log. Queries may be waiting for the step, and must have time left to try
// for themselves. On a starved node they would do no better, and a step that gave up would leave each of them its work.
func ReadTimeout(at Moment) time.Duration {
	if at.CPU >= Starved {
		return PatientRead
	}
	return QuickRead
}

// AuditPause is the time from an audit that used so much processor time to the next.
func (z *Limits) AuditPause(used time.Duration) time.Duration {
	return min(max(z.auditRest*used, z.auditEvery), MaxAuditPause)
}

// MayAudit reports whether the node has processors for an audit.
func MayAudit(at Moment) bool { return at.CPU < Starved }

// Builders is how many builds a node with so many slots runs at once. As many shards may be saved at once.
func Builders(slots int) int { return max(slots/2, 2) }

// Scanners is how many queries may scan at once what a step will soon cover.
func Scanners(slots int) int { return max(slots/2, 1) }

// Helpers is how many more processors are worth taking for so many rows in memory, counted once for each view.
func Helpers(rows int64, slots int) int {
	const rowsPerHelper = 1 << 23
	return min(int(rows/rowsPerHelper), slots-1)
}

// ResetPause is how long a set goes without views after its steps have failed for good so many times in a row.
func ResetPause(resets int) time.Duration {
	const first, doublings = 10 * time.Millisecond, 13
	return first<<min(resets, doublings) - first
}

// Ban is how long a view stays dropped after it has been so many times before.
func Ban(bans int) time.Duration {
	const first, doublings = time.Minute, 6
	return first << min(bans, doublings)
}

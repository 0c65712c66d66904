package policy

import (
	"time"

	"github.com/lanternwatch/shardlog/internal/query/views/meta"
	"github.com/lanternwatch/shardlog/internal/sql"
)

const (
	// MaxViews bounds the queries that are remembered for one tenant, with or without panes.
	MaxViews = 8192
	// ViewBytes is about what remembering one takes, and planBytes what its plan adds while it is maintained or on standby.
	ViewBytes, planBytes = 256, 5 << 10
	// ordinaryPlanBytes is as sql.Plan counts them.
	ordinaryPlanBytes = 16 << 10
	// bytesPerRow is a guess at what a row takes in memory while a step works on it.
	bytesPerRow = 256
	// maxDeletedRows bounds the deleted rows that a step holds. Past it, panes are built again instead.
	maxDeletedRows = 1 << 20
)

// PlanExcess is what a plan, which may be nil, takes beyond an ordinary one. A short text can stand for megabytes of constants.
func PlanExcess(plan *sql.Plan) int64 {
	if plan == nil {
		return 0
	}
	return int64(max(plan.Bytes-ordinaryPlanBytes, 0))
}

// PlanBytes is what a plan, which may be nil, takes.
func PlanBytes(plan *sql.Plan) int64 {
	if plan == nil {
		return 0
	}
	return planBytes + PlanExcess(plan)
}

// A Budget is the memory that a node's views may hold.
type Budget int64

// LargePlans bounds the PlanExcess of one tenant's views.
func (b Budget) LargePlans() int64 { return int64(b) / 8 }

// Unpublished bounds what steps under way may add to panes.
func (b Budget) Unpublished() int64 { return int64(b) / 2 }

// allowed is what views may hold now. They cost far more to make again than the cache's columns, and
// so give up only half of the excess. But if that keeps rising they give up nearly all, since a
// process whose heap is full does little but collect garbage.
func (b Budget) allowed(at Moment) int64 { return int64(float64(b) * max(1-at.Memory/2, 1.0/16)) }

// EvictAbove is what views may hold before any is evicted. A view that is dropped makes scans, which take
// more memory than it did. So as much excess again is first left to the rest of the node.
func (b Budget) EvictAbove(at Moment) int64 {
	return int64(float64(b) * max(1-max(at.Memory-1, 0)/2, 1.0/4))
}

// Spares reports whether a view of so many bytes is an ordinary alert's, and is evicted only after all panels.
func (b Budget) Spares(v *View, bytes int64) bool {
	return v.Length() == ShortWindow && bytes < int64(b)/4
}

// Remnants bounds one set's remnants, given what all views hold. It is zero when room is short.
func (b Budget) Remnants(held int64, at Moment) int64 {
	if held > b.allowed(at)/2 {
		return 0
	}
	return b.allowed(at) / 8
}

// Usage is the memory that a node's views hold, as one set sees it.
type Usage struct {
	Budget Budget
	// Bytes leaves out the closed segments. The set's tenant has TenantBytes of them, and is one of so many Tenants.
	Bytes, TenantBytes int64
	Tenants            int
	// So many Flows have closed segments of RowBytes in all, and the set's have OwnRowBytes. They get what Bytes leave of RowBudget.
	RowBytes, OwnRowBytes, Flows, RowBudget int64
	// StepBytes is the working memory of one step, and Slots counts the node's processors.
	StepBytes int64
	Slots     int
}

// Room is what one step of a set may use.
type Room struct {
	Usage
	// pressed says that memory is getting short, and that the tenant has more than an equal share.
	pressed bool
	// flowBytes bounds an open segment, the late rows and the strays, each. closedBytes bounds the closed segments together.
	flowBytes, closedBytes int64
	// rowsAtOnce is how many rows a step should have in memory.
	rowsAtOnce int64
}

// Room is for a set whose rows come at a rate a second.
func (z *Limits) Room(u Usage, rate float64, at Moment) Room {
	// However short of memory the node is, a flow holds leastSeconds of rows. With less, segments would close
	// before their rows had come, and the scans and builds that followed would take far more than was saved.
	const leastSeconds = 12
	allowed := u.Budget.allowed(at)
	r := Room{Usage: u, flowBytes: allowed / 8, rowsAtOnce: z.rowsIn(u.StepBytes)}
	r.pressed = u.Bytes > allowed/4*3 && u.TenantBytes*int64(u.Tenants) >= u.Bytes
	if r.pressed {
		r.flowBytes /= 4
	}
	r.flowBytes = max(r.flowBytes, min(int64(rate*leastSeconds*meta.KeptRowBytes), int64(u.Budget)/8))
	// If there is no room for all flows' closed segments, those with more than an equal share give some up.
	forRows := max(u.RowBudget-u.Bytes, 0)
	r.closedBytes = max(forRows-(u.RowBytes-u.OwnRowBytes), min(u.OwnRowBytes, forRows/max(u.Flows, 1)))
	return r
}

// segmentBytes is where a segment is closed, whatever the time.
func (r Room) segmentBytes() int64 { return min(r.flowBytes, meta.MaxTableBytes) }

func (z *Limits) rowsIn(memory int64) int64 { return min(z.stepRows, memory/bytesPerRow) }

// DeletedRows is how many deleted rows a step with so much memory may hold.
func (z *Limits) DeletedRows(memory int64) int64 { return min(maxDeletedRows, z.rowsIn(memory)) }

// FlowLimits bounds an advance.
func (z *Limits) FlowLimits(r Room) meta.FlowLimits {
	return meta.FlowLimits{
		SegmentBytes: r.segmentBytes(), TableBytes: r.flowBytes, EarlyRows: z.earlyRows,
		TableRows: 1 << 19, TableLife: time.Minute, TableAge: z.maxTableAge,
		OutlierRows: min(1<<24, r.StepBytes/32), DeletedRows: z.DeletedRows(r.StepBytes),
	}
}

// Fits reports whether blocks of so many rows and stored bytes should be in memory together.
func (r Room) Fits(rows, bytes int64) bool { return rows <= r.rowsAtOnce && bytes <= r.StepBytes/8 }

// Package state holds the exact part of views: panes of results, and recent rows, at known positions of the logs.
//
// A State is immutable. A Draft makes the next one by carrying out orders: advance, fold, subtract, roll up, drop. The package
// never chooses among those. It reads no clock or load, takes no lock and starts no goroutine, and leaves all waiting to a Runner.
//
// No sequence of orders can make an answer wrong. A Draft cuts each order down to what is valid, or refuses it, and does
// by itself whatever exactness then demands. A Reading scans whatever no pane covers.
package state

import (
	"iter"
	"math"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/views/grid"
	"github.com/lanternwatch/shardlog/internal/query/views/meta"
	"github.com/lanternwatch/shardlog/internal/query/views/tally"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A ViewID names a view within its set. Zero names none.
type ViewID uint64

// An Epoch is where a set's views stand in the logs. It is immutable.
//
// Its rows are those that its snapshots' deletes leave. Retention is no part of this: no pane
// reaches below what has expired, and a reader applies retention to whatever else it reads.
type Epoch struct {
	snapshots []scan.Snapshot // by shard number
	// deletes counts the advances that took in any delete.
	deletes uint64
	flow
}

// A State is a set's panes and rows in one epoch. It is immutable.
type State struct {
	*Epoch
	views map[ViewID]*contents
	// repairs are for the deletes whose rows some panes may still hold, oldest first.
	repairs []*repair
}

// Snapshots are in the order of their shards. The caller must not change them.
func (e *Epoch) Snapshots() []scan.Snapshot { return e.snapshots }

// Cutoff is the last time that a pane may cover.
func (e *Epoch) Cutoff() int64 { return e.cutoff }

// Deletes counts the advances that took in any delete.
func (e *Epoch) Deletes() uint64 { return e.deletes }

// Generation rises whenever the flow gains a field.
func (e *Epoch) Generation() int { return e.generation }

// FloorOf returns the first time from which retention hides no row in any of the snapshots.
func FloorOf(snapshots []scan.Snapshot) int64 {
	floor := int64(math.MinInt64)
	for i := range snapshots {
		if expiry := snapshots[i].Expiry; expiry.Position != 0 {
			floor = max(floor, int64(expiry.Before))
		}
	}
	return floor
}

// droppedBetween reports whether a shard heard of a drop between two of its snapshots. No view can follow that.
// Panes keep expired rows for as long as floorOf leaves them out, and a drop ends the shard's expiry. Its delete
// does not subtract those rows, since it may come later, or not at all in a shard that had left the read set.
func droppedBetween(a, b *scan.Snapshot) bool { return a.Settings.LastDrop != b.Settings.LastDrop }

// IndexOf returns the index of a shard's snapshot, or -1.
func (e *Epoch) IndexOf(s logtypes.Shard) int {
	return slices.IndexFunc(e.snapshots, func(snapshot scan.Snapshot) bool { return snapshot.Shard == s })
}

type blockKey struct {
	shard logtypes.Shard
	id    shard.BlockID
}

// BlocksIn yields the blocks that have times in a range. A fresh block's times leave out its outliers, which the flow has.
func (e *Epoch) BlocksIn(r sql.Range) iter.Seq[meta.Block] {
	return func(yield func(meta.Block) bool) {
		for i := range e.snapshots {
			for b := range e.snapshots[i].BlocksBetween(r.Min, r.Max) {
				times := scan.Times(b)
				if b.Level == 0 {
					if s := e.sources[blockKey{e.snapshots[i].Shard, b.ID}]; s != nil {
						times = s.core
					}
				}
				if grid.Overlap(times, r) && !yield(meta.Block{Snapshot: i, Block: b, Times: times}) {
					return
				}
			}
		}
	}
}

// BlocksOver collects BlocksIn.
func (e *Epoch) BlocksOver(r sql.Range) []meta.Block { return slices.Collect(e.BlocksIn(r)) }

// WholeBlocks returns the snapshots' blocks that have times in a range, each with all of its times.
func WholeBlocks(snapshots []scan.Snapshot, r sql.Range) []meta.Block {
	return (&Epoch{snapshots: snapshots}).BlocksOver(r)
}

// RowsIn estimates the rows of BlocksIn. It stops counting at limit.
func (e *Epoch) RowsIn(r sql.Range, limit int64) (rows int64) {
	for b := range e.BlocksIn(r) {
		rows += b.RowsIn(r)
		if rows >= limit {
			break
		}
	}
	return rows
}

// PartsOf returns the blocks' rows in a range, less what the snapshots' deletes hide.
func PartsOf(blocks []meta.Block, snapshots []scan.Snapshot, r sql.Range) (parts []scan.Part) {
	for _, b := range blocks {
		if within := b.Times.Intersect(r); !within.Empty() {
			parts = append(parts, scan.Part{Snapshot: &snapshots[b.Snapshot], Block: b.Block, Within: within})
		}
	}
	return parts
}

// Has reports whether the state has a view. A nil state has none.
func (s *State) Has(v ViewID) bool { return s != nil && s.views[v] != nil }

// Shared returns the dictionaries that a view's results use.
func (s *State) Shared(v ViewID) *engine.Shared { return s.views[v].shared }

// HasFieldsOf reports whether the flow has all the fields that a plan reads.
func (e *Epoch) HasFieldsOf(plan *sql.Plan) bool {
	_, has := e.needOf(meta.AppendStored(nil, plan.Fields))
	return has
}

// Bytes returns the memory of a view's panes.
func (s *State) Bytes(v ViewID) (bytes int64) {
	for _, p := range s.views[v].panes {
		bytes += paneBytes + p.bytes
	}
	return bytes
}

// SamePanes reports whether a view is unchanged between two states.
func (s *State) SamePanes(other *State, v ViewID) bool { return s.views[v] == other.views[v] }

// SameRepairs reports whether no repair has begun, got on or ended between two states.
func (s *State) SameRepairs(other *State) bool { return slices.Equal(s.repairs, other.repairs) }

// Searches reports whether a repair has yet to search the blocks of an earlier epoch.
func (s *State) Searches(e *Epoch) bool {
	return slices.ContainsFunc(s.repairs, func(r *repair) bool { return r.base == e })
}

// AppendPanes describes a view's panes, by their first times and then the widest first.
func (s *State) AppendPanes(dst []meta.Pane, v ViewID) []meta.Pane {
	for _, p := range s.views[v].panes {
		dst = append(dst, s.describe(p))
	}
	return dst
}

func (s *State) describe(p *pane) meta.Pane {
	return meta.Pane{Times: p.times, Bytes: p.bytes, Fragments: len(p.fragments), Rows: p.added, ChangedAt: p.addedAt, Stale: s.stale(p)}
}

// FirstCovered returns the first time of a window that one of a view's panes serves, or else the time after the window.
func (s *State) FirstCovered(v ViewID, window sql.Range) int64 {
	if _, gaps := cover(s.views[v].panes, window, func(*pane) bool { return true }); len(gaps) > 0 && gaps[0].Min == window.Min {
		return gaps[0].Max + 1
	}
	return window.Min
}

// Kept splits a range between the segments that have a view's fields, and gaps.
func (s *State) Kept(v ViewID, r sql.Range) (kept, gaps []sql.Range) {
	segments, gaps := s.coverKept(r, s.views[v].needs, FloorOf(s.snapshots))
	for _, k := range segments {
		kept = append(kept, k.times)
	}
	return kept, gaps
}

// KeptRows returns all of the epoch's rows, the late ones too, in the segments that Kept returns.
func (s *State) KeptRows(v ViewID, r sql.Range) (portions []Portion) {
	kept, _ := s.coverKept(r, s.views[v].needs, FloorOf(s.snapshots))
	shares := make([]share, len(kept))
	for i, k := range kept {
		portions, shares[i] = k.appendPortion(portions, k.times), k.share
	}
	return s.appendOwed(portions, shares)
}

// GapsInFlow returns the parts of a range for which the flow has no segment of a generation or a later one.
func (e *Epoch) GapsInFlow(r sql.Range, generation int) []sql.Range {
	_, gaps := e.coverKept(r, fieldsNeeded{generation: generation}, r.Min)
	return gaps
}

// Unkept returns a range that covers the panes whose rows the flow lacks, and the fields of their views.
func (s *State) Unkept() (times sql.Range, fields []string) {
	times = sql.NoTime
	for _, c := range s.views {
		lacked := sql.NoTime
		for _, p := range c.panes {
			if len(p.fragments) == 0 {
				continue
			}
			if _, gaps := s.coverKept(p.times, c.needs, p.times.Min); len(gaps) > 0 {
				lacked = grid.Hull(lacked, p.times)
			}
		}
		if !lacked.Empty() {
			times, fields = grid.Hull(times, lacked), append(fields, c.needs.fields...)
		}
	}
	slices.Sort(fields)
	return times, slices.Compact(fields)
}

// A Sample is a pane that an audit may check.
type Sample struct {
	View    ViewID
	Times   sql.Range
	History tally.History
	Empty   bool
}

// Samples yields all panes.
func (s *State) Samples(yield func(Sample) bool) {
	for v, c := range s.views {
		for _, p := range c.panes {
			if !yield(Sample{v, p.times, p.history, len(p.fragments) == 0}) {
				return
			}
		}
	}
}

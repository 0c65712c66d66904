package views

import (
	"iter"
	"math"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// An epoch is where a set's views stand in the logs. It is immutable.
//
// Its rows are those that its snapshots' deletes leave. Retention is no part of this: no pane
// reaches below what has expired, and a reader applies it to whatever else it reads.
type epoch struct {
	snapshots []scan.Snapshot // by shard number
	// deletes counts the advances that took in any.
	deletes uint64
	flow
}

// onTime is the rows that are read from a block: all but its outliers.
type onTime struct {
	snapshot int // the index of the block's
	block    *shard.Block
	times    sql.Range
}

// rowsIn guesses how many of the rows lie in a range that overlaps their times.
func (b *onTime) rowsIn(r sql.Range) int64 {
	return int64(float64(b.block.Rows) * (secondsOf(b.times.Intersect(r)) / secondsOf(b.times)))
}

type blockKey struct {
	shard logtypes.Shard
	id    shard.BlockID
}

// A state is what a step publishes. It is immutable.
type state struct {
	*epoch
	views map[*view]*contents
	// repairs are the deletes that some panes have yet to be rid of, oldest first.
	repairs []repairFront
}

// A repairFront is what a repair has found so far.
type repairFront struct {
	deletes uint64 // the epoch's count once it had taken them in
	// inFlow, which may be nil, was found in the flow. found is nil until the search of blocks has begun.
	inFlow, found *removal
}

func (r *repairFront) awaits(p *pane) bool {
	return p.repaired < r.deletes && len(p.fragments) > 0 && p.fragments[0].deletes < r.deletes
}

// removalFor returns one that has all of the rows which a pane of a view must lose, or nil.
func (r *repairFront) removalFor(c *contents, p *pane) *removal {
	switch {
	case r.inFlow != nil && r.inFlow.wasKept(p.times, c.needs):
		return r.inFlow
	case r.found != nil && p.times.Min >= r.found.from:
		return r.found
	}
	return nil
}

// stale reports whether a pane may still hold rows that a delete has hidden.
func (s *state) stale(p *pane) bool {
	return slices.ContainsFunc(s.repairs, func(r repairFront) bool { return r.awaits(p) })
}

// repairable reports whether all rows that deletes have hidden in a pane have been found.
func (s *state) repairable(c *contents, p *pane) bool {
	return !slices.ContainsFunc(s.repairs, func(r repairFront) bool {
		if !r.awaits(p) {
			return false
		}
		gone := r.removalFor(c, p)
		return gone == nil || gone.spoils(p)
	})
}

// floorOf returns the first time from which retention hides no row in any of the snapshots.
func floorOf(snapshots []scan.Snapshot) int64 {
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

func (e *epoch) indexOf(s logtypes.Shard) int {
	return slices.IndexFunc(e.snapshots, func(snapshot scan.Snapshot) bool { return snapshot.Shard == s })
}

// blocksIn yields the blocks that have on-time rows in a range.
func (e *epoch) blocksIn(r sql.Range) iter.Seq[onTime] {
	return func(yield func(onTime) bool) {
		for i := range e.snapshots {
			for b := range e.snapshots[i].BlocksBetween(r.Min, r.Max) {
				times := scan.Times(b)
				if b.Level == 0 {
					if s := e.sources[blockKey{e.snapshots[i].Shard, b.ID}]; s != nil {
						times = s.core
					}
				}
				if overlap(times, r) && !yield(onTime{i, b, times}) {
					return
				}
			}
		}
	}
}

func (e *epoch) blocksOver(r sql.Range) []onTime { return slices.Collect(e.blocksIn(r)) }

// overlapping returns the blocks that have times in a range.
func overlapping(blocks []onTime, r sql.Range) (found []onTime) {
	for i := range blocks {
		if overlap(blocks[i].times, r) {
			found = append(found, blocks[i])
		}
	}
	return found
}

// partsOf returns the blocks' rows in a range, less what the snapshots' deletes hide.
func partsOf(blocks []onTime, snapshots []scan.Snapshot, r sql.Range) (parts []scan.Part) {
	for _, b := range blocks {
		if within := b.times.Intersect(r); !within.Empty() {
			parts = append(parts, scan.Part{Snapshot: &snapshots[b.snapshot], Block: b.block, Within: within})
		}
	}
	return parts
}

// A change is a data record or a delete that came after a set began to be maintained.
type change struct {
	position logtypes.Position
	block    *shard.Block     // or nil
	delete   *shard.Predicate // or nil
}

// between returns the changes after one position and up to another.
func between(changes []change, after, through logtypes.Position) []change {
	end := func(p logtypes.Position) int {
		i, _ := slices.BinarySearchFunc(changes, p, func(c change, p logtypes.Position) int {
			if c.position <= p {
				return -1
			}
			return 1
		})
		return i
	}
	from := end(after)
	return changes[from:max(from, end(through))]
}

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
// Every row that its snapshots' deletes leave is either one of its outliers or else
// settled. Panes hold settled rows only. Retention is no part of this: no pane reaches
// below what has expired, and a reader applies it to whatever else it reads.
type epoch struct {
	snapshots []scan.Snapshot // by shard number
	// cutoff is the last time that any pane covers. It follows the clock, so that rows
	// from the future stay out of the panes that a window ending now is made of.
	cutoff int64
	// deletes counts the advances that took in any.
	deletes uint64
	// fields are all that the views read, sorted. The outliers have them.
	fields []string

	// blocks says where the settled rows are.
	blocks []settled
	// zones covers the times of each zoneBlocks of them.
	zones    []sql.Range
	outliers []*outliers
	sources  map[blockKey]*source
}

// settled is a block's settled rows: those in a range of times that no delete hides.
type settled struct {
	snapshot int // the index of the block's
	block    *shard.Block
	times    sql.Range
}

// rowsIn guesses how many of the rows lie in a range that overlaps their times.
func (b *settled) rowsIn(r sql.Range) int64 {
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

// A repairFront says how far a repair has come, going back in time.
type repairFront struct {
	deletes uint64 // the epoch's count once it had taken them in
	// before is such that the panes which start at or after it have been repaired.
	before int64
	// found is nil until the search has begun.
	found *removal
}

func (r repairFront) awaits(p *pane) bool {
	return p.times.Min < r.before && len(p.pieces) > 0 && p.pieces[0].deletes < r.deletes
}

// stale reports whether a pane may still hold rows that a delete has hidden.
func (s *state) stale(p *pane) bool {
	return slices.ContainsFunc(s.repairs, func(r repairFront) bool { return r.awaits(p) })
}

// repairable reports whether all rows that deletes have hidden in a pane have been found.
func (s *state) repairable(p *pane) bool {
	return !slices.ContainsFunc(s.repairs, func(r repairFront) bool {
		return r.awaits(p) && (r.found == nil || p.times.Min < r.found.from || r.found.spoils(p))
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

// listBlocks fills in blocks, given snapshots and sources.
func (e *epoch) listBlocks() {
	count := 0
	for i := range e.snapshots {
		count += len(e.snapshots[i].Blocks)
	}
	e.blocks = make([]settled, 0, count)
	for i := range e.snapshots {
		for _, b := range e.snapshots[i].Blocks {
			times := scan.Times(b)
			if b.Level == 0 {
				if s := e.sources[blockKey{e.snapshots[i].Shard, b.ID}]; s != nil {
					times = s.core
				}
			}
			if !times.Empty() {
				e.blocks = append(e.blocks, settled{i, b, times})
			}
		}
	}
	for zone := range slices.Chunk(e.blocks, zoneBlocks) {
		times := sql.NoTime
		for i := range zone {
			times = hull(times, zone[i].times)
		}
		e.zones = append(e.zones, times)
	}
}

const zoneBlocks = 32

// blocksIn yields the blocks that have settled rows in a range.
func (e *epoch) blocksIn(r sql.Range) iter.Seq[*settled] {
	return func(yield func(*settled) bool) {
		for z, times := range e.zones {
			if !overlap(times, r) {
				continue
			}
			zone := e.blocks[z*zoneBlocks : min((z+1)*zoneBlocks, len(e.blocks))]
			for i := range zone {
				if overlap(zone[i].times, r) && !yield(&zone[i]) {
					return
				}
			}
		}
	}
}

// overlapping returns the blocks that have times in a range.
func overlapping(blocks []settled, r sql.Range) (found []settled) {
	for i := range blocks {
		if overlap(blocks[i].times, r) {
			found = append(found, blocks[i])
		}
	}
	return found
}

// partsOf returns the blocks' rows in a range, less what the snapshots' deletes hide.
func partsOf(blocks []settled, snapshots []scan.Snapshot, r sql.Range) (parts []scan.Part) {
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

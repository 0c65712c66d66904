package saved

import (
	"context"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/lazymap"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/views/grid"
	"github.com/lanternwatch/shardlog/internal/query/views/meta"
	"github.com/lanternwatch/shardlog/internal/query/views/state"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A Remnant is a plan's result over the rows that some blocks have in one cell of time, less those that the deletes up to
// a position hide. A sweep leaves it, and the slice of that cell then need not read those blocks again.
type Remnant struct {
	View state.ViewID
	// Deletes is the count of the epoch that it was made in.
	Deletes uint64
	Made    time.Time

	key    remnantKey
	shared *engine.Shared
	result *engine.Encoded // nil if there are no rows
	blocks []shard.BlockID
	// generation and position are the snapshot's.
	generation uint64
	position   logtypes.Position
}

type remnantKey struct {
	shard logtypes.Shard
	plan  sql.Fingerprint
	times sql.Range
}

// NewRemnant takes a view's result over the parts, which must be all rows of their blocks in some times, and of one shard.
func NewRemnant(in *state.State, v state.ViewID, id ResultID, times sql.Range, parts []scan.Part, result *engine.Encoded) *Remnant {
	at := parts[0].Snapshot
	r := &Remnant{
		View: v, Deletes: in.Deletes(), Made: time.Now(), key: remnantKey{at.Shard, id.plan, times},
		shared: in.Shared(v), result: result, generation: at.Generation, position: at.Position,
	}
	for _, part := range parts {
		r.blocks = append(r.blocks, part.Block.ID)
	}
	return r
}

// Bytes is the memory that the remnant holds.
func (r *Remnant) Bytes() int64 {
	const fixedBytes = 144
	if r.result == nil {
		return fixedBytes
	}
	return fixedBytes + int64(r.result.Size())
}

// suits reports whether a slice in the making can use the remnant: no delete has come since, and it has only rows that the slice scans.
func (r *Remnant) suits(now *scan.Snapshot, scanned []meta.Block) bool {
	unscanned := func(id shard.BlockID) bool {
		return !slices.ContainsFunc(scanned, func(p meta.Block) bool {
			return p.Block.ID == id && grid.Covers(p.Times, scan.Times(p.Block).Intersect(r.key.times))
		})
	}
	current := r.generation == now.Generation && r.position <= now.Position && len(now.DeletesFor(&shard.Block{Stamp: r.position})) == 0
	return current && !slices.ContainsFunc(r.blocks, unscanned)
}

// addTo adds the result to a partial of a plan with its fingerprint.
func (r *Remnant) addTo(ctx context.Context, sum *engine.Partial, memory engine.Budget) error {
	switch {
	case r.result == nil:
		return nil
	case r.shared.Made(sum):
		return sum.MergeEncoded(*r.result)
	}
	own := r.shared.NewPartial(memory)
	defer own.Release()
	_ = own.MergeEncoded(*r.result) // Merge passes an error on.
	defer sum.Under(ctx)()
	return sum.Merge(own)
}

// Remnants holds those of one set. The zero value is empty. It is not safe for concurrent use.
type Remnants struct {
	byKey map[remnantKey]*Remnant
	bytes int64
}

// Bytes is the memory that they hold.
func (all *Remnants) Bytes() int64 { return all.bytes }

// Add reports false if there is one for the same rows already, or all would then take more than so many bytes.
func (all *Remnants) Add(r *Remnant, most int64) bool {
	if all.byKey[r.key] != nil || all.bytes+r.Bytes() > most {
		return false
	}
	lazymap.Put(&all.byKey, r.key, r)
	all.bytes += r.Bytes()
	return true
}

// Drop drops the remnants that unwanted picks.
func (all *Remnants) Drop(unwanted func(*Remnant) bool) {
	for _, r := range all.byKey {
		if unwanted(r) {
			all.remove(r)
		}
	}
}

func (all *Remnants) remove(r *Remnant) {
	delete(all.byKey, r.key)
	all.bytes -= r.Bytes()
}

// take removes and returns a result's remnants for the whole cells of a width in some times.
func (all *Remnants) take(in logtypes.Shard, id ResultID, times sql.Range, width int64) (taken []*Remnant) {
	for cell := grid.Cell(times.Min, width); cell.Max <= times.Max && len(all.byKey) > 0; cell = grid.Cell(cell.Max+1, width) {
		if r := all.byKey[remnantKey{in, id.plan, cell}]; r != nil && cell.Min >= times.Min {
			all.remove(r)
			taken = append(taken, r)
		}
	}
	return taken
}

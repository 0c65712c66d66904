package views

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// remnantLife outlasts the runs that a dashboard must have before it is saved.
const remnantLife = 5 * time.Minute

// A remnant is a plan's result over the rows that some blocks have in one of the narrowest slices' cells, less those that the
// deletes up to a position hide. A sweep leaves it, and the slice of that cell then need not read those blocks again.
type remnant struct {
	view   *view
	shared *engine.Shared
	result *fragment // or nil
	blocks []shard.BlockID
	// generation and position are the snapshot's, and deletes is the epoch's count.
	generation, deletes uint64
	position            logtypes.Position
	made                time.Time
}

type remnantKey struct {
	shard logtypes.Shard
	plan  sql.Fingerprint
	start int64
}

func (r *remnant) size() int64 {
	if r.result == nil {
		return paneBytes
	}
	return paneBytes + int64(r.result.Size())
}

func (s *step) leavesRemnant(p *pass, n *need) bool {
	times := p.panes[0].times
	return p.stable && times == cellOf(times.Min, s.sizes.narrowestSlice) && !s.isUnusable(unusableKey{dataset: s.set.dataset, result: n.result.key})
}

func (s *step) noteRemnant(p *pass, n *need, result *fragment) {
	in := p.parts[0].Snapshot
	r := &remnant{n.view, s.next.views[n.view].shared, result, nil, in.Generation, s.next.deletes, in.Position, time.Now()}
	for _, part := range p.parts {
		r.blocks = append(r.blocks, part.Block.ID)
	}
	if r.size() > s.sizes.seriesOf(n.reach).maxBytes(n.plan, p.rows()) {
		s.markUnusable(unusableKey{dataset: s.set.dataset, result: n.result.key}, unsavedFor)
	} else {
		s.remnants[remnantKey{in.Shard, n.plan.Fingerprint, p.panes[0].times.Min}] = r
	}
}

// keepRemnants needs set.mu, as does the next. They may take an eighth of what views may, and none when room is short.
func (mt *maintainer) keepRemnants(more map[remnantKey]*remnant) {
	if len(more) == 0 || mt.usage.needed() > mt.allowed()/2 {
		return
	}
	for key, r := range more {
		if mt.remnants[key] == nil && mt.remnantBytes+r.size() <= mt.allowed()/8 {
			mt.remnants[key], mt.remnantBytes = r, mt.remnantBytes+r.size()
			r.view.swept = true
		}
	}
}

func (mt *maintainer) dropRemnants(unwanted func(*remnant) bool) {
	maps.DeleteFunc(mt.remnants, func(_ remnantKey, r *remnant) bool {
		if !unwanted(r) {
			return false
		}
		mt.remnantBytes -= r.size()
		return true
	})
}

// takeRemnants removes a plan's from the set for the cells in a range of times, and returns by their starts those that are
// still right for the slice in the making: they have only blocks that the recipe scans in that cell, and no delete has come since.
func (k *sliceMaker) takeRemnants(plan sql.Fingerprint, times sql.Range, from *recipe) map[int64]*remnant {
	k.set.mu.Lock()
	defer k.set.mu.Unlock()
	mt, now := k.set.maintainer, &k.snapshots[0]
	if mt == nil || len(mt.remnants) == 0 {
		return nil
	}
	taken := map[int64]*remnant{}
	for start := times.Min; start <= times.Max; start += k.sizes.narrowestSlice {
		key, cell := remnantKey{now.Shard, plan, start}, cellOf(start, k.sizes.narrowestSlice)
		r := mt.remnants[key]
		if r == nil {
			continue
		}
		delete(mt.remnants, key)
		mt.remnantBytes -= r.size()
		unscanned := func(id shard.BlockID) bool {
			return !slices.ContainsFunc(from.parts, func(p scan.Part) bool {
				return p.Block.ID == id && covers(p.Within, scan.Times(p.Block).Intersect(cell))
			})
		}
		current := r.generation == now.Generation && r.position <= now.Position && len(now.DeletesFor(&shard.Block{Stamp: r.position})) == 0
		if current && !slices.ContainsFunc(r.blocks, unscanned) {
			taken[start] = r
		}
	}
	return taken
}

// addTo adds the result to a partial of a plan with its fingerprint.
func (r *remnant) addTo(ctx context.Context, sum *engine.Partial, memory engine.Budget) error {
	switch {
	case r.result == nil:
		return nil
	case r.shared.Made(sum):
		return sum.MergeEncoded(r.result.Encoded)
	}
	own := r.shared.NewPartial(memory)
	defer own.Release()
	_ = own.MergeEncoded(r.result.Encoded) // Merge passes an error on.
	defer sum.Under(ctx)()
	return sum.Merge(own)
}

package scan

import (
	"context"

	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/shelf"
)

// sliceRows is about the most that a query should have to scan at its window's
// start. Under half of it, neither a part of a block nor a fresh block, which is
// gone before most queries repeat, is worth a piece. A hurried cluster has small
// blocks, and should still do all that another does.
const (
	sliceRows      = 1 << 16
	hurrySliceRows = 1 << 7
)

// keepable returns the parts of a gap whose results are worth keeping, in order.
// They reach from the first one's start to the gap's end.
func (r *run) keepable(g shelf.Gap) []shelf.Gap {
	switch {
	case g.Block.Level == 0 && g.Block.Rows < sliceRows/2, r.room.Load() <= 0, !r.Shelf.Wants(g.Rows()):
		return nil
	case g.AtStart:
		return g.Slices(r.sliceRows, r.step, r.slack)
	case g.Whole() || g.Rows() >= r.sliceRows/2:
		return []shelf.Gap{g}
	}
	return nil
}

// scanGap adds a gap's rows to the worker's result, and keeps what it can of them.
func (w *worker) scanGap(ctx context.Context, t *task) error {
	w.stats.BlocksScanned++
	w.stats.RowsScanned += t.rowsToRead()
	b := w.source.block(t.hidden.set(t.Block))
	b.Absent = t.absent
	var kept []shelf.Gap
	// Each slice of a block that is not sorted would take a pass over all of it.
	if w.purpose != bundling && w.purpose != warming && (t.Whole() || b.Header.Sorted) {
		kept = w.keepable(t.Gap)
	}
	rest := t.Within
	if len(kept) > 0 {
		rest.Max = kept[0].Within.Min - 1
	}
	if !rest.Empty() && w.purpose != stocking {
		if err := w.total().Scan(ctx, b, rest); err != nil {
			return err
		}
	}
	for _, g := range kept {
		result, err := w.resultOf(ctx, b, g)
		if err == nil && w.purpose == answering {
			err = w.total().MergeFrozen(result)
		}
		if err != nil {
			return err
		}
		w.offer(t.view, &shelf.Piece{
			Fingerprint: w.shared.Fingerprint(), Members: []shelf.Member{t.hidden.member(g)},
			Result: result, Weight: g.Rows(), Level: g.Block.Level, Final: !g.Whole(),
		})
	}
	return nil
}

func (w *worker) resultOf(ctx context.Context, b engine.Block, g shelf.Gap) (engine.Frozen, error) {
	if w.scratch == nil {
		w.scratch = w.shared.NewPartial(w.Memory)
	}
	defer w.scratch.Reset()
	if err := w.scratch.Scan(ctx, b, g.Within); err != nil {
		return engine.Frozen{}, err
	}
	return w.scratch.Freeze()
}

// offer has a piece put on the shelf at the end of the wave, if it is worth it.
func (r *run) offer(v *View, p *shelf.Piece) {
	if !r.Shelf.Worth(p) {
		return
	}
	r.room.Add(-p.Size())
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.offered == nil {
		r.offered = map[*View][]*shelf.Piece{}
	}
	r.offered[v] = append(r.offered[v], p)
}

// shelve is for when no worker is running. Even a scan that failed leaves its
// pieces, so that a query which ran out of time gets further when it comes again.
func (r *run) shelve() {
	for v, pieces := range r.offered {
		r.Shelf.Change(v.Shard, nil, pieces)
		r.kept = true
	}
	r.offered = nil
}

// merge returns one piece for the rows of several, which share none.
func (r *run) merge(ctx context.Context, pieces []*shelf.Piece) (*shelf.Piece, error) {
	slot, partial := r.CPU.Slot(), r.shared.NewPartial(r.Memory)
	defer slot.Release()
	defer partial.Release()
	merged := shelf.Piece{Fingerprint: r.shared.Fingerprint(), Level: pieces[0].Level}
	var members []shelf.Member
	var work int
	for _, piece := range pieces {
		if err := slot.Yield(ctx); err != nil {
			return nil, err
		}
		if err := partial.MergeFrozen(piece.Result); err != nil {
			return nil, err
		}
		members, work = append(members, piece.Members...), work+piece.Work()
		merged.Weight, merged.Rank = merged.Weight+piece.Weight, max(merged.Rank, piece.Rank+1)
	}
	result, err := partial.Freeze()
	if err != nil {
		return nil, err
	}
	merged.Final = result.Work() > work/10*9
	piece := merged.With(members, result)
	r.room.Add(-piece.Size())
	return piece, nil
}

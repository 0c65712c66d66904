package scan

import (
	"context"

	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/cache"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// This file is the cache of single blocks' results. shelf.go has those of several.
//
// A result is kept for a part: a whole block, or a fixed slice of its time. It is
// a function of the plan's fingerprint, the part, and which of its rows count. The
// query's time range is left out of the key, so only a part that lies wholly
// inside it is cached. Deletes are in the key as the number of the block's rows
// that they hide: those rows only ever grow in number along the log, so the
// number tells which they are, even after the deletes have been forgotten.

const (
	// minFreshRows is the smallest block straight from ingest whose result is
	// kept. Others are quick to scan, and gone before most queries repeat.
	minFreshRows = 1 << 15
	// Merging a result may read this much, plus so much for each row that it
	// stands for. A larger one costs about as much to merge as to compute.
	smallResultBytes  = 32 << 10
	resultBytesPerRow = 8
	// A block that the edge of a window crosses is cut into slices of about
	// sliceRows. As the window slides, only the slice at its edge is scanned again.
	sliceRows = 1 << 16
	maxSlices = 16
)

// part is some of a block's time.
type part struct {
	// number is zero for the whole block, and counts its slices from one.
	number uint32
	within sql.Range
	rows   uint32 // a guess, for a slice
}

func whole(t *task) part {
	return part{0, sql.Range{Min: int64(t.meta.MinTime), Max: int64(t.meta.MaxTime)}, t.meta.Rows}
}

// slice returns one of the n parts that a block's time is cut into. The cuts
// depend on nothing but the block.
func slice(t *task, i, n uint32) part {
	all := whole(t).within
	width := (all.Max - all.Min) / int64(n)
	p := part{i + 1, sql.Range{Min: all.Min + int64(i)*width, Max: all.Max}, t.meta.Rows / n}
	if i < n-1 {
		p.within.Max = p.within.Min + width - 1
	}
	return p
}

// tooLarge is cached in place of a result, so that it is not built apart again.
type tooLarge struct{}

func (r *run) resultTag(t *task, p part) cache.Tag {
	return cache.Tag{Digest: r.shared.Fingerprint(), Serial: uint64(p.number)<<32 | uint64(t.hidden.count)}
}

func (r *run) mayCache(t *task) bool {
	return !r.NoResultCache && r.Plan.Grouped && (t.meta.Level > 0 || t.meta.Rows >= minFreshRows)
}

// lookUp returns the part's result under t.hidden, or else whether to keep one.
func (r *run) lookUp(t *task, p part) (known *engine.Frozen, keep bool) {
	if !r.mayCache(t) || !t.window.Covers(p.within.Min, p.within.Max) {
		return nil, false
	}
	switch v := t.entry.Derived(r.resultTag(t, p)).(type) {
	case *engine.Frozen:
		return v, false
	case tooLarge:
		r.noteTooLarge(p)
		return nil, false
	}
	return nil, p.rows > 2*r.tooLargeRows.Load()
}

// noteTooLarge stops the scan from trying to cache parts of about that size or
// less. Races between workers only lose a hint.
func (r *run) noteTooLarge(p part) { r.tooLargeRows.Store(max(r.tooLargeRows.Load(), p.rows)) }

// addBlock adds the block's rows in t.window to the worker's result.
func (w *worker) addBlock(ctx context.Context, t *task) error {
	if t.known != nil {
		w.stats.BlocksCached += int64(max(t.bundled, 1))
		return w.add(t.known)
	}
	all, n := whole(t), min(t.meta.Rows/sliceRows, maxSlices)
	before := w.stats.RowsScanned
	var err error
	if n < 2 || !w.mayCache(t) || !t.reader.Header().Sorted || t.window.Covers(all.within.Min, all.within.Max) {
		err = w.addPart(ctx, t, all)
	} else {
		for i := uint32(0); i < n && err == nil; i++ {
			if p := slice(t, i, n); t.window.Overlaps(p.within.Min, p.within.Max) {
				err = w.addPart(ctx, t, p)
			}
		}
	}
	if w.stats.RowsScanned > before {
		w.stats.BlocksScanned++
	} else {
		w.stats.BlocksCached++
	}
	return err
}

func (w *worker) addPart(ctx context.Context, t *task, p part) error {
	// Panels come in bunches, so another may have done the part since prepare looked.
	known, keep := w.lookUp(t, p)
	if known != nil {
		return w.add(known)
	}
	w.stats.RowsScanned += int64(p.rows)
	b := w.source.block(t.hidden.rows)
	b.Absent = t.absent
	if !keep && !w.discard {
		return w.partial.Scan(ctx, b, t.window.Intersect(p.within))
	}
	if !keep && (!w.rehearsal.Soon || t.window.Covers(p.within.Min, p.within.Max)) {
		return nil
	}
	if w.scratch == nil {
		w.scratch = w.shared.NewPartial(w.Memory)
	}
	defer w.scratch.Reset()
	// A rehearsal scans the window's edge only to bring its columns to hand.
	if err := w.scratch.Scan(ctx, b, t.window.Intersect(p.within)); err != nil || !keep {
		return err
	}
	result, err := w.scratch.Freeze()
	if err != nil {
		return err
	}
	if result.Work() <= smallResultBytes+resultBytesPerRow*int(p.rows) {
		t.entry.Keep(w.resultTag(t, p), &result, result.Size())
	} else {
		t.entry.Keep(w.resultTag(t, p), tooLarge{}, 0)
		w.noteTooLarge(p)
	}
	return w.add(&result)
}

func (w *worker) add(result *engine.Frozen) error {
	if w.discard {
		return nil
	}
	return w.partial.MergeFrozen(*result)
}

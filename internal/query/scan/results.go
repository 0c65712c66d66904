package scan

import (
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/cache"
)

// This file is all there is to the cache of partial results.
//
// A block's result is a function of the plan's fingerprint, the block, and which
// of its rows count. The time range is left out of the key, so only a block that
// lies wholly inside the window is cached. Deletes are in the key as the number
// of rows that they hide: those rows only ever grow in number along the log, so
// the number tells which they are, even after the deletes have been forgotten.

const (
	// minFreshRows is the smallest block straight from ingest whose result is
	// kept. Others are quick to scan, and gone before most queries repeat.
	minFreshRows = 1 << 15
	// Merging a result may read this much, plus two bytes for each row that it
	// stands for. A larger one costs about as much to merge as to compute.
	smallResultBytes = 32 << 10
)

// tooLarge is cached in place of a result, so that it is not built apart again.
type tooLarge struct{}

func (r *run) resultTag(t *task) cache.Tag {
	return cache.Tag{Digest: r.Plan.Fingerprint, Serial: uint64(t.hidden.count)}
}

// lookUp sets t.known and t.keep, given t.hidden.
func (r *run) lookUp(t *task) {
	t.known, t.keep = nil, false
	if r.NoResultCache || !r.Plan.Grouped ||
		t.meta.Level == 0 && t.meta.Rows < minFreshRows ||
		!t.window.Covers(int64(t.meta.MinTime), int64(t.meta.MaxTime)) {
		return
	}
	switch v := t.entry.Derived(r.resultTag(t)).(type) {
	case *engine.Frozen:
		t.known = v
	case tooLarge:
		r.noteTooLarge(t)
	case nil:
		t.keep = t.meta.Rows > 2*r.tooLargeRows.Load()
	}
}

// remember caches a block's result.
func (r *run) remember(t *task, p *engine.Frozen) {
	if size := p.Size(); p.Work() <= smallResultBytes+2*int(t.meta.Rows) {
		t.entry.Keep(r.resultTag(t), p, size)
	} else {
		t.entry.Keep(r.resultTag(t), tooLarge{}, 0)
		r.noteTooLarge(t)
	}
}

// noteTooLarge stops the scan from trying to cache blocks of about that size or
// less. Races between workers only lose a hint.
func (r *run) noteTooLarge(t *task) { r.tooLargeRows.Store(max(r.tooLargeRows.Load(), t.meta.Rows)) }

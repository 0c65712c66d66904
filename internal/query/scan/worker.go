package scan

import (
	"context"

	"github.com/lanternwatch/shardlog/internal/admit/sched"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine"
)

// worker is one goroutine that computes. It gathers blocks of any shards into
// one partial result, which costs far less than one for each block or shard.
type worker struct {
	*wave
	slot    *sched.Slot
	source  source
	scratch block.Scratch
	partial *engine.Partial
	stats   Stats
}

func (v *wave) work(ctx context.Context) error {
	w := &worker{wave: v, slot: v.CPU.Slot()}
	w.scratch.KeepBytes = v.Memory.Limit() / int64(2*v.workers)
	w.source = source{ctx: ctx, slot: w.slot, store: v.store}
	defer w.slot.Release()
	polite := w.slot.Polite(ctx) // A costly expression can take seconds over one block.
	for t := w.next(); t != nil; t = w.next() {
		err := w.slot.Yield(ctx)
		if err == nil && !w.failed(t) {
			w.widen()
			err = w.evaluate(polite, t)
		}
		if err != nil && w.partial != nil {
			// It would give this error for every block from now on. Its rows
			// are no loss, as a scan with a failure has no result.
			w.partial.Reset()
		}
		err = w.drop(ctx, t, err)
		if err != nil {
			return err
		}
	}
	return w.handIn(ctx)
}

// widen starts another worker if a processor is idle. On a busy node that would
// gain nothing, and cost another result to hold and to merge.
func (w *worker) widen() {
	if w.vacancies.Load() > 0 && len(w.ready) > 0 && w.CPU.CouldWiden() && w.vacancies.Add(-1) >= 0 {
		w.hire()
	}
}

// next gives up the processor only if it has to wait.
func (w *worker) next() *task {
	select {
	case t := <-w.ready:
		return t
	default:
		w.slot.Release()
		return <-w.ready
	}
}

func (w *worker) evaluate(ctx context.Context, t *task) error {
	defer w.endDecoding()
	if err := w.beginDecoding(ctx, t); err != nil {
		return err
	}
	w.source.reader = &t.reader
	if w.visit == nil || w.borrows { // The engine keeps nothing of a column.
		t.reader.Scratch, t.narrowed.Scratch = &w.scratch, &w.scratch
		defer w.scratch.Release()
	}
	if len(t.pending) > 0 {
		if err := w.applyPending(ctx, t); err != nil {
			return err
		}
	}
	w.source.reader = &t.narrowed
	if w.visit != nil {
		return w.visit(ctx, w, t)
	}
	w.stats.BlocksScanned++
	w.stats.RowsScanned += t.rowsToRead()
	hidden := w.leftOut(t)
	for w.source.reader = range t.narrowed.Parts() {
		b := w.source.block(hidden)
		b.Absent, b.Hits, b.Chosen, b.Notes = t.absent, t.hits, w.source.reader != &t.narrowed, t.entry
		if err := w.total().Scan(ctx, b, t.Within); err != nil {
			return err
		}
	}
	return nil
}

func (w *worker) total() *engine.Partial {
	if w.partial == nil {
		w.partial = w.shared.NewPartial(w.Memory)
	}
	return w.partial
}

// handIn adds the worker's result to the run's. It merges outside the lock, so
// workers that finish together merge in pairs, side by side.
func (w *worker) handIn(ctx context.Context) error {
	for w.partial != nil {
		w.mu.Lock()
		other := w.sum
		w.sum = nil
		if other == nil {
			w.sum, w.partial = w.partial, nil
			w.run.stats.Add(w.stats)
		}
		w.mu.Unlock()
		if other == nil {
			break
		}
		if err := w.slot.Yield(ctx); err != nil {
			return err
		}
		if other.Size() > w.partial.Size() {
			w.partial, other = other, w.partial
		}
		end := w.partial.Under(w.slot.Polite(ctx))
		err := w.partial.Merge(other)
		end()
		if err != nil {
			return err
		}
		other.Release()
	}
	return nil
}

package scan

import (
	"context"

	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/sched"
)

// worker is one goroutine that computes. It gathers blocks of any shards into
// one partial result, which costs far less than one for each block or shard.
type worker struct {
	*wave
	slot    *sched.Slot
	source  source
	partial *engine.Partial
	scratch *engine.Partial // for a result that is kept apart
	stats   Stats
}

func (v *wave) work(ctx context.Context) error {
	w := &worker{wave: v, slot: v.CPU.Slot()}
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
		if err = w.drop(ctx, t, err); err != nil {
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
	if t.piece != nil {
		w.stats.BlocksCached += int64(len(t.piece.Members))
		return w.total().MergeFrozen(t.piece.Result)
	}
	w.source.reader = &t.reader
	t.entry.NoteUse(w.inPassing || t.losses != nil)
	if len(t.pending) > 0 {
		if err := w.applyPending(ctx, t); err != nil {
			return err
		}
	}
	if t.losses != nil {
		return w.weighLosses(ctx, t)
	}
	w.source.reader = &t.narrowed
	return w.scanGap(ctx, t)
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
	if w.scratch != nil {
		w.scratch.Release()
	}
	for w.partial != nil {
		w.mu.Lock()
		other := w.sum
		if w.sum = nil; other == nil {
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
		if err := w.partial.Merge(other); err != nil {
			return err
		}
		other.Release()
	}
	return nil
}

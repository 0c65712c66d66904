package scan

import (
	"cmp"
	"context"

	"github.com/lanternwatch/shardlog/internal/engine"
)

// Absorb adds the result for some more rows, which is the caller's no longer. It takes a processor if it must.
func (r *Result) Absorb(ctx context.Context, job *Job, more Result) error {
	if len(r.Failures)+len(more.Failures) > 0 {
		for _, p := range []*engine.Partial{r.Partial, more.Partial} {
			if p != nil {
				p.Release()
			}
		}
		if len(r.Failures) == 0 {
			r.Failures = more.Failures
		}
		*r = Result{Failures: r.Failures}
		return nil
	}
	r.Stats.Add(more.Stats)
	r.Snapshots = append(r.Snapshots, more.Snapshots...)
	if r.Partial == nil || more.Partial == nil {
		r.Partial = cmp.Or(r.Partial, more.Partial)
		return nil
	}
	defer more.Partial.Release()
	slot := job.CPU.Slot()
	defer slot.Release()
	if err := slot.Acquire(ctx); err != nil {
		return err
	}
	return r.Partial.Merge(more.Partial)
}

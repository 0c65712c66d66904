package views

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"

	"github.com/lanternwatch/shardlog/internal/admit/guard"
	"github.com/lanternwatch/shardlog/internal/admit/sched"
)

// together calls work for each number below n, until one fails. The caller holds slot, and is worker 0. Up to so
// many helpers join in once the job has a processor for them. Each worker's context lets others take turns.
func together(ctx context.Context, job *sched.Job, slot *sched.Slot, n, helpers int,
	work func(ctx context.Context, worker, i int) error) error {
	working, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	wanted, enough := context.WithCancel(working)
	defer enough()
	var taken atomic.Int64
	take := func(worker int, slot *sched.Slot) {
		err := guard.Run(func() (err error) {
			for i := int(taken.Add(1)) - 1; i < n && err == nil; i = int(taken.Add(1)) - 1 {
				err = cmp.Or(working.Err(), slot.Yield(working))
				if err == nil {
					err = work(slot.Polite(working), worker, i)
				}
			}
			return err
		})
		if err != nil {
			fail(err)
		}
	}
	var others sync.WaitGroup
	helpers = min(helpers, n-1)
	for worker := range helpers {
		others.Go(func() {
			slot := job.Slot()
			defer slot.Release()
			if slot.Acquire(wanted) == nil {
				take(1+worker, slot)
			}
		})
	}
	take(0, slot)
	if helpers > 0 {
		enough()
		slot.Release() // A helper may need it to finish.
		others.Wait()
	}
	return cmp.Or(context.Cause(working), slot.Acquire(ctx))
}

package sched

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/lanternwatch/shardlog/internal/admit/guard"
)

// Spread calls work for each number below n, and returns when all are done. The
// caller holds a slot and takes part. Others join in only while slots are idle,
// and the caller never waits for one of them to get a slot. A panic in any of
// them becomes the caller's.
func (j *Job) Spread(ctx context.Context, n int, work func(i int)) {
	ctx, cancel := context.WithCancel(ctx)
	var (
		helpers  sync.WaitGroup
		next     atomic.Int64
		panicked atomic.Pointer[error]
	)
	defer func() {
		next.Store(int64(n))
		cancel()
		helpers.Wait()
		if panicked.Load() != nil {
			panic(*panicked.Load())
		}
	}()
	var take func()
	help := func() {
		slot := j.Slot()
		if slot.Acquire(ctx) != nil {
			return
		}
		defer slot.Release()
		if err := guard.Run(func() error { take(); return nil }); err != nil {
			panicked.Store(&err)
		}
	}
	take = func() {
		for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
			if i < n-1 && j.CouldWiden() {
				helpers.Go(help)
			}
			work(i)
		}
	}
	take()
}

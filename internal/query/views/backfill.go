package views

import (
	"context"
	"errors"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit/guard"
	"github.com/lanternwatch/shardlog/internal/query/views/policy"
	"github.com/lanternwatch/shardlog/internal/query/views/state"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A backfill takes seconds, and nobody waits for it. So it runs beside the maintainer, as builds do, and a later advance takes its rows in.

// orderBackfill has the maintainer's goroutine start one, unless the last is not in yet. It needs set.mu.
func (mt *maintainer) orderBackfill(lacked sql.Range, at policy.Moment) {
	if mt.backfilling != nil || mt.backfilled != nil {
		return
	}
	from := mt.current()
	times, width := mt.policy.Backfill(lacked, from.DescribeFlow(), &mt.pace, mt.room(mt.pace.Rate(), at))
	s := &step{maintainer: mt, from: from, cancelStep: func(error) {}}
	mt.backfilling = s
	mt.backfills.Add(1)
	mt.startBackfill = func(ctx context.Context) {
		defer mt.backfills.Add(-1)
		mt.backfill(ctx, s, times, width)
	}
}

func (mt *maintainer) backfill(ctx context.Context, s *step, times sql.Range, width int64) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	mt.set.mu.Lock()
	s.cancelStep = cancel
	mt.set.mu.Unlock()

	s.begin(ctx)
	s.job.CPU.MarkBuild()
	s.job.CPU.YieldToAlerts()
	var read *state.Backfill
	err := s.attempt(func() (err error) {
		read, err = s.draft.Backfill(times, width, time.Now(), mt.lexiconOf)
		return err
	})
	// After any other failure the policy orders it again, and queries go on reading blocks meanwhile.
	if bug, panicked := errors.AsType[*guard.Panic](err); panicked {
		mt.logger.Error("reading rows for views panicked", "panic", bug.Value, "stack", string(bug.Stack))
	}
	mt.set.mu.Lock()
	defer mt.set.mu.Unlock()
	mt.backfilling = nil
	if err == nil && read != nil {
		mt.backfilled = read
		mt.hasten()
	}
}

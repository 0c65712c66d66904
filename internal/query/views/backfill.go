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

// A backfill takes seconds, so it runs beside the maintainer, as builds do, and a later advance takes its rows in.

// orderBackfill has the maintainer's goroutine start one, unless the last is not in yet. It needs set.mu.
func (mt *maintainer) orderBackfill(lacked sql.Range, at policy.Moment) {
	if mt.backfilling != nil || mt.backfilled != nil {
		return
	}
	from := mt.current()
	times, width := mt.policy.Backfill(lacked, from.DescribeFlow(), &mt.pace, mt.room(mt.pace.Rate(), at))
	s := &step{maintainer: mt, from: from, cancelStep: func(error) {}}
	mt.backfilling = s
	mt.startBackfill = func(ctx context.Context) { mt.backfill(ctx, s, times, width) }
}

func (mt *maintainer) backfill(ctx context.Context, s *step, times sql.Range, width int64) {
	select {
	case mt.backfills <- struct{}{}:
		defer func() { <-mt.backfills }()
	case <-ctx.Done():
		return
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	mt.set.mu.Lock()
	s.cancelStep = cancel
	awaited := mt.fill == filling && mt.builders[alertLane].isAwaited()
	mt.set.mu.Unlock()

	s.begin(ctx)
	s.job.CPU.MarkBuild()
	if !awaited {
		s.job.CPU.Pace()
	}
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

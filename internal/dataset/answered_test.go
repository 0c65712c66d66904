package dataset

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/clock/clocktest"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// steppedTry is one try of a call, whose node makes only as many calls to the log as the test lets it.
type steppedTry struct {
	permits chan struct{}
	result  chan error
	// failing, if it has a value, fails the next call to the log "before" or "after" its effect, or all further "reads".
	failing chan string
}

type steppedKey struct{}

func startStepped(t *testing.T, logs *logtest.Log, config writer.Config, key string, call func(context.Context, *Client) error) *steppedTry {
	logs.SetHook(func(ctx context.Context, c logtest.Call) error {
		try, ok := ctx.Value(steppedKey{}).(*steppedTry)
		if !ok {
			return nil
		}
		if !c.Done {
			<-try.permits
		}
		select {
		case fault := <-try.failing:
			if fault == "before" && !c.Done || fault == "after" && c.Done {
				return log.ErrUnavailable
			}
			try.failing <- fault
			if fault == "reads" && c.Record == nil {
				return log.ErrUnavailable
			}
		default:
		}
		return nil
	})
	try := &steppedTry{make(chan struct{}, 100), make(chan error, 1), make(chan string, 1)}
	ctx := context.WithValue(clocktest.Arrive(t.Context(), key), steppedKey{}, try)
	go func() { try.result <- call(ctx, New(writer.New(config))) }()
	return try
}

// Step allows some more calls, and any wait that they lead to.
func (try *steppedTry) step(calls int) {
	for range calls {
		try.permits <- struct{}{}
	}
	synctest.Wait()
	if len(try.permits) > 0 && len(try.result) == 0 {
		time.Sleep(idempotency.RepeatAfter)
		synctest.Wait()
	}
}

func (try *steppedTry) finish() error {
	close(try.permits)
	return <-try.result
}

// SS1. Two tries arrive while there is no dataset. The repeat is held at each of its steps, a batch
// makes the dataset, and the first try goes on to each of its own before the repeat is answered.
func TestADropWithoutAKeyIsAnsweredOnlyOnceItsTwinIsFinished(t *testing.T) {
	for repeatSteps := range 8 {
		for firstSteps := range 8 {
			simtime.Test(t, func(t *testing.T) {
				w, ctx := newWide(t), t.Context()
				must(0, drop(ctx, w.Client))
				time.Sleep(time.Minute)
				first := startStepped(t, w.logs, w.Config, "", drop)
				first.step(2)
				time.Sleep(500 * time.Millisecond)
				repeat := startStepped(t, w.logs, w.Config, "", drop)
				repeat.step(repeatSteps)
				send(ctx, w.Client, "before")
				first.step(firstSteps)
				err := repeat.finish()
				left := w.blocks()
				send(ctx, w.Client, "after")
				_ = first.finish()
				if (err == nil || apierr.Is(err, apierr.NotFound)) && w.blocks() != left+1 {
					t.Errorf("steps %d and %d: a batch was saved after the drop was answered (%v), and is gone", repeatSteps, firstSteps, err)
				}
			})
		}
	}
}

// SS2. The repeat of a lost drop is held at each of its steps. The dataset takes a batch, so the next try is refused.
func TestNoTryOfADropStrikesAfterAnotherWasRefused(t *testing.T) {
	var refusals int
	for steps := range 14 {
		simtime.Test(t, func(t *testing.T) {
			s := newStory(t)
			s.widen(2)
			s.do("batch", 4)
			before := s.now()
			lost := s.do("drop", 1)
			s.lose(before)
			held := startStepped(t, s.logs, s.Config, "4", drop)
			held.step(steps)
			s.do("batch", 1)
			err := s.repeat(lost)
			later := s.do("batch", 1)
			_ = held.finish()
			if needsEpoch(err) {
				refusals++
			}
			if !slices.Contains(s.batches(), later) {
				t.Errorf("step %d: a batch was saved after the drop was answered (%v), and is gone", steps, err)
			}
		})
	}
	if refusals == 0 {
		t.Error("no repeat was refused")
	}
}

// SS3. The same delete was made before, and now the dataset has values on which its rehearsal fails.
func TestADeleteThatFailsItsRehearsalIsToldSo(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		w := newWide(t)
		var inexact atomic.Bool
		try := func() error {
			_, err := w.Delete(clocktest.Arrive(t.Context(), ""), id, Deletion{Where: "x::numeric > 1", Force: true, Rehearse: func(context.Context, shard.Meaning) error {
				if inexact.Load() {
					return apierr.New(apierr.BadQuery, "inexact")
				}
				return nil
			}})
			return err
		}
		must(0, try())
		inexact.Store(true)
		time.Sleep(3 * time.Minute)
		if err := try(); !apierr.Is(err, apierr.BadQuery) {
			t.Errorf("it got %v", err)
		}
	})
}

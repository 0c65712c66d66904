package dataset

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// tryLimit is what an ingest node gives one try.
const tryLimit = 15 * time.Second

// replacer marks the calls of the node that makes a replacement.
type replacer struct{}

func (s *story) replaceInTime(n int) error {
	ctx, cancel := context.WithTimeout(context.WithValue(s.t.Context(), replacer{}, true), tryLimit)
	defer cancel()
	saved, err := s.replace(ctx, "replacement", n)
	if err == nil && saved.Position == 0 {
		return fmt.Errorf("conflicts: %+v", saved.Conflicts)
	}
	return err
}

// keepWriting has another node send batches to a partition.
func (s *story) keepWriting(partition uint32, width shard.Width) (stop func()) {
	ctx, cancel := context.WithCancel(s.t.Context())
	other, to := New(writer.New(s.Config)), s.Layout.Partition(id, partition)
	var writing sync.WaitGroup
	writing.Go(func() {
		for n := 0; beat.Sleep(ctx, 100*time.Millisecond); n++ {
			if key := shard.KeyOf(fmt.Sprint("beside ", n)); s.Layout.Owner(id, key, width) == to {
				_, _ = other.Save(ctx, id, to, writer.Block{Bytes: []byte("x"), Upload: shard.Upload{Rows: 1000}, Batches: []shard.Batch{{Key: key, Keyed: true}}})
			}
		}
	})
	return func() {
		cancel()
		writing.Wait()
		time.Sleep(helpTimeout) // for its helpers
	}
}

// PRM1.
func TestAReplacementEndsBesideBatchesWhateverIsSlow(t *testing.T) {
	for _, slow := range []string{"disks", "home", "another shard", "network", "its own link"} {
		for _, delay := range []time.Duration{1200 * time.Millisecond, 2500 * time.Millisecond, 5 * time.Second, 10 * time.Second} {
			if delay > 3*time.Second && (slow == "network" || slow == "its own link") {
				continue // its first reads alone would take all of its time
			}
			t.Run(fmt.Sprint(slow, " ", delay), func(t *testing.T) {
				simtime.Test(t, func(t *testing.T) {
					s := newStory(t)
					s.widen(4)
					old := s.do("batch", 1)
					s.logs.SetHook(func(ctx context.Context, c logtest.Call) error {
						isSlow := map[string]bool{
							"disks":         c.Record != nil,
							"home":          c.Record != nil && c.Shard == s.Layout.Home(id),
							"another shard": c.Record != nil && c.Shard == s.Layout.Partition(id, 3),
							"network":       true,
							"its own link":  ctx.Value(replacer{}) != nil,
						}
						if isSlow[slow] {
							beat.Sleep(ctx, delay/2) // each way
						}
						return ctx.Err()
					})
					defer s.keepWriting(0, 4)()
					defer s.keepWriting(1, 4)()
					err := s.replaceInTime(7)
					s.logs.SetHook(nil)
					if got := s.batches(); err != nil || !slices.Contains(got, 7) || slices.Contains(got, old) {
						t.Errorf("it got %v, and left %v", err, slices.Compact(got))
					}
				})
			})
		}
	}
}

func TestASlowReplacementsFenceIsLiftedIfItsNodeDies(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		const delay = 2 * time.Second
		s := newStory(t)
		s.widen(2)
		dies := time.Now().Add(5 * delay / 2)
		s.logs.SetHook(func(_ context.Context, c logtest.Call) error {
			if c.Record != nil && !c.Done {
				time.Sleep(delay)
			}
			if time.Now().After(dies) {
				return log.ErrUnavailable
			}
			return nil
		})
		err := s.replaceInTime(7)
		s.logs.SetHook(nil)
		s.nextKeyOf(0)
		left, began := must(s.Metadata(t.Context(), id)).Settings, time.Now()
		s.do("batch", 1)
		waited, after := time.Since(began), must(s.Converge(t.Context(), id)).Settings
		if err == nil || left.FenceLease != leaseAppends*delay || waited.Truncate(time.Second) != left.FenceLease || after.FenceLease != 0 {
			t.Errorf("it got %v and left a lease of %v; a batch waited %v and left one of %v", err, left.FenceLease, waited, after.FenceLease)
		}
	})
}

func TestAReplacementThatIsStuckEndsAtItsDeadline(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := newStory(t)
		s.widen(2)
		s.logs.SetHook(func(ctx context.Context, c logtest.Call) error {
			if c.Record != nil && c.Shard != s.Layout.Home(id) {
				<-ctx.Done()
			}
			return ctx.Err()
		})
		began := time.Now()
		err := s.replaceInTime(7)
		if took := time.Since(began); !errors.Is(err, context.DeadlineExceeded) || took > tryLimit+liftTimeout || must(s.Metadata(t.Context(), id)).Settings.BarsBatches {
			t.Errorf("it got %v after %v, or left its fence", err, took)
		}
	})
}

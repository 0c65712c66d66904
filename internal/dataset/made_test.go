package dataset

import (
	"context"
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
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// beginOnly makes a call whose node dies once the home has taken its change.
func (w *wide) beginOnly(key string, call func(context.Context, *Client) error) {
	ctx, die := context.WithCancel(clocktest.Arrive(w.t.Context(), key))
	defer die()
	w.logs.SetHook(func(_ context.Context, c logtest.Call) error {
		record, _ := shard.Decode(c.Record)
		if _, begins := record.(*shard.Configure); begins && c.Done {
			die()
		}
		return ctx.Err()
	})
	_ = call(ctx, New(writer.New(w.Config)))
	w.logs.SetHook(nil)
}

// SL1. One try is held at each of its steps, which may then fail. Meanwhile another begins the drop, and dies.
func TestADropIsAnsweredOnlyOnceItIsFinished(t *testing.T) {
	for _, existed := range []bool{true, false} {
		for _, failure := range []error{nil, log.ErrUnavailable} {
			for step, stopped := 0, true; stopped; step++ {
				simtime.Test(t, func(t *testing.T) {
					w, ctx, wake := newWide(t), t.Context(), make(chan struct{})
					if !existed {
						must(0, drop(ctx, w.Client))
					}
					var result chan error
					stopped, result = w.stopAt(step, "key", drop, func() error { <-wake; return failure })
					if !stopped {
						return
					}
					if !existed {
						send(ctx, w.Client, "before")
					}
					w.beginOnly("key", drop)
					close(wake)
					if <-result != nil {
						return
					}
					send(ctx, w.Client, "after")
					must(w.Converge(ctx, id))
					if n := w.blocks(); n != 1 {
						t.Errorf("existed %v, step %d, %v: after the drop's answer a batch was saved, and %d are left", existed, step, failure, n)
					}
				})
			}
		}
	}
}

// SL1. Likewise for settings, where the try that is held meets a lower limit.
func TestAChangeIsAnsweredOnlyOnceAllShardsHaveIt(t *testing.T) {
	for step, stopped := 0, true; stopped; step++ {
		simtime.Test(t, func(t *testing.T) {
			w, wake := newWide(t), make(chan struct{})
			var told shard.Metadata
			create := func(ctx context.Context, c *Client) error {
				s, err := c.Configure(ctx, id, Change{Partitions: new(shard.Width(2))})
				if c == w.first {
					told = s
				}
				return err
			}
			must(0, drop(t.Context(), w.Client))
			w.first.Limits = func(shard.TenantID) quota.Limits { return quota.Limits{quota.Partitions: 1} }
			var result chan error
			stopped, result = w.stopAt(step, "key", create, func() error { <-wake; return nil })
			if !stopped {
				return
			}
			w.beginOnly("key", create)
			close(wake)
			err := <-result
			if s := must(w.Metadata(t.Context(), id)); err == nil && (s.Converging() || told.Route.To != 2) {
				t.Errorf("step %d: it was told of %d partitions, with the route %+v", step, told.Route.To, s.Route)
			}
		})
	}
}

// SL2. One try finds no dataset. While it waits to say so, another gets into the home of a new one, and pauses.
// With a key, the first then fails to look that up.
func TestADeleteIsNotRefusedWhileAnotherTryMayHaveBegunIt(t *testing.T) {
	for _, key := range []string{"", "key"} {
		simtime.Test(t, func(t *testing.T) {
			w, ctx := newWide(t), t.Context()
			must(0, drop(ctx, w.Client))
			time.Sleep(idempotency.RepeatAfter)
			try := func(ctx context.Context, c *Client, result chan error) {
				_, err := c.Delete(clocktest.Arrive(ctx, key), id, Deletion{Where: "true", Key: key})
				result <- err
			}
			refused, paused, wake := make(chan error), make(chan error), make(chan struct{})
			go try(context.WithValue(ctx, firstNodeKey{}, true), w.first, refused)
			synctest.Wait()
			w.fill(0)
			var noted atomic.Bool
			w.logs.SetHook(func(ctx context.Context, c logtest.Call) error {
				switch isFirst := ctx.Value(firstNodeKey{}) != nil; {
				case isFirst && c.Method == "Append":
					noted.Store(true)
				case isFirst && noted.Load() && key != "":
					return log.ErrUnavailable
				case c.Method == "Append" && !c.Done && c.Shard != w.Layout.Home(id):
					<-wake
				}
				return nil
			})
			go try(ctx, New(writer.New(w.Config)), paused)
			err := <-refused
			close(wake)
			if other := <-paused; other != nil || err == nil || apierr.Is(err, apierr.NotFound) {
				t.Errorf("with key %q one try got %v, and the one that had begun %v", key, err, other)
			}
		})
	}
}

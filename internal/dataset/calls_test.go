package dataset

import (
	"context"
	"fmt"
	"maps"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/clock/clocktest"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// wide is a dataset of four partitions with events in all, and two nodes. The first can be stopped at any step.
type wide struct {
	*Client
	t     *testing.T
	logs  *logtest.Log
	first *Client
	fills int
}

type firstNodeKey struct{}

func newWide(t *testing.T) *wide {
	c, logs := newClient(4)
	c.Clock = clocktest.Run(t, 0)
	w := &wide{Client: c, t: t, logs: logs, first: New(writer.New(c.Config))}
	w.fill(24 * time.Hour)
	time.Sleep(idempotency.RepeatAfter) // so that a test's first change need not wait for that one
	return w
}

func (w *wide) fill(retention time.Duration) {
	must(w.Configure(w.t.Context(), id, Change{Partitions: new(shard.Width(4)), Retention: &retention}))
	w.fills++
	for i := range 24 {
		send(w.t.Context(), w.Client, fmt.Sprint(w.fills, "/", i))
	}
}

func (w *wide) part(s logtypes.Shard) shard.Dataset {
	var q shard.AskCatalog
	must(shard.Ask(w.t.Context(), w.logs, s, &q))
	return must(shard.LoadCatalog(w.Layout, s, q.Encoded, q.Digest)).Dataset(id)
}

func (w *wide) blocks() (n int) {
	for s := range logtypes.Shard(4) {
		n += len(w.part(s).Blocks)
	}
	return n
}

// stopAt runs a call on the first node, which does stop in place of its nth call to the log and
// all later ones. It reports whether the call got so far. The channel has the call's error.
func (w *wide) stopAt(n int, key string, call func(context.Context, *Client) error, stop func() error) (stopped bool, result chan error) {
	var steps atomic.Int32
	w.logs.SetHook(func(ctx context.Context, c logtest.Call) error {
		if ctx.Value(firstNodeKey{}) != nil && !c.Done && int(steps.Add(1)) > n {
			return stop()
		}
		return nil
	})
	result = make(chan error, 1)
	ctx := context.WithValue(clocktest.Arrive(w.t.Context(), key), firstNodeKey{}, true)
	go func() { result <- call(ctx, w.first) }()
	synctest.Wait()
	if int(steps.Load()) <= n && len(result) == 0 { // it is waiting for the order of calls to be beyond doubt
		time.Sleep(idempotency.RepeatAfter)
		synctest.Wait()
	}
	return int(steps.Load()) > n, result
}

func drop(ctx context.Context, c *Client) error { return c.Drop(ctx, id, "") }

// C2, S4 and E1. The first try is paused at each of its steps, and wakes after the dataset has been filled anew.
func TestAFirstTryNeverStrikesAfterItsRepeat(t *testing.T) {
	calls := map[string]func(context.Context, *Client) error{
		"drop": drop,
		"put": func(ctx context.Context, c *Client) error {
			_, err := c.Configure(ctx, id, Change{Retention: new(time.Hour)})
			return err
		},
		"put that changes nothing": func(ctx context.Context, c *Client) error {
			_, err := c.Configure(ctx, id, Change{Retention: new(24 * time.Hour)})
			return err
		},
		"delete": func(ctx context.Context, c *Client) error {
			_, err := c.Delete(ctx, id, Deletion{Where: "true"})
			return err
		},
	}
	for name, call := range calls {
		for _, key := range []string{"", "key"} {
			for step, stopped := 0, name != "delete" || key == ""; stopped; step++ {
				simtime.Test(t, func(t *testing.T) {
					w, wake := newWide(t), make(chan struct{})
					var result chan error
					stopped, result = w.stopAt(step, key, call, func() error { <-wake; return nil })
					if key == "" {
						time.Sleep(2 * time.Second)
					}
					err := call(clocktest.Arrive(t.Context(), key), w.Client)
					if err != nil && (key != "" || !apierr.Is(err, apierr.NotFound)) {
						t.Errorf("the repeat of a %s with key %q, at step %d: %v", name, key, step, err)
					}
					w.fill(0)
					before := w.blocks()
					close(wake)
					<-result
					if s := must(w.Converge(t.Context(), id)); w.blocks() != before || s.Settings.Retention != 0 || s.Route.To != 4 {
						t.Errorf("a %s with key %q woke at step %d, and left %d of %d blocks, and %+v", name, key, step, w.blocks(), before, s)
					}
				})
			}
		}
	}
}

func TestALateDropSparesADatasetThatItsRepeatDidNotFind(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		c, _ := newClient(4)
		c.Clock = clocktest.Run(t, 0)
		late := clocktest.Arrive(t.Context(), "")
		time.Sleep(2 * time.Second)
		if err := drop(t.Context(), c); !apierr.Is(err, apierr.NotFound) {
			t.Fatal(err)
		}
		send(t.Context(), c, "k")
		if err := drop(late, c); !apierr.Is(err, apierr.Unavailable) || !must(c.Metadata(t.Context(), id)).Exists {
			t.Errorf("the late try gave %v", err)
		}
	})
}

// NU1. The repeat is refused for what the dataset lacks, and the first try wakes once it has that.
func TestAFirstTryNeverStrikesAfterItsRepeatWasRefused(t *testing.T) {
	deletion := func(ctx context.Context, c *Client, key string) error {
		_, err := c.Delete(ctx, id, Deletion{Where: "u IS NULL", Key: key})
		return err
	}
	for _, tt := range []struct {
		name   string
		exists bool
		call   func(context.Context, *Client, string) error
		want   apierr.Code
	}{
		{"a delete from no dataset", false, deletion, apierr.NotFound},
		{"a delete by an unknown field", true, deletion, apierr.BadQuery},
		{"a put that must not create", false, func(ctx context.Context, c *Client, _ string) error {
			_, err := c.Configure(ctx, id, Change{Retention: new(time.Hour), MustExist: true})
			return err
		}, apierr.NotFound},
	} {
		for _, try := range []struct {
			key string
			gap time.Duration
		}{{"", 2 * time.Second}, {"key", 2 * time.Second}, {"", 0}, {"key", 0}} { // NT2 is those with no gap
			key := try.key
			simtime.Test(t, func(t *testing.T) {
				c, logs := newClient(4)
				c.Clock = clocktest.Run(t, 0)
				w, ctx := &wide{Client: c, t: t, logs: logs}, t.Context()
				if tt.exists {
					send(ctx, c, "old")
				}
				late := clocktest.Arrive(ctx, key)
				time.Sleep(try.gap)
				if err := tt.call(clocktest.Arrive(ctx, key), c, key); !apierr.Is(err, tt.want) {
					t.Fatalf("the repeat of %s with key %q: %v", tt.name, key, err)
				}
				batch := shard.Batch{Key: shard.KeyOf("new")}
				block := writer.Block{Bytes: []byte("x"), Upload: shard.Upload{Rows: 1}, Batches: []shard.Batch{batch}, Fields: []shard.Field{{Name: "u", Types: shard.Number}}}
				must(c.Save(ctx, id, must(c.Route(ctx, id, batch.Key)), block))
				err := tt.call(late, c, key)
				if d := w.part(c.Layout.Home(id)); err == nil || len(d.Deletes) > 0 || d.Settings.Retention != 0 {
					t.Errorf("%s with key %q struck: %v", tt.name, key, err)
				}
				// A refusal uses up no delete's key.
				must(0, deletion(clocktest.Arrive(ctx, key), c, key))
			})
		}
	}
}

// SG3. Both tries of a delete have passed their checks when a drop comes, so it is the shard that refuses the repeat.
func TestAFirstTryNeverStrikesAfterADropRefusedItsRepeat(t *testing.T) {
	for _, key := range []string{"key", ""} {
		simtime.Test(t, func(t *testing.T) {
			c, logs := newClient(4)
			c.Clock = clocktest.Run(t, 0)
			w, ctx := &wide{Client: c, t: t, logs: logs}, t.Context()
			send(ctx, c, "old")
			logs.SetHook(func(ctx context.Context, call logtest.Call) error {
				if wake, pauses := ctx.Value(firstNodeKey{}).(chan struct{}); pauses && call.Record != nil {
					<-wake
				}
				return nil
			})
			pausedTry := func() (finish func() error) {
				wake, result := make(chan struct{}), make(chan error)
				go func() {
					_, err := c.Delete(context.WithValue(clocktest.Arrive(ctx, key), firstNodeKey{}, wake), id, Deletion{Where: "true", Key: key})
					result <- err
				}()
				synctest.Wait()
				return func() error { close(wake); return <-result }
			}
			first, repeat := pausedTry(), pausedTry()
			must(0, drop(clocktest.Arrive(ctx, "drop"), c))
			if err := repeat(); !apierr.Is(err, apierr.NotFound) {
				t.Errorf("the repeat with key %q gave %v", key, err)
			}
			send(ctx, c, "new")
			time.Sleep(5 * time.Second)
			if err := first(); err == nil || w.blocks() != 1 {
				t.Errorf("the first try with key %q left %d of 1 blocks: %v", key, w.blocks(), err)
			}
		})
	}
}

// NU1. A delete is paused at each of its steps, also between the home shard and the others.
func TestALateDeleteSparesTheNextDatasetOfItsName(t *testing.T) {
	for _, key := range []string{"", "key"} {
		for step, stopped := 0, true; stopped; step++ {
			simtime.Test(t, func(t *testing.T) {
				w, wake := newWide(t), make(chan struct{})
				var result chan error
				stopped, result = w.stopAt(step, key, func(ctx context.Context, c *Client) error {
					_, err := c.Delete(ctx, id, Deletion{Where: "true", Key: key})
					return err
				}, func() error { <-wake; return nil })
				time.Sleep(2 * time.Second)
				must(0, drop(t.Context(), w.Client))
				w.fill(0)
				close(wake)
				if err := <-result; w.blocks() != 24 {
					t.Errorf("with key %q it woke at step %d, and left %d of 24 blocks: %v", key, step, w.blocks(), err)
				}
			})
		}
	}
}

// SG4. A delete without a key gets into the home shard during a drop, after the drop's own delete, and is paused at each later step.
// Its repeat finds no dataset, which only the home hears of.
func TestADeleteDuringADropSparesTheNextDataset(t *testing.T) {
	deletion := func(ctx context.Context, c *Client) error {
		_, err := c.Delete(ctx, id, Deletion{Where: "true"})
		return err
	}
	for step, stopped := 0, true; stopped; step++ {
		simtime.Test(t, func(t *testing.T) {
			w, ctx, wake := newWide(t), t.Context(), make(chan struct{})
			w.logs.SetHook(func(_ context.Context, c logtest.Call) error {
				r, _ := shard.Decode(c.Record)
				if _, ends := r.(*shard.Drop); ends {
					return log.ErrUnavailable
				}
				return nil
			})
			if err := drop(ctx, w.Client); err == nil {
				t.Fatal("the drop was finished")
			}
			var result chan error
			stopped, result = w.stopAt(step, "", deletion, func() error { <-wake; return nil })
			must(w.Converge(ctx, id))
			if err := deletion(ctx, w.Client); !apierr.Is(err, apierr.NotFound) {
				t.Errorf("the repeat at step %d gave %v", step, err)
			}
			w.fill(0)
			close(wake)
			if err := <-result; w.blocks() != 24 {
				t.Errorf("it woke at step %d, and left %d of 24 blocks: %v", step, w.blocks(), err)
			}
		})
	}
}

// S7.
func TestADropThatIsCutOffIsWholeOrNothing(t *testing.T) {
	for step, stopped := 0, true; stopped; step++ {
		simtime.Test(t, func(t *testing.T) {
			w := newWide(t)
			stopped, _ = w.stopAt(step, "", drop, func() error { return log.ErrUnavailable })
			s := must(w.Converge(t.Context(), id))
			untouched := s.Exists && w.blocks() == 24 && s.Settings.Retention == 24*time.Hour && s.Route.To == 4
			if gone := !s.Exists && w.blocks() == 0 && s.Settings.Retention == 0; !gone && !untouched {
				t.Errorf("step %d left %d blocks, and %+v", step, w.blocks(), s)
			}
		})
	}
}

// S12.
func TestAutoscalingDoesNotBringADroppedDatasetBack(t *testing.T) {
	c, _ := newClient(4)
	send(t.Context(), c, "k")
	seen := must(c.Metadata(t.Context(), id))
	must(0, drop(t.Context(), c))
	must(0, c.Resize(t.Context(), id, seen.Settings, 4))
	if s := must(c.Metadata(t.Context(), id)); s.Exists {
		t.Errorf("it is back: %+v", s)
	}
}

// S8, also for shards that had left the read set before the drop.
func TestANewDatasetInheritsNoExpiry(t *testing.T) {
	for _, narrowed := range []bool{false, true} {
		simtime.Test(t, func(t *testing.T) {
			w, ctx := newWide(t), t.Context()
			for s := range logtypes.Shard(4) {
				must(w.Append(ctx, s, &shard.Expire{Dataset: id, KeepFields: true}))
			}
			if narrowed {
				must(0, w.Narrow(ctx, id, must(w.Configure(ctx, id, Change{Partitions: new(shard.Width(1))}))))
			}
			must(0, drop(ctx, w.Client))
			w.fill(0)
			for s := range logtypes.Shard(4) {
				if expiry := w.part(s).Expiry; expiry != (shard.Expiry{}) {
					t.Errorf("shard %d has %+v", s, expiry)
				}
			}
		})
	}
}

// B17.
func TestBlobsAreNotNamedByAWallClockThatJumps(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		c, _ := newClient(1)
		send(t.Context(), c, "k")
		c.Now = func() time.Time { return time.Now().AddDate(1, 0, 0) }
		if era := must(c.NewBlob(t.Context(), 0, 0)).Era; era != shard.EraOf(logtypes.TimeOf(time.Now())) {
			t.Errorf("a blob is named for era %d", era)
		}
	})
}

func TestACallIsRefusedOnceItsAgedKeyMayBeForgotten(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		w, ms := newWide(t), time.Now().UnixMilli()
		key := fmt.Sprintf("%08x-%04x-7000-8000-000000000000", ms>>16, ms&0xffff)
		must(0, drop(clocktest.Arrive(t.Context(), key), w.Client))
		w.fill(0)
		for _, want := range []bool{false, true} {
			for range 59 {
				time.Sleep(time.Minute)
				w.SendHeartbeats(t.Context(), []logtypes.Shard{w.Layout.Home(id)})
			}
			must(w.Append(t.Context(), w.Layout.Home(id), &shard.Release{}))
			if err := drop(clocktest.Arrive(t.Context(), key), w.Client); apierr.Is(err, apierr.KeyExpired) != want || w.blocks() != 24 {
				t.Errorf("%d blocks are left: %v", w.blocks(), err)
			}
		}
	})
}

func deleteAll(ctx context.Context, c *Client) error {
	_, err := c.Delete(ctx, id, Deletion{Where: "true", Key: clock.ArrivalOf(ctx).Key})
	return err
}

func keepForAnHour(ctx context.Context, c *Client) error {
	_, err := c.Configure(ctx, id, Change{Retention: new(time.Hour)})
	return err
}

var destructiveCalls = map[string]func(context.Context, *Client) error{"drop": drop, "delete": deleteAll, "put": keepForAnHour}

// wantSpared fails the test if the first try, once it has woken, takes events or sets a retention.
func (w *wide) wantSpared(what string, wake chan struct{}, result chan error) {
	w.t.Helper()
	before := w.blocks()
	close(wake)
	err := <-result
	if s := must(w.Converge(w.t.Context(), id)); w.blocks() != before || s.Settings.Retention != 0 {
		w.t.Errorf("%s left %d of %d blocks, and a retention of %v: %v", what, w.blocks(), before, s.Settings.Retention, err)
	}
}

// NT2. The repeat comes in the same instant as the first try, which is paused at each of its steps.
func TestAPromptRepeatWithoutAKeyIsNotUndone(t *testing.T) {
	for name, call := range destructiveCalls {
		for _, thenDrop := range []bool{false, true} {
			for step, stopped := 0, true; stopped; step++ {
				simtime.Test(t, func(t *testing.T) {
					w, wake := newWide(t), make(chan struct{})
					var result chan error
					stopped, result = w.stopAt(step, "", call, func() error { <-wake; return nil })
					if err := call(t.Context(), w.Client); err != nil && !apierr.Is(err, apierr.NotFound) {
						t.Fatal(err)
					}
					if thenDrop {
						_ = drop(clocktest.Arrive(t.Context(), "key"), w.Client) // there may be nothing to drop
					}
					w.fill(0)
					w.wantSpared(fmt.Sprintf("a %s that woke at step %d", name, step), wake, result)
				})
			}
		}
	}
}

// What NT2's fix costs a caller that sends one delete again and again.
func TestADeleteWithoutAKeyIsRefusedOnlyWhileItsOrderMatters(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		w, began := newWide(t), time.Now()
		for range 3 {
			must(0, deleteAll(t.Context(), w.Client))
		}
		w.fill(24 * time.Hour)
		must(w.Delete(t.Context(), id, Deletion{Where: "false"}))
		if err := deleteAll(t.Context(), w.Client); !apierr.Is(err, apierr.Unavailable) || time.Since(began) > 0 {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
		time.Sleep(time.Second)
		if err := deleteAll(t.Context(), w.Client); err != nil || w.blocks() != 0 {
			t.Errorf("%d blocks are left: %v", w.blocks(), err)
		}
	})
}

func resize(ctx context.Context, c *Client, to shard.Width) error {
	_, err := c.Configure(ctx, id, Change{Partitions: &to})
	return err
}

// wantWidth fails the test unless the dataset has 4 partitions.
func (w *wide) wantWidth(what string, err error) {
	w.t.Helper()
	if s := must(w.Converge(w.t.Context(), id)); s.Route.To != 4 {
		w.t.Errorf("%s has left %d partitions: %v", what, s.Route.To, err)
	}
}

// NT2. The first try waits in a socket. Its repeat and a later change come in the instant that it arrived.
func TestAPromptRepeatDoesNotUndoLaterSettings(t *testing.T) {
	for _, pause := range []time.Duration{clock.UnnoticedStall + 1, 10 * time.Second} {
		simtime.Test(t, func(t *testing.T) { undoAfter(t, pause) })
	}
}

// NT2. A try that was held for so short a time would look just like the third call of TestSettingsAreSetBackAtOnce.
// So the later change must not be answered that soon.
func TestAFirstTryThatWasHardlyHeldUpDoesNotUndoLaterSettings(t *testing.T) {
	for _, pause := range []time.Duration{0, clock.UnnoticedStall / 2} {
		simtime.Test(t, func(t *testing.T) { undoAfter(t, pause) })
	}
}

func undoAfter(t *testing.T, pause time.Duration) {
	w, late := newWide(t), clocktest.Arrive(t.Context(), "")
	must(0, resize(t.Context(), w.Client, 2))
	must(0, resize(t.Context(), w.Client, 4))
	time.Sleep(pause)
	err := resize(late, w.first, 2)
	w.wantWidth("the first try", err)
	if !apierr.Is(err, apierr.Unavailable) {
		t.Errorf("the first try got %v", err)
	}
}

// NT2. The first try is paused at each of its steps. Once it has heard from the log, the shortest pause is told.
func TestAPausedFirstTryUndoesNoSettings(t *testing.T) {
	for _, repeatKey := range []string{"", "key"} {
		for _, repeatFinds := range []shard.Width{4, 2} {
			for step, stopped := 0, true; stopped; step++ {
				simtime.Test(t, func(t *testing.T) {
					w, ctx, wake := newWide(t), t.Context(), make(chan struct{})
					var result chan error
					stopped, result = w.stopAt(step, "", func(ctx context.Context, c *Client) error { return resize(ctx, c, 2) },
						func() error { <-wake; return nil })
					must(w.Configure(ctx, id, Change{Partitions: &repeatFinds, Autoscale: new(false)}))
					must(0, resize(clocktest.Arrive(ctx, repeatKey), w.Client, 2))
					must(0, resize(ctx, w.Client, 4))
					if step == 0 {
						time.Sleep(2 * clock.UnnoticedStall)
					}
					close(wake)
					w.wantWidth(fmt.Sprint("a first try that woke at step ", step), <-result)
				})
			}
		}
	}
}

// What NT2's fix must not cost: anything with keys, or without them a refusal, or the quota of 30 changes in a minute.
func TestSettingsAreSetBackAtOnce(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		w, began := newWide(t), time.Now()
		for i := range 10 {
			must(0, resize(clocktest.Arrive(t.Context(), fmt.Sprint("there", i)), w.Client, 2))
			must(0, resize(clocktest.Arrive(t.Context(), fmt.Sprint("back", i)), w.Client, 4))
		}
		if time.Since(began) > 0 {
			t.Errorf("with keys it took %v", time.Since(began))
		}
		for range 15 {
			must(0, resize(t.Context(), w.Client, 2))
			must(0, resize(t.Context(), w.Client, 4))
		}
		if time.Since(began) > 30*time.Second {
			t.Errorf("without keys it took %v", time.Since(began))
		}
		// Nor is a call refused just for being held up.
		late := clocktest.Arrive(t.Context(), "")
		time.Sleep(10 * time.Second)
		must(0, resize(late, w.Client, 8))
	})
}

func TestCallersThatWantTheSameSettingsAllSucceed(t *testing.T) {
	for step, stopped := 0, true; stopped; step++ {
		simtime.Test(t, func(t *testing.T) {
			w, wake := newWide(t), make(chan struct{})
			var result chan error
			stopped, result = w.stopAt(step, "", func(ctx context.Context, c *Client) error { return resize(ctx, c, 2) },
				func() error { <-wake; return nil })
			must(0, resize(t.Context(), w.Client, 2))
			close(wake)
			if err := <-result; err != nil {
				t.Errorf("at step %d: %v", step, err)
			}
		})
	}
}

// NW1. The stamps stand still, so no try is ever late by them.
func TestAFirstTryIsOvertakenHoweverFarStampsTrail(t *testing.T) {
	for name, call := range destructiveCalls {
		for step, stopped := 0, true; stopped; step++ {
			simtime.Test(t, func(t *testing.T) {
				w, wake, stamp := newWide(t), make(chan struct{}), time.Now()
				w.logs.SetClock(func() time.Time { return stamp })
				var result chan error
				stopped, result = w.stopAt(step, "", call, func() error { <-wake; return nil })
				time.Sleep(5 * time.Minute)
				if err := call(t.Context(), w.Client); err != nil && !apierr.Is(err, apierr.NotFound) {
					t.Fatal(err)
				}
				w.fill(0)
				w.wantSpared(fmt.Sprintf("a %s that woke at step %d", name, step), wake, result)
			})
		}
	}
}

// NW1. A call that changes nothing is never refused for its age, and used to put the last arrival back.
func TestAnOldCallThatChangesNothingLetsNoFirstTryIn(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		w, wake := newWide(t), make(chan struct{})
		_, result := w.stopAt(0, "", func(ctx context.Context, c *Client) error {
			_, err := c.Configure(ctx, id, Change{})
			return err
		}, func() error { <-wake; return nil })
		time.Sleep(5 * time.Minute)
		late := clocktest.Arrive(t.Context(), "")
		time.Sleep(5 * time.Second)
		must(0, drop(t.Context(), w.Client))
		w.fill(0)
		close(wake)
		<-result
		if err := drop(late, w.Client); w.blocks() != 24 {
			t.Errorf("the first try has left %d of 24 blocks: %v", w.blocks(), err)
		}
	})
}

func TestCallsThatWereDatedFarAheadKeepNoOthersOut(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		w, ctx := newWide(t), t.Context()
		ahead := logtypes.TimeOf(time.Now().AddDate(1, 0, 0))
		date := idempotency.Date{Earliest: ahead, Latest: ahead, Life: clock.MaxLife}
		for s := range logtypes.Shard(4) {
			for kind, name := range map[string]string{"dataset": id.Name, "drop": id.Name, "delete": id.Name + " true"} {
				must(w.Append(ctx, s, &shard.NoteCall{Call: shard.NewCall(date, id.Tenant, kind, name, "", "")}))
			}
		}
		must(w.Configure(ctx, id, Change{}))
		for _, name := range []string{"put", "delete", "drop"} {
			if err := destructiveCalls[name](ctx, w.Client); err != nil {
				t.Errorf("%s: %v", name, err)
			}
		}
	})
}

// NW2. A delete is cut off, or paused, at each of its steps. Its repeat comes after the dataset has been filled anew.
func TestAHalfDoneDeleteSparesTheNextDatasetOfItsName(t *testing.T) {
	for _, narrowed := range []bool{false, true} {
		for _, paused := range []bool{false, true} {
			for step, stopped := 0, true; stopped; step++ {
				simtime.Test(t, func(t *testing.T) {
					w, ctx, wake := newWide(t), t.Context(), make(chan struct{})
					must(0, drop(ctx, w.Client)) // an earlier drop must not count
					w.fill(0)
					if narrowed { // the other shards leave before the drop, and so miss its delete
						must(0, deleteAll(clocktest.Arrive(ctx, "other"), w.Client))
					}
					var result chan error
					stopped, result = w.stopAt(step, "key", deleteAll, func() error {
						if !paused {
							return log.ErrUnavailable
						}
						<-wake
						return nil
					})
					_, begun, _ := w.recall(ctx, &shard.Delete{Dataset: id, Where: "true", Key: shard.KeyOf("key")})
					if narrowed {
						must(0, w.Narrow(ctx, id, must(w.Configure(ctx, id, Change{Partitions: new(shard.Width(1))}))))
					}
					must(0, drop(clocktest.Arrive(ctx, "drop"), w.Client))
					w.fill(0)
					positions := must(w.Delete(ctx, id, Deletion{Where: "true", Key: "key"}))
					if begun && w.blocks() != 24 || !begun && w.blocks() != 0 {
						t.Errorf("the repeat of a delete that stopped at step %d left %d of 24 blocks", step, w.blocks())
					}
					w.wantSpared(fmt.Sprint("a delete that woke at step ", step), wake, result)
					if again := must(w.Delete(ctx, id, Deletion{Where: "true", Key: "key"})); !maps.Equal(again, positions) {
						t.Errorf("at step %d a repeat got %v after %v", step, again, positions)
					}
				})
			}
		}
	}
}

// NW3. Shards leave the dataset between a first try and its repeat, and join it again before the first try wakes.
func TestARepeatWithoutAKeyReachesEveryShardOfItsFirstTry(t *testing.T) {
	for step, stopped := 0, true; stopped; step++ {
		simtime.Test(t, func(t *testing.T) {
			w, ctx, wake := newWide(t), t.Context(), make(chan struct{})
			must(0, deleteAll(clocktest.Arrive(ctx, "other"), w.Client))
			var result chan error
			stopped, result = w.stopAt(step, "", deleteAll, func() error { <-wake; return nil })
			time.Sleep(10 * time.Second)
			must(0, w.Narrow(ctx, id, must(w.Configure(ctx, id, Change{Partitions: new(shard.Width(1))}))))
			must(0, deleteAll(ctx, w.Client))
			w.fill(0)
			w.wantSpared(fmt.Sprint("a delete that woke at step ", step), wake, result)
		})
	}
}

// NW4.
func TestARepeatedPutIsNotRefusedByAQuota(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		c, _ := newClient(4)
		c.Clock = clocktest.Run(t, 0)
		c.Limits = func(shard.TenantID) (limits quota.Limits) { limits[quota.Datasets] = 1; return limits }
		put := func(key string) error {
			_, err := c.Configure(clocktest.Arrive(t.Context(), key), id, Change{})
			return err
		}
		must(0, put("key"))
		must(0, drop(t.Context(), c))
		must(c.Configure(t.Context(), shard.DatasetID{Tenant: id.Tenant, Name: "other"}, Change{}))
		if repeat, other := put("key"), put("other"); repeat != nil || !apierr.Is(other, apierr.QuotaExceeded) || must(c.Metadata(t.Context(), id)).Exists {
			t.Errorf("the repeat got %v, and another call %v", repeat, other)
		}
	})
}

// A delete that leaves its job to a drop must not be acknowledged before that has done it.
func TestADeleteIsWholeBesideAHalfDoneDrop(t *testing.T) {
	for step, stopped := 0, true; stopped; step++ {
		simtime.Test(t, func(t *testing.T) {
			w := newWide(t)
			must(w.Configure(t.Context(), id, Change{Retention: new(time.Duration(0))}))
			stopped, _ = w.stopAt(step, "key", drop, func() error { return log.ErrUnavailable })
			if err := deleteAll(t.Context(), w.Client); err != nil && !apierr.Is(err, apierr.NotFound) || w.blocks() != 0 {
				t.Errorf("at step %d it left %d blocks: %v", step, w.blocks(), err)
			}
		})
	}
}

// NP6. The shards are looked at before each step of the growth, as a query might.
func TestANewDatasetInheritsNoFields(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		w, ctx := newWide(t), t.Context()
		for i := range 24 {
			batch := shard.Batch{Key: shard.KeyOf(fmt.Sprint("old", i))}
			block := writer.Block{Bytes: []byte("x"), Upload: shard.Upload{Rows: 1}, Batches: []shard.Batch{batch}, Fields: []shard.Field{{Name: "old", Types: shard.Number}}}
			must(w.Save(ctx, id, must(w.Route(ctx, id, batch.Key)), block))
		}
		must(w.Delete(ctx, id, Deletion{Where: "true"}))
		must(0, w.Narrow(ctx, id, must(w.Configure(ctx, id, Change{Partitions: new(shard.Width(1))}))))
		must(0, drop(ctx, w.Client))
		w.logs.SetHook(func(hooked context.Context, c logtest.Call) error {
			if hooked.Value(firstNodeKey{}) != nil {
				for _, s := range w.Layout.ReadSet(id, must(w.Metadata(ctx, id)).Span) {
					if fields := w.part(s).Fields; len(fields) > 0 {
						t.Errorf("shard %d has %v", s, fields)
					}
				}
			}
			return nil
		})
		must(w.first.Configure(context.WithValue(ctx, firstNodeKey{}, true), id, Change{Partitions: new(shard.Width(4))}))
	})
}

// SG1. A worker is about to take the empty shards of a shrunken dataset out of the read set, and pauses. A batch comes at each
// Step of a drop, which keeps the read set as it is. The worker wakes then, or after the drop.
func TestANarrowingBesideADropLeavesNothingToTheNextDataset(t *testing.T) {
	for _, afterDrop := range []bool{false, true} {
		for step, stopped := 0, true; stopped; step++ {
			simtime.Test(t, func(t *testing.T) {
				w, ctx, wake := newWide(t), t.Context(), make(chan struct{})
				for i := range 24 {
					batch := shard.Batch{Key: shard.KeyOf(fmt.Sprint("old", i))}
					block := writer.Block{Bytes: []byte("x"), Upload: shard.Upload{Rows: 1}, Batches: []shard.Batch{batch}, Fields: []shard.Field{{Name: "old", Types: shard.Number}}}
					must(w.Save(ctx, id, must(w.Route(ctx, id, batch.Key)), block))
				}
				for s := range logtypes.Shard(4) {
					must(w.Append(ctx, s, &shard.Expire{Dataset: id, KeepFields: true}))
				}
				shrunken := must(w.Configure(ctx, id, Change{Partitions: new(shard.Width(1))}))
				var narrow []byte
				w.logs.SetHook(func(_ context.Context, c logtest.Call) error {
					if c.Record == nil {
						return nil
					}
					narrow = c.Record
					return log.ErrUnavailable
				})
				_ = w.Narrow(ctx, id, shrunken)

				var result chan error
				stopped, result = w.stopAt(step, "", drop, func() error { <-wake; return nil })
				send(ctx, w.Client, "new")
				if !afterDrop {
					must(w.logs.Append(ctx, w.Layout.Home(id), narrow))
				}
				close(wake)
				must(0, <-result)
				must(w.logs.Append(ctx, w.Layout.Home(id), narrow))
				w.fill(0)
				for s := range logtypes.Shard(4) {
					if d := w.part(s); len(d.Fields) > 0 || d.Expiry != (shard.Expiry{}) {
						t.Errorf("at step %d (after the drop: %v), shard %d keeps %v and %+v", step, afterDrop, s, d.Fields, d.Expiry)
					}
				}
			})
		}
	}
}

// NP7.
func TestAChangeThatMustNotCreateLosesToADrop(t *testing.T) {
	for step, stopped := 0, true; stopped; step++ {
		simtime.Test(t, func(t *testing.T) {
			c, logs := newClient(4)
			w, wake := &wide{Client: c, t: t, logs: logs, first: New(writer.New(c.Config))}, make(chan struct{})
			send(t.Context(), c, "k")
			var result chan error
			stopped, result = w.stopAt(step, "", func(ctx context.Context, c *Client) error {
				_, err := c.Configure(ctx, id, Change{Retention: new(time.Hour), MustExist: true})
				return err
			}, func() error { <-wake; return nil })
			must(0, drop(t.Context(), c))
			close(wake)
			if err := <-result; must(c.Metadata(t.Context(), id)).Exists {
				t.Errorf("at step %d it is back: %v", step, err)
			}
		})
	}
}

// amidPuts makes each call that waits while another caller makes sure, twice a second, that the dataset exists.
func amidPuts(t *testing.T, key string) {
	for name, call := range map[string]func(context.Context, *Client) error{
		"drop": drop,
		"longer retention": func(ctx context.Context, c *Client) error {
			_, err := c.Configure(ctx, id, Change{Retention: new(48 * time.Hour)})
			return err
		},
	} {
		simtime.Test(t, func(t *testing.T) {
			w, result := newWide(t), make(chan error, 1)
			go func() { result <- call(clocktest.Arrive(t.Context(), key), w.first) }()
			for range 6 {
				time.Sleep(450 * time.Millisecond)
				must(w.Configure(clocktest.Arrive(t.Context(), ""), id, Change{}))
			}
			if err := <-result; err != nil {
				t.Errorf("a %s: %v", name, err)
			}
		})
	}
}

// NQ2.
func TestACallWithAKeyIsNotOvertakenWhileItWaits(t *testing.T) { amidPuts(t, "key") }

func TestACallWithoutAKeyIsNotOvertakenWhileItWaits(t *testing.T) { amidPuts(t, "") }

// NQ2's fix lets a waiting call pass others. It must not pass its repeat, even one that has a key and so does not wait.
func TestAWaitingDropYieldsToItsRepeat(t *testing.T) {
	for _, key := range []string{"", "key"} {
		for gap := time.Duration(0); gap < 4*time.Second; gap += 300 * time.Millisecond {
			for step, stopped := 0, true; stopped; step++ {
				simtime.Test(t, func(t *testing.T) {
					w, wake := newWide(t), make(chan struct{})
					w.fill(0)
					var result chan error
					stopped, result = w.stopAt(step, "", drop, func() error { <-wake; return nil })
					time.Sleep(gap)
					if err := drop(clocktest.Arrive(t.Context(), key), w.Client); err != nil && !apierr.Is(err, apierr.NotFound) {
						t.Fatal(err)
					}
					w.fill(0)
					time.Sleep(2 * clock.UnnoticedStall)
					w.wantSpared(fmt.Sprintf("a drop that woke at step %d, after a repeat with key %q at %v,", step, key, gap), wake, result)
				})
				stopped = stopped && step < 4 // by then it has begun
			}
		}
	}
}

// A first try that was held up unnoticed finds that it must wait. That must not take it past a longer retention.
func TestAWaitDoesNotHideARepeatThatCameBeforeIt(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		keep := func(ctx context.Context, c *Client, hours time.Duration) error {
			_, err := c.Configure(ctx, id, Change{Retention: new(hours * time.Hour)})
			return err
		}
		w, ctx, later := newWide(t), t.Context(), make(chan error)
		must(0, keep(clocktest.Arrive(ctx, "key"), w.Client, 2)) // without a key, the next would wait
		must(0, keep(ctx, w.Client, 1))
		go func() { later <- keep(ctx, w.Client, 48) }()
		time.Sleep(clock.UnnoticedStall * 9 / 10)
		err := keep(ctx, w.first, 2)
		must(0, <-later)
		if must(w.Metadata(ctx, id)).Settings.Retention != 48*time.Hour {
			t.Errorf("the first try has shortened the retention: %v", err)
		}
	})
}

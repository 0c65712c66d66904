package dataset

import (
	"context"
	"fmt"
	"os"
	"runtime/debug"
	"slices"
	"strings"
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

// pair is two tries of one call. Each is held before one of its calls to the log, and then a batch may come.
type pair struct {
	call, key string
	width     shard.Width
	state     string
	batch     bool
	// firstEnds has the first try answered while the repeat is held, rather than the reverse.
	firstEnds bool
	steps     [2]int
	// more is how far the try that stays held gets after the batch.
	more int
	// fault, if set, befalls the try to be answered from where it is held: see steppedTry.failing.
	// If the outcome is then unknown the call is sent again, and that answer must bind the held try.
	fault string
}

// SV1 and SV2. This goes through every pair of places at which two tries can be held.
// With SHARDLOG_ALL_PAIRS=1 it also lets the held try go on to each later place, and fails a call at every pair of places
// rather than at a sample, which takes several minutes.
func TestNoTryStrikesAfterAnotherWasAnswered(t *testing.T) {
	if info, ok := debug.ReadBuildInfo(); ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) && os.Getenv("SHARDLOG_ALL_PAIRS") == "" {
		t.Skip("it takes a minute under the race detector, and only one try runs at a time")
	}
	for _, call := range []string{"drop", "delete", "delete over quota", "put", "put if there", "put over quota",
		"drop over rate", "delete over rate", "put over rate", "widen over rate"} {
		for _, state := range []string{"present", "absent", "half dropped"} {
			t.Run(call+"/"+state, func(t *testing.T) {
				runs := 0
				for _, width := range []shard.Width{1, 2} {
					for _, batch := range []bool{false, true} {
						p := pair{call: call, state: state, width: width, batch: batch}
						runs += p.runAll(t)
						p.key = "k"
						runs += p.runAll(t)
						p.firstEnds = true // without a key the later try would count as a new call
						runs += p.runAll(t)
					}
				}
				for _, fault := range []string{"before", "after", "reads"} {
					p := pair{call: call, state: state, width: 2, batch: true, fault: fault}
					runs += p.runAll(t)
					p.key = "k"
					runs += p.runAll(t)
				}
				t.Log(runs, "runs")
			})
		}
	}
}

func (p pair) runAll(t *testing.T) (runs int) {
	all := os.Getenv("SHARDLOG_ALL_PAIRS") != ""
	further, stride := all && p.batch, 1
	if p.fault == "reads" && p.state == "absent" && !strings.Contains(p.call, "over") {
		further = true // SL1 and SL2: only then does the held try find a dataset that the other did not
	} else if p.fault != "" && !all {
		stride = 4
		p.steps[0] = len(p.fault+p.key) % stride // so that the samples differ
	}
	for !t.Failed() {
		var held [3]bool
		simtime.Test(t, func(t *testing.T) { held = p.run(t) })
		runs++
		switch {
		case held[2] && further:
			p.more++
		case held[1]:
			p.steps[1], p.more = p.steps[1]+1, 0
		case held[0]:
			p.steps, p.more = [2]int{p.steps[0] + stride, 0}, 0
		default:
			return runs
		}
	}
	return runs
}

var errOverRate = apierr.New(apierr.OverLimit, "too many calls")

// do makes a try. Only those that are to be refused have Limits or Rates.
func (p pair) do(ctx context.Context, c *Client) (err error) {
	if c.Rates != nil && (p.call == "drop over rate" || p.call == "put over rate") {
		return c.Shed(ctx, id, errOverRate)
	}
	switch p.call {
	case "drop", "drop over rate":
		return drop(ctx, c)
	case "widen over rate":
		_, err = c.Configure(ctx, id, Change{Retention: new(time.Hour), Partitions: new(shard.Width(4))})
	case "delete", "delete over quota", "delete over rate":
		d := Deletion{Where: "true", Key: p.key}
		if c.Rates != nil {
			d.Charge = func() (func(), error) { return nil, errOverRate }
		}
		if c.Limits != nil {
			d.Limits = c.Limits(id.Tenant)
		}
		_, err = c.Delete(ctx, id, d)
	case "put over quota":
		_, err = c.Configure(ctx, id, Change{Retention: new(time.Hour), Partitions: new(shard.Width(2))})
	default:
		_, err = c.Configure(ctx, id, Change{Retention: new(time.Hour), MustExist: p.call == "put if there"})
	}
	return err
}

func (p pair) prepare(t *testing.T) *wide {
	c, logs := newClient(2)
	c.Clock = clocktest.Run(t, 0)
	w, ctx := &wide{Client: c, t: t, logs: logs}, t.Context()
	must(w.Configure(clocktest.Arrive(ctx, "make"), id, Change{Partitions: &p.width}))
	send(ctx, c, "old")
	if p.state == "half dropped" {
		logs.SetHook(func(_ context.Context, call logtest.Call) error {
			r, _ := shard.Decode(call.Record)
			if _, isDelete := r.(*shard.Delete); isDelete && call.Shard == c.Layout.Partition(id, uint32(p.width-1)) {
				return log.ErrUnavailable
			}
			return nil
		})
	}
	if p.state != "present" {
		_ = drop(clocktest.Arrive(ctx, "drop"), c)
	}
	logs.SetHook(nil)
	time.Sleep(2 * idempotency.RepeatAfter)
	return w
}

// refusing returns the repeat's node, on which the tenant may be over a limit.
func (p pair) refusing(config writer.Config) writer.Config {
	limits := func(shard.TenantID) quota.Limits {
		return quota.Limits{quota.Partitions: 1, quota.DeleteConditionBytes: 1, quota.DatasetChangesPerMinute: 1}
	}
	if strings.HasSuffix(p.call, "over quota") {
		config.Limits = limits
	}
	if strings.HasSuffix(p.call, "over rate") {
		config.Rates = quota.NewRates(func(quota.Tenant) quota.Limits { return limits(id.Tenant) })
		must(0, config.Rates.Take(quota.Tenant(id.Tenant), quota.DatasetChangesPerMinute, 1000, time.Now()))
	}
	return config
}

// run reports whether each try was held at all, and whether the one to stay held still was after its further steps.
func (p pair) run(t *testing.T) (held [3]bool) {
	w, ctx := p.prepare(t), t.Context()
	var tries [2]*steppedTry
	for i := range tries {
		config := w.Config
		if i == 1 {
			config = p.refusing(config)
		}
		tries[i] = startStepped(t, w.logs, config, p.key, p.do)
		tries[i].step(p.steps[i])
		held[i] = len(tries[i].result) == 0 && len(tries[i].permits) == 0
		time.Sleep(100 * time.Millisecond)
	}
	if p.fault != "" && p.state == "absent" && strings.HasPrefix(p.call, "delete") { // so that it has copies
		must(w.Configure(clocktest.Arrive(ctx, "widen"), id, Change{Partitions: &p.width}))
	}
	if p.batch {
		w.saveAt(1)
	}
	if p.firstEnds {
		slices.Reverse(tries[:])
	}
	tries[0].step(p.more)
	held[2] = len(tries[0].result) == 0 && len(tries[0].permits) == 0
	if p.fault != "" {
		tries[1].failing <- p.fault
	}
	answer := tries[1].finish()
	if p.fault != "" && answer != nil && apierr.From(answer).Code == apierr.Unavailable {
		answer = p.do(clocktest.Arrive(ctx, p.key), New(writer.New(p.refusing(w.Config))))
	}
	// A refusal leaves the key free, so a try that arrived later is a new call.
	if answer != nil && (p.firstEnds || apierr.Is(answer, apierr.Unavailable)) {
		_ = tries[0].finish()
		return held
	}
	if strings.HasPrefix(p.call, "delete") && p.state == "half dropped" {
		must(w.Converge(ctx, id)) // nobody was told that the drop is done, so it may take any batch
	}
	if p.call == "put" || p.call == "put if there" {
		must(w.Configure(clocktest.Arrive(ctx, "later"), id, Change{Retention: new(time.Minute)}))
	}
	later := []logtypes.Time{w.saveAt(2), w.saveAt(3), w.saveAt(4), w.saveAt(5)}
	before := must(w.Metadata(ctx, id))
	_ = tries[0].finish()
	synctest.Wait()
	after := must(w.Converge(ctx, id))
	for _, s := range w.Layout.ReadSet(id, after.Span) {
		for _, b := range w.part(s).Blocks {
			later = slices.DeleteFunc(later, func(at logtypes.Time) bool { return at == b.MinTime })
		}
	}
	if len(later) > 0 || after.Settings.Retention != before.Settings.Retention {
		t.Errorf("%+v: after the answer (%v), %d batches were lost and the retention went from %v to %v",
			p, answer, len(later), before.Settings.Retention, after.Settings.Retention)
	}
	return held
}

// saveAt saves a batch that can be told by its time, which it returns.
func (w *wide) saveAt(number int) logtypes.Time {
	ctx, at := w.t.Context(), logtypes.TimeOf(time.Now())+logtypes.Time(number)
	batch := shard.Batch{Key: shard.KeyOf(fmt.Sprint("at", number)), Keyed: true}
	block := writer.Block{Bytes: []byte("x"), Upload: shard.Upload{Rows: 1, MinTime: at, MaxTime: at}, Batches: []shard.Batch{batch}}
	for {
		if must(w.Save(ctx, id, must(w.Route(ctx, id, batch.Key)), block)).Position != 0 {
			return at
		}
	}
}

// SV1. The first try has passed its rehearsal, and the repeat fails its own.
func TestNoTryOfADeleteStrikesAfterAnotherFailedItsRehearsal(t *testing.T) {
	for _, code := range []apierr.Code{apierr.BadQuery, apierr.NumericOverflow, apierr.QueryTooLarge} {
		for _, key := range []string{"", "k"} {
			simtime.Test(t, func(t *testing.T) {
				w := pair{state: "present", width: 2}.prepare(t)
				try := func(rehearse func() error) error {
					_, err := w.Delete(clocktest.Arrive(t.Context(), key), id, Deletion{Where: "x::numeric > 1", Force: true, Key: key,
						Rehearse: func(context.Context, shard.Meaning) error { return rehearse() }})
					return err
				}
				wake, first := make(chan error), make(chan error)
				go func() { first <- try(func() error { return <-wake }) }()
				time.Sleep(100 * time.Millisecond)
				refusal := try(func() error { return apierr.New(code, "the rehearsal failed") })
				w.saveAt(1)
				close(wake)
				if err := <-first; err == nil || !apierr.Is(refusal, code) {
					t.Errorf("key %q: the repeat got %v, and then the first try %v", key, refusal, err)
				}
			})
		}
	}
}

// SV2.
func TestNoTryOfADeleteStrikesAfterAnotherWasOverARate(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		p := pair{call: "delete", state: "present", width: 1, key: "k"}
		w := p.prepare(t)
		first := startStepped(t, w.logs, w.Config, p.key, p.do)
		time.Sleep(10 * time.Second)
		_, err := w.Delete(clocktest.Arrive(t.Context(), p.key), id, Deletion{Where: "true", Key: p.key,
			Charge: func() (func(), error) { return nil, apierr.New(apierr.OverLimit, "too many deletes") }})
		w.saveAt(1)
		_ = first.finish()
		if w.blocks() == 0 || !apierr.Is(err, apierr.OverLimit) {
			t.Errorf("a batch was saved after the delete was refused (%v), and there are %d blocks", err, w.blocks())
		}
	})
}

// SV2. The first try has no key, and is held with its copy. The copy's shard leaves the dataset, and returns after the 429.
func TestA429VoidsTheCopiesForShardsThatHaveLeft(t *testing.T) {
	for steps, held := 0, true; held; steps++ {
		simtime.Test(t, func(t *testing.T) {
			p, ctx := pair{call: "delete over rate", state: "absent", width: 2}, t.Context()
			w := p.prepare(t)
			must(w.Configure(clocktest.Arrive(ctx, "wide"), id, Change{Partitions: new(shard.Width(2))}))
			first := startStepped(t, w.logs, w.Config, "", p.do)
			first.step(steps)
			held = len(first.result) == 0
			must(0, w.Narrow(ctx, id, must(w.Configure(clocktest.Arrive(ctx, "narrow"), id, Change{Partitions: new(shard.Width(1))}))))
			span := must(w.Metadata(ctx, id)).Span
			err := p.do(clocktest.Arrive(ctx, ""), New(writer.New(p.refusing(w.Config))))
			must(w.Configure(clocktest.Arrive(ctx, "again"), id, Change{Partitions: new(shard.Width(2))}))
			for n := range 8 {
				w.saveAt(n)
			}
			_ = first.finish()
			if got := visibleBatches(ctx, w.Client); got != 8 || span != 1 || !apierr.Is(err, apierr.OverLimit) {
				t.Errorf("after %d steps: the repeat got %v at a span of %d, and %d of 8 batches are left", steps, err, span, got)
			}
		})
	}
}

// SV2. What the notes of 429s leave in the shards is bounded, and no 429 is given without one.
func TestA429ThatCannotBeNotedIsAnUnknownOutcome(t *testing.T) {
	for _, call := range []string{"delete over rate", "drop over rate"} {
		simtime.Test(t, func(t *testing.T) {
			p := pair{call: call, state: "present", width: 1, key: "k"}
			c := New(writer.New(p.refusing(p.prepare(t).Config)))
			must(0, c.AdmitVoids(id.Tenant, voidsPerMinute-1))
			for _, want := range []apierr.Code{apierr.OverLimit, apierr.Unavailable} {
				if err := p.do(clocktest.Arrive(t.Context(), p.key), c); !apierr.Is(err, want) {
					t.Errorf("%s: got %v, want %s", call, err, want)
				}
			}
		})
	}
}

// TH1. The same delete was made when the dataset was wider, and that is about to be forgotten when the first try comes.
func TestARepeatReachesTheCopiesOfATryThatInheritedItsSpan(t *testing.T) {
	run := func(t *testing.T, p pair, steps int) (held bool) {
		c, logs := newClient(4)
		c.Clock = clocktest.Run(t, 0)
		w, ctx := &wide{Client: c, t: t, logs: logs}, t.Context()
		resize := func(key string, to shard.Width) shard.Metadata {
			return must(w.Configure(clocktest.Arrive(ctx, key), id, Change{Partitions: &to}))
		}
		resize("wide", 4)
		must(0, p.do(clocktest.Arrive(ctx, ""), c))
		must(0, w.Narrow(ctx, id, resize("narrow", 2)))
		time.Sleep(clock.LifeFor(c.KeyWindow) - 10*time.Second)
		first := startStepped(t, logs, w.Config, "", p.do)
		first.step(steps)
		held = len(first.result) == 0
		time.Sleep(20 * time.Second)
		err := p.do(clocktest.Arrive(ctx, ""), New(writer.New(p.refusing(w.Config))))
		resize("last", p.width)
		for n := range 16 {
			w.saveAt(n)
		}
		_ = first.finish()
		if got := visibleBatches(ctx, c); got != 16 || err != nil && !apierr.Is(err, apierr.OverLimit) {
			t.Errorf("after %d steps: the repeat got %v, and %d of 16 batches are left", steps, err, got)
		}
		return held
	}
	for _, p := range []pair{{call: "delete over rate", width: 2}, {call: "delete over rate", width: 4}, {call: "delete", width: 4}} {
		t.Run(fmt.Sprint(p.call, "/", p.width), func(t *testing.T) {
			for steps, held := 0, true; held; steps++ {
				simtime.Test(t, func(t *testing.T) { held = run(t, p, steps) })
			}
		})
	}
}

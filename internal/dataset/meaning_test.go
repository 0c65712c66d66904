package dataset

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/clock/clocktest"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// TG1. The first try is held at each of its steps. New fields then give the same text another meaning, which is refused.
func TestNoTryOfADeleteStrikesAfterNewFieldsGotItsRepeatRefused(t *testing.T) {
	var many []shard.Field
	for i := range shard.MaxFields {
		many = append(many, shard.Field{Name: fmt.Sprintf("f%05d", i), Types: shard.Number})
	}
	for name, test := range map[string]struct {
		where string
		later []shard.Field
	}{
		"second type": {"greatest(n, '3') = 10", []shard.Field{{Name: "n", Types: shard.String}}},
		"dotted name": {id.Name + ".n = 10", []shard.Field{{Name: id.Name + ".n", Types: shard.String}}},
		"full list":   {id.Name + ".n = 10", many},
	} {
		for _, key := range []string{"", "k"} {
			t.Run(name+"/"+key, func(t *testing.T) {
				for steps, held := 0, true; held; steps++ {
					simtime.Test(t, func(t *testing.T) { held = deleteAroundNewFields(t, test.where, key, test.later, steps) })
				}
			})
		}
	}
}

func deleteAroundNewFields(t *testing.T, where, key string, later []shard.Field, steps int) (held bool) {
	w, ctx := pair{state: "present", width: 2}.prepare(t), t.Context()
	save := func(name string, fields ...shard.Field) {
		batch := shard.Batch{Key: shard.KeyOf(name), Keyed: true}
		block := writer.Block{Bytes: []byte("x"), Upload: shard.Upload{Rows: 1}, Batches: []shard.Batch{batch}, Fields: fields}
		must(w.Save(ctx, id, must(w.Route(ctx, id, batch.Key)), block))
	}
	deletes := func() (count int) {
		for _, s := range w.Layout.ReadSet(id, 2) {
			count += len(w.part(s).Deletes)
		}
		return count
	}
	try := func(ctx context.Context, c *Client) error {
		_, err := c.Delete(ctx, id, Deletion{Where: where, Key: key})
		return err
	}
	for i := range 8 { // so that both shards have events
		save(fmt.Sprint("before", i), shard.Field{Name: "n", Types: shard.Number})
	}
	first := startStepped(t, w.logs, w.Config, key, try)
	first.step(steps)
	held = len(first.result) == 0
	time.Sleep(10 * time.Second)
	save("between", later...)
	answer := try(clocktest.Arrive(ctx, key), w.Client)
	before := deletes()
	_ = first.finish()
	if !apierr.Is(answer, apierr.Unavailable) && deletes() != before {
		t.Errorf("the first try, held after %d steps, struck once its repeat had got: %v", steps, answer)
	}
	return held
}

// TH2. The first try has no key, and is held at each of its steps. The repeat fails its
// rehearsal, and its second check is refused for something that does not stop the first try's copies.
func TestASecondCheckGivesNoRefusalThatCopiesOutlive(t *testing.T) {
	run := func(t *testing.T, cause string, steps int) (held bool) {
		w, ctx := pair{state: "present", width: 2}.prepare(t), t.Context()
		save := func(name string, types shard.Types) {
			batch := shard.Batch{Key: shard.KeyOf(name), Keyed: true}
			block := writer.Block{Bytes: []byte("x"), Upload: shard.Upload{Rows: 1}, Batches: []shard.Batch{batch}, Fields: []shard.Field{{Name: "n", Types: types}}}
			must(w.Save(ctx, id, must(w.Route(ctx, id, batch.Key)), block))
		}
		for i := range 8 { // so that both shards have events
			save(fmt.Sprint("before", i), shard.Number)
		}
		d := Deletion{Where: "n::numeric > 3 AND greatest(n, '3') = 10"}
		first := startStepped(t, w.logs, w.Config, "", func(ctx context.Context, c *Client) error {
			_, err := c.Delete(ctx, id, d)
			return err
		})
		first.step(steps)
		held = len(first.result) == 0
		time.Sleep(10 * time.Second)

		config, repeat, busy := w.Config, d, false
		config.AcquirePlanner = func(context.Context, shard.TenantID) (func(), error) {
			if busy {
				return nil, errOverRate
			}
			return func() {}, nil
		}
		repeat.Rehearse = func(context.Context, shard.Meaning) error {
			busy = cause == "busy planner"
			if !busy {
				save("between", shard.String)
			}
			return apierr.New(apierr.QueryTooLarge, "the rehearsal failed")
		}
		_, answer := New(writer.New(config)).Delete(clocktest.Arrive(ctx, ""), id, repeat)
		other := w.Layout.ReadSet(id, 2)[1]
		before := len(w.part(other).Deletes)
		_ = first.finish()
		if answer == nil || !apierr.Is(answer, apierr.Unavailable) && len(w.part(other).Deletes) != before {
			t.Errorf("after %d steps: the first try struck after the repeat got %v", steps, answer)
		}
		return held
	}
	for _, cause := range []string{"busy planner", "second type"} {
		t.Run(cause, func(t *testing.T) {
			for steps, held := 0, true; held; steps++ {
				simtime.Test(t, func(t *testing.T) { held = run(t, cause, steps) })
			}
		})
	}
}

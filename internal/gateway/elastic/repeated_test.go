package elastic

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/rollback"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// lostDelete is one of the events whose id is below a bound, which an accepted loss in every shard has undone.
type lostDelete struct {
	*fleet
	node *ledger
	ingest.Deletion
}

const belowBound, bound = "id < 100000", 100_000

// loseDelete also loses what before does.
func (f *fleet) loseDelete(node *ledger, before func()) lostDelete {
	ctx, kept := f.t.Context(), map[logtypes.Shard]logtypes.Position{}
	for _, s := range fleetLayout.ReadSet(datasetD, orPanic(f.client().Metadata(ctx, datasetD)).Span) {
		kept[s] = orPanic(f.logs.Committed(ctx, s))
	}
	before()
	d := lostDelete{fleet: f, Deletion: ingest.Deletion{Dataset: "d", Where: belowBound, Key: "first"}}
	d.Positions = orPanic(node.Delete(f.arrive(), ingest.Tenant{ID: 1}, d.Deletion))
	for s, at := range kept {
		orPanic(0, f.logs.Lose(s, at))
	}
	orPanic(0, (&rollback.Cluster{Log: f.logs, Blobs: f.blobs, Layout: fleetLayout, KeyWindow: time.Hour}).Reconcile(ctx))
	time.Sleep(time.Minute)
	d.node = f.add(quota.Limits{})
	return d
}

func (d lostDelete) repeat() error {
	_, err := d.node.Delete(d.arrive(), ingest.Tenant{ID: 1}, d.Deletion)
	return err
}

func (d lostDelete) epoch() shard.Epoch {
	return orPanic(d.client().GuardOf(d.t.Context(), datasetD)).Epoch
}

func (d lostDelete) endReplays() {
	for s := range logtypes.Shard(fleetLayout.Shards) {
		d.appendTo(s, &shard.EndReplays{Epoch: d.epoch()})
	}
	time.Sleep(10 * time.Second)
}

// wantVisible takes every delete for the lost one.
func (d lostDelete) wantVisible(want ...int) {
	d.t.Helper()
	var got []int
	for s := range logtypes.Shard(fleetLayout.Shards) {
		q := shard.AskBlocks{Dataset: datasetD, First: shard.AllTimes.First, Last: shard.AllTimes.Last}
		orPanic(shard.Ask(d.t.Context(), d.logs, s, &q))
		for _, b := range q.Found.Blocks {
			isHit := slices.ContainsFunc(q.Found.DeletesFor(b), func(p shard.Predicate) bool { return !p.Spares(b) })
			data := orPanic(d.blobs.Get(d.t.Context(), b.Blob.Name(s), 0, int64(b.Bytes)))
			for _, row := range orPanic(orPanic(block.Open(data)).ReadRows()) {
				if id := int(row.Fields["id"].(int64)); !isHit || id >= bound {
					got = append(got, id)
				}
			}
		}
	}
	slices.Sort(got)
	if !slices.Equal(got, want) {
		d.t.Errorf("%d events are visible, want %v: %v", len(got), want[:min(len(want), 20)], got[:min(len(got), 20)])
	}
}

// RES2. The resends come with and without the receipts and claims of their first tries.
func TestARepeatedDeleteSparesJustTheEventsThatWereResentSinceItsRollback(t *testing.T) {
	for _, age := range []time.Duration{0, 3 * time.Hour} {
		withNode(t, func(f *fleet, node *ledger) {
			orPanic(0, f.resize(node, "d", 4))
			for n := 0; n < 16; n += 4 {
				f.send(node, timedDocuments(between(n, n+4)...)+timedDocuments(bound+n))
				f.send(node, timedLines(20+n, 21+n))
			}
			keyed := func(node *ledger, n int) bool {
				r := ingest.Request{Dataset: "d", Key: fmt.Sprint(n), Body: strings.NewReader(timedSource(n))}
				return orPanic(node.Ingest(f.arrive(), ingest.Tenant{ID: 1}, r)).Duplicate
			}
			keyed(node, 40)
			keyed(node, 41)
			f.serve(age)
			d := f.loseDelete(node, func() {})
			d.endReplays()
			f.send(d.node, timedDocuments(1, 6, 7, 50))
			f.send(d.node, timedLines(24, 25))
			if !keyed(d.node, 41) {
				t.Error("the batch was saved again")
			}
			for range 2 {
				orPanic(0, d.repeat())
				d.wantVisible(1, 6, 7, 24, 25, 41, 50, bound, bound+4, bound+8, bound+12)
			}
			// What the repeat has taken is not brought back along with a resent neighbour.
			f.wantDoubted(d.node, timedDocuments(2, bound), 2)
			orPanic(0, d.repeat())
			d.wantVisible(1, 6, 7, 24, 25, 41, 50, bound, bound+4, bound+8, bound+12)
		})
	}
}

// RES2. Whichever of the two records is held, the sender is not told of a row that the repeat takes.
func TestAResendAndARepeatedDeleteThatRaceLoseNothing(t *testing.T) {
	for _, holdsDelete := range []bool{false, true} {
		withNode(t, func(f *fleet, node *ledger) {
			f.send(node, timedDocuments(1, 2))
			d := f.loseDelete(node, func() {})
			d.endReplays()
			var told map[string]int
			resend, repeat := func() { told, _ = f.try(d.node, d.node, timedDocuments(1)) }, func() { _ = d.repeat() }
			if holdsDelete {
				resend, repeat = repeat, resend
			}
			f.logs.SetHook(func(_ context.Context, call logtest.Call) error {
				record, _ := shard.Decode(call.Record)
				_, isDelete := record.(*shard.Delete)
				if _, isNote := record.(*shard.NoteRepeated); isDelete && holdsDelete || isNote && !holdsDelete {
					f.logs.SetHook(nil)
					repeat()
				}
				return nil
			})
			resend()
			orPanic(0, d.repeat())
			if holdsDelete != (len(told) == 1) {
				t.Errorf("the sender is told of %v", told)
			}
			d.wantVisible([]int{1}[:len(told)]...)
		})
	}
}

// RES2.
func TestARepeatedDeleteIsRefusedWhereTooManyEventsWereResent(t *testing.T) {
	withNode(t, func(f *fleet, node *ledger) {
		all := between(0, shard.MaxRepeatedMarks+2)
		f.send(node, timedDocuments(all...))
		d := f.loseDelete(node, func() {})
		d.endReplays()
		f.send(d.node, timedDocuments(all[1:]...))
		var matches int64 = 1
		d.Count = func(_ context.Context, where string, _ shard.Meaning) (int64, error) {
			if !strings.Contains(where, "time >= '1999-01-01T00:00:01Z' AND time < '1999-01-01T02:16:34Z'") {
				t.Errorf("the count is of %s", where)
			}
			return matches, nil
		}
		if err := d.repeat(); !apierr.Is(err, apierr.Conflict) {
			t.Errorf("the repeat got %v", err)
		}
		d.wantVisible(all...)
		matches = 0
		if err := d.repeat(); err != nil {
			t.Errorf("a repeat that matches nothing at those times got %v", err)
		}
	})
}

// RES11.
func TestARetryOfEventsThatARepeatedDeleteSparedSucceeds(t *testing.T) {
	withNode(t, func(f *fleet, node *ledger) {
		f.send(node, timedLines(1))
		d := f.loseDelete(node, func() {})
		d.endReplays()
		f.send(d.node, timedLines(2, 3))
		orPanic(0, d.repeat())
		if told := f.conflicts(d.node, timedLines(2, 3)); told != 0 {
			t.Errorf("%d stored events get 409", told)
		}
		d.wantVisible(2, 3)
	})
}

// RES4.
func TestAReplayedReplacementDoesNotUndoARepeatedDelete(t *testing.T) {
	withNode(t, func(f *fleet, node *ledger) {
		replace := func(node *ledger, epoch shard.Epoch, rows string) error {
			_, err := node.Ingest(writer.WithEpoch(f.arrive(), epoch), ingest.Tenant{ID: 1}, ingest.Request{Dataset: "d", Key: "k", Body: strings.NewReader(rows), Replaces: true})
			return err
		}
		const table = `{"id":7}` + "\n" + `{"id":100002}`
		orPanic(0, replace(node, 0, `{"id":7}`+"\n"+`{"id":100001}`))
		d := f.loseDelete(node, func() { orPanic(0, replace(node, 0, table)) })
		orPanic(0, d.repeat())
		if err := replace(d.node, d.epoch(), table); !apierr.Is(err, apierr.Conflict) {
			t.Errorf("the replay got %v", err)
		}
		d.wantVisible(100001)
		orPanic(0, replace(d.node, d.epoch(), `{"id":100002}`))
		d.wantVisible(100002)
	})
}

package ingest

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/clock/clocktest"
	"github.com/lanternwatch/shardlog/internal/event/samples"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// removals take the series "a" from the dataset. All but the first take everything, and leave no events.
var removals = map[string]func(spreadDataset){
	"delete":        func(d spreadDataset) { d.deleteWhere("id = 'a'") },
	"delete of all": func(d spreadDataset) { d.deleteWhere("true") },
	"replacement":   func(d spreadDataset) { d.send(d.n, wideTable("table")) },
	"drop":          func(d spreadDataset) { d.must(d.n.Drop(keyed(d.T, "drop"), acme, "logs")) },
}

func (d spreadDataset) deleteWhere(where string) {
	_, err := d.n.Delete(keyed(d.T, where), acme, Deletion{Dataset: "logs", Where: where, Key: where, Force: true})
	d.must(err)
}

// write sends one sample of each series, and returns how many the sender is told were saved.
func (d spreadDataset) write(ctx context.Context, n *Node, at time.Time, series ...string) (saved int, _ error) {
	var w samples.Writer
	for _, id := range series {
		w.Add([]samples.Label{{Name: "id", Value: id}}, at.UnixMilli(), 1)
	}
	r := sampleRequest("", 0)
	r.Text = w.Bytes()
	_, err := n.Ingest(ctx, acme, r)
	if err == ErrNoSamples {
		err = nil
	}
	if err == nil && r.Tally.Saved+r.Tally.Rejected != len(series) {
		d.Errorf("%d samples were counted as %+v", len(series), r.Tally)
	}
	return r.Tally.Saved, err
}

// wantSaved checks the reply and the blocks. It returns once the clock has moved on.
func (d spreadDataset) wantSaved(n *Node, key string, at time.Time, want int, series ...string) {
	d.Helper()
	before := d.rowsAdded()
	told, err := d.write(keyed(d.T, key), n, at, series...)
	if added := d.rowsAdded() - before; err != nil || told != want || added != want {
		d.Errorf("of %v under the key %q, %d were saved and the sender is told of %d, want %d: %v", series, key, added, told, want, err)
	}
	time.Sleep(10 * time.Millisecond)
}

func (d spreadDataset) rowsAdded() (rows int) {
	spots, _ := d.saved()
	for _, places := range spots {
		rows += len(places)
	}
	return rows
}

// ADM102. The dataset spreads to shards that never had the delete, and the other node's screen is from before it.
func TestADeletedSampleIsLeftOutForAKeyWindow(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		d, old := newSpreadDataset(t), time.Now().Add(-time.Minute)
		other := d.node(Config{Clock: clocktest.Run(t, 0)})
		d.wantSaved(other, "", old, 2, "a", "b")
		d.deleteWhere("id = 'a'")
		time.Sleep(time.Millisecond)
		d.wantSaved(other, "", time.Now(), 2, "a", "b")
		d.wantSaved(other, "", old, 1, "a", "b")
		d.must(d.resize(t.Context(), 4))
		time.Sleep(59 * time.Minute)
		for range 16 {
			d.wantSaved(d.n, "", old, 0, "a")
		}
		d.silence(1)
		time.Sleep(2 * time.Hour)
		d.log.SetHook(nil)
		d.wantSaved(other, "", old, 0, "a")
		time.Sleep(15 * time.Minute)
		d.wantSaved(other, "", old, 1, "a")
	})
}

// ADM102.
func TestOnlyANewKeyHasRemovedSamplesSaved(t *testing.T) {
	for _, name := range []string{"delete", "delete of all", "replacement"} {
		t.Run(name, func(t *testing.T) {
			simtime.Test(t, func(t *testing.T) {
				d, old := newSpreadDataset(t), time.Now().Add(-time.Minute)
				used := []string{"", "plain", uuid7At(time.Now())}
				for _, key := range used {
					d.wantSaved(d.n, key, old, 1, "a")
				}
				time.Sleep(3 * time.Hour)
				removals[name](d)
				if name == "replacement" { // Its events would keep all samples out.
					d.deleteWhere("time >= '" + time.Now().Add(-time.Minute).UTC().Format(time.RFC3339) + "'")
				}
				time.Sleep(time.Second)
				for _, key := range used {
					d.wantSaved(d.n, key, old, 0, "a")
				}
				for _, key := range []string{"new", "new", uuid7At(time.Now())} {
					d.wantSaved(d.n, key, old, 1, "a")
				}
				d.deleteWhere("id = 'a' OR id = 'z'")
				d.wantSaved(d.n, "new", old, 0, "a")
			})
		})
	}
}

func TestADeleteBarsNoSampleOfATimeThatTheDatasetNeverHad(t *testing.T) {
	for _, width := range []shard.Width{1, 4} {
		simtime.Test(t, func(t *testing.T) {
			d, old := spreadDataset{cluster: newCluster(t)}, time.Now().Add(-time.Hour)
			d.n, _ = d.servingNode()
			d.must(d.resize(t.Context(), width))
			for minute := range time.Duration(8) {
				d.wantSaved(d.n, "", old.Add(minute*time.Minute), 1, "a")
			}
			d.deleteWhere("id = 'a'")
			for minute := time.Duration(-1); minute <= 8; minute++ {
				d.wantSaved(d.n, "", old.Add(minute*time.Minute), map[time.Duration]int{-1: 1, 8: 1}[minute], "a")
			}
		})
	}
}

// COR5.
func TestADeleteThatALeaptClockDatedBarsNoLaterSample(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		d, old, wrong := newSpreadDataset(t), time.Now().Add(-time.Minute), time.Now().Add(2*time.Hour)
		d.must(d.resize(t.Context(), 1))
		d.wantSaved(d.n, "", old, 1, "a")
		d.wantSaved(d.n, "", wrong, 1, "a")
		date := idempotency.Date{Earliest: logtypes.TimeOf(wrong), Latest: logtypes.TimeOf(wrong), Life: time.Minute}
		_, err := d.n.datasets.Append(t.Context(), d.n.datasets.Layout.Home(d.id), &shard.Delete{
			Dataset: d.id, Where: "id = 'a'", KeyWindow: time.Hour, Call: shard.NewCall(date, acme.ID, "delete", "", "", ""), Protects: true,
		})
		d.must(err)
		time.Sleep(time.Second)
		d.wantSaved(d.n, "", time.Now(), 1, "a")
		d.wantSaved(d.n, "", old, 0, "a")
	})
}

func TestADroppedDatasetsSamplesCanBeLoadedAgainAtOnce(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		d, old := newSpreadDataset(t), time.Now().Add(-time.Minute)
		d.wantSaved(d.n, "", old, 1, "a")
		removals["drop"](d)
		d.wantSaved(d.n, "", old, 1, "a")
	})
}

// HIS2. The first try's record is on its way, screened, while another try is saved and removed. A sample from the future is not barred by its date.
func TestAHeldTryOfSamplesUndoesNoRemoval(t *testing.T) {
	for name, remove := range removals {
		for _, lead := range []time.Duration{-time.Minute, time.Minute} {
			t.Run(fmt.Sprint(name, lead), func(t *testing.T) {
				simtime.Test(t, func(t *testing.T) {
					d, at := newSpreadDataset(t), time.Now().Add(lead)
					var isHeld atomic.Bool
					wake, ended := make(chan struct{}), make(chan struct{})
					d.log.SetHook(func(_ context.Context, call logtest.Call) error {
						record, _ := shard.Decode(call.Record)
						if _, isData := record.(*shard.Data); isData && !isHeld.Swap(true) {
							<-wake
						}
						return nil
					})
					paused := d.node(Config{Clock: clocktest.Run(t, 0)})
					go func() {
						defer close(ended)
						if saved, err := d.write(clocktest.Arrive(t.Context(), ""), paused, at, "a"); err == nil && saved > 0 || err != nil && !apierr.Is(err, apierr.Unavailable) {
							t.Errorf("the held try saved %d samples: %v", saved, err)
						}
					}()
					time.Sleep(500 * time.Millisecond)
					d.wantSaved(d.n, "", at, 1, "a")
					remove(d)
					before := d.rowsAdded()
					close(wake)
					<-ended
					if d.rowsAdded() != before {
						t.Error("the sample is back")
					}
				})
			})
		}
	}
}

// WRI7. A replacement leaves no key in the shards that it empties. The home has had no events, and a third shard is the silent one.
func TestTombstonesDoNotAgeWhileAnotherShardOfTheirDatasetIsSilent(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		d := newSpreadDataset(t)
		d.must(d.resize(t.Context(), 4))
		key := d.keyIn(1)
		d.send(d.n, timed(key, "a"))
		time.Sleep(3 * time.Hour)
		d.sweep(d.n)
		d.send(d.n, wideTable("table"))
		d.silence(2)
		time.Sleep(2 * time.Hour)
		d.endOutage()
		if got := d.send(d.n, timed(key, "a")); !got.Duplicate {
			t.Errorf("the resend got %+v", got)
		}
	})
}

// ONC2. The delete comes before or after the home begins its list of keys.
func TestAKeyFromBeforeTheUpgradeIsNotNew(t *testing.T) {
	for _, c := range []struct {
		partition   uint32
		writesFirst bool
	}{{0, false}, {0, true}, {1, true}} {
		simtime.Test(t, func(t *testing.T) {
			d, old := spreadDataset{cluster: newCluster(t), id: shard.DatasetID{Tenant: acme.ID, Name: "logs"}}, time.Now().Add(-time.Minute)
			d.n = d.node(Config{Clock: clocktest.Run(t, 0), ClusterVersion: func() version.Cluster { return version.V4 }})
			d.must(d.resize(t.Context(), 4))
			var w block.SeriesBuilder
			w.Begin()
			d.must(w.Label([]byte("id"), []byte("a"), nil))
			w.Add(block.Samples{Times: []int64{old.UnixMilli()}, Values: []float64{1}})
			data, err := w.Encode(block.Fast)
			d.must(err)
			b, err := Describe(data)
			d.must(err)
			key := shard.KeyOf(d.keyIn(c.partition))
			b.Batches = []shard.Batch{{Key: key}}
			route, err := d.n.datasets.Route(t.Context(), d.id, key)
			d.must(err)
			_, err = d.n.datasets.Save(t.Context(), d.id, route, *b)
			d.must(err)

			d.n, _ = d.servingNode()
			if c.writesFirst {
				d.wantSaved(d.n, "", time.Now(), 1, "b")
			}
			d.deleteWhere("id = 'a'")
			time.Sleep(time.Second)
			d.wantSaved(d.n, "any may have been used", old, 0, "a")
			d.wantSaved(d.n, uuid7At(time.Now()), old, 1, "a")
		})
	}
}

// ONC3.
func TestAKeyFromAFastClockIsNewOnlyOnce(t *testing.T) {
	for _, lead := range []time.Duration{5 * time.Second, 1000 * time.Hour} {
		simtime.Test(t, func(t *testing.T) {
			d, old := newSpreadDataset(t), time.Now().Add(-time.Minute)
			key := uuid7At(time.Now().Add(lead))
			d.wantSaved(d.n, key, old, 1, "a")
			d.deleteWhere("id = 'a'")
			d.wantSaved(d.n, key, old, 0, "a")
			time.Sleep(10 * time.Second)
			d.wantSaved(d.n, key, old, 0, "a")
			for _, key := range []string{"new", uuid7At(time.Now().Add(lead))} {
				d.wantSaved(d.n, key, old, 1, "a")
			}
		})
	}
}

// FLT3.
func TestADeleteBarsNoSampleThatTheDatasetNeverHad(t *testing.T) {
	for _, where := range []string{"id IN ('a', 'b')", "true"} {
		simtime.Test(t, func(t *testing.T) {
			d, old := newSpreadDataset(t), time.Now().Add(-time.Minute)
			d.wantSaved(d.n, "", old, 2, "a", "c")
			d.wantSaved(d.n, "", old.Add(2*time.Second), 2, "a", "c")
			d.deleteWhere(where)
			time.Sleep(time.Second)
			for range 2 { // A retry of what was saved after the delete is saved too.
				d.wantSaved(d.n, "", old, 1, "a", "b")
				d.wantSaved(d.n, "", old.Add(time.Second), 2, "a", "b")
			}
		})
	}
}

// FLT3. Until the home has heard that all shards have a delete, that bars all that it matches.
func TestADeleteSucceedsOnlyOnceItIsNarrowed(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		d, old := newSpreadDataset(t), time.Now().Add(-time.Minute)
		d.wantSaved(d.n, "", old, 1, "a")
		d.log.SetHook(func(_ context.Context, call logtest.Call) error {
			record, _ := shard.Decode(call.Record)
			if _, narrows := record.(*shard.NarrowRemoval); narrows {
				return log.ErrUnavailable
			}
			return nil
		})
		const where = "id IN ('a', 'b')"
		if _, err := d.n.Delete(keyed(t, where), acme, Deletion{Dataset: "logs", Where: where, Key: where, Force: true}); !apierr.Is(err, apierr.Unavailable) {
			t.Errorf("the delete got %v", err)
		}
		d.log.SetHook(nil)
		d.deleteWhere(where)
		time.Sleep(time.Second)
		d.wantSaved(d.n, "", old, 1, "a", "b")
	})
}

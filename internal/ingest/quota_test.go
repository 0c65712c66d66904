package ingest

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/test/isolate"
)

// limited is two nodes whose tenants all have the same limits.
type limited struct {
	*cluster
	limits quota.Limits
	nodes  [2]*Node
	sent   atomic.Int64
}

func newLimited(t *testing.T, limits quota.Limits) *limited {
	l := &limited{cluster: newCluster(t), limits: limits}
	for i := range l.nodes {
		l.nodes[i] = l.node(Config{Limits: func(shard.TenantID) quota.Limits { return l.limits }})
	}
	return l
}

// next takes the nodes in turn.
func (l *limited) next() *Node { return l.nodes[l.sent.Add(1)%2] }

func (l *limited) send(name, key, body string) (Receipt, error) {
	r := request(key, body)
	r.Dataset = name
	return l.next().Ingest(l.Context(), acme, r)
}

func (l *limited) resize(name string, partitions shard.Width) error {
	_, err := l.next().Configure(l.Context(), acme, name, dataset.Change{Partitions: &partitions})
	return err
}

func (l *limited) wantSaved(name, key, body string) Receipt {
	l.Helper()
	receipt, err := l.send(name, key, body)
	l.must(err)
	return receipt
}

func (l *limited) wantRefused(limit quota.Limit, name, key, body string) {
	l.Helper()
	_, before := l.saved()
	_, err := l.send(name, key, body)
	if !apierr.Is(err, apierr.QuotaExceeded) || !strings.Contains(err.Error(), "limit "+limit.String()) {
		l.Fatalf("a batch past %s: %v", limit, err)
	}
	if _, after := l.saved(); after != before {
		l.Fatal("a refused batch was saved")
	}
}

// eventWith returns an event with the fields numbered from first up to end.
func eventWith(first, end int) string {
	var members []string
	for i := first; i < end; i++ {
		members = append(members, fmt.Sprintf(`"f%05d":1`, i))
	}
	return "{" + strings.Join(members, ",") + "}"
}

func TestDatasetsAreCountedOverAllNodes(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		l := newLimited(t, quota.Limits{quota.Datasets: 20, quota.DatasetNames: 21})
		for i := range 20 {
			l.wantSaved(fmt.Sprint("d", i), "k", "{}")
		}
		l.wantRefused(quota.Datasets, "d20", "k", "{}")
		if err := l.resize("d20", 1); !apierr.Is(err, apierr.QuotaExceeded) {
			t.Fatalf("creating one too many: %v", err)
		}
		l.wantSaved("d3", "", `{"new":1}`)

		l.must(l.next().Drop(t.Context(), acme, "d0"))
		l.wantSaved("d20", "k", "{}")
		for range l.nodes {
			l.wantRefused(quota.Datasets, "d0", "other", "{}") // also at the node that knows its route
		}
		if !l.wantSaved("d0", "k", "{}").Duplicate {
			t.Error("a repeat of a dropped batch was saved anew")
		}
		l.must(l.next().Drop(t.Context(), acme, "d1"))
		l.wantRefused(quota.DatasetNames, "d21", "", "{}")
		l.wantSaved("d0", "other", "{}")
	})
}

func TestRacingCreationsOvershootByOneNodesWorthAtMost(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		l := newLimited(t, quota.Limits{quota.Datasets: 10})
		var senders sync.WaitGroup
		for i := range 200 {
			senders.Go(func() { _, _ = l.send(fmt.Sprint("d", i), "", "{}") })
		}
		senders.Wait()
		if _, blocks := l.saved(); blocks == 0 || blocks > 20 {
			t.Errorf("%d datasets were created", blocks)
		}
	})
}

func TestFieldNamesAreCountedOverAllShards(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		l := newLimited(t, quota.Limits{quota.FieldNames: 1000})
		l.must(l.resize("d", testShards))
		for i := range 20 {
			l.wantSaved("d", fmt.Sprint(i), eventWith(50*i, 50*i+50))
		}
		for i := range 20 {
			l.wantRefused(quota.FieldNames, "d", fmt.Sprint("more", i), eventWith(999, 1001))
			l.wantSaved("d", fmt.Sprint("known", i), eventWith(0, 1000))
		}
		l.wantSaved("other", "", eventWith(1000, 2000))
		l.must(l.next().Drop(t.Context(), acme, "d"))
		l.wantSaved("d", "", eventWith(2000, 3000))
	})
}

func TestFieldBytesAreCountedOverAllDatasets(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		l := newLimited(t, quota.Limits{quota.FieldBytes: 1000 * shard.Field{Name: "f00000"}.Bytes()})
		for i := range 10 {
			l.wantSaved(fmt.Sprint("d", i), "", eventWith(0, 100))
		}
		l.wantRefused(quota.FieldBytes, "d10", "", eventWith(0, 1))
		l.wantRefused(quota.FieldBytes, "d0", "", eventWith(0, 101))
		l.wantSaved("d0", "", eventWith(0, 100))
	})
}

func TestARepeatIsNeverOverQuota(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		l := newLimited(t, quota.Limits{quota.ValueBytes: 1000})
		withValue := func(n int) string { return `{"s":"` + strings.Repeat("x", n) + `"}` }
		first := l.wantSaved("d", "k", withValue(1000))
		l.wantRefused(quota.ValueBytes, "d", "other", withValue(1001))
		l.wantRefused(quota.ValueBytes, "d", "", `{"a":[`+strings.Repeat("1,", 500)+`1]}`)

		l.limits[quota.ValueBytes] = 10
		l.must(l.resize("d", testShards))
		first.Duplicate = true
		if again := l.wantSaved("d", "k", withValue(1000)); again != first {
			t.Errorf("the repeat got %+v, and the first try %+v", again, first)
		}
		if _, err := l.send("d", "k", withValue(999)); !apierr.Is(err, apierr.KeyReused) {
			t.Errorf("other content under the key: %v", err)
		}
		l.wantSaved("d", "other", withValue(10)) // the refusal used up no key
	})
}

func TestChangesOfPartitionsAreLimited(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		l := newLimited(t, quota.Limits{quota.Partitions: 2 * testShards, quota.DatasetChangesPerMinute: 5})
		l.nodes[1] = l.nodes[0]
		l.must(l.resize("a", 8192))
		l.must(l.resize("b", testShards))
		if err := l.resize("c", 1); !apierr.Is(err, apierr.QuotaExceeded) {
			t.Fatalf("one partition too many: %v", err)
		}
		changes := 0
		for changes < 100 && l.resize("a", 1<<(changes%2)) == nil {
			changes++
		}
		if err := l.resize("a", 16); changes < 5 || changes > 6 || !apierr.Is(err, apierr.OverLimit) {
			t.Fatalf("after %d changes: %v", changes, err)
		}
		l.must(l.resize("b", testShards)) // no change
		l.must(l.next().Drop(t.Context(), acme, "b"))
	})
}

func TestChangingBackAndForthWritesEachKeyOnce(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		const keys = 400
		l := newLimited(t, quota.Limits{})
		var first [keys]Receipt
		for i := range keys {
			first[i] = l.wantSaved("d", fmt.Sprint(i), "{}")
			first[i].Duplicate = true
		}
		for change := range 11 {
			l.must(l.resize("d", []shard.Width{testShards, 1}[change%2]))
		}
		for i := range keys {
			if again := l.wantSaved("d", fmt.Sprint(i), "{}"); again != first[i] {
				t.Fatalf("key %d has the receipt %+v, and had %+v", i, again, first[i])
			}
		}
		handed := 0
		for s := range logtypes.Shard(testShards) {
			page, err := l.log.Read(t.Context(), s, 0, 1<<30)
			l.must(err)
			for _, e := range page.Entries {
				record, _ := shard.Decode(e.Record)
				if open, ok := record.(*shard.Open); ok {
					handed += len(open.Receipts)
				}
			}
		}
		if handed > keys {
			t.Errorf("%d receipts were written for %d keys", handed, keys)
		}
	})
}

func TestStoredBytesAreLimitedUntilDataIsDropped(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		l := newLimited(t, quota.Limits{})
		first := l.wantSaved("a", "first", `{"n":1}`)
		stored := func() int64 {
			usage, err := l.nodes[0].datasets.Usage(l.Context(), acme.ID, nil)
			l.must(err)
			return usage.Bytes
		}
		l.limits[quota.StoredBytes] = 5*stored() + stored()/2
		for i := range 4 {
			l.wantSaved("b", fmt.Sprint("like the first ", i), `{"n":1}`)
		}
		for _, name := range []string{"a", "b"} {
			l.wantRefused(quota.StoredBytes, name, "new", `{"n":1}`)
		}
		if again := l.wantSaved("a", "first", `{"n":1}`); !again.Duplicate || again.Position != first.Position {
			t.Errorf("a repeat got %+v, after %+v", again, first)
		}
		l.must(l.next().Drop(l.Context(), acme, "b"))
		l.wantSaved("a", "new", `{"n":1}`)
	})
}

func TestKeysAreLimitedUntilTheyAreForgotten(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		l := newLimited(t, quota.Limits{quota.RememberedKeys: 5})
		for i := range 5 {
			l.wantSaved("a", fmt.Sprint("key", i), `{"n":1}`)
		}
		for range l.nodes {
			l.wantRefused(quota.RememberedKeys, "a", "new", `{"n":1}`)
		}
		if !l.wantSaved("a", "key0", `{"n":1}`).Duplicate {
			t.Error("a repeat was taken for new")
		}
		l.wantSaved("a", "", `{"n":1}`)
		time.Sleep(l.nodes[0].cfg.KeyWindow + time.Minute)
		l.wantSaved("a", "new", `{"n":1}`)
	})
}

func TestANodeLearnsWhatOthersHaveStored(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		l := newLimited(t, quota.Limits{quota.RememberedKeys: 100})
		send := func(n *Node, key string) error {
			_, err := n.Ingest(l.Context(), acme, request(key, `{"n":1}`))
			return err
		}
		l.must(send(l.nodes[1], "early"))
		for i := range 98 {
			l.must(send(l.nodes[0], fmt.Sprint("busy", i)))
		}
		// The other's survey is old and far from the limit, so it does not wait for a new one.
		time.Sleep(11 * time.Minute)
		l.must(send(l.nodes[1], "quiet"))
		l.nodes[1].datasets.RenewSurveys(l.Context())
		if err := send(l.nodes[1], "later"); !apierr.Is(err, apierr.QuotaExceeded) {
			t.Errorf("after its survey the other node says %v", err)
		}
	})
}

func TestWhatDroppedDatasetsLeaveInTheShardsIsLimited(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		const fitting = 5
		l := newLimited(t, quota.Limits{quota.PartitionsUsed: fitting*testShards + 1})
		for i := range fitting {
			l.must(l.resize(fmt.Sprint("d", i), testShards))
			l.must(l.next().Drop(t.Context(), acme, fmt.Sprint("d", i)))
		}
		if err := l.resize("more", testShards); !apierr.Is(err, apierr.QuotaExceeded) || !strings.Contains(err.Error(), "partitions_used") {
			t.Errorf("one wide dataset too many: %v", err)
		}
		l.must(l.resize("d0", testShards))
		l.wantSaved("narrow", "", "{}")
	})
}

func TestPendingDeletesAreCountedInEveryShard(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		l := newLimited(t, quota.Limits{quota.PendingDeleteBytes: 1000 * testShards})
		home := func(name string) logtypes.Shard {
			return shard.Layout{Shards: testShards}.Home(shard.DatasetID{Tenant: acme.ID, Name: name})
		}
		wide := "w"
		for home(wide) == home("narrow") {
			wide += "w"
		}
		l.must(l.resize(wide, testShards))
		l.wantSaved(wide, "", `{"n":1}`)
		l.wantSaved("narrow", "", `{"n":1}`)
		// This fills one of the wide dataset's shards, and leaves its home shard empty.
		_, err := l.next().Delete(t.Context(), acme, Deletion{Dataset: "narrow", Where: "n = 2 --" + strings.Repeat("x", 1000)})
		l.must(err)
		if _, err := l.next().Delete(t.Context(), acme, Deletion{Dataset: wide, Where: "n = 2"}); !apierr.Is(err, apierr.OverLimit) {
			t.Errorf("a delete that a shard has no room for: %v", err)
		}
	})
}

func TestLongConditionsAreLimitedByTheShardsThatKeepThem(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		l := newLimited(t, quota.Limits{quota.DeleteConditionBytes: 1000, quota.PendingDeleteBytes: 2000 * testShards})
		l.must(l.resize("d", testShards))
		l.wantSaved("d", "", `{"n":-1}`)
		remove := func(n, commentBytes int) error {
			_, err := l.next().Delete(t.Context(), acme, Deletion{Dataset: "d", Where: fmt.Sprintf("n = %d --%s", n, strings.Repeat("x", commentBytes))})
			return err
		}
		if err := remove(0, 1000); !apierr.Is(err, apierr.QuotaExceeded) {
			t.Errorf("a condition that is too long: %v", err)
		}
		l.must(remove(1, 900))
		l.must(remove(2, 900))
		if err := remove(3, 900); !apierr.Is(err, apierr.OverLimit) {
			t.Errorf("more than the shards may keep: %v", err)
		}
	})
}

func TestCallsThatChangeNothingHaveALimit(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		l := newLimited(t, quota.Limits{quota.DefinitionChangesPerMinute: 10})
		n := l.nodes[0]
		for name, call := range map[string]func() error{
			"drops": func() error { return n.Drop(t.Context(), acme, "none") },
			"deletes": func() error {
				_, err := n.Delete(t.Context(), acme, Deletion{Dataset: "none", Where: "true"})
				return err
			},
			"puts": func() error {
				_, err := n.Configure(t.Context(), acme, "d", dataset.Change{})
				return err
			},
		} {
			time.Sleep(2 * time.Minute)
			taken := 0
			for taken < 100 && !apierr.Is(call(), apierr.OverLimit) {
				taken++
			}
			if taken < 10 || taken > 11 {
				t.Errorf("%d %s were taken", taken, name)
			}
		}
	})
}

// fullButSilent brings a tenant to its limit of datasets through one node. It then silences
// the directory, and returns the name of a dataset that could be made without that shard.
func fullButSilent(t *testing.T) (l *limited, name string) {
	l = newLimited(t, quota.Limits{quota.Datasets: 3})
	layout := shard.Layout{Shards: testShards}
	var names []string
	for i := 0; len(names) < 4; i++ {
		id := shard.DatasetID{Tenant: acme.ID, Name: fmt.Sprint("d", i)}
		if layout.Home(id) != layout.Directory(acme.ID) {
			names = append(names, id.Name)
		}
	}
	for _, name := range names[:3] {
		_, err := l.nodes[0].Configure(t.Context(), acme, name, dataset.Change{})
		l.must(err)
	}
	_, err := l.nodes[0].Configure(t.Context(), acme, names[3], dataset.Change{})
	if !apierr.Is(err, apierr.QuotaExceeded) {
		t.Fatalf("one dataset too many: %v", err)
	}
	back := time.Now().Add(1500 * time.Millisecond)
	l.log.SetHook(func(ctx context.Context, call logtest.Call) error {
		if call.Shard == layout.Directory(acme.ID) && !beat.Sleep(ctx, time.Until(back)) {
			return ctx.Err()
		}
		return nil
	})
	return l, names[3]
}

func TestASilentShardCountsAsItLastDid(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		l, name := fullButSilent(t)
		if _, err := l.nodes[0].Configure(t.Context(), acme, name, dataset.Change{}); !apierr.Is(err, apierr.QuotaExceeded) {
			t.Errorf("one dataset too many: %v", err)
		}
	})
}

func TestASilentShardCountsOnANodeThatHasNotReadIt(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		l, name := fullButSilent(t)
		if _, err := l.nodes[1].Configure(t.Context(), acme, name, dataset.Change{}); !apierr.Is(err, apierr.QuotaExceeded) {
			t.Errorf("one dataset too many: %v", err)
		}
	})
}

// besideASilentHome has the first node fill a dataset of two partitions, whose home then never answers.
// It returns the name of another dataset, which lies on other shards.
func besideASilentHome(t *testing.T, limits quota.Limits, fill func(l *limited, name string)) (l *limited, other string) {
	l = newLimited(t, limits)
	layout := shard.Layout{Shards: testShards}
	named := func(avoid logtypes.Shard) shard.DatasetID {
		for i := 0; ; i++ {
			id := shard.DatasetID{Tenant: acme.ID, Name: fmt.Sprint("d", i)}
			if !slices.Contains(layout.ReadSet(id, 2), avoid) {
				return id
			}
		}
	}
	first := named(layout.Directory(acme.ID))
	fill(l, first.Name)
	l.log.SetHook(func(ctx context.Context, call logtest.Call) error {
		if call.Shard == layout.Home(first) {
			<-ctx.Done()
		}
		return ctx.Err()
	})
	return l, named(layout.Home(first)).Name
}

// NV4. A request waits for a silent shard only if that might hold enough to put it over a limit.
func TestASilentHomeCountsAsTheMostThatItCanHold(t *testing.T) {
	for _, tt := range []struct {
		limits quota.Limits
		want   apierr.Code
	}{
		{quota.Limits{}, ""},
		{quota.Limits{quota.Datasets: 2}, ""},
		{quota.Limits{quota.Datasets: 1}, apierr.Unavailable},
		{quota.Limits{quota.Partitions: testShards + 2}, ""},
		{quota.Limits{quota.Partitions: 3}, apierr.Unavailable},
		{quota.Limits{quota.PartitionsUsed: 4}, apierr.Unavailable},
	} {
		simtime.Test(t, func(t *testing.T) {
			two := dataset.Change{Partitions: new(shard.Width(2))}
			l, name := besideASilentHome(t, tt.limits, func(l *limited, name string) {
				_, err := l.nodes[0].Configure(t.Context(), acme, name, two)
				l.must(err)
			})
			if _, err := l.nodes[1].Configure(t.Context(), acme, name, two); (err != nil || tt.want != "") && !apierr.Is(err, tt.want) {
				t.Errorf("under %v: %v, want %q", tt.limits, err, tt.want)
			}
		})
	}
}

// RJ1. Every shard answers, but none within the second that a first survey gives it.
func TestDatasetsAreMadeWhileShardsAreSlow(t *testing.T) {
	for _, delay := range []time.Duration{1200 * time.Millisecond, 2500 * time.Millisecond} {
		simtime.Test(t, func(t *testing.T) {
			l := newLimited(t, quota.Limits{})
			directory := shard.Layout{Shards: testShards}.Directory(acme.ID)
			l.log.SetHook(func(ctx context.Context, call logtest.Call) error {
				if call.Shard == directory && call.Method == "Inspect" && !call.Done {
					beat.Sleep(ctx, delay)
				}
				return ctx.Err()
			})
			if _, err := l.nodes[0].Ingest(t.Context(), acme, request("", `{"n":1}`)); err != nil {
				t.Errorf("with reads of %v, a first batch gets: %v", delay, err)
			}
			if _, err := l.nodes[1].Configure(t.Context(), acme, "other", dataset.Change{Partitions: new(shard.Width(2))}); err != nil {
				t.Errorf("with reads of %v, a new dataset gets: %v", delay, err)
			}
		})
	}
}

// SC2.
func TestManyDatasetsAreMadeAtOnceWhileShardsAreSlow(t *testing.T) {
	for _, delay := range []time.Duration{300 * time.Millisecond, 1200 * time.Millisecond, 2500 * time.Millisecond} {
		for _, gap := range []time.Duration{0, 330 * time.Millisecond} {
			for _, byBatch := range []bool{false, true} {
				simtime.Test(t, func(t *testing.T) {
					l := newLimited(t, quota.Limits{})
					l.log.SetHook(func(ctx context.Context, call logtest.Call) error {
						// If all shards were as slow as the slowest, even a lone create would run out of time.
						isSlow := delay < 2*time.Second || call.Shard == shard.Layout{Shards: testShards}.Directory(acme.ID)
						if isSlow && call.Method == "Inspect" && !call.Done {
							beat.Sleep(ctx, delay)
						}
						return ctx.Err()
					})
					errs := make([]error, 60)
					var creates sync.WaitGroup
					for i := range errs {
						creates.Go(func() {
							if name := fmt.Sprint("d", i); byBatch {
								_, errs[i] = l.send(name, "", `{"n":1}`)
							} else {
								errs[i] = l.resize(name, 2)
							}
						})
						time.Sleep(gap)
					}
					creates.Wait()
					errs = slices.DeleteFunc(errs, func(err error) bool { return err == nil })
					if len(errs) > 0 {
						t.Errorf("with reads of %v and gaps of %v, %d creates failed (by a batch: %v): %v", delay, gap, len(errs), byBatch, errs[0])
					}
				})
			}
		}
	}
}

func TestTheBytesOfASilentShardCountOnANodeThatHasNotReadIt(t *testing.T) {
	isolate.ExpectFailure(t, "NV4", isolate.Limits{}, func(t *testing.T) {
		simtime.Test(t, func(t *testing.T) {
			r := request("", `{"n":1}`)
			l, other := besideASilentHome(t, quota.Limits{}, func(l *limited, name string) {
				r.Dataset = name
				_, err := l.nodes[0].Ingest(t.Context(), acme, r)
				l.must(err)
				usage, err := l.nodes[0].datasets.Usage(t.Context(), acme.ID, nil)
				l.must(err)
				l.limits[quota.StoredBytes] = usage.Bytes * 3 / 2
			})
			r = request("", `{"n":1}`)
			r.Dataset = other
			if _, err := l.nodes[1].Ingest(t.Context(), acme, r); err == nil {
				t.Error("a batch past stored_bytes was saved")
			}
		})
	})
}

// silentWith has a tenant's other dataset hold one event, or more than the limit, in a shard that is then silent.
// It returns a way to send one event through a node that has never read that shard.
func silentWith(t *testing.T, overLimit bool) (l *limited, send func() error) {
	const limit = 100 << 10
	l, other := besideASilentHome(t, quota.Limits{}, func(l *limited, name string) {
		r := request("", `{"n":1}`)
		if overLimit {
			var text []byte
			for len(text) < 4*limit {
				text = append(text, rand.Text()...)
			}
			r = request("", fmt.Sprintf(`{"n":%q}`, text))
		}
		r.Dataset = name
		_, err := l.nodes[0].Ingest(t.Context(), acme, r)
		l.must(err)
		l.limits[quota.StoredBytes] = limit
	})
	return l, func() error {
		r := request("", `{"n":1}`)
		r.Dataset = other
		_, err := l.nodes[1].Ingest(t.Context(), acme, r)
		return err
	}
}

// NV4. This is why the expected failure above can't pass: nothing that the node can reach tells the two tenants
// apart, so it must treat them alike, and the one under its limit must be neither refused nor kept waiting.
func TestASilentShardStopsNoWriteThatMayBeUnderTheLimit(t *testing.T) {
	var reachable [2]string
	for i := range reachable {
		simtime.Test(t, func(t *testing.T) {
			l, send := silentWith(t, i == 1)
			for s := range logtypes.Shard(testShards) {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				var q shard.AskCatalog
				_, err := shard.Ask(ctx, l.log, s, &q)
				reachable[i] += fmt.Sprintln(s, q.Encoded, err != nil)
				cancel()
			}
			if err := send(); err != nil && i == 0 {
				t.Errorf("far under the limit: %v", err)
			}
		})
	}
	if reachable[0] != reachable[1] {
		t.Errorf("the other shards can tell what the silent one holds, so NV4 may have a fix:\n%s\n%s", reachable[0], reachable[1])
	}
}

// NV4. A tenant that seems far from its limit only because a shard was silent is not left unsurveyed for ten minutes.
func TestALimitHoldsAgainSoonAfterASilentShardAnswers(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		l, send := silentWith(t, true)
		l.must(send())
		l.log.SetHook(nil)
		time.Sleep(11 * time.Second)
		_ = send() // which asks for a survey in the background
		l.nodes[1].datasets.RenewSurveys(t.Context())
		if err := send(); !apierr.Is(err, apierr.QuotaExceeded) {
			t.Errorf("past stored_bytes: %v", err)
		}
	})
}

func TestADroppedDatasetsNameIsFreedInTheEnd(t *testing.T) {
	isolate.ExpectFailure(t, "KN49", isolate.Limits{}, func(t *testing.T) {
		simtime.Test(t, func(t *testing.T) {
			l := newLimited(t, quota.Limits{quota.DatasetNames: 1})
			l.must(l.resize("old", 1))
			l.must(l.next().Drop(t.Context(), acme, "old"))
			time.Sleep(2 * time.Hour)
			l.must(l.resize("new", 1))
		})
	})
}

// LED3.
func TestALimitHoldsOnANodeWhoseSurveyFoundItFar(t *testing.T) {
	for limit, most := range map[quota.Limit]int64{quota.StoredBytes: 50_000, quota.RememberedKeys: 100, quota.FieldNames: 100, quota.FieldBytes: 4000} {
		simtime.Test(t, func(t *testing.T) {
			l, sent := newLimited(t, quota.Limits{}), 0
			l.limits[limit] = most
			l.must(l.resize("logs", 4))
			send := func(n *Node) error {
				sent++
				_, err := n.Ingest(t.Context(), acme, request(fmt.Sprint(sent), eventWith(sent, sent+1)))
				return err
			}
			idle, busy := l.nodes[0], l.nodes[1]
			l.must(send(idle))
			idle.datasets.RenewSurveys(t.Context())
			for send(busy) == nil {
			}
			_, err := idle.handleReportUse(t.Context(), encodeUse("busy", busy.datasets.DrainUse()))
			l.must(err)
			sent--
			if err := send(idle); !apierr.Is(err, apierr.QuotaExceeded) {
				t.Errorf("past %v, batch %d got %v", limit, sent, err)
			}
		})
	}
}

// AUD2.
func TestARepeatIsNotHeldOffByItsOwnDebt(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		l := newLimited(t, quota.Limits{quota.EventsPerSecond: 10})
		send := func(key string) (Receipt, error) {
			return l.nodes[0].Ingest(t.Context(), acme, request(key, strings.Repeat(`{"a":1}`+"\n", 1000)))
		}
		_, err := send("k")
		l.must(err)
		if got, err := send("k"); !got.Duplicate {
			t.Errorf("the repeat got %+v, %v", got, err)
		}
		if _, err := send("new"); !apierr.Is(err, apierr.OverLimit) {
			t.Errorf("a new batch got %v", err)
		}
	})
}

// AUD4.
func TestTheLimitOnKeysHoldsOnANodeWithoutASurvey(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		l := newLimited(t, quota.Limits{quota.RememberedKeys: 100})
		for i := range 100 {
			_, err := l.nodes[0].Ingest(t.Context(), acme, one(fmt.Sprint(i)))
			l.must(err)
		}
		for i, n := range l.nodes {
			if _, err := n.Ingest(t.Context(), acme, one("more")); !apierr.Is(err, apierr.QuotaExceeded) {
				t.Errorf("at node %d a batch past the limit got %v", i, err)
			}
		}
	})
}

// AUD4. The node that took the room never tells of it, as if it had been restarted.
func TestALimitHoldsOnANodeThatStoodStill(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		l := newLimited(t, quota.Limits{quota.RememberedKeys: 100})
		paused := l.nodes[1]
		_, err := paused.Ingest(t.Context(), acme, one("first"))
		l.must(err)
		paused.datasets.RenewSurveys(t.Context())
		for i := range 99 {
			_, err := l.nodes[0].Ingest(t.Context(), acme, one(fmt.Sprint(i)))
			l.must(err)
		}
		time.Sleep(5 * time.Second)
		paused.datasets.RenewSurveys(t.Context())
		if _, err := paused.Ingest(t.Context(), acme, one("more")); !apierr.Is(err, apierr.QuotaExceeded) {
			t.Errorf("a batch past the limit got %v", err)
		}
	})
}

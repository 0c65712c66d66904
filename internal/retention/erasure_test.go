package retention

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/test/isolate"
)

// V1. The upload may be an earlier try at the deleted batch.
func TestADeleteIsListedWhileAnUploadThatNeverCommittedIsStored(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := newOneShard(t, nil)
		defer s.startWorker()()
		copies := []string{s.mustOrphan(0), s.mustSave(10, 0)}
		if _, err := s.writer.Append(t.Context(), 0, &shard.Delete{Dataset: s.id, Where: "true", Covers: shard.Always, Meaning: shard.Meaning{Dialect: 1}}); err != nil {
			t.Fatal(err)
		}
		for began := time.Now(); time.Since(began) < orphanBound; time.Sleep(time.Second) {
			if listed, err := dataset.New(s.writer).Unerased(t.Context(), s.id); err == nil && len(listed) == 0 {
				for _, name := range copies {
					s.mustCollect(name, 0)
				}
				return
			}
		}
		t.Error("the delete is still listed")
	})
}

func TestWhichNamesMayBeData(t *testing.T) {
	schema := strings.Fields("status error_code http.route requestDuration @timestamp k8s.pod.name p99 x-request-id größe ada rare1")
	data := append(strings.Fields("ada@example.org seen.ada seen.7 user_1234 hits.10.0.0.1 /home/ada QWERTYUIOPASDFGHJKLZXC"), "Ada Lovelace")
	d := shard.Dataset{Retired: []shard.Retired{{Predicate: shard.Predicate{Where: "name = 'ada'"}}}}
	for _, name := range slices.Concat(schema, data) {
		d.Fields = append(d.Fields, shard.Field{Name: name})
	}
	if got := newFieldSearch(&d).missing; !slices.Equal(got, data) {
		t.Errorf("got %q, want %q", got, data)
	}
}

// KN36.
func TestDeletesThatWaitOnlyForABlobNodeRefuseNoOthers(t *testing.T) {
	deleteWithABlobNodeAway(t, quota.Limits{quota.PendingDeletes: 2})
}

func TestTheTextOfDeletesThatWaitForABlobNodeRefusesNoOthers(t *testing.T) {
	isolate.ExpectFailure(t, "KN36", isolate.Limits{}, func(t *testing.T) {
		deleteWithABlobNodeAway(t, quota.Limits{quota.PendingDeleteBytes: 150})
	})
}

// KN36.
func TestADeleteThatIsRefusedForAnAbsentBlobNodeIsToldSo(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := newOneShard(t, nil)
		store := &withANodeAway{Store: s.store}
		s.writer.Blobs = store
		s.mustSave(10, 0)
		deletion := dataset.Deletion{Where: "true", Force: true, Limits: quota.Limits{quota.PendingDeleteBytes: 100}}
		if _, err := dataset.New(s.writer).Delete(t.Context(), s.id, deletion); err != nil {
			t.Fatal(err)
		}
		for _, away := range []bool{false, true} {
			store.away.Store(away)
			time.Sleep(time.Minute)
			_, err := dataset.New(s.writer).Delete(t.Context(), s.id, deletion)
			if err == nil || strings.Contains(err.Error(), "blob node is away") != away {
				t.Errorf("away is %v, and got %v", away, err)
			}
		}
	})
}

func deleteWithABlobNodeAway(t *testing.T, limits quota.Limits) {
	simtime.Test(t, func(t *testing.T) {
		s := newOneShard(t, nil)
		store := &withANodeAway{Store: s.store}
		store.away.Store(true)
		s.config.Blobs, s.writer.Blobs = store, store
		stop := s.startWorker()
		s.mustSave(10, 0)
		remove := func() error {
			_, err := dataset.New(s.writer).Delete(t.Context(), s.id, dataset.Deletion{Where: "true", Force: true, Limits: limits})
			return err
		}
		for i := range 5 {
			if err := remove(); err != nil {
				t.Errorf("delete %d: %v", i, err)
			}
			time.Sleep(10 * time.Minute)
		}
		stop()
		if listed, err := dataset.New(s.writer).Unerased(t.Context(), s.id); len(listed) != 5 {
			t.Errorf("%d deletes are listed, %v", len(listed), err)
		}
		store.away.Store(false)
		if remove() == nil {
			t.Error("a delete passed the limit with every blob node there")
		}
	})
}

func TestAPlainWordThatOnlyDeletedEventsHadIsForgotten(t *testing.T) {
	isolate.ExpectFailure(t, "KN29", isolate.Limits{}, func(t *testing.T) {
		d := shard.Dataset{Retired: []shard.Retired{{Predicate: shard.Predicate{Where: "id = 7"}}}, Fields: []shard.Field{{Name: "error.code"}, {Name: "seen.ada"}}}
		if got := newFieldSearch(&d).missing; !slices.Equal(got, []string{"seen.ada"}) {
			t.Errorf("it would forget %q", got)
		}
	})
}

package scan

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/bubble"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/shard"
)

func keyOf(tenant shard.TenantID, field any) dictionaryKey {
	return dictionaryKey{shard.DatasetID{Tenant: tenant, Name: "events"}, fmt.Sprint(field)}
}

// keepUsing asks for a dictionary every minute, and returns how often it changed.
func keepUsing(ds *dictionaries, key dictionaryKey, span time.Duration) (changes int) {
	last := ds.get(key, time.Now())
	for end := time.Now().Add(span); time.Now().Before(end); {
		time.Sleep(time.Minute)
		if d := ds.get(key, time.Now()); d != last {
			last, changes = d, changes+1
		}
	}
	return changes
}

func TestDictionariesAreKeptApartAndBounded(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ds := newDictionaries(10*dictionaryOverhead, false, slog.Default())
		get := func(key dictionaryKey) *engine.Dictionary { return ds.get(key, time.Now()) }
		first := get(keyOf(1, "user"))
		if first == nil || first != get(keyOf(1, "user")) || first == get(keyOf(2, "user")) {
			t.Fatal("a field of a dataset must have one dictionary of its own")
		}
		for field := range 20 {
			if got := get(keyOf(1, field)) != nil; got != (field < 8) {
				t.Fatalf("field %d got a dictionary: %v", field, got)
			}
		}
		first.Close()
		if keepUsing(ds, keyOf(1, "user"), renewalPeriod/2-time.Minute) > 0 {
			t.Fatal("a dictionary in use was replaced early")
		}
		if keepUsing(ds, keyOf(1, "user"), renewalPeriod); get(keyOf(1, "user")).Closed() || get(keyOf(1, "new")) == nil {
			t.Fatal("a closed dictionary was kept, or idle ones made no room")
		}
	})
}

func TestDictionariesAreRenewedForAsLongAsADeleteIsBeingErased(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := New(nil, nil, 1, 1<<20, false, slog.Default())
		ds, mine := s.dictionaries, keyOf(1, "user")
		ds.get(mine, time.Now())
		s.Applied(&shard.Delete{Dataset: keyOf(2, "").dataset})
		if n := keepUsing(ds, mine, maxLife+time.Hour); n != 1 {
			t.Errorf("with no delete it was renewed %d times", n)
		}
		s.Applied(&shard.Delete{Dataset: mine.dataset})
		if n := keepUsing(ds, mine, 24*time.Hour); n != 48 || ds.failed.Load() > 0 {
			t.Errorf("in the day after a delete it was renewed %d times, and %d failed", n, ds.failed.Load())
		}
		last := ds.get(mine, time.Now())
		if s.Applied(&shard.Purge{Dataset: mine.dataset}); !last.Closed() {
			t.Error("it outlived its dataset")
		}
	})
}

func TestADictionaryThatIsNotRenewedInTimeIsDropped(t *testing.T) {
	for _, stuck := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			ds, key := newDictionaries(1<<20, false, slog.Default()), keyOf(1, "user")
			d := ds.get(key, time.Now())
			ds.deleted(key.dataset, time.Now(), false)
			if stuck {
				ds.renewing <- struct{}{}
				keepUsing(ds, key, 51*time.Minute)
			} else {
				time.Sleep(61 * time.Minute) // Nobody asks for it.
			}
			ds.mu.Lock()
			defer ds.mu.Unlock()
			if stuck && !d.Closed() || !stuck && len(ds.all) > 0 {
				t.Errorf("stuck is %v, and it was kept", stuck)
			}
		})
	}
}

func TestAHurriedNodeThatIsBusyKeepsItsDictionaries(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ds, key := newDictionaries(1<<20, true, slog.Default()), keyOf(1, "user")
		ds.get(key, time.Now())
		ds.deleted(key.dataset, time.Now(), false)
		ds.renewing <- struct{}{}
		time.Sleep(time.Minute)
		<-ds.renewing
		time.Sleep(hurryRenewalPeriod)
		if done, lost := ds.renewed.Load(), ds.failed.Load(); done != 2 || lost > 0 {
			t.Errorf("after a wait it was renewed %d times and lost %d times", done, lost)
		}
		ds.renewing <- struct{}{}
		time.Sleep(time.Minute)
		began := time.Now()
		if ds.close(); time.Since(began) > 0 || ds.get(key, time.Now()) != nil {
			t.Error("a renewal held up closing, or a dictionary was made after it")
		}
	})
}

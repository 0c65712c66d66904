package scan

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/simtime"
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
	simtime.Test(t, func(t *testing.T) {
		ds := newDictionaries(10*dictionaryOverhead, false)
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
		if keepUsing(ds, keyOf(1, "user"), compactionPeriod/2-time.Minute) > 0 {
			t.Fatal("a dictionary in use was replaced early")
		}
		keepUsing(ds, keyOf(1, "user"), compactionPeriod)
		if get(keyOf(1, "user")).Closed() || get(keyOf(1, "new")) == nil {
			t.Fatal("a closed dictionary was kept, or idle ones made no room")
		}
	})
}

func TestDictionariesAreCompactedSoonAfterADeleteAndSeldomOtherwise(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := New(nil, nil, 1, 1<<20, false)
		catalog := shard.NewCatalog(shard.Layout{Shards: 1}, 0)
		ds, mine := s.dictionaries, keyOf(1, "user")
		ds.get(mine, time.Now())
		s.Applied(catalog, shard.Effect{Kind: shard.RowsDeleted, Dataset: keyOf(2, "").dataset})
		if n := keepUsing(ds, mine, maxLife+time.Hour); n != 1 {
			t.Errorf("with no delete it was compacted %d times", n)
		}
		s.Applied(catalog, shard.Effect{Kind: shard.RowsDeleted, Dataset: mine.dataset})
		if n := keepUsing(ds, mine, 24*time.Hour); n < 2+3 || n > 3+4 {
			t.Errorf("in the day after a delete it was compacted %d times", n)
		}
		last := ds.get(mine, time.Now())
		s.Applied(catalog, shard.Effect{Kind: shard.DatasetReset, Dataset: mine.dataset})
		if !last.Closed() {
			t.Error("it outlived its dataset")
		}
	})
}

func TestDictionariesThatFillTogetherKeepToTheBudget(t *testing.T) {
	const budget = 3 << 20
	ds := newDictionaries(budget, false)
	defer ds.close()
	var all []*engine.Dictionary
	for field := range 80 {
		all = append(all, ds.get(keyOf(1, field), time.Now()))
	}
	var total int64
	for _, d := range all {
		for i := range 2000 {
			d.Refer([][]byte{fmt.Appendf(nil, "%0200d", i)}, make([]uint32, 1))
		}
		total += d.Size()
	}
	if total < budget/2 || total > budget*5/4 {
		t.Errorf("they hold %d bytes", total)
	}
}

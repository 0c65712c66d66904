package scan

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/bubble"
	"github.com/lanternwatch/shardlog/internal/shard"
)

func TestDictionariesAreKeptApartBoundedAndRenewed(t *testing.T) {
	ds, now := newDictionaries(10*dictionaryOverhead), time.Unix(1e9, 0)
	key := func(tenant shard.TenantID, field any) dictionaryKey {
		return dictionaryKey{shard.DatasetID{Tenant: tenant, Name: "events"}, fmt.Sprint(field)}
	}
	first := ds.get(key(1, "user"), now)
	if first == nil || first != ds.get(key(1, "user"), now) || first == ds.get(key(2, "user"), now) {
		t.Fatal("a field of a dataset must have one dictionary of its own")
	}
	for field := range 20 {
		if got := ds.get(key(1, field), now) != nil; got != (field < 8) {
			t.Fatalf("field %d got a dictionary: %v", field, got)
		}
	}
	first.Close()
	for end := now.Add(closedLife); now.Before(end); now = now.Add(time.Minute) {
		if ds.get(key(1, "user"), now) != first {
			t.Fatal("a dictionary in use was replaced early")
		}
	}
	if ds.get(key(1, "user"), now.Add(time.Second)).Closed() || ds.get(key(1, "new"), now) == nil {
		t.Fatal("a closed dictionary was kept, or idle ones made no room")
	}
}

func TestADeleteDropsItsDatasetsDictionariesUnasked(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := New(nil, nil, 1, 1<<20, false)
		mine, other := dictionaryKey{shard.DatasetID{Tenant: 1}, "user"}, dictionaryKey{shard.DatasetID{Tenant: 2}, "user"}
		first, second := s.dictionaries.get(mine, time.Now()), s.dictionaries.get(other, time.Now())
		for range 2 { // A later delete does not put it off.
			s.Applied(&shard.Delete{Dataset: mine.dataset})
			time.Sleep(erasureWait/2 + time.Second)
		}
		if !first.Closed() || second.Closed() {
			t.Error("the wrong dictionaries were dropped")
		}
		if time.Sleep(maxLife); !second.Closed() {
			t.Error("a dictionary outlived the limit")
		}
	})
}

package alert

import (
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
)

func TestLabelsAreErasedHalfwayThroughEraseWithin(t *testing.T) {
	minutes := func(n int) logtypes.Time { return logtypes.Time(1e18).Add(time.Duration(n) * time.Minute) }
	deletes := []shard.AskDeleteTimes{
		{Times: []logtypes.Time{minutes(0), minutes(20), minutes(30)}, EraseWithin: time.Hour},
		{Times: []logtypes.Time{minutes(10)}, EraseWithin: 24 * time.Hour},
	}
	if _, due := (erasure{}).next(deletes, minutes(29), defaultErasure); due {
		t.Error("it is due early")
	}
	// The delete of this very minute may not have reached every shard, and so is left for the next time.
	first, due := erasure{}.next(deletes, minutes(30), defaultErasure)
	if !due || first.deletes != minutes(20) || first.within != time.Hour || first.giveUp != minutes(42) {
		t.Errorf("got %+v, %v", first, due)
	}
	if _, due := first.next(deletes, minutes(59), defaultErasure); due {
		t.Error("it is due again early")
	}
	second, due := first.next(deletes, minutes(60), defaultErasure)
	if _, again := second.next(deletes, minutes(10000), defaultErasure); !due || again {
		t.Errorf("the last delete is due: %v, and then again: %v", due, again)
	}

	// Deletes that the trail has dropped may have come at any time since the last that was dealt with.
	flood := []shard.AskDeleteTimes{{Times: []logtypes.Time{minutes(48)}, Truncated: true, EraseWithin: time.Hour}}
	if _, due := first.next(flood, minutes(50), defaultErasure); !due {
		t.Error("a flood of deletes puts erasure off")
	}
}

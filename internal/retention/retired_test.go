package retention

import (
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// SD1. The delete matches nothing, and the shard is so new that it has not even an old checkpoint to collect.
func TestADeleteThatLeavesNoGarbageIsErased(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		a, logs := beforeALoss(t, 2)
		a.retire(a.deleteWhere("a = 'c'", shard.Interval{}))
		defer a.run(a.newWorker(logs, 0))()
		time.Sleep(5 * time.Minute)
		if left, err := dataset.New(a.writer).Unerased(t.Context(), a.id); len(left) > 0 || err != nil {
			t.Errorf("the shard still has %v: %v", left, err)
		}
	})
}

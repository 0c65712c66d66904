package retention

import (
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// The shard voids a retention delete that reaches back before 1970, so one that
// was due would be appended again at every tick.
func TestACenturyOfRetentionIsNotDue(t *testing.T) {
	now := logtypes.TimeOf(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC))
	d := shard.Dataset{Blocks: []*shard.Block{{Added: now}}}
	for retention, wantDue := range map[time.Duration]bool{time.Hour: true, 100 * 365 * 24 * time.Hour: false} {
		d.Settings.Retention = retention
		if due := defaultTiming.nextExpiry(&d) <= now; due != wantDue {
			t.Errorf("retention %v: due is %v", retention, due)
		}
	}
}

package retention

import (
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
)

func TestScaler(t *testing.T) {
	limits := scaleLimits{shard.Layout{Shards: 8192}, 1000, time.Minute}
	for _, c := range []struct {
		name                  string
		from, requested, want shard.Width
		rate                  uint64
	}{
		{"within the limit", 32, 1, 32, 900},
		{"a little over", 32, 1, 64, 1100},
		{"fifty times", 32, 1, 8192, 50 * 500},
		{"a backfill of a new dataset", 1, 1, 16, 10_000},
		{"quiet", 32, 1, 1, 10},
		{"quiet, but set by hand", 32, 16, 16, 0},
	} {
		d := &shard.Dataset{Metadata: shard.Metadata{Settings: shard.Settings{Requested: c.requested}, Route: shard.Route{To: c.from}}}
		var s scaler
		got := c.from
		for second := 1; second < 90 && got == c.from; second++ {
			now := logtypes.Time(second) * logtypes.Time(time.Second)
			d.RowsIngested += c.rate
			got = s.observe(limits, d, now, now)
		}
		if got != c.want {
			t.Errorf("%s: %d partitions, want %d", c.name, got, c.want)
		}
	}
}

func TestSamplesAreKeptInFewPartitions(t *testing.T) {
	limits := scaleLimits{shard.Layout{Shards: 64}, 1000, time.Minute}
	for rate, want := range map[uint64]shard.Width{19_000: 1, 22_000: 2} {
		d := &shard.Dataset{Metadata: shard.Metadata{Settings: shard.DefaultSettings, Route: shard.Route{To: 1}}, Blocks: []*shard.Block{{Upload: shard.Upload{Series: 1}}}}
		var s scaler
		got := shard.Width(1)
		for second := 1; second < 90 && got == 1; second++ {
			now := logtypes.Time(second) * logtypes.Time(time.Second)
			d.RowsIngested += rate
			got = s.observe(limits, d, now, now)
		}
		if got != want {
			t.Errorf("%d samples a second: %d partitions, want %d", rate, got, want)
		}
	}
}

func TestCatchingUpIsNoSurge(t *testing.T) {
	limits := scaleLimits{shard.Layout{Shards: 64}, 1000, time.Minute}
	d := &shard.Dataset{Metadata: shard.Metadata{Settings: shard.DefaultSettings, Route: shard.Route{To: 1}}}
	var s scaler
	hour := logtypes.Time(time.Hour)
	s.observe(limits, d, hour, 2*hour)
	d.RowsIngested, s.over = 3600*500, true
	if got := s.observe(limits, d, 2*hour, (2 * hour).Add(rateWindow)); got != 1 {
		t.Errorf("an hour at half the limit, replayed quickly, gave %d partitions", got)
	}
}

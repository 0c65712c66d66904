package idempotency

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// Histories of service, outages, reboots, leaps and small steps. No key may go before it has had a window of true service,
// and once the log has been left in peace for a window, none from before may be left.
func TestKeysAgeByServiceAlone(t *testing.T) {
	const window = 2 * time.Minute
	type key struct {
		stamp  logtypes.Time
		served time.Duration
	}
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var s Service
		var keys []key
		var served time.Duration
		stamp, witnessed := logtypes.Time(1.8e18), logtypes.Time(1.8e18)
		s.Start(0)
		serve := func() {
			step := time.Duration(random.Int64N(int64(time.Second)))
			stamp, witnessed, served = stamp.Add(step), witnessed.Add(step), served+step
			s.Note(stamp, witnessed, window)
			for horizon := s.Horizon(stamp, window); len(keys) > 0 && keys[0].stamp < horizon; keys = keys[1:] {
				if age := served - keys[0].served; age < window-ticksPerBreak*TickFor(window) {
					t.Fatalf("seed %d: a key went after %v of service", seed, age)
				}
			}
			keys = append(keys, key{stamp, served})
			if s.Total > served || len(s.Periods) > maxPeriods {
				t.Fatalf("seed %d: %v of service count as %v, in %d periods", seed, served, s.Total, len(s.Periods))
			}
		}
		for range 2000 {
			long := 4*time.Second + time.Duration(random.Int64N(int64(time.Hour)))
			switch random.IntN(int(8 + seed)) {
			case 0: // an outage
				stamp, witnessed = stamp.Add(long), witnessed.Add(long)
			case 1: // a leap, or a reboot
				stamp = stamp.Add(long)
			case 2, 3:
				stamp = stamp.Add(900 * time.Millisecond)
			}
			serve()
		}
		for calm := served; served < calm+2*window; {
			serve()
		}
		if age := served - keys[0].served; age > window+window/4 {
			t.Errorf("seed %d: a key is left after %v of service", seed, age)
		}
	}
}

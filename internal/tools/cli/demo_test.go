package cli

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

// NU3. The machine saves events only three times as fast as the shop makes them.
func TestTheDemoHasRecentEventsBeforeItSuggestsAQuery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fed := time.Now().Add(-demoPast)
		saved := fed
		err := catchUpAndSave(t.Context(), &fed, func() error { fed = time.Now(); return nil }, func(context.Context) error {
			time.Sleep(fed.Sub(saved) / 3)
			saved = fed
			return nil
		})
		if age := time.Since(saved); err != nil || age > demoLag {
			t.Errorf("the newest saved event is %v old: %v", age, err)
		}
	})
}

// TC3
func TestOnlyASlowMachineLeavesAGapInTheDemosPast(t *testing.T) {
	for speed, wantWhole := range map[time.Duration]bool{100: true, 6: false} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			fed, made := began.Add(-demoPast), time.Duration(0)
			err := feedUntilNow(&fed, func(time.Time) error {
				time.Sleep(demoTick / speed)
				made += demoTick
				return nil
			})
			if took := time.Since(began); err != nil || took > 30*time.Second || began.Sub(fed) > demoTick || (made >= demoPast-demoTick) != wantWhole {
				t.Errorf("at %d times the shop's speed, it took %v to make %v, until %v before it began: %v", speed, took, made, began.Sub(fed), err)
			}
		})
	}
}

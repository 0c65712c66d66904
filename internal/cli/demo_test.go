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

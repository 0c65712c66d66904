package views

import (
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/sql"
)

func TestAnAlertThatIsTakenOverGetsItsTurnShortlyBeforeItIsDue(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	for untilRun := time.Second; untilRun < rulePeriod-time.Second; untilRun += 700 * time.Millisecond {
		due := now.Add(untilRun)
		seen := due.Add(-3 * rulePeriod)
		over := func(width time.Duration) *view {
			v := &view{seen: seen, now: seen.UnixNano(), window: sql.Range{Min: seen.Add(-width).UnixNano(), Max: seen.UnixNano()}}
			v.putOffBuild(now)
			return v
		}
		alert, panel := over(5*time.Minute), over(24*time.Hour)
		if soon := due.Add(-buildLead / 2); alert.turn(soon) >= panel.turn(soon) {
			t.Errorf("an alert that is due in %v is still behind a panel just before", untilRun)
		}
		if untilRun > buildLead+batchEvery && alert.turn(now) <= panel.turn(now) {
			t.Errorf("an alert that is not due for %v holds up a panel", untilRun)
		}
	}
}

package views

import (
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// TC2. Tests on real nodes can only wait for a view. This one says at which refresh it is earned.
func TestASlidingPanelEarnsItsViewAtTheDocumentedRun(t *testing.T) {
	for contended, want := range map[bool]int{false: 2, true: 6} {
		m := &Manager{cfg: Config{Contended: func() bool { return contended }, Excess: func() int64 { return 0 }, KeepBytes: 1 << 30, Lend: func(int64) {}}}
		m.usage.tenants = map[shard.TenantID]*tenantUsage{}
		set := &viewSet{manager: m, views: map[sql.Fingerprint][]*view{}}
		for run, now := 1, time.Unix(1_800_000_000, 0); run <= want; run, now = run+1, now.Add(1500*time.Millisecond) {
			from := now.Add(-48 * time.Hour)
			plan := &sql.Plan{Now: now.UnixNano(), Range: sql.Range{Min: from.UnixNano(), Max: from.Add(time.Hour).UnixNano()}}
			v, repeated := set.remember(plan, now)
			if got := set.deserves(v, &query{job: &scan.Job{Plan: plan}}, repeated); got != (run == want) {
				t.Errorf("contended %v: run %d deserves a view: %v", contended, run, got)
			}
		}
	}
}

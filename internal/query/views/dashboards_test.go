package views

import (
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/shard"
)

func TestTheFirstPanelsOfADashboardJoinItsBuildOnBusyProcessors(t *testing.T) {
	for _, c := range []struct {
		load             float64
		rows             uint32
		dashboard, joins bool
	}{{1, smallScan, true, true}, {1, smallScan, false, false}, {0.5, smallScan, true, false}, {1, smallScan / 2, true, false}} {
		mt := setOfPanels(0, time.Now())
		mt.cfg.Contended, mt.cfg.CPU.Load = func() bool { return false }, func() float64 { return c.load }
		var in scan.Snapshot
		in.Blocks = []*shard.Block{{Upload: shard.Upload{Rows: c.rows, MaxTime: value.Hour}}}
		q := query{job: &scan.Job{Plan: lastHour}, snapshots: []scan.Snapshot{in}, set: mt.set, early: &view{active: c.dashboard}}
		q.awaitCompany(t.Context())
		if (q.view != nil) != c.joins {
			t.Errorf("%+v: its view is %v", c, q.view)
		}
	}
}

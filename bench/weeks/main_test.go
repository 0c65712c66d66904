package main

import (
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/bench/report"
)

// The tool must keep working against the real system. Nothing here depends on speed.
func TestATinyRunIsCheckedAndRight(t *testing.T) {
	if testing.Short() || runtime.GOOS != "linux" {
		t.Skip("starts a cluster, and reads /proc")
	}
	command := runCommand{
		Times: 0.25, Scale: 0.01, Duration: 8 * time.Second, Period: 3 * time.Second, Dir: t.TempDir(), Copies: 1, UpFlags: []string{"--shards", "4"},
		QuietFor: 200 * time.Millisecond, RestWithin: time.Second, Checked: 40, CheckFor: time.Minute,
	}
	r, err := command.measure(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	w, waits := r.Weeks, r.File().Timeline
	opened := 0
	for _, second := range waits {
		opened += second.Waits[report.NewServedLong.String()].Requests + second.Waits[report.NewUnservedLong.String()].Requests
	}
	if r.Checks.Wrong > 0 || r.Checks.Totals != r.Tenants || w.CheckedWhole == 0 || w.ErasedRows == 0 || opened < 18 || len(r.Skipped) > 0 ||
		!strings.Contains(r.WeeksSummary(), "held    wrong/lost") {
		t.Error(opened, r.Details(), r.WeeksSummary())
	}
}

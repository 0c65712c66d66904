package main

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/bench/driver"
)

// The benchmark itself must keep working against the real system. Nothing here depends on speed.
func TestAShortRunIsCheckedAndRight(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a cluster")
	}
	t.Run("standard", func(t *testing.T) { checkShortRun(t, false) })
	t.Run("a varied whale", func(t *testing.T) { checkShortRun(t, true) })
}

func checkShortRun(t *testing.T, variedWhale bool) {
	t.Parallel()
	command := runCommand{
		Whale: variedWhale, Varied: variedWhale,
		Rate: 50e3, EventScale: 0.05, QueryScale: 1, Duration: 8 * time.Second, HistorySpan: 2 * time.Hour, Dense: time.Minute,
		Dir: t.TempDir(), UpFlags: []string{"--hurry", "--shards", "8"}, Copies: 3, Generators: 1,
		ShortRetention: 90 * time.Minute, LongRetention: 336 * time.Hour, DeleteGap: 5 * time.Second,
		Sample: 10, CheckFor: time.Minute,
	}
	cfg, err := command.config()
	if err != nil {
		t.Fatal(err)
	}
	target, stop, err := command.reach(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	defer stop()
	result, err := driver.Run(t.Context(), target, cfg)
	if err != nil {
		t.Fatal(err)
	}
	c := result.Checks
	if c.Wrong > 0 {
		t.Errorf("%d answers were wrong", c.Wrong)
	}
	if c.Totals != result.Tenants {
		t.Errorf("%d of %d tenants' totals were checked", c.Totals, result.Tenants)
	}
	// The final audit asks for every kind, whichever ones the run's own seconds have brought.
	const plainKinds = 10
	kinds := slices.Sorted(maps.Keys(c.Rows))
	for _, harder := range []string{" by pattern", " among many", " by many"} {
		before := len(kinds)
		kinds = slices.DeleteFunc(kinds, func(kind string) bool { return strings.Contains(kind, harder) })
		if wasChecked := len(kinds) < before; wasChecked != variedWhale {
			t.Errorf("whether a query%s was checked is %v", harder, wasChecked)
		}
	}
	if len(kinds) != plainKinds {
		t.Errorf("the plain kinds of query that were checked are %q, want %d", kinds, plainKinds)
	}
	if t.Failed() {
		t.Log(result.Details(), result.Summary())
	}
}

package main

import (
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
	const kindsOfQuery = 10
	c, summary := result.Checks, result.Summary()
	if c.Wrong > 0 || c.Totals != result.Tenants || len(c.Rows) < kindsOfQuery || (len(c.Rows) > kindsOfQuery) != variedWhale || len(summary) >= 1800 {
		t.Error(result.Details(), summary)
	}
}

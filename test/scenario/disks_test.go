package scenario

import (
	"errors"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

// Without --hurry, so that waiting out a timer in place of the control log would show.
func TestPowerCutWithAWipedLogDisk(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--no-restart", "--shards=4", "--query=1")
	l := newLedger(t, c, client.Settings{Autoscale: fixed})
	l.send(10, time.Now)
	logs := c.Role("log")
	for _, n := range logs {
		n.Kill()
	}
	logs[0].Wipe()
	for _, n := range logs {
		n.Start()
	}
	for _, n := range logs {
		n.AwaitReady()
	}
	l.send(10, time.Now)
	l.check()
}

// The blob nodes that are left call the lost blocks "not found". Nobody may take that for "empty".
func TestMostBlobDisksWiped(t *testing.T) {
	t.Parallel()
	l := start(t, client.Settings{Autoscale: fixed}, "--shards=1", "--query=1")
	blobs, workers := l.Role("blob"), append(l.Role("compactor"), l.Role("query")...)
	for _, n := range append(workers, blobs[0]) {
		n.Kill()
	}
	for range 40 {
		l.send(10, time.Now)
	}
	var restores []func()
	for _, n := range blobs[1:] {
		n.Kill()
	}
	for _, n := range blobs[1:] {
		restores = append(restores, n.CopyDisk())
		n.Wipe()
	}
	for _, group := range [][]*harness.Node{blobs, workers} {
		for _, n := range group {
			n.Start()
		}
		for _, n := range group {
			n.AwaitReady()
		}
	}

	l.await("shardlog_compactions_total", 0, `outcome="error"`)
	impatient, err := client.New(client.Config{URLs: []string{l.URL}, Token: l.token, RetryFor: 2 * time.Second})
	l.ok(err)
	for _, partial := range []bool{false, true} {
		a, err := impatient.Query(t.Context(), client.Query{SQL: "SELECT sum(weight) FROM events", AllowPartial: partial})
		if refusal, ok := errors.AsType[*client.Error](err); !ok || len(refusal.MissingShards) != 1 {
			t.Errorf("a query of lost blocks got %+v, %v", a, err)
		}
	}
	if n := l.Metric("shardlog_compaction_rows_total"); n > 0 {
		t.Errorf("%.0f rows were compacted without their blocks", n)
	}

	for i, n := range blobs[1:] {
		n.Kill()
		restores[i]()
		n.Start()
		n.AwaitReady()
	}
	l.check()
}

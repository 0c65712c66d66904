package logserver

import (
	"testing"
	"time"
)

func TestReadinessOutlastsAnElectionAndNoMore(t *testing.T) {
	var r readiness
	start := time.Now()
	for _, step := range []struct {
		what   string
		after  time.Duration
		status Status
		ready  bool
	}{
		{"before the first elections have ended", 0, Status{Leaderless: 2}, false},
		{"with every sequencer known", time.Second, Status{}, true},
		{"during a transfer", 2 * time.Second, Status{Leaderless: 2}, true},
		{"with a replica that must catch up", 2 * time.Second, Status{Why: "it is recovering"}, false},
		{"when an election does not end", 5 * time.Second, Status{Leaderless: 1}, false},
		{"once it has", 6 * time.Second, Status{}, true},
	} {
		err := r.judge(step.status, start.Add(step.after))
		if (err == nil) != step.ready {
			t.Errorf("%s: got %v, want ready = %t", step.what, err, step.ready)
		}
	}
}

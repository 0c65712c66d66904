package node

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/operator"
)

func TestAFullHostIsRelievedOnlyWhileOthersHaveRoom(t *testing.T) {
	at := func(load float64, count int) []operator.Condition {
		return slices.Repeat([]operator.Condition{{Ready: true, Machine: &operator.Machine{Boot: "other", Load: load}}}, count)
	}
	roomy, busy, unknown := append(at(0.55, 3), at(0.95, 2)...), append(at(0.7, 3), at(0.9, 2)...), make([]operator.Condition, 5)
	var r relief
	now := time.Now()
	for _, step := range []struct {
		what    string
		seconds int
		load    float64
		peers   []operator.Condition
		want    bool
		asks    int
	}{
		{"a busy minute", 60, 0.8, roomy, false, 0},
		{"a full minute in a busy cluster", 60, 1, busy, false, 12},
		{"one among silent peers", 60, 1, unknown, false, 12},
		{"one among peers under its own kernel", 60, 1, []operator.Condition{{Ready: true, Machine: &operator.Machine{Boot: "own"}}}, false, 12},
		{"one without peers", 60, 1, nil, false, 12},
		{"a lull", 10, 0.5, roomy, false, 0},
		{"a full reading", 1, 0.9, roomy, true, 1},
		{"the room that the relief has made", 29, 0.5, roomy, true, 0},
		{"its least time", 1, 0.5, roomy, false, 0},
		{"another", 1, 0.9, roomy, true, 1},
		{"a minute with little room", 60, 0.8, roomy, true, 7},
		{"the others' room has gone", 5, 1, busy, false, 1},
	} {
		asks := 0
		for range step.seconds {
			now = now.Add(time.Second)
			r.judge(now, operator.Machine{Boot: "own", Load: step.load}, func() []operator.Condition { asks++; return step.peers })
		}
		if r.relieved != step.want || asks != step.asks {
			t.Fatalf("after %s relieved is %v, with %d questions to peers", step.what, r.relieved, asks)
		}
	}
}

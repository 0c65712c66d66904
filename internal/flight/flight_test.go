package flight

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestAStallIsLoggedWithItsCause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var logged strings.Builder
		r := New(slog.New(slog.NewTextHandler(&logged, nil)))
		readings := 0
		var total Counters
		r.read = func() Counters {
			readings++
			current := total
			if readings == 3 {
				time.Sleep(3 * time.Second) // the next tick comes late
				total.Stolen += 2.5
			}
			return current
		}
		go r.Run(t.Context())
		time.Sleep(10 * time.Second)
		if r.Stalls() != 1 || !strings.Contains(logged.String(), "hypervisor") {
			t.Fatalf("%d stalls, and logged %q", r.Stalls(), logged.String())
		}
		time.Sleep(time.Hour)
		if len(r.Samples()) != keptSamples {
			t.Fatalf("kept %d samples", len(r.Samples()))
		}
	})
}

func TestKernelCountersAreRead(t *testing.T) {
	stolen := stolenSeconds("cpu  1 2 3 4 5 6 7 250 0 0")
	pressure := pressureSeconds("some avg10=0.00 avg60=0.10 avg300=0.00 total=1500000")
	if stolen != 2.5 || pressure != 1.5 || stolenSeconds("") != 0 || pressureSeconds("") != 0 {
		t.Fatalf("stolen %v, pressure %v", stolen, pressure)
	}
}

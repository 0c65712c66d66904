package blobserver

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestRepairYieldsOnABusyMachineButGoesOn(t *testing.T) {
	for load, want := range map[float64]time.Duration{0: 10 * time.Second, 0.7: 10 * time.Second, 1: 80 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			const size = 1 << 20
			r, began := newYieldingRate(10*size, func() float64 { return load }), time.Now()
			for range 100 {
				if err := r.wait(t.Context(), size); err != nil {
					t.Fatal(err)
				}
			}
			if took := time.Since(began).Round(time.Second); took != want {
				t.Errorf("at a load of %v it took %v", load, took)
			}
		})
	}
}

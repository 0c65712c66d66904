package quota

import (
	"fmt"
	"testing"
	"time"
)

func TestOldUseGivesNoShare(t *testing.T) {
	f := newFleet(2, Limits{EventsPerSecond: 10_000})
	f.offer(EventsPerSecond, 2*time.Minute, 99, 0)
	f.offer(EventsPerSecond, 40*time.Second)
	f.offer(EventsPerSecond, 5*time.Second, 0, 99)
	f.cutOff[0] = true
	granted, total := f.offer(EventsPerSecond, time.Minute, 200, 200)
	if granted[0] > total/6 || total > 660_000 {
		t.Errorf("granted %v", granted)
	}
}

func TestIdleBucketsAreForgotten(t *testing.T) {
	f := newFleet(1, Limits{EventsPerSecond: 10_000})
	f.offer(EventsPerSecond, time.Second, 50)
	f.offer(EventsPerSecond, idleAfter+sweepEvery+time.Second)
	if left := len(f.nodes[0].buckets); left > 0 {
		t.Errorf("%d are left", left)
	}
}

func BenchmarkDrainWithTenBusyTenants(b *testing.B) {
	for _, tenants := range []Tenant{10, 3000} {
		b.Run(fmt.Sprint(tenants), func(b *testing.B) {
			f := newFleet(1, Limits{})
			for busy := tenants; b.Loop(); busy = 10 {
				for tenant := range busy {
					if err := f.nodes[0].Take(tenant, EventsPerSecond, 0, f.now); err != nil {
						b.Fatal(err)
					}
				}
				f.nodes[0].Drain(f.now)
			}
		})
	}
}

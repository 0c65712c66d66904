package ingest

import (
	"cmp"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/test/isolate"
)

// surgeModel is a node whose cluster's rules run late whenever it saves more than capacity events in a second.
type surgeModel struct {
	*surges
	now      time.Time
	capacity int
	delay    time.Duration
}

// run has each tenant offer so many events a second, and returns what each had saved in a second, on average.
func (m *surgeModel) run(seconds int, offered ...int) (saved []int) {
	const batches = 100
	saved = make([]int, len(offered))
	for range seconds {
		total := 0
		for range batches {
			m.now = m.now.Add(time.Second / batches)
			for tenant, rate := range offered {
				if m.admits(shard.TenantID(tenant), m.now) {
					m.noteSaved(shard.TenantID(tenant), rate/batches, m.now)
					saved[tenant], total = saved[tenant]+rate/batches, total+rate/batches
				}
			}
		}
		if surging, _ := m.measure(m.now); surging {
			m.adjust(m.delay * time.Duration(max(cmp.Compare(total, m.capacity), 0)))
		}
	}
	for i := range saved {
		saved[i] /= seconds
	}
	return saved
}

func newSurgeModel(capacity int, usual ...int) *surgeModel {
	m := &surgeModel{now: time.Unix(1e9, 0), capacity: capacity, delay: time.Second}
	m.surges = newSurges(m.now)
	m.run(600, usual...)
	return m
}

func TestLateRulesSlowOnlyTheTenantFurthestAboveItsUsualRate(t *testing.T) {
	m := newSurgeModel(500_000, 100_000, 20_000, 10_000)
	if saved := m.run(60, 100_000, 60_000, 500_000); saved[0] != 100_000 || saved[1] != 60_000 || saved[2] < 300_000 || saved[2] > 380_000 {
		t.Errorf("in the surge, %v events a second were saved", saved)
	}
	m.run(10, 100_000, 20_000, 10_000)
	if surging, _ := m.measure(m.now); surging {
		t.Error("10 s after the surge, a tenant is still being slowed")
	}
}

func TestASurgeOfAllTenantsKeepsTheClusterFull(t *testing.T) {
	saved := newSurgeModel(400_000, 100_000, 20_000).run(60, 500_000, 100_000)
	if total := saved[0] + saved[1]; total < 360_000 || total > 440_000 || saved[1] < total/8 {
		t.Errorf("%v events a second were saved", saved)
	}
}

func TestNobodyIsSlowedUnlessRulesAreLateInASurge(t *testing.T) {
	if saved := newSurgeModel(1e9, 10_000).run(60, 500_000); saved[0] != 500_000 {
		t.Errorf("with rules on time, %v events a second were saved", saved)
	}
	if saved := newSurgeModel(0, 100_000, 100).run(60, 200_000, 5000); saved[0] != 200_000 || saved[1] != 5000 {
		t.Errorf("with rules late for another reason, %v events a second were saved", saved)
	}
}

func TestALittleDelaySlowsASurgeOnlyForTheSakeOfOthers(t *testing.T) {
	for other, slowed := range map[int]bool{10_000: true, 100_000: false} {
		m := newSurgeModel(50_000, 10_000, 10_000)
		m.delay = 2 * lateBy
		if saved := m.run(30, 100_000, other); saved[0] < 100_000 != slowed {
			t.Errorf("beside a tenant that goes to %d events a second, %v were saved", other, saved)
		}
	}
}

func TestStandingInForAnotherNodeIsNoSurge(t *testing.T) {
	m := newSurgeModel(0)
	for range 60 {
		m.hear("peer", rateReport{m.now, map[shard.TenantID]float64{0: 100_000}})
		m.run(usualTicks, 0, 10_000)
	}
	if saved := m.run(60, 100_000, 10_000); saved[0] != 100_000 {
		t.Errorf("with its peer gone, the node saved %v events a second", saved)
	}
	if saved := m.run(60, 1_000_000, 10_000); saved[0] > 300_000 {
		t.Errorf("in a true surge it saved %v", saved)
	}
}

func TestComingBackFromAPauseIsNoSurge(t *testing.T) {
	m := newSurgeModel(0, 100_000, 10_000)
	m.run(900, 0, 10_000)
	if saved := m.run(60, 100_000, 10_000); saved[0] != 100_000 {
		t.Errorf("at its earlier rate, %v events a second were saved", saved)
	}
	m.run(300, 0, 10_000)
	if saved := m.run(60, 1_000_000, 10_000); saved[0] > 300_000 {
		t.Errorf("at ten times that rate, %v were", saved)
	}
}

func TestASurgeIsNotCutFarBelowWhatFitsWhenRulesRecoverSlowly(t *testing.T) {
	const fits = 400_000
	m := newSurgeModel(1e9, 10_000)
	m.run(5, 500_000)
	m.capacity = 0 // Rules stay late for some seconds, whatever is saved.
	m.run(20, 500_000)
	m.capacity = fits
	saved := m.run(5, 500_000)[0]
	isolate.ExpectFailure(t, "KN13", isolate.Limits{}, func(t *testing.T) {
		if saved < fits/2 {
			t.Errorf("%d events a second were saved, where %d fit", saved, fits)
		}
	})
}

func TestNoBatchIsRefusedOnceRulesAreOnTime(t *testing.T) {
	m := newSurgeModel(0, 10_000)
	m.run(1, 500_000)
	m.capacity = 1e9
	m.run(2, 500_000)
	saved := m.run(1, 500_000)[0]
	isolate.ExpectFailure(t, "KN70", isolate.Limits{}, func(t *testing.T) {
		if saved < 500_000 {
			t.Errorf("3 s after one late moment, %d events a second were saved", saved)
		}
	})
}

func TestATenantThatHasJustBegunIsNoSurge(t *testing.T) {
	m := &surgeModel{now: time.Unix(1e9, 0), delay: time.Second}
	m.surges = newSurges(m.now)
	m.run(usualTicks-1, 0)
	m.run(1, 10_000)
	// The peers' first reports come late, and are of a part of their time.
	m.run(usualTicks, 10_000)
	for range 6 {
		m.hear("peers", rateReport{m.now, map[shard.TenantID]float64{0: 100_000}})
		if saved := m.run(usualTicks, 10_000); saved[0] != 10_000 {
			t.Fatalf("%v events a second were saved", saved)
		}
	}
}

func TestCatchingUpAfterAnOutageIsNoSurge(t *testing.T) {
	m := newSurgeModel(0, 100_000)
	m.run(20, 10_000)
	if saved := m.run(6, 350_000); saved[0] != 350_000 {
		t.Errorf("of its backlog, %v events a second were saved", saved)
	}
	if saved := m.run(60, 350_000); saved[0] > 250_000 {
		t.Errorf("beyond that, %v were", saved)
	}
}

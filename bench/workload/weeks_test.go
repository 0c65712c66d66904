package workload

import "testing"

func TestAboutNineInTenLargePanelsAreSummarizable(t *testing.T) {
	tenant := Tenants(7, GroupRate)[0]
	rng, served, all := tenant.Rand("test"), 0.0, 0.0
	for range 300 {
		long := 0
		for _, p := range tenant.LongDashboard(rng).Panels {
			all++
			if p.query.Over(2 * ApproxPast).Summarizable() {
				served++
			}
			if p.Range == 0 {
				long++
			}
		}
		if long != LongPanels {
			t.Fatalf("a dashboard has %d long panels", long)
		}
	}
	if share := served / all; share < 0.85 || share > 0.96 {
		t.Errorf("the share is %.2f", share)
	}
	for _, want := range []bool{true, false} {
		for _, q := range FixedLongPanels(want) {
			if q.Summarizable() != want {
				t.Errorf("%s: want %v", q.SQL(), want)
			}
		}
	}
}

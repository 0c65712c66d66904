package workload

import (
	"testing"
	"time"
)

func TestReadersAreAsTheStandardLoadSays(t *testing.T) {
	var alerts, early, panels, long, firstTime float64
	for _, tenant := range Tenants(3, GroupRate) {
		for _, a := range tenant.Alerts() {
			alerts++
			if a.Offset < 5*time.Second {
				early++
			}
		}
		for _, d := range tenant.Dashboards() {
			if n := len(d.Panels); n < 10 || n > 20 {
				t.Errorf("a dashboard has %d panels", n)
			}
			for _, p := range d.Panels {
				panels += 1 / d.Period.Seconds()
				if p.Range == 0 {
					long += 1 / d.Period.Seconds()
				}
			}
		}
		firstTime += tenant.FirstTimeRate
	}
	near(t, "alerts a second", alerts/60, 125, 0)
	near(t, "share of alerts in the first 5 s", early/alerts, 1.0/3, 0.01)
	near(t, "panels a second", panels, 50, 1e-6)
	near(t, "share of panels over all history", long/panels, 0.2, 0.03)
	near(t, "first-time queries a second", firstTime, 1.25, 1e-6)
}

package balance

import (
	"context"
	"log/slog"
	"math"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/control"
)

const (
	// busyPeriods make a minute, in which most alerts come round once.
	busyPeriods = 4
	// A reading is recorded once it is off by driftPercent, and again after refresh.
	driftPercent = 4
	refresh      = control.BusyLasts * 2 / 3
	// While no host is as busy as quietPercent, nothing is recorded.
	quietPercent = 30
)

// Gauge records in the control log how busy a query node's host is.
type Gauge struct {
	View  *control.View
	Admin *control.Admin
	Self  cluster.Member
	// Read returns the share of the processors that was used since its last call, or
	// 0 where that can't be told.
	Read func() float64
}

// Run works until ctx ends.
func (g Gauge) Run(ctx context.Context, logger *slog.Logger) error {
	var window [busyPeriods]float64
	var recorded time.Time
	g.Read()
	for n := 1; beat.Sleep(ctx, period); n++ {
		window[n%busyPeriods] = g.Read()
		var percent float64
		for _, share := range window {
			percent += 100 * share / busyPeriods
		}
		if n < busyPeriods || !g.due(percent, time.Since(recorded)) {
			continue
		}
		if err := g.Admin.SetBusy(ctx, g.Self.Host, uint8(math.Round(percent))); err == nil {
			recorded = time.Now()
		} else if ctx.Err() == nil {
			logger.Warn("cannot record how busy this host is", "error", err)
		}
	}
	return nil
}

func (g Gauge) due(percent float64, age time.Duration) bool {
	busy, busiest := g.View.Busy(), percent
	for _, b := range busy {
		busiest = max(busiest, float64(b.Percent))
	}
	if busiest < quietPercent || age < refresh && math.Abs(percent-float64(busy[g.Self.Host].Percent)) < driftPercent {
		return false
	}
	table, _ := g.View.Placement().Table(cluster.Query)
	speaker := table.First(g.Self.Host)
	return speaker != nil && speaker.Name == g.Self.Name
}

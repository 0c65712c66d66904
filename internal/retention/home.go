package retention

import (
	"context"
	"math"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/worker"
	"github.com/lanternwatch/shardlog/internal/writer"
)

const (
	rateWindow = 3 * time.Second
	// headroom is how much more than the present load a new width can take.
	headroom = 1.5
	// A load that leaps past surge times the limit is likely still rising, and
	// is partly hidden by refusals. Growing far at once moves the keys only once.
	surge, surgeHeadroom = 8, 16
	// That guess is made only for a dataset of surgeShards or more. A narrower one has few keys to
	// move, and its leap is mostly a backfill. Every shard that it was given would have to be read by
	// every query until the last of its blocks expired, and each of those blocks would span a long time.
	surgeShards = 16
	// slack is how far below the limit load must stay for a dataset to shrink.
	slack = 8
)

// home is what a worker remembers of a dataset whose home shard it follows.
type home struct {
	version  uint64
	seen     logtypes.Time // when it first saw that version of the settings
	narrowed logtypes.Time
	scaler   scaler
}

func (n *Node) lookAtHome(ctx context.Context, v worker.View, d worker.Dataset, now logtypes.Time, turn int, due func(logtypes.Time) bool) {
	s, h := v.Shard, n.homes[d.ID]
	if h == nil || h.version != d.Settings.Version {
		h = &home{version: d.Settings.Version, seen: now, narrowed: now}
		n.homes[d.ID] = h
	}
	if d.Converging() || d.Settings.Dropping || d.Settings.BarsBatches {
		if due(h.seen.Add(max(writer.HelpAfter(d.Span), d.Settings.FenceLease))) {
			n.start(ctx, chore{"settle", s, d.ID}, func(ctx context.Context) error { return n.client.LiftFence(ctx, d.ID, d.Settings.Version) })
		}
		return
	}
	if d.Span > n.cfg.Layout.Span(d.Route.To) && due(h.narrowed.Add(n.timing.quietRound)) {
		h.narrowed = now
		n.start(ctx, chore{"narrow", s, d.ID}, func(ctx context.Context) error { return n.client.Narrow(ctx, d.ID, d.Metadata) })
	}
	if !d.Settings.Autoscale || turn > 0 {
		return
	}
	if d.Route.To > d.Settings.Requested {
		n.worker.LookAgain(s, rateWindow) // silence is a load too
	}
	limits := scaleLimits{n.cfg.Layout, n.cfg.PartitionRate, n.timing.shrink}
	if width := h.scaler.observe(limits, &d.Dataset, v.Time, max(v.Time, n.client.StampTime())); width != d.Route.To {
		direction := "grow"
		if width < d.Route.To {
			direction = "shrink"
		}
		n.start(ctx, chore{"resize", s, d.ID}, func(ctx context.Context) error {
			n.resizes.WithLabelValues(direction).Inc()
			n.logger.Info("autoscaling", "dataset", d.ID, "from", d.Route.To, "to", width)
			return n.client.Resize(ctx, d.ID, d.Settings, width)
		})
	}
}

const lookForADrop = "look for a drop"

// lookAtLeftover is for a shard that a dataset has shrunk away from. Its field names count against the tenant, and once
// it has left the read set no drop reaches it. So it keeps asking the home, and no drop has to wait for such a shard.
func (n *Node) lookAtLeftover(ctx context.Context, s logtypes.Shard, d worker.Dataset, now logtypes.Time) {
	if len(d.Fields) == 0 || len(d.Blocks) > 0 || n.cfg.Layout.Offset(d.ID, s) < n.cfg.Layout.Span(d.Route.To) {
		return
	}
	c := chore{lookForADrop, s, d.ID}
	if next := n.resting[c]; next > now {
		n.worker.LookAgain(s, time.Duration(next-now))
		return
	}
	if n.start(ctx, c, func(ctx context.Context) error { return n.client.TellOfDrop(ctx, d.ID, s, d.Metadata) }) {
		n.resting[c] = now.Add(2 * n.timing.round)
	}
}

type scaleLimits struct {
	layout shard.Layout
	rate   float64
	shrink time.Duration
}

// samplesPerEvent samples are as much load as one event. Each further partition also gets a part of every
// series, which then takes longer to grow into one that is stored in few bytes.
const samplesPerEvent = 20

// scaler picks a width from the home shard's load. Keys spread evenly, so that
// one shard is a fair sample of them all.
type scaler struct {
	rows uint64
	at   logtypes.Time
	// Since lowSince the load has been low, and at most peak.
	lowSince logtypes.Time
	peak     float64
	over     bool // whether the last window was above the limit
}

// observe takes a reading, which was true at replayed. Measuring from there and
// not from now keeps a replay that is catching up from looking like a surge.
func (s *scaler) observe(l scaleLimits, d *shard.Dataset, replayed, now logtypes.Time) shard.Width {
	width, elapsed := d.Route.To, time.Duration(now-s.at)
	if s.at == 0 {
		*s = scaler{rows: d.RowsIngested, at: replayed, lowSince: now}
		return width
	}
	if elapsed < rateWindow {
		return width
	}
	rate := float64(d.RowsIngested-s.rows) / elapsed.Seconds()
	if d.HasSamples() {
		rate /= samplesPerEvent
	}
	s.rows, s.at, s.peak = d.RowsIngested, replayed, max(s.peak, rate)
	span := float64(l.layout.Span(width))
	wasOver := s.over
	s.over = rate > l.rate
	switch {
	case s.over && !wasOver:
		// The rise came somewhere in this window. The next one shows its size.
		s.lowSince = now
	case rate > surge*l.rate && span >= surgeShards:
		return max(width, l.widthFor(rate*span*surgeHeadroom))
	case rate > l.rate:
		return max(width, l.widthFor(rate*span*headroom))
	case rate > l.rate/slack:
		s.lowSince, s.peak = now, 0
	case now > s.lowSince.Add(l.shrink):
		peak := s.peak
		s.lowSince, s.peak = now, 0
		return min(width, max(d.Settings.Requested, l.widthFor(peak*span*2*headroom)))
	}
	return width
}

// widthFor stops at the first width that fills every shard: more would not help.
func (l scaleLimits) widthFor(rate float64) shard.Width {
	width, wanted := shard.Width(1), math.Min(rate/l.rate, float64(l.layout.Shards))
	for width < shard.MaxWidth && float64(width) < wanted {
		width *= 2
	}
	return width
}

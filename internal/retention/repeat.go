package retention

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/replay"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/worker"
)

// After retention is lengthened, its limit lies below the last expiry's Before,
// which may not fall. An event that arrives below the limit can then go only with
// a repeat of that expiry, and a repeat would also take any that have arrived
// between the two. So it is written only when there are none of those.

const (
	// repeatTries allows for blocks that come or are compacted during the search.
	repeatTries = 3
	// clockSlack is how far this node's idea of the log's time may run ahead.
	clockSlack = time.Second
)

// nextRepeat returns when an event that came after the last expiry passes
// retention, if that is sooner than the limit catches up with that expiry.
func nextRepeat(d *shard.Dataset) logtypes.Time {
	retention, oldest := d.Settings.RetentionInForce(), never
	if retention == 0 || d.Expiry.Position == 0 {
		return never
	}
	for _, b := range d.Blocks {
		if d.Straggles(b) {
			oldest = min(oldest, b.MinTime)
		}
	}
	if oldest > never.Add(-retention).Add(-2*clockSlack) {
		return never
	}
	return oldest.Add(retention).Add(2 * clockSlack)
}

func (n *Node) lookForStragglers(ctx context.Context, s logtypes.Shard, d worker.Dataset, now logtypes.Time, unwitnessed time.Duration, due func(logtypes.Time) bool) {
	c := chore{"repeat an expiry", s, d.ID}
	lengthened := now.Add(-unwitnessed).Add(-d.Settings.Retention) <= d.Expiry.Before
	if lengthened && due(max(nextRepeat(&d.Dataset), n.resting[c].Add(-unwitnessed))) {
		n.resting[c] = now.Add(n.timing.expiryPeriod(d.Settings.Retention))
		n.start(ctx, c, func(ctx context.Context) error { return n.repeatExpiry(ctx, s, d.ID) })
	}
}

func (n *Node) repeatExpiry(ctx context.Context, s logtypes.Shard, id shard.DatasetID) error {
	for range repeatTries {
		var d shard.Dataset
		if !n.worker.Reader.Peek(s, func(c *shard.Catalog) { d = c.Dataset(id) }) {
			return nil
		}
		witnessed := n.cfg.Clock.Witnessed()
		now := min(n.client.StampTime(), cmp.Or(witnessed, never))
		kept := shard.Interval{From: now.Add(-d.Settings.Retention).Add(-clockSlack), To: d.Expiry.Before}
		suspects := d.Stragglers(kept)
		if slices.ContainsFunc(suspects, func(b *shard.Block) bool { return kept.Has(b.MinTime) || kept.Has(b.MaxTime) }) {
			return nil
		}
		record := shard.Reexpire{Dataset: id, Kept: kept, Witnessed: witnessed, KeepFields: true, UnlessUnreconciled: true}
		for _, b := range suspects {
			if holds, err := n.holdsAny(ctx, s, b, kept); holds || err != nil {
				return err
			}
			record.Clear = append(record.Clear, b.ID)
		}
		applied, err := n.append(ctx, s, &record)
		if applied {
			n.expiries.Inc()
		}
		if applied || err != nil {
			return err
		}
	}
	return nil
}

// holdsAny reads a block's times, and nothing else of it.
func (n *Node) holdsAny(ctx context.Context, s logtypes.Shard, b *shard.Block, within shard.Interval) (bool, error) {
	stored, err := replay.OpenBlock(ctx, n.cfg.Blobs, s, b)
	if err != nil {
		return false, err
	}
	times, err := stored.Column(block.TimeColumn)
	if err != nil {
		return false, err
	}
	for i := range times.Count {
		if within.Has(logtypes.Time(times.Int(i))) {
			return true, nil
		}
	}
	return false, nil
}

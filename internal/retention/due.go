package retention

import (
	"math"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/worker"
)

const (
	never = logtypes.Time(math.MaxInt64)
	// A shard is busy once the records since its checkpoint number busyRecords, and are busyFactor times as large as the next
	// will be. So checkpoints add only a part to what the log writes. A record takes about bytesPerRecord.
	busyRecords, busyFactor, bytesPerRecord = 64, 4, 256
	// blocksPerRound stretches the rounds of a shard whose checkpoints are large.
	blocksPerRound = 5000
	maxStretch     = 30
	// roundsPerErasure is the least number of rounds in a dataset's erase_within. A delete needs about seven.
	roundsPerErasure = 60
	// keySlack covers UUIDv7 keys from the future, which are kept for longer.
	keySlack = 6 * time.Minute
	// bulkBytes is how much a quiet shard must have removed for its rounds to come as a busy one's do.
	bulkBytes = 1 << 20
)

// nextExpiry returns when a retention delete would next be of use.
func (t timing) nextExpiry(d *shard.Dataset) logtypes.Time {
	retention := d.Settings.RetentionInForce()
	if retention == 0 || len(d.Blocks) == 0 || d.Settings.Dropping {
		return never
	}
	if d.Expiry.Position == 0 {
		// At once, so that answers show retention to be in force, unless it reaches
		// back before 1970: the shard would void that.
		return max(d.Blocks[0].Added, logtypes.Time(retention))
	}
	oldest := never
	for _, b := range d.Blocks {
		oldest = min(oldest, b.MinTime)
	}
	before := max(oldest+1, d.Expiry.Before.Add(t.expiryPeriod(retention)))
	if before > never.Add(-retention) {
		return never
	}
	return before.Add(retention)
}

func (t timing) expiryPeriod(retention time.Duration) time.Duration {
	if t.expireShare == 0 {
		return t.expire
	}
	return max(t.expire, retention/t.expireShare)
}

// recordsSince counts the records above the nth newest checkpoint.
func recordsSince(u *shard.Upkeep, nth int) uint64 {
	if len(u.Checkpoints) < nth {
		return u.Records
	}
	return u.Records - u.Checkpoints[len(u.Checkpoints)-nth].Records
}

// needsCheckpoint also counts upkeep's own records, such as the pins of readers
// that come and go. The limit is above what two rounds themselves leave behind,
// or the shard would never come to rest.
func needsCheckpoint(u *shard.Upkeep) bool {
	unstored := slices.ContainsFunc(u.Checkpoints[max(0, len(u.Checkpoints)-2):], func(c shard.Checkpoint) bool { return c.Blob.IsUnstored() })
	return unstored || u.Covered() < u.Changed || recordsSince(u, 2) > uint64(16+3*len(u.Pins)) || hasGivenUpFiles(u)
}

// hasGivenUpFiles reports whether the newest checkpoint has left receipt files as garbage, which only another can free.
func hasGivenUpFiles(u *shard.Upkeep) bool {
	n := len(u.Checkpoints)
	return n > 0 && slices.ContainsFunc(u.Garbage, func(g shard.Garbage) bool { return g.Removed == u.Checkpoints[n-1].At })
}

// removals follows how many bytes of blocks a shard has removed, which its catalog does not record.
// A single record can remove all of them, so the number of records says nothing about that.
type removals struct {
	// changed, newest and live are from the last look: the position, the newest block, and the bytes of all.
	changed logtypes.Position
	newest  shard.BlockID
	live    int64
	// bytes have been removed since bulk, the last position by which they had added up to bulkBytes.
	bytes int64
	bulk  logtypes.Position
}

// note returns the position that the floor must reach for the bulk of the shard's garbage to be collected.
func (r *removals) note(v worker.View) logtypes.Position {
	if v.Changed == r.changed {
		return r.bulk
	}
	var live, survivors int64
	newest := r.newest
	for _, d := range v.Datasets {
		for _, b := range d.Blocks {
			live, newest = live+int64(b.Bytes), max(newest, b.ID)
			if b.ID <= r.newest {
				survivors += int64(b.Bytes)
			}
		}
	}
	r.bytes += max(0, r.live-survivors)
	// Garbage from before the first look may be of any size.
	if r.bytes >= bulkBytes || r.changed == 0 && len(v.Garbage) > 0 {
		r.bytes, r.bulk = 0, v.Changed
	}
	r.changed, r.newest, r.live = v.Changed, newest, live
	return r.bulk
}

func isQuiet(v worker.View, wantedFloor logtypes.Position) bool {
	records := int64(recordsSince(&v.Upkeep, 1))
	return v.Floor >= wantedFloor && (records < busyRecords || records*bytesPerRecord < busyFactor*imageBytes(v))
}

// lastRound gives a shard that has had none a time near its first record, so that its first round is not overdue.
func lastRound(v worker.View) logtypes.Time {
	switch {
	case v.Released != 0:
		return v.Released
	case len(v.Pins) > 0:
		return v.Pins[0].Time
	}
	return v.ChangedAt
}

// roundDeadline returns the latest time for a round by which every dataset's erase_within is kept.
func roundDeadline(v worker.View) logtypes.Time {
	deadline := never
	for _, d := range v.Datasets {
		deadline = min(deadline, lastRound(v).Add(d.Settings.ErasureBound()/roundsPerErasure))
	}
	return deadline
}

// nextRound returns when a shard next needs upkeep. One in which nothing has
// changed for two checkpoints needs none. Even a quiet shard hurries until its floor has
// reached wanted, since what it has removed is collected only after three rounds.
func (t timing) nextRound(v worker.View, wanted logtypes.Position) logtypes.Time {
	if needsCheckpoint(&v.Upkeep) || v.Floor < v.Covered() {
		period, blocks := t.round, 0
		if isQuiet(v, wanted) {
			period = t.quietRound
		}
		for _, d := range v.Datasets {
			blocks += len(d.Blocks)
			if len(d.Retired) > 0 {
				period = t.round // they count against their tenant's limit meanwhile
			}
		}
		return min(roundDeadline(v), lastRound(v).Add(period*time.Duration(min(1+blocks/blocksPerRound, maxStretch))))
	}
	for _, d := range v.Datasets {
		if d.Announcement != nil { // Its delete may never come, and a Release then drops it.
			return max(d.Announcement.Time.Add(shard.AnnouncementLasts), v.Released).Add(t.round)
		}
	}
	// Two last rounds let the log's replicas forget blob names, and then keys.
	for _, wait := range []time.Duration{2 * t.grace, v.KeyWindow + keySlack} {
		if at := v.ChangedAt.Add(wait); v.Released < at {
			return at.Add(t.round)
		}
	}
	return never
}

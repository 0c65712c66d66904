package retention

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/worker"
	"github.com/lanternwatch/shardlog/internal/writer"
)

const (
	// maxStripped bounds the tombstones that one record strips.
	maxStripped = 256
	// strippedRowBytes is about the memory that a row takes meanwhile. Building a block of marks takes buildBytes more.
	strippedRowBytes, buildBytes = 64, 128 * writer.TombstoneMarks
	// Tombstones of under smallMarks are joined once leastJoined are of the same one of the partsOfWindow.
	smallMarks, leastJoined, partsOfWindow = 1 << 10, 6, 60
)

// wholeTombstones counts those of a shard, and returns when the first was deleted.
func wholeTombstones(v worker.View) (count int, since logtypes.Time) {
	since = never
	for _, d := range v.Datasets {
		for _, t := range d.Tombstones() {
			if t.IsWhole() {
				count, since = count+1, min(since, t.Deleted)
			}
		}
	}
	return count, since
}

// stripTombstones leaves only the marks of blocks that were removed unread. Until then they take room, and hold up their
// deletes' erasure. A group that fails does not shield the others, and what a chore has no time for is left to the next.
func (n *Node) stripTombstones(ctx context.Context, v worker.View) (failure error) {
	began := time.Now()
	for _, d := range v.Datasets {
		whole := slices.DeleteFunc(slices.Clone(d.Tombstones()), func(t *shard.Tombstone) bool { return !t.IsWhole() })
		for len(whole) > 0 && ctx.Err() == nil && (failure != nil || time.Since(began) < choreLimit/2) {
			count, rows := firstGroup(whole)
			failure = errors.Join(failure, n.strip(ctx, v, d.ID, whole[:count], rows))
			whole = whole[count:]
		}
	}
	return failure
}

// firstGroup counts the tombstones that are stripped together with the first, and their rows. They end together, so they are of one record.
func firstGroup(whole []*shard.Tombstone) (count int, rows int64) {
	for ; count < min(len(whole), maxStripped) && rows < writer.TombstoneMarks && whole[count].WholeSince == whole[0].WholeSince; count++ {
		rows += int64(whole[count].Rows)
	}
	return count, rows
}

func (n *Node) strip(ctx context.Context, v worker.View, id shard.DatasetID, group []*shard.Tombstone, rows int64) error {
	weight := min(rows*strippedRowBytes+buildBytes, n.imageBytes)
	if err := n.images.Acquire(ctx, weight); err != nil {
		return err
	}
	defer n.images.Release(weight)
	last, err := n.client.StripTombstones(ctx, id, v.Shard, group, v.KeyWindow)
	if err == nil && group[0].IsWhole() {
		n.stripped.Add(float64(len(group)))
	}
	return errors.Join(err, n.worker.Reader.Await(ctx, v.Shard, last))
}

// joinTombstones has a dataset's small tombstones made into one. Each merge that drops a deleted row leaves one, so a tenant
// that deletes all the time would otherwise keep a blob for each merge of a key window.
func (n *Node) joinTombstones(ctx context.Context, v worker.View, d worker.Dataset) {
	if group := joinable(d.Tombstones(), v.KeyWindow); group != nil && n.client.ClusterVersion() >= version.V5 {
		n.start(ctx, chore{"strip", v.Shard, d.ID}, func(ctx context.Context) error {
			return n.strip(log.Unhurried(ctx), v, d.ID, group, int64(len(group))*smallMarks)
		})
	}
}

// joinable returns some tombstones that are worth joining, or nil. They then end with the last, so they are of one part of a key window.
func joinable(all []*shard.Tombstone, window time.Duration) []*shard.Tombstone {
	if len(all) < leastJoined {
		return nil
	}
	byPart, width := map[logtypes.Time][]*shard.Tombstone{}, logtypes.Time(max(window/partsOfWindow, 1))
	var group []*shard.Tombstone
	for _, t := range all {
		if part := t.Deleted / width; !t.IsWhole() && !t.IsSamples() && !t.Blob.IsUnstored() && t.Rows < smallMarks {
			byPart[part] = append(byPart[part], t)
			if len(byPart[part]) > len(group) {
				group = byPart[part]
			}
		}
	}
	if len(group) < leastJoined {
		return nil
	}
	return group[:min(len(group), writer.TombstoneMarks/smallMarks)]
}

// lookAtTombstones has a dataset's tombstones and removals ended, once the first has had a key window by the stamps,
// or once a removal's condition must be erased.
func (n *Node) lookAtTombstones(ctx context.Context, v worker.View, d worker.Dataset, now logtypes.Time, due func(logtypes.Time) bool) {
	first, erasure := never, never
	for _, t := range d.Tombstones() {
		first = min(first, t.Deleted.Add(v.KeyWindow))
	}
	for _, r := range d.RecentRemovals() {
		first, erasure = min(first, r.Stamp.Add(v.KeyWindow)), min(erasure, d.ErasureDue(r))
	}
	c := chore{"end tombstones", v.Shard, d.ID}
	if first == never || !due(max(min(first, erasure), n.resting[c])) {
		return
	}
	end := func(ctx context.Context) error {
		horizon, err := n.client.Horizon(ctx, d.ID, v.Shard, v.KeyWindow)
		if err == nil && (horizon > first.Add(-v.KeyWindow) || erasure <= now) { // or else an outage has prolonged it
			_, err = n.append(ctx, v.Shard, &shard.EndTombstones{Dataset: d.ID, Before: horizon})
		}
		return err
	}
	if n.start(ctx, c, end) {
		n.resting[c] = now.Add(n.timing.quietRound)
	}
}

package rollback

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/rollback/plan"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// historyStride spreads restores over so many histories. Two of one backup then almost never use the same positions.
const historyStride = 1024

// Restore turns the snapshots of all of a cluster's shards, in order, into the states that a new cluster starts from,
// and returns the position at which its logs start. The result depends on nothing else, so every host reaches the same.
//
// Each snapshot is a true state of its shard, but together they may be no state that the cluster was ever in.
// So each shard counts as having lost all that followed its snapshot.
//
// Positions skip to a new history. A shard may remember a delete that its home's snapshot is
// too early for, by its position in the home. If the home used that position again, for a new
// delete, the shard would take it for a repeat and not apply it.
func Restore(machines []*shard.Machine, r shard.Restoration) logtypes.Position {
	layout, parts := shard.Layout{Shards: uint32(len(machines))}, make([][]shard.Part, len(machines))
	holders := map[shard.DatasetID][]logtypes.Shard{}
	var start logtypes.Position
	var now logtypes.Time
	for s, m := range machines {
		position, stamp := m.Position()
		start, now, parts[s] = max(start, logtypes.StartOfHistory(position.History()+1+uint64(r.Epoch-1)%historyStride)), max(now, stamp), m.Parts()
		for _, part := range parts[s] {
			holders[part.Dataset] = append(holders[part.Dataset], logtypes.Shard(s))
		}
	}
	losses := func(s logtypes.Shard) []shard.Loss {
		kept, _ := machines[s].Position()
		return []shard.Loss{{Shard: s, Kept: kept, Resumed: start}}
	}
	for _, d := range plan.Datasets(layout, parts) {
		metadata := d.AfterRestore()
		shards := slices.Concat(holders[d.ID], layout.ReadSet(d.ID, metadata.Span))
		slices.Sort(shards)
		homeLosses := losses(layout.Home(d.ID))
		keys, _ := readKeys(d.ID, metadata.Route.To, homeLosses, slices.Compact(shards), func(s logtypes.Shard, q shard.Question) error {
			machines[s].Answer(q)
			return nil
		})
		for s, step := range d.Steps(metadata, keys, losses) {
			step.HomeLosses, step.KeyWindow = homeLosses, r.KeyWindow
			machines[s].ReconcileSnapshot(&step.Reconcile, &step.Sources, start, now)
		}
		if metadata.Exists {
			machines[layout.Directory(d.ID.Tenant)].EnlistInSnapshot(d.ID)
		}
	}
	for _, m := range machines {
		m.StartHistory(start, r)
	}
	return start
}

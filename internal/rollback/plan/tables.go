package plan

import (
	"maps"
	"slices"

	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// LostTable returns the block of the latest replacement, if the home lacks that and no drop has followed.
func (d *Dataset) LostTable() (_ shard.Upload, lost bool) {
	s := d.latest.Settings
	return s.Table.Value().Block, s.Table != shard.TableNote{} && s.Generation > max(d.Home.Settings.Generation, s.LastDrop)
}

// Reinstate plans for a home that gets that block back.
func (d *Dataset) Reinstate() {
	d.Home.Settings.Generation, d.Home.Settings.Table, d.filled = d.latest.Settings.Generation, d.latest.Settings.Table, max(d.filled, 1)
}

// SettleTables returns the lost replacements that count as made: one that is reinstated, and those that it or a
// drop has superseded. It comes between Reinstate and AfterLoss.
//
// The replay of one that no shard remembers will strike. Those that followed it must then do so too, so they lose their keys.
func (d *Dataset) SettleTables(keys []Keys) (settled []shard.PastTable) {
	home, byGeneration := &d.Home.Settings, map[uint64]shard.PastTable{}
	for _, held := range keys {
		for _, t := range held.Tables {
			other, seen := byGeneration[t.Generation]
			if home.Version < t.Generation && t.Generation <= max(home.Generation, d.latest.Settings.LastDrop) && (!seen || t.Follows < other.Follows) {
				byGeneration[t.Generation] = t
			}
		}
	}
	through, whole := home.Version, true
	for _, generation := range slices.Sorted(maps.Keys(byGeneration)) {
		t := byGeneration[generation]
		through, whole = generation, whole && t.Follows <= through
		if !whole {
			t.Call = idempotency.Succeeded{}
		}
		settled = append(settled, t)
	}
	if !whole || through < home.Generation {
		home.Table = shard.Table{Block: home.Table.Value().Block}.Note()
	}
	return settled
}

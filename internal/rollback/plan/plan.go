// Package plan decides how to reconcile a dataset whose shards are from different moments, as they are after an
// accepted loss and in a backup. Its home may lack a change of width or a drop that the others have, and any
// shard may have receipts for batches that are gone. It does no I/O. Once its steps have been taken:
//
//   - all of the dataset's shards have the same settings and route, and no change is under way;
//   - the last drop that any of them knew of is finished, as is the home's last replacement, and every other block is in the read set;
//   - the shard that accepts a key has its receipt, or its source's offsets, just if the events are left.
package plan

import (
	"bytes"
	"maps"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// versionSkip is added to the highest version and route number that any shard has after a loss. A
// lost record may have used the next few, and a paused node may still be about to copy it.
const versionSkip = 1 << 10

// Dataset is what all the shards say of one dataset.
type Dataset struct {
	ID shard.DatasetID
	// Home is zero if the home shard has at most the name.
	Home shard.Metadata
	// Extent counts the shards from the home on that may have been part of the dataset. It is at least 1.
	Extent uint32
	// KeepsGaps is as in shard.Survival. A backup's cut leaves none.
	KeepsGaps bool

	layout shard.Layout
	// parts leaves out those that are only a name.
	parts map[logtypes.Shard]shard.Part
	// latest has the highest version of any part, and lastChange is the highest number of a route.
	latest     shard.Metadata
	lastChange uint64
	// filled counts the shards through the last that has blocks which no drop takes. It is at most Extent.
	filled uint32
}

// Datasets gathers the shards' parts, which are in the order of the shards. The result is in no order.
func Datasets(layout shard.Layout, parts [][]shard.Part) []*Dataset {
	byID := map[shard.DatasetID]*Dataset{}
	for s := range parts {
		for _, part := range parts[s] {
			if byID[part.Dataset] == nil {
				byID[part.Dataset] = &Dataset{ID: part.Dataset, Extent: 1, layout: layout, parts: map[logtypes.Shard]shard.Part{}, latest: part.Metadata}
			}
			if !part.IsNameOnly() {
				byID[part.Dataset].add(logtypes.Shard(s), part)
			}
		}
	}
	for _, d := range byID {
		for s, part := range d.parts {
			if part.HasBlocks && !part.Predates(d.latest.Settings) {
				d.filled = max(d.filled, layout.Offset(d.ID, s)+1)
			}
		}
	}
	return slices.Collect(maps.Values(byID))
}

func (d *Dataset) add(at logtypes.Shard, part shard.Part) {
	s, offset := part.Metadata, d.layout.Offset(d.ID, at)
	if offset == 0 {
		d.Home = s
	}
	if len(d.parts) == 0 || s.Settings.Version > d.latest.Settings.Version {
		d.latest = s
	}
	d.lastChange = max(d.lastChange, s.Route.Change)
	d.Extent = max(d.Extent, offset+1, s.Span, part.DeleteSpan, d.layout.Span(s.Route.From), d.layout.Span(s.Route.To))
	d.parts[at] = part
}

// homeLacksDrop reports whether the home has lost even the beginning of the last drop.
func (d *Dataset) homeLacksDrop() bool { return d.Home.Settings.Version < d.latest.Settings.LastDrop }

// homeOutlivesDrops reports whether the home has the dataset, and no drop takes that.
func (d *Dataset) homeOutlivesDrops() bool {
	return d.Home.Exists && !d.Home.Settings.Dropping && !d.homeLacksDrop()
}

// Exists reports whether the dataset does once it is reconciled.
func (d *Dataset) Exists() bool { return d.filled > 0 || d.homeOutlivesDrops() }

// Width returns that of AfterLoss.
func (d *Dataset) Width() shard.Width { return d.AfterLoss(false).Route.To }

// AfterLoss returns the metadata for all of the dataset's shards after an accepted loss: the latest that any has.
// Every change begins in the home, so only if that has lost records can the retention be stale.
func (d *Dataset) AfterLoss(homeLost bool) shard.Metadata {
	return d.converged(d.latest, versionSkip, versionSkip, homeLost)
}

// AfterRestore is AfterLoss for a new cluster, which no paused node can reach. A change that the
// home's snapshot lacks was not acknowledged before the backup, and is undone.
func (d *Dataset) AfterRestore() shard.Metadata {
	from, versions := d.latest, uint64(0)
	if d.homeOutlivesDrops() {
		from = d.Home
	}
	if d.latest.Settings.Dropping {
		versions = 1 // as the end of the drop would take
	}
	return d.converged(from, versions, 0, true)
}

// converged numbers its settings and its route from the highest in any shard, so that each accepts the next change.
func (d *Dataset) converged(from shard.Metadata, skipVersions, skipChanges uint64, holdRetention bool) shard.Metadata {
	s := shard.Metadata{Settings: from.Settings.AfterDrop(), Route: shard.Route{From: 1, To: 1}, Span: 1, Exists: d.Exists()}
	if s.Exists {
		width := from.Route.To
		if !from.Settings.Dropping {
			s.Settings, s.Route = from.Settings, shard.Route{From: width, To: width}
		}
		s.Span = max(d.Home.Span, d.filled, d.layout.Span(width))
	}
	s.Settings.RetentionHeld = s.Settings.RetentionHeld || holdRetention && s.Settings.Retention != 0
	// A replacement is finished just if the home has it, since the new events are there.
	s.Settings.Generation, s.Settings.Table = d.Home.Settings.Generation, d.Home.Settings.Table
	s.Settings.Version = d.latest.Settings.Version + skipVersions
	s.Converged, s.Route.Change = s.Settings.Version, d.lastChange+skipChanges
	return s
}

// Keys is what one shard remembers of a dataset's batches.
type Keys struct {
	Shard logtypes.Shard
	// Receipts are those that may have to go or move. They, Horizon and Keyless are as in shard.AskStrayReceipts.
	Receipts         []shard.Receipt
	Horizon, Keyless logtypes.Time
	Sources          []*shard.Source
	Tables           []shard.PastTable
	LostDeletes      []shard.Key
}

// Step is what one shard must do. Its records have no round, and may be too large for a log.
type Step struct {
	shard.Reconcile
	Sources shard.ReconcileSources
}

// Steps returns one for each shard in keys, which must include metadata's read set. losses has the positions that a shard lacks.
//
// The shard that saved a batch keeps its receipt when the key moves, so every batch that is left has one somewhere.
// A source's copy is only replaced by one that has all of its surviving batches. So steps that are cut short leave enough for the next plan.
func (d *Dataset) Steps(metadata shard.Metadata, keys []Keys, losses func(logtypes.Shard) []shard.Loss) map[logtypes.Shard]*Step {
	common := Step{shard.Reconcile{Dataset: d.ID, Metadata: metadata}, shard.ReconcileSources{Dataset: d.ID}}
	for _, held := range keys {
		common.Horizon, common.Keyless = max(common.Horizon, held.Horizon), max(common.Keyless, held.Keyless)
	}
	steps := map[logtypes.Shard]*Step{}
	for _, held := range keys {
		common.Clear = d.parts[held.Shard].Predates(d.latest.Settings)
		steps[held.Shard] = new(common)
	}
	home := steps[d.layout.Home(d.ID)]
	home.Extent, home.RecallDrop = d.Extent, d.homeLacksDrop()
	lostDeletes := map[shard.Key]bool{}
	for _, held := range keys {
		for _, key := range held.LostDeletes {
			lostDeletes[key] = true
		}
	}
	home.LostDeletes = slices.SortedFunc(maps.Keys(lostDeletes), func(a, b shard.Key) int { return bytes.Compare(a[:], b[:]) })

	owner := func(key shard.Key) *Step { return steps[d.layout.Owner(d.ID, key, metadata.Route.To)] }
	lossOf := func(s logtypes.Shard, at logtypes.Position) (_ shard.Loss, lost bool) {
		for _, loss := range losses(s) {
			if loss.Took(shard.Receipt{Shard: s, Position: at}) {
				return loss, true
			}
		}
		return shard.Loss{}, false
	}
	survival := shard.Survival{KeepsGaps: d.KeepsGaps, Copies: map[shard.Key][]*shard.Source{}, IsLost: func(s logtypes.Shard, at logtypes.Position) bool {
		_, lost := lossOf(s, at)
		return lost
	}}
	for _, held := range keys {
		for _, s := range held.Sources {
			if !steps[held.Shard].Clear {
				survival.Copies[s.Key] = append(survival.Copies[s.Key], s)
			}
		}
	}
	furthest := shard.LatestSources{}
	for _, held := range keys {
		holder := steps[held.Shard]
		for _, r := range held.Receipts {
			switch loss, lost := lossOf(r.Shard, r.Position); {
			case lost && !slices.Contains(holder.Forget, loss):
				holder.Forget = append(holder.Forget, loss)
			case !lost && owner(r.Key) != holder:
				owner(r.Key).Receipts = append(owner(r.Key).Receipts, r)
			}
		}
		if holder.Clear {
			continue // a drop takes sources, but leaves receipts
		}
		for _, s := range held.Sources {
			left := survival.Of(s)
			if left == nil {
				holder.Sources.Remove = append(holder.Sources.Remove, s.Key)
				continue
			}
			furthest.Add(left)
			if left != s {
				holder.Sources.Put = append(holder.Sources.Put, left)
			}
		}
	}
	for key, s := range furthest {
		owner(key).Sources.Put = append(owner(key).Sources.Put, s)
	}
	return steps
}

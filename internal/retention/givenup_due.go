package retention

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// This decides when a given-up blob is discarded.

// maxAuditEntries bounds the reply in which a drop is looked for.
const maxAuditEntries = 10_000

// owners is what the homes know of the datasets that blobs can be named for.
type owners struct {
	// datasets may have several under one hash.
	datasets map[shard.Owner][]ownerDataset
	// complete is set if every shard has answered, so that no home knows any other dataset.
	complete bool
}

type ownerDataset struct {
	shard.Part
	// recovered is where the home's epoch began.
	recovered logtypes.Position
}

func ownersIn(layout shard.Layout, states []*shard.AskRoutes) *owners {
	o := &owners{datasets: map[shard.Owner][]ownerDataset{}, complete: !slices.Contains(states, nil)}
	for s, state := range states {
		for _, part := range cmp.Or(state, &shard.AskRoutes{}).Parts {
			// The directory may be alone in knowing the name, which a purge goes by.
			if home := layout.Home(part.Dataset); home == logtypes.Shard(s) || part.Metadata.Listed && states[home] != nil && !knows(states[home], part.Dataset) {
				owner := shard.OwnerOf(part.Dataset)
				o.datasets[owner] = append(o.datasets[owner], ownerDataset{part, state.Guard.Began})
			}
		}
	}
	return o
}

func knows(state *shard.AskRoutes, id shard.DatasetID) bool {
	return slices.ContainsFunc(state.Parts, func(p shard.Part) bool { return p.Dataset == id })
}

// dueBlobs goes by the witnessed time, as expiry does, so a clock that leaps discards nothing early.
func (n *Node) dueBlobs(ctx context.Context, state *shard.AskRoutes, held heldBlobs, owners *owners) (due []shard.BlobID, _ error) {
	now := min(n.client.LogTime(), cmp.Or(n.cfg.Clock.Witnessed(), never))
	type fate struct {
		within           time.Duration
		known, isDropped bool
	}
	// A checkpoint or a deletion vector has no owner, and may have the text of any of the shard's deletes.
	unowned := fate{within: shard.DefaultEraseWithin, known: true}
	for _, part := range state.Parts {
		unowned.within = min(unowned.within, part.Metadata.Settings.ErasureBound())
	}
	fates := map[shard.Owner]fate{0: unowned}
	for _, b := range held.blobs {
		f, seen := fates[b.Owner()]
		if datasets := owners.datasets[b.Owner()]; !seen && len(datasets) == 0 {
			f = fate{within: shard.DefaultEraseWithin, known: owners.complete}
		} else if !seen {
			f = fate{within: datasets[0].Metadata.Settings.ErasureBound(), known: true}
			for _, d := range datasets {
				dropped, err := n.isDroppedSinceRecovery(ctx, d)
				if err != nil {
					return nil, err
				}
				f.within, f.isDropped = min(f.within, d.Metadata.Settings.ErasureBound()), f.isDropped || dropped
			}
		}
		fates[b.Owner()] = f
		h := holdOf(held.holds, b)
		if b.Era < held.openEra && (f.isDropped || f.known && !h.AwaitsOperator() && now >= h.Since.Add(f.within/2)) {
			due = append(due, b)
		}
	}
	return due, nil
}

// isDroppedSinceRecovery goes by the home's audit trail. A drop from before the recovery may be older than the blobs' events.
func (n *Node) isDroppedSinceRecovery(ctx context.Context, d ownerDataset) (bool, error) {
	if n.cfg.Dropped != nil && n.cfg.Dropped(d.Dataset.Tenant) {
		return true, nil
	}
	if d.Metadata.Settings.LastDrop == 0 {
		return false, nil
	}
	q := shard.AskAudit{Tenant: d.Dataset.Tenant, Limit: maxAuditEntries}
	_, err := shard.Ask(ctx, n.cfg.Log, n.cfg.Layout.Home(d.Dataset), &q)
	return slices.ContainsFunc(q.Entries, func(e shard.DatasetAuditEntry) bool {
		return e.Dataset == d.Dataset && e.Action == shard.AuditDrop && e.Position > d.recovered
	}), err
}

package control

import (
	"context"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/version"
)

// ClusterVersion returns the active version, as far as the view knows. Nothing newer may be sent or stored.
// A stale view errs towards an older one, whose forms every node still reads. A shard that has heard of a later one voids those.
func (v *View) ClusterVersion() version.Cluster {
	active, _ := v.versions()
	return active
}

// versions returns the active version, and the one that the control log or the cluster file has. That is lower if the cluster
// has skipped a release with a full stop, or if an accepted loss has taken a finalized upgrade, which the node's folder still shows.
func (v *View) versions() (active, recorded version.Cluster) {
	v.mu.RLock()
	defer v.mu.RUnlock()
	recorded = max(v.machine.ClusterVersion, v.FoundedAt)
	active = version.Spoken(recorded).Floor
	if v.Floor != nil && v.position.History() > 0 {
		active = max(active, v.Floor())
	}
	return active, recorded
}

// isSureOfVersion is false for a state that was borrowed from a cluster which this build is too new to join.
func (v *View) isSureOfVersion() bool {
	active, recorded := v.versions()
	v.mu.RLock()
	defer v.mu.RUnlock()
	return active == recorded || v.everConfirmed
}

// RecordVersion keeps the control log at the active version until ctx ends, so that this never
// falls, whichever node or build reads it. It looks every period, and calls raised after each record.
func (a *Admin) RecordVersion(ctx context.Context, period time.Duration, raised func(context.Context, version.Cluster)) {
	for beat.Sleep(ctx, period) {
		if a.view.Ready() != nil || a.view.isRecovering() {
			continue
		}
		if active, recorded := a.view.versions(); active > recorded && a.RaiseClusterVersion(ctx, active) == nil {
			raised(ctx, active)
		}
	}
}

// isRecovering reports whether an accepted loss has yet to be seen through. A log's first raise would take it for one of an earlier release, and end that.
func (v *View) isRecovering() bool {
	ownership, takesClaims := Owner{View: v}.Ownership()
	return takesClaims && ownership.Lapsed || v.AwaitsPurges()
}

// RaiseClusterVersion makes a version active. Every member must have it as its floor, on its disk.
func (a *Admin) RaiseClusterVersion(ctx context.Context, to version.Cluster) error {
	return a.submit(ctx, record{Op: opRaiseVersion, ClusterVersion: to})
}

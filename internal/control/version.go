package control

import (
	"context"

	"github.com/lanternwatch/shardlog/internal/base/version"
)

// ClusterVersion returns the active version, as far as the view knows. Nothing newer may be sent
// or stored. A stale view errs towards an older one, whose forms every node still reads.
func (v *View) ClusterVersion() version.Cluster {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return version.Spoken(max(v.machine.ClusterVersion, v.FoundedAt)).Floor
}

// RaiseClusterVersion makes a version active. Every member must have it as its floor, on its disk.
func (a *Admin) RaiseClusterVersion(ctx context.Context, to version.Cluster) error {
	return a.submit(ctx, record{Op: opRaiseVersion, ClusterVersion: to})
}

package retention

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/worker"
)

// A store may take reads and writes and yet refuse deletes, and then nothing is erased. This goes by the
// deletes that collection makes, since a probe would pass a policy or a lock that covers only some names.

// failedCollection is a run of failures to delete a shard's garbage.
type failedCollection struct {
	// first is what firstCollectable returned. Once that has changed, some worker has succeeded.
	first       logtypes.Position
	since, last time.Time
	err         error
}

// noteDeletion takes the result of a try at deleting some of a shard's garbage.
func (n *Node) noteDeletion(v worker.View, began time.Time, err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if err == nil {
		delete(n.uncollected, v.Shard)
		return
	}
	f := n.uncollected[v.Shard]
	if first := firstCollectable(v); f.first != first {
		f = failedCollection{first: first, since: began}
	}
	f.last, f.err = time.Now(), err
	n.uncollected[v.Shard] = f
}

// collectionProblem reports garbage that is still there, and that could not be deleted for two rounds, or nil.
func (n *Node) collectionProblem() error {
	n.mu.Lock()
	failures := maps.Clone(n.uncollected)
	n.mu.Unlock()
	for _, s := range slices.Sorted(maps.Keys(failures)) {
		f := failures[s]
		if f.last.Sub(f.since) < 2*n.timing.round {
			continue
		}
		if v, ok := n.worker.View(s); ok && firstCollectable(v) == f.first {
			return fmt.Errorf("blobs cannot be deleted, so deleted events are not erased and no space is freed: check the blob store, and on S3 the right to delete objects (shard %d, for %v: %w)",
				s, time.Since(f.since).Round(time.Second), f.err)
		}
	}
	return nil
}

package scenario

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/test/harness"
)

// An ingest node is paused between its put and its append. Meanwhile all three nodes that
// have the block are switched off and forced out. Then the cluster's own nodes must go on writing.
func TestABatchOutlivesTheForcedRemovalOfAllItsBlobNodes(t *testing.T) {
	t.Parallel()
	g := start(t, client.Settings{Autoscale: fixed}, "--shards=2", "--blob=6", "--query=1").join()
	g.Node("retention-1").Kill() // or it might close the block's era first, which would also void the record
	gate := newGate[*shard.Data](g)
	save := g.ingester(gate)
	var saving, removing sync.WaitGroup
	saving.Go(func() { save(time.Now()) })
	var record *shard.Data
	select {
	case record = <-gate.held:
	case <-time.After(harness.Patience):
		t.Fatal("no block was put")
	}
	holders := g.blobs.(blob.Locator).HostsOf(record.Block.Blob.Name(g.layout.Home(record.Dataset)))
	for _, n := range g.Role("blob") {
		if slices.Contains(holders, n.Name) { // each node is a host of its own
			n.Kill()
			removing.Go(func() { g.ok(g.Admin().ForceRemoveNode(t.Context(), n.Name)) })
		}
	}
	removing.Wait()
	if v := gate.open(); v.Outcome != shard.OldList {
		t.Errorf("the block on %v was judged %v", holders, v.Outcome)
	}
	saving.Wait()

	g.Node("retention-1").Start()
	g.send(1, time.Now)
	g.await("shardlog_compaction_rows_total", 0)
	g.await("shardlog_checkpoints_total", 0)
	g.ask(g.client)
	g.check()
}

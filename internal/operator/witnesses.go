package operator

import (
	"bytes"
	"context"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/cluster"
)

// Witness is a node's record of how far each log has got: see package highwater.
type Witness interface {
	Positions() map[logtypes.Shard]logtypes.Position
	Histories() map[logtypes.Shard]uint64
	Raise(map[logtypes.Shard]uint64)
}

// tellWitnesses tells them of the histories that have begun, and returns the highest position of each log
// that any of them knows. Ingest nodes acknowledge writes, so all of them are called, and perRole of the rest.
func (o *Operator) tellWitnesses(ctx context.Context, begun map[logtypes.Shard]uint64, perRole int) map[logtypes.Shard]logtypes.Position {
	witnesses := o.activeNodes(cluster.Ingest)
	for _, role := range []cluster.Role{cluster.Retention, cluster.Compactor, cluster.Query} {
		nodes := o.activeNodes(role)
		witnesses = append(witnesses, nodes[:min(len(nodes), perRole)]...)
	}
	highest := o.Nodes.callWitnesses(ctx, witnesses, o.Cluster.AdminToken, begun, false)
	raiseTo(highest, o.Witness.Positions())
	return highest
}

// Seen returns the highest position of each log that any of its clients knows, of those that answer.
func (n *Nodes) Seen(ctx context.Context, witnesses []cluster.Member, adminToken string) map[logtypes.Shard]logtypes.Position {
	return n.callWitnesses(ctx, witnesses, adminToken, nil, false)
}

// AwaitSeen is Seen, but asks a silent one again until ctx ends.
func (n *Nodes) AwaitSeen(ctx context.Context, witnesses []cluster.Member, adminToken string) map[logtypes.Shard]logtypes.Position {
	return n.callWitnesses(ctx, witnesses, adminToken, nil, true)
}

// gapPerWitness slows the repeated calls in a fleet, where every log node makes them to hundreds of nodes that are starting.
const gapPerWitness = 2 * time.Millisecond

func (n *Nodes) callWitnesses(ctx context.Context, witnesses []cluster.Member, adminToken string, begun map[logtypes.Shard]uint64, insist bool) map[logtypes.Shard]logtypes.Position {
	news, _ := json.Marshal(begun) // a map of numbers can't fail
	var mu sync.Mutex
	highest := map[logtypes.Shard]logtypes.Position{}
	callEach(ctx, witnesses, func(ctx context.Context, i int) {
		var seen map[logtypes.Shard]logtypes.Position
		call := func() ([]byte, error) {
			return n.exchange(ctx, http.MethodPost, witnesses[i], "/v1/node/histories", adminToken, bytes.NewReader(news), MaxRecoveryBytes)
		}
		body, err := call()
		for insist && err != nil && beat.Sleep(ctx, max(askAgainAfter, time.Duration(len(witnesses))*gapPerWitness)) {
			body, err = call()
		}
		if err != nil || json.Unmarshal(body, &seen) != nil {
			return
		}
		mu.Lock()
		defer mu.Unlock()
		raiseTo(highest, seen)
	})
	return highest
}

func raiseTo(highest, seen map[logtypes.Shard]logtypes.Position) {
	for shard, position := range seen {
		highest[shard] = max(highest[shard], position)
	}
}

// Histories asks a few of the file's other witnesses for the latest history of each log. A node that was
// down when a loss was accepted would otherwise believe the replicas that were given up, if it met those first.
func (n *Nodes) Histories(ctx context.Context, file *cluster.File, self string) map[logtypes.Shard]uint64 {
	var witnesses []cluster.Member
	for _, i := range rand.Perm(len(file.Nodes)) {
		if node := file.Nodes[i]; !node.Role.Stores() && !node.Retired && node.Name != self && len(witnesses) < witnessesAtStart {
			witnesses = append(witnesses, node.Member)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, witnessesAtStartTimeout)
	defer cancel()
	histories := map[logtypes.Shard]uint64{}
	for shard, position := range n.callWitnesses(ctx, witnesses, file.AdminToken, nil, false) {
		if position.History() > 0 {
			histories[shard] = position.History()
		}
	}
	return histories
}

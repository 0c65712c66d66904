package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/topology"
)

func nodesOn(hosts string) (nodes []Node) {
	for i, host := range hosts {
		nodes = append(nodes, Node{ID: IDOf(fmt.Sprint("log-", i)), Host: string(host)})
	}
	return nodes
}

func TestReplicasNeverShareAHost(t *testing.T) {
	for _, c := range []struct {
		hosts          string
		replicas, want int
	}{{"aaaabc", 3, 3}, {"aaabbb", 3, 2}, {"aaabbbccc", 5, 3}, {"aaa", 3, 1}} {
		for shard := range logtypes.Shard(200) {
			chosen := Choose(shard, nodesOn(c.hosts), topology.Rule{Copies: c.replicas})
			crowded := func(n Node) bool {
				return slices.ContainsFunc(chosen, func(o Node) bool { return o != n && o.Host == n.Host })
			}
			if len(chosen) != c.want || slices.ContainsFunc(chosen, crowded) {
				t.Fatalf("%+v: chose %v", c, chosen)
			}
		}
	}
}

func TestSequencersAreEvenAndANewNodeTakesOnlyItsShare(t *testing.T) {
	const shards = 16384
	sequencers, all := map[NodeID]int{}, nodesOn("abcdef")
	for shard := range logtypes.Shard(shards) {
		before, after := Choose(shard, nodesOn("abcde"), topology.Rule{Copies: 3}), Choose(shard, nodesOn("abcdef"), topology.Rule{Copies: 3})
		sequencers[before[0].ID]++
		for _, n := range after {
			if n != all[5] && !slices.Contains(before, n) {
				t.Fatalf("shard %d moved between old nodes", shard)
			}
		}
	}
	for id, n := range sequencers {
		if n < shards/5*95/100 || n > shards/5*105/100 {
			t.Errorf("node %d orders %d logs", id, n)
		}
	}
}

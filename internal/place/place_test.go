package place

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/topology"
)

func fleet(n int) []Node {
	nodes := make([]Node, n)
	for i := range nodes {
		nodes[i] = Node{Name: fmt.Sprint("query-", i), Host: fmt.Sprint("host-", i%5)}
	}
	return nodes
}

func TestLosingATenthMovesOnlyItsShards(t *testing.T) {
	const shards = 16384
	nodes := fleet(100)
	before, after := NewTable(nodes), NewTable(nodes[:90])
	load, moved := map[string]int{}, 0
	for s := range logtypes.Shard(shards) {
		was, is := *before.Rank(s)[0], *after.Rank(s)[0]
		load[was.Name]++
		if was != is {
			moved++
			if slices.Contains(nodes[:90], was) {
				t.Fatalf("shard %d left %s, which is still there", s, was.Name)
			}
		}
	}
	if moved < shards*8/100 || moved > shards*12/100 {
		t.Errorf("%d of %d shards moved", moved, shards)
	}
	for name, n := range load {
		if n < 110 || n > 220 {
			t.Errorf("%s has %d shards, the mean is 164", name, n)
		}
	}
}

func TestRanksAreDistinctAndSpreadOverHosts(t *testing.T) {
	for size := range 12 {
		nodes := fleet(size)
		table := NewTable(nodes)
		slices.Reverse(nodes)
		reversed := NewTable(nodes)
		for s := range logtypes.Shard(200) {
			ranked, seen := table.Rank(s), map[string]bool{}
			for i, n := range ranked {
				seen[n.Name] = true
				if *n != *reversed.Rank(s)[i] {
					t.Fatal("the rank depends on the order of members")
				}
			}
			if len(seen) != min(size, Depth) {
				t.Fatalf("%d nodes gave %d distinct ranks", size, len(seen))
			}
			if size > 1 && ranked[0].Host == ranked[1].Host {
				t.Fatalf("both replicas of shard %d are on %s", s, ranked[0].Host)
			}
		}
	}
}

func BenchmarkRankAmong1500(b *testing.B) {
	table := NewTable(fleet(1500))
	for s := logtypes.Shard(0); b.Loop(); s++ {
		table.rank(s)
	}
}

func TestRanksAreThoseOfPickingTheBestInTurn(t *testing.T) {
	for _, size := range []int{1, 3, 4, 5, 40} {
		table := NewTable(fleet(size))
		for s := range logtypes.Shard(500) {
			var want []*Node
			for len(want) < min(Depth, size) {
				want = append(want, table.best(topology.Mix(uint64(s)+1), func(n *Node) bool {
					return !slices.Contains(want, n) && (len(want) != 1 || n.Host != want[0].Host)
				}))
			}
			if !slices.Equal(table.Rank(s), want) {
				t.Fatalf("shard %d among %d nodes: %v, want %v", s, size, table.Rank(s), want)
			}
		}
	}
}

func TestZonesMoveNoShardButItsSecondNodeIsInAnother(t *testing.T) {
	nodes := fleet(10)
	before := NewTable(nodes)
	for i := range nodes {
		nodes[i].Zone = string("xxxyz"[i%5])
	}
	table := NewTable(nodes)
	for s := range logtypes.Shard(500) {
		if table.Rank(s)[0].Name != before.Rank(s)[0].Name {
			t.Fatalf("shard %d has moved", s)
		}
		moved := table.WithOverrides(Overrides{s: {First: Seat(nodes[s%5].Host)}})
		for _, ranked := range [][]*Node{table.Rank(s), moved.Rank(s)} {
			if ranked[0].Zone == ranked[1].Zone {
				t.Fatalf("shard %d is on %v and %v", s, ranked[0], ranked[1])
			}
		}
	}
}

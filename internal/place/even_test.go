package place

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

func hosts(role string, n int) []Node {
	nodes := make([]Node, n)
	for i := range nodes {
		nodes[i] = Node{Name: fmt.Sprint(role, "-", n-i), Host: fmt.Sprint("host-", i)}
	}
	return nodes
}

// zipf is 3,000 datasets, split into shards of at most 100,000.
func zipf() Loads {
	loads, free := Loads{}, rand.New(rand.NewPCG(1, 2)).Perm(16384)
	for rank := range 3000 {
		load, width := 4_660_000/(rank+1), 1
		for load/width > 100_000 {
			width *= 2
		}
		for range width {
			loads[logtypes.Shard(free[len(loads)])] = Load(load / width)
		}
	}
	return loads
}

func busiest(t *Table, loads Loads) float64 {
	by, total := map[string]float64{}, 0.0
	for s, load := range loads {
		by[t.Rank(s)[0].Name] += float64(load)
		total += float64(load)
	}
	return slices.Max(slices.Collect(maps.Values(by))) * float64(len(t.nodes)) / total
}

// converge plans moves and carries them out, until there are none.
func converge(t *testing.T, table *Table, loads Loads) *Table {
	for range 10 {
		moves, all := table.Even(Strain{Loads: loads}), Overrides{}
		if len(moves) == 0 {
			return table
		}
		maps.Copy(all, table.Overrides())
		maps.Copy(all, moves)
		moving := table.WithOverrides(maps.Clone(all))
		for s := range moves {
			if ranked := moving.Rank(s); ranked[0] != table.Rank(s)[0] || ranked[1] != moving.Next(s) {
				t.Fatalf("shard %d did not stay with %v while its heir got ready", s, table.Rank(s)[0])
			}
			all[s] = moving.Arrived(s)
		}
		table = table.WithOverrides(all)
	}
	t.Fatal("shards never stop moving")
	return nil
}

// shareMoved is the share of the load whose first host differs.
func shareMoved(a, b *Table, loads Loads) float64 {
	var moved, total float64
	for s, load := range loads {
		total += float64(load)
		if a.Rank(s)[0].Host != b.Rank(s)[0].Host {
			moved += float64(load)
		}
	}
	return moved / total
}

func TestFewMovesEvenOutTheLoad(t *testing.T) {
	loads := zipf()
	for _, size := range []int{16, 64, 128} {
		hashed := NewTable(hosts("query", size))
		even := converge(t, hashed, loads)
		t.Logf("%d nodes: %.2f to %.2f by %d moves", size, busiest(hashed, loads), busiest(even, loads), len(even.Overrides()))
		if got := busiest(even, loads); got > tolerated || busiest(hashed, loads) <= tolerated {
			t.Errorf("the busiest of %d has %.2f times the mean", size, got)
		}
		if share := shareMoved(hashed, even, loads); share > 0.2 {
			t.Errorf("%d nodes: %.2f of the load moved", size, share)
		}
		for s := range even.Overrides() {
			if ranked := even.Rank(s); len(ranked) != Depth || ranked[0].Host == ranked[1].Host || slices.Contains(ranked[2:], ranked[0]) {
				t.Fatalf("shard %d is ranked %v", s, ranked)
			}
		}
	}
	if moves := NewTable(hosts("query", 64)).Even(Strain{Loads: loads, Floor: 2_000_000}); len(moves) > 0 {
		t.Errorf("%d shards left nodes below the floor", len(moves))
	}
}

func TestATenthOfTheNodesMoveAboutATenthOfAnEvenLoad(t *testing.T) {
	loads, nodes := zipf(), hosts("query", 66)
	before := converge(t, NewTable(nodes[:60]), loads)
	for _, size := range []int{54, 66} {
		after := converge(t, before.WithNodes(nodes[:size]), loads)
		shards := 0
		for s := range loads {
			if before.Rank(s)[0].Host != after.Rank(s)[0].Host {
				shards++
			}
		}
		share := shareMoved(before, after, loads)
		t.Logf("60 to %d nodes: %d of %d shards, %.3f of the load", size, shards, len(loads), share)
		if shards > len(loads)*13/100 || share > 0.15 || busiest(after, loads) > tolerated {
			t.Errorf("too much moved, or the busiest is left with %.2f", busiest(after, loads))
		}
	}
}

func TestRolesOnTheSameHostsAgree(t *testing.T) {
	loads := zipf()
	queries := converge(t, NewTable(hosts("query", 20)), loads)
	compactors := NewTable(hosts("compactor", 20)).WithOverrides(queries.Overrides())
	if !queries.SameSeats(compactors) || shareMoved(queries, compactors, loads) != 0 {
		t.Error("a shard's query node and compactor are on different hosts")
	}
	if fewer := NewTable(hosts("compactor", 19)); queries.SameSeats(fewer) || fewer.SameSeats(queries) {
		t.Error("19 hosts pass for 20")
	}
}

func TestSlowHostsGetLessAndSilentOnesNothing(t *testing.T) {
	loads, table := zipf(), NewTable(hosts("query", 64))
	// A third of the hosts are half as fast. host-1 says nothing.
	measure := func(full float64) (busy map[string]float64, spread float64) {
		busy = map[string]float64{}
		for _, n := range table.nodes {
			busy[n.Host] = 200_000 / full
		}
		for s, load := range loads {
			busy[table.Rank(s)[0].Host] += float64(load) / full
		}
		for i := 0; i < 64; i += 3 {
			busy[fmt.Sprint("host-", i)] *= 2
		}
		delete(busy, "host-1")
		sorted := slices.Sorted(maps.Values(busy))
		return busy, sorted[len(sorted)-1] / sorted[len(sorted)/2]
	}
	if idle, _ := measure(10e6); len(table.Even(Strain{Loads: loads, Busy: idle})) > 0 {
		t.Error("shards left hosts that had time to spare")
	}
	busy, _ := measure(2e6)
	atOnce := 0
	for s, m := range table.Even(Strain{Loads: loads, Busy: busy}) {
		if full := busy[table.Rank(s)[0].Host] >= swamped; full != (m.Next == "") {
			t.Errorf("a shard leaves a host that is %.2f busy by %+v", busy[table.Rank(s)[0].Host], m)
		} else if full {
			atOnce++
		}
	}
	if atOnce == 0 {
		t.Error("no host was swamped")
	}
	for round, overrides := 0, (Overrides{}); ; round++ {
		busy, spread := measure(2e6)
		moves := table.Even(Strain{Loads: loads, Busy: busy})
		t.Logf("the busiest host is at %.2f times the median, and %d shards move", spread, len(moves))
		if len(moves) == 0 && spread <= tolerated {
			return
		} else if round == 3 {
			t.Fatal("the hosts are still uneven")
		}
		for s, m := range moves {
			overrides[s] = (Override{First: cmp.Or(m.Next, m.First)})
			if m.First == "host-1" || m.Next == "host-1" {
				t.Fatal("a shard moved to or from the silent host")
			}
		}
		table = table.WithOverrides(overrides)
	}
}

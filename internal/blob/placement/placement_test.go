package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lanternwatch/shardlog/internal/blob"
)

func fleet(nodes, hosts int) (members []blob.Member) {
	for i := range nodes {
		members = append(members, blob.Member{Name: fmt.Sprintf("blob-%03d", i), Host: fmt.Sprint(i % hosts), Addr: "a"})
	}
	return members
}

func checkHosts(t *testing.T, m *Map, nodes []Node) {
	t.Helper()
	hosts := map[string]bool{}
	for _, n := range nodes {
		hosts[m.Members[n].Host] = true
	}
	if len(nodes) != m.Replicas || len(hosts) != m.Replicas {
		t.Fatalf("%v lie on %d hosts", nodes, len(hosts))
	}
}

func TestBalanceAndMovement(t *testing.T) {
	for _, c := range []struct{ nodes, hosts, replicas int }{{3, 3, 3}, {10, 10, 3}, {30, 3, 3}, {50, 25, 5}, {300, 300, 3}} {
		members := fleet(c.nodes+1, c.hosts)
		m, grown := New(members[:c.nodes], c.replicas), New(members, c.replicas)
		load, moved, pairs := make([]int, c.nodes), 0, map[[2]Node]bool{}
		for g := range Group(Groups) {
			checkHosts(t, m, m.Homes(g))
			for _, n := range m.Homes(g) {
				load[n]++
				if !slices.Contains(grown.Homes(g), n) {
					moved++
				}
				for _, other := range m.Homes(g) {
					pairs[[2]Node{n, other}] = true
				}
			}
		}
		mean := float64(Groups*c.replicas) / float64(c.nodes)
		t.Logf("%+v: load %.2f to %.2f of the mean, %d peers each; one more node moves %.2f shares",
			c, float64(slices.Min(load))/mean, float64(slices.Max(load))/mean, len(pairs)/c.nodes-1, float64(moved)/mean)
		if float64(slices.Max(load)) > 1.1*mean+1 || float64(moved) > 3*mean {
			t.Errorf("%+v: unbalanced or unstable", c)
		}
	}
}

func TestStandInsKeepHostsApart(t *testing.T) {
	m := New(fleet(9, 3), 3)
	for g := range Group(Groups) {
		chosen := m.Choose(g, func(n Node) bool { return n < 2 })
		checkHosts(t, m, chosen)
		if slices.Min(chosen) < 2 {
			t.Fatalf("chose %v", chosen)
		}
	}
}

func TestDrainingNodeIsUsedOnlyWhenNeeded(t *testing.T) {
	for nodes, want := range map[int]bool{3: true, 4: false} {
		members := fleet(nodes, nodes)
		members[0].Draining = true
		m := New(members, 3)
		for g := range Group(Groups) {
			checkHosts(t, m, m.Homes(g))
			if slices.Contains(m.Homes(g), 0) != want {
				t.Fatalf("%d nodes: homes %v", nodes, m.Homes(g))
			}
		}
	}
}

// A change here would move every object in every cluster.
func TestPlacementIsPinned(t *testing.T) {
	members := fleet(20, 20)
	slices.Reverse(members)
	g := GroupOf("s/00011/00000002/0123456789abcdef01234639")
	if got := fmt.Sprint(g, New(members, 3).Homes(g), GroupOf("other")); got != "1593 [13 7 8] 1410" {
		t.Error(got)
	}
}

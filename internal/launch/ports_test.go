package launch

import (
	"testing"

	"github.com/lanternwatch/shardlog/internal/cluster"
)

// No node listens here, as when all are dead: the reservations alone keep clusters apart.
func TestClustersNeverSharePorts(t *testing.T) {
	taken := map[string]bool{}
	for range 40 {
		file := cluster.New(cluster.Shape{Counts: map[cluster.Role]int{cluster.Query: 30}}, "")
		reserved, rival := portReservations{}, portReservations{}
		defer reserved.release()
		defer rival.release()
		if err := reserved.assign(file); err != nil {
			t.Fatal(err)
		}
		for _, n := range file.Nodes {
			for _, addr := range n.Addresses() {
				if taken[*addr] {
					t.Fatalf("%s is given twice", *addr)
				}
				taken[*addr] = true
			}
		}
		if rival.reclaim(file) == nil {
			t.Fatal("another cluster took ports that were claimed")
		}
	}
}

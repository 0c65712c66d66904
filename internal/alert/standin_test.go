package alert

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/place"
)

// TEA8, for every set of dead nodes.
func TestJustOneNodeStandsInOnceAllRankedOnesAreDead(t *testing.T) {
	var nodes []place.Node
	for i := range 8 {
		nodes = append(nodes, place.Node{Name: fmt.Sprint(i), Host: fmt.Sprint(i)})
	}
	p := NewPeers(nil, nodes)
	for s := range logtypes.Shard(16) {
		for living := 1; living < 1<<len(nodes); living++ {
			lives := func(n *place.Node) bool { return living>>(n.Name[0]-'0')&1 != 0 }
			var got, want []string
			for _, n := range nodes {
				if lives(&n) && len(p.orphans(n.Name, lives, func() []logtypes.Shard { return []logtypes.Shard{s} })) > 0 {
					got = append(got, n.Name)
				}
			}
			if reserves := p.reserves(s); !slices.ContainsFunc(p.rank(s), lives) {
				want = []string{reserves[slices.IndexFunc(reserves, lives)].Name}
			}
			if !slices.Equal(got, want) {
				t.Fatalf("with %08b living, %v stand in for shard %d, want %v", living, got, s, want)
			}
		}
	}
}

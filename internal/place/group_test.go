package place

import "testing"

func TestAWideDatasetHasAFewDozenGroupsForEachNode(t *testing.T) {
	for _, c := range []struct {
		nodes             int
		hurry             bool
		firstSize, groups uint32
	}{{0, false, 64, 128}, {3, false, 32, 136}, {7, false, 16, 160}, {8, false, 8, 224}, {1500, false, 8, 1024}, {1, true, 4, 144}, {8, true, 2, 288}} {
		g, groups := NewGrouping(c.nodes, c.hurry), uint32(0)
		for offset, end := uint32(0), uint32(0); offset < 8192; offset++ {
			first, shards := g.Of(offset)
			if offset == end && first == end {
				groups, end = groups+1, first+shards
			}
			if first+shards != end || offset == 0 && shards != c.firstSize {
				t.Fatalf("%+v: shard %d is in the %d from %d", c, offset, shards, first)
			}
		}
		if groups != c.groups {
			t.Errorf("%+v: %d groups", c, groups)
		}
	}
}

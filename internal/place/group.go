package place

import "math/bits"

const (
	largestGroup = 64
	// groupsPerNode is about how many groups each node has of the latter half of a wide dataset.
	groupsPerNode = 4
)

// Grouping says which consecutive shards of a dataset share their views, which lie on the query node of the first.
//
// On one node a group's results never have to be sent or translated, and at the default rate of a partition
// eight shards take about one processor. A few nodes share 64 out between them, which gives larger groups. They
// could not carry a dataset that needed so many, so it is wide from a surge, such as a backfill. For the same
// reason groups get larger once every node has several, since each costs every query something.
// None of that depends on the dataset's width, so a change of width leaves the groups as they are.
type Grouping struct {
	// Groups have least shards, or one in perDoubling of those that come before them.
	least, perDoubling uint32
}

// NewGrouping returns the grouping for a number of query nodes.
func NewGrouping(queryNodes int, hurry bool) Grouping {
	least, alone := uint32(8), uint32(largestGroup)
	if hurry {
		least, alone = 2, 4
	}
	nodes := powerOfTwoUpTo(uint32(queryNodes))
	return Grouping{max(least, alone/nodes), groupsPerNode * nodes}
}

// Of returns the group of the shard at an offset from its dataset's home.
func (g Grouping) Of(offset uint32) (first, shards uint32) {
	shards = min(max(g.least, powerOfTwoUpTo(offset)/g.perDoubling), largestGroup)
	return offset - offset%shards, shards
}

func powerOfTwoUpTo(n uint32) uint32 { return 1 << (bits.Len32(n|1) - 1) }

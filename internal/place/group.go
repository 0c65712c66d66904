package place

// GroupShards returns how many consecutive shards of a dataset share their views, which lie on the query node of the first.
//
// On one node a group's results never have to be sent or translated, and at the default rate of a partition
// eight shards take about one processor. A few nodes share 64 out between them, which gives larger groups. They
// could not carry a dataset that needed so many, so it is wide from a surge, such as a backfill.
func GroupShards(queryNodes int, hurry bool) uint32 {
	least, size := uint32(8), uint32(64)
	if hurry {
		least, size = 2, 4
	}
	for ; size > least && queryNodes > 1; queryNodes /= 2 {
		size /= 2
	}
	return size
}

package retention

import "github.com/lanternwatch/shardlog/internal/shard"

// countSlices counts the saved slices of the shards in which this worker's turn is first, so that all workers' counts add up.
func (n *Node) countSlices() (total float64) {
	for _, s := range n.worker.Reader.Following() {
		var pins []shard.Hold
		count := 0
		n.worker.Reader.Peek(s, func(c *shard.Catalog) {
			pins = c.Pins
			for _, id := range c.Datasets() {
				count += len(c.Dataset(id).Slices)
			}
		})
		if count > 0 && n.worker.Turn(s, pins) == 0 {
			total += float64(count)
		}
	}
	return total
}

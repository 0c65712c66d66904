package spread

import (
	"context"

	"github.com/lanternwatch/shardlog/internal/place"
	"github.com/lanternwatch/shardlog/internal/query/scan"
)

// FindHidden asks a node for the rows that deletes have newly hidden in all of the snapshots' blocks, as
// scan.Scanner.NewlyHidden gives them, in the snapshots' order. nil stands for this node. It must
// return soon after ctx ends, or after the node has gone silent.
type FindHidden func(ctx context.Context, node *place.Node, snapshots []scan.Snapshot) ([]scan.Hidden, error)

// NewlyHidden calls find for each part's block, on the nodes beside their copies if the blocks are many.
func NewlyHidden(ctx context.Context, fleet Fleet, rowsPerNode int64, parts []scan.Part, find FindHidden) ([]scan.Hidden, error) {
	items := make([]item, len(parts))
	for i, p := range parts {
		items[i] = item{snapshot: p.Snapshot, block: p.Block, rows: int64(p.Block.Rows), index: i}
	}
	h := &hiddenWork{find: find, found: make([]scan.Hidden, len(parts))}
	nodes := []*place.Node{nil}
	if rowsOf(items) >= 2*rowsPerNode {
		nodes = fleet.Choose(int(min(rowsOf(items)/rowsPerNode, maxNodes)))
	}
	shares := shareOut(fleet, items, nodes, make([]bool, len(items)))
	return h.found, runShares(ctx, shares, rowsPerNode/2, h)
}

// hiddenWork needs no lock, since each block is in one chunk at a time.
type hiddenWork struct {
	find  FindHidden
	found []scan.Hidden
}

func (h *hiddenWork) do(ctx context.Context, node *place.Node, items []item) (outcome, error) {
	found, err := h.find(ctx, node, snapshotsOf(items)) // which puts the items in the snapshots' order
	return outcome{keep: func(context.Context) error {
		for i, it := range items {
			h.found[it.index] = found[i]
		}
		return nil
	}}, err
}

// Whatever a helper fails at, the owner finds out for itself.
func (h *hiddenWork) isFinal(error) bool { return false }

// Parts returns a part for all of each of the snapshots' blocks, in their order.
func Parts(snapshots []scan.Snapshot) (parts []scan.Part) {
	for i := range snapshots {
		for _, b := range snapshots[i].Blocks {
			parts = append(parts, scan.Part{Snapshot: &snapshots[i], Block: b, Within: scan.Times(b)})
		}
	}
	return parts
}

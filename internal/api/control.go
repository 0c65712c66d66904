package api

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"slices"

	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/control"
)

const (
	// controlLenders is how many nodes are asked for the control state at a time.
	controlLenders      = 16
	maxControlCopyBytes = 256 << 20
)

// ControlCopies returns the control state of some of the file's nodes. Storage nodes
// are asked first, since they are restarted least often.
func (n *Nodes) ControlCopies(ctx context.Context, file *cluster.File) []control.Copy {
	var stores, others []cluster.Member
	for _, i := range rand.Perm(len(file.Nodes)) {
		switch node := file.Nodes[i]; {
		case node.Retired:
		case node.Role.Stores():
			stores = append(stores, node.Member)
		default:
			others = append(others, node.Member)
		}
	}
	lenders := slices.Concat(stores, others)
	lenders = lenders[:min(len(lenders), controlLenders)]

	copies := make([]control.Copy, len(lenders))
	forEachNode(ctx, len(lenders), func(ctx context.Context, i int) {
		body, err := n.exchange(ctx, http.MethodGet, lenders[i], "/v1/node/control", file.AdminToken, nil, maxControlCopyBytes)
		if err != nil || json.Unmarshal(body, &copies[i]) != nil {
			copies[i] = control.Copy{}
		}
	})
	return copies
}

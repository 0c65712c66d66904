package operator

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/log/recovery"
)

const (
	// controlLenders is how many nodes are asked for the control state at a time.
	controlLenders = 16
	// laterControlLenders is that for a node which has one already. All nodes may be asking at once, again and again.
	laterControlLenders = 4
	maxControlCopyBytes = 256 << 20
)

// ControlCopies returns the control state of some of the members, if they have read further than
// after. A node that starts asks storage nodes first, since they are restarted least often.
func (n *Nodes) ControlCopies(ctx context.Context, members []cluster.Member, adminToken string, after logtypes.Position) []control.Copy {
	var stores, others []cluster.Member
	for _, i := range rand.Perm(len(members)) {
		if m := members[i]; m.Role.Stores() && after == 0 {
			stores = append(stores, m)
		} else {
			others = append(others, m)
		}
	}
	lenders := slices.Concat(stores, others)
	lenders = lenders[:min(len(lenders), controlLenders)]
	if after > 0 {
		lenders = lenders[:min(len(lenders), laterControlLenders)]
	}

	copies := make([]control.Copy, len(lenders))
	forEachNode(ctx, len(lenders), func(ctx context.Context, i int) {
		body, err := n.exchange(ctx, http.MethodGet, lenders[i], fmt.Sprint("/v1/node/control?after=", after), adminToken, nil, maxControlCopyBytes)
		if err != nil || json.Unmarshal(body, &copies[i]) != nil {
			copies[i] = control.Copy{}
		}
	})
	return copies
}

// latestControlState returns the latest that this node or some others have, or nil. Every node follows the
// whole control log, so while one is still running, no tenant, revocation or change of members need be lost.
func (o *Operator) latestControlState(ctx context.Context) (latest *recovery.Image) {
	own, _ := o.View.Copy() // it is empty if the view has not loaded
	var lenders []cluster.Member
	for _, role := range cluster.Roles {
		lenders = append(lenders, o.activeNodes(role)...)
	}
	for _, c := range append(o.Nodes.ControlCopies(ctx, lenders, o.Cluster.AdminToken, 0), own) {
		if latest != nil && c.Position <= latest.Position {
			continue
		}
		if snapshot, err := c.Snapshot(); err == nil {
			latest = &recovery.Image{Position: c.Position, Snapshot: snapshot}
		}
	}
	return latest
}

// Unconfirmed names the nodes that may not have read the control log's latest record, such as a revocation.
func (o *Operator) Unconfirmed(ctx context.Context) ([]string, error) {
	positionOnly := fmt.Sprint("/v1/node/control?after=", uint64(math.MaxUint64))
	return o.View.Unconfirmed(ctx, func(ctx context.Context, m cluster.Member) (logtypes.Position, error) {
		var theirs control.Copy
		body, err := o.Nodes.call(ctx, http.MethodGet, m, positionOnly, o.Cluster.AdminToken)
		if err == nil {
			err = json.Unmarshal(body, &theirs)
		}
		return theirs.Position, err
	})
}

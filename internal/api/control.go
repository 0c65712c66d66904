package api

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/control"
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

// lendControl leaves out a state that the caller has already. While the control log is down, every node keeps asking.
func (s *server) lendControl(r *http.Request) (any, error) {
	after, err := strconv.ParseUint(cmp.Or(r.URL.Query().Get("after"), "0"), 10, 64)
	if err != nil {
		return nil, apierr.New(apierr.BadRequest, "after must be a position")
	}
	if pos := s.View.Position(); pos > 0 && pos <= logtypes.Position(after) {
		return control.Copy{Position: pos, State: []byte{}}, nil
	}
	return s.View.Copy()
}

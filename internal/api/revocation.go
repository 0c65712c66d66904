package api

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net/http"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/control"
)

// revocationReply answers a call that has ended tokens.
type revocationReply struct {
	// Unconfirmed names the nodes that may still honour them.
	Unconfirmed []string `json:"unconfirmed,omitempty"`
	// Made has the ids of the tokens that a revoked one made and that still work, and Ended of those that ended with it.
	Made  []string `json:"made,omitempty"`
	Ended []string `json:"ended,omitempty"`
}

// confirmRevocation takes the result of such a call.
func (s *server) confirmRevocation(ctx context.Context, err error) (revocationReply, error) {
	if err != nil {
		return revocationReply{}, err
	}
	positionOnly := fmt.Sprint("/v1/node/control?after=", uint64(math.MaxUint64))
	names, err := s.View.Unconfirmed(ctx, func(ctx context.Context, m cluster.Member) (logtypes.Position, error) {
		var theirs control.Copy
		body, err := s.Nodes.call(ctx, http.MethodGet, m, positionOnly, s.Cluster.AdminToken)
		if err == nil {
			err = json.Unmarshal(body, &theirs)
		}
		return theirs.Position, err
	})
	return revocationReply{Unconfirmed: names}, err
}

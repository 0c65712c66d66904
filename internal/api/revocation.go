package api

import (
	"context"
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
	names, err := s.operator.Unconfirmed(ctx)
	return revocationReply{Unconfirmed: names}, err
}

package blobclient

import (
	"context"
	"sync"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/placement"
	"github.com/lanternwatch/shardlog/internal/blob/protocol"
	"github.com/lanternwatch/shardlog/internal/rpc"
)

// Claims go to every node and are read from every node, since two clusters may have just one in common.

// heardClaims has what any node has ever told, so that a claim does not go away with its node.
type heardClaims struct {
	mu     sync.Mutex
	claims blob.Claims
}

func (h *heardClaims) add(more blob.Claims) blob.Claims {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.claims = h.claims.Merge(more, 32*blob.KeptClaims)
	return h.claims
}

// Claims implements blob.Claimable.
func (c *Client) Claims(ctx context.Context) (blob.Claims, error) { return c.exchangeClaims(ctx, nil) }

// AddClaim implements blob.Claimable. Nodes forget the earliest by themselves.
func (c *Client) AddClaim(ctx context.Context, claim blob.Claim, _ blob.Claims) error {
	_, err := c.exchangeClaims(ctx, blob.Claims{claim})
	return err
}

// exchangeClaims needs no more nodes than a delete does.
func (c *Client) exchangeClaims(ctx context.Context, added blob.Claims) (all blob.Claims, _ error) {
	ctx, cancel := context.WithTimeout(ctx, protocol.SearchTimeout)
	defer cancel()
	v, answers := c.view.Load(), 0
	var errs []error
	c.gather(ctx, v, protocol.MethodClaims, v.toAll(protocol.EncodeClaims(added)), func(_ placement.Node, b []byte, err error) {
		var theirs blob.Claims
		if err == nil {
			theirs, err = protocol.DecodeClaims(b)
		}
		if err != nil && rpc.CodeOf(err) != rpc.CodeNoMethod { // a node of the release before has none
			errs = append(errs, err)
			return
		}
		all = c.heard.add(theirs)
		answers++
	}, func() bool { return answers >= max(v.Majority(), len(v.nodes)/2) })
	if answers < v.Majority() {
		return nil, unavailable("claims", errs)
	}
	return all, nil
}

package notify

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"net/url"
	"time"

	"github.com/lanternwatch/shardlog/internal/shard"
)

// One host may lose its way to a target that the others can still reach. So when a call gets no reply, and a new connection
// can't be made either, another node makes the call. That node checks the address against its own policy.

const (
	// A connection is tried once a call has had no reply for probeAfter, and must be made within probeTimeout.
	probeAfter   = time.Second
	probeTimeout = 1500 * time.Millisecond
	// relayFor is how long the calls to such a host then go straight to another node.
	relayFor = time.Minute
	// maxRelayedBytes leaves out only the largest calls to an Alertmanager, which are otherwise never held whole.
	maxRelayedBytes = 4 << 20
)

// RelayedCall is a call that one node makes for another.
type RelayedCall struct {
	Tenant shard.TenantID
	URL    string
	Body   []byte
}

// RelayedReply is the target's. Status is zero if it took the call.
type RelayedReply struct {
	Status     int
	RetryAfter time.Duration
}

// PostRelayed makes another node's call. An error means that the target gave no reply.
func (c *Client) PostRelayed(ctx context.Context, call RelayedCall) (RelayedReply, error) {
	target, err := url.Parse(call.URL)
	if err != nil {
		return RelayedReply{}, errors.New("the URL is not valid")
	}
	release, err := c.acquireAll(ctx, slotKey{call.Tenant, target.Host, call.URL, true})
	if err != nil {
		return RelayedReply{}, err
	}
	defer release()
	err = c.post(ctx, target, func() io.Reader { return bytes.NewReader(call.Body) })
	if r, refused := errors.AsType[*refusal](err); refused {
		return RelayedReply{r.status, r.retryAfter}, nil
	}
	return RelayedReply{}, err
}

func hasReplied(err error) bool {
	_, refused := errors.AsType[*refusal](err)
	return err == nil || refused
}

// postOrRelay is post, through another node if this one can't connect.
func (c *Client) postOrRelay(ctx context.Context, tenant shard.TenantID, target *url.URL, body func() io.Reader) error {
	if c.Relay == nil {
		return c.post(ctx, target, body)
	}
	address := net.JoinHostPort(target.Hostname(), cmp.Or(target.Port(), map[string]string{"http": "80", "https": "443"}[target.Scheme]))
	if _, isCutOff := c.cutOff.Load(address); isCutOff {
		if err := c.relay(ctx, tenant, target, body); hasReplied(err) {
			return err
		}
		c.cutOff.Delete(address)
	}

	// The node's own call goes on meanwhile, since the target may only be slow to accept connections.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	own := make(chan error, 1)
	go func() {
		err := c.post(ctx, target, body)
		own <- err
		if hasReplied(err) {
			cancel()
		}
	}()
	select {
	case err := <-own:
		if hasReplied(err) {
			return err
		}
		own <- err
	case <-time.After(probeAfter):
	}
	if c.isUnreachable(ctx, address) {
		if err := c.relay(ctx, tenant, target, body); hasReplied(err) {
			c.cutOff.Store(address, nil)
			time.AfterFunc(relayFor, func() { c.cutOff.Delete(address) })
			return err
		}
	}
	return <-own
}

// isUnreachable reports whether the network keeps this node from an address. An address that the policy refuses is not that.
func (c *Client) isUnreachable(ctx context.Context, address string) bool {
	probing, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	conn, err := c.dial(probing, "tcp", address)
	if err == nil {
		_ = conn.Close() // nothing was sent
	}
	_, isNetworks := errors.AsType[net.Error](err)
	return isNetworks && ctx.Err() == nil
}

func (c *Client) relay(ctx context.Context, tenant shard.TenantID, target *url.URL, body func() io.Reader) error {
	whole, err := io.ReadAll(io.LimitReader(body(), maxRelayedBytes))
	if err != nil || len(whole) == maxRelayedBytes {
		return errors.New("the call is too large to be relayed")
	}
	reply, err := c.Relay(ctx, RelayedCall{tenant, target.String(), whole})
	if err == nil && reply.Status != 0 {
		return &refusal{reply.Status, reply.RetryAfter}
	}
	return err
}

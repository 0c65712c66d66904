package client

import (
	"context"
	"fmt"
	"net/http"
	"os"
)

// whileAlive returns a context that ends once the node at base has let a probe go unanswered for TryTimeout.
// It is for a reply that may rightly be silent for hours, so that no timeout could tell a paused node from a busy one.
// A probe that is refused says nothing: a node that is being drained still finishes its replies.
func (c *Client) whileAlive(ctx context.Context, base string) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for sleep(ctx, c.cfg.TryTimeout/4) {
			if c.isSilent(ctx, base) {
				cancel(fmt.Errorf("%s has not answered for %s", base, c.cfg.TryTimeout))
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}

func (c *Client) isSilent(ctx context.Context, base string) bool {
	ctx, cancel := context.WithTimeout(ctx, c.cfg.TryTimeout)
	defer cancel()
	probe, err := http.NewRequestWithContext(ctx, http.MethodHead, base+"/healthz", nil)
	if err != nil {
		return false
	}
	reply, err := c.cfg.HTTPClient.Do(probe)
	if err != nil {
		return os.IsTimeout(err)
	}
	reply.Body.Close()
	return false
}

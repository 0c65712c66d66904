package proxy

import (
	"context"
	"net"
	"net/http"
	"slices"

	"github.com/lanternwatch/shardlog/internal/api"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/httpserver"
)

// checkScraper refuses a request for /metrics that comes from beyond loopback, unless it has the admin token or any tenant's.
// Metrics matter most in an outage, so only a token that the nodes have not accepted before needs a query node.
func (p *Proxy) checkScraper(r *http.Request) error {
	if host, _, _ := net.SplitHostPort(r.RemoteAddr); isLoopback(host) {
		return nil
	}
	token, err := api.Bearer(r)
	if err != nil {
		return err
	}
	if slices.Contains(p.adminHashes, cluster.HashToken(token)) {
		httpserver.Authenticated(r.Context())
		return nil
	}
	ctx, cancel := context.WithTimeout(r.Context(), scrapeTimeout)
	defer cancel()
	question, err := http.NewRequestWithContext(ctx, http.MethodGet, p.nodes.Scheme()+"://node/v1/me", nil)
	if err != nil {
		return err
	}
	question.Host = r.Host
	question.Header.Set("Authorization", r.Header.Get("Authorization"))
	reply, err := p.roundTrip(question) // which records the node's verdict in p.tokens
	if err == nil {
		reply.Body.Close()
	}
	switch {
	case p.tokens.wereAccepted(r):
		return nil
	case err == nil && reply.StatusCode == http.StatusUnauthorized:
		return apierr.New(apierr.Unauthorized, "the token is unknown, has expired or was revoked")
	}
	return apierr.New(apierr.Unavailable, "no query node can verify the token now: try again")
}

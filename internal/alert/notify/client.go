package notify

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/rules"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// Calls under way are bounded for each tenant, and for each of its hosts and URLs, and not for the node
// as a whole. Tries that follow a failure have bounds of their own. So receivers that hang use up only their own share.
const (
	maxCallsPerURL    = 256
	maxCallsPerHost   = 512
	maxCallsPerTenant = 2048
	maxReplyBytes     = 16 << 10
)

// SenderHeader tells a cluster's front that a call is one of the cluster's own notifications, which it
// refuses. A Policy can't know every address that leads there, such as a load balancer's.
const SenderHeader = "Shardlog-Sender"

// SenderOf returns a cluster's SenderHeader, which does not give its ID away.
func SenderOf(clusterID string) string {
	sum := sha256.Sum256([]byte("sender " + clusterID))
	return fmt.Sprintf("%x", sum[:8])
}

// Client calls targets. It is safe for concurrent use.
type Client struct {
	// Sender, if set, goes in each call's SenderHeader.
	Sender string
	// PublicURL, if set, is where people reach the web page. Messages link to it.
	PublicURL string
	// Relay, if set, has another node make a call: see relay.go. It needs a client from NewClient.
	Relay func(context.Context, RelayedCall) (RelayedReply, error)

	http *http.Client
	dial func(ctx context.Context, network, address string) (net.Conn, error)
	// cutOff has the addresses that another node has lately reached, and this one has not.
	cutOff sync.Map

	mu    sync.Mutex
	slots map[slotKey]*slots
}

// slotKey names a tenant's URL, or with no URL its host, or with neither the tenant.
type slotKey struct {
	tenant    shard.TenantID
	host, url string
	isRetry   bool
}

type slots struct {
	taken chan struct{}
	users int
}

// NewClient returns a client that connects only where the policy allows. It uses no proxy,
// which would connect for it unchecked, and follows no redirect.
func NewClient(policy *Policy) *Client {
	c := NewClientOver(&http.Transport{
		DialContext:            policy.dial,
		TLSHandshakeTimeout:    10 * time.Second,
		DisableCompression:     true,
		MaxIdleConns:           1024,
		MaxIdleConnsPerHost:    64,
		IdleConnTimeout:        30 * time.Second,
		MaxResponseHeaderBytes: maxReplyBytes,
	})
	c.dial = policy.dial
	return c
}

// NewClientOver is for tests in virtual time, which a real connection would stop.
func NewClientOver(transport http.RoundTripper) *Client {
	return &Client{slots: map[slotKey]*slots{}, http: &http.Client{
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Transport:     transport,
	}}
}

// Close drops the connections that are kept for later calls.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// Send makes one call with a batch from NextBatch, Active or Ends, and returns nil if the
// address took it. Errors hold neither the URL, which may be a secret, nor the reply.
//
// readAt is when the reading of the log that gave the batch began. A Lease counts from
// then, and not from the call, so that no pause in between can make it last longer.
func (c *Client) Send(ctx context.Context, to rules.Address, batch []Message, readAt time.Time, isRetry bool) error {
	target, err := url.Parse(URLOf(to))
	if err != nil {
		return errors.New("the URL is not valid")
	}
	var whole []byte
	body := func() io.Reader { return bytes.NewReader(whole) }
	switch {
	case to.Type == Alertmanager:
		target.Path, target.RawPath = strings.TrimSuffix(target.Path, "/")+"/api/v2/alerts", ""
		body = func() io.Reader {
			return &alertmanagerBody{ctx: ctx, messages: batch, now: readAt, publicURL: c.PublicURL}
		}
	case to.Type == Slack:
		whole = slackBody(batch, c.PublicURL)
	case to.Type == PagerDuty:
		whole = batch[0].pagerDutyBody(to.RoutingKey, c.PublicURL)
	default:
		whole = batch[0].JSON(c.PublicURL)
	}

	release, err := c.acquireAll(ctx, slotKey{batch[0].rule.ID.Tenant, target.Host, URLOf(to), isRetry})
	if err != nil {
		return err
	}
	defer release()
	return c.postOrRelay(ctx, batch[0].rule.ID.Tenant, target, body)
}

// do keeps the URL out of its errors.
func (c *Client) do(request *http.Request) (*http.Response, error) {
	request.Header.Set("User-Agent", "Shardlog")
	if c.Sender != "" {
		request.Header.Set(SenderHeader, c.Sender)
	}
	reply, err := c.http.Do(request)
	if withURL, ok := errors.AsType[*url.Error](err); ok {
		return nil, errors.New(withoutQuotes(withURL.Err))
	}
	return reply, err
}

func (c *Client) post(ctx context.Context, target *url.URL, body func() io.Reader) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, target.String(), body())
	if err != nil {
		return errors.New("the URL is not valid")
	}
	if request.GetBody == nil { // Not every receiver takes a body of unknown length.
		request.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(body()), nil }
		request.ContentLength, err = io.Copy(io.Discard, body())
		if err != nil {
			return err
		}
	}
	request.Header.Set("Content-Type", "application/json")
	reply, err := c.do(request)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	// Reading a short body lets the connection be used again. One that may never end is not waited for.
	if reply.ContentLength > 0 && reply.ContentLength <= maxReplyBytes {
		_, _ = io.Copy(io.Discard, reply.Body)
	}
	if reply.StatusCode/100 != 2 {
		seconds, _ := strconv.ParseUint(reply.Header.Get("Retry-After"), 10, 32)
		return &refusal{reply.StatusCode, time.Duration(seconds) * time.Second}
	}
	return nil
}

type refusal struct {
	status     int
	retryAfter time.Duration
}

func (r *refusal) Error() string { return fmt.Sprint("the receiver answered ", r.status) }

// ErrCrowded means that a call was not made.
var ErrCrowded = errors.New("too many of the tenant's calls are waiting for their receivers")

// MayHaveTaken reports whether a receiver may act on a call that Send returned err for.
func MayHaveTaken(err error) bool {
	r, refused := errors.AsType[*refusal](err)
	return !errors.Is(err, ErrCrowded) && (!refused || r.status >= http.StatusInternalServerError) // a proxy may have passed it on
}

// RetryAfter returns the wait that Slack or PagerDuty asked for when it refused a call, up to a minute.
func RetryAfter(to rules.Address, err error) time.Duration {
	if r, ok := errors.AsType[*refusal](err); ok && (to.Type == Slack || to.Type == PagerDuty) {
		return min(r.retryAfter, time.Minute)
	}
	return 0
}

// acquireAll takes a slot of a URL, one of its host, and one of its tenant.
func (c *Client) acquireAll(ctx context.Context, ofURL slotKey) (release func(), err error) {
	ofHost := slotKey{tenant: ofURL.tenant, host: ofURL.host, isRetry: ofURL.isRetry}
	ofTenant := slotKey{tenant: ofURL.tenant, isRetry: ofURL.isRetry}
	limits := [...]int{maxCallsPerURL, maxCallsPerHost, maxCallsPerTenant}
	release = func() {}
	for i, key := range [...]slotKey{ofURL, ofHost, ofTenant} {
		releaseThis, err := c.acquire(ctx, key, limits[i])
		if err != nil {
			release()
			return nil, err
		}
		releaseOthers := release
		release = func() { releaseThis(); releaseOthers() }
	}
	return release, nil
}

func (c *Client) acquire(ctx context.Context, key slotKey, limit int) (release func(), err error) {
	c.mu.Lock()
	s := c.slots[key]
	if s == nil {
		s = &slots{taken: make(chan struct{}, limit)}
		c.slots[key] = s
	}
	s.users++
	c.mu.Unlock()
	leave := func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		s.users--
		if s.users == 0 {
			delete(c.slots, key)
		}
	}
	select {
	case s.taken <- struct{}{}:
		return func() { <-s.taken; leave() }, nil
	case <-ctx.Done():
		leave()
		return nil, ErrCrowded
	}
}

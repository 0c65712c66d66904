// Package client talks to a Shardlog cluster. Every call is retried across the
// given addresses until it has a definite answer or its context ends, and every
// call that writes carries a UUIDv7 key, so a retry never counts twice.
//
//	c, err := client.New(client.Config{URLs: []string{"http://127.0.0.1:7400"}, Token: token})
//	w := c.NewWriter("requests", client.WriterConfig{})
//	err = w.Write(ctx, map[string]any{"service": "checkout", "status": 200})
//	err = w.Close(ctx)
//	answer, err := c.Query(ctx, client.Query{SQL: "SELECT count(*) FROM requests"})
package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/client/affinity"
)

// Config says where a cluster is and who is calling.
type Config struct {
	// URLs are addresses that take any call, as that of `shardlog up` does, or
	// the ingest nodes' if QueryURLs is set.
	URLs []string
	// QueryURLs, if set, are where the calls that read go.
	QueryURLs []string
	Token     string
	// TryTimeout bounds one try at a write, and is added to a query's own
	// timeout. The default is 15 s.
	TryTimeout time.Duration
	// RetryFor is how long a call keeps being retried. The default is 2 minutes.
	// Keep it within the cluster's key window. Any call but a batch tries each
	// address once, however long that takes.
	RetryFor time.Duration
	// CAFile is a certificate authority to trust in place of the system's: the
	// ca.crt that `shardlog certs` made.
	CAFile string
	// Epoch, if set, is named in every write. After a restore or an accepted loss, that is your word that none of
	// them is a harmful replay. Without it, the client names the epoch only in the calls whose keys it makes
	// itself, which have never been acknowledged. One under your own key may get "epoch_required".
	Epoch string
	// HTTPClient replaces the default one, and CAFile with it. Redirects are never followed.
	HTTPClient *http.Client
}

// Client is safe for concurrent use.
type Client struct {
	cfg           Config
	writes, reads *endpoints
	// epoch is the last that the cluster has asked for.
	epoch *atomic.Pointer[string]
}

// endpoints sticks to one address until it fails. A call's first try may be steered to another.
type endpoints struct {
	urls    []string
	current atomic.Uint32
	router  affinity.Router
	retries retryBudget
}

// steeredTimeout takes the place of a longer TryTimeout in a steered try. One silent
// node would otherwise hold up every sender, and not only those that were sticking to it.
const steeredTimeout = 3 * time.Second

// cordonHeader is on the replies of a node that is stopping, warming or slow, and wants calls to go elsewhere.
const cordonHeader = "Shardlog-Cordon"

// leave moves on to the next address, if the current one is this.
func (e *endpoints) leave(url string) {
	if at := e.current.Load(); e.urls[int(at)%len(e.urls)] == url {
		e.current.CompareAndSwap(at, at+1)
	}
}

func newEndpoints(urls []string) (*endpoints, error) {
	if len(urls) == 0 {
		return nil, errors.New("shardlog: no URL was given")
	}
	e := &endpoints{}
	for _, raw := range urls {
		if u, err := url.Parse(raw); err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
			return nil, fmt.Errorf("shardlog: %q is not a URL like http://host:port", raw)
		}
		e.urls = append(e.urls, strings.TrimRight(raw, "/"))
	}
	e.current.Store(rand.Uint32N(uint32(len(urls))))
	return e, nil
}

// New returns a client. It connects when it is first used.
func New(cfg Config) (*Client, error) {
	cfg.TryTimeout = cmp.Or(cfg.TryTimeout, 15*time.Second)
	cfg.RetryFor = cmp.Or(cfg.RetryFor, 2*time.Minute)
	if cfg.HTTPClient == nil {
		var err error
		cfg.HTTPClient, err = httpClientTrusting(cfg.CAFile)
		if err != nil {
			return nil, err
		}
	}
	// A redirect would turn a call into another: the same DELETE on a shorter path, or a GET that changes nothing and says 200.
	direct := *cfg.HTTPClient
	direct.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	cfg.HTTPClient = &direct
	if len(cfg.QueryURLs) == 0 {
		cfg.QueryURLs = cfg.URLs
	}
	writes, err := newEndpoints(cfg.URLs)
	if err != nil {
		return nil, err
	}
	reads, err := newEndpoints(cfg.QueryURLs)
	if err != nil {
		return nil, err
	}
	return &Client{cfg: cfg, writes: writes, reads: reads, epoch: new(atomic.Pointer[string])}, nil
}

var sharedHTTPClient = &http.Client{Transport: &http.Transport{
	Proxy:               http.ProxyFromEnvironment,
	MaxIdleConnsPerHost: 64,
	IdleConnTimeout:     time.Minute,
}}

func httpClientTrusting(caFile string) (*http.Client, error) {
	if caFile == "" {
		return sharedHTTPClient, nil
	}
	pem, err := os.ReadFile(caFile)
	if err != nil {
		return nil, fmt.Errorf("shardlog: %w", err)
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(pem) {
		return nil, fmt.Errorf("shardlog: %s holds no certificate", caFile)
	}
	transport := sharedHTTPClient.Transport.(*http.Transport).Clone()
	transport.TLSClientConfig = &tls.Config{RootCAs: roots}
	return &http.Client{Transport: transport}, nil
}

// WithToken returns a client of the same cluster that calls as someone else.
func (c *Client) WithToken(token string) *Client {
	other := *c
	other.cfg.Token = token
	return &other
}

// WithEpoch returns a client of the same cluster with another Config.Epoch.
func (c *Client) WithEpoch(epoch string) *Client {
	other := *c
	other.cfg.Epoch = epoch
	return &other
}

// epochFor returns the epoch that a call may name, if any.
func (c *Client) epochFor(k call) string {
	if asked := c.epoch.Load(); asked != nil && k.unacknowledged {
		return *asked
	}
	return c.cfg.Epoch
}

// Error is a refusal by the cluster.
type Error struct {
	Status int `json:"-"`
	// Code is one of the API's codes, such as "bad_event".
	Code          string `json:"code"`
	Message       string `json:"message"`
	MissingShards []int  `json:"missing_shards"`
	// Epoch goes with "epoch_required": see Config.Epoch.
	Epoch string `json:"epoch"`
	// NewFields goes with a "quota_exceeded" for a batch's fields, and has some of its new names.
	NewFields []string `json:"new_fields"`
	// First and Next go with "offset_mismatch": see OffsetMismatch.
	First uint64 `json:"first"`
	Next  uint64 `json:"next"`

	retryAfter time.Duration
}

func (e *Error) Error() string { return e.Code + ": " + e.Message }

// ErrOutcomeUnknown is in the chain of an error from a write that may have
// taken effect all the same. Sending it again under the same key is safe.
var ErrOutcomeUnknown = errors.New("it may or may not have been saved")

// call is one request, which may be sent many times.
type call struct {
	method, path string
	header       http.Header
	body         []byte
	isRead       bool
	// isKeyless is set for a write that counts once without a key.
	isKeyless bool
	// unacknowledged is set if the key was made for this call, which then can't be a replay.
	unacknowledged bool
	// extraTime is how long the cluster was told that it may take.
	extraTime time.Duration
	// stream, if set, reads a success in place of the JSON decoder.
	stream func(*http.Response) error
	// timeout bounds one try, and onReply, if set, gets the header of its reply.
	timeout time.Duration
	onReply func(http.Header)
}

func (c *Client) callJSON(ctx context.Context, k call, request, reply any) error {
	if request != nil {
		var err error
		k.body, err = json.Marshal(request)
		if err != nil {
			return err
		}
		if k.header == nil {
			k.header = http.Header{}
		}
		k.header.Set("Content-Type", "application/json")
	}
	k.isRead = k.isRead || k.method == http.MethodGet
	return c.do(ctx, k, reply)
}

func (c *Client) do(ctx context.Context, k call, reply any) error {
	if err := checkPath(k.path); err != nil {
		return err
	}
	to := c.writes
	if k.isRead {
		to = c.reads
	}
	// With a key, a repeat is told what the first try did, and a try that was held up does nothing.
	if !k.isRead && !k.isKeyless && k.header.Get("Idempotency-Key") == "" {
		k.header = k.header.Clone()
		if k.header == nil {
			k.header = http.Header{}
		}
		k.header.Set("Idempotency-Key", NewKey())
	}
	to.retries.earn()
	giveUp := time.Now().Add(c.cfg.RetryFor)
	mayHaveWritten, distrusts, maySteer := false, 0, len(k.body) <= affinity.MaxBodyBytes
	for tries, backoff := 1, 25*time.Millisecond; ; tries++ {
		at := to.current.Load()
		steered, err := c.trySteered(ctx, to, to.urls[int(at)%len(to.urls)], maySteer, k, reply)
		maySteer = false
		if err == nil {
			return nil
		}
		refusal, refused := errors.AsType[*Error](err)
		// A node that is not trusted was sent nothing, and waiting will not change its certificate.
		_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
		if untrusted && !steered {
			distrusts++
		}
		mayHaveWritten = mayHaveWritten || !k.isRead && !untrusted && !neverConnected(err) && (!refused || refusal.Status >= 500)
		hopeless := distrusts == tries && tries >= len(to.urls)
		if (!refused || refusal.passes(k)) && !hopeless {
			// Past the budget, a refused call waits. A write that was refused for load then goes the same way. Another address would only pass it on.
			isPastBudget := refused && !to.retries.spend()
			staysPut := isPastBudget && refusal.Status == http.StatusTooManyRequests && !k.isRead
			if steered && !staysPut && ctx.Err() == nil && (k.isRead || time.Now().Before(giveUp)) {
				tries-- // The usual address has not had its turn.
				continue
			}
			if staysPut {
				maySteer = steered
			} else {
				to.current.CompareAndSwap(at, at+1)
			}
			var wait time.Duration
			if isPastBudget || tries%len(to.urls) == 0 { // or every address has had its turn
				wait, backoff = backoff, min(2*backoff, 2*time.Second)
				if refused {
					wait = max(wait, refusal.retryAfter)
				}
				wait += rand.N(wait / 2)
			}
			// A silent address uses up a whole TryTimeout, which may be more than RetryFor.
			// Only a batch is held to that strictly, since it must stay within the key window.
			untried := tries < len(to.urls) && !staysPut && !strings.HasSuffix(k.path, "/events")
			if (untried || time.Now().Add(wait).Before(giveUp)) && sleep(ctx, wait) {
				continue
			}
		}
		if ctx.Err() != nil && !errors.Is(err, ctx.Err()) {
			err = fmt.Errorf("%w, after %w", ctx.Err(), err)
		}
		if mayHaveWritten {
			err = fmt.Errorf("%w (%w)", err, ErrOutcomeUnknown)
		}
		return err
	}
}

// checkPath refuses a name that a server or a proxy might resolve to another call's path.
func checkPath(path string) error {
	path, _, _ = strings.Cut(path, "?")
	for part := range strings.SplitSeq(strings.TrimPrefix(path, "/"), "/") {
		if part == "" || part == "." || part == ".." {
			return &Error{Status: http.StatusBadRequest, Code: "bad_request", Message: fmt.Sprintf("%q is not a name or an id", part)}
		}
	}
	return nil
}

func neverConnected(err error) bool {
	op, ok := errors.AsType[*net.OpError](err)
	return ok && op.Op == "dial"
}

// passes reports whether the same request may yet succeed. A query that ran
// out of its own time would only do so again.
func (e *Error) passes(k call) bool {
	if k.isRead && e.Code == "timeout" {
		return false
	}
	return e.Status >= 500 || e.Status == http.StatusTooManyRequests || e.Status == http.StatusRequestTimeout
}

// trySteered makes a try, and reports whether the cluster's hints have led it to another address than the usual one.
func (c *Client) trySteered(ctx context.Context, to *endpoints, usual string, maySteer bool, k call, reply any) (steered bool, err error) {
	k.timeout = c.cfg.TryTimeout + k.extraTime
	if len(to.urls) == 1 {
		return false, c.tryInEpoch(ctx, usual, k, reply)
	}
	like, base := affinity.CallOf(c.cfg.Token, k.path, k.header), usual
	if picked := to.router.Pick(like, to.urls); maySteer && picked != "" && picked != usual {
		base, k.timeout = picked, min(c.cfg.TryTimeout, steeredTimeout)+k.extraTime
	}
	var header http.Header
	onReply := k.onReply
	k.onReply = func(h http.Header) {
		header = h
		if onReply != nil {
			onReply(h)
		}
	}
	err = c.tryInEpoch(ctx, base, k, reply)
	if refusal, refused := errors.AsType[*Error](err); refused && refusal.Status >= 500 && refusal.passes(k) {
		header = nil
	}
	if err == nil && header.Get(cordonHeader) != "" {
		to.leave(base)
		header = nil
	}
	to.router.LearnFrom(base, like, header)
	return base != usual, err
}

// tryInEpoch goes once more if it is asked for an epoch that the call may name.
func (c *Client) tryInEpoch(ctx context.Context, base string, k call, reply any) error {
	err := c.try(ctx, base, k, c.epochFor(k), reply)
	if refusal, ok := errors.AsType[*Error](err); ok && refusal.Epoch != "" && k.unacknowledged {
		c.epoch.Store(&refusal.Epoch)
		return c.try(ctx, base, k, refusal.Epoch, reply)
	}
	return err
}

func (c *Client) try(ctx context.Context, base string, k call, epoch string, reply any) error {
	ctx, cancel := context.WithTimeout(ctx, k.timeout)
	defer cancel()
	if k.stream != nil && len(c.reads.urls) > 1 {
		ctx, cancel = c.whileAlive(ctx, base)
		defer cancel()
	}
	req, err := http.NewRequestWithContext(ctx, k.method, base+k.path, bytes.NewReader(k.body))
	if err != nil {
		return err
	}
	// Without GetBody, net/http never resends by itself, so do sees every try.
	req.GetBody = nil
	if k.header != nil {
		req.Header = k.header.Clone()
	}
	req.Header.Set("Authorization", "Bearer "+c.cfg.Token)
	if epoch != "" {
		req.Header.Set("Shardlog-Epoch", epoch)
	}
	resp, err := c.cfg.HTTPClient.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if k.onReply != nil {
		k.onReply(resp.Header)
	}
	if k.stream != nil && resp.StatusCode == http.StatusOK {
		return k.stream(resp)
	}
	body, err := io.ReadAll(resp.Body)
	if err != nil {
		return err
	}
	if resp.StatusCode != http.StatusOK && (resp.StatusCode != http.StatusNoContent || k.path != remoteWritePath) {
		return parseError(resp, body)
	}
	if reply == nil {
		return nil
	}
	dec := json.NewDecoder(bytes.NewReader(body))
	dec.UseNumber()
	return dec.Decode(reply)
}

func parseError(resp *http.Response, body []byte) *Error {
	var reply struct{ Error Error }
	if json.Unmarshal(body, &reply) != nil || reply.Error.Code == "" {
		reply.Error = Error{Code: "http", Message: resp.Status} // from a load balancer, say
		var ofPrometheus struct {                               // It has Shardlog's other fields beside its text.
			Error
			Text string `json:"error"`
		}
		if json.Unmarshal(body, &ofPrometheus) == nil && ofPrometheus.Code != "" && ofPrometheus.Text != "" {
			reply.Error = ofPrometheus.Error
			reply.Error.Message = ofPrometheus.Text
		}
		if resp.Request != nil && strings.HasSuffix(resp.Request.URL.Path, remoteWritePath) && len(body) > 0 { // Its errors are plain text.
			reply.Error.Message = fmt.Sprintf("%.1000s", bytes.TrimSpace(body))
		}
		if bytes.Contains(body, []byte("to an HTTPS server")) {
			reply.Error.Message = "this address speaks TLS: use https://"
		}
		if to := resp.Header.Get("Location"); to != "" {
			reply.Error.Message += ": redirects are not followed, so give the address of " + to
		}
	}
	reply.Error.Status = resp.StatusCode
	if seconds, err := strconv.Atoi(resp.Header.Get("Retry-After")); err == nil {
		reply.Error.retryAfter = time.Duration(seconds) * time.Second
	}
	return &reply.Error
}

func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

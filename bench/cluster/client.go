package cluster

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/client/affinity"
)

// A Request is one call of the HTTP API.
type Request struct {
	Method, Path string
	Token        string
	Key          string // the Idempotency-Key
	Type         string // the Content-Type; JSON if empty
	Encoding     string
	Dataset      string // for OTLP
	Body         []byte

	// Lean halves the CPU time of a small request. The reply then has only leanHeaders,
	// and a try ends at its context's deadline or when the client is closed, but not when the context is cancelled.
	Lean bool
	// Slots, if set, bounds the tries in flight of the requests that share it.
	Slots chan struct{}
	// MayRetry, if set, is asked before Insist waits until a time to try again.
	MayRetry func(at time.Time) bool
}

func (r *Request) setHeaders(set func(name, value string)) {
	optional := func(name, value string) {
		if value != "" {
			set(name, value)
		}
	}
	set("Content-Type", cmp.Or(r.Type, "application/json"))
	optional("Content-Encoding", r.Encoding)
	optional("Shardlog-Dataset", r.Dataset)
	optional("Idempotency-Key", r.Key)
	if r.Token != "" {
		set("Authorization", "Bearer "+r.Token)
	}
}

const (
	dialTimeout      = 2 * time.Second
	writeBufferBytes = 32 << 10 // most batches in one write
)

// A Reply is the last reply to a request, and what happened to the tries before it.
type Reply struct {
	Status int // 0 if no node replied
	Header http.Header
	Body   []byte
	// FirstLine is when that had come, if the body is NDJSON.
	FirstLine time.Time
	// Refusal is the first error that a node replied with, even if a later try worked.
	Refusal error
	// Unsure says that some try ended with an unknown outcome.
	Unsure     bool
	retryAfter time.Duration
}

// An Error is an error reply.
type Error struct {
	Status  int
	Code    string `json:"code"`
	Message string `json:"message"`
}

func (e *Error) Error() string { return fmt.Sprintf("%d %s: %s", e.Status, e.Code, e.Message) }

// A Client calls ingest and query nodes directly. It is safe for concurrent use.
type Client struct {
	Cluster       *Cluster
	http          *http.Client
	ingest, query *balancer
	stop          context.CancelFunc
	dropped       atomic.Int64
}

// NewClient returns a client, which must be closed.
func NewClient(c *Cluster) *Client {
	ctx, stop := context.WithCancel(context.Background())
	client := &http.Client{Transport: &http.Transport{
		DialContext:         (&net.Dialer{Timeout: dialTimeout}).DialContext,
		MaxIdleConnsPerHost: 512,
		IdleConnTimeout:     30 * time.Second,
		DisableCompression:  true,
		TLSClientConfig:     c.tls,
		WriteBufferSize:     writeBufferBytes,
	}}
	balance := func(role string) *balancer { return newBalancer(ctx, client, c.tls, c.Find(role), c.Hosts != nil) }
	return &Client{Cluster: c, http: client, ingest: balance("ingest"), query: balance("query"), stop: stop}
}

// Add has calls go to more nodes.
func (c *Client) Add(nodes []Node) {
	added := Cluster{Nodes: nodes}
	c.ingest.add(added.Find("ingest"))
	c.query.add(added.Find("query"))
}

// Dropped counts the tries that reached a node and got no reply. Call hides those by trying another.
func (c *Client) Dropped() int64 { return c.dropped.Load() }

// Close ends the client's probes and connections.
func (c *Client) Close() {
	c.stop()
	c.http.CloseIdleConnections()
}

// Call sends a request until some node replies, or ctx ends. It returns an *Error unless that reply is a 200.
func (c *Client) Call(ctx context.Context, r *Request) (Reply, error) {
	nodes := c.ingest
	if r.Method == http.MethodGet || r.Path == "/v1/query" {
		nodes = c.query
	}
	var failed *backend
	unsure, steers := false, len(r.Body) <= affinity.MaxBodyBytes
	like := affinity.CallOf(r.Token, r.Path, http.Header{"Idempotency-Key": {r.Key}, "Shardlog-Dataset": {r.Dataset}})
	for try := 0; ; try++ {
		be := nodes.pick(failed)
		if try == 0 && steers {
			be = cmp.Or(nodes.hinted(like), be)
		}
		reply, err := nodes.try(ctx, be, r)
		if steers && ctx.Err() == nil {
			nodes.router.LearnFrom(be.url, like, reply.Header)
		}
		dial, _ := errors.AsType[*net.OpError](err)
		neverSent := dial != nil && dial.Op == "dial"
		unsure = unsure || reply.Status >= 500 || reply.Status == 0 && !neverSent
		reply.Unsure = unsure
		if reply.Status == 0 || reply.Status == http.StatusServiceUnavailable {
			go nodes.suspect(be)
		}
		if reply.Status != 0 {
			reply.Refusal = err
			return reply, err
		}
		if !neverSent && ctx.Err() == nil {
			c.dropped.Add(1)
		}
		failed = be
		mostSteps := 10
		if r.Lean { // Tens of thousands may be waiting for a node to come back.
			mostSteps = 50
		}
		if !Sleep(ctx.Done(), time.Now().Add(time.Duration(min(try, mostSteps))*10*time.Millisecond)) || ctx.Err() != nil {
			return reply, fmt.Errorf("no reply: %w", errors.Join(ctx.Err(), err))
		}
	}
}

// Insist is Call, repeated after each 429 or 5xx until ctx ends. If giveUp is
// set, it also stops then, provided that no try can have been saved.
func (c *Client) Insist(ctx context.Context, r *Request, giveUp time.Time) (Reply, error) {
	var earlier Reply
	for {
		reply, err := c.Call(ctx, r)
		reply.Unsure = reply.Unsure || earlier.Unsure
		if earlier.Refusal != nil {
			reply.Refusal = earlier.Refusal
		}
		if reply.Status != http.StatusTooManyRequests && reply.Status < 500 {
			return reply, err
		}
		next := time.Now().Add(reply.retryAfter + rand.N(200*time.Millisecond))
		if !reply.Unsure && !giveUp.IsZero() && next.After(giveUp) || r.MayRetry != nil && !r.MayRetry(next) || !Sleep(ctx.Done(), next) {
			return reply, err
		}
		earlier = reply
	}
}

// JSON insists on a call with a JSON body (none if in is nil), and decodes the reply into out, if set.
func (c *Client) JSON(ctx context.Context, method, path, token string, in, out any) error {
	r := &Request{Method: method, Path: path, Token: token}
	var err error
	if in != nil {
		r.Body, err = json.Marshal(in)
		if err != nil {
			return err
		}
	}
	reply, err := c.Insist(ctx, r, time.Time{})
	if err == nil && out != nil {
		err = json.Unmarshal(reply.Body, out)
	}
	if err != nil {
		return fmt.Errorf("%s %s: %w", method, path, err)
	}
	return nil
}

// NewTenant creates a tenant, and returns a token with every scope.
func (c *Client) NewTenant(ctx context.Context, name string) (string, error) {
	path, admin := "/v1/tenants/"+name, c.Cluster.AdminToken
	if err := c.JSON(ctx, http.MethodPut, path, admin, struct{}{}, nil); err != nil {
		return "", err
	}
	var made struct{ Token string }
	err := c.JSON(ctx, http.MethodPost, path+"/tokens", admin, map[string]any{"scopes": []string{"ingest", "query", "manage"}}, &made)
	return made.Token, err
}

// exchange makes one try. The reply's status is 0 unless all of it arrived.
func exchange(ctx context.Context, client *http.Client, url string, r *Request) (Reply, error) {
	req, err := http.NewRequestWithContext(ctx, r.Method, url+r.Path, bytes.NewReader(r.Body))
	if err != nil {
		return Reply{}, err
	}
	req.GetBody = nil // a retry inside net/http would hide a try of unknown outcome
	r.setHeaders(func(name, value string) { req.Header[name] = []string{value} })
	resp, err := client.Do(req)
	if err != nil {
		return Reply{}, err
	}
	defer resp.Body.Close()
	body := bytes.NewBuffer(make([]byte, 0, min(max(resp.ContentLength, 0), 1<<20)+bytes.MinRead))
	var firstLine time.Time
	rest := io.Reader(resp.Body)
	if resp.Header.Get("Content-Type") == "application/x-ndjson" {
		lines := bufio.NewReader(rest)
		line, _ := lines.ReadBytes('\n') // The next read meets any error again.
		body.Write(line)
		firstLine, rest = time.Now(), lines
	}
	if _, err := body.ReadFrom(rest); err != nil {
		return Reply{}, err
	}
	reply, err := replyOf(resp.StatusCode, resp.Header, body.Bytes())
	reply.FirstLine = firstLine
	return reply, err
}

// replyOf also returns an *Error unless the status is 200.
func replyOf(status int, header http.Header, body []byte) (Reply, error) {
	reply := Reply{Status: status, Header: header, Body: body}
	if reply.Status == http.StatusOK {
		return reply, nil
	}
	seconds, _ := strconv.Atoi(header.Get("Retry-After"))
	reply.retryAfter = time.Duration(seconds) * time.Second
	var refusal struct{ Error Error }
	if json.Unmarshal(reply.Body, &refusal) != nil {
		refusal.Error.Message = fmt.Sprintf("%.200s", reply.Body)
	}
	refusal.Error.Status = reply.Status
	return reply, &refusal.Error
}

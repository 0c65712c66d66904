package operator

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/httpserver"
)

const (
	probeTimeout   = 2 * time.Second
	probesAtOnce   = 64
	probeIdleAfter = 10 * time.Second
	// maxReplyBytes bounds an ordinary reply of a node.
	maxReplyBytes = 2 << 20
)

// ErrNotReady means that a node answered, and said no.
var ErrNotReady = errors.New("not ready")

// ErrDegraded goes with ErrNotReady if the node has started and serves what it can. Waiting
// for it would not help: something that it depends on, such as the blob store, is at fault.
var ErrDegraded = errors.New("degraded")

// ErrSlow goes with ErrDegraded if the node's machine keeps stalling.
var ErrSlow = errors.New("its machine is slow")

// DegradedHeader marks such a reply from /readyz.
const DegradedHeader = "Shardlog-Degraded"

// WantedHeader names the node that a call from another node is meant for.
const WantedHeader = "Shardlog-Node"

// ClusterHeader carries Nodes.Cluster. A restored or copied cluster has the original's admin token, and may have its
// addresses. Its nodes must not take their control state, or their evidence for a recovery, from the original's.
const ClusterHeader = "Shardlog-Cluster"

// Nodes calls nodes' HTTP ports.
type Nodes struct {
	client *http.Client
	tls    *tls.Config
	// Cluster, if set, is the cluster.File's Lineage. Nodes of another then refuse the admin's calls.
	Cluster string
}

// NewNodes takes a nil config for a cluster without TLS.
func NewNodes(config *tls.Config) *Nodes {
	transport := &http.Transport{IdleConnTimeout: probeIdleAfter, DisableCompression: true, TLSClientConfig: config}
	return &Nodes{client: &http.Client{Transport: transport}, tls: config}
}

// Of has n call only listeners that are the cluster's nodes, as it must if it sends a token. It returns n.
func (n *Nodes) Of(file *cluster.File) *Nodes {
	n.client.Transport.(*http.Transport).DialContext = httpserver.DialNodes(file)
	return n
}

// Scheme is "http" or "https".
func (n *Nodes) Scheme() string {
	if n.tls != nil {
		return "https"
	}
	return "http"
}

// Probe returns nil if the node is ready.
func (n *Nodes) Probe(ctx context.Context, m cluster.Member) error {
	_, err := n.call(ctx, http.MethodGet, m, "/readyz", "")
	return err
}

// ProbeAll returns what Probe says of each member.
func (n *Nodes) ProbeAll(ctx context.Context, members []cluster.Member) []error {
	errs := make([]error, len(members))
	forEachNode(ctx, len(members), func(ctx context.Context, i int) { errs[i] = n.Probe(ctx, members[i]) })
	return errs
}

func forEachNode(ctx context.Context, n int, ask func(ctx context.Context, i int)) {
	var g errgroup.Group
	g.SetLimit(probesAtOnce)
	for i := range n {
		g.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, probeTimeout)
			defer cancel()
			ask(ctx, i)
			return nil
		})
	}
	_ = g.Wait() // none fails
}

// forEachNodeUntil is forEachNode, but a call that has had its turn may go on until the deadline.
// It makes way for the next meanwhile, so that the waits for many silent nodes don't add up.
func forEachNodeUntil(ctx context.Context, deadline time.Time, n int, ask func(ctx context.Context, i int)) {
	var calls sync.WaitGroup
	forEachNode(ctx, n, func(turn context.Context, i int) {
		call, cancel := context.WithTimeout(ctx, max(time.Until(deadline), probeTimeout))
		calls.Go(func() {
			defer cancel()
			ask(call, i)
		})
		select {
		case <-call.Done():
		case <-turn.Done():
		}
	})
	calls.Wait()
}

func (n *Nodes) call(ctx context.Context, method string, m cluster.Member, path, token string) ([]byte, error) {
	return n.send(ctx, method, m, path, token, nil)
}

func (n *Nodes) send(ctx context.Context, method string, m cluster.Member, path, token string, request io.Reader) ([]byte, error) {
	return n.exchange(ctx, method, m, path, token, request, maxReplyBytes)
}

// exchange returns the body of a 200 reply, cut off at maxBytes.
func (n *Nodes) exchange(ctx context.Context, method string, m cluster.Member, path, token string, request io.Reader, maxBytes int64) ([]byte, error) {
	ctx = httpserver.WithAddressee(ctx, m.Name)
	req, err := http.NewRequestWithContext(ctx, method, n.Scheme()+"://"+m.HTTP+path, request)
	if err != nil {
		return nil, err
	}
	req.Header.Set(WantedHeader, m.Name)
	if token != "" {
		req.Header.Set("Authorization", "Bearer "+token)
	}
	if n.Cluster != "" {
		req.Header.Set(ClusterHeader, n.Cluster)
	}
	if logs, ok := ctx.Value(onlyLogsKey{}).(string); ok {
		req.Header.Set(OnlyLogsHeader, logs)
	}
	resp, err := n.client.Do(req)
	if e, ok := errors.AsType[*url.Error](err); ok {
		return nil, fmt.Errorf("no answer: %w", e.Err)
	}
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(io.LimitReader(resp.Body, maxBytes))
	if err != nil || resp.StatusCode == http.StatusOK {
		return body, err
	}
	var reply struct{ Error struct{ Message string } }
	if json.Unmarshal(body, &reply) != nil {
		reply.Error.Message = resp.Status
	}
	if resp.Header.Get(httpserver.CordonHeader) == httpserver.CordonSlow {
		return nil, fmt.Errorf("%w: %w: %w", ErrNotReady, ErrDegraded, ErrSlow)
	}
	if resp.Header.Get(DegradedHeader) != "" {
		return nil, fmt.Errorf("%w: %w: %s", ErrNotReady, ErrDegraded, strings.TrimPrefix(reply.Error.Message, ErrDegraded.Error()+": "))
	}
	return nil, fmt.Errorf("%w: %s", ErrNotReady, reply.Error.Message)
}

func callEach(ctx context.Context, nodes []cluster.Member, call func(ctx context.Context, i int)) {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for i := range nodes {
		calls.Go(func() { call(ctx, i) })
	}
	calls.Wait()
}

package api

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

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/cluster"
)

const (
	probeTimeout   = 2 * time.Second
	probesAtOnce   = 64
	probeIdleAfter = 10 * time.Second
)

type nodeStatus struct {
	Ready    bool          `json:"ready"`
	Problem  string        `json:"problem,omitempty"`
	Warning  string        `json:"warning,omitempty"`
	Versions version.Range `json:"versions,omitzero"`
	// ViewAgeSeconds is how long ago the control log last confirmed the node's view.
	ViewAgeSeconds float64            `json:"view_age_seconds,omitempty"`
	Detail         any                `json:"detail,omitempty"`
	Vitals         map[string]float64 `json:"vitals,omitempty"`
}

// routeNode adds the calls that every node answers about itself.
func (s *server) routeNode() {
	ok := map[string]string{"status": "ok"}
	s.handle("GET /healthz", func(*http.Request) (any, error) { return ok, nil })
	s.handleWith("GET /readyz", func(*http.Request) (any, error) { return ok, s.health() }, func(w http.ResponseWriter, _ *http.Request, err error) {
		if errors.Is(err, ErrDegraded) {
			w.Header().Set(degradedHeader, "true")
		}
		WriteError(w, err)
	})
	s.handle("GET "+proofPath, func(*http.Request) (any, error) { return serveProof(s.Cluster.Secret, s.Name), nil })
	s.handleAdmin("GET /v1/node", func(*http.Request) (any, error) {
		status := nodeStatus{Ready: true}
		if err := s.health(); err != nil {
			status = nodeStatus{Problem: apierr.From(err).Message}
		}
		if s.Warning != nil {
			status.Warning = s.Warning()
		}
		if s.Detail != nil {
			status.Detail = s.Detail()
		}
		status.ViewAgeSeconds = s.View.Age().Truncate(time.Second).Seconds()
		if s.Versions != nil {
			status.Versions = s.Versions.Spoken()
		}
		status.Vitals = s.vitals()
		return status, nil
	})
	s.handleAdmin("GET "+conditionPath, s.condition)
	s.handleAdmin("PUT /v1/node/version", s.raiseFloor)
	s.handleAdmin("PUT /v1/node/listed", s.listNodes)
	s.handleAdmin("GET "+zonesPath, func(*http.Request) (any, error) { return s.View.Zones(), nil })
	s.handleAdmin("GET /v1/node/control", s.lendControl)
	if s.Witness != nil {
		s.routeWitness()
	}
	if s.LogNode != nil {
		s.routeLogNode()
	}
}

// health returns nil if the node can do all of its job.
func (s *server) health() error {
	err := s.Ready()
	if err != nil || s.Problem == nil {
		return err
	}
	err = s.Problem()
	if err != nil {
		return apierr.New(apierr.Unavailable, "%w: %v", ErrDegraded, err)
	}
	return nil
}

// vitalMetrics are the metrics that a node's status carries, by their names there.
var vitalMetrics = map[string]string{
	"shardlog_ingest_events_total":    "events",
	"shardlog_query_requests_total":   "queries",
	"shardlog_replay_lag_seconds":     "replay_lag_seconds",
	"shardlog_compaction_debt_blocks": "compaction_debt_blocks",
	"process_cpu_seconds_total":       "cpu_seconds",
	"process_resident_memory_bytes":   "memory_bytes",
}

func (s *server) vitals() map[string]float64 {
	families, _ := s.metrics.Gather() // what failed is left out
	vitals := map[string]float64{}
	for _, f := range families {
		if name, ok := vitalMetrics[f.GetName()]; ok {
			for _, m := range f.Metric {
				vitals[name] += m.GetCounter().GetValue() + m.GetGauge().GetValue()
			}
		}
	}
	return vitals
}

// ErrNotReady means that a node answered, and said no.
var ErrNotReady = errors.New("not ready")

// ErrDegraded goes with ErrNotReady if the node has started and serves what it can. Waiting
// for it would not help: something that it depends on, such as the blob store, is at fault.
var ErrDegraded = errors.New("degraded")

// degradedHeader marks such a reply from /readyz.
const degradedHeader = "Shardlog-Degraded"

// wantedHeader names the node that a call from another node is meant for.
const wantedHeader = "Shardlog-Node"

// refuseMisdirected keeps a node from answering for a dead one whose address has come to lead here.
func refuseMisdirected(name string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if wanted := r.Header.Get(wantedHeader); wanted != "" && name != "" && wanted != name {
			WriteError(w, apierr.New(apierr.Unavailable, "the address of %.63s leads to another node: correct the cluster file, or what the address leads to", wanted))
			return
		}
		next.ServeHTTP(w, r)
	})
}

// Nodes calls nodes' HTTP ports.
type Nodes struct {
	client *http.Client
	tls    *tls.Config
	// Cluster, if set, is the cluster.File's Lineage. Nodes of another then refuse the admin's calls.
	Cluster string
}

// clusterHeader carries Nodes.Cluster. A restored or copied cluster has the original's admin token, and may have its
// addresses. Its nodes must not take their control state, or their evidence for a recovery, from the original's.
const clusterHeader = "Shardlog-Cluster"

// NewNodes takes a nil config for a cluster without TLS.
func NewNodes(config *tls.Config) *Nodes {
	transport := &http.Transport{IdleConnTimeout: probeIdleAfter, DisableCompression: true, TLSClientConfig: config}
	return &Nodes{client: &http.Client{Transport: transport}, tls: config}
}

// Of has n call only listeners that are the cluster's nodes, as it must if it sends a token. It returns n.
func (n *Nodes) Of(file *cluster.File) *Nodes {
	n.client.Transport.(*http.Transport).DialContext = DialNodes(file)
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
	return n.exchange(ctx, method, m, path, token, request, MaxSmallBytes)
}

// exchange returns the body of a 200 reply, cut off at maxBytes.
func (n *Nodes) exchange(ctx context.Context, method string, m cluster.Member, path, token string, request io.Reader, maxBytes int64) ([]byte, error) {
	ctx = context.WithValue(ctx, addresseeKey{}, m.Name)
	req, err := http.NewRequestWithContext(ctx, method, n.Scheme()+"://"+m.HTTP+path, request)
	if err != nil {
		return nil, err
	}
	req.Header.Set(wantedHeader, m.Name)
	if token != "" {
		req.Header.Set("Authorization", "Bearer "+token)
	}
	if n.Cluster != "" {
		req.Header.Set(clusterHeader, n.Cluster)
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
	var reply errorReply
	if json.Unmarshal(body, &reply) != nil {
		reply.Error.Message = resp.Status
	}
	if resp.Header.Get(CordonHeader) == CordonSlow {
		return nil, fmt.Errorf("%w: %w: %w", ErrNotReady, ErrDegraded, ErrSlow)
	}
	if resp.Header.Get(degradedHeader) != "" {
		return nil, fmt.Errorf("%w: %w: %s", ErrNotReady, ErrDegraded, strings.TrimPrefix(reply.Error.Message, ErrDegraded.Error()+": "))
	}
	return nil, fmt.Errorf("%w: %s", ErrNotReady, reply.Error.Message)
}

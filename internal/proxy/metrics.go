package proxy

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/rpc/traffic"
)

const (
	scrapeTimeout = 3 * time.Second
	scrapesAtOnce = 32
	// A scrape is reused for this long, since anyone on this machine may ask for one, with no token.
	scrapeLasts = time.Second
	// deadlineHeader is how Prometheus and the like say that they will not wait for long.
	deadlineHeader = "X-Prometheus-Scrape-Timeout-Seconds"
)

// clusterMetrics gathers every node's metrics, with labels for the node and its role.
type clusterMetrics struct {
	crossZone *traffic.Meter
	members   []cluster.Member
	client    *http.Client
	scheme    string
	starved   func(cluster.Member) bool
	// hurried counts the callers that have a deadline. They would lose the whole page if a starved node were waited for.
	hurried atomic.Int32

	mu        sync.Mutex
	families  []*dto.MetricFamily
	scrapedAt time.Time
}

// Gather implements prometheus.Gatherer. A node that does not answer has only shardlog_node_up, at 0.
func (c *clusterMetrics) Gather() ([]*dto.MetricFamily, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.scrapedAt) < scrapeLasts {
		return c.families, nil
	}
	scrapes := make([]map[string]*dto.MetricFamily, len(c.members))
	latest := time.Now().Add(starvedTimeout)
	var group errgroup.Group
	group.SetLimit(scrapesAtOnce)
	for i, member := range c.members {
		group.Go(func() error {
			scrapes[i], _ = c.scrape(member, latest)
			return nil
		})
	}
	_ = group.Wait() // none fails

	up := prometheus.NewGaugeVec(prometheus.GaugeOpts{Name: "shardlog_node_up", Help: "1 if the node's metrics could be read."}, []string{"node", "role"})
	merged := map[string]*dto.MetricFamily{}
	for i, member := range c.members {
		answered := up.WithLabelValues(member.Name, string(member.Role))
		if scrapes[i] != nil {
			answered.Set(1)
		}
		addLabelled(merged, scrapes[i], member)
	}
	own := prometheus.NewRegistry()
	own.MustRegister(up, prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "shardlog_front_cross_zone_bytes_total", Help: "Bytes sent and received on this address's connections to nodes in other zones.",
	}, c.crossZone.Bytes))
	families, err := own.Gather()
	for _, name := range slices.Sorted(maps.Keys(merged)) {
		families = append(families, merged[name])
	}
	c.families, c.scrapedAt = families, time.Now()
	return families, err
}

func addLabelled(merged, scraped map[string]*dto.MetricFamily, member cluster.Member) {
	labels := []*dto.LabelPair{{Name: new("node"), Value: new(member.Name)}, {Name: new("role"), Value: new(string(member.Role))}}
	for name, family := range scraped {
		for _, metric := range family.Metric {
			metric.Label = append(metric.Label, labels...)
		}
		if merged[name] == nil {
			merged[name] = family
		} else {
			merged[name].Metric = append(merged[name].Metric, family.Metric...)
		}
	}
}

func (c *clusterMetrics) scrape(member cluster.Member, latest time.Time) (map[string]*dto.MetricFamily, error) {
	ctx, cancel := withStarvedTimeout(context.Background(), scrapeTimeout, latest, func() bool { return c.hurried.Load() == 0 && c.starved(member) })
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, c.scheme+"://"+member.HTTP+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	resp, err := c.client.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s", member.Name, resp.Status)
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(resp.Body)
	if err != nil {
		return nil, err
	}
	return families, nil
}

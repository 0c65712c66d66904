package cluster

import (
	"bytes"
	"context"
	"net/http"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	metricCPU     = "process_cpu_seconds_total"
	metricMemory  = "process_resident_memory_bytes"
	metricStarted = "process_start_time_seconds"
)

// Usage is what the nodes of a cluster use at one time.
type Usage struct {
	Roles map[string]RoleUsage `json:"roles"`
	// Sums holds the meter's other metrics, over all labels and nodes. One that no node has is left out.
	Sums map[string]float64 `json:"sums"`
}

// CPUSeconds is the sum over all roles.
func (u Usage) CPUSeconds() (total float64) {
	for _, role := range u.Roles {
		total += role.CPUSeconds
	}
	return total
}

// RoleUsage is what the nodes of one role use.
type RoleUsage struct {
	CPUSeconds    float64 `json:"cpu_seconds"` // so far, with earlier processes of the same nodes
	Memory        float64 `json:"memory"`      // resident bytes
	LargestMemory float64 `json:"largest_memory"`
}

// A Meter reads every node's /metrics. A node that does not reply counts as it last did.
type Meter struct {
	client *Client
	names  []string
	last   []map[string]float64 // by node
	banked []float64            // by node: CPU seconds of its processes that ended
}

// NewMeter returns a meter that also adds up the named metrics.
func NewMeter(c *Client, names ...string) *Meter {
	n := len(c.Cluster.Nodes)
	return &Meter{c, names, make([]map[string]float64, n), make([]float64, n)}
}

// Read asks all nodes. It is not safe for concurrent use.
func (m *Meter) Read(ctx context.Context) Usage {
	var readers errgroup.Group
	readers.SetLimit(64)
	for i := range m.last {
		readers.Go(func() error { m.readNode(ctx, i); return nil })
	}
	_ = readers.Wait()
	u := Usage{map[string]RoleUsage{}, map[string]float64{}}
	for i, node := range m.client.Cluster.Nodes {
		role, values := u.Roles[node.Role], m.last[i]
		role.CPUSeconds += m.banked[i] + values[metricCPU]
		role.Memory += values[metricMemory]
		role.LargestMemory = max(role.LargestMemory, values[metricMemory])
		u.Roles[node.Role] = role
		for _, name := range m.names {
			if v, ok := values[name]; ok {
				u.Sums[name] += v
			}
		}
	}
	return u
}

func (m *Meter) readNode(ctx context.Context, i int) {
	ctx, cancel := context.WithTimeout(ctx, 1500*time.Millisecond)
	defer cancel()
	reply, err := exchange(ctx, m.client.http, m.client.Cluster.Nodes[i].HTTP, &Request{Method: http.MethodGet, Path: "/metrics"})
	if err != nil {
		return
	}
	values, last := parseMetrics(reply.Body), m.last[i]
	// The start time is computed from the boot time, which can move by a second.
	if values[metricStarted] > last[metricStarted]+2 || values[metricCPU] < last[metricCPU] {
		m.banked[i] += last[metricCPU]
	}
	m.last[i] = values
}

// parseMetrics adds up each metric of Prometheus's text format over its labels.
func parseMetrics(text []byte) map[string]float64 {
	values := map[string]float64{}
	for line := range bytes.Lines(text) {
		line = bytes.TrimSpace(line)
		nameEnd := bytes.IndexAny(line, "{ ")
		if nameEnd <= 0 || line[0] == '#' {
			continue
		}
		if v, err := strconv.ParseFloat(string(line[bytes.LastIndexByte(line, ' ')+1:]), 64); err == nil {
			values[string(line[:nameEnd])] += v
		}
	}
	return values
}

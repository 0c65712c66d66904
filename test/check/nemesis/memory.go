//go:build linux

package nemesis

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
)

var (
	peakKiB     = regexp.MustCompile(`VmHWM:\s+(\d+) kB`)
	budgetBytes = regexp.MustCompile(`(?m)^shardlog_memory_budget_bytes (\S+)$`)
)

// PeakMemory returns the most that each node has had resident since the last call, in
// budgets. The kernel counts it, so no peak is missed. A node that is not running has 0.
func (c *Cluster) PeakMemory() map[string]float64 {
	peaks := map[string]float64{}
	for _, n := range c.nodes {
		if c.budget == 0 {
			metrics, _ := c.get(n.Member, "/metrics") // another node will do
			c.budget = firstNumber(budgetBytes, metrics)
		}
		if n.alive() {
			status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.process.Pid))
			peaks[n.Name] = firstNumber(peakKiB, status) * 1024 / c.budget
			_ = os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", n.process.Pid), []byte("5"), 0) // or else the peak stays
		}
	}
	return peaks
}

func firstNumber(pattern *regexp.Regexp, text []byte) float64 {
	match := pattern.FindSubmatch(text)
	if match == nil {
		return 0
	}
	n, _ := strconv.ParseFloat(string(match[1]), 64)
	return n
}

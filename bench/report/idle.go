package report

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lanternwatch/shardlog/bench/cluster"
)

// Idle is what a run with no load measured.
type Idle struct {
	Tenants, Processes int
	// Serving and SetUp count from the cluster's start, until it served and until it had every tenant and dataset.
	Serving, SetUp     time.Duration
	AtServing, AtSetUp cluster.Usage
	// Measured is the time between the next two.
	Measured           time.Duration
	AfterWarmup, AtEnd cluster.Usage
}

const setUpWithin, mostIdleCores = 2 * time.Minute, 4

// Judge returns a verdict on each limit. The elections before the cluster served are its logs' first.
func (i Idle) Judge() []Verdict {
	var byRole []string
	for _, role := range slices.Sorted(maps.Keys(i.AtEnd.Roles)) {
		byRole = append(byRole, fmt.Sprintf("%s %.2f", role, (i.AtEnd.Roles[role].CPUSeconds-i.AfterWarmup.Roles[role].CPUSeconds)/i.Measured.Seconds()))
	}
	cores := (i.AtEnd.CPUSeconds() - i.AfterWarmup.CPUSeconds()) / i.Measured.Seconds()
	first, setUp, end := i.AtServing.Sums[MetricElections], i.AtSetUp.Sums[MetricElections], i.AtEnd.Sums[MetricElections]
	return []Verdict{
		{"set up in " + short(setUpWithin), fmt.Sprintf("%s, serving after %s", short(i.SetUp), short(i.Serving)), heldIf(i.SetUp <= setUpWithin)},
		{"no election after the first", fmt.Sprintf("%.0f until it served, %.0f in the set-up, %.0f since", first, setUp-first, end-setUp), heldIf(end == first)},
		{fmt.Sprintf("under %d cores", mostIdleCores), fmt.Sprintf("%.2f: %s", cores, strings.Join(byRole, ", ")), heldIf(cores < mostIdleCores)},
	}
}

// Summary returns those verdicts as text.
func (i Idle) Summary() string {
	return fmt.Sprintf("no load, %d tenants, %d processes, %s measured\n", i.Tenants, i.Processes, short(i.Measured)) + lines(i.Judge())
}

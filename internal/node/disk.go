package node

import (
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// A disk counts as hung once one operation has waited this long. A query node waits for reads in the middle of a query.
const storageHungAfter, cacheHungAfter = 8 * time.Second, 3 * time.Second

// hungDisk returns a problem that lasts while some operation is older than limit.
func hungDisk(oldest func() time.Duration, limit time.Duration) func() error {
	return func() error {
		if age := oldest(); age >= limit {
			return fmt.Errorf("its disk has not answered for %v: check the disk, or stop this node", age.Truncate(time.Second))
		}
		return nil
	}
}

// watchDisk has a storage node report whether its disk has hung and how full it is, and warn well before it refuses writes.
func (n *node) watchDisk() {
	metrics := promauto.With(n.metrics)
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "shardlog_disk_free_bytes", Help: "Free space on the disk of this node's folder."}, func() float64 {
		space, _ := n.dir.Space() // zero is the safe reading of a disk that fails
		return float64(space.Free)
	})
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "shardlog_disk_capacity_bytes", Help: "The size of that disk."}, func() float64 {
		space, _ := n.dir.Space()
		return float64(space.Capacity)
	})
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "shardlog_disk_nearly_full", Help: "1 once about four fifths of the usable disk are taken, or sooner on a disk of under 2.5 GiB."}, func() float64 {
		if n.diskWarning() != "" {
			return 1
		}
		return 0
	})
	n.api.Warning = n.diskWarning
	oldest := func() time.Duration { return max(n.diskWatch.OldestRead(), n.diskWatch.OldestWrite()) }
	n.problems = slices.Insert(n.problems, 0, hungDisk(oldest, storageHungAfter))
}

func (n *node) diskWarning() string {
	space, err := n.dir.Space()
	if err != nil || !space.NearlyFull() {
		return ""
	}
	return fmt.Sprintf("its disk is nearly full, with %s of %s free: add room, drop data or shorten retention",
		humanize.IBytes(uint64(space.Free)), humanize.IBytes(uint64(space.Capacity)))
}

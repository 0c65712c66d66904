package launch

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/operator"
)

const (
	// stragglerWait is how long a cluster that could serve waits, since the
	// last node became ready, for the rest.
	stragglerWait = 10 * time.Second
	// A node that ends this often before the cluster serves is not going to start.
	maxStartFailures = 3
)

// awaitServing returns once every node is ready, or the cluster serves
// without the stragglers. It fails if a node that cannot start keeps it from serving.
func (s *supervisor) awaitServing(ctx context.Context, nodes *operator.Nodes) error {
	waiting := slices.Clone(s.processes)
	progress := time.Now()
	for beat.Sleep(ctx, 20*time.Millisecond+time.Duration(len(waiting))*time.Millisecond) {
		members := make([]cluster.Member, len(waiting))
		for i, p := range waiting {
			members[i] = p.node.Member
		}
		var still []*process
		var firstReason error
		for i, err := range nodes.ProbeAll(ctx, members) {
			// A cluster with full disks must come up, or nobody could drop data from it.
			degraded := errors.Is(err, operator.ErrDegraded)
			if degraded {
				s.log.Warn("a node has started, but cannot do all of its job", "node", waiting[i].node.Name, "because", err)
			}
			if err == nil || degraded {
				progress = time.Now()
			} else {
				still = append(still, waiting[i])
				if firstReason == nil {
					firstReason = err
				}
			}
		}
		waiting = still
		if len(waiting) == 0 {
			return nil
		}
		if time.Since(progress) < stragglerWait {
			continue
		}
		progress = time.Now()
		s.log.Warn("nodes are not ready", "count", len(waiting), "first", waiting[0].node.Name, "because", firstReason)
		if s.servesWithout(waiting) {
			return nil
		}
		for _, p := range waiting {
			if exits := p.exits.Load(); exits >= maxStartFailures || exits > 0 && !s.restart {
				return fmt.Errorf("%s does not start. The end of %s:\n%s", p.node.Name, p.logPath, tail(p.logPath))
			}
		}
	}
	return nil
}

// servesWithout reports whether most storage nodes, and some node of every
// other role, are not among the missing.
func (s *supervisor) servesWithout(missing []*process) bool {
	total, down := map[cluster.Role]int{}, map[cluster.Role]int{}
	for _, p := range s.processes {
		total[p.node.Role]++
	}
	for _, p := range missing {
		down[p.node.Role]++
	}
	for role, n := range down {
		if n == total[role] || role.Stores() && 2*n >= total[role] {
			return false
		}
	}
	return true
}

func tail(path string) string {
	data, err := os.ReadFile(path)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(data)), "\n")
	return strings.Join(lines[max(0, len(lines)-10):], "\n")
}

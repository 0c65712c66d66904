package fanout

import (
	"context"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit/sched"
	"github.com/lanternwatch/shardlog/internal/place"
)

// silenceLimit is how long work that any node could do is left with one that has gone silent.
const silenceLimit = 500 * time.Millisecond

// Choose returns from one to n nodes that seem well, among which nil stands for this
// one. Nodes that see the same members, and suspect none, choose alike for a key.
func (p *Peers) Choose(key uint64, n int) (chosen []*place.Node) {
	members := p.table.Load().Nodes()
	for i := 0; i < len(members) && len(chosen) < n; i++ {
		switch node := &members[(key%uint64(len(members))+uint64(i))%uint64(len(members))]; {
		case node.Name == p.self.Name:
			chosen = append(chosen, nil)
		case !p.suspect(node):
			chosen = append(chosen, node)
		}
	}
	if len(chosen) < max(n, 1) && !slices.Contains(chosen, nil) {
		chosen = append(chosen, nil)
	}
	return chosen
}

// Watch returns a context that also ends if a node stops answering pings. The caller must call stop.
func (p *Peers) Watch(ctx context.Context, node *place.Node) (watched context.Context, stop context.CancelFunc) {
	watched, stop = context.WithCancel(ctx)
	go func() {
		defer stop()
		period := p.checkPeriod()
		check := time.NewTicker(period)
		defer check.Stop()
		// It counts whole checks, so that this node's own stalls are not held against the other.
		for unheard := time.Duration(0); unheard < silenceLimit; {
			select {
			case due := <-check.C:
				unheard += period
				if p.pulse(node, sched.Lateness(due)) != silent {
					unheard = 0
				}
			case <-watched.Done():
				return
			}
		}
	}()
	return watched, stop
}

package node

import (
	"context"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/operator"
	"github.com/lanternwatch/shardlog/internal/pressure"
)

const (
	// The machine is read each machineEvery, and judged over machineReadings of those.
	machineEvery, machineReadings = time.Second, 3
	// A process that uses less than idleCPU in that time has no work to give up, and reads nothing.
	idleCPU = 20 * time.Millisecond
)

// machineWatch keeps the node's operator.Machine.
type machineWatch struct {
	last     atomic.Pointer[operator.Machine]
	watchers []func(context.Context, operator.Machine)
}

// watchMachine starts the readings, and shows each to its argument and to the other watchers. Call it once.
func (n *node) watchMachine(watcher func(context.Context, operator.Machine)) {
	w := &n.machine
	w.watchers = append(w.watchers, watcher)
	n.api.Machine = func() *operator.Machine {
		if n.relieved.Load() { // Its room is not for others to count on.
			return nil
		}
		return w.last.Load()
	}
	n.tasks = append(n.tasks, func(ctx context.Context) error {
		boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // Without it all peers seem to be under this kernel.
		var readings []ticks
		for used := pressure.ProcessCPU(); beat.Next(ctx, machineEvery); {
			before := used
			used = pressure.ProcessCPU()
			if used-before < idleCPU && !n.slow.Load() && !n.relieved.Load() {
				readings = nil
				w.last.Store(nil)
				continue
			}
			readings = append(readings, readTicks())
			if len(readings) <= machineReadings {
				continue
			}
			passed := readings[machineReadings].since(readings[0])
			own := operator.Machine{Boot: strings.TrimSpace(string(boot)), Load: passed.load(), Stolen: passed.stolenShare()}
			readings = readings[1:]
			w.last.Store(&own)
			for _, watch := range w.watchers {
				watch(ctx, own)
			}
		}
		return nil
	})
}

// averagedPeers is how many nodes are asked for their load. With five and a vote, one of a node's many tries
// found room by chance in a cluster that had none, and a fifth of the hosts left their work to the rest.
const averagedPeers = 12

// meanLoad counts a peer as full if it has given up work, says nothing of its machine, or is under the same kernel.
func meanLoad(own operator.Machine, peers []operator.Condition) float64 {
	if len(peers) == 0 {
		return 1
	}
	sum := 0.0
	for _, c := range peers {
		if c.Ready && c.Machine != nil && c.Machine.Boot != own.Boot {
			sum += c.Machine.Load
		} else {
			sum++
		}
	}
	return sum / float64(len(peers))
}

package launch

import (
	"fmt"
	"os"
	"runtime"
	"syscall"
	"time"
)

const (
	// crowd is how many nodes of a role there may be for each core, or each
	// storage node, before they are held back.
	crowd    = 16
	meekNice = 15
	// crowdNice is for the nodes of any other crowd, apart from those that store.
	crowdNice = 7
)

// shareCores returns the environment for one of a role's nodes on this machine.
// If 1,500 each had threads for every core, the kernel could run out of process ids.
func shareCores(nodes int) []string {
	cores := runtime.GOMAXPROCS(0)
	share := max(2, cores*crowd/nodes)
	if share >= cores || os.Getenv("GOMAXPROCS") != "" {
		return nil
	}
	return []string{fmt.Sprint("GOMAXPROCS=", share)}
}

// giveWay lowers a node's priority. On a full machine a log node would otherwise
// get no more time than each of its 1,500 clients, whose retries would then keep
// the machine full. The node leads a process group, which takes in all its threads.
func giveWay(pid, nice int) {
	_ = syscall.Setpriority(syscall.PRIO_PGRP, pid, nice) // if not, it runs as it is
}

// isCrowd reports whether a machine's nodes are so many that waking up is much of their work.
func isCrowd(nodes int) bool {
	const leastNodes, nodesPerCore = 48, 4
	return nodes >= leastNodes && nodes > nodesPerCore*runtime.GOMAXPROCS(0)
}

// timerSlack is how late the node's sleeps may end, or zero for the system's default. Each call that a
// storage node makes to its disk starts the runtime's monitor on its naps. See journal/taking-cost-back.md.
func (p *process) timerSlack() time.Duration {
	switch {
	case p.inCrowd:
		return time.Millisecond
	case p.node.Role.Stores():
		return time.Millisecond / 4
	}
	return 0
}

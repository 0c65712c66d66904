package node

import (
	"os"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lanternwatch/shardlog/internal/cluster"
)

// One order of priority holds for the processes on a machine: the log and the blob
// service, queries, ingest, and background work. Any user may make a process nicer, so
// the order is made by stepping back from the priority that it was started with. Each
// step is about a fifth less of a contested core, and an idle machine is not affected.
//
// A compactor stays level with the log, because only root could regain a priority.
// Its merges run on threads of their own, which step back by how little they are overdue.
var niceness = map[cluster.Role]int{cluster.Query: 2, cluster.Ingest: 4, cluster.Retention: 4}

// takePlace puts the process in that order. Call it once.
func takePlace(role cluster.Role) { stepBack(niceness[role]) }

// In a fleet of over fleetHosts, many hosts wait for each storage node. On full hosts a log node waited three times as
// long for a core as it ran, often with its one lock held. So there the other roles step back by storageLead more.
const fleetHosts, storageLead = 16, 6

var fleetPlace sync.Once

// takePlaceInFleet acts only on its first call.
func takePlaceInFleet(role cluster.Role, hosts int) {
	fleetPlace.Do(func() {
		if hosts > fleetHosts && !role.Stores() {
			stepBack(storageLead)
		}
	})
}

func stepBack(steps int) {
	if steps > 0 {
		nice := threadNiceness() + steps
		eachThread(func(id int) { _ = unix.Setpriority(unix.PRIO_PROCESS, id, nice) }) // Nothing depends on it but speed.
	}
}

// yieldThread makes the calling thread nicer by some steps, for good.
func yieldThread(steps int) {
	_ = unix.Setpriority(unix.PRIO_PROCESS, 0, threadNiceness()+steps)
}

func threadNiceness() int {
	inverted, err := unix.Getpriority(unix.PRIO_PROCESS, 0) // The kernel gives 20 less the niceness.
	if err != nil {
		return 0
	}
	return 20 - inverted
}

// takeShortTimeSlices is for the roles that a query passes through. It wakes a dozen
// threads in turn, and on a busy machine each would wait up to 3 ms for the running
// one's turn to end. Since Linux 6.12 a thread may ask for shorter turns, which come
// sooner. Its share stays the same, and threads that it starts inherit them.
func takeShortTimeSlices() {
	const turn = 300 * time.Microsecond
	eachThread(func(id int) {
		attr, err := unix.SchedGetAttr(id, 0)
		if err == nil && attr.Policy == unix.SCHED_NORMAL {
			attr.Runtime = uint64(turn)
			_ = unix.SchedSetAttr(id, attr, 0) // Nothing depends on it but speed.
		}
	})
}

// eachThread visits every thread at least once.
func eachThread(visit func(id int)) {
	for range 2 { // The second pass finds threads that began during the first.
		threads, _ := os.ReadDir("/proc/self/task")
		for _, t := range threads {
			id, _ := strconv.Atoi(t.Name())
			visit(id)
		}
	}
}

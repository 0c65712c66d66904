package node

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// takeShortTurns is for the roles that a query passes through. It wakes a dozen
// threads in turn, and on a busy machine each would wait up to 3 ms for the running
// one's turn to end. Since Linux 6.12 a thread may ask for shorter turns, which come
// sooner. Its share stays the same, and threads that it starts inherit them.
func takeShortTurns() {
	const turn = 300 * time.Microsecond
	for range 2 { // The second pass finds threads that began during the first.
		threads, _ := os.ReadDir("/proc/self/task")
		for _, t := range threads {
			id, _ := strconv.Atoi(t.Name())
			if attr, err := unix.SchedGetAttr(id, 0); err == nil && attr.Policy == unix.SCHED_NORMAL {
				attr.Runtime = uint64(turn)
				_ = unix.SchedSetAttr(id, attr, 0) // Nothing depends on it but speed.
			}
		}
	}
}

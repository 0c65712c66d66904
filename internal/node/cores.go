package node

import (
	"errors"
	"os"
	"runtime"
	"strconv"
	"syscall"
)

// spareProcessor returns how many cores there are for long computations, and lets
// Go run one thread more. Go does not look at the network while all its threads
// are busy, whereas the kernel lets a thread that wakes go first.
func spareProcessor() int {
	cores := runtime.GOMAXPROCS(0)
	runtime.GOMAXPROCS(cores + 1)
	return cores
}

// backgroundNice gives a thread a third of the usual share of a contested core. With
// much less, a busy machine would pile up small blocks, and get busier.
const backgroundNice = 5

// yieldCores lets other processes on the machine go first. Linux keeps a priority
// for each thread, which new threads inherit.
func yieldCores() error {
	threads, err := os.ReadDir("/proc/self/task")
	if err != nil {
		return syscall.Setpriority(syscall.PRIO_PROCESS, 0, backgroundNice)
	}
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		// A thread may have ended, or be nicer already.
		if err := syscall.Setpriority(syscall.PRIO_PROCESS, id, backgroundNice); err != nil &&
			!errors.Is(err, syscall.ESRCH) && !errors.Is(err, syscall.EACCES) {
			return err
		}
	}
	return nil
}

package node

import (
	"runtime"
	"syscall"
)

// coresForWork returns how many cores there are for long computations, and lets
// Go run one thread more. Go does not look at the network while all its threads
// are busy, whereas the kernel lets a thread that wakes go first.
func coresForWork() int {
	cores := runtime.GOMAXPROCS(0)
	runtime.GOMAXPROCS(cores + 1)
	return cores
}

// coresForQueries is coresForWork for a query node. There a short query starts at
// once beside long ones that cannot yet yield, and so needs a thread too.
func coresForQueries() int {
	cores := runtime.GOMAXPROCS(0)
	runtime.GOMAXPROCS(cores + max(cores/2, 1))
	return cores
}

// backgroundNice gives a thread a third of the usual share of a contested core. With
// much less, a busy machine would pile up small blocks, and get busier.
const backgroundNice = 5

// yieldThread lets all others on the machine go before the calling thread. Only Linux
// keeps a priority for each thread. It fails only if the thread is nicer already.
func yieldThread() {
	if runtime.GOOS == "linux" {
		_ = syscall.Setpriority(syscall.PRIO_PROCESS, 0, backgroundNice)
	}
}

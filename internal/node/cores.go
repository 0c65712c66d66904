package node

import (
	"runtime"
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

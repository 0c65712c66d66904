package node

import (
	"bytes"
	"os"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// preferHugePages has the kernel back the heap's first so many bytes with huge pages, where it does so only on request.
// Dictionaries and sets are read at random, and would otherwise miss the TLB each time (journal/flow-cost.md).
//
// The runtime has no setting for this. But it never unmaps, and fills its lowest free addresses first. So
// one untouched allocation, advised and then dropped, marks the addresses that the heap will use.
func preferHugePages(heapBytes int64) {
	mode, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	overcommit, _ := os.ReadFile("/proc/sys/vm/overcommit_memory")
	var addresses unix.Rlimit
	unlimited := unix.Getrlimit(unix.RLIMIT_AS, &addresses) == nil && addresses.Cur == unix.RLIM_INFINITY
	if !bytes.Contains(mode, []byte("[madvise]")) || bytes.HasPrefix(overcommit, []byte("2")) || !unlimited {
		return
	}
	_ = unix.Madvise(make([]byte, heapBytes), unix.MADV_HUGEPAGE) // It is only advice.
	debug.FreeOSMemory()
}

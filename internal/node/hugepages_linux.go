//go:build !race

package node

import (
	"bytes"
	"os"
	"reflect"
	"runtime"
	"runtime/debug"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// In a virtual machine each miss of the TLB walks two sets of page tables, and a process that has just
// woken misses all the time. All of this is only advice. See journal/write-path-trimmed.md and cheap-reads.md.

// mapProgramHugely has the kernel keep the program's code and constants in huge pages, which all of a host's
// nodes share. Whether they already are depends on how its file was written. It may take 100 ms.
func mapProgramHugely() {
	self, err := procfs.Self()
	if err != nil {
		return
	}
	maps, _ := self.ProcMaps()
	code := reflect.ValueOf(mapProgramHugely).Pointer()
	for _, text := range maps {
		if code < text.StartAddr || code >= text.EndAddr {
			continue
		}
		for _, m := range maps {
			if m.Pathname == text.Pathname && !m.Perms.Write {
				_, _, _ = unix.Syscall(unix.SYS_MADVISE, m.StartAddr, m.EndAddr-m.StartAddr, unix.MADV_COLLAPSE)
			}
		}
	}
}

// preferHugePages has the kernel back up to so many bytes at the start of the heap with huge pages, where it does so only on request.
//
// The runtime has no setting for this. But it never unmaps, and fills its lowest free addresses first. So
// untouched allocations, advised and then dropped, mark the addresses that the heap will use.
func (n *node) preferHugePages(mostBytes int64) {
	// A huge page is resident as a whole, which only a large budget has the margin for.
	const leastBudget, leastMargin = 1 << 30, 768 << 20
	budget := min(n.memory, machineMemory())
	if budget < leastBudget {
		return
	}
	go mapProgramHugely()
	mode, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	overcommit, _ := os.ReadFile("/proc/sys/vm/overcommit_memory")
	var addresses unix.Rlimit
	unlimited := unix.Getrlimit(unix.RLIMIT_AS, &addresses) == nil && addresses.Cur == unix.RLIM_INFINITY
	if !bytes.Contains(mode, []byte("[madvise]")) || bytes.HasPrefix(overcommit, []byte("2")) || !unlimited {
		return
	}
	adviseHeap(min(budget-max(budget/4, leastMargin), mostBytes))
	debug.FreeOSMemory()
}

// adviseHeap allocates in pieces, since the runtime clears all of an allocation that has a single used page.
func adviseHeap(bytes int64) {
	const pieceBytes = 64 << 20
	pieces := make([][]byte, bytes/pieceBytes)
	for i := range pieces {
		pieces[i] = make([]byte, pieceBytes)
		_ = unix.Madvise(pieces[i], unix.MADV_HUGEPAGE)
	}
	runtime.KeepAlive(pieces)
}

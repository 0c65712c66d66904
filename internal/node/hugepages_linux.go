package node

import (
	"bytes"
	"os"
	"reflect"
	"runtime/debug"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// In a virtual machine each miss of the TLB walks two sets of page tables, and a process that has just
// woken misses all the time. All of this is only advice. See journal/write-path-trimmed.md.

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

// preferHugePages has the kernel back the start of the heap with huge pages, where it does so only on request.
// It is for a heap that keeps its size, since a fresh huge page can cost a virtual machine three times what small ones do.
//
// The runtime has no setting for this. But it never unmaps, and fills its lowest free addresses first. So
// one untouched allocation, advised and then dropped, marks the addresses that the heap will use.
func (n *node) preferHugePages() {
	// A huge page is resident as a whole, which only a large budget has the margin for.
	const leastBudget, mostBytes = 1 << 30, 384 << 20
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
	_ = unix.Madvise(make([]byte, min(budget/4, mostBytes)), unix.MADV_HUGEPAGE)
	debug.FreeOSMemory()
}

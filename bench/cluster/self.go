package cluster

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// CountCores returns how many cores a list such as "0-7,16" names, or 0 if it is not one.
func CountCores(list string) (n int) {
	for part := range strings.SplitSeq(list, ",") {
		from, to, isRange := strings.Cut(part, "-")
		if !isRange {
			to = from
		}
		first, err1 := strconv.Atoi(from)
		last, err2 := strconv.Atoi(to)
		if err1 != nil || err2 != nil || last < first {
			return 0
		}
		n += last - first + 1
	}
	return n
}

// PinSelf moves this process to the given cores, if there are any.
func PinSelf(cores string) error {
	if cores == "" {
		return nil
	}
	if out, err := exec.Command("taskset", "-a", "-p", "-c", cores, strconv.Itoa(os.Getpid())).CombinedOutput(); err != nil {
		return fmt.Errorf("moving to cores %s: %w: %s", cores, err, out)
	}
	runtime.GOMAXPROCS(CountCores(cores))
	return nil
}

// OwnCPU returns the CPU time that this process has used.
func OwnCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// Sleep waits until a time, and reports false if done closed first.
func Sleep(done <-chan struct{}, until time.Time) bool {
	select {
	case <-done:
		return false
	case <-time.After(time.Until(until)):
		return true
	}
}

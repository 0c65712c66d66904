package slack

import (
	"runtime"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

// This fails if the runtime comes to start its threads in another order.
func TestGoroutinesKeepPromptTimers(t *testing.T) {
	var wg sync.WaitGroup
	for range 1000 {
		wg.Go(func() {
			runtime.Gosched()
			if ns, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0); err == nil && ns > 50_000 {
				t.Errorf("a goroutine ran on a thread whose timers may be %d ns late", ns)
			}
		})
	}
	wg.Wait()
}

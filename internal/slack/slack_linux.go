package slack

/*
#include <signal.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

static void slacken(int signal) { prctl(PR_SET_TIMERSLACK, 1000000, 0, 0, 0); }

// A thread can set only its own slack, and the monitor runs no code of ours, so it
// is sent a signal that nothing else uses.
static void slackenThread(int thread) {
	struct sigaction action = {.sa_handler = slacken, .sa_flags = SA_ONSTACK | SA_RESTART};
	if (sigaction(SIGRTMAX - 7, &action, 0) == 0) {
		syscall(SYS_tgkill, getpid(), thread, SIGRTMAX - 7);
	}
}
*/
import "C"

import (
	"os"
	"strconv"
)

// The monitor is the first thread that the runtime starts, and the kernel lists
// threads in the order of their birth.
func init() {
	dir, err := os.Open("/proc/self/task")
	if err != nil {
		return
	}
	defer dir.Close()
	if threads, _ := dir.Readdirnames(2); len(threads) == 2 {
		if monitor, err := strconv.Atoi(threads[1]); err == nil {
			C.slackenThread(C.int(monitor))
		}
	}
}

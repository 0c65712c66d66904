package pressure

import (
	"bytes"
	"os"
	"path/filepath"
	"strconv"
	"time"
)

// lookFor is how long Starved watches a process.
const lookFor = 200 * time.Millisecond

// Starved reports whether another process on this machine has work to do and gets no core for it.
// That is not so of one that is paused, blocked, gone or spinning, nor where the system does not say.
func Starved(pid int) bool {
	threads := threadTimes{process: strconv.Itoa(pid)}
	queuedBefore, paused := threads.states()
	if paused {
		return false
	}
	threads.advance()
	began := time.Now()
	time.Sleep(lookFor)
	ran, waited := threads.advance()
	queuedAfter, paused := threads.states()
	// The kernel adds a wait up only when it ends, so a thread that never got a core shows only by its state.
	return !paused && (waited > max(2*ran, lookFor/4) || queuedBefore && queuedAfter && ran < time.Since(began)/4)
}

// states reports whether any thread is runnable, and whether any is stopped.
func (t *threadTimes) states() (runnable, stopped bool) {
	paths, _ := filepath.Glob(t.dir() + "*/stat")
	for _, path := range paths {
		text, _ := os.ReadFile(path)
		// The state follows the thread's name, which is in brackets and may have any characters.
		state := bytes.TrimSpace(text[bytes.LastIndexByte(text, ')')+1:])
		runnable = runnable || bytes.HasPrefix(state, []byte("R"))
		stopped = stopped || bytes.HasPrefix(bytes.ToUpper(state), []byte("T"))
	}
	return runnable, stopped
}

package harness

import (
	"bytes"
	"regexp"
)

// crash matches those that a node outlives too.
var crash = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE)|panic in a call|a replica breaks an invariant`)

// panicBytes is how much of a panic is shown. The goroutine at fault comes first, and thousands may follow.
const panicBytes = 6000

// FirstCrash returns a log's first data race whole, or the start of its first panic or broken invariant. It is nil if there is none.
func FirstCrash(log []byte) []byte {
	at := crash.FindIndex(log)
	if at == nil {
		return nil
	}
	report := log[at[0]:]
	if bytes.HasPrefix(report, []byte("WARNING: DATA RACE")) {
		report, _, _ = bytes.Cut(report, []byte("\n==================\n"))
	} else {
		report = report[:min(len(report), panicBytes)]
	}
	return bytes.TrimSpace(report)
}

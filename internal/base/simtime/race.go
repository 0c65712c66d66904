//go:build race

package simtime

import "runtime"

// With Go 1.26, ThreadSanitizer itself has crashed in tests whose virtual timers
// fire on several threads. One thread avoids that, and the detector goes by
// what is ordered, not by what really overlaps, so it still finds races.
func init() { runtime.GOMAXPROCS(1) }

package parse

import (
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"testing"
	"time"
)

// A text takes over a hundred times its size while it is read, and no query's budget has that.
func TestLongTextsAtOnceTakeTheMemoryOfOne(t *testing.T) {
	const callers, tokens, limit = 16, 150_000, 100 << 20
	defer debug.SetGCPercent(debug.SetGCPercent(25))
	runtime.GC()
	var before, now runtime.MemStats
	runtime.ReadMemStats(&before)

	text, done := "SELECT "+strings.Repeat(",", tokens), make(chan struct{})
	var all sync.WaitGroup
	for range callers / 2 {
		all.Go(func() { _, _ = Query(text) })
		all.Go(func() { _, _ = Split(text) })
	}
	go func() { all.Wait(); close(done) }()
	for peak := uint64(0); ; {
		runtime.ReadMemStats(&now)
		peak = max(peak, now.HeapAlloc)
		select {
		case <-time.After(5 * time.Millisecond):
			continue
		case <-done:
		}
		grown := int64(peak) - int64(before.HeapAlloc)
		t.Logf("the heap grew by %d MiB", grown>>20)
		if grown > limit {
			t.Fail()
		}
		return
	}
}

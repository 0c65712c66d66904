package pressure

import (
	"testing"
	"time"
)

func TestSchedstatIsRead(t *testing.T) {
	if times, ok := parseSchedstat("1500 2500 7\n"); !ok || times != [2]time.Duration{1500, 2500} {
		t.Errorf("got %v, %v", times, ok)
	}
	if _, ok := parseSchedstat(""); ok {
		t.Error("a thread that has ended has times")
	}
}

func TestCachesMakeRoomForWhateverElseIsLive(t *testing.T) {
	const limit, cache = 1000, 480
	var h heapWatch
	for _, c := range []struct{ other, want int64 }{{100, 0}, {400, 160}, {2000, 720}, {250, 10}, {0, 0}} {
		for range 30 {
			h.observe(c.other+max(cache-h.excess, 0), limit)
		}
		if h.excess < c.want-2 || h.excess > c.want+2 {
			t.Errorf("beside %d bytes the caches give up %d", c.other, h.excess)
		}
	}
}

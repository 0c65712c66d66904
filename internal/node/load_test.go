package node

import "testing"

func TestLoadCountsOnlyTheAllowedProcessors(t *testing.T) {
	const stat = "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 1 0 0 2 0 0 0 0 7 0\ncpu1 10 0 0 20 5 0 0 0 0 0\ncpu2 9 9 9 9 9 9 9 9 0 0\ncpu3 100 0 0 0 0 0 0 0 0 0\nintr 1 1 1 1 1 1 1 1 1\n"
	if got := ticksOf(stat, "0-1,3"); got != (ticks{idle: 27, total: 138}) {
		t.Errorf("got %+v", got)
	}
	if got := ticksOf(stat, "2"); got != (ticks{idle: 18, stolen: 9, total: 72}) {
		t.Errorf("got %+v", got)
	}
}

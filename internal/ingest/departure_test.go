package ingest

import (
	"testing"
	"time"
)

func TestABlockWaitsForTheUsualFlushUnlessItIsLateAlready(t *testing.T) {
	at := func(ms int64) time.Time { return time.UnixMilli(1_800_000_000_000 + ms) }
	for _, c := range []struct{ built, due, want int64 }{
		{1, 0, 100}, {99, 98, 100}, {5, 150, 100}, {5, -20, 100},
		{5, -60, 50}, {5, -400, 25}, {80, -400, 100},
	} {
		if got := departure(at(c.built), at(c.due)); !got.Equal(at(c.want)) {
			t.Errorf("%+v: it leaves at %v", c, got.Sub(at(0)))
		}
	}
}

package outlier

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/simtime"
)

func TestASlowPeerIsTriedLessAndLessOftenUntilItRecovers(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		d := New(3)
		call := func(took time.Duration) {
			end := d.Watch("a", 100*time.Millisecond, func() {})
			time.Sleep(took)
			end(true)
		}
		awayFor := func() (away time.Duration) {
			for ; d.Avoid("a"); away += time.Second {
				time.Sleep(time.Second)
			}
			return away / time.Second
		}
		const slow, quick = 101 * time.Millisecond, time.Millisecond
		var got []time.Duration
		for _, took := range []time.Duration{slow, slow, quick, slow, slow, slow, slow, slow, slow, slow, slow, quick, slow} {
			call(took)
			got = append(got, awayFor())
		}
		if want := []time.Duration{0, 0, 0, 0, 0, 1, 2, 4, 8, 16, 16, 0, 0}; !slices.Equal(got, want) {
			t.Errorf("it was ejected for %d seconds, want %d", got, want)
		}
	})
}

func TestMostPeersStayWhenAllSeemSlow(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		d, ejected := New(1), 0
		d.SetPeers(30)
		for i := range 30 {
			if d.Slow(fmt.Sprint(i)) {
				ejected++
			}
		}
		if ejected != 10 {
			t.Errorf("%d of 30 peers were ejected", ejected)
		}
	})
}

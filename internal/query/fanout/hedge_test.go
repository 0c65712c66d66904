package fanout

import (
	"testing"
	"time"
)

func TestOnlyALongTryOnALiveNodeIsCheckedLessOften(t *testing.T) {
	r := hedgedTry[int]{gather: &gather[int]{peers: NewPeers("q1", nil)}}
	for _, c := range []struct {
		last      pulse
		age, want time.Duration
	}{
		{beating, 2 * checkEvery, checkEvery}, {beating, time.Second, time.Second / checksPerAge}, {beating, time.Hour, longestCheck},
		{quiet, time.Hour, checkEvery}, {silent, time.Hour, checkEvery},
	} {
		if got := r.nextCheck(c.last, c.age); got != c.want {
			t.Errorf("%+v: the next check is after %v", c, got)
		}
	}
}

package views

import "testing"

func TestAFlowKeepsRoomForItsOpenSegmentsHoweverShortMemoryIs(t *testing.T) {
	const keep, rate = 2 << 30, 400_000
	m := &Manager{cfg: Config{KeepBytes: keep, Excess: func() int64 { return 4 * keep }}}
	for _, c := range []struct{ rate, least, most int64 }{{100, 1, keep / 128}, {rate, 5 * rate * keptRowBytes, keep / 8}, {100 * rate, keep / 8, keep / 8}} {
		s := &step{maintainer: &maintainer{Manager: m, set: new(viewSet), pace: pace{rate: float64(c.rate)}}}
		if got := s.capacityForFlow(); got < c.least || got > c.most {
			t.Errorf("%d rows a second get %d bytes, want %d to %d", c.rate, got, c.least, c.most)
		}
	}
}

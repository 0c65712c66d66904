package history

import (
	"testing"
	"time"
)

func TestTheRecordsClockCountsASuspensionAndNeverGoesBack(t *testing.T) {
	r := &Recorder{began: time.Unix(1_800_000_000, 0)}
	began := Time(r.began.UnixNano())
	for _, c := range []struct {
		name               string
		wall, steady, want time.Duration
	}{
		{"both run", time.Second + time.Millisecond, time.Second, time.Second},
		{"suspended for 7 s", 9 * time.Second, 2 * time.Second, 9 * time.Second},
		{"both run again", 10 * time.Second, 3 * time.Second, 10 * time.Second},
		{"the wall clock is set back", 0, 4 * time.Second, 11 * time.Second},
	} {
		if got := time.Duration(r.at(began.Add(c.wall), c.steady) - began); got != c.want {
			t.Errorf("%s: the clock is at %v, want %v", c.name, got, c.want)
		}
	}
}

package ingest

import (
	"testing"
	"time"
)

func TestSendersOnTimersLingerAgainSoonAfterAPause(t *testing.T) {
	const gap, burst = 2 * time.Millisecond, 1000
	for _, rest := range []time.Duration{1500 * time.Millisecond, 3700 * time.Millisecond, 25 * time.Second} {
		var p lingerProbe
		now, held := time.Unix(1_800_000_000, 0).Add(777*time.Millisecond), 0
		for range 20 {
			for i := range burst {
				if p.arrive(now, i > 0) {
					held++
				}
				now = now.Add(gap)
			}
			now = now.Add(rest)
		}
		if held < 20*burst*8/10 {
			t.Errorf("with pauses of %v, only %d batches were held", rest, held)
		}
	}
}

func TestSendersThatAwaitReceiptsAreHeldOnlyOnceInACycleForAllTheirPauses(t *testing.T) {
	const senders, save, hold = 8, 5 * time.Millisecond, 200 * time.Millisecond
	var p lingerProbe
	start := time.Unix(1_800_000_000, 0).Add(777 * time.Millisecond)
	now, holds := start, 0
	for now.Sub(start) < probeCycle-2*time.Second {
		for end := now.Add(time.Second); now.Before(end); now = now.Add(save) {
			lingers := true
			for i := range senders {
				lingers = p.arrive(now, i > 0) && lingers
			}
			if lingers {
				now, holds = now.Add(hold), holds+1
			}
		}
		now = now.Add(pause + time.Millisecond)
	}
	if holds != 1 {
		t.Errorf("they were held %d times", holds)
	}
}

func TestSendersOnTimersLingerOnAfterAStall(t *testing.T) {
	const gap, batches = 2 * time.Millisecond, 2000
	const stallFrom, stallTo = 110 * time.Millisecond, 400 * time.Millisecond
	var p lingerProbe
	start, held := time.Unix(1_800_000_000, 0).Add(777*time.Millisecond), 0
	for i := range batches {
		at := time.Duration(i) * gap
		if at > stallFrom {
			at = max(at, stallTo)
		}
		if p.arrive(start.Add(at), i > 0) {
			held++
		}
	}
	if held < batches*8/10 {
		t.Errorf("only %d batches were held", held)
	}
}

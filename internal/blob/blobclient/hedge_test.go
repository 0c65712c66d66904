package blobclient

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestFewReadsAreHedgedWhenAllAreSlow(t *testing.T) {
	h, random := hedgeDelay{least: 20 * time.Millisecond}, rand.New(rand.NewPCG(1, 2))
	hedgedOf := func(reads int, mean time.Duration) (n int) {
		for range reads {
			hedged := time.Duration(random.ExpFloat64()*float64(mean)) > h.get()
			h.firstAnswered(hedged)
			if hedged {
				n++
			}
		}
		return n
	}
	if n := hedgedOf(10000, 30*time.Millisecond); n > 300 {
		t.Errorf("%d of 10,000 slow reads were hedged", n)
	}
	hedgedOf(2000, time.Millisecond)
	if h.get() != h.least {
		t.Errorf("after fast reads the delay is still %v", h.get())
	}
}

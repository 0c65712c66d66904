package ingest

import (
	"math"
	"time"
)

// A sender that waits for its receipts may share a dataset with producers on timers, as a backfill does. The stream then never
// falls silent. All that shows is that some batch follows each tick's receipts quickly, and a busy stream does that by chance.
// So such a stream is let off for a moment, and stays so only if its batches then come clearly faster.

const (
	// Each tick in a row with a batch within quickly of a receipt is evidence, in bits, by how seldom chance would do that. It is
	// never below leastBits. A trial needs trialBits of that and trialAfter such ticks, or only retrialAfter if the last one worked.
	quickly                  = 40 * time.Millisecond
	leastBits, trialBits     = 0.1, 12
	trialAfter, retrialAfter = 6, 2
	// A node begins a stream's first trial no sooner than trialGap after another's.
	trialGap = 5 * time.Second
	// It lasts for trialTicks. One that fails is not repeated for trialEvery.
	trialTicks = 2
	trialEvery = time.Minute
)

// trial is that test, for one stream.
type trial struct {
	// batches and someQuick are since the last tick, or since the trial began.
	batches   int
	someQuick bool
	// streak counts the ticks in a row that had a quick batch, and usual is about how many batches a tick has had.
	streak      int
	usual, bits float64
	// ends is zero unless a trial is under way.
	ticked, ends, notBefore time.Time
	worked                  bool
}

// arrive counts a batch, and reports whether it has ended a trial that worked.
func (t *trial) arrive(now time.Time, sinceReceipt time.Duration) bool {
	ended := !t.ends.IsZero() && !now.Before(t.ends)
	if ended {
		expected := trialTicks * t.usual
		t.worked, t.ends = float64(t.batches) > expected+2*math.Sqrt(expected)+4, time.Time{}
		if !t.worked {
			t.notBefore = now.Add(trialEvery)
		}
	}
	t.batches, t.someQuick = t.batches+1, t.someQuick || sinceReceipt <= quickly
	return ended && t.worked
}

// tick reports whether a trial begins. It may be called several times for one tick.
func (t *trial) tick(now time.Time, node *crowd) bool {
	if now.Equal(t.ticked) || !t.ends.IsZero() {
		return false
	}
	switch isNext := now.Sub(t.ticked) < defaultTick*3/2; {
	case !t.someQuick:
		t.streak, t.bits, t.worked = 0, 0, false
	case !isNext: // The batches were not all held.
		t.streak, t.bits = 1, 0
	default:
		t.streak++
		t.usual += (float64(t.batches) - t.usual) / float64(min(max(t.streak-1, 1), trialAfter))
		const rarest = 0.1
		byChance := 1 - math.Exp(-(t.usual-1)*float64(quickly)/float64(defaultTick))
		t.bits += max(-math.Log2(max(byChance, rarest)), leastBits)
	}
	t.ticked, t.batches, t.someQuick = now, 0, false
	switch {
	case t.worked && t.streak >= retrialAfter:
	case t.streak < trialAfter || t.bits < trialBits || now.Before(t.notBefore) || now.Sub(node.lastTrial) < trialGap:
		return false
	default:
		node.lastTrial = now
	}
	t.streak, t.bits, t.ends = 0, 0, now.Add(trialTicks*defaultTick)
	return true
}

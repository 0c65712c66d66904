package report

import (
	"fmt"
	"time"
)

// Of a dashboard that was never seen, leastShown of the panels must be within their limits.
const (
	leastShown                    = 0.85
	shortPanelWait, longPanelWait = 250 * time.Millisecond, 2 * time.Second
)

func (w *waits) of(some ...Class) (all Histogram) {
	for _, class := range some {
		all.merge(w[class])
	}
	return all
}

// firstShowings describes the panels that were shown for the first time, or returns "" if there were none.
func (w *waits) firstShowings() string {
	all, served := w.of(NewServed, NewUnserved, NewServedLong, NewUnservedLong), w.of(NewServed, NewServedLong)
	if all.count() == 0 {
		return ""
	}
	return fmt.Sprintf("%.0f%% of %d within %s, p99 %s; the %.0f%% that summaries could serve p99 %s; newest buckets p99 %s",
		100*all.share(shortPanelWait), all.count(), short(shortPanelWait), short(all.quantile(0.99)),
		100*float64(served.count())/float64(all.count()), short(served.quantile(0.99)), short(w[FirstBuckets].quantile(0.99)))
}

func (w *waits) judgeFirstShowings() []Verdict {
	recent, long := w.of(NewServed, NewUnserved), w.of(NewServedLong, NewUnservedLong)
	if recent.count()+long.count() == 0 {
		return nil
	}
	share := float64(recent.within(shortPanelWait)+long.within(longPanelWait)) / float64(recent.count()+long.count())
	verdicts := []Verdict{{
		fmt.Sprintf("first showings %.0f%% in limits", 100*leastShown), fmt.Sprintf("%.0f%%; %s", 100*share, w.firstShowings()), heldIf(share >= leastShown),
	}}
	if w[FirstBuckets].count() > 0 {
		verdicts = append(verdicts, judgeWait("first showings' newest buckets", w[FirstBuckets], firstBucketsWait))
	}
	return verdicts
}

// share returns the part of the waits that took at most that long.
func (h Histogram) share(most time.Duration) float64 {
	return float64(h.within(most)) / float64(max(1, h.count()))
}

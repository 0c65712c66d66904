package report

import "fmt"

// Up to twice its capacity, a cluster must still save the first share of that capacity, and beyond that the second.
const goodputUpToTwice, goodputBeyond = 0.9, 0.75

// judgeGoodput takes the run's own rate for the cluster's capacity. It counts events by when they were acknowledged,
// since a retry may save a batch long after the overload.
func (r *Result) judgeGoodput(d Disturbance) Verdict {
	least := goodputUpToTwice
	if d.Number(2) > 2 {
		least = goodputBeyond
	}
	rate := float64(r.sum(d.At, d.At+d.For, func(s *Second) int64 { return s.Goodput })) / float64(max(1, d.For))
	share := rate / (r.Plan.Rate * r.Plan.EventScale)
	v := Verdict{
		fmt.Sprintf("%s goodput>=%.0f%% of the rate", d, 100*least),
		fmt.Sprintf("%.0f%%, %.0f%% of batches within %s", 100*share, 100*r.waits(between(d.At, d.At+d.For))[Ack].share(ackWait), short(ackWait)),
		heldIf(share >= least),
	}
	retries := func(s *Second) int64 { return s.Retries }
	for second := r.calmUntil(d.At) - 1; second >= d.At; second-- {
		if r.sum(second, second+1, retries) > 0 {
			v.Measured += fmt.Sprintf(", %s retries, the last %ds after it", Count(float64(r.sum(d.At, second+1, retries))), second+1-d.At-d.For)
			break
		}
	}
	return v
}

// judgeElections covers a disturbance and its aftermath.
func (r *Result) judgeElections(d Disturbance) Verdict {
	v := Verdict{fmt.Sprintf("%s no election", d), "no metrics", Unknown}
	var before, after *Usage
	for i, u := range r.Usage {
		if u.Second <= d.At {
			before = &r.Usage[i]
		} else if u.Second <= r.calmUntil(d.At) {
			after = &r.Usage[i]
		}
	}
	if before != nil && after != nil {
		elections := after.Sums[MetricElections] - before.Sums[MetricElections]
		v.Measured, v.Status = fmt.Sprintf("%.0f", elections), heldIf(elections == 0)
	}
	return v
}

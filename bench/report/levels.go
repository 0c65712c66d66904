package report

import (
	"fmt"
	"math"
)

// A quantity is level if the least-squares line through its samples rises over the
// measured run by at most levelGrowth of their mean, plus an allowance for retained
// data and two standard errors for the sawtooth of work that is done in rounds.
const (
	levelGrowth = 0.1
	// rowsPerBlock is how many retained rows excuse one more live block.
	rowsPerBlock = 100_000
	// minLevelSamples is the fewest from which a slope and its error mean anything.
	minLevelSamples = 6
)

func (r *Result) judgeLevels() []Verdict {
	var blocks, uncollected, records, memory []float64
	for i, level := range r.Levels {
		if level.Tenants < r.Tenants {
			continue // a sum that lacks some datasets would look like a fall
		}
		blocks = append(blocks, float64(level.Blocks))
		sums := r.usageAt(i * r.Plan.LevelGap()).Sums
		if blobs, ok := sums[MetricBlobs]; ok {
			uncollected = append(uncollected, max(0, blobs/float64(max(1, r.Plan.Copies))-float64(level.Blocks)-sums[MetricSlices]-sums[MetricSummaries]))
		}
	}
	for _, u := range r.Usage {
		if n, ok := u.Sums[MetricLogRecords]; ok {
			records = append(records, n)
		}
		if n := u.memory(); n > 0 {
			memory = append(memory, n)
		}
	}
	retained := float64(r.events(0, r.Plan.Duration)) / rowsPerBlock
	// This is how far, as a share of its mean, something rises that has grown
	// steadily from zero since the warm-up began.
	steady := float64(r.Plan.Duration) / (float64(r.Plan.Warmup) + float64(r.Plan.Duration)/2)
	return []Verdict{
		judgeLevel("live blocks", blocks, retained, steady),
		judgeLevel("log length", records, 0, steady),
		judgeLevel("memory", memory, 0, steady),
		judgeLevel("uncollected blobs", uncollected, 0, steady),
	}
}

// judgeLevel takes evenly spaced samples. The verdict is Unknown if the run is so
// short, or so noisy, that steady growth would have passed too.
func judgeLevel(name string, series []float64, allowance, steady float64) Verdict {
	if len(series) < minLevelSamples {
		return Verdict{name + " level", "too few samples", Unknown}
	}
	mean, rise, standardError := fitLine(series)
	tolerated := levelGrowth*mean + 2*standardError
	v := Verdict{name + " level", fmt.Sprintf("%s, %+.0f%% over the run", Count(mean), 100*rise/max(mean, 1)), Held}
	switch {
	case rise > tolerated+allowance:
		v.Status = Missed
	case mean > 0 && steady*mean <= tolerated:
		v.Status = Unknown
	}
	return v
}

// fitLine returns the samples' mean, how far their least-squares line rises from
// the first to the last, and the standard error of that.
func fitLine(series []float64) (mean, rise, standardError float64) {
	n := float64(len(series))
	for _, y := range series {
		mean += y / n
	}
	place := func(i int) float64 { return float64(i)/(n-1) - 0.5 }
	var spread, residuals float64
	for i, y := range series {
		spread += place(i) * place(i)
		rise += place(i) * (y - mean)
	}
	rise /= spread
	for i, y := range series {
		residuals += math.Pow(y-mean-rise*place(i), 2)
	}
	return mean, rise, math.Sqrt(residuals / (n - 2) / spread)
}

// usageAt returns the last sample at or before a second.
func (r *Result) usageAt(second int) (found Usage) {
	for _, u := range r.Usage {
		if u.Second <= second {
			found = u
		}
	}
	return found
}

func (u Usage) memory() (total float64) {
	for _, role := range u.Roles {
		total += role.Memory
	}
	return total
}

// events returns how many events were due in some seconds after the warm-up, and acknowledged.
func (r *Result) events(from, to int) int64 {
	return r.sum(from, to, func(s *Second) int64 { return s.Events })
}

func (r *Result) sum(from, to int, of func(*Second) int64) (total int64) {
	for second := from; second < to; second++ {
		total += of(&r.Seconds[r.Plan.Warmup+second])
	}
	return total
}

package report

// A quantity is level if its mean over the run's last third is at most levelGrowth
// times that over the middle third, plus an allowance for retained data. Means
// over thirds even out the sawtooth of work that is done in rounds.
const (
	levelGrowth = 1.2
	// rowsPerBlock is how many retained rows excuse one more live block.
	rowsPerBlock = 100_000
)

func (r *Result) judgeLevels() []Verdict {
	var blocks, uncollected, records, memory []float64
	for i, level := range r.Levels {
		if level.Tenants < r.Tenants {
			continue // a sum that lacks some datasets would look like a fall
		}
		blocks = append(blocks, float64(level.Blocks))
		if blobs, ok := r.usageAt(i * r.Plan.LevelGap()).Sums[MetricBlobs]; ok {
			uncollected = append(uncollected, max(0, blobs/float64(max(1, r.Plan.Copies))-float64(level.Blocks)))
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
	retained := float64(r.events(0, r.Plan.Duration)) / 3 / rowsPerBlock
	return []Verdict{
		judgeLevel("live blocks", blocks, retained),
		judgeLevel("log length", records, 0),
		judgeLevel("memory", memory, 0),
		judgeLevel("uncollected blobs", uncollected, 0),
	}
}

func judgeLevel(name string, series []float64, allowance float64) Verdict {
	third := len(series) / 3
	if third == 0 {
		return Verdict{name + " level", "no samples", Unknown}
	}
	mean := func(values []float64) (sum float64) {
		for _, v := range values {
			sum += v
		}
		return sum / float64(len(values))
	}
	n := len(series)
	first, middle, last := mean(series[:third]), mean(series[n-2*third:n-third]), mean(series[n-third:])
	return Verdict{name + " level", Count(first) + ">" + Count(middle) + ">" + Count(last), heldIf(last <= levelGrowth*middle+allowance)}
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
func (r *Result) events(from, to int) (total int64) {
	for _, s := range r.Seconds[r.Plan.Warmup+from : r.Plan.Warmup+to] {
		total += s.Events
	}
	return total
}

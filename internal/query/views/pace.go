package views

import (
	"math"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
)

const (
	// The flow follows this node's clock, unless that is over maxClockLead ahead of the
	// log's. It follows producers whose clocks are ahead, if most are, by up to maxProducerLead.
	maxClockLead    = 5 * value.Second
	maxProducerLead = 15 * value.Minute
	// Segments stay open for producers that are up to maxProducerLag behind, while that leaves at most maxLagRows for queries to scan.
	maxProducerLag = 45 * value.Second
	maxLagRows     = 1 << 19
	// smoothing is the seconds over which rates are averaged, and lagLife those in which a lag is half forgotten.
	smoothing, lagLife = 10, 60
)

// pace is what a maintainer has learned of how events arrive. It decides when segments open and close, and no answer.
type pace struct {
	clock int64
	// rate is in rows a second, of which aheadRate are in batches that are ahead of the clock.
	rate, aheadRate float64
	// lead is how far ahead those are, and lag how far behind the slowest batches have lately been.
	lead, lag int64
	// before is the head before the clock last moved. The newest blocks arrived after that.
	before int64
	// weight is what each of their rows adds to a rate.
	weight float64
}

// moveTo begins an advance.
func (p *pace) moveTo(clock int64) {
	if p.clock == 0 {
		p.clock = clock
	}
	seconds := float64(max(clock-p.clock, 0)) / value.Second
	left := smoothing / (smoothing + seconds)
	p.before, p.clock = p.head(), max(p.clock, clock)
	p.rate, p.aheadRate, p.lag = p.rate*left, p.aheadRate*left, int64(float64(p.lag)*math.Exp2(-seconds/lagLife))
	p.weight = left / smoothing
}

// note takes in a new block, given the times of most of its rows.
func (p *pace) note(rows int, dense sql.Range) {
	p.rate += p.weight * float64(rows)
	if dense.Min > p.clock && dense.Max <= p.clock+maxProducerLead {
		p.aheadRate, p.lead = p.aheadRate+p.weight*float64(rows), dense.Max-p.clock
	}
	if dense.Min >= p.before-maxProducerLag {
		p.lag = max(p.lag, p.before-dense.Min)
	}
}

// head is the time that most events have as they arrive.
func (p *pace) head() int64 {
	if p.aheadRate > p.rate/2 {
		return p.clock + p.lead
	}
	return p.clock
}

// watermark is the time up to which few more events are expected.
func (p *pace) watermark(z *sizes) int64 {
	return p.head() - z.closeSegmentAfter - int64(min(float64(p.lag), maxLagRows/max(p.rate, 1)*value.Second))
}

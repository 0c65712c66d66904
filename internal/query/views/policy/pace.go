package policy

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/query/views/meta"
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
	// The fields that deletes read stay in the flow for deleteFieldLife, since the next delete will most likely read them too.
	deleteFieldLife, maxDeleteFields = time.Hour, 4
)

// A Pace is what the policy has learned of one set: how its events arrive, and when its upkeep is next due.
type Pace struct {
	// phase, from 0 to 1, spreads the sets' upkeep over time.
	phase float64

	clock int64
	// rate is in rows a second, of which aheadRate are in batches that are ahead of the clock. measured is set once rate has a start.
	rate, aheadRate float64
	measured        bool
	// lead is how far ahead those batches are, and lag how far behind the slowest have lately been.
	lead, lag int64
	// before is the head before the clock last moved. The newest blocks arrived after that.
	before int64
	// weight is what each of their rows adds to a rate.
	weight float64

	// alertsFrom is the time from which the flow keeps rows.
	alertsFrom int64
	// foldPutOff says that the last advance closed no segment.
	foldPutOff bool
	// backfillGeneration is the one whose fields all of the kept rows should have, or zero at first.
	backfillGeneration int
	// crampedUntil is in the future if there has lately been no room for all of the rows.
	crampedUntil time.Time
	// deleteFields has when a delete last read each field.
	deleteFields map[string]time.Time

	advanced, pruned, tidied, earlyDue, edgesDue, backfillDue time.Time
}

// NewPace is for a set that begins now. The phase should be random.
func (z *Limits) NewPace(phase float64, now time.Time) Pace {
	return Pace{phase: phase, advanced: now, tidied: now, backfillDue: now.Add(z.backfillAfter + time.Duration(phase*float64(z.backfillAfter/2))), deleteFields: map[string]time.Time{}}
}

// Phase is the one that it began with.
func (p *Pace) Phase() float64 { return p.phase }

// Rate is the rows that arrive in a second.
func (p *Pace) Rate() float64 { return p.rate }

// BeginAdvance is given the node's clock and the log's. It reports whether the advance should drop unwanted fields and panes.
func (z *Limits) BeginAdvance(p *Pace, views []*View, clock, logTime, floor int64, now time.Time) (prune bool) {
	p.moveTo(min(max(clock, logTime), logTime+maxClockLead))
	// Rows are kept from where the alerts' windows now start, or a little before.
	const margin = 10 * value.Second
	from := int64(math.MaxInt64)
	for _, v := range views {
		if v.IsAlert() {
			from = min(from, p.clock-v.reach()-margin)
		}
	}
	p.alertsFrom = max(from, floor, 0)
	prune = now.Sub(p.pruned) >= z.tidyEvery
	if prune {
		p.pruned = now
		maps.DeleteFunc(p.deleteFields, func(_ string, last time.Time) bool { return now.Sub(last) > deleteFieldLife })
	}
	return prune
}

// EndAdvance follows an advance that has succeeded.
func (p *Pace) EndAdvance(now time.Time) { p.advanced = now }

// HasStalled reports whether the set has gone too long without an advance.
func (p *Pace) HasStalled(now time.Time) bool { return now.Sub(p.advanced) > MaxLag }

// NoteDelete is told of the fields of a new delete's condition.
func (p *Pace) NoteDelete(fields []string, now time.Time) {
	for _, name := range meta.AppendStored(nil, fields) {
		if _, known := p.deleteFields[name]; known || len(p.deleteFields) < maxDeleteFields && !meta.SearchesEvents(fields) {
			p.deleteFields[name] = now
		}
	}
}

// DeleteFields returns the stored fields that the flow should keep for later deletes.
func (p *Pace) DeleteFields() []string { return slices.Collect(maps.Keys(p.deleteFields)) }

func (p *Pace) moveTo(clock int64) {
	if p.clock == 0 {
		p.clock = clock
	}
	seconds := float64(max(clock-p.clock, 0)) / value.Second
	left := smoothing / (smoothing + seconds)
	p.before, p.clock = p.head(), max(p.clock, clock)
	p.rate, p.aheadRate, p.lag = p.rate*left, p.aheadRate*left, int64(float64(p.lag)*math.Exp2(-seconds/lagLife))
	p.weight = left / smoothing
}

// Arrived takes in a new block, given the times of most of its rows.
func (p *Pace) Arrived(rows int, dense sql.Range) {
	p.rate += p.weight * float64(rows)
	if dense.Min > p.clock && dense.Max <= p.clock+maxProducerLead {
		p.aheadRate, p.lead = p.aheadRate+p.weight*float64(rows), dense.Max-p.clock
	}
	if dense.Min >= p.before-maxProducerLag {
		p.lag = max(p.lag, p.before-dense.Min)
	}
}

// head is the time that most events have as they arrive.
func (p *Pace) head() int64 {
	if p.aheadRate > p.rate/2 {
		return p.clock + p.lead
	}
	return p.clock
}

// Watermark is the time up to which few more events are expected.
func (p *Pace) Watermark(z *Limits) int64 {
	return p.head() - z.closeSegmentAfter - int64(min(float64(p.lag), maxLagRows/max(p.rate, 1)*value.Second))
}

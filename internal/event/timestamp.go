package event

import "github.com/lanternwatch/shardlog/internal/block"

// timeSource says which field gave an event its time. A higher one wins, whatever
// their order in the event.
type timeSource uint8

const (
	fromArrival timeSource = iota
	fromTimestamp
	fromAtTimestamp
	fromTime
)

// year2000 is in nanoseconds. A smaller number in a timestamp field is more likely
// a duration, an uptime or a counter than a time.
const year2000 = 946684800e9

// timeSourceOf returns fromArrival for a field that gives no time.
func timeSourceOf(name []byte) timeSource {
	switch string(name) {
	case block.TimeField:
		return fromTime
	case "@timestamp":
		return fromAtTimestamp
	case "timestamp":
		return fromTimestamp
	}
	return fromArrival
}

// offerTime lets a timestamp field give the event its time. parse is one of the
// functions that read `time`. What they refuse is passed over here, and so is a time
// below least. The field keeps its value either way, and has been counted already.
func (p *parser) offerTime(source timeSource, least int64, parse func() bool) {
	if source <= p.timeSource {
		return
	}
	previous, previousSource, values := p.time, p.timeSource, p.values
	if parse() && p.time >= least {
		p.timeSource = source
	} else {
		p.time, p.timeSource = previous, previousSource
	}
	p.values, p.reason = values, ""
}

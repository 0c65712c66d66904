package event

import "github.com/lanternwatch/shardlog/internal/block"

// DisplacedTimeField keeps the value of an event's `time` where another field has given the event its time.
const DisplacedTimeField = "shardlog.time"

// timeSource says which field gave an event its time. A time from 2000 on wins over an earlier
// one, and otherwise a higher source, whatever their order in the event.
type timeSource uint8

const (
	fromArrival timeSource = iota
	fromTimestamp
	fromAtTimestamp
	fromTime
)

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

// doubtfulTime is a `time` that is not a time from 2000 on. Its fate is known only at the event's end.
type doubtfulTime struct {
	given bool
	nanos int64
	err   error
}

// offerTime lets a timestamp field give the event its time. The field keeps its value either way.
func (p *parser) offerTime(source timeSource, nanos int64) {
	wins := source > p.timeSource
	if recent := nanos >= Year2000; p.timeSource != fromArrival && recent != (p.time >= Year2000) {
		wins = recent
	}
	if wins {
		p.time, p.timeSource = nanos, source
	}
}

// takeTime takes what came of reading `time`.
func (p *parser) takeTime(nanos int64, err error) {
	if err != nil || nanos < Year2000 {
		p.doubtful = doubtfulTime{true, nanos, err}
		return
	}
	p.time, p.timeSource = nanos, fromTime
}

// resolveTime ends an event that has a doubtful time. If a timestamp field wins, keep must
// add the value under the key that it is given. text is the value, if that is a string.
func (p *parser) resolveTime(text []byte, keep func(keyID) bool) bool {
	d := p.doubtful
	p.doubtful = doubtfulTime{}
	switch {
	case p.timeSource != fromArrival && p.time >= Year2000:
		id := p.child(0, []byte(DisplacedTimeField))
		return id != 0 && keep(id)
	case d.err != nil:
		p.fail("%v", explainTime(d.err, text))
		return false
	}
	p.time, p.timeSource = d.nanos, fromTime
	return true
}

package event

import (
	"encoding/binary"
)

// usualMembers takes an object's members while they are of the usual sorts. It begins at the opening
// brace if last is the parent, and otherwise at the end of the value of key last. It returns the last
// key that it took and the end of its value, or -1 after an error in a nested object.
// All else, errors too, is left to the general code.
func (p *parser) usualMembers(parent, last keyID, i, depth int) (keyID, int) {
	r := run{at: i, last: last, first: last == parent}
	for r.at >= 0 && !p.aliased {
		if portably {
			stageMembersPortably(&r, p.data, p.keys, p.row)
		} else {
			stageMembers(&r, p.data, p.keys, p.row)
		}
		if r.next == 0 {
			break
		}
		k, value := &p.keys[r.next], (*[33]byte)(p.data[r.valueAt:])
		if k.staged == stageValues {
			p.flush(k)
			continue
		}
		if value[0] == '{' && k.timeSource == fromArrival {
			k.seen = p.row + 1
			r.at = p.object(r.valueAt, r.next, depth+1)
		} else if value[0] == '"' && k.timeSource == fromTime {
			length := p.usualTime((*[32]byte)(value[1:]))
			if length == 0 {
				break
			}
			k.seen, r.at = p.row+1, r.valueAt+length+2
		} else {
			break
		}
		r.last, r.first = r.next, false
	}
	p.values += r.taken
	return r.last, r.at
}

// portably is set by tests, so that they cover both forms of the hot loop.
var portably bool

// usualTime takes a time in UTC within the same minute as the last one, and returns its length
// up to the closing quote. For any other it returns zero.
func (p *parser) usualTime(s *[32]byte) int {
	if [minuteBytes]byte(s[:]) != p.clock.minute || !p.clock.minuteUsual || s[16] != ':' || s[17]-'0' > 5 || !isDigit(s[18]) {
		return 0
	}
	nanos, n := int64(0), len("2006-01-02T15:04:05")
	if s[n] == '.' {
		fraction, places := leadingDigits(binary.LittleEndian.Uint64(s[20:]))
		if places == 0 {
			return 0
		}
		nanos, n = fraction*nanosPerUnit[places], n+1+places
		if places == 8 && isDigit(s[28]) {
			nanos, n = nanos+int64(s[28]-'0'), n+1
		}
	}
	if s[n&31] != 'Z' || s[(n+1)&31] != '"' {
		return 0
	}
	p.time, p.timeSource = (p.clock.minuteStart+int64(s[17]-'0')*10+int64(s[18]-'0'))*1e9+nanos, fromTime
	return n + 1
}

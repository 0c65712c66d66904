package filesource

import (
	"bytes"
	"strings"
)

const (
	// openingPrefix begins an opening as it is stored. The cluster lists and forgets it with the outlines.
	openingPrefix = outlinePrefix + "opening:"
	openingEvents = 160
)

// An opening has a byte for each of a repetitive log's first events. Such a log has the same kinds of event as any other
// of its program, and a filter spoils its landmarks. But a filtered copy still begins with a subsequence of its opening.
// Openings are stored in clusters, so neither their layout nor what they hash may change.
type opening struct {
	// Head and N are those of sourceName.
	Head sum
	N    uint32
	// Kinds has zero past the file's end.
	Kinds [openingEvents]byte
}

func (o *opening) source() string { return sourceName(o.Head, int(o.N)) }

func (o *opening) String() string { return openingPrefix + pack(o) }

func parseOpening(metadata string) (o opening, ok bool) {
	encoded, ok := strings.CutPrefix(metadata, openingPrefix)
	ok = ok && unpack(encoded, &o)
	return o, ok
}

// A chain is a Markov chain of a file's kinds of event.
type chain struct {
	// first has those of two openings.
	first []byte
	last  byte
	// follows counts how often each kind follows each other.
	follows [256][256]uint32
}

func (c *chain) add(hash uint64) {
	kind := byte(hash%255) + 1
	if len(c.first) < 2*openingEvents {
		c.first = append(c.first, kind)
	}
	c.follows[c.last][kind]++
	c.last = kind
}

func (c *chain) opening(of *sample) *opening {
	o := &opening{Head: of.Head, N: of.N}
	copy(o.Kinds[:], c.first)
	return o
}

// holds returns how many of some events' first ones the opening has in that order.
func (o *opening) holds(kinds []byte) (n int) {
	for rest := o.Kinds[:]; n < len(kinds); n++ {
		at := bytes.IndexByte(rest, kinds[n])
		if at < 0 {
			break
		}
		rest = rest[at+1:]
	}
	return n
}

// chanceOfOrder is how likely it is that an unrelated log like this one would follow an opening as far as this does.
func (c *chain) chanceOfOrder(o *opening) (chance float64) {
	held := o.holds(c.first)
	// A log with a fixed cycle follows it from anywhere.
	if held < 2 || 5*o.holds(c.first[held:]) > 4*min(held, len(c.first)-held) {
		return 1
	}
	// ends has the chance that the log's events so far are held, with the last one at each place.
	var ends [openingEvents]float64
	ends[bytes.IndexByte(o.Kinds[:], c.first[0])] = 1
	var followers [256]float64
	for kind := range c.follows {
		for _, n := range c.follows[kind] {
			followers[kind] += float64(n)
		}
	}
	for range held - 1 {
		var next [openingEvents]float64
		for from, kind := range o.Kinds {
			var passed [256]bool
			for to := from + 1; to < openingEvents && ends[from] > 0; to++ {
				if k := o.Kinds[to]; !passed[k] && c.follows[kind][k] > 0 {
					next[to] += ends[from] * float64(c.follows[kind][k]) / followers[kind]
					passed[k] = true
				}
			}
		}
		ends = next
	}
	for _, p := range ends {
		chance += p
	}
	return chance
}

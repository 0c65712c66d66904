package filesource

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/lanternwatch/shardlog/client"
)

// A candidate is a source that may be a file's.
type candidate struct {
	name string
	client.Source
	digest    digest
	hasDigest bool

	// isPrefix says that the file begins with the source's events. lastGrew says
	// that the last of those has become longer, as a line does that was only half written.
	isPrefix, lastGrew bool
	// sampled says which of digest.Sample the file has anywhere.
	sampled [len(digest{}.Sample)]bool
}

// A comparison reads a file beside its candidates.
type comparison struct {
	*digester
	sampler sampler
	// last is the candidate that was last sent from the file's path, or nil.
	last       *candidate
	candidates []*candidate
	// unreached has those that go further than the events so far, shortest first.
	unreached []*candidate
}

func compare(candidates []*candidate, lastSource string) *comparison {
	slices.SortStableFunc(candidates, func(a, b *candidate) int { return cmp.Compare(a.Next, b.Next) })
	c := &comparison{digester: newDigester(), sampler: sampler{kept: map[uint64]occurrences{}}, candidates: candidates, unreached: candidates}
	for _, s := range candidates {
		if s.name == lastSource {
			c.last = s
		}
	}
	return c
}

func (c *comparison) add(event []byte) {
	for ; len(c.unreached) > 0 && c.unreached[0].Next == c.events+1; c.unreached = c.unreached[1:] {
		s := c.unreached[0]
		saved := min(int(s.digest.LastBytes), len(event))
		s.isPrefix, s.lastGrew = c.sumWith(event[:saved]) == s.digest.Sum, saved < len(event)
	}
	own := c.digester.add(event)
	c.sampler.add(own, c.events-1)
	if c.last == nil {
		return
	}
	if i := slices.Index(c.last.digest.Sample[:], own); i >= 0 {
		c.last.sampled[i] = true
	}
}

// An identity says what a file is to its dataset.
type identity struct {
	// source is the one to go on with, or nil if the file is new. saved counts the file's events that it has.
	source *candidate
	saved  uint64
	// remark, if set, says why a file is taken for new although something was known of it.
	remark string
}

// identify follows the file's last event. It fails if it can't tell which of them are saved, and
// there is reason to think that many are: to go on would then either skip or double some.
func (c *comparison) identify(note pathNote) (identity, error) {
	whole, last := c.digest(), c.last
	var longest *candidate
	for _, s := range c.candidates {
		switch {
		case s.First > 0 && s.isPrefix || !s.hasDigest:
			if s == last || last == nil || !last.isPrefix {
				return identity{}, refusal("a recovery gave up some of this file's events and kept later ones, so it can't be resumed")
			}
		case s.isPrefix:
			longest = s
		}
	}
	switch {
	case last == nil:
	case last.isPrefix:
		return identity{source: last, saved: last.Next}, nil
	case last.First == 0 && last.Next > c.events && note.whole == fmt.Sprintf("%x", whole.Sum): // a longer copy has gone on from it
		return identity{source: last, saved: c.events}, nil
	case longest != nil && longest.Next >= min(c.events, last.Next): // another file has been moved here
	case c.mayBeStartOf(last):
		return identity{}, refusal("it has %s events, and had %s when it was last sent", count(c.events), count(last.Next))
	case last.resemblesFile() || whole.sharedEvents(&last.digest) >= headEvents:
		return identity{}, refusal("it has been changed since %s of its events were saved, and not only by adding to its end", count(last.Next))
	}
	for _, s := range c.candidates {
		if c.mayBeStartOf(s) && (longest == nil || longest.Next < c.events) {
			return identity{}, refusal("it seems to be the start of a file whose %s events are saved already", count(s.Next))
		}
	}
	switch {
	case longest != nil && (!longest.lastGrew || longest.Next > headEvents): // after few events, a longer line is more likely another file's
		return identity{source: longest, saved: longest.Next}, nil
	case slices.ContainsFunc(c.candidates, c.beginsWithHalfOf):
		return identity{}, errEditedCopy
	case slices.ContainsFunc(c.candidates, func(s *candidate) bool { return s != last }):
		return identity{remark: "it begins like a file that was sent before, but differs later on, so all of it is sent as a new file"}, nil
	case last != nil:
		return identity{remark: "it is not the file that was last sent under this name, so all of it is sent"}, nil
	}
	return identity{}, nil
}

// mayBeStartOf reports whether the file is shorter than a source, and agrees with it as far as can be told.
func (c *comparison) mayBeStartOf(s *candidate) bool {
	return c.events < s.Next && 2*c.partial.sharedEvents(&s.digest) > c.events
}

// beginsWithHalfOf tells an edited copy by the order of its events, which is all that there is to go by if those repeat.
func (c *comparison) beginsWithHalfOf(s *candidate) bool {
	shared := c.partial.sharedEvents(&s.digest)
	return shared >= headEvents && 2*shared >= s.Next
}

// resemblesFile reports whether the file has at least half of the source's events, going by the sample.
func (s *candidate) resemblesFile() bool {
	balance := 0
	for i, hash := range s.digest.Sample {
		if s.sampled[i] {
			balance++
		} else if hash != 0 {
			balance--
		}
	}
	return balance >= 0
}

var errEditedCopy = refusal("it seems to be an edited copy of a file that was sent before, since many of their events are the same, and those would count twice")

func refusal(format string, args ...any) error {
	return fmt.Errorf(format+". Nothing was sent. To send all of it anew, beside the events that are saved, give --again", args...)
}

func count(n uint64) string { return humanize.Comma(int64(n)) }

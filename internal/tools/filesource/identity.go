package filesource

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/tools/eventfile"
)

// A candidate is a source that may be a file's.
type candidate struct {
	name string
	client.Source
	digest    digest
	hasDigest bool
	// inOrigin is set for a file of the replacement that is in force.
	inOrigin bool
	// isUnstarted is set if only the origin knows of that file, so that Source is made up from its entry.
	isUnstarted bool

	// isPrefix says that the file begins with the source's events. lastGrew says
	// that the last of those has become longer, as a line does that was only half written.
	isPrefix, lastGrew bool
	// outline is that of those events, if isPrefix.
	outline []landmark
	// sampled has, for each of digest.Sample, how many of the file's events there are up to the last like it, or zero.
	sampled [len(digest{}.Sample)]uint64
}

// isOrphan reports whether the source went on from a replacement that is no longer in force, so that its first events are gone.
func (s *candidate) isOrphan() bool { return isOriginsSource(s.name) && !s.inOrigin }

func (s *candidate) isWithdrawn() bool { return s.Metadata == withdrawn }

// A comparison reads a file beside its candidates.
type comparison struct {
	*digester
	sampler  sampler
	outliner *outliner
	chain    chain
	// last is the candidate that was last sent from the file's path, or nil.
	last       *candidate
	candidates []*candidate
	// unreached has those that go further than the events so far, shortest first.
	unreached []*candidate
}

func compare(candidates []*candidate, lastSource string) *comparison {
	slices.SortStableFunc(candidates, func(a, b *candidate) int { return cmp.Compare(a.Next, b.Next) })
	c := &comparison{digester: newDigester(), outliner: newOutliner(), sampler: sampler{kept: map[uint64]occurrences{}}, candidates: candidates, unreached: candidates}
	for _, s := range candidates {
		if s.name == lastSource {
			c.last = s
		}
	}
	return c
}

func (c *comparison) add(e eventfile.Event) {
	event := e.Raw
	isDated := c.outliner.add(e)
	for ; len(c.unreached) > 0 && c.unreached[0].Next == c.events+1; c.unreached = c.unreached[1:] {
		s := c.unreached[0]
		saved := min(int(s.digest.LastBytes), len(event))
		s.isPrefix, s.lastGrew = c.sumWith(event[:saved]) == s.digest.Sum, saved < len(event)
		if s.isPrefix {
			s.outline = c.outliner.outline()
		}
	}
	own := c.digester.add(event)
	c.sampler.add(own, c.events-1, isDated)
	c.chain.add(own)
	if c.last == nil {
		return
	}
	if i := slices.Index(c.last.digest.Sample[:], own); i >= 0 {
		c.last.sampled[i] = c.events
	}
}

// An identity says what a file is to its dataset.
type identity struct {
	// source is the one to go on with, or nil if the file is new. saved counts the file's events that it has.
	source *candidate
	saved  uint64
	// remark, if set, says why a file is taken for new although something was known of it.
	remark string
	// vouched is as in pathNote.
	vouched uint64
	// suspects begin as the file does or had its path, and it does not go on from them.
	suspects []*candidate
}

// identify follows the file's last event. It finds the source whose events are just the file's first ones.
func (c *comparison) identify(note pathNote) (identity, error) {
	whole, last := c.digest(), c.last
	var longest *candidate
	for _, s := range c.candidates {
		switch {
		case s.First > 0 && s.isPrefix || !s.hasDigest:
			if s == last || last == nil || !last.isPrefix {
				return identity{}, errors.New("a recovery gave up some of this file's events and kept later ones, so it can't be resumed" + adviseAgain)
			}
		case s.isPrefix && !s.isOrphan():
			longest = s
		}
	}
	switch {
	case last == nil || last.isOrphan():
	case last.isPrefix:
		// A replacement's copy of the file has taken the place of its events. If each went on by itself, both would save the rest.
		for _, s := range c.candidates {
			if s.inOrigin && s.isPrefix && !s.lastGrew && s.Next >= last.Next && !c.last.inOrigin && last.Next < c.events && note.vouched == 0 {
				last = s
			}
		}
		return identity{source: last, saved: last.Next, vouched: note.vouched}, nil
	case last.First == 0 && last.Next > c.events && note.whole == fmt.Sprintf("%x", whole.Sum): // a longer copy has gone on from it
		return identity{source: last, saved: c.events}, nil
	}
	id := identity{suspects: slices.DeleteFunc(slices.Clone(c.candidates), func(s *candidate) bool { return s.isPrefix && !s.lastGrew })}
	switch {
	case longest != nil && (!longest.lastGrew || longest.Next > headEvents): // after few events, a longer line is more likely another file's
		id.source, id.saved = longest, longest.Next
	case slices.ContainsFunc(c.candidates, func(s *candidate) bool { return s.isPrefix && s.isOrphan() }):
		return identity{}, errors.New("its first events came with a replacement that is no longer in force, and later ones may be saved" + adviseAgain)
	case slices.ContainsFunc(c.candidates, func(s *candidate) bool { return s != last }):
		id.remark = "it begins like a file that was sent before, but differs later on, so all of it is sent as a new file"
	case last != nil:
		id.remark = "it is not the file that was last sent under this name, so all of it is sent"
	}
	return id, nil
}

// doubtAbout says why the file seems to be an edit of a suspect, going by that one's digest, or is empty.
// It finds what is too short or monotonous for an outline, and files that have none.
func (c *comparison) doubtAbout(s *candidate, found *search, outline []landmark, isOtherLog bool) string {
	shared := c.partial.sharedEvents(&s.digest)
	// Only an outline can show that a banner or a few kinds of line are all that two files share.
	isBanner := outline != nil && c.isBanner(shared)
	resembles := s == c.last && s.resemblesFile(isBanner, shared) && (outline == nil || !c.sampler.isRepetitive())
	beginsAlike := shared >= headEvents && shared > found.from && !isBanner
	mayBeStart := c.mayBeStartOf(s) && !found.departsFrom(outline)
	switch {
	case mayBeStart && s == c.last:
		return fmt.Sprintf("it has %s events, and had %s when it was last sent", count(c.events), count(s.Next))
	case mayBeStart:
		return fmt.Sprintf("it seems to be the start of a file whose %s events are saved already", count(s.Next))
	case isOtherLog || found.from >= s.Next:
	case resembles || s == c.last && beginsAlike && outline == nil:
		return fmt.Sprintf("it has been changed since %s of its events were saved, and not only by adding to its end", count(s.Next))
	case beginsAlike && 2*shared >= s.Next:
		return editedCopy
	}
	return ""
}

func (c *comparison) isBanner(shared uint64) bool {
	return c.outliner.names == 0 && isBanner(shared, c.events)
}

// mayRecur reports whether another file may well have just the same events: it is a table or short, and has no times.
func (c *comparison) mayRecur() bool {
	const fewEvents = 100
	return c.outliner.recent[c.events%recentEvents].lastDated == 0 && (c.outliner.names != 0 || c.events < fewEvents)
}

// mayBeStartOf reports whether the file is shorter than a source, and agrees with it as far as can be told.
func (c *comparison) mayBeStartOf(s *candidate) bool {
	return c.events < s.Next && 2*c.partial.sharedEvents(&s.digest) > c.events
}

// resemblesFile reports whether the file has at least half of the source's events, going by the digest's sample. That means
// nothing for those in a banner, which is less than twice as long as is known to be shared.
func (s *candidate) resemblesFile(isBanner bool, shared uint64) bool {
	balance := 0
	for i, hash := range s.digest.Sample {
		if at := s.sampled[i]; at > 0 && (at >= 2*shared || !isBanner) {
			balance++
		} else if hash != 0 {
			balance--
		}
	}
	return balance >= 0
}

const (
	editedCopy  = "it seems to be an edited copy of a file that was sent before, or to be cut or joined from one, and the events that they share would count twice"
	adviseAgain = ". Nothing was sent. To send all of it anew, beside the events that are saved, give --again"
)

// An overlapError says that some of the unsent events seem to be saved already. To go on would either skip or double some.
type overlapError string

func (e overlapError) Error() string { return string(e) }

func (id *identity) refusal(reason string) error {
	if id.saved > 0 {
		return overlapError(fmt.Sprintf("%s. Nothing was sent. To send all that follows its first %s events even so, give --allow-overlap", reason, count(id.saved)))
	}
	return overlapError(reason + adviseAgain + ", or --allow-overlap if a later run is to resume it")
}

func count(n uint64) string { return humanize.Comma(int64(n)) }

// Package series gathers series of samples from blocks: those that a selector matches, and the repeats that must not count. It does no I/O.
package series

import (
	"cmp"
	"slices"

	"github.com/lanternwatch/shardlog/internal/block"
)

// A Matcher tests one label. A series that lacks the label has the empty value.
type Matcher struct {
	Label   string
	Matches func(value string) bool
	// Among, unless it is empty, has all the values that match.
	Among []string
}

// A Selector picks the samples of some series.
type Selector struct {
	Matchers []Matcher
	// Least and Greatest bound their times in milliseconds, inclusive.
	Least, Greatest int64
}

// Keys returns ranges that cover the keys of all series that match.
func (s *Selector) Keys() (keys []block.KeyRange) {
	for _, m := range s.Matchers {
		if m.Label == block.NameLabel && len(m.Among) > 0 {
			for _, name := range m.Among {
				keys = append(keys, block.KeysOfMetric(name))
			}
			return keys
		}
	}
	return []block.KeyRange{block.AllKeys}
}

// matching finds the series of one table after another that some matchers accept.
type matching struct {
	matchers      []Matcher
	spans, others []block.Run
	// verdicts has one for each value of the label that is being tested.
	verdicts []verdict
}

type verdict uint8

const (
	untested verdict = iota
	accepted
	refused
)

// newMatching puts the metric's name first, since merged blocks have each in one run, and then those that name their values.
func newMatching(matchers []Matcher) matching {
	rank := func(m Matcher) int {
		if m.Label == block.NameLabel {
			return 0
		}
		return 2 - min(len(m.Among), 1)
	}
	return matching{matchers: slices.SortedStableFunc(slices.Values(matchers), func(a, b Matcher) int { return cmp.Compare(rank(a), rank(b)) })}
}

// in returns ascending runs of series, which are good until the next call.
func (m *matching) in(t *block.SeriesTable) []block.Run {
	m.spans = append(m.spans[:0], block.Run{To: uint32(len(t.IDs))})
	for i := 0; i < len(m.matchers) && len(m.spans) > 0; i++ {
		matcher := &m.matchers[i]
		if c := t.Label(matcher.Label); c != nil {
			m.narrow(matcher, c)
		} else if !matcher.Matches("") {
			return nil
		}
	}
	return m.spans
}

func (m *matching) narrow(matcher *Matcher, c *block.LabelColumn) {
	const fewValues = 4
	takesAbsent, isListed := matcher.Matches(""), len(matcher.Among) > 0 && len(matcher.Among) <= fewValues
	m.verdicts = append(m.verdicts[:0], make([]verdict, c.Values.Len())...)
	mayMatch := takesAbsent || !isListed
	for i := 0; isListed && i < len(matcher.Among); i++ {
		if code := c.Values.Index(matcher.Among[i], 0); code >= 0 {
			m.verdicts[code], mayMatch = accepted, true
		}
	}
	kept := m.others[:0]
	for i := 0; mayMatch && i < len(m.spans); i++ {
		at, end := m.spans[i].From, m.spans[i].To
		for _, r := range c.RunsFrom(at) {
			if r.From >= end {
				break
			}
			if takesAbsent {
				kept = appendSpan(kept, at, r.From)
			}
			v := &m.verdicts[r.Code]
			if *v == untested && !isListed {
				*v = refused
				if matcher.Matches(c.Values.At(int(r.Code))) {
					*v = accepted
				}
			}
			if *v == accepted {
				kept = appendSpan(kept, max(at, r.From), min(r.To, end))
			}
			at = r.To
		}
		if takesAbsent {
			kept = appendSpan(kept, at, end)
		}
	}
	m.spans, m.others = kept, m.spans
}

func appendSpan(spans []block.Run, from, to uint32) []block.Run {
	if last := len(spans) - 1; from >= to {
		return spans
	} else if last >= 0 && spans[last].To == from {
		spans[last].To = to
		return spans
	}
	return append(spans, block.Run{From: from, To: to})
}

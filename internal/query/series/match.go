// Package series gathers series of samples from blocks: those that a selector matches, and the repeats that must not count. It does no I/O.
package series

import (
	"cmp"
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/lazymap"
	"github.com/lanternwatch/shardlog/internal/block"
)

// A Matcher tests one label. A series that lacks the label has the empty value.
type Matcher struct {
	Label   string
	Matches func(value string) bool
	// Among, unless it is empty, is exactly the values that match.
	Among []string
}

// A Selector picks the samples of some series.
type Selector struct {
	Matchers []Matcher
	// Least and Greatest bound their times in milliseconds, inclusive.
	Least, Greatest int64
	// OnlyLatest picks just the last of each series' samples in those times.
	OnlyLatest bool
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
	// metric is the name that they must have, if there is just one.
	metric        string
	tests         []labelTest
	spans, others []block.Run
	// verdicts has one for each value of the label that is being tested.
	verdicts []verdict
}

type labelTest struct {
	Matcher
	takesAbsent bool
	// known has the results of a pattern, since most blocks have the same values.
	known map[string]bool
}

type verdict uint8

const (
	untested verdict = iota
	accepted
	refused
)

// newMatching puts the metric's name first, since merged blocks have each in one run, and then those that name their values.
func newMatching(matchers []Matcher) (m matching) {
	for _, matcher := range matchers {
		if matcher.Label == block.NameLabel && len(matcher.Among) == 1 && matcher.Among[0] != "" && m.metric == "" {
			m.metric = matcher.Among[0]
		} else {
			m.tests = append(m.tests, labelTest{Matcher: matcher, takesAbsent: matcher.Matches("")})
		}
	}
	rank := func(t labelTest) int {
		if t.Label == block.NameLabel {
			return 0
		}
		return 2 - min(len(t.Among), 1)
	}
	slices.SortStableFunc(m.tests, func(a, b labelTest) int { return cmp.Compare(rank(a), rank(b)) })
	return m
}

func (t *labelTest) accepts(value string) bool {
	const mostKnown, longestKnown = 1 << 12, 256
	if len(t.Among) > 0 || len(value) > longestKnown {
		return t.Matches(value)
	}
	matches, isKnown := t.known[value]
	if !isKnown {
		matches = t.Matches(value)
		if len(t.known) < mostKnown {
			lazymap.Put(&t.known, strings.Clone(value), matches)
		}
	}
	return matches
}

// in returns ascending runs of series, which are good until the next call.
func (m *matching) in(t *block.SeriesTable) []block.Run {
	if m.metric != "" {
		m.spans = t.AppendMetric(m.spans[:0], m.metric)
	} else {
		m.spans = append(m.spans[:0], block.Run{To: uint32(len(t.IDs))})
	}
	for i := 0; i < len(m.tests) && len(m.spans) > 0; i++ {
		if c := t.Label(m.tests[i].Label); c != nil {
			m.narrow(&m.tests[i], c)
		} else if !m.tests[i].takesAbsent {
			return nil
		}
	}
	return m.spans
}

func (m *matching) narrow(test *labelTest, c *block.LabelColumn) {
	m.verdicts = append(m.verdicts[:0], make([]verdict, c.Values.Len())...)
	kept, runs := m.others[:0], c.Runs
	for _, span := range m.spans {
		at, end := span.From, span.To
		runs = block.RunsFrom(runs, at)
		for _, r := range runs {
			if r.From >= end {
				break
			}
			if test.takesAbsent {
				kept = appendSpan(kept, at, r.From)
			}
			v := &m.verdicts[r.Code]
			if *v == untested {
				*v = refused
				if test.accepts(c.Values.At(int(r.Code))) {
					*v = accepted
				}
			}
			if *v == accepted {
				kept = appendSpan(kept, max(at, r.From), min(r.To, end))
			}
			at = r.To
		}
		if test.takesAbsent {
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

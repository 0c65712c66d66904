package prom

import (
	"context"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
)

func TestAPatternIsGivenUpOnlyAlongWithItsQuery(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	s := &snapshot{ctx: ctx}
	matches := s.selectorOf([]*labels.Matcher{labels.MustNewMatcher(labels.MatchRegexp, "pod", "a.*")}, 0, 0).Matchers[0].Matches
	if !matches("ab") || matches("b") || s.failure != nil {
		t.Errorf("a live query's pattern is wrong: %v", s.failure)
	}
	cancel()
	if matches("ab") || s.failure == nil {
		t.Error("a pattern went on after its query, or was given up with no error")
	}
}

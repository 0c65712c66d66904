package prom

import (
	"context"
	"fmt"
	"math"
	"runtime"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lanternwatch/shardlog/internal/block"
)

// oneTurn returns a snapshot with memory to spare, whose query fails as soon as it has done one turn's work.
func oneTurn(t *testing.T) *snapshot {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	return &snapshot{ctx: ctx, credit: math.MaxInt64}
}

// relabel gives the new value of a series whose label "l" is old.
func (s *snapshot) relabel(valueOf relabeling, old labels.Labels) (value string, has bool, failure any) {
	defer func() { failure = recover() }()
	value, has = valueOf(old, s.payingFor("l"))
	return value, has, nil
}

// CI18.
func TestAValueThatIsTooLongIsRefusedBeforeItIsBuilt(t *testing.T) {
	const length, copies = 12 << 20, 20
	s, old := oneTurn(t), labels.FromStrings("l", strings.Repeat("x", length))
	sources := make(parser.Expressions, copies)
	for i := range sources {
		sources[i] = &parser.StringLiteral{Val: "l"}
	}
	for name, valueOf := range map[string]relabeling{
		"label_replace": s.replacing("l", "(.*)", strings.Repeat("$1", copies)), "label_join": joining(sources, ""),
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, _, failure := s.relabel(valueOf, old)
		runtime.ReadMemStats(&after)
		if made := after.TotalAlloc - before.TotalAlloc; !strings.Contains(fmt.Sprint(failure), "16 MiB") || made > 2*length {
			t.Errorf("%s gets %v, and makes %d bytes", name, failure, made)
		}
	}
}

func TestOnlyAValueThatIsTooLongIsRefused(t *testing.T) {
	const half = block.MaxLabelBytes / 2
	s, old := oneTurn(t), labels.FromStrings("l", strings.Repeat("x", half))
	both := parser.Expressions{&parser.StringLiteral{Val: "l"}, &parser.StringLiteral{Val: "l"}}
	for between, fits := range map[string]bool{"-": true, "--": false} {
		for _, valueOf := range []relabeling{s.replacing("l", "(.*)", "$1"+between+"${1}$2$none"), joining(both, between)} {
			value, _, failure := s.relabel(valueOf, old)
			if fits != (failure == nil) || fits && len(value) != block.MaxLabelBytes {
				t.Errorf("with %q between the halves, it has %d bytes and gets %v", between, len(value), failure)
			}
		}
	}
}

func TestAReplacementIsMeasuredAndMadeAsItsPatternWouldMakeIt(t *testing.T) {
	for _, pattern := range []string{".*", ".+", "(.*)", "(.+)", "(.*)b", "(?P<n>a)|(?P<n>.*)", "(a)?(.*)"} {
		re, err := anchored(pattern)
		if err != nil {
			t.Fatal(err)
		}
		for _, replacement := range []string{"", "$0", "$1", "a$2$1b${1}b", "$$1$$$1$", "${1$1}${", "$n.$n", "\xff$1\n$0"} {
			for _, old := range []string{"", "a", "ab", "é\n\xff"} {
				found, want := re.FindStringSubmatchIndex(old), ""
				if found != nil {
					want = string(re.ExpandString(nil, replacement, old, found))
					if size := expandedSize(re, replacement, old, found); size != len(want) {
						t.Errorf("%q of %q in %q is measured as %d bytes, and is %q", replacement, pattern, old, size, want)
					}
				}
				s := oneTurn(t)
				got, has, failure := s.relabel(s.replacing("l", pattern, replacement), labels.FromStrings("l", old))
				if got != want || has != (found != nil) || failure != nil {
					t.Errorf("%q of %q in %q gives %q, %v, %v, want %q", replacement, pattern, old, got, has, failure, want)
				}
			}
		}
	}
}

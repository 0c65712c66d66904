package automaton

import (
	"math/rand/v2"
	"regexp"
	"regexp/syntax"
	"strings"
	"testing"
)

func TestATextsTailAgreesWithRegexp(t *testing.T) {
	rng := rand.New(rand.NewPCG(9, 10))
	cut, matches := 0, 0
	for range 4000 {
		pattern := pick(rng, "", "(?i)", "(?m)", "^", `\b`, `\B`, "(?m:^)") + randomPattern(rng, 1+rng.IntN(3)) + pick(rng, "$", `\z`, "($)", "$|b")
		tree, err := syntax.Parse(pattern, syntax.Perl)
		if err != nil {
			t.Fatal(err)
		}
		matcher, reference := NewMatcher(tree, maxDFASteps+1), regexp.MustCompile(pattern)
		for range 40 {
			text := randomText(rng, rng.IntN(30)) + strings.Repeat(pick(rng, "😀", "€", "\x80", "\xf0\x9f", "a"), rng.IntN(6)) + randomText(rng, rng.IntN(3))
			want := reference.MatchString(text)
			if matcher.Match(text, reference.MatchString) != want || matcher.MatchWhile(text, nil, reference.MatchString) != want {
				t.Fatalf("%q on %q did not give %t", pattern, text, want)
			}
			if matcher.tailOf(text) != text {
				cut++
				if want {
					matches++
				}
			}
		}
	}
	if matches < 2000 || cut-matches < 2000 {
		t.Errorf("%d texts were cut and %d of those matched, which tests too little", cut, matches)
	}
}

func TestAPatternForTheEndReadsOnlyTheEnd(t *testing.T) {
	tree, _ := syntax.Parse(`\.(png|jpe?g)$`, syntax.Perl)
	read, reference := 0, regexp.MustCompile(tree.String())
	matched := NewMatcher(tree, 20).MatchWhile(strings.Repeat("x", 1<<20)+".jpeg",
		func(bytes int) bool { read += bytes; return true },
		func(s string) bool { read += len(s); return reference.MatchString(s) })
	if !matched || read > 100 {
		t.Errorf("it gave %t after %d bytes", matched, read)
	}
}

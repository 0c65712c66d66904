package automaton

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"regexp/syntax"
	"strings"
	"testing"
)

func pick(rng *rand.Rand, from ...string) string { return from[rng.IntN(len(from))] }

func randomText(rng *rand.Rand, length int) string {
	var text strings.Builder
	for range length {
		text.WriteString(pick(rng, "a", "a", "b", "b", "A", "k", "K", "é", "É", "1", " ", "\n", "_", "世"))
	}
	return text.String()
}

func randomPattern(rng *rand.Rand, depth int) string {
	if depth == 0 {
		return pick(rng, "a", "b", "ab", "k", "é", ".", "(?s:.)", `\w`, `\W`, `\d`, `\pL`, "[^a]", `\n`, "^", "$", "(?m:^)", "(?m:$)", `\b`, `\B`, "")
	}
	left, right := randomPattern(rng, depth-1), randomPattern(rng, rng.IntN(depth))
	return pick(rng, left+right, left+right, left+"|"+right, "("+left+")"+pick(rng, "*", "+", "?", "{2}", "{1,3}", "*?"), "(?i:"+left+")")
}

func compile(t testing.TB, pattern string) *NFA {
	t.Helper()
	tree, err := syntax.Parse(pattern, syntax.Perl)
	if err != nil {
		t.Fatal(err)
	}
	return Compile(tree)
}

func TestNFAAgreesWithRegexp(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 3000 {
		pattern := randomPattern(rng, 1+rng.IntN(5))
		// A branch that never matches moves the rest across the end of a word.
		pattern = strings.Repeat("z", 1+rng.IntN(130)) + "|" + pattern
		nfa := compile(t, pattern)
		if nfa == nil {
			t.Fatalf("%q has no NFA", pattern)
		}
		reference := regexp.MustCompile(pattern)
		for range 40 {
			if text := randomText(rng, rng.IntN(7)); nfa.Match(text) != reference.MatchString(text) {
				t.Fatalf("%q on %q gave %t", pattern, text, nfa.Match(text))
			}
		}
	}
}

func TestLiteralsAndDFAAgreeWithRegexp(t *testing.T) {
	rng := rand.New(rand.NewPCG(7, 8))
	dfas, ruledOut := 0, 0
	for range 4000 {
		pattern := randomPattern(rng, 1+rng.IntN(5))
		pattern = pick(rng, pattern, "(?i)"+pattern, pattern+pick(rng, "ab", "(?i:ak)", "(ab|ka1)", "(ba){0,2}", "aébb", "(Ab|é)"))
		tree, err := syntax.Parse(pattern, syntax.Perl)
		if err != nil {
			t.Fatal(err)
		}
		d, choices, reference := determinize(Compile(tree), 1<<rng.IntN(17)), choicesOf(tree), regexp.MustCompile(pattern)
		for range 60 {
			text := randomText(rng, rng.IntN(1<<rng.IntN(7))) + pick(rng, "", "", "a\u212a", "\xff")
			want := reference.MatchString(text)
			if d != nil && d.match(text) != want || want && rulesOut(choices, text) {
				t.Fatalf("%q on %q did not give %t; its literals are %q", pattern, text, want, choices)
			}
			if d != nil {
				dfas++
			}
			if rulesOut(choices, text) {
				ruledOut++
			}
		}
	}
	if dfas < 100_000 || ruledOut < 20_000 {
		t.Errorf("%d texts met a DFA and %d were ruled out, which tests too little", dfas, ruledOut)
	}
}

func TestOnlyTheFirstTextsAreLeftToRegexp(t *testing.T) {
	const pattern = `^(up|down) .*\d{4}\b`
	tree, _ := syntax.Parse(pattern, syntax.Perl)
	slow, reference := 0, regexp.MustCompile(pattern)
	matcher, byRegexp := NewMatcher(tree, 20), func(s string) bool { slow += len(s); return reference.MatchString(s) }
	for i := range 20_000 {
		if text := fmt.Sprint("down for ", i, " ms"); matcher.Match(text, byRegexp) != (i >= 1000) {
			t.Fatalf("wrong for %q", text)
		}
	}
	if slow > 2*bytesBeforeDFA {
		t.Errorf("Go's regexp read %d bytes", slow)
	}
}

func TestALongTextMeetsTheDFAInStretches(t *testing.T) {
	// Characters of two and three bytes lie across the ends of stretches.
	long := strings.Repeat("xé€", bytesBeforeDFA)
	for pattern, want := range map[string]bool{`€+$`: true, `é+$`: false, `^(xé€)*$`: true, `€x€`: false} {
		tree, _ := syntax.Parse(pattern, syntax.Perl)
		matcher, read := NewMatcher(tree, 20), 0
		byRegexp := func(string) bool { t.Fatalf("%s was left to Go's regexp", pattern); return false }
		if got := matcher.MatchWhile(long, func(bytes int) bool { read += bytes; return true }, byRegexp); got != want || read != len(long) {
			t.Errorf("%s gave %t after %d bytes of %d", pattern, got, read, len(long))
		}
		read = 0
		matcher.MatchWhile(long, func(bytes int) bool { read += bytes; return false }, byRegexp)
		if read > 2*stretch {
			t.Errorf("%s read %d bytes though it was told to stop", pattern, read)
		}
	}
}

func TestQuadraticBuildIsGivenUp(t *testing.T) {
	if compile(t, "(a?){1000}(b?){1000}(c?){1000}d") != nil {
		t.Error("it was built")
	}
}

func TestWildcardAgreesWithRegexp(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 4))
	matches := 0
	for range 3000 {
		// The pattern is made from the text, so that long ones match too.
		text := randomText(rng, rng.IntN(1<<rng.IntN(9)))
		var pattern []rune
		expression := ""
		for _, r := range text {
			switch n := rng.IntN(200); {
			case n < 30:
				pattern, expression = append(pattern, AnyCharacter), expression+"."
			case n < 40:
				pattern, expression = append(pattern, AnyRun), expression+".*"
			case n > 40:
				pattern, expression = append(pattern, r), expression+string(r)
			}
		}
		want := regexp.MustCompile("(?s)^" + expression + "$").MatchString(text)
		if NewWildcard(pattern).Match(text) != want {
			t.Fatalf("%q on %q did not give %t", expression, text, want)
		}
		if want {
			matches++
		}
	}
	if matches < 1000 || matches > 2950 {
		t.Errorf("%d texts matched, which tests too little", matches)
	}
}

func BenchmarkListsOfAddresses(b *testing.B) {
	rng := rand.New(rand.NewPCG(5, 6))
	word := func() string { return strings.Map(func(rune) rune { return 'a' + rng.Int32N(26) }, "1234567") }
	for name, item := range map[string]func() string{
		"ip": func() string {
			return fmt.Sprintf("%d.%d.%d.%d", rng.IntN(256), rng.IntN(256), rng.IntN(256), rng.IntN(256))
		},
		"subnet": func() string { return fmt.Sprintf("10.0.%d.%d", rng.IntN(256), rng.IntN(256)) },
		"escaped": func() string {
			return fmt.Sprintf(`%d\.%d\.%d\.%d`, rng.IntN(256), rng.IntN(256), rng.IntN(256), rng.IntN(256))
		},
		"email":    func() string { return word() + "." + word() + "@example.com" },
		"numbered": func() string { return fmt.Sprintf("user%d@example.com", rng.IntN(1e6)) },
	} {
		items := make([]string, 500)
		for i := range items {
			items[i] = item()
		}
		pattern := "(?s)" + strings.Join(items, "|")
		text := strings.Repeat("GET /u/17 from 10.1.4.9 for user12@example.org took 250 ms; ", 500)
		b.Run(name+"/build", func(b *testing.B) {
			for b.Loop() {
				b.ReportMetric(float64(compile(b, pattern).Cost()), "cost")
			}
		})
		for matcher, match := range map[string]func(string) bool{"nfa": compile(b, pattern).Match, "regexp": regexp.MustCompile(pattern).MatchString} {
			b.Run(name+"/"+matcher, func(b *testing.B) {
				b.SetBytes(int64(len(text)))
				for b.Loop() {
					if match(text) {
						b.Fatal("it matched, and so did not read all of the text")
					}
				}
			})
		}
	}
}

package substring

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"unicode"
)

func TestIndexAgreesWithTheLibrary(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 200_000 {
		// Besides letters, these are pairs of other bytes that differ only in the case bit.
		alphabet := []string{"aA", "aaaaaaaaaaaaaAb", "abAB@`[{\x00 \xc3\xe3"}[rng.IntN(3)]
		random := func(most int) string {
			text := make([]byte, rng.IntN(most))
			for i := range text {
				text[i] = alphabet[rng.IntN(len(alphabet))]
			}
			return string(text)
		}
		s, sub := random(200), random(1<<rng.IntN(7))
		if rng.IntN(3) == 0 {
			s += sub + random(3)
		}
		if got, want := Index(s, sub), strings.Index(s, sub); got != want {
			t.Fatalf("%q is at %d in %q, not %d", sub, want, s, got)
		}
		if got, want := IndexFold(s, lower(sub)), strings.Index(lower(s), lower(sub)); got != want {
			t.Fatalf("in any case, %q is at %d in %q, not %d", sub, want, s, got)
		}
		if want := strings.IndexByte(sub, 0xc3) < 0 && strings.IndexByte(sub, 0xe3) < 0; IsASCII(sub) != want {
			t.Fatalf("IsASCII(%q) is not %t", sub, want)
		}
	}
}

func TestEveryCharacterThatFoldsToASCIIIsKnown(t *testing.T) {
	for r := rune(unicode.MaxASCII + 1); r <= unicode.MaxRune; r++ {
		least := unicode.ToLower(unicode.ToUpper(r))
		for other := unicode.SimpleFold(r); other != r; other = unicode.SimpleFold(other) {
			least = min(least, other)
		}
		if least <= unicode.MaxASCII && !MayFoldToASCII("some text "+string(r)) {
			t.Errorf("%U folds to %c", r, least)
		}
	}
}

func TestASieveKeepsEveryTextWithALiteral(t *testing.T) {
	rng, ruledOut := rand.New(rand.NewPCG(3, 4)), 0
	parts := []string{"a", "B", "ab", "abc ", "é", "aaaaaaaaaaaaaaaaaaaa", strings.Repeat("-", 30), "ſ", "\u212a", "ı"}
	for range 10_000 {
		sieve := Sieve{[]string{"abb", "aaaba", strings.Repeat("a", 40)}[rng.IntN(3):], rng.IntN(2) == 0}
		all, bounds := []byte("abb"), []uint32{3}
		may := make([]bool, 1+rng.IntN(20))
		for range may {
			for range rng.IntN(6) {
				all = append(all, parts[rng.IntN(1+rng.IntN(len(parts)))]...)
			}
			bounds = append(bounds, uint32(len(all)))
		}
		sieve.Sift(may, string(all)+"abb", bounds)
		for i, kept := range may {
			text := string(all[bounds[i]:bounds[i+1]])
			folds := strings.ContainsAny(text, "ſ\u212aı")
			has := slices.ContainsFunc(sieve.Literals, func(literal string) bool { return strings.Contains(lower(text), literal) })
			if !kept && (has || folds && sieve.Folds) || MayFoldToASCII(text) != folds {
				t.Fatalf("%+v misjudged %q in %q", sieve, text, all)
			}
			if !kept {
				ruledOut++
			}
		}
	}
	if ruledOut < 50_000 {
		t.Errorf("only %d texts were ruled out", ruledOut)
	}
}

func TestIsASCIISeesEachByteAtAnyAlignment(t *testing.T) {
	const length = 48
	for odd := range length {
		text := strings.Repeat("a", odd) + "\x80" + strings.Repeat("a", length-odd-1)
		for from := range length {
			for to := from; to <= length; to++ {
				if want := odd < from || odd >= to; IsASCII(text[from:to]) != want {
					t.Fatalf("bytes %d to %d of %q did not give %t", from, to, text, want)
				}
			}
		}
	}
}

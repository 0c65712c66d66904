package substring

import (
	"math/rand/v2"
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

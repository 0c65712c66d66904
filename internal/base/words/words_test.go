package words

import (
	"slices"
	"strings"
	"testing"
	"unicode/utf8"
)

func matchesAll(t *testing.T, search, text string) bool {
	terms, err := Parse(search)
	if err != nil {
		t.Fatalf("%s: %v", search, err)
	}
	return !slices.ContainsFunc(terms, func(term Term) bool { return !term.Matcher().Match(text) })
}

func TestMatch(t *testing.T) {
	const text = "Connection REFUSED by db_primary (10.0.0.17:5432): École fermée, 接続が拒否されました"
	for _, search := range []string{"refused", "connection refused", "by Connection", `"connection refused"`, "db", "DB_primary", "10.0.0.17", "conn*",
		"école", "FERMÉE", "拒否", ":5432)", `"refused b*"`} {
		if !matchesAll(t, search, text) {
			t.Errorf("%s is not found", search)
		}
	}
	for _, search := range []string{"refuse", "efused", "efused*", `"refused connection"`, "10.0.0.1", "cole", "ferm", "refused nothing"} {
		if matchesAll(t, search, text) {
			t.Errorf("%s is found", search)
		}
	}
	for _, search := range []string{"", " ", "*", `"a`, `""`, strings.Repeat("a ", MaxTerms+1), strings.Repeat("a", MaxTermBytes+1)} {
		if _, err := Parse(search); err == nil {
			t.Errorf("%.20q is accepted", search)
		}
	}
}

// This is what lets a filter of tokens skip a block.
func FuzzAMatchHasTheTermsTokens(f *testing.F) {
	f.Add("k", "\u212a")
	f.Add("i", "İ ı")
	f.Add("a-b*", "A-BC")
	f.Add("é*", "aéb éb")
	f.Add(strings.Repeat("a", 70), strings.Repeat("A", 70))
	f.Fuzz(func(t *testing.T, search, text string) {
		terms, _ := Parse(search)
		var has []string
		Tokens([]byte(text), new([MaxTokenBytes]byte), func(token []byte) { has = append(has, string(token)) })
		for _, term := range terms {
			for _, token := range term.WholeTokens() {
				if utf8.ValidString(text) && term.Matcher().Match(text) && !slices.Contains(has, token) {
					t.Fatalf("%q matches %q, which lacks the token %q", term, text, token)
				}
			}
		}
	})
}

// Matching relies on this to look at a text without folding it.
func TestFoldingMovesNoCharacterIntoOrOutOfWords(t *testing.T) {
	for r := range rune(0x20000) {
		if folded := []rune(string(appendFolded(nil, string(r))))[0]; inWord(folded) != inWord(r) {
			t.Errorf("%U folds to %U", r, folded)
		}
	}
}

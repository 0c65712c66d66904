// Package words defines what a search for words matches, and the tokens by which
// a block's filter can rule a search out.
//
// The filter is right only if every token of a term is a token of each text that
// the term matches. Tokens are stored, so they are defined on ASCII alone and
// can't change with Unicode. Two rules of matching keep to that. An ASCII letter
// or digit at the edge of a term never has another beside it in the text, unless
// the term is a prefix. And folding case never turns another character into ASCII.
package words

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/lanternwatch/shardlog/internal/base/substring"
)

// lowered has each ASCII letter and digit in lower case, and zero for every other byte.
var lowered = func() (table [256]byte) {
	for c := range byte(utf8.RuneSelf) {
		if unicode.IsLetter(rune(c)) || unicode.IsDigit(rune(c)) {
			table[c] = byte(unicode.ToLower(rune(c)))
		}
	}
	return table
}()

// InToken reports whether a byte is one that tokens are made of.
func InToken(c byte) bool { return lowered[c] != 0 }

// MaxTokenBytes is the length at which a token is cut.
const MaxTokenBytes = 64

// Tokens calls visit with each longest run of ASCII letters and digits, in lower case and
// cut at MaxTokenBytes. The token is kept in room, and is good until visit returns.
func Tokens(text []byte, scratch *[MaxTokenBytes]byte, visit func(token []byte)) {
	n := 0
	for _, c := range text {
		switch low := lowered[c]; {
		case low == 0 && n > 0:
			visit(scratch[:n])
			n = 0
		case low != 0 && n < MaxTokenBytes:
			scratch[n] = low
			n++
		}
	}
	if n > 0 {
		visit(scratch[:n])
	}
}

// Term is one thing to search for: text that must appear in any case, and not as
// part of a longer word. It has folded case. A final * lets the last word go on.
type Term string

// Limits on a search.
const (
	MaxTerms     = 32
	MaxTermBytes = 256
)

// Parse splits a search at spaces, except within double quotes.
func Parse(search string) ([]Term, error) {
	if strings.Count(search, `"`)%2 != 0 {
		return nil, errors.New("a double quote is not closed")
	}
	var terms []Term
	inQuotes := false
	for part := range strings.SplitSeq(search, `"`) {
		texts := strings.FieldsSeq(part)
		if inQuotes {
			texts = slices.Values([]string{strings.TrimSpace(part)})
		}
		for text := range texts {
			bare := strings.TrimSuffix(text, "*")
			switch {
			case bare == "":
				return nil, errors.New("a * must end a word, and double quotes must hold one")
			case len(text) > MaxTermBytes || len(terms) == MaxTerms:
				return nil, fmt.Errorf("it may have %d words or phrases, of %d bytes each", MaxTerms, MaxTermBytes)
			}
			terms = append(terms, Term(appendFolded(nil, text)))
		}
		inQuotes = !inQuotes
	}
	if terms == nil {
		return nil, errors.New("it is empty")
	}
	return terms, nil
}

func appendFolded(dst []byte, text string) []byte {
	for _, r := range text {
		if r < utf8.RuneSelf {
			dst = append(dst, max(byte(r), lowered[r]))
			continue
		}
		// Going through upper case makes σ and ς alike. The Kelvin sign must not become k.
		folded := unicode.ToLower(unicode.ToUpper(r))
		if folded < utf8.RuneSelf {
			folded = r
		}
		dst = utf8.AppendRune(dst, folded)
	}
	return dst
}

// WholeTokens returns tokens that every matching text has, longest first.
func (t Term) WholeTokens() (tokens []string) {
	text, isPrefix := strings.CutSuffix(string(t), "*")
	Tokens([]byte(text), new([MaxTokenBytes]byte), func(token []byte) { tokens = append(tokens, string(token)) })
	if isPrefix && lowered[text[len(text)-1]] != 0 {
		tokens = tokens[:len(tokens)-1]
	}
	slices.SortStableFunc(tokens, func(a, b string) int { return len(b) - len(a) })
	return tokens
}

// Matcher tests texts for one term. It is immutable.
type Matcher struct {
	text  string
	ascii bool
	// wholeStart and wholeEnd say that no letter or digit may lie just before, or just after.
	wholeStart, wholeEnd bool
}

// Matcher returns a new matcher for the term.
func (t Term) Matcher() *Matcher {
	text, isPrefix := strings.CutSuffix(string(t), "*")
	first, _ := utf8.DecodeRuneInString(text)
	last, _ := utf8.DecodeLastRuneInString(text)
	return &Matcher{text: text, ascii: substring.IsASCII(text), wholeStart: inWord(first), wholeEnd: inWord(last) && !isPrefix}
}

// inWord leaves out the scripts that put no spaces between words, in which any run of characters can be searched for.
func inWord(r rune) bool {
	if r < utf8.RuneSelf {
		return lowered[r] != 0
	}
	return unicode.In(r, unicode.Letter, unicode.Digit, unicode.Mark) &&
		!unicode.In(r, unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Thai, unicode.Lao, unicode.Khmer, unicode.Myanmar)
}

// Match reports whether text has the term, as it is Seen.
func (m *Matcher) Match(text string) bool {
	text = Seen(text)
	// Folding case keeps every character on its side of ASCII, and in or out of words.
	if !m.ascii {
		if substring.IsASCII(text) {
			return false
		}
		text = string(appendFolded(make([]byte, 0, 256), text))
	}
	for from := 0; ; from++ {
		skipped := substring.IndexFold(text[from:], m.text)
		if skipped < 0 {
			return false
		}
		from += skipped
		before, _ := utf8.DecodeLastRuneInString(text[:from])
		after, _ := utf8.DecodeRuneInString(text[from+len(m.text):])
		if !(m.wholeStart && inWord(before)) && !(m.wholeEnd && inWord(after)) {
			return true
		}
	}
}

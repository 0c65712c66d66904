package parse

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// Template is a text with placeholders for its quoted times. A dashboard writes new times
// into every query, but they all have one template, which need be parsed only once.
type Template struct {
	// Text means nothing outside this process.
	Text  string
	Times []string
}

// placeholderEnd is random, so that no text can spell a placeholder in some other way.
var placeholderEnd = fmt.Sprintf("-%dZ", rand.Uint64())

// placeholder is made of what times are made of, so a text scans as its template does.
func placeholder(i int) string { return "0000-" + strconv.Itoa(i) + placeholderEnd }

// TemplateOf only guesses where the literals are, and Query checks the guess.
func TemplateOf(text string) Template {
	if len(text) > longTextBytes {
		return Template{Text: text}
	}
	var t Template
	var out []byte
	done := 0
	for at := 1; at < len(text); at++ {
		// A letter or an & before the quote would change how the string is read.
		if text[at] != '\'' || strings.IndexByte(" \t\r\n(,=<>", text[at-1]) < 0 {
			continue
		}
		inside, _, closed := strings.Cut(text[at+1:], "'")
		if !closed || !looksLikeTime(inside) {
			continue
		}
		out = append(append(out, text[done:at+1]...), placeholder(len(t.Times))...)
		t.Times = append(t.Times, inside)
		at += 1 + len(inside)
		done = at
	}
	t.Text = text
	if out != nil {
		t.Text = string(append(out, text[done:]...))
	}
	return t
}

// looksLikeTime is false of any number, however padded: what a statement asks about its fields' types depends on those.
func looksLikeTime(s string) bool {
	return len(s) >= len("2027-01-04") && '0' <= s[0] && s[0] <= '9' && s[4] == '-' && strings.Trim(s, "0123456789-+:.TZ ") == ""
}

// Query returns a statement for Fill, or nil. Then only parsing the original text
// can tell whether it is bad, or had something like a time in a comment or a name.
func (t Template) Parse() *Statement {
	s, err := Query(t.Text)
	if err != nil || len(t.Times) == 0 {
		return s
	}
	s.Placeholders = make(map[string]int, len(t.Times))
	for i := range t.Times {
		s.Placeholders[placeholder(i)] = i
	}
	missing := maps.Clone(s.Placeholders)
	Walk(s.Tree, func(m any) {
		if constant, ok := m.(*pg.A_Const); ok {
			delete(missing, constant.GetSval().GetSval())
		}
	})
	if len(missing) > 0 {
		return nil
	}
	return s
}

// Fill returns the original text's statement, given what Query returned for a template with the same Text.
func (t Template) Fill(parsed *Statement) *Statement {
	s := *parsed
	s.Times = t.Times
	return &s
}

package parse

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Form is a text with blanks for its quoted times. A dashboard writes new times
// into every query, but they all have one form, which need be parsed only once.
type Form struct {
	// Text means nothing outside this process.
	Text  string
	Times []string
}

// blankEnd is random, so that no text can spell a blank in some other way.
var blankEnd = fmt.Sprintf("-%dZ", rand.Uint64())

// blank is made of what times are made of, so a text scans as its form does.
func blank(i int) string { return "0000-" + strconv.Itoa(i) + blankEnd }

// FormOf only guesses where the literals are, and Query checks the guess.
func FormOf(text string) Form {
	if len(text) > longTextBytes {
		return Form{Text: text}
	}
	var f Form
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
		out = append(append(out, text[done:at+1]...), blank(len(f.Times))...)
		f.Times = append(f.Times, inside)
		at += 1 + len(inside)
		done = at
	}
	f.Text = text
	if out != nil {
		f.Text = string(append(out, text[done:]...))
	}
	return f
}

// looksLikeTime is false of any number, however padded: what a statement asks about its fields' types depends on those.
func looksLikeTime(s string) bool {
	return len(s) >= len("2027-01-04") && '0' <= s[0] && s[0] <= '9' && s[4] == '-' && strings.Trim(s, "0123456789-+:.TZ ") == ""
}

// Query returns a statement for Fill, or nil. Then only parsing the original text
// can tell whether it is bad, or had something like a time in a comment or a name.
func (f Form) Parse() *Statement {
	s, err := Query(f.Text)
	if err != nil || len(f.Times) == 0 {
		return s
	}
	s.Blanks = make(map[string]int, len(f.Times))
	for i := range f.Times {
		s.Blanks[blank(i)] = i
	}
	missing := maps.Clone(s.Blanks)
	Walk(s.Tree.ProtoReflect(), func(m protoreflect.Message) {
		if constant, ok := m.Interface().(*pg.A_Const); ok {
			delete(missing, constant.GetSval().GetSval())
		}
	})
	if len(missing) > 0 {
		return nil
	}
	return s
}

// Fill returns the original text's statement, given what Query returned for a form with the same Text.
func (f Form) Fill(parsed *Statement) *Statement {
	s := *parsed
	s.Times = f.Times
	return &s
}

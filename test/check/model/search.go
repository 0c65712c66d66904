package model

import (
	"fmt"
	"strings"

	"github.com/lanternwatch/shardlog/test/check/history"
)

// The forms of a search.
const (
	RareWord    = iota // that of the batch Value
	WordInField        // that of the tag Value, which begins other tags' words
	Prefix             // of the words of the tags whose digits begin with those of Value
	Phrase             // that of the tags that are even or odd as Value is. The others have its words in another order
)

// SearchForms names them.
var SearchForms = []string{"a rare word", "a word in one field", "a prefix", "a phrase"}

var phrases = [2]string{"connection refused", "refused connection"}

// Note is the text of an annotated event.
func (e Event) Note() string {
	return fmt.Sprintf("GET /Order%d: %s (tag%d)", e.Batch, phrases[e.Tag%2], e.Tag)
}

func searchSQL(s *history.Where) string {
	switch s.Form {
	case RareWord:
		return fmt.Sprintf("search('order%d')", s.Value)
	case WordInField:
		return fmt.Sprintf("search(note, 'TAG%d')", s.Value)
	case Prefix:
		return fmt.Sprintf("search('get tag%d*')", s.Value)
	}
	return fmt.Sprintf("search(note, '%q')", phrases[s.Value%2])
}

// Finds reports whether a search, which may be nil, keeps an event. It goes by the numbers that the note was made from.
func Finds(s *history.Where, e Event) bool {
	switch {
	case s == nil:
		return true
	case s.Form == RareWord:
		return int64(e.Batch) == s.Value
	case s.Form == WordInField:
		return int64(e.Tag) == s.Value
	case s.Form == Prefix:
		return strings.HasPrefix(fmt.Sprint(e.Tag), fmt.Sprint(s.Value))
	}
	return int64(e.Tag)%2 == s.Value%2
}

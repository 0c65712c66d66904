package filesource

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"slices"
	"strings"
)

// keepTyping fails if a file is resumed without an option that gave its saved values their types. It stores those of this run.
func (j *job) keepTyping(ctx context.Context, id *identity) error {
	name := id.source.name + ".typing"
	if id.saved > 0 {
		s, err := j.Client.Source(ctx, j.Dataset, name)
		if err != nil {
			return err
		}
		for word := range strings.FieldsSeq(cmp.Or(s.Metadata, j.origin.fileOfSource(id.source.name).typing)) {
			if option, err := url.PathUnescape(word); err == nil && !slices.Contains(j.file.Typing, option) {
				return fmt.Errorf("it was sent with %s, without which its later values may get another type. Nothing was sent. Give that option again", option)
			}
		}
	}
	words := j.file.typingWords()
	if words == "" {
		return nil
	}
	return j.overwrite(ctx, name, words)
}

func (f File) typingWords() string {
	const mostBytes = 256 // of a source's metadata
	words := ""
	for _, option := range f.Typing {
		if more := strings.TrimSpace(words + " " + url.PathEscape(option)); len(more) <= mostBytes {
			words = more
		}
	}
	return words
}

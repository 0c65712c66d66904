package cli

import (
	"bufio"
	"strings"
	"testing"
)

func TestEachEvent(t *testing.T) {
	for input, want := range map[string]string{
		"":                           "",
		"\n{\"a\":1}\r\n\n{\"a\":2}": `{"a":1} {"a":2}`,
		"{\"a\":1}{\"a\":2}\n":       `{"a":1} {"a":2}`,
		"{\n\"a\":1\n}\n{\"a\":2}":   `{"a":1} {"a":2}`,
		` [{"a":1},{"a":2}] [{}] `:   `{"a":1} {"a":2} {}`,
		// A file that is cut short must never pass for a whole one.
		`[{"a":1}`:     `{"a":1} error`,
		`[{"a":1},`:    `{"a":1} error`,
		`[{}] {}`:      `{} error`,
		"{\n}\n{\"a\"": `{} error`,
	} {
		var got []string
		err := eachEvent(bufio.NewReader(strings.NewReader(input)), func(event []byte) error {
			got = append(got, strings.Join(strings.Fields(string(event)), ""))
			return nil
		})
		if err != nil {
			got = append(got, "error")
		}
		if strings.Join(got, " ") != want {
			t.Errorf("%q: got %q (%v), want %s", input, got, err, want)
		}
	}
}

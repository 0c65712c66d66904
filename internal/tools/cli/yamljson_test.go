package cli

import (
	"encoding/json"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"
)

func jsonOfYAML(text string) (string, error) {
	var value yamlJSON
	err := yaml.Unmarshal([]byte(text), &value)
	return string(value), err
}

func TestYAMLAsJSON(t *testing.T) {
	for text, want := range map[string]string{
		"{a: 1.10, b: 12345678901234567890123, c: 2027-01-01, d: no, e: True, f: '1', g: [~, 1], h: , 5: x}": `{"a":1.10,"b":12345678901234567890123,"c":"2027-01-01","d":"no","e":true,"f":"1","g":[null,1],"h":null,"5":"x"}`,
		"[&a {x: 1, y: 2}, {<<: *a, y: 3}, *a]": `[{"x":1,"y":2},{"x":1,"y":3},{"x":1,"y":2}]`,
		"{a: 010}":                              "line 1: write 010 as a plain number",
		"{a: 1, a: 2}":                          "already defined",
		"&a [*a]":                               "contains itself",
	} {
		if got, err := jsonOfYAML(text); got != want && (err == nil || !strings.Contains(err.Error(), want)) {
			t.Errorf("%s gives %s, %v, want %s", text, got, err, want)
		}
	}
}

func FuzzTextSurvivesYAML(f *testing.F) {
	for _, seed := range []string{"", "1e999", "null", "~", "yes", "010", "<<", "2027-01-01", " a\n b", "a \n\n", "\ta", "a\r\nb", "a\u2028", "# a", "\n", "\ufeff"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		document, _ := json.Marshal(map[string]any{text: []any{text, map[string]any{"k": text}, json.Number("1e999"), nil, []any{}}})
		document = sortedJSON(document)
		written, err := toYAML(json.RawMessage(document))
		if err != nil {
			t.Fatal(err)
		}
		if got, err := jsonOfYAML(written); got != string(document) {
			t.Errorf("%s was written as\n%s\nand read as %s, %v", document, written, got, err)
		}
	})
}

package lokipush

import (
	"bytes"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
)

// parseLabels sets d.labels from a label set as Prometheus writes it: {job="api", "http.route"="/a"}.
func (d *decoder) parseLabels(text []byte) {
	d.labels = d.labels[:0]
	if !utf8.Valid(text) && d.Hold(len(text)) {
		text = bytes.Clone(d.Repaired(text))
	}
	rest, opened := bytes.CutPrefix(bytes.TrimSpace(text), []byte("{"))
	rest, closed := bytes.CutSuffix(rest, []byte("}"))
	valid := len(text) == 0 || opened && closed
	for rest = bytes.TrimSpace(rest); valid && len(rest) > 0 && d.Err() == nil; rest = bytes.TrimLeft(rest, ", \t\n") {
		name, after, quoted := d.cutQuoted(rest)
		unquoted, after, found := bytes.Cut(after, []byte("="))
		if !quoted {
			name = bytes.TrimSpace(unquoted)
		}
		value, after, ok := d.cutQuoted(bytes.TrimSpace(after))
		valid = found && ok
		if valid && len(d.labels) == maxItems {
			d.Fail(errTooManyFields)
		}
		if valid {
			d.labels, rest = append(d.labels, field{name: d.Name(nil, name), value: value}), after
		}
	}
	if !valid {
		d.Fail(apierr.New(apierr.BadRequest, "the labels %.200q are not like {name=\"value\"}", text))
	}
}

// cutQuoted reads the string that text starts with. Some shippers escape nothing, so one
// that is not valid by Go's rules is taken as it stands.
func (d *decoder) cutQuoted(text []byte) (content, rest []byte, ok bool) {
	if len(text) == 0 || text[0] != '"' {
		return nil, text, false
	}
	escaped := false
	for i := 1; i < len(text); i++ {
		switch text[i] {
		case '\\':
			i, escaped = i+1, true
		case '"':
			content = text[1:i]
			if escaped && d.Hold(2*i) {
				if plain, err := strconv.Unquote(string(text[:i+1])); err == nil {
					content = []byte(strings.ToValidUTF8(plain, "\uFFFD"))
				}
			}
			return content, text[i+1:], true
		}
	}
	return nil, text, false
}

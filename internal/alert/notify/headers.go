package notify

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"
)

// Headers are those that a webhook's calls get. They are kept as the text of a JSON object with sorted names, so that
// targets can be compared. Without any it is empty. Every value counts as a secret.
type Headers string

const maxHeaders, maxHeaderBytes = 32, 8 << 10

// The headers that frame a call or steer its connection are the node's to set, and so are those with these prefixes.
var (
	reservedHeaders  = []string{"Connection", "Content-Encoding", "Content-Length", "Expect", "Host", "Keep-Alive", "Te", "Trailer", "Transfer-Encoding", "Upgrade"}
	reservedPrefixes = []string{"Proxy-", "Shardlog-"}
)

func headersOf(values map[string]string) Headers {
	if len(values) == 0 {
		return ""
	}
	return Headers(encode(values))
}

// Values returns the headers by name.
func (h Headers) Values() (values map[string]string) {
	_ = json.Unmarshal([]byte(h), &values) // it is an object of strings, or empty
	return values
}

// MarshalJSON writes an object.
func (h Headers) MarshalJSON() ([]byte, error) { return object(string(h)), nil }

// UnmarshalJSON reads an object of strings.
func (h *Headers) UnmarshalJSON(text []byte) error {
	var values map[string]string
	if json.Unmarshal(text, &values) != nil {
		return errors.New(`"headers" must be an object of strings`)
	}
	*h = headersOf(values)
	return nil
}

// Normalized checks the headers, and gives their names the usual case. Its errors quote no value.
func (h Headers) Normalized() (Headers, error) {
	values, normal := h.Values(), map[string]string{}
	if len(values) > maxHeaders || len(h) > maxHeaderBytes {
		return "", fmt.Errorf(`"headers" may have %d names and %d bytes at most`, maxHeaders, maxHeaderBytes)
	}
	for _, written := range slices.Sorted(maps.Keys(values)) {
		name, value := http.CanonicalHeaderKey(written), values[written]
		switch {
		case !httpguts.ValidHeaderFieldName(name): // it may be a whole line, with its secret
			return "", errors.New(`a header's name must be one word without a colon, as in {"Authorization": "Bearer …"}`)
		case slices.Contains(reservedHeaders, name) || slices.ContainsFunc(reservedPrefixes, func(p string) bool { return strings.HasPrefix(name, p) }):
			return "", fmt.Errorf("a target can't set the header %s", name)
		case normal[name] != "":
			return "", fmt.Errorf("the header %s is given twice", name)
		case value == "" || !httpguts.ValidHeaderFieldValue(value) || strings.Trim(value, " \t") != value:
			return "", fmt.Errorf("the header %s needs a value on one line, with no control character, and no space at either end", name)
		}
		normal[name] = value
	}
	return headersOf(normal), nil
}

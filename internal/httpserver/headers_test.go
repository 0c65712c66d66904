package httpserver

import (
	"slices"
	"strings"
	"testing"
)

func TestHeaderLinesAreBoundedHoweverTheyArrive(t *testing.T) {
	const first = "POST / HTTP/1.1\r\n"
	lines := func(n int) string { return strings.Repeat("a: b\r\n", n) }
	for text, allowed := range map[string]bool{
		first + lines(maxHeaderLines-1) + "\r\n" + lines(1000): true,
		first + "a: b\n\n" + lines(1000):                       true,
		first + "a: b\r\n \n" + lines(1000):                    false,
		"PRI * HTTP/2.0\r\n" + lines(1000):                     false,
		"PRI * HTTP/2.0\r\n\r\n" + lines(1000):                 true,
		first + lines(maxHeaderLines):                          false,
		"\r\n\r\n" + first + lines(maxHeaderLines):             false,
	} {
		for _, part := range []int{1, 3, len(text)} {
			var h headerLines
			within := true
			for data := range slices.Chunk([]byte(text), part) {
				within = within && h.add(data)
			}
			if within != allowed {
				t.Errorf("%.30q in pieces of %d: within the limit is %v", text, part, within)
			}
		}
	}
}

package elastic

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/lanternwatch/shardlog/test/fixture"
)

// A receipt names a part by its number, and its items by their places in it.
func TestStoredParts(t *testing.T) {
	var items []*item
	for i := range 200 {
		names := 1
		if i >= 70 {
			names = i * 37 % 1000
		}
		items = append(items, &item{document: bytes.Repeat([]byte(`"n":1,`), names)})
		if i%7 == 0 {
			items[i].refusal = errLeftOut
		}
	}
	var lines []string
	for number, part := range cut(items) {
		lines = append(lines, fmt.Sprintf("%s has %d items, and selects %08x", partKey("key", number), len(part), selected(part)))
	}
	fixture.Lines(t, "parts.txt", lines)
}

package stripe

import (
	"strings"
	"testing"
)

func TestStockCountsHostsThatCanBeLost(t *testing.T) {
	// A part is its host and, unless it is a copy, its data, parity and index.
	for parts, want := range map[string]int{
		"": -1, "a": 0, "a a": 0, "a b c": 2,
		"a420":                                    -3,
		"a420 b421 c422 d422":                     -1,
		"a420 b421 c422 d633 e634 f635":           -1,
		"a420 a421 a422 a423":                     0,
		"a420 b421 c422 d423 e424 e425":           1,
		"a420 a421 b420 c422 d423 e424 f425":      2,
		"a420 b421 c422 d423 e424 f630 g631 h632": 1,
		"a420 b421 c422 d":                        0,
	} {
		var stock Stock
		for part := range strings.FieldsSeq(parts) {
			name := "object"
			if len(part) > 1 {
				name = Fragment{name, Layout{Scheme{int(part[1] - '0'), int(part[2] - '0')}, 100, 1}, int(part[3] - '0')}.Name()
			}
			stock.Add(part[:1], name)
		}
		if _, spare := stock.Best(); spare != want || stock.Readable() != (want >= 0) {
			t.Errorf("%q can lose %d hosts, want %d", parts, spare, want)
		}
	}
}

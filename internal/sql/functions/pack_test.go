package functions

import (
	"bytes"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
)

func TestTimesAndArraysHaveOneOrderAmongText(t *testing.T) {
	ascending := sql.Map([]string{"", "2026", "2026-03-21T01:00:00+09:00", "2026-03-21", "2026-03-21 11:00:00 INFO up", "2026-03-21T12:00:00Z",
		"2026-03-21T12:00:00.5Z", "2026-03-21 12:01 UTC", "2026-03-21T08:00:00-05:00", "2026-03-21T07:30:00-06:00", "2026-03-21x", "9999-12-31T23:59:59Z", "9999-12-31T23:00:00-05:00",
		"A", "[", "[]", "[9]", "[9,1]", "[10]", `["a"]`, `["a","b"]`, `["a b"]`, "[null]", "[\x00", "[1", "[INFO]", "a"}, value.String)
	for i, a := range ascending {
		for _, b := range ascending[i+1:] {
			if sql.ByContent.Order(a, b) != -1 || sql.ByContent.Order(b, a) != 1 || bytes.Compare(appendContentKey(nil, a), appendContentKey(nil, b)) >= 0 {
				t.Errorf("%q does not come before %q", a.Str(), b.Str())
			}
		}
	}
}

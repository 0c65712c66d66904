package eventfile

import (
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func TestAGrowingFileGivesOnlyWholeLinesWhereverItStops(t *testing.T) {
	const log, bodies = "one\nc 1%\r\u0a41\u4e00\u0a41 x\r\nend\n", `{"body":"one"} {"body":"c 1%\u000d` + "\u0a41\u4e00\u0a41" + ` x"} {"body":"end"}`
	const rows = `{"n":100} {"n":12345}`
	csv := Options{Format: "csv", Columns: []string{"n"}}
	for name, s := range map[string]sample{
		"lines":      {content: log, options: Options{Format: "lines"}, events: bodies},
		"UTF-16":     {content: utf16(log, unicode.UseBOM), options: Options{Format: "lines"}, events: bodies},
		"named":      {content: utf16(log, unicode.IgnoreBOM), options: Options{Format: "lines", Encoding: "utf-16le"}, events: bodies},
		"big-endian": {content: must(unicode.UTF16(unicode.BigEndian, unicode.UseBOM).NewEncoder().String("100\r\n12345\r\n")), options: csv, events: rows},
		"CR":         {content: "100\r12345\r", options: csv, events: rows},
	} {
		for size := 1; size <= len(s.content); size++ {
			f := open(t, "in", s.content[:size], s.options)
			if f.EndsInMidLine() {
				must(0, f.OmitLastLine())
			}
			if got, err := eventsOf(f); err != nil || !strings.HasPrefix(s.events, got) || size == len(s.content) && got != s.events {
				t.Errorf("%s: %d bytes gave %s, %v", name, size, got, err)
			}
		}
	}
}

package loki

import (
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/event/eventtest"
	"github.com/lanternwatch/shardlog/internal/ingest"
)

func TestParseLabels(t *testing.T) {
	for text, want := range map[string]string{
		`{a="1", b = "x,\"}", "c.d"="\n",}`: `,"a":"1","b":"x,\"}","c.d":"\n"`,
		`{path="C:\dir"}`:                   `,"path":"C:\\dir"`,
		`{}`:                                ``,
		`{a=1}`:                             "error",
		`{a="1}`:                            "error",
		`a="1"`:                             "error",
	} {
		stream := append(protowire.AppendString([]byte{streamLabels<<3 | 2}, text), streamEntries<<3|2, 0)
		line, _, err := eventtest.Lines(ingest.BodyOf(event.Loki, protowire.AppendBytes([]byte{requestStreams<<3 | 2}, stream)))
		if (err != nil) != (want == "error") || err == nil && string(line) != `{"body":""`+want+"}\n" {
			t.Errorf("%s: got %s, %v", text, line, err)
		}
	}
}

package loki

import (
	"bytes"
	"testing"

	"github.com/lanternwatch/shardlog/internal/api/intake"
	"github.com/lanternwatch/shardlog/internal/ingest"
)

func TestParseLabels(t *testing.T) {
	for text, want := range map[string]string{
		`{a="1", b = "x,\"}", "c.d"="\n",}`: `a="1" b="x,\"}" c.d="\n" `,
		`{path="C:\dir"}`:                   `path="C:\\dir" `,
		`{}`:                                ``,
		`{a=1}`:                             "error",
		`{a="1}`:                            "error",
		`a="1"`:                             "error",
	} {
		labels, err := parseLabels(text)
		got := ""
		for _, label := range labels {
			got += label.name + "=" + string(label.value) + " "
		}
		if err != nil {
			got = "error"
		}
		if got != want {
			t.Errorf("%s: got %s", text, got)
		}
	}
}

// No request may panic, or write a line that is not one of its entries.
func FuzzRead(f *testing.F) {
	f.Add(true, []byte(`{"streams": [{"stream": {"a": [1,`+"\n"+`2]}, "values": [["1", "x", {"a": null}]]}]}`))
	f.Add(false, []byte("\n\x12\n\x07{a=\"b\"}\x12\x07\n\x02\x08\x01\x12\x01x"))
	f.Fuzz(func(t *testing.T, isJSON bool, body []byte) {
		events := &eventWriter{memory: intake.New(nil, 1<<20, nil, nil).Reserve(ingest.Tenant{})}
		read := readProtobuf
		if isJSON {
			read = readJSON
		}
		if read(body, events) != nil {
			return
		}
		for line := range bytes.Lines(events.out) {
			if !bytes.HasPrefix(line, []byte(`{"body":"`)) || !bytes.HasSuffix(line, []byte("}\n")) {
				t.Errorf("wrote %q", line)
			}
		}
	})
}

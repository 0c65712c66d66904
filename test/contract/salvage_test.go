package contract

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/klauspost/compress/snappy"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lanternwatch/shardlog/test/harness"
)

// nested returns a protobuf field, within others whose numbers come first.
func nested(content string, numbers ...protowire.Number) string {
	if len(numbers) == 0 {
		return content
	}
	return string(protowire.AppendString(protowire.AppendTag(nil, numbers[0], protowire.BytesType), nested(content, numbers[1:]...)))
}

// It is not parallel, since the zeros are long work for one thread, which other tests' floods would starve.
func TestABadEntryLosesOnlyWhatIsBad(t *testing.T) {
	me := newTenant(t, harness.Start(t, "--replicas", "1", "--log", "1", "--blob", "1", "--query", "1", "--shards", "2"), "acme")
	const push, at = "/loki/api/v1/push", "1800000000000000000"
	post := func(path, dataset, contentType, body string) {
		t.Helper()
		if r := me.call("POST", path, body, "Content-Type", contentType, "Shardlog-Dataset", dataset); r.status != http.StatusOK && r.status != http.StatusNoContent {
			t.Fatalf("%s got %d %.200s", dataset, r.status, r.body)
		}
	}
	entry := func(time, line string, from, to int) []any {
		metadata := map[string]any{"user_id": 7, "client": map[string]any{"mobile": true}}
		for i := from; i < to; i++ {
			metadata[fmt.Sprint("k", i)] = "v"
		}
		return []any{time, line, metadata}
	}
	requests := map[string][]any{"long": {entry(at, strings.Repeat("x", 1<<20+1), 0, 0)}, "undated": {entry("NaN", "", 0, 0)}, "wide": {entry(at, "", 0, 1100)}}
	for i := range 20 {
		requests["names"] = append(requests["names"], entry(at, "", 450*i, 450*(i+1)))
	}
	for dataset, entries := range requests {
		body, _ := json.Marshal(append([]any{entry(at, "good", 0, 0)}, entries...))
		post(push, dataset, "application/json", fmt.Sprintf(`{"streams": [{"stream": {"service": "api"}, "values": %s}]}`, body))
		me.wantRows("SELECT count(*) FROM "+dataset+" WHERE service = 'api' AND user_id = 7 AND client.mobile", fmt.Sprintf("[[%d]]", len(entries)+1))
	}

	zeros := strings.Repeat("\x00", 11<<20) // as a log has after copytruncate
	post(push, "loki", "application/x-protobuf", string(snappy.Encode(nil, []byte(nested(nested("{}", 1)+nested("good", 2, 2)+nested(zeros, 2, 2), 1)))))
	me.wantRows("SELECT count(*), count(shardlog.error) FROM loki", "[[2,1]]")
	post("/v1/logs", "otlp", "application/x-protobuf", nested(nested("good", 2, 5, 1)+nested(zeros, 2, 5, 1), 1, 2))
	me.wantRows("SELECT body FROM otlp", `[["good"]]`)
	post("/v1/logs", "lists", "application/x-protobuf", nested(nested("good", 2, 5, 1)+nested(zeros, 2, 5, 5, 1, 1), 1, 2))
	me.wantRows("SELECT body FROM lists", `[["good"]]`)
}

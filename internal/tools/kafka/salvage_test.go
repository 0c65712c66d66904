package kafka

import (
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/quota"
)

// SHP11.
func TestTheOnlyGoodRecordOfALongMessageIsSaved(t *testing.T) {
	message := `{"resourceLogs":[{"scopeLogs":[{"logRecords":[{"body":{"stringValue":"good"}},{"body":{"stringValue":"` + strings.Repeat("x", 250) + `"},"timeUnixNano":"junk"}]}]}]}`
	refusal := &client.Error{Message: quota.Limits{quota.ValueBytes: 300}.Check(quota.ValueBytes, int64(len(message))).Error()}
	b, _ := newSalvage(formats["otlp-logs"], &kgo.Record{Value: []byte(message)}).after(refusal)
	if good, rest, _ := strings.Cut(string(b.body), "\n"); good != `{"body":"good"}` || !strings.Contains(rest, "shardlog.cut_bytes") {
		t.Errorf("the next try is %s", b.body)
	}
}

package intake

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/test/fixture"
)

// Receipts keep these. After a change, a resend would count twice, or be told of other items than were saved.
func TestStoredKeysAndSelections(t *testing.T) {
	var lines []string
	for _, protocol := range []Protocol{Elasticsearch, Loki} {
		for _, header := range []http.Header{{}, {"Idempotency-Key": {"k"}}} {
			lines = append(lines, Key(protocol, "meaning", &http.Request{Header: header}, []byte("body")))
		}
	}
	var selections []Selection
	for _, bytes := range []int64{1, 100, 1 << 20, 1 << 40} {
		var limits quota.Limits
		limits[quota.ValueBytes] = bytes
		selections = append(selections, Within(limits))
	}
	for _, s := range append(selections, OfPart(0, 1), OfPart(5, 0x80000003), OfPart(MaxParts-1, 1<<PartEvents-1), 0x0123456789abcdef) {
		line := fmt.Sprintf("%016x has value_bytes %d", uint64(s), s.Limits(quota.Limits{})[quota.ValueBytes])
		if part, events, ok := s.Part(); ok {
			line += fmt.Sprintf(", and of part %d the events %08x", part, events)
		}
		lines = append(lines, line)
	}
	fixture.Lines(t, "selections.txt", lines)
}

func TestStoredLenientSelection(t *testing.T) {
	s := WithinLenient(quota.Limits{quota.ValueBytes: 100})
	fixture.Lines(t, "lenient.txt", []string{fmt.Sprintf("%016x has value_bytes %d", uint64(s), s.Limits(quota.Limits{})[quota.ValueBytes])})
}

func TestStoredQuickKeys(t *testing.T) {
	var lines []string
	for _, header := range []http.Header{{}, {"Idempotency-Key": {"k"}}} {
		lines = append(lines, QuickKey(OTLP, "meaning", &http.Request{Header: header}, []byte("body")))
	}
	fixture.Lines(t, "quick-keys.txt", lines)
}

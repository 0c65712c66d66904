package elastic

import (
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/quota"
)

func TestAnItemIsRefusedForWhatIsWrongWithIt(t *testing.T) {
	b := &request{limits: quota.Change{quota.ValueBytes: 100}.ApplyTo(quota.Limits{})}
	long := strings.Repeat("x", 101)
	for _, c := range []struct {
		action, index, document string
		want                    apierr.Code
	}{
		{"index", "logs", `{"n": 1}`, ""},
		{"create", "logs", `{"a": "` + long[1:] + `", "b": "` + long[1:] + `"}`, ""},
		{"index", "logs", `{"n": 1, "a": "` + long + `"}`, apierr.QuotaExceeded},
		{"index", "logs", `{"a": "` + long, apierr.BadEvent},
		{"index", "logs", `[1]`, apierr.BadEvent},
		{"index", "", `{}`, apierr.BadRequest},
		{"index", "No Name", `{}`, apierr.BadRequest},
		{"update", "logs", `{}`, apierr.BadRequest},
	} {
		var got apierr.Code
		if refusal := b.check(&item{action: c.action, index: c.index, document: []byte(c.document)}); refusal != nil {
			got = refusal.Code
		}
		if got != c.want {
			t.Fatalf("%s of %.40s into %q: got %q, want %q", c.action, c.document, c.index, got, c.want)
		}
	}
}

package browser

import (
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
	"github.com/lanternwatch/shardlog/test/isolate"
)

func TestAnAlertCanBeSilencedForAnHour(t *testing.T) {
	t.Parallel()
	isolate.ExpectFailure(t, "PAG6", isolate.Limits{}, func(t *testing.T) {
		c := harness.Start(t, "--shards", "2", "--replicas", "1", "--log", "1", "--blob", "1", "--query", "1")
		s := newShop(startBrowser(t), c, "acme")
		s.putRule(client.Rule{Name: "r", SQL: "SELECT count(*) AS n FROM requests"})
		s.follow("view=alerts&rule=r")
		s.click("#alerts .silence", "")
		s.see("dialog [name=length]", "30m")
		if lengths := s.eval("text('dialog [name=length] option')"); !strings.Contains(lengths, "|1h|") {
			t.Errorf("the lengths are %s", lengths)
		}
	})
}

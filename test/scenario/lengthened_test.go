package scenario

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

// KN45. One batch has events on both sides of the new limit, and all are below the old one.
func TestABackfillExpiresAfterRetentionIsLengthened(t *testing.T) {
	t.Parallel()
	l := start(t, client.Settings{Partitions: 1, Autoscale: fixed, Retention: "1h"}, "--shards=2", "--query=1", "--ingest=1")
	send := func(want string, hoursAgo ...int) {
		body := ""
		for _, age := range hoursAgo {
			body += fmt.Sprintf(`,{"time": %d, "age": %d}`, time.Now().Add(-time.Duration(age)*time.Hour).UnixNano(), age)
		}
		l.call(http.StatusOK, request{"POST", "/v1/datasets/events/events", want, "", "[" + body[1:] + "]"})
		harness.Eventually(t, "events expire", func() error { return l.answersWith("SELECT age, count(*) FROM events GROUP BY 1 ORDER BY 1", want) })
	}
	send("[[0 1]]", 0, 2)
	l.configure(client.Settings{Retention: "24h"})
	l.Node("compactor-1").Kill()
	send("[[0 1] [5 1]]", 5, 30)
	l.Node("compactor-1").Start()
	send("[[0 1] [5 1] [6 1]]", 6, 40)
	harness.Eventually(t, "their blocks are rewritten", func() error {
		pending, err := l.Client(l.token).Unerased(t.Context(), name)
		if len(pending) > 0 {
			return fmt.Errorf("%v are pending", pending)
		}
		return err
	})
	l.ok(l.answersWith("SELECT sum(age) FROM events", "[[11]]"))
}

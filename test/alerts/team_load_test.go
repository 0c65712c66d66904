package alerts

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

// A team that is limited to one dataset floods it and is paged from it, while others keep another dataset's results warm.
func TestATeamIsPagedAndKeptToItsDatasetUnderLoadWhileNodesFail(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--shards", "4", "--ingest", "2", "--no-restart")
	me := newOnCall(t, c, "acme")
	me.hook.faulted.Store(true)
	everyone := me.Client
	_, err := everyone.Configure(t.Context(), "d", client.Settings{Partitions: 4, Weight: new("w"), Derived: &map[string]string{"load": "n * 2"}})
	me.must(err)
	_, err = everyone.Send(t.Context(), "other", client.Batch{Body: []byte(`{"n": 1}`)})
	me.must(err)
	token, err := c.Admin().IssueToken(t.Context(), "acme", client.TokenSpec{Scopes: []string{"ingest", "query", "edit"}, Datasets: []string{"d"}})
	me.must(err)
	me.Client = c.Client(token.Token)
	me.send(`{"service": "busy", "n": 0, "w": 10}`)
	me.rule.SQL = "SELECT service, sum(load) AS total FROM d WHERE time > now() - interval '1 hour' GROUP BY service HAVING sum(load) > 0"
	me.put(me.rule)

	var over atomic.Bool
	var events, refusals atomic.Int64
	var clients sync.WaitGroup
	stop := func() { over.Store(true); clients.Wait() }
	defer stop()
	repeat := func(do func() error) {
		clients.Go(func() {
			for !over.Load() {
				if err := do(); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	const batch = 2000
	for range 4 {
		repeat(func() error {
			_, err := me.Send(t.Context(), "d", client.Batch{Body: []byte(strings.Repeat(`{"service": "busy", "n": 0, "w": 10}`+"\n", batch))})
			events.Add(batch)
			return err
		})
	}
	for _, sql := range []string{"SELECT count(*) FROM other WHERE time > now() - interval '1 hour'", "WITH o AS (SELECT count(*) n FROM other) SELECT n FROM o"} {
		repeat(func() error {
			if _, err := everyone.Query(t.Context(), client.Query{SQL: sql}); err != nil {
				return err
			}
			answer, err := me.Query(t.Context(), client.Query{SQL: sql})
			if refusal, refused := errors.AsType[*client.Error](err); !refused || refusal.Status != http.StatusNotFound {
				return fmt.Errorf("to the team, %s gives %v, %v", sql, answer, err)
			}
			refusals.Add(1)
			return nil
		})
	}

	for _, name := range []string{"query-1", "log-1", "ingest-1", "query-2"} {
		held, told := "held-"+name, "told-"+name
		both := func(n int) {
			me.send(fmt.Sprintf(`{"service": %q, "n": %d, "w": 3}`, held, n), fmt.Sprintf(`{"service": %q, "n": %d, "w": 3}`, told, n))
		}
		me.silence("s", time.Hour, map[string]string{"alertname": "r", "service": held})
		both(1)
		c.Node(name).Kill()
		me.awaitPages(told + " at 6")
		c.Node(name).Start()
		if strings.Contains(me.slack.Channel(), held) {
			t.Errorf("Slack was told of %s while that was silenced", held)
		}
		me.must(me.DeleteSilence(t.Context(), "s"))
		me.awaitPages(held+" at 6", told+" at 6")
		me.awaitSlack(held + " at 6")
		both(-1)
		me.awaitPages()
		c.Node(name).AwaitReady()
	}
	stop()
	answer, err := me.Query(t.Context(), client.Query{SQL: "SELECT count(*) FROM d WHERE service = 'busy'"})
	me.must(err)
	if want := fmt.Sprint(10 * (events.Load() + 1)); fmt.Sprint(answer.Rows[0][0]) != want {
		t.Errorf("the count is %v, want %s", answer.Rows, want)
	}
	t.Logf("%d events, %d refusals", events.Load(), refusals.Load())
}

package contract

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

func TestTailPrintsEachEventOnceWhileNodesFail(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--shards", "4", "--no-restart")
	// With no trimming, no slowness of the machine can leave the tails behind.
	c.Node("retention-1").Kill()
	token := c.Tenant("acme")
	me, api := caller{t, c.URL, token}, c.Client(token)
	me.send("d", `{"n": -1, "status": 200}`).ok()
	if _, said := me.shardlog(1, "", "tail", "d", "--where", "stauts = 200"); !strings.Contains(said, "status") {
		t.Errorf("of a misspelt field it said %q", said)
	}
	all, some := c.Run(t, token, "tail", "d"), c.Run(t, token, "tail", "d", "--where", "n % 10 = 0")
	all.Says("following")
	some.Says("following")

	const odd = `{"time":"2001-02-03T04:05:06.000000007Z","a.b":"<\"x\">\n","big":9007199254740993,"f":0.1,"n":0,"ok":true}` + "\n"
	me.send("d", odd).ok()
	sent := 1
	send := func(batches, events int) {
		for range batches {
			if _, err := api.Send(t.Context(), "d", client.Batch{Body: []byte(numbered(sent, events))}); err != nil {
				t.Fatal(err)
			}
			sent += events
		}
	}
	send(1, 25_000)
	if _, err := api.Configure(t.Context(), "d", client.Settings{Partitions: 4}); err != nil {
		t.Fatal(err)
	}
	send(8, 100)
	c.Node("query-1").Kill()
	send(8, 100)
	c.Node("query-1").Start()
	c.Node("log-1").Kill()
	all.Signal(syscall.SIGSTOP)
	merges := c.Metric("shardlog_compactions_total")
	send(8, 100)
	// Some of their blocks are no longer live when it wakes.
	harness.Eventually(t, "blocks are merged", func() error {
		if c.Metric("shardlog_compactions_total") == merges {
			return errors.New("none are")
		}
		return nil
	})
	c.Node("query-1").AwaitReady()
	c.Node("query-2").Kill()
	all.Signal(syscall.SIGCONT)
	send(8, 100)

	for tail, step := range map[*harness.Command]int{all: 1, some: 10} {
		want := (sent + step - 1) / step
		harness.Eventually(t, "the tail has every event", func() error {
			if got := bytes.Count(tail.Stdout(), []byte("\n")); got < want {
				return fmt.Errorf("it has %d of %d, and said %s", got, want, tail.Stderr())
			}
			return nil
		})
		tail.Signal(syscall.SIGINT)
		tail.Exits(0)
		printed, seen := tail.Stdout(), map[int]bool{}
		if !bytes.HasPrefix(printed, []byte(odd)) {
			t.Errorf("it began with %.200s", printed)
		}
		for line := range bytes.Lines(printed) {
			var event struct{ N int }
			if err := json.Unmarshal(line, &event); err != nil || seen[event.N] || event.N < 0 || event.N%step != 0 {
				t.Fatalf("it printed %s (%v)", line, err)
			}
			seen[event.N] = true
		}
		if strings.Contains(tail.Stderr(), "left out") {
			t.Errorf("it said %s", tail.Stderr())
		}
	}
}

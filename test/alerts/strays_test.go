package alerts

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

// RP1. A proxy delivers each rule's first call once more, when no node has the end that would answer it.
func TestLateFiringsAreEndedInARealAlertmanager(t *testing.T) {
	t.Parallel()
	address, _ := startAlertmanager(t, "127.0.0.1:0")
	forward := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})
	var firstCalls sync.Map // by rule
	rules := []string{"deleted", "erasing", "pushed.out", "retargeted"}
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		for _, rule := range rules {
			if err == nil && bytes.Contains(body, []byte(`"alertname":"`+rule+`"`)) {
				firstCalls.LoadOrStore(rule, string(body))
			}
		}
		request.Body = io.NopCloser(bytes.NewReader(body))
		forward.ServeHTTP(w, request)
	}))
	t.Cleanup(proxy.Close)
	c := harness.Start(t, "--shards", "2", "--query", "1", "--replicas", "1", "--log", "1", "--blob", "1", "--no-restart")
	me := newTenant(t, c, "acme")
	post := func(body string) {
		reply, err := http.Post("http://"+address+"/api/v2/alerts", "application/json", strings.NewReader(body))
		me.must(err)
		reply.Body.Close()
		if reply.StatusCode != http.StatusOK {
			t.Fatalf("%s for %s", reply.Status, body)
		}
	}
	awaitDelivered := func(rule string, alerts int) {
		harness.Eventually(t, rule+" has told its targets", func() error {
			status, err := me.Rule(t.Context(), rule)
			if err == nil && (len(status.Alerts) != alerts || len(status.Undelivered) > 0) {
				err = errors.New("not yet")
			}
			return err
		})
	}
	me.add("a", 1)
	var firing []string
	for _, rule := range rules {
		me.put(client.Rule{Name: rule, SQL: positiveSums, Every: "1s", EraseLabels: new(rule == "erasing"), Notify: []client.Target{{Type: "alertmanager", URL: proxy.URL}}})
		firing = append(firing, "alertname="+rule+" service=a tenant=acme")
	}
	awaitActive(t, address, firing...)
	me.add("a", -1)
	awaitActive(t, address)
	me.must(me.DeleteRule(t.Context(), "deleted"))
	me.must(me.DeleteRule(t.Context(), "erasing"))
	me.put(client.Rule{Name: "retargeted", SQL: positiveSums, Every: "1s"})
	for _, step := range []struct{ n, alerts int }{{1, 120}, {-1, 0}} {
		var events []string
		for i := range 120 {
			events = append(events, fmt.Sprintf(`{"service": "s%d", "n": %d}`, i, step.n))
		}
		me.send(events...)
		awaitDelivered("pushed.out", step.alerts)
	}
	me.add("live", 1)
	awaitDelivered("pushed.out", 1)
	awaitDelivered("retargeted", 1)

	// The ingest node's watchdog would stand in within seconds, and end the late firings before they are seen.
	node, watchdog := c.Node("query-1"), c.Node("ingest-1")
	watchdog.Kill()
	node.Kill()
	for _, body := range firstCalls.Range {
		post(body.(string))
	}
	post(`[{"labels": {"alertname": "deleted", "tenant": "acme", "service": "elsewhere"}, "generatorURL": "urn:shardlog:another:cluster"}]`)
	const anothers, live = "alertname=deleted service=elsewhere tenant=acme", "alertname=pushed.out service=live tenant=acme"
	awaitActive(t, address, firing[0], anothers, firing[1], firing[2], live, firing[3])
	node.Start()
	node.AwaitReady()
	watchdog.Start()
	awaitActive(t, address, anothers, live)
}

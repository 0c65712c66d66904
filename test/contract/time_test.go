package contract

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

// begin sends a request but for the last held bytes of its body. finish sends those, and returns the reply's status.
func (c caller) begin(method, path, body string, held int) (finish func() int) {
	conn, err := net.Dial("tcp", strings.TrimPrefix(c.url, "http://"))
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(func() { conn.Close() })
	fmt.Fprintf(conn, "%s %s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s",
		method, path, c.token, len(body), body[:len(body)-held])
	return func() int {
		_, _ = io.WriteString(conn, body[len(body)-held:])
		reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil {
			c.t.Fatal(err)
		}
		defer reply.Body.Close()
		return reply.StatusCode
	}
}

func TestTimeAndLateTries(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--replicas", "1", "--log", "1", "--blob", "1", "--shards", "2", "--ingest", "2", "--no-restart")
	me, ingest, query := newTenant(t, c, "acme"), c.Role("ingest"), c.Role("query")[0]
	slow, healthy := me.at(ingest[0]), me.at(ingest[1])

	// C1 and S3: neither the time of arrival nor now() is the node's own.
	for node, offset := range map[*harness.Node]string{ingest[0]: "-2h", query: "5h"} {
		node.Kill()
		node.Start("--clock-offset=" + offset)
		node.AwaitReady()
	}
	slow.send("d", `{"n": 1}`).ok()
	me.at(query).wantRows("SELECT count(*) FROM d WHERE time BETWEEN now() - interval '1 hour' AND now() + interval '1 minute'", "[[1]]")
	if off := time.Until(me.at(query).query("SELECT count(*) FROM d").answer().Now); off.Abs() > time.Hour {
		t.Errorf("now is off by %v", off)
	}

	// C2: first tries without keys wait in a paused node, and it wakes after the dataset has been filled anew.
	calls := [][3]string{{"POST", "/v1/datasets/d/deletes", `{"where": "true"}`}, {"PUT", "/v1/datasets/d", `{"retention": "1h"}`}, {"DELETE", "/v1/datasets/d", ""}}
	ingest[0].Pause()
	var firstTries []func() int
	for _, call := range calls {
		firstTries = append(firstTries, slow.begin(call[0], call[1], call[2], 0))
	}
	time.Sleep(3 * time.Second)
	for _, call := range calls {
		harness.Eventually(t, "the repeat is answered", func() error { return healthy.call(call[0], call[1], call[2]).err() })
	}
	healthy.send("d", `{"n": 2}`).ok()
	ingest[0].Resume()
	for i, finish := range firstTries {
		if status := finish(); status != http.StatusServiceUnavailable {
			t.Errorf("the first try of %v got %d", calls[i], status)
		}
	}

	// A19: a token is revoked while its request is being sent.
	token, err := c.Admin().CreateToken(t.Context(), "acme", client.ScopeManage)
	if err != nil {
		t.Fatal(err)
	}
	thief := healthy.as(token.Token)
	thief.call("PUT", "/v1/datasets/other", "{}").ok()
	finish := thief.begin("POST", "/v1/datasets/d/deletes", `{"where": "true"}`, 1)
	if err := c.Admin().RevokeToken(t.Context(), "acme", token.ID); err != nil {
		t.Fatal(err)
	}
	harness.Eventually(t, "the node knows of the revocation", func() error {
		if status := thief.call("PUT", "/v1/datasets/other", "{}").status; status != http.StatusUnauthorized {
			return fmt.Errorf("status %d", status)
		}
		return nil
	})
	if status := finish(); status != http.StatusUnauthorized && status != http.StatusRequestTimeout {
		t.Errorf("a revoked token's delete got %d", status)
	}
	me.at(query).wantRows("SELECT n FROM d", "[[2]]")
}

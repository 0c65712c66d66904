// Package contract holds real clusters to docs/reference/api.md, from outside.
package contract

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// caller makes single tries, where the client package would retry.
type caller struct {
	t          *testing.T
	url, token string
}

func newTenant(t *testing.T, c *harness.Cluster, name string) caller {
	return caller{t, c.URL, c.Tenant(name)}
}

func (c caller) at(n *harness.Node) caller { return caller{c.t, n.HTTP, c.token} }
func (c caller) as(token string) caller    { return caller{c.t, c.url, token} }

type reply struct {
	t      *testing.T
	what   string
	status int
	header http.Header
	body   []byte
}

var httpClient = &http.Client{Timeout: harness.Patience}

// call sends a request. Headers come as name, value, name, value.
func (c caller) call(method, path, body string, headers ...string) reply {
	c.t.Helper()
	req, err := http.NewRequestWithContext(c.t.Context(), method, c.url+path, strings.NewReader(body))
	if err != nil {
		c.t.Fatal(err)
	}
	if c.token != "" {
		req.Header.Set("Authorization", "Bearer "+c.token)
	}
	for i := 0; i < len(headers); i += 2 {
		req.Header.Set(headers[i], headers[i+1])
	}
	r := reply{t: c.t, what: fmt.Sprintf("%s %s %.80q", method, path, body)}
	resp, err := httpClient.Do(req)
	if err != nil {
		r.body = []byte(err.Error())
		return r
	}
	defer resp.Body.Close()
	r.body, err = io.ReadAll(resp.Body)
	if err == nil {
		r.status, r.header = resp.StatusCode, resp.Header
	}
	return r
}

func (c caller) send(dataset, body string, headers ...string) reply {
	c.t.Helper()
	return c.call("POST", "/v1/datasets/"+dataset+"/events", body, append([]string{"Content-Type", client.NDJSON}, headers...)...)
}

func (c caller) sendKeyed(dataset, key, body string) reply {
	c.t.Helper()
	return c.send(dataset, body, "Idempotency-Key", key)
}

func (c caller) query(sql string) reply {
	c.t.Helper()
	body, _ := json.Marshal(map[string]string{"sql": sql, "timeout": harness.Patience.String()})
	return c.call("POST", "/v1/query", string(body))
}

// wantRows compares a query's rows with JSON text, byte for byte.
func (c caller) wantRows(sql, want string) {
	c.t.Helper()
	if got := c.query(sql).rows(); got != want {
		c.t.Errorf("%s\n got %.2000s\nwant %.2000s", sql, got, want)
	}
}

func (r reply) err() error {
	if r.status != http.StatusOK {
		return fmt.Errorf("%s: got %d %.500s", r.what, r.status, r.body)
	}
	return nil
}

func (r reply) ok() reply {
	r.t.Helper()
	if err := r.err(); err != nil {
		r.t.Fatal(err)
	}
	return r
}

func decode[T any](r reply) (v T) {
	r.t.Helper()
	if err := json.Unmarshal(r.ok().body, &v); err != nil {
		r.t.Fatalf("%s: %v in %.500s", r.what, err, r.body)
	}
	return v
}

func (r reply) receipt() client.Receipt { r.t.Helper(); return decode[client.Receipt](r) }
func (r reply) answer() client.Answer   { r.t.Helper(); return decode[client.Answer](r) }

func (r reply) rows() string {
	r.t.Helper()
	var rows bytes.Buffer
	if err := json.Compact(&rows, decode[struct{ Rows json.RawMessage }](r).Rows); err != nil {
		r.t.Fatalf("%s: rows: %v", r.what, err)
	}
	return rows.String()
}

// refused checks the status, the code and the shape that every error has.
func (r reply) refused(status int, code string) client.Error {
	r.t.Helper()
	var body struct{ Error client.Error }
	if json.Unmarshal(r.body, &body) != nil || r.status != status || body.Error.Code != code || body.Error.Message == "" {
		r.t.Errorf("%s: got %d %.500s, want %d %s", r.what, r.status, r.body, status, code)
	} else if (status == 429 || status == 503) && r.header.Get("Retry-After") == "" {
		r.t.Errorf("%s: no Retry-After", r.what)
	}
	return body.Error
}

// numbered returns events whose n runs from first for count.
func numbered(first, count int) string {
	var b strings.Builder
	for n := first; n < first+count; n++ {
		fmt.Fprintf(&b, "{\"n\": %d}\n", n)
	}
	return b.String()
}

// totals is the answer to totalsSQL over numbered(0, count).
func totals(count int) string { return fmt.Sprintf("[[%d,%d]]", count, count*(count-1)/2) }

const totalsSQL = "SELECT count(*), sum(n) FROM d"

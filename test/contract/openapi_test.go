package contract

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"

	"github.com/lanternwatch/shardlog/test/harness"
	"github.com/lanternwatch/shardlog/test/standin"
)

// spec checks real calls against docs/reference/openapi.yaml.
type spec struct {
	doc *openapi3.T
	// untried has the operations, as "GET /path", that have not yet succeeded.
	untried map[string]bool
	params  map[string]string
}

// forbidOthers makes a field that the file does not mention an error. The file
// itself leaves replies open, so that clients made from it survive additions.
func forbidOthers(ref *openapi3.SchemaRef) {
	if ref == nil {
		return
	}
	s := ref.Value
	if len(s.Properties) > 0 {
		s.AdditionalProperties.Has = new(false)
	}
	for _, inner := range append(slices.Collect(maps.Values(s.Properties)), s.Items, s.AdditionalProperties.Schema) {
		forbidOthers(inner)
	}
}

func loadSpec(t *testing.T) *spec {
	doc, err := openapi3.NewLoader().LoadFromFile("../../docs/reference/openapi.yaml")
	if err == nil {
		err = doc.Validate(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
	s := &spec{doc, map[string]bool{}, map[string]string{"dataset": "d", "tenant": "acme", "rule": "r", "name": "board", "node": "query-2"}}
	for path, item := range doc.Paths.Map() {
		for method, op := range item.Operations() {
			s.untried[method+" "+path] = true
			for _, response := range op.Responses.Map() {
				for _, media := range response.Value.Content {
					forbidOthers(media.Schema)
				}
			}
		}
	}
	return s
}

func (s *spec) try(c caller, operation, body string) reply {
	c.t.Helper()
	method, template, _ := strings.Cut(operation, " ")
	path := template
	for name, value := range s.params {
		path = strings.ReplaceAll(path, "{"+name+"}", value)
	}
	path, contentType := asSent(path)
	r := c.call(method, path, body, "Content-Type", contentType)
	req, _ := http.NewRequest(method, path, strings.NewReader(body))
	req.Header.Set("Content-Type", contentType)
	item := s.doc.Paths.Value(template)
	sent := &openapi3filter.RequestValidationInput{
		Request: req, PathParams: s.params, Options: &openapi3filter.Options{AuthenticationFunc: openapi3filter.NoopAuthenticationFunc},
		Route: &routers.Route{Spec: s.doc, Path: template, PathItem: item, Method: method, Operation: item.GetOperation(method)},
	}
	if r.status == http.StatusOK || r.status == http.StatusNoContent {
		delete(s.untried, operation)
		if err := openapi3filter.ValidateRequest(c.t.Context(), sent); err != nil {
			c.t.Errorf("%s: %v", r.what, err)
		}
	}
	if err := openapi3filter.ValidateResponse(c.t.Context(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: sent, Status: r.status, Header: r.header, Body: io.NopCloser(bytes.NewReader(r.body)),
		Options: &openapi3filter.Options{IncludeResponseStatus: true},
	}); err != nil {
		c.t.Errorf("%s: %v", r.what, err)
	}
	return r
}

func TestOpenAPIIsTrue(t *testing.T) {
	t.Parallel()
	provider := standin.NewIdentityProvider(t)
	s, c := loadSpec(t), harness.Start(t, append(provider.Flags(), "--shards", "4")...)
	admin, me := caller{t, c.URL, c.AdminToken}, newTenant(t, c, "acme")

	// A node has a series for each of its routes from the start.
	for _, n := range c.Nodes {
		routes := regexp.MustCompile(`route="([A-Z]+ /[^"]*)"`).FindAllSubmatch(me.at(n).call("GET", "/metrics", "").ok().body, -1)
		if len(routes) == 0 {
			t.Errorf("%s names no routes", n.Name)
		}
		for _, route := range routes {
			if isGRPC := bytes.Contains(route[1], []byte("/opentelemetry.")); !s.untried[string(route[1])] && !isGRPC {
				t.Errorf("the file lacks %s", route[1])
			}
		}
	}
	for operation := range s.untried {
		s.try(me.as(""), operation, "")
	}

	s.try(me, "POST /api/v1/write", emptySnappy)
	for path := range promQueries {
		s.try(me, "GET /api/v1/"+path, "").ok()
		s.try(me, "POST /api/v1/"+path, "").ok()
	}
	s.try(me, "PUT /v1/datasets/{dataset}", `{"partitions": 2, "retention": "336h", "autoscale": false, "erase_within": "1h", "create": true}`).ok()
	s.try(me, "POST /v1/datasets/{dataset}/events", `[{"n": 1, "s": "a"}, {"n": "two"}]`).ok()
	s.try(me, "POST /v1/datasets/{dataset}/deletes", `{"where": "n = 3"}`).ok()
	s.try(me, "POST /v1/datasets/{dataset}/deletes", `{"where": "m = 3", "force": true, "dry_run": true, "timeout": "1m"}`).ok()
	s.try(me, "GET /v1/datasets/{dataset}/deletes", "").ok()
	s.try(me, "PUT /v1/datasets/{dataset}/events", `[{"n": 1}]`).ok()
	s.params["source"] = "s"
	me.send("d", "{}", "Shardlog-Source", "s", "Shardlog-Offsets", "0-1", "Shardlog-Source-Metadata", "m").ok()
	s.try(me, "GET /v1/datasets/{dataset}/sources/{source}", "").ok()
	s.try(me, "GET /v1/datasets/{dataset}/file-samples", "").ok()
	s.try(me, "DELETE /v1/datasets/{dataset}/sources/{source}", "").ok()
	s.try(me, "POST /v1/query", `{"sql": "SELECT time, n, s, nosuch FROM d", "allow_partial": true, "timeout": "1m", "result_cache": false, "unknown_fields": "null", "priority": "alert"}`).ok()
	s.try(me, "POST /v1/query", `{"sql": "SELEC"}`).refused(http.StatusBadRequest, "bad_query")
	s.try(me, "POST /v1/logs", `{"resourceLogs": [{"scopeLogs": [{"logRecords": [{"severityText": "INFO"}]}]}]}`).ok()
	s.try(me, "POST /v1/metrics", `{}`).ok()
	s.try(me, "POST /v1/traces", `{"resourceSpans": [{"scopeSpans": [{"spans": [{"name": "a"}]}]}]}`).ok()
	s.try(me, "POST /loki/api/v1/push", `{"streams": [{"stream": {"job": "a"}, "values": [["1800000000000000000", "line"]]}]}`)
	for _, operation := range []string{"POST /_bulk", "PUT /_bulk", "POST /{dataset}/_bulk", "PUT /{dataset}/_bulk", "POST /{dataset}/_doc/_bulk"} {
		s.try(me, operation, `{"delete": {"_index": "d", "_id": "1"}}`).ok()
	}
	s.try(me, "POST /v1/datasets/{dataset}/tail", `{"where": "n = 1", "limit": 5}`).ok()
	s.try(me, "POST /v1/export", `{"dataset": "d", "where": "n = 1"}`).ok()
	s.try(me, "PUT /v1/alerts/{rule}", `{"sql": "SELECT s, count(*) FROM d GROUP BY 1", "labels": {"a": "b"}, "annotations": {"c": "d"}, "notify": [{"type": "webhook", "url": "http://127.0.0.1:1"}]}`).ok()
	s.try(me, "PUT /v1/silences/{name}", fmt.Sprintf(`{"match": {"a": "b"}, "until": %q, "comment": "c"}`, time.Now().Add(time.Hour).Format(time.RFC3339))).ok()
	s.try(me, "PUT /v1/dashboards/{name}", `{"panels": []}`).ok()
	for _, operation := range []string{
		"GET /v1/alerts/{rule}", "GET /v1/alerts", "GET /v1/alerts/{rule}/history", "DELETE /v1/alerts/{rule}",
		"GET /v1/silences", "GET /v1/silences/{name}", "DELETE /v1/silences/{name}",
		"GET /v1/dashboards", "GET /v1/dashboards/{name}", "DELETE /v1/dashboards/{name}",
	} {
		s.try(me, operation, "").ok()
	}
	for _, operation := range []string{"GET /v1/queries", "GET /v1/datasets", "GET /v1/datasets/{dataset}", "DELETE /v1/datasets/{dataset}"} {
		s.try(me, operation, "").ok()
	}

	me.send("slow", numbered(0, 1000)).ok()
	// On a busy machine, so short a query may give up on reading its shard before it times out.
	harness.Eventually(t, "the slow query reads its shard", func() error {
		r := me.call("POST", "/v1/query", `{"timeout": "1100ms", "sql": "`+endlessOver("slow")+`"}`)
		if r.status == http.StatusServiceUnavailable {
			if strings.Contains(string(r.body), "the node has stopped answering") {
				return errors.New("the proxy gave up on the node")
			}
			return errors.New(r.refused(http.StatusServiceUnavailable, "shards_unavailable").Message)
		}
		r.refused(http.StatusGatewayTimeout, "timeout")
		return nil
	})
	s.params["id"] = decode[struct{ Queries []struct{ ID string } }](s.try(me, "GET /v1/queries", "")).Queries[0].ID
	s.try(me, "DELETE /v1/queries/{id}", "").ok()
	tenant := s.params["tenant"]
	s.params["tenant"] = "acme"
	s.try(admin, "GET /v1/tenants/{tenant}/queries", "").ok()
	s.try(admin, "DELETE /v1/tenants/{tenant}/queries/{id}", "").ok()
	s.params["tenant"] = tenant

	s.try(admin, "PUT /v1/tenants/{tenant}", `{"events_per_second": 1000, "concurrent_queries": 4, "query_memory_bytes": 100000000}`).ok()
	s.params["id"] = decode[struct{ ID string }](s.try(admin, "POST /v1/tenants/{tenant}/tokens", `{"scopes": ["query"]}`)).ID
	s.params["group"] = "g"
	s.try(admin, "PUT /v1/tenants/{tenant}/groups/{group}", `{"scopes": ["edit"], "datasets": ["d"]}`).ok()
	s.try(admin, "GET /v1/tenants/{tenant}/groups", "").ok()
	s.try(me.as(""), "GET /v1/sign-in", "").ok()
	session := decode[struct{ Token string }](s.try(me.as(""), "POST /v1/sign-in", `{"id_token": "`+provider.IDToken(map[string]any{"groups": "g"})+`"}`))
	s.try(me.as(session.Token), "GET /v1/me", "").ok()
	s.try(me.as(session.Token), "DELETE /v1/me", "").ok()
	s.try(admin, "DELETE /v1/tenants/{tenant}/groups/{group}", "").ok()
	s.try(admin, "POST /v1/cluster/upgrade/finalize", "").ok()
	s.try(admin, "PUT /v1/node/version", `{"floor": 2}`).ok()
	zones := map[string]string{}
	for _, n := range decode[struct{ Nodes []struct{ Host string } }](s.try(admin, "GET /v1/cluster", "")).Nodes {
		zones[n.Host] = "x"
	}
	zoning, _ := json.Marshal(map[string]any{"zones": zones})
	s.try(admin, "PUT /v1/cluster/zones", string(zoning)).ok()
	s.params["node"] = "compactor-2"
	s.try(admin, "PUT /v1/cluster/nodes/{node}", `{"role": "compactor", "host": "h", "zone": "y", "http": "127.0.0.1:1"}`).ok()
	for _, operation := range []string{
		"GET /v1/audit", "GET /v1/tenants", "GET /v1/tenants/{tenant}/usage", "GET /v1/tenants/{tenant}/tokens", "DELETE /v1/tenants/{tenant}/tokens/{id}", "DELETE /v1/tenants/{tenant}",
		"POST /v1/cluster/nodes/{node}/drain", "GET /v1/cluster", "DELETE /v1/cluster/nodes/{node}", "GET /v1/node",
	} {
		s.try(admin, operation, "").ok()
	}
	s.try(admin, "PUT /v1/node/listed", `{"nodes": []}`).ok()
	s.try(admin, "POST /v1/cluster/recovery", `{"vouch": true}`).ok()
	s.try(admin, "GET /v1/node/control", "").ok()
	s.try(admin, "GET /v1/node/zones", "").ok()
	s.try(admin, "GET /v1/node/members", "").ok()
	s.try(admin, "GET /v1/node/condition", "").ok()
	s.try(admin, "GET /v1/node/proof", "")
	s.try(admin, "POST /v1/node/histories", "{}").ok()
	survey := decode[struct{ Incarnation uint64 }](s.try(admin.at(c.Node("log-1")), "GET /v1/node/recovery", ""))
	s.try(admin.at(c.Node("log-1")), "POST /v1/node/recovery", fmt.Sprintf(`{"incarnation": %d}`, survey.Incarnation)).ok()
	if len(s.untried) > 0 {
		t.Errorf("never tried: %v", s.untried)
	}
}

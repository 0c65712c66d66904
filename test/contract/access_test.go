package contract

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

// A guardedCall is made on the dataset "shown" and on "hidden". Rules, silences, dashboards, groups and
// sources have the name of the dataset that they are on, which stands in for each @.
type guardedCall struct {
	// scopes has those that allow it. A call with none is only for the cluster's admin.
	scopes string
	body   string
	// outside is its status for a token that lacks the dataset.
	outside int
}

const anyScope, editing = "ingest query edit manage admin", "edit manage"

const (
	otlpLogs    = `{"resourceLogs": [{"scopeLogs": [{"logRecords": [{"severityText": "INFO"}]}]}]}`
	otlpTraces  = `{"resourceSpans": [{"scopeSpans": [{"spans": [{"name": "a"}]}]}]}`
	emptySnappy = "\x00"
	bulkItem    = "{\"index\": {}}\n{\"n\": 1}\n"
)

// guardedCalls must have every operation of docs/reference/openapi.yaml that a tenant may make. The others are tried too, and must be refused.
var guardedCalls = map[string]guardedCall{
	"POST /v1/datasets/{dataset}/events":             {"ingest", `[{"n": 1}]`, 403},
	"POST /v1/logs":                                  {"ingest", otlpLogs, 403},
	"POST /v1/metrics":                               {"ingest", `{}`, 403},
	"POST /v1/traces":                                {"ingest", otlpTraces, 403},
	"POST /loki/api/v1/push":                         {"ingest", `{"streams": [{"stream": {"job": "a"}, "values": [["1800000000000000001", "line"]]}]}`, 403},
	"POST /api/v1/write":                             {"ingest", emptySnappy, 403},
	"POST /_bulk":                                    {"ingest", "{\"index\": {\"_index\": \"@\"}}\n{\"n\": 1}\n", 200},
	"PUT /_bulk":                                     {"ingest", "{\"index\": {\"_index\": \"@\"}}\n{\"n\": 1}\n", 200},
	"POST /{dataset}/_bulk":                          {"ingest", bulkItem, 403},
	"PUT /{dataset}/_bulk":                           {"ingest", bulkItem, 403},
	"POST /{dataset}/_doc/_bulk":                     {"ingest", bulkItem, 403},
	"GET /v1/datasets/{dataset}/sources/{source}":    {"ingest query", "", 404},
	"GET /v1/datasets/{dataset}/file-samples":        {"ingest query", "", 404},
	"POST /v1/datasets/{dataset}/tail":               {"query", "{}", 404},
	"DELETE /v1/datasets/{dataset}/sources/{source}": {"manage", "", 404},
	"PUT /v1/datasets/{dataset}":                     {"manage", `{"retention": "100h"}`, 403},
	"PUT /v1/datasets/{dataset}/events":              {"manage", `[{"n": 1}, {"n": 1}]`, 403},
	"DELETE /v1/datasets/{dataset}":                  {"manage", "", 404},
	"POST /v1/datasets/{dataset}/deletes":            {"manage", `{"where": "true"}`, 404},
	"GET /v1/datasets/{dataset}/deletes":             {"manage", "", 404},
	"GET /v1/datasets":                               {"query", "", 200},
	"GET /v1/datasets/{dataset}":                     {"query", "", 404},
	"POST /v1/query":                                 {"query", `{"sql": "SELECT count(*) FROM @"}`, 404},
	"POST /v1/export":                                {"query", `{"dataset": "@"}`, 404},
	"GET /v1/queries":                                {"query", "", 200},
	"DELETE /v1/queries/{id}":                        {"query", "", 404},
	"GET /v1/alerts":                                 {"query", "", 200},
	"GET /v1/alerts/{rule}":                          {"query", "", 404},
	"GET /v1/alerts/{rule}/history":                  {"query", "", 404},
	"PUT /v1/alerts/{rule}":                          {editing, `{"sql": "SELECT count(*) FROM shown"}`, 403},
	"DELETE /v1/alerts/{rule}":                       {editing, "", 404},
	"GET /v1/silences":                               {"query", "", 200},
	"GET /v1/silences/{name}":                        {"query", "", 404},
	"PUT /v1/silences/{name}":                        {editing, `{"match": {"alertname": "shown"}, "until": "UNTIL"}`, 403},
	"DELETE /v1/silences/{name}":                     {editing, "", 404},
	"GET /v1/dashboards":                             {"query", "", 200},
	"GET /v1/dashboards/{name}":                      {"query", "", 404},
	"PUT /v1/dashboards/{name}":                      {editing, "{}", 403},
	"DELETE /v1/dashboards/{name}":                   {editing, "", 404},
	"GET /v1/me":                                     {anyScope, "", 200},
	"GET /v1/audit":                                  {"admin", "", 200},
	"GET /v1/tenants/{tenant}/usage":                 {"admin", "", 200},
	"GET /v1/tenants/{tenant}/tokens":                {"admin", "", 200},
	"POST /v1/tenants/{tenant}/tokens":               {"admin", `{"scopes": ["admin"], "datasets": ["@"]}`, 403},
	"DELETE /v1/tenants/{tenant}/tokens/{id}":        {"admin", "", 404},
	"GET /v1/tenants/{tenant}/groups":                {"admin", "", 200},
	"PUT /v1/tenants/{tenant}/groups/{group}":        {"admin", `{"scopes": ["admin"], "datasets": ["shown"]}`, 403},
	"DELETE /v1/tenants/{tenant}/groups/{group}":     {"admin", "", 404},
}

// promParams suit every call of Prometheus's API for queries.
const promParams = "?query=up&match[]=up&start=1&end=2&step=1"

// promQueries are those calls, each with its status for a token that lacks the dataset.
var promQueries = map[string]int{
	"query": 404, "query_range": 404, "series": 404, "labels": 404, "label/{name}/values": 404, "status/buildinfo": 200, "metadata": 200,
}

func init() {
	for path, outside := range promQueries {
		guardedCalls["GET /api/v1/"+path], guardedCalls["POST /api/v1/"+path] = guardedCall{"query", "", outside}, guardedCall{"query", "", outside}
	}
}

// asSent returns the path and the Content-Type with which a call is tried.
func asSent(path string) (_, contentType string) {
	switch {
	case path == "/api/v1/write":
		return path, "application/x-protobuf"
	case strings.HasPrefix(path, "/api/v1/"):
		return path + promParams, "application/x-www-form-urlencoded"
	}
	return path, "application/json"
}

// openCalls need no token.
var openCalls = []string{"GET /healthz", "GET /readyz", "GET /metrics", "GET /v1/node/proof", "GET /v1/sign-in", "POST /v1/sign-in"}

// team is a tenant that has one of everything on each of the two datasets.
type team struct {
	caller
	cluster  *harness.Cluster
	name     string
	tokenIDs map[string]string
}

func newTeam(t *testing.T, c *harness.Cluster, name string) team {
	me := team{newTenant(t, c, name), c, name, map[string]string{}}
	for _, d := range []string{"shown", "hidden"} {
		me.send(d, `{"n": 1, "of_`+d+`": 1}`, "Shardlog-Source", d, "Shardlog-Offsets", "0-1").ok()
		me.call("PUT", "/v1/datasets/"+d, `{"erase_within": "100h"}`).ok()
		me.call("PUT", "/v1/alerts/"+d, `{"sql": "WITH w AS (SELECT count(*) AS n FROM `+d+`) SELECT n FROM w", "every": "24h"}`).ok()
		me.call("PUT", "/v1/silences/"+d, `{"match": {"alertname": "`+d+`"}, "until": "`+tomorrow()+`"}`).ok()
		me.call("PUT", "/v1/dashboards/"+d, `{"version": 1, "panels": [{"kind": "chart", "search": {"dataset": "`+d+`"}}]}`).ok()
		me.as(c.AdminToken).call("PUT", "/v1/tenants/"+name+"/groups/"+d, `{"scopes": ["query"], "datasets": ["`+d+`"]}`).ok()
		me.tokenIDs[d] = me.issue([]string{"query"}, d).ID
	}
	return me
}

func tomorrow() string { return time.Now().Add(24 * time.Hour).Format(time.RFC3339) }

func (me team) issue(scopes []string, datasets ...string) client.Token {
	token, err := me.cluster.Admin().IssueToken(me.t.Context(), me.name, client.TokenSpec{Scopes: scopes, Datasets: datasets})
	if err != nil {
		me.t.Fatal(err)
	}
	return token
}

func (me team) try(token, operation, dataset string) reply {
	me.t.Helper()
	method, path, _ := strings.Cut(strings.NewReplacer("{tenant}", me.name, "{id}", me.tokenIDs[dataset], "{node}", "query-1", "{name}", dataset,
		"{dataset}", dataset, "{source}", dataset, "{rule}", dataset, "{group}", dataset).Replace(operation), " ")
	body := strings.NewReplacer("@", dataset, "UNTIL", tomorrow()).Replace(guardedCalls[operation].body)
	to := me.as(token)
	if strings.HasPrefix(path, "/v1/node/recovery") {
		to = to.at(me.cluster.Node("log-1"))
	}
	path, contentType := asSent(path)
	return to.call(method, path, body, "Content-Type", contentType, "Shardlog-Dataset", dataset, "Idempotency-Key", client.NewKey())
}

// stateOfHidden is all that a call could have changed of it.
func (me team) stateOfHidden() (state string) {
	rule := decode[client.Rule](me.call("GET", "/v1/alerts/hidden", ""))
	settings := decode[struct{ Retention string }](me.call("GET", "/v1/datasets/hidden", ""))
	groups, err := me.cluster.Admin().Groups(me.t.Context(), me.name)
	tokens := me.as(me.cluster.AdminToken).call("GET", "/v1/tenants/"+me.name+"/tokens", "").ok().body
	return fmt.Sprint(rule, settings, groups[0], err, bytes.Count(tokens, []byte("hidden")), me.query("SELECT count(*) FROM hidden").rows(),
		string(me.call("GET", "/v1/dashboards/hidden", "").ok().body),
		string(me.call("GET", "/v1/silences/hidden", "").ok().body), string(me.call("GET", "/v1/datasets/hidden/sources/hidden", "").ok().body))
}

func TestEveryCallAgainstEveryScopeAndDatasetLimit(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--replicas", "1", "--log", "1", "--blob", "1", "--shards", "4")
	documented := loadSpec(t).untried
	for operation := range guardedCalls {
		if !documented[operation] {
			t.Errorf("there is no %s", operation)
		}
	}
	// Reads come first, and what removes something last. A dataset outlasts its sources, and a rule its silence.
	operations := slices.SortedFunc(maps.Keys(documented), func(a, b string) int {
		rank := func(operation string) int { return strings.Index("GET POST PUT DELETE", operation[:3]) }
		return cmp.Or(cmp.Compare(rank(a), rank(b)), cmp.Compare(b, a))
	})
	operations = slices.DeleteFunc(operations, func(operation string) bool { return slices.Contains(openCalls, operation) })
	parts := harness.NewParts(t)
	defer parts.Wait()
	for scope := range strings.FieldsSeq(anyScope) {
		for kind, limit := range map[string][]string{"all": nil, "limited": {"shown"}} {
			parts.Run(scope+"_"+kind, func(t *testing.T) {
				me := newTeam(t, c, scope+"_"+kind)
				token, before := me.issue([]string{scope}, limit...).Token, me.stateOfHidden()
				for _, operation := range operations {
					me.checkCall(operation, token, scope, limit != nil)
				}
				if after := me.stateOfHidden(); after != before {
					t.Errorf("the other dataset went from\n%s to\n%s", before, after)
				}
				db, err := me.connect(token)
				if (err == nil) != (scope == "query") {
					t.Fatalf("on the PostgreSQL port: %v", err)
				}
				if err == nil {
					_, err := db.Exec(t.Context(), "SELECT count(*) FROM hidden")
					if (err != nil) != (limit != nil) {
						t.Errorf("on the PostgreSQL port: %v", err)
					}
				}
			})
		}
	}
	parts.Run("strangers", func(t *testing.T) {
		me, other := newTeam(t, c, "strangers"), newTeam(t, c, "neighbours")
		neighbour := other.issue(strings.Fields(anyScope)).Token
		for _, operation := range operations {
			if r := me.try("slt_wrong", operation, "shown"); r.status != http.StatusUnauthorized {
				t.Errorf("with a wrong token, %s: %d %s", r.what, r.status, r.body)
			}
			if strings.Contains(operation, "{tenant}") {
				me.try(neighbour, operation, "shown").refused(http.StatusForbidden, "forbidden")
			}
		}
		me.as(neighbour).call("GET", "/v1/audit?subject=strangers", "").refused(http.StatusForbidden, "forbidden")
		if r := me.as(neighbour).call("GET", "/v1/audit", "").ok(); bytes.Contains(r.body, []byte("strangers")) || !bytes.Contains(r.body, []byte("put_rule")) {
			t.Errorf("the neighbours' audit list is %s", r.body)
		}
	})
	parts.Run("ways_round", func(t *testing.T) {
		testNoWayRoundALimit(t, newTeam(t, c, "ways_round"))
	})
}

func (me team) checkCall(operation, token, scope string, limited bool) {
	call := guardedCalls[operation]
	allowed, inside := slices.Contains(strings.Fields(call.scopes), scope), http.StatusOK
	if operation == "DELETE /v1/queries/{id}" {
		inside = http.StatusNotFound // none is running
	}
	if !allowed {
		call.outside, inside = http.StatusForbidden, http.StatusForbidden
	}
	if limited {
		r := me.try(token, operation, "hidden")
		if r.status != call.outside || r.status == http.StatusOK && bytes.Contains(r.body, []byte("hidden")) && !bytes.Contains(r.body, []byte(`"status":403`)) {
			me.t.Errorf("%s: %d %s, want %d and no word of the dataset", r.what, r.status, r.body, call.outside)
		}
	}
	if r := me.try(token, operation, "shown"); r.status != inside && (inside != http.StatusOK || r.status != http.StatusNoContent) {
		me.t.Errorf("%s: %d %s, want %d", r.what, r.status, r.body, inside)
	}
}

func (me team) connect(token string) (*pgx.Conn, error) {
	db, err := pgx.Connect(me.t.Context(), fmt.Sprintf("postgres://%s:%s@%s/shardlog?sslmode=disable", me.name, token, me.cluster.Role("query")[0].Postgres))
	if err == nil {
		me.t.Cleanup(func() { _ = db.PgConn().Conn().Close() })
	}
	return db, err
}

func testNoWayRoundALimit(t *testing.T, me team) {
	limited, node := me.as(me.issue(strings.Fields(anyScope), "shown").Token), me.cluster.Role("query")[0]
	db, err := me.connect(limited.token)
	if err != nil {
		t.Fatal(err)
	}
	me.call("PUT", "/v1/datasets/hidden", `{"derived": {"flagged": "n > 123456"}, "weight": "n"}`).ok()
	// Plans and results are kept by the time that the limited token asks. It must get just what it would for a dataset that nobody has.
	for _, sql := range []string{
		"SELECT count(*) FROM @", "SELECT count(*) FROM @ WHERE time > now() - interval '5 minutes'", "SELECT * FROM @", "SELECT * FROM public.@ WHERE false",
		"SELECT flagged + 1 FROM @", "SELECT flagged, count(*) FROM @", "SELECT (SELECT sum(flagged) FROM @)", "SELECT count(*) FROM @ a JOIN @ b USING (n)",
		"SELECT @.n FROM @ LIMIT 0", "SELECT of_hiden FROM @", "EXPLAIN SELECT * FROM @", "EXPLAIN SELECT count(*) FROM @", "EXPLAIN ANALYZE SELECT n FROM @",
		"SELECT * FROM shown JOIN @ USING (n)", "SELECT n FROM shown WHERE n IN (SELECT n FROM @)", "WITH shown AS (TABLE @) TABLE shown",
		"SELECT 1 WHERE false AND EXISTS (SELECT 1 FROM @)", "SELECT * FROM (SELECT * FROM @) s LIMIT 0", "SELECT '@'::regclass", "SELECT to_regclass('@')",
		"SELECT pg_total_relation_size('@')", "SELECT column_name FROM information_schema.columns WHERE table_name = '@'",
		"SELECT count(*) FROM pg_class WHERE relname = '@'", "SELECT n_live_tup FROM pg_stat_user_tables WHERE relname = '@'",
	} {
		outcome := func(dataset string) string {
			text := strings.ReplaceAll(sql, "@", dataset)
			for range 4 {
				me.at(node).query(text)
			}
			var got struct{ Columns, Rows, Warnings, Error json.RawMessage }
			_ = json.Unmarshal(limited.at(node).query(text).body, &got)
			described, describeErr := db.PgConn().Prepare(t.Context(), "", text, nil)
			if described == nil {
				described = new(pgconn.StatementDescription)
			}
			_, runErr := db.Exec(t.Context(), text)
			return strings.ReplaceAll(fmt.Sprintf("%s %v %v %v", got, described.Fields, describeErr, runErr), dataset, "@")
		}
		if hidden, absent := outcome("hidden"), outcome("absent"); hidden != absent {
			t.Errorf("%s gives\n%s\nand for a dataset that does not exist\n%s", sql, hidden, absent)
		}
	}

	for _, document := range []string{
		`{"variables": [{"dataset": "@", "field": "n"}], "panels": [{"title": "Table of errors (table)", "width": 1e999, "search": {"dataset": "shown"}}]}`,
		`{"panels": [{"sql": "SELECT date_bin($step, time, $from), count(*) FROM shown JOIN @ USING (n) WHERE $range AND $variables GROUP BY 1"}]}`,
		`{"panels": [{"sql": ""}, {"sql": "TABLE @"}]}`,
		`{"panels": [{"search": {"dataset": "shown", "where": "n IN (SELECT n FROM @)"}}]}`,
		`{"panels": [{"search": {"dataset": "shown", "also": [{"measure": "ratio", "of": "EXISTS (TABLE @)"}]}}]}`,
		`{"of another program": {"targets": [{"rawSql": "select n\nfrom @"}]}}`,
	} {
		const path = "/v1/dashboards/board"
		hidden, shown := strings.ReplaceAll(document, "@", "hidden"), strings.ReplaceAll(document, "@", "shown")
		limited.call("PUT", path, hidden).refused(http.StatusForbidden, "forbidden")
		limited.call("PUT", path, shown, "Idempotency-Key", client.NewKey()).ok()
		limited.call("GET", path, "").ok()
		me.call("PUT", path, hidden, "Idempotency-Key", client.NewKey()).ok()
		limited.call("GET", path, "").refused(http.StatusNotFound, "not_found")
		if r := limited.call("GET", "/v1/dashboards", "").ok(); bytes.Contains(r.body, []byte(`"board"`)) || !bytes.Contains(r.body, []byte("shown")) {
			t.Errorf("beside %s its list is %s", hidden, r.body)
		}
		me.call("DELETE", path, "", "Idempotency-Key", client.NewKey()).ok()
	}
	me.call("PUT", "/v1/dashboards/broken", `{"panels": [{"sql": "SELEC n FROM hidden"}]}`).ok()
	limited.call("GET", "/v1/dashboards/broken", "").refused(http.StatusNotFound, "not_found")

	limited.call("PUT", "/v1/alerts/r", `{"sql": "SELECT count(*) FROM hidden"}`).refused(http.StatusNotFound, "not_found")
	limited.call("PUT", "/v1/alerts/r", `{"sql": "SELECT relname FROM pg_catalog.pg_class"}`).refused(http.StatusForbidden, "forbidden")
	limited.call("PUT", "/v1/silences/s", `{"match": {"service": "a"}, "until": "`+tomorrow()+`"}`).refused(http.StatusForbidden, "forbidden")
	me.call("PUT", "/v1/alerts/hidden", `{"sql": "SELECT count(*) FROM shown"}`).ok()
	limited.call("GET", "/v1/alerts/hidden/history", "").refused(http.StatusNotFound, "not_found")
	if usage := decode[client.Usage](limited.call("GET", "/v1/tenants/"+me.name+"/usage", "")); usage.Datasets != 1 || usage.Events != 1 {
		t.Errorf("its usage is %+v", usage)
	}
	for _, wider := range []string{`{"scopes": ["query"]}`, `{"scopes": ["query"], "datasets": null}`, `{"scopes": ["query"], "datasets": ["shown", "absent"]}`} {
		limited.call("POST", "/v1/tenants/"+me.name+"/tokens", wider).refused(http.StatusForbidden, "forbidden")
	}
	limited.call("POST", "/v1/tenants/"+me.name+"/tokens", `{"scopes": ["query"], "datasets": []}`).refused(http.StatusBadRequest, "bad_request")
	me.as(me.issue([]string{"admin", "edit"}).Token).call("POST", "/v1/tenants/"+me.name+"/tokens", `{"scopes": ["manage"]}`).refused(http.StatusForbidden, "forbidden")

	me.send("hidden", numbered(0, 1000)).ok()
	ended := make(chan reply)
	go func() {
		ended <- me.call("POST", "/v1/query", `{"timeout": "10m", "sql": "`+endlessOver("hidden")+`"}`)
	}()
	type listing struct{ Queries []client.ListedQuery }
	var id string
	harness.Eventually(t, "the query is listed", func() error {
		for _, q := range decode[listing](me.call("GET", "/v1/queries", "")).Queries {
			if q.Running && q.SQL == endlessOver("hidden") {
				id = q.ID
				return nil
			}
		}
		return errors.New("not yet")
	})
	if r := limited.call("GET", "/v1/queries", "").ok(); bytes.Contains(r.body, []byte(id)) {
		t.Errorf("its list is %s", r.body)
	}
	limited.call("DELETE", "/v1/queries/"+id, "").refused(http.StatusNotFound, "not_found")
	me.as(me.issue([]string{"query"}, "hidden").Token).call("DELETE", "/v1/queries/"+id, "").ok()
	(<-ended).refused(http.StatusConflict, "cancelled")
}

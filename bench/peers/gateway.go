package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/lanternwatch/shardlog/bench/workload"
)

// insertsPrefix lets the gateway pass for a second node, which has no metrics of its own.
const insertsPrefix = "/inserts"

// A gateway offers as much of Shardlog's API as the standard load uses, on ClickHouse.
// Each tenant has a table, and its token is its name. The gateway runs on the
// generator's cores, so ClickHouse gets decompression, reshaping and the gathering of batches free of charge.
type gateway struct {
	standardOptions
	ctx    context.Context
	server poster
	pid    int
	zstd   *zstd.Decoder
	tables map[string]*tenantTable
	// position counts the writes that have finished. It stands in for a log's.
	position atomic.Int64
}

type tenantTable struct {
	mu        sync.Mutex
	gathering *gatheredInsert // nil if no batch is waiting
	projected map[string]bool
}

type gatheredInsert struct {
	body []byte
	done chan struct{}
	err  error
}

func newGateway(ctx context.Context, server poster, pid int, o standardOptions, tenants []*workload.Tenant) (*gateway, error) {
	decoder, err := zstd.NewReader(nil)
	if err != nil {
		return nil, err
	}
	g := &gateway{standardOptions: o, ctx: ctx, server: server, pid: pid, zstd: decoder, tables: map[string]*tenantTable{}}
	g.position.Store(1)
	for _, t := range tenants {
		g.tables[t.Name] = &tenantTable{projected: map[string]bool{}}
		if _, err := server.post(ctx, "/sql", []byte("CREATE TABLE "+t.Name+schema)); err != nil {
			return nil, err
		}
	}
	return g, nil
}

// The fields that belong to one service go in a map. With a column for each of those
// 280, ClickHouse took events in at three fifths of the rate.
var schema = strings.ReplaceAll(` (time DateTime64(3, 'UTC'), event_id String, region ?, service ?, host ?, kind ?, level ?,
	status UInt16, duration_ms Float64, bytes UInt32, user_id String,
	http Tuple(route ?, method ?, proto ?), db Tuple(relation ?, op ?, system ?), queue Tuple(topic ?, op ?, broker ?),
	job Tuple(name ?, state ?, lane ?), page Tuple(path ?, browser ?, os ?), cache Tuple(prefix ?, op ?, result ?), attributes Map(?, ?))
	ENGINE = MergeTree ORDER BY (toStartOfFiveMinutes(time), service, time)
	SETTINGS lightweight_mutation_projection_mode = 'rebuild'`, "?", "LowCardinality(String)")

// nestAttributes moves what follows each event's user_id into an object.
func nestAttributes(events []byte) []byte {
	const user = `"user_id":`
	nested := make([]byte, 0, len(events)+len(events)/16)
	for line := range bytes.Lines(events) {
		end := bytes.LastIndex(line, []byte(user))
		end += bytes.IndexByte(line[end:], ',') + 1
		nested = append(append(nested, line[:end]...), `"attributes":{`...)
		nested = append(append(nested, line[end:len(line)-1]...), "}\n"...)
	}
	return nested
}

func (g *gateway) routes() http.Handler {
	mux := http.NewServeMux()
	handle := func(pattern string, serve func(r *http.Request, tenant string, body []byte) (any, error)) {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			var reply any
			body, err := io.ReadAll(r.Body)
			if err == nil {
				reply, err = serve(r, strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer "), body)
			}
			if err != nil {
				w.WriteHeader(http.StatusInternalServerError)
				reply = map[string]any{"error": map[string]string{"code": "internal", "message": err.Error()}}
			}
			_ = json.NewEncoder(w).Encode(reply) // A client that has gone counts the miss itself.
		})
	}
	nothing := func(*http.Request, string, []byte) (any, error) { return struct{}{}, nil }
	for _, pattern := range []string{"PUT " + insertsPrefix + "/", "GET " + insertsPrefix + "/", "GET /readyz"} {
		handle(pattern, nothing)
	}
	handle("POST "+insertsPrefix+"/v1/tenants/{name}/tokens", func(r *http.Request, _ string, _ []byte) (any, error) {
		return map[string]string{"token": r.PathValue("name")}, nil
	})
	handle("POST "+insertsPrefix+"/v1/datasets/events/events", g.insert)
	handle("POST "+insertsPrefix+"/v1/datasets/events/deletes", g.delete)
	handle("POST /v1/query", g.query)
	handle("GET /v1/datasets/events", func(_ *http.Request, _ string, _ []byte) (any, error) {
		if g.position.Load() == 1 {
			return nil, errors.New("nothing has been written yet")
		}
		return struct{}{}, nil
	})
	mux.HandleFunc("GET /metrics", func(w http.ResponseWriter, _ *http.Request) {
		var size, resident int
		statm, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", g.pid)) // Without it, memory is reported as zero.
		_, _ = fmt.Sscan(string(statm), &size, &resident)
		fmt.Fprintf(w, "process_cpu_seconds_total %f\nprocess_resident_memory_bytes %d\n", cpu([]int{g.pid}).Seconds(), resident*os.Getpagesize())
	})
	return mux
}

// insert replies once ClickHouse has taken the batch, as with wait_for_async_insert.
func (g *gateway) insert(_ *http.Request, tenant string, body []byte) (any, error) {
	events, err := g.zstd.DecodeAll(body, nil)
	if err != nil {
		return nil, err
	}
	events = nestAttributes(events)
	t := g.tables[tenant]
	t.mu.Lock()
	if t.gathering == nil {
		t.gathering = &gatheredInsert{done: make(chan struct{})}
		time.AfterFunc(g.Gather, func() { g.flush(tenant) })
	}
	insert := t.gathering
	insert.body = append(insert.body, events...)
	t.mu.Unlock()
	<-insert.done
	return map[string]any{"events": bytes.Count(events, []byte("\n")), "shard": 0, "position": g.position.Add(1)}, insert.err
}

func (g *gateway) flush(tenant string) {
	t := g.tables[tenant]
	t.mu.Lock()
	insert := t.gathering
	t.gathering = nil
	t.mu.Unlock()
	_, insert.err = g.server.post(g.ctx, "/insert?"+tenant, insert.body)
	close(insert.done)
}

func (g *gateway) delete(r *http.Request, tenant string, body []byte) (any, error) {
	var request struct{ Where string }
	if err := json.Unmarshal(body, &request); err != nil {
		return nil, err
	}
	position := g.position.Add(1)
	_, err := g.server.post(r.Context(), "/sql", []byte("DELETE FROM "+tenant+" WHERE "+request.Where))
	return map[string]any{"positions": map[string]int64{"0": position}}, err
}

func (g *gateway) query(r *http.Request, tenant string, body []byte) (any, error) {
	var request struct{ SQL string }
	if err := json.Unmarshal(body, &request); err != nil {
		return nil, err
	}
	position, now := g.position.Load(), time.Now()
	text := toClickHouse(request.SQL, now)
	g.project(tenant, text)
	reply, err := g.server.post(r.Context(), "/json", []byte(strings.Replace(text, " FROM events", " FROM "+tenant, 1)))
	if err != nil {
		return nil, err
	}
	// The load compares NULL with what ClickHouse keeps as an empty string.
	rows := bytes.ReplaceAll(bytes.ReplaceAll(bytes.TrimSpace(reply), []byte("\n"), []byte(",")), []byte(`""`), []byte("null"))
	return map[string]any{"rows": json.RawMessage("[" + string(rows) + "]"), "positions": map[string]int64{"0": position}, "now": now}, nil
}

// attribute matches the name of a field that belongs to one service.
const attribute = `\b((?:app|auth|bill|cart|cdn|chat|crm|doc|edge|feed|geo|iam|lb|mail|map|ml|net|pay|risk|rpc|ship|sms|tax|ui|vm|web)_[a-z]+)`

// rewrites turn the standard load's SQL into ClickHouse's, in order.
var rewrites = []struct {
	from *regexp.Regexp
	to   string
}{
	{regexp.MustCompile(attribute + ` >= `), "toFloat64OrNull($1) >= "},
	{regexp.MustCompile(attribute + ` = (true|false)`), "$1 = '$2'"},
	{regexp.MustCompile(attribute), "attributes['$1']"},
	{regexp.MustCompile(`date_bin\('1 minutes', time, '1970-01-01'\)`), "toStartOfMinute(time)"},
	{regexp.MustCompile(`date_bin\('60 minutes', time, '1970-01-01'\)`), "toStartOfHour(time)"},
	{regexp.MustCompile(`interval '(\d+) minutes'`), "toIntervalMinute($1)"},
	{regexp.MustCompile(`'(\d{4}-\d\d-\d\d)T([\d:.]+)Z'`), "toDateTime64('$1 $2', 3, 'UTC')"},
	{regexp.MustCompile(`count\(\*\) FILTER \(WHERE ([^)]+)\)`), "countIf($1)"},
	{regexp.MustCompile(`count\(DISTINCT (\w+)\)`), "uniqExact($1)"},
	{regexp.MustCompile(`approx_count_distinct`), "uniqCombined(14)"},
	{regexp.MustCompile(`approx_percentile\((\w+), ([\d.]+)\)`), "quantileDD(0.01, $2)($1)"},
	{regexp.MustCompile(`percentile_disc\(([\d.]+)\) WITHIN GROUP \(ORDER BY (\w+)\)`), "quantileExact($1)($2)"},
}

func toClickHouse(text string, now time.Time) string {
	text = strings.ReplaceAll(text, "now()", now.UTC().Format("'2006-01-02T15:04:05.000Z'"))
	for _, r := range rewrites {
		text = r.from.ReplaceAllString(text, r.to)
	}
	return text
}

var (
	queryParts      = regexp.MustCompile(`^SELECT (.*) FROM events(?: WHERE (.*?))?(?: GROUP BY ([\d, ]+?) ORDER BY .*)?$`)
	nestedField     = regexp.MustCompile(`[a-z]\.[a-z]|attributes`) // which projections do not take
	conditionField  = regexp.MustCompile(`([\w.]+) >?= `)
	aggregateCalled = regexp.MustCompile(`\w+(\([^()]*\))+`)
)

// project adds a projection for a query with no window, the second time that it is
// seen. Only such a one is exact: a materialized view keeps deleted rows, and neither
// can cut a window at the millisecond.
func (g *gateway) project(tenant, text string) {
	parts := queryParts.FindStringSubmatch(text)
	if !g.Projections || parts == nil || strings.Contains(parts[2], "time") || nestedField.MatchString(parts[2]) {
		return
	}
	t := g.tables[tenant]
	t.mu.Lock()
	done, seen := t.projected[text]
	t.projected[text] = seen
	name := fmt.Sprint("p", g.position.Add(1))
	t.mu.Unlock()
	if done || !seen {
		return
	}
	columns := strings.Split(regexp.MustCompile(` AS \w+`).ReplaceAllString(parts[1], ""), ", ")
	keyCount := len(strings.Fields(parts[3]))
	aggregates := aggregateCalled.FindAllString(strings.Join(columns[keyCount:], ", "), -1)
	keys := slices.Clone(columns[:keyCount])
	for _, condition := range conditionField.FindAllStringSubmatch(parts[2], -1) {
		if !slices.Contains(keys, condition[1]) {
			keys = append(keys, condition[1])
		}
	}
	definition := "SELECT " + strings.Join(slices.Concat(keys, aggregates), ", ")
	if len(keys) > 0 {
		definition += " GROUP BY " + strings.Join(keys, ", ")
	}
	alter := "ALTER TABLE " + tenant
	go func() {
		err := g.server.step("/sql", alter+" ADD PROJECTION "+name+" ("+definition+")", alter+" MATERIALIZE PROJECTION "+name)(g.ctx)
		if err != nil {
			fmt.Fprintln(os.Stderr, "no projection for", text, err)
		}
	}()
}

package differential

import (
	"crypto/rand"
	dbsql "database/sql"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// TestExport has DuckDB read what `shardlog export` writes, and `shardlog send` what DuckDB writes.
func TestExport(t *testing.T) {
	c := harness.Start(t, "--shards", "4", "--replicas", "1", "--log", "1", "--blob", "1", "--query", "1", "--hurry")
	token, dir := c.Tenant("acme"), t.TempDir()
	api, path := c.Client(token), filepath.Join(dir, "out.parquet")
	export := func(args ...string) (string, error) {
		command := exec.Command(harness.Binary(t), append([]string{"export", "--to", path}, args...)...)
		command.Env = append(os.Environ(), "SHARDLOG_URL="+c.URL, "SHARDLOG_TOKEN="+token)
		out, err := command.CombinedOutput()
		return string(out), err
	}
	db, err := dbsql.Open("duckdb", "")
	must(t, err)
	defer db.Close()
	ask := func(query string) (text string) {
		t.Helper()
		must(t, db.QueryRow(strings.ReplaceAll(query, "FILE", "'"+path+"'")).Scan(&text))
		return text
	}
	want := func(query, wanted string) {
		t.Helper()
		if got := ask(query); got != wanted {
			t.Errorf("%s\n got %s\nwant %s", query, got, wanted)
		}
	}
	send := func(events ...string) client.Receipt {
		receipt, err := api.Send(t.Context(), "my-app", client.Batch{Body: []byte(strings.Join(events, "\n"))})
		must(t, err)
		return receipt
	}
	_, err = api.Configure(t.Context(), "my-app", client.Settings{Partitions: 4})
	must(t, err)
	for batch := range 12 {
		var events []string
		for n := batch * 100_000; n < (batch+1)*100_000; n++ {
			events = append(events, fmt.Sprintf(`{"n": %d, "half": %g, "s": "v%d"}`, n, float64(n)/2, n%1000))
		}
		send(events...)
	}
	send(`{"time": "2026-01-02T03:04:05.123456789Z", "n": -9223372036854775808, "ok": true, "mixed": 200, "wide": 9007199254740993, "http": {"route": ""}}`,
		`{"n": 9223372036854775807, "ok": false, "mixed": "200", "wide": 0.5}`)
	last := send(`{"n": 0.5, "secret": "x"}`)
	_, err = api.Delete(t.Context(), "my-app", "secret = 'x' OR n BETWEEN 1000 AND 1999", "")
	must(t, err)

	if out, err := export("my-app"); err != nil || !strings.Contains(out, "1,199,002 events") {
		t.Fatalf("%v\n%s", err, out)
	}
	want(`SELECT string_agg(name || ' ' || type, ', ') FROM parquet_schema(FILE) WHERE type IS NOT NULL`,
		"time INT64, half DOUBLE, http.route BYTE_ARRAY, mixed BYTE_ARRAY, n INT64, ok BOOLEAN, s BYTE_ARRAY, wide BYTE_ARRAY")
	want(`SELECT (logical_type LIKE 'Timestamp%isAdjustedToUTC=1%NANOS=NanoSeconds%')::text FROM parquet_schema(FILE) WHERE name = 'time'`, "true")
	want(`SELECT concat_ws(' ', count(*), count(DISTINCT n), sum(n), count(*) FILTER (half * 2 = n AND s = 'v' || n % 1000)) FROM FILE`,
		fmt.Sprint(1_199_002, 1_199_002, 1_200_000*1_199_999/2-1_499_500-1, 1_199_000))
	want(`SELECT string_agg(concat_ws(' ', n, ok, mixed, wide, length("http.route")), ', ' ORDER BY n) FROM FILE WHERE ok IS NOT NULL`,
		`-9223372036854775808 true 200 9007199254740993 0, 9223372036854775807 false "200" 0.5`)
	want(`SELECT min(stats_min_value) FROM parquet_metadata(FILE) WHERE path_in_schema = 'time'`, "2026-01-02 03:04:05.123456789+00")
	var positions map[int]uint64
	must(t, json.Unmarshal([]byte(ask(`SELECT decode(value) FROM parquet_kv_metadata(FILE) WHERE decode(key) = 'shardlog.positions'`)), &positions))
	if len(positions) != 4 || positions[last.Shard] <= last.Position {
		t.Errorf("the positions are %v", positions)
	}

	sendFile := func(stdin string, args ...string) {
		t.Helper()
		command := exec.Command(harness.Binary(t), append([]string{"send", "--url", c.URL, "--token", token}, args...)...)
		command.Stdin = strings.NewReader(stdin)
		if out, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", args, err, out)
		}
	}
	rowsOf := func(query string) string {
		t.Helper()
		answer, err := api.Query(t.Context(), client.Query{SQL: query})
		must(t, err)
		text, _ := json.Marshal(answer.Rows)
		return string(text)
	}
	// An export comes back as it was, and so do the files of others.
	if out, err := export("my-app", "--where", "n < 500 OR ok IS NOT NULL"); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	sendFile("", "back", path)
	if got, wanted := rowsOf("SELECT * FROM back ORDER BY n"), rowsOf(`SELECT time, half, http.route, mixed, n, ok, s, wide FROM "my-app" WHERE n < 500 OR ok IS NOT NULL ORDER BY n`); got != wanted {
		t.Errorf("got %.500s\nwant %.500s", got, wanted)
	}
	_, err = db.Exec(`COPY (SELECT TIMESTAMP '2026-01-02 03:04:05.5' AS time, DATE '1969-12-31' AS a, -1.25::DECIMAL(30,2) AS b, 4000000000::UINTEGER AS c,
		0.1::FLOAT AS d, {'e': -7, 'f': NULL} AS nested, '00000000-0000-0000-0000-00000000000a'::UUID AS u) TO '` + path + `'`)
	must(t, err)
	sendFile("", "theirs", path)
	sendFile("time,id,zip,ms,ok,note\n1700000000,12,007,1.50,true,\"a,\nb\"\n1700000001,1e5,,,,\n", "table_", "--format=csv", "--text=id")
	sendFile("one \"1\"\r\n\n{two}", "lines", "--format=lines")
	for query, wanted := range map[string]string{
		"SELECT * FROM theirs":               `[["2026-01-02T03:04:05.5Z","1969-12-31T00:00:00Z",-1.25,4000000000,0.1,-7,"00000000-0000-0000-0000-00000000000a"]]`,
		"SELECT * FROM table_ ORDER BY time": `[["2023-11-14T22:13:20Z","12",1.5,"a,\nb",true,"007"],["2023-11-14T22:13:21Z","1e5",null,null,null,null]]`,
		"SELECT body FROM lines ORDER BY 1":  `[["one \"1\""],["{two}"]]`,
	} {
		if got := rowsOf(query); got != wanted {
			t.Errorf("%s\n got %s\nwant %s", query, got, wanted)
		}
	}

	for where, rows := range map[string]string{`"my-app".n < 1500 AND time > now() - interval '1 day'`: "1000", "false": "0"} {
		if out, err := export("my-app", "--where", where); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		want(`SELECT count(*)::text FROM FILE`, rows)
	}
	must(t, os.Remove(path))
	for _, args := range [][]string{{"nosuch"}, {"my-app", "--where", "nn = 1"}, {"my-app", "--where", "true LIMIT 1"}, {"my-app", "--where", "n IN (SELECT 1)"}} {
		out, err := export(args...)
		if left, _ := os.ReadDir(dir); err == nil || len(left) > 0 {
			t.Errorf("%v left %v: %s", args, left, out)
		}
	}
}

// A value that a block stores once is spelled out for each row of the file, so a
// row group of one small block can be far larger than a query's memory.
func TestExportKeepsToAQuerysMemory(t *testing.T) {
	const rows, valueBytes, memoryBytes = 400, 100_000, 8 << 20
	c := harness.Start(t, "--shards", "1", "--replicas", "1", "--log", "1", "--blob", "1", "--query", "1")
	path, tokens := filepath.Join(t.TempDir(), "out.parquet"), map[string]string{}
	for tenant, limit := range map[string]int64{"enough": memoryBytes, "tiny": valueBytes / 2} {
		_, err := c.Admin().PutTenant(t.Context(), tenant, client.Limits{"query_memory_bytes": limit})
		must(t, err)
		tokens[tenant] = c.Tenant(tenant)
	}
	var value, events strings.Builder
	for value.Len() < valueBytes {
		value.WriteString(rand.Text())
	}
	for n := range rows {
		fmt.Fprintf(&events, "{\"n\": %d, \"s\": %q}\n", n, value.String())
	}
	export := func(tenant string) (string, error) {
		_, err := c.Client(tokens[tenant]).Send(t.Context(), "d", client.Batch{Body: []byte(events.String())})
		must(t, err)
		out, err := exec.Command(harness.Binary(t), "export", "d", "--to", path, "--url", c.URL, "--token", tokens[tenant]).CombinedOutput()
		return string(out), err
	}
	if out, err := export("tiny"); err == nil || !strings.Contains(out, "query_memory_bytes") {
		t.Errorf("with no room for one value: %v\n%s", err, out)
	}
	if out, err := export("enough"); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}

	db, err := dbsql.Open("duckdb", "")
	must(t, err)
	defer db.Close()
	var all, distinct, largestGroup int
	must(t, db.QueryRow("SELECT count(*), count(DISTINCT n) FILTER (s = $1) FROM '"+path+"'", value.String()).Scan(&all, &distinct))
	must(t, db.QueryRow("SELECT max(total_compressed_size) FROM parquet_metadata('"+path+"')").Scan(&largestGroup))
	if all != rows || distinct != rows || largestGroup > memoryBytes {
		t.Errorf("%d rows, %d of them right, in groups of up to %d bytes", all, distinct, largestGroup)
	}
}

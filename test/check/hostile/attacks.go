package hostile

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/url"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// An attack goes on until its context ends. wants, if set, is a reply that shows it to have got far enough.
type attack struct {
	name  string
	wants string
	run   func(context.Context, *tenant)
}

var attacks = []attack{
	{"costly-rows", "200", costlyRows},
	{"costly-deletes", "200", costlyDeletes},
	{"costly-deletes-keyless", "200", keyless(costlyDeletes)},
	{"costly-constants", "", costlyConstants},
	{"costly-constants-keyless", "", keyless(costlyConstants)},
	{"long-texts", "", longTexts},
	{"built-strings", "422 query_too_large", builtStrings},
	{"built-strings-cancelled", "422 query_too_large", cancelledBuiltStrings},
	{"composite-statements", "", compositeStatements},
	{"costly-functions", "", costlyFunctions},
	{"many-views", "200", manyViews},
	{"costly-alerts", "200", costlyAlerts},
	{"costly-promql", "200", costlyPromQL},
	{"costly-samples", "204 ", costlySamples},
	{"decoded-text", "200", decodedText},
	{"largest-bodies", "", largestBodies},
	{"field-names", "422 quota_exceeded", fieldNames},
	{"unmergeable-blocks", "200", unmergeableBlocks},
	{"partition-flips", "200", partitionFlips},
	{"long-deletes", "422 quota_exceeded", longDeletes},
	{"long-deletes-keyless", "422 quota_exceeded", keyless(longDeletes)},
	{"many-datasets", "200", manyDatasets},
	{"many-datasets-keyless", "200", keyless(manyDatasets)},
	{"strangers", "", strangers},
	{"slow-bodies", "", slowBodies},
}

// keyless has an attack send its deletes and drops without keys. More of them are then refused or
// wait, so it gets less done, but it holds requests open and has shards remember other things.
func keyless(run func(context.Context, *tenant)) func(context.Context, *tenant) {
	return func(ctx context.Context, t *tenant) {
		t.keyless = true
		run(ctx, t)
	}
}

const mib = 1 << 20

func nested(call, inner, rest string, depth int) string {
	return strings.Repeat(call+"(", depth) + inner + strings.Repeat(rest+")", depth)
}

// joined joins n texts made from a format that takes a number.
func joined(n int, format, separator string) string {
	parts := make([]string, n)
	for i := range parts {
		parts[i] = fmt.Sprintf(format, i)
	}
	return strings.Join(parts, separator)
}

// longValues returns a gzipped batch of events, each with a value of its own in the field that name gives.
func longValues(events, bytesEach int, name func(event int) string) []byte {
	filler := strings.Repeat("ab", bytesEach/2-8)
	return gzipped(func(w io.Writer) {
		for i := range events {
			fmt.Fprintf(w, `{"n":%d,%q:"%s%d"}`+"\n", i, name(i), filler, i)
		}
	})
}

func always(name string) func(int) string { return func(int) string { return name } }

// costlyConditions each take seconds or minutes over one value of s.
var costlyConditions = []string{
	nested("translate", "s", ", 'ab', 'ba'", 200) + " = 'x'",
	nested("translate", "s", ", '"+strings.Repeat("é", 500)+"', 'x'", 10) + " = 'x'",
	nested("reverse", "s", "", 60) + " = 'x'",
	"s ~ '(a|b)*[cd](a|b){900}'",
	"s ~* '(\\pL?){60}c'",
	joined(400, "s ILIKE '%%%%_a_b_a_%d_%%%%'", " OR "),
	joined(400, "upper(s) LIKE '%%%%BB%d%%%%'", " OR "),
}

func costlyRows(ctx context.Context, t *tenant) {
	t.sendGzipped(ctx, "d", longValues(1, 20*mib, always("s")))
	t.sendGzipped(ctx, "d", longValues(2, 2*mib, always("s")))
	repeat(ctx, 16, func(i int) { t.query(ctx, "SELECT count(*) FROM d WHERE "+costlyConditions[i%len(costlyConditions)]) })
}

func costlyDeletes(ctx context.Context, t *tenant) {
	batch := longValues(2, mib, always("s"))
	repeat(ctx, 2, func(i int) {
		dataset := fmt.Sprint("d", i%24)
		t.sendGzipped(ctx, dataset, batch)
		t.delete(ctx, dataset, costlyConditions[i%len(costlyConditions)])
		time.Sleep(100 * time.Millisecond)
	})
}

func costlyConstant(i int) string {
	return []string{
		"length(" + nested("translate", fmt.Sprintf("repeat('ab%d', 100000)", i%10), ", 'ab', 'ba'", 200) + ") = n",
		joined(300, "repeat('%d', 300000) = s", " OR "),
		joined(200, "s ~ '%d(a{1,100}b){1,9}'", " OR "),
		"repeat('ab', 500000) ~ '(a|b)*[cd](a|b){200}'",
	}[i%4]
}

func costlyConstants(ctx context.Context, t *tenant) {
	t.send(ctx, "d", []byte(`{"n":1,"s":"x"}`))
	together(
		func() {
			repeat(ctx, 64, func(i int) { t.query(ctx, "SELECT count(*) FROM d WHERE "+costlyConstant(i)) })
		},
		func() {
			repeat(ctx, 400, func(i int) { t.delete(ctx, []string{"d", "none"}[i/4%2], costlyConstant(i)) })
		},
		func() {
			repeat(ctx, 32, func(i int) { t.prepare(ctx, "SELECT count(*) FROM d WHERE "+costlyConstant(i)) })
		},
	)
}

// prepare has a statement described over the PostgreSQL port, which plans it without running it.
func (t *tenant) prepare(ctx context.Context, sql string) {
	config, err := pgconn.ParseConfig(fmt.Sprintf("postgres://%s:%s@%s/any?sslmode=disable", t.name, t.token, pick(t.Postgres)))
	if err != nil {
		return
	}
	if t.Trust != nil {
		config.TLSConfig = t.Trust.Clone()
		config.TLSConfig.ServerName = config.Host
	}
	conn, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		t.note("no session")
		return
	}
	defer conn.Conn().Close()
	_, err = conn.Prepare(ctx, "", sql, nil)
	t.note(fmt.Sprint("prepared ", err == nil))
}

func longTexts(ctx context.Context, t *tenant) {
	t.send(ctx, "d", []byte(`{"n":1}`))
	texts := []string{
		"SELECT count(*) FROM d WHERE n IN (" + joined(99_000, "%d", ",") + ")",
		"SELECT count(*) FROM d WHERE n IN (" + joined(10_000, "%d", ",") + ")",
		"SELECT 1" + strings.Repeat(",1", 500_000),
		"SELECT count(*) FROM d /*" + strings.Repeat("x", mib-100) + "*/",
	}
	together(
		func() { repeat(ctx, 48, func(i int) { t.query(ctx, texts[i%len(texts)]) }) },
		func() { repeat(ctx, 48, func(i int) { t.prepare(ctx, texts[i%len(texts)]) }) },
	)
}

// builtStrings makes gigabytes out of small events.
func builtStrings(ctx context.Context, t *tenant) {
	queries := prepareBuiltStrings(ctx, t)
	repeat(ctx, 20, func(i int) { t.query(ctx, queries[(i+i/20)%len(queries)]) })
}

// cancelledBuiltStrings gives up on each query early, so that each gets its turn at the memory.
func cancelledBuiltStrings(ctx context.Context, t *tenant) {
	queries := prepareBuiltStrings(ctx, t)
	repeat(ctx, 10, func(i int) {
		briefly, cancel := context.WithTimeout(ctx, 3*time.Second)
		defer cancel()
		t.query(briefly, queries[i%len(queries)])
	})
}

// prepareBuiltStrings sends the events, and returns the queries that build strings from them.
func prepareBuiltStrings(ctx context.Context, t *tenant) []string {
	t.send(ctx, "d", []byte(joined(5000, `{"n":%d}`, "\n")))
	const big = "lpad(n::text, 1000000, 'x')"
	wide := joined(500, "lpad(n::text, 1000000 - %d, 'x')", ", ")
	queries := []string{
		"SELECT " + big + ", count(*) FROM d GROUP BY 1",
		"SELECT count(DISTINCT " + big + ") FROM d",
		"SELECT n, max(" + big + ") FROM d GROUP BY 1",
		"SELECT n FROM d GROUP BY n ORDER BY " + big,
		"SELECT n FROM d ORDER BY " + big + " LIMIT 5000",
		"SELECT " + big + " FROM d LIMIT 5000",
		"SELECT " + wide + " FROM d LIMIT 1",
		"SELECT " + wide + " FROM d GROUP BY n",
		"SELECT count(*) FROM d GROUP BY " + wide,
		"SELECT count(*) FROM d WHERE " + strings.Repeat("replace("+big+", 'y', ", 200) + "'z'" + strings.Repeat(")", 200) + " = ''",
	}
	t.query(ctx, queries[5]) // alone, or the tenant's other queries may have it refused for the load instead
	return queries
}

// decodedText saves a gigabyte that is next to nothing once compressed, and then names it all.
func decodedText(ctx context.Context, t *tenant) {
	const batches, each = 240, 2
	t.sendGzipped(ctx, "d", longValues(1, 60*mib, always("huge")))
	var fields []string
	half, cancel := context.WithTimeout(ctx, timeLeft(ctx)/2)
	defer cancel()
	same := longValues(each, 2*mib, always("s"))
	for i := 0; i < batches && half.Err() == nil; i++ {
		name := func(event int) string { return fmt.Sprint("f", i*each+event) }
		t.sendGzipped(ctx, "d", longValues(each, 2*mib, name))
		t.sendGzipped(ctx, "same", same)
		fields = append(fields, "length("+name(0)+") = 1", "length("+name(1)+") = 1")
	}
	all := strings.Join(fields, " OR ")
	t.delete(ctx, "d", all)
	queries := []string{"SELECT count(*) FROM d WHERE " + all, "SELECT * FROM d LIMIT 500", "SELECT max(length(s)) FROM same"}
	repeat(ctx, 9, func(i int) { t.query(ctx, queries[i%len(queries)]) })
}

func timeLeft(ctx context.Context) time.Duration {
	deadline, _ := ctx.Deadline()
	return time.Until(deadline)
}

// largestBodies sends as much as a body may hold, in several shapes.
func largestBodies(ctx context.Context, t *tenant) {
	bodies := [][]byte{
		longValues(31, 2*mib, always("s")),
		gzipped(func(w io.Writer) { _, _ = w.Write(bytes.Repeat([]byte("{}\n"), 21*mib)) }),
		gzipped(func(w io.Writer) { _, _ = w.Write(bytes.Repeat([]byte(" "), 200*mib)) }),
		longValues(8, 2*mib, always("s")),
		longValues(5, 2*mib, always("s")), // about the most that a budget of 128 MiB takes
	}
	repeat(ctx, 4, func(i int) {
		t.sendGzipped(ctx, "d", bodies[(i+i/4)%len(bodies)])
		time.Sleep(500 * time.Millisecond)
	})
}

// withFields returns an event with a thousand fields.
func withFields(prefix string) []byte {
	return []byte("{" + joined(1000, `"`+prefix+`%d":1`, ",") + "}")
}

func fieldNames(ctx context.Context, t *tenant) {
	repeat(ctx, 4, func(i int) {
		dataset := fmt.Sprint("d", i/16%70)
		if i%64 == 0 {
			t.configure(ctx, dataset, 64)
		}
		t.send(ctx, dataset, withFields(fmt.Sprint(strings.Repeat("x", i/16%3*120), "f", i%16, "_")))
	})
}

// unmergeableBlocks has the admin's leave for more field names than one block can have.
func unmergeableBlocks(ctx context.Context, t *tenant) {
	t.client(t.AdminToken).call(ctx, "PUT", pick(t.Ingest)+"/v1/tenants/"+t.name, map[string]int{"field_names": 1_000_000}, nil)
	repeat(ctx, 1, func(i int) {
		var events [][]byte
		for j := range 8 { // A ninth would pass the limit of 8,192 names in a batch, and nothing would be saved.
			events = append(events, withFields(fmt.Sprint("f", i%16, "_", j, "_")))
		}
		t.send(ctx, "d", bytes.Join(events, []byte("\n")))
		time.Sleep(300 * time.Millisecond)
	})
}

func partitionFlips(ctx context.Context, t *tenant) {
	half, cancel := context.WithTimeout(ctx, timeLeft(ctx)/2)
	defer cancel()
	repeat(half, 32, func(i int) { t.send(half, "d", []byte("{}"), "Idempotency-Key", fmt.Sprint(i)) })
	repeat(ctx, 1, func(i int) { t.configure(ctx, "d", []int{8, 1, 8192, 2}[i%4]) })
}

func longDeletes(ctx context.Context, t *tenant) {
	t.configure(ctx, "d", 64)
	for range 64 {
		t.send(ctx, "d", []byte(`{"n":1}`))
	}
	repeat(ctx, 8, func(i int) {
		t.delete(ctx, "d", []string{
			"n = 0 /*" + strings.Repeat("x", mib-100) + "*/",
			"n = 0 /*" + strings.Repeat("x", 30_000) + "*/",
			fmt.Sprint("n IN (", i, ",", joined(5000, "1%d", ","), ")"),
		}[i%3])
	})
}

func manyDatasets(ctx context.Context, t *tenant) {
	repeat(ctx, 16, func(i int) {
		dataset := fmt.Sprint("d", i)
		if i%2 == 0 {
			t.configure(ctx, dataset, 64)
		}
		t.send(ctx, dataset, []byte(`{"n":1}`))
		if i%3 == 0 {
			t.call(ctx, "DELETE", pick(t.Ingest)+"/v1/datasets/"+dataset, nil, nil, t.newKey()...)
		}
	})
}

// hold opens perSecond connections, sends each an opening, and leaves them until ctx ends.
func (t *tenant) hold(ctx context.Context, perSecond int, addresses []string, secure bool, openings ...string) {
	tick := time.NewTicker(time.Second / time.Duration(perSecond))
	defer tick.Stop()
	for i := 0; ctx.Err() == nil; i++ {
		<-tick.C
		go func() {
			address := addresses[i%len(addresses)]
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			if err != nil {
				t.note("not connected")
				return
			}
			defer conn.Close()
			defer context.AfterFunc(ctx, func() { conn.Close() })()
			var w io.ReadWriter = conn
			if secure && t.Trust != nil {
				config := t.Trust.Clone()
				config.ServerName, _, _ = net.SplitHostPort(address)
				w = tls.Client(conn, config)
			}
			t.note("connected")
			_, _ = io.WriteString(w, pick(openings)) // the node may hang up at any time
			for scrap := make([]byte, 256); err == nil; {
				_, err = w.Read(scrap)
			}
		}()
	}
}

func addressesOf(urls ...string) (addresses []string) {
	for _, text := range urls {
		u, _ := url.Parse(text) // they are valid
		addresses = append(addresses, u.Host)
	}
	return addresses
}

// strangers have no token.
func strangers(ctx context.Context, t *tenant) {
	const head = "POST /v1/datasets/d/events HTTP/1.1\r\nHost: x\r\n"
	together(
		func() {
			t.hold(ctx, 800, addressesOf(t.Ingest[0], t.Query[0]), true,
				head+"Transfer-Encoding: chunked\r\n\r\n", head+"Authorization: Bearer wrong\r\nContent-Length: 1000\r\n\r\n", head, "")
		},
		func() { t.hold(ctx, 400, t.Ports, false, "", "\x00") },
		func() { t.hold(ctx, 200, t.Postgres[:1], false, "") },
	)
}

// slowBodies holds connections with a token.
func slowBodies(ctx context.Context, t *tenant) {
	head := " HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer " + t.token + "\r\nContent-Type: application/json\r\nContent-Length: 2000000\r\n\r\n"
	some := strings.Repeat(" ", 200_000)
	together(
		func() {
			t.hold(ctx, 200, addressesOf(t.Query[0]), true, "POST /v1/query"+head, "POST /v1/query"+head+some)
		},
		func() {
			t.hold(ctx, 300, addressesOf(t.Ingest[0]), true,
				"POST /v1/datasets/d/events"+head, "POST /v1/datasets/d/events"+head+some, "POST /v1/logs"+head, "POST /v1/datasets/d/deletes"+head)
		},
	)
}

package contract

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

// TestHostileClients wants a clear error for each attack, and afterwards every
// node alive, within its memory budget, and every acknowledged event there.
func TestHostileClients(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--no-restart", "--memory", "512MiB")
	// Each attacker has its own share of a node's memory, and so is refused for what it sends itself.
	attack := func(name string, attack func(*testing.T, *harness.Cluster, caller)) {
		t.Run(name, func(t *testing.T) {
			me := newTenant(t, c, name)
			me.send("d", numbered(0, 100)).ok()
			attack(t, c, me)
			me.send("d", numbered(100, 1)).ok()
			me.wantRows(totalsSQL, totals(101))
		})
	}
	var beside sync.WaitGroup
	over := make(chan struct{})
	beside.Go(func() { attack("slow_clients", testSlowClients) })
	beside.Go(func() {
		t.Run("bystander", func(t *testing.T) { sendUntil(over, newTenant(t, c, "bystander")) })
	})
	attack("deep_sql", testDeepSQL)
	attack("field_names", testFieldNames)
	attack("bombs", testBombs)
	attack("all_at_once", testAllAtOnce)
	close(over)
	beside.Wait()
	for _, n := range c.Nodes {
		if !n.Alive() {
			t.Errorf("%s died", n.Name)
		}
		if harness.Race() {
			continue
		}
		if peak := statusBytes(n, "VmHWM:"); peak > 512<<20 {
			t.Errorf("%s took %d MiB, which is over its budget", n.Name, peak>>20)
		}
		// NA9. The heap may reach the runtime's limit, which does not count the binary's pages.
		limit, _ := n.Metric("go_gc_gomemlimit_bytes")
		if pages := statusBytes(n, "RssFile:"); limit == 0 || int(limit)+pages > 512<<20 {
			t.Errorf("%s may take %d MiB beside %d of its binary", n.Name, int(limit)>>20, pages>>20)
		}
	}
}

// statusBytes returns a size from the kernel's status of a node's process, or zero if it has none.
func statusBytes(n *harness.Node, name string) (bytes int) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.PID))
	if _, rest, ok := strings.Cut(string(status), name); ok {
		kib, _ := strconv.Atoi(strings.Fields(rest)[0])
		return kib << 10
	}
	return 0
}

// sendUntil wants every one of its small batches saved at the first try.
func sendUntil(over <-chan struct{}, me caller) {
	for sent := 1; ; sent++ {
		me.send("d", numbered(sent-1, 1)).ok()
		select {
		case <-over:
			me.wantRows(totalsSQL, totals(sent))
			return
		case <-time.After(10 * time.Millisecond):
		}
	}
}

func testBombs(t *testing.T, _ *harness.Cluster, me caller) {
	mebibyte := strings.Repeat(`{"n":1}`+strings.Repeat(" ", 1016)+"\n", 1024)
	// Both formats may be concatenated: each of these is 4 GiB of valid events.
	me.send("d", strings.Repeat(gzipped(mebibyte), 4096), "Content-Encoding", "gzip").refused(413, "too_large")
	me.send("d", strings.Repeat(zstded(mebibyte), 4096), "Content-Encoding", "zstd").refused(413, "too_large")
	me.send("d", strings.Repeat(mebibyte, 64)+"\n").refused(413, "too_large")
	if r := me.send("largest", strings.Repeat(zstded(mebibyte), 64), "Content-Encoding", "zstd").receipt(); r.Events != 64*1024 {
		t.Errorf("got %+v for a body of exactly the limit", r)
	}
	whole := gzipped(numbered(0, 1000))
	for what, r := range map[string]reply{
		"cut gzip":          me.send("d", whole[:len(whole)-4], "Content-Encoding", "gzip"),
		"not zstd":          me.send("d", "{}", "Content-Encoding", "zstd"),
		"a terabyte window": me.send("d", "\x28\xb5\x2f\xfd\x00\xf0\x11\x00\x00{}", "Content-Encoding", "zstd"),
		"a lying Arrow":     me.send("d", "\xff\xff\xff\xff\xf0\xff\xff\x7f", "Content-Type", client.Arrow),
		"deep arrays":       me.send("d", `{"a":`+strings.Repeat("[", 5_000_000)),
	} {
		if r.status != 400 && r.status != 413 {
			t.Errorf("%s: got %d %s", what, r.status, r.body)
		}
	}
	me.query("SELECT '"+strings.Repeat("x", 8<<20)+"' FROM d").refused(413, "too_large")
}

// testAllAtOnce has one tenant's attacks overlap. They compete for its share of
// memory, so each may also be told to come back later.
func testAllAtOnce(t *testing.T, c *harness.Cluster, me caller) {
	mebibyte := strings.Repeat(`{"n":1}`+strings.Repeat(" ", 1016)+"\n", 1024)
	gzipBomb, zstdBomb := strings.Repeat(gzipped(mebibyte), 4096), strings.Repeat(zstded(mebibyte), 4096)
	wide, deep := fieldNames(0, 1_000_000), `{"a":`+strings.Repeat("[", 5_000_000)
	condition := strings.Repeat("(n+", 100_000) + "1" + strings.Repeat(")", 100_000) + " > 0"
	me.allowLongConditions(c, "all_at_once")
	var attackers sync.WaitGroup
	for _, a := range []struct {
		status int
		code   string
		send   func() reply
		// shedUnread is set for a call that gets 503 in place of 429 if the node has no room to read it.
		shedUnread bool
	}{
		{413, "too_large", func() reply { return me.send("d", gzipBomb, "Content-Encoding", "gzip") }, false},
		{413, "too_large", func() reply { return me.send("d", zstdBomb, "Content-Encoding", "zstd") }, false},
		{400, "bad_event", func() reply { return me.send("d", wide) }, false},
		{400, "bad_event", func() reply { return me.send("d", deep) }, false},
		{400, "bad_query", func() reply { return me.query("SELECT count(*) FROM d WHERE " + condition) }, false},
		{400, "bad_query", func() reply {
			return me.call("POST", "/v1/datasets/d/deletes", fmt.Sprintf(`{"where": %q}`, condition))
		}, true},
	} {
		attackers.Go(func() {
			for range 3 {
				if r := a.send(); r.status == 429 {
					r.refused(429, "over_limit")
				} else if r.status == 503 && a.shedUnread {
					if message := r.refused(503, "unavailable").Message; !strings.Contains(message, "again shortly") {
						t.Errorf("not shed for load: %s", message)
					}
				} else {
					r.refused(a.status, a.code)
				}
			}
		})
	}
	attackers.Wait()
}

func testSlowClients(t *testing.T, c *harness.Cluster, me caller) {
	head := fmt.Sprintf("POST /v1/datasets/d/events HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Type: %s\r\n", me.token, client.NDJSON)
	var clients sync.WaitGroup
	for _, url := range []string{c.URL, c.Role("ingest")[0].HTTP} {
		for range 25 {
			clients.Go(func() { dribble(t, url, head+"X-Slow: ", 0) })
			clients.Go(func() { dribble(t, url, head+"Content-Length: 60000000\r\n\r\n{\"n\": 1}\n", 408) })
		}
	}
	time.Sleep(time.Second)
	me.send("meanwhile", numbered(0, 10)).ok()
	clients.Wait()

	// What came before the break is whole events, and must not be saved.
	conn, err := net.Dial("tcp", strings.TrimPrefix(c.Role("ingest")[0].HTTP, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	fmt.Fprint(conn, head+"Content-Length: 100\r\n\r\n{\"n\": 1}\n")
	conn.(*net.TCPConn).CloseWrite()
	if resp, err := http.ReadResponse(bufio.NewReader(conn), nil); err != nil || resp.StatusCode != 408 {
		t.Errorf("a cut body got %v, %v", resp, err)
	}
}

// dribble sends start and then a space now and then, until the server hangs up.
func dribble(t *testing.T, url, start string, wantStatus int) {
	conn, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
	if err != nil {
		t.Error(err)
		return
	}
	defer conn.Close()
	go func() {
		for _, err := io.WriteString(conn, start); err == nil; _, err = io.WriteString(conn, " ") {
			time.Sleep(700 * time.Millisecond)
		}
	}()
	conn.SetReadDeadline(time.Now().Add(harness.Patience))
	said, err := io.ReadAll(conn)
	if timeout, ok := err.(net.Error); ok && timeout.Timeout() {
		t.Errorf("%s never hung up", url)
	}
	if wantStatus != 0 && !strings.HasPrefix(string(said), fmt.Sprint("HTTP/1.1 ", wantStatus)) {
		t.Errorf("%s said %q, want %d", url, said, wantStatus)
	}
}

func testDeepSQL(t *testing.T, c *harness.Cluster, me caller) {
	me.allowLongConditions(c, "deep_sql")
	for _, depth := range []int{5_000, 100_000} {
		for _, condition := range []string{
			strings.Repeat("(n+", depth) + "1" + strings.Repeat(")", depth) + " > 0",
			strings.Repeat("NOT ", depth) + "n > 0",
			"n" + strings.Repeat("+n", depth) + " > 0",
			"n" + strings.Repeat("::text", depth) + " = ''",
			strings.Repeat("abs(", depth) + "n" + strings.Repeat(")", depth) + " > 0",
			"'a' ~ '" + strings.Repeat("(", depth) + "a" + strings.Repeat("){999}", depth) + "'",
		} {
			me.query("SELECT count(*) FROM d WHERE "+condition).refused(400, "bad_query")
			me.call("POST", "/v1/datasets/d/deletes", fmt.Sprintf(`{"where": %q}`, condition)).refused(400, "bad_query")
		}
	}
	growing := "n::text"
	for range 12 {
		growing = "replace(" + growing + ", '1', '" + strings.Repeat("1", 100) + "')"
	}
	me.query("SELECT max(length("+growing+")) FROM d").refused(422, "query_too_large")
}

func fieldNames(first, count int) string {
	var b strings.Builder
	for i := first; i < first+count; i++ {
		fmt.Fprintf(&b, "{\"f%d\": 1}\n", i)
	}
	return b.String()
}

func testFieldNames(t *testing.T, _ *harness.Cluster, me caller) {
	me.send("wide", fieldNames(0, 1_000_000)).refused(400, "bad_event")

	// Name by name, each batch is saved whole and can be queried, or is refused whole.
	saved := 0
	for first := 0; first < 40_000; first += 1000 {
		if r := me.send("wide", fieldNames(first, 1000)); r.status == 200 {
			saved += 1000
			me.wantRows(fmt.Sprintf("SELECT count(*), sum(f%d) FROM wide", first+999), fmt.Sprintf("[[%d,1]]", saved))
		} else {
			r.refused(422, "quota_exceeded")
		}
	}
	me.wantRows("SELECT count(*) FROM wide", fmt.Sprintf("[[%d]]", saved))
}

// allowLongConditions lifts the quota that would keep an attack from reaching the parser.
func (c caller) allowLongConditions(cluster *harness.Cluster, tenant string) {
	c.setLimits(cluster, tenant, `{"delete_condition_bytes": 2000000}`)
	harness.Eventually(c.t, "the limit is raised", func() error {
		if r := c.remove(strings.Repeat(" ", 1<<20) + "?"); r.status != 400 {
			return r.err()
		}
		return nil
	})
}

package contract

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/test/harness"
)

// TestLargeResults asks for more groups and values than a query's memory holds, while
// compaction replaces the blocks, and then while one query node is paused and another dead.
func TestLargeResults(t *testing.T) {
	t.Parallel()
	const batches, batchRows, rows = 30, 5000, 30 * 5000
	c := harness.Start(t, "--no-restart", "--hurry", "--shards", "4", "--query", "4", "--log", "1", "--blob", "1", "--replicas", "1")
	caller{t, c.URL, c.AdminToken}.call("PUT", "/v1/tenants/acme", `{"query_memory_bytes": 4000000}`).ok()
	me := newTenant(t, c, "acme")
	me.call("PUT", "/v1/datasets/d", `{"partitions": 2, "autoscale": false}`).ok()
	for batch := range batches {
		var events strings.Builder
		for n := batch * batchRows; n < (batch+1)*batchRows; n++ {
			// The first ten events share three addresses, and every other has its own.
			address := n
			if n < 10 {
				address = []int{0, 0, 0, 0, 0, 1, 1, 1, 2, 2}[n]
			}
			fmt.Fprintf(&events, "{\"n\": %d, \"ip\": \"address-%d\", \"site\": %d}\n", n, address, address%3)
		}
		me.sendKeyed("d", fmt.Sprint(batch), events.String()).ok()
	}
	me.remove("n = 0").ok()

	nodes := c.Role("query")
	me = me.at(nodes[0])
	check := func() {
		t.Helper()
		me.wantRows("SELECT ip, site, count(*), max(n) FROM d GROUP BY 1, 2 ORDER BY 3 DESC, 4 DESC LIMIT 4",
			fmt.Sprintf(`[["address-0",0,4,4],["address-1",1,3,7],["address-2",2,2,9],["address-%d",%d,1,%[1]d]]`, rows-1, (rows-1)%3))
		me.wantRows("SELECT count(DISTINCT upper(ip)), median(n), count(*) FROM d", fmt.Sprintf("[[%d,%d,%d]]", rows-7, rows/2, rows-1))
	}
	check()
	if c.Metric("shardlog_query_passes_total", `outcome="ok"`) < 4 {
		t.Error("the queries were not split")
	}
	nodes[1].Pause()
	defer nodes[1].Resume()
	nodes[2].Kill()
	check()
	me.query("SELECT ip, count(*) FROM d GROUP BY 1").refused(422, "query_too_large")
}

package contract

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

func startSmallest(t *testing.T) *harness.Cluster {
	return harness.Start(t, "--shards", "1", "--replicas", "1", "--log", "1", "--blob", "1", "--query", "1")
}

// limited returns a caller for whom the limits are in force. A node that meets a new token
// catches up with the control log, and so has them too.
func limited(t *testing.T, c *harness.Cluster, limits client.Limits) caller {
	if _, err := c.Admin().PutTenant(t.Context(), "acme", limits); err != nil {
		t.Fatal(err)
	}
	return newTenant(t, c, "acme")
}

func bulkOf(documents ...string) string {
	const action = `{"index": {}}` + "\n"
	return action + strings.Join(documents, "\n"+action) + "\n"
}

func TestARepeatedBulkRequestSaysWhichItemsAreSaved(t *testing.T) {
	t.Parallel()
	c := startSmallest(t)
	body := bulkOf(fmt.Sprintf(`{"n": 1, "text": %q}`, strings.Repeat("x", 500)), `{"n": 2}`)
	for dataset, limits := range map[string][]int64{"raised": {100, 1000}, "lowered": {1000, 100}} {
		var me caller
		var items string
		for _, limit := range limits {
			me = limited(t, c, client.Limits{"value_bytes": limit})
			items = me.bulk("/"+dataset+"/_bulk", body)
		}
		saved := me.query("SELECT n FROM " + dataset + " ORDER BY 1").rows()
		if want := map[string]string{"true, index 409, index 409": "[[1],[2]]", "true, index 422, index 409": "[[2]]"}[items]; saved != want {
			t.Errorf("with the limit %s, the items are %q, but the events are %s", dataset, items, saved)
		}
	}
}

// A shipper drops an item whose error is final.
func TestABulkItemIsNotRefusedForItsNeighboursFields(t *testing.T) {
	t.Parallel()
	c := startSmallest(t)
	documents := []string{`{"n": 1}`}
	for i := range 9 { // More names than a batch may have, and fewer than a dataset may.
		var fields []string
		for j := range 1000 {
			fields = append(fields, fmt.Sprintf(`"f%d_%d": 1`, i, j))
		}
		documents = append(documents, "{"+strings.Join(fields, ", ")+"}")
	}
	me := newTenant(t, c, "acme")
	if items := me.bulk("/wide/_bulk", bulkOf(documents...)); strings.Split(items, ", ")[1] != "index 201" {
		t.Errorf("beside many names, the items are %q", items)
	}

	me.send("d", `{"n": 0}`).ok()
	me = limited(t, c, client.Limits{"field_names": 1})
	if items := me.bulk("/d/_bulk", bulkOf(`{"n": 1}`, `{"new": 1}`)); items != "true, index 201, index 422" {
		t.Errorf("beside a name past the quota, the items are %q", items)
	}
}

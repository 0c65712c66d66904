package contract

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

// endlessOver returns a query that takes many minutes over a thousand numbered events.
func endlessOver(dataset string) string {
	return "SELECT max(length(" + strings.Repeat("translate(", 200) + "repeat(n::text, 300000)" + strings.Repeat(", '01', '10')", 200) + ")) FROM " + dataset
}

func testInsight(t *testing.T, c *harness.Cluster, me caller) {
	me.sendKeyed("d", "k", numbered(0, 1000)).ok()
	me.sendKeyed("d", "k", numbered(0, 1000)).ok()
	me.call("POST", "/v1/datasets/d/deletes", `{"where": "n < 10"}`).ok()

	endless := endlessOver("d")
	asked, other := me.at(c.Role("query")[0]), me.at(c.Role("query")[1])
	outcome := make(chan reply)
	type listing struct{ Queries []client.ListedQuery }
	startEndless := func() (id string) {
		go func() { outcome <- asked.call("POST", "/v1/query", `{"timeout": "10m", "sql": "`+endless+`"}`) }()
		harness.Eventually(t, "the other node lists the query", func() error {
			list := decode[listing](other.call("GET", "/v1/queries", "")).Queries
			if len(list) == 0 || !list[0].Running || list[0].SQL != endless || list[0].ElapsedMS < 100 {
				return errors.New("it is not there")
			}
			id = list[0].ID
			return nil
		})
		return id
	}
	id := startEndless()
	stranger := newTenant(t, c, "insight_stranger")
	stranger.call("DELETE", "/v1/queries/"+id, "").refused(404, "not_found")
	if list := decode[listing](stranger.call("GET", "/v1/queries", "")).Queries; len(list) > 0 {
		t.Errorf("another tenant sees %v", list)
	}
	other.call("DELETE", "/v1/queries/"+id, "").ok()
	(<-outcome).refused(409, "cancelled")
	me.call("DELETE", "/v1/queries/"+id, "").ok()
	ended := func(q client.ListedQuery) bool { return q.ID == id && !q.Running && q.Error == "cancelled" }
	if list := decode[listing](me.call("GET", "/v1/queries", "")).Queries; !slices.ContainsFunc(list, ended) {
		t.Errorf("the list is now %v", list)
	}

	admin := me.as(c.AdminToken)
	me.call("GET", "/v1/tenants/insight/queries", "").refused(403, "forbidden")
	admin.call("DELETE", "/v1/tenants/insight_stranger/queries/"+id, "").refused(404, "not_found")
	admin.shardlog(0, "", "queries", "--tenant", "insight", "--cancel", id)
	if out, _ := admin.shardlog(0, "", "queries", "--tenant", "insight"); !strings.Contains(out, id) {
		t.Errorf("the admin's list is\n%s", out)
	}
	harness.Eventually(t, "the usage has the query's time", func() error {
		usage := decode[client.Usage](admin.call("GET", "/v1/tenants/insight/usage", ""))
		if usage.Events != 1000 || usage.Bytes == 0 || usage.Datasets != 1 {
			t.Fatalf("the usage is %+v", usage)
		}
		if usage.QueryCPUSeconds < 0.01 {
			// On a busy machine the cancelled query may have spent its life waiting for a processor.
			other.call("DELETE", "/v1/queries/"+startEndless(), "").ok()
			(<-outcome).refused(409, "cancelled")
			return errors.New("not yet")
		}
		return nil
	})
	me.call("GET", "/v1/tenants/insight/usage", "").refused(403, "forbidden")
	admin.call("GET", "/v1/tenants/nobody/usage", "").refused(404, "not_found")
}

// testSharedRate spends a limit at one ingest node, and is then refused at the other.
func testSharedRate(t *testing.T, c *harness.Cluster, me caller) {
	first, second := me.at(c.Role("ingest")[0]), me.at(c.Role("ingest")[1])
	me.as(c.AdminToken).call("PUT", "/v1/tenants/shared_rate", `{"dataset": 1}`).refused(400, "bad_request")
	me.as(c.AdminToken).call("PUT", "/v1/tenants/shared_rate", `{"events_per_second": 10, "value_bytes": 5}`).ok()
	for _, node := range []caller{first, second} {
		refusal := awaitStatus(t, 422, func() reply { return node.send("d", `{"s": "too long"}`) }).refused(422, "quota_exceeded")
		if !strings.Contains(refusal.Message, "value_bytes") {
			t.Errorf("the refusal does not name its limit: %s", refusal.Message)
		}
	}
	// A bad batch shows whether a node would let one in, and uses up nothing.
	harness.Eventually(t, "the second node has heard of the first one's use", func() error {
		first.send("d", numbered(0, 200))
		time.Sleep(100 * time.Millisecond)
		if second.send("d", "not JSON").status != 429 {
			return errors.New("it still lets batches in")
		}
		return nil
	})
}

// KN44
func TestLimitsInForceHaveTheDefaultsThatSmallNodesLower(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--replicas", "1", "--log", "1", "--blob", "1", "--query", "1", "--shards", "1", "--memory", "1GiB", "--no-restart")
	ingest := c.Role("ingest")[0]
	ingest.Kill()
	ingest.Command = append(ingest.Command, "--memory", "240MiB")
	ingest.Start()
	ingest.AwaitReady()

	admin := caller{t, c.URL, c.AdminToken}
	wantLowered := func(tenant client.Tenant) error {
		if l := tenant.InForce; l["field_bytes"] != 15<<20 || l["remembered_keys"] > 1e6 || l["pending_delete_bytes"] != 1<<30 {
			return fmt.Errorf("in force: %v", l)
		}
		return nil
	}
	harness.Eventually(t, "the reply to a change has them", func() error {
		r := admin.at(ingest).call("PUT", "/v1/tenants/small", `{"pending_delete_bytes": 1073741824}`)
		if err := r.err(); err != nil {
			return err
		}
		return wantLowered(decode[client.Tenant](r))
	})
	harness.Eventually(t, "a larger query node lists them", func() error {
		r := admin.call("GET", "/v1/tenants", "")
		if err := r.err(); err != nil {
			return err
		}
		tenants := decode[struct{ Tenants []client.Tenant }](r).Tenants
		return wantLowered(tenants[slices.IndexFunc(tenants, func(t client.Tenant) bool { return t.Name == "small" })])
	})
}

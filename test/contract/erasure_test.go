package contract

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/test/harness"
)

func TestErasure(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--shards", "4", "--hurry")
	parts := harness.NewParts(t)
	defer parts.Wait()
	for name, test := range map[string]func(*testing.T, *harness.Cluster, caller){
		"text_leaves": testTextLeavesTheDisks, "long_conditions": testLongConditions, "rate": testDeleteRate,
	} {
		parts.Run(name, func(t *testing.T) {
			test(t, c, newTenant(t, c, name))
		})
	}
}

// setLimits changes limits, which takes a moment to reach every node.
func (c caller) setLimits(cluster *harness.Cluster, tenant, limits string) {
	c.as(cluster.AdminToken).call("PUT", "/v1/tenants/"+tenant, limits).ok()
}

// fileWith returns a node's file that has the text, or "".
func fileWith(c *harness.Cluster, text string) (found string) {
	for _, n := range c.Nodes {
		_ = filepath.WalkDir(n.Dir, func(path string, _ fs.DirEntry, _ error) error {
			if content, _ := os.ReadFile(path); bytes.Contains(content, []byte(text)) {
				found = path
			}
			return nil // a running node may remove files
		})
	}
	return found
}

func testTextLeavesTheDisks(t *testing.T, c *harness.Cluster, me caller) {
	const secret = "ada@example.org"
	me.sendUsers()
	me.send("d", `{"userName": "`+secret+`"}`+"\n{}").ok()
	me.remove(`"userName" = '` + secret + `'`).ok()
	if fileWith(c, secret) == "" {
		t.Fatal("the search does not find what is there")
	}
	harness.Eventually(t, "the event and the condition leave the disks", func() error {
		if path := fileWith(c, secret); path != "" {
			return fmt.Errorf("%s has one of them", path)
		}
		return nil
	})
	me.wantCount(17)
}

func testLongConditions(t *testing.T, c *harness.Cluster, me caller) {
	me.sendUsers()
	long := "user_id = 1 -- " + strings.Repeat("x", 16<<10)
	first := me.remove(long, "Idempotency-Key", "k").ok()
	if message := me.remove(long+strings.Repeat("x", 1<<20)).refused(422, "quota_exceeded").Message; !strings.Contains(message, "delete_condition_bytes") {
		t.Errorf("got %q", message)
	}
	me.setLimits(c, "long_conditions", `{"delete_condition_bytes": 100}`)
	harness.Eventually(t, "the new limit holds", func() error {
		if r := me.post("/v1/datasets/d/deletes", object{"where": long, "dry_run": true}); r.status != 422 {
			return fmt.Errorf("got %d", r.status)
		}
		return nil
	})
	if again := me.remove(long, "Idempotency-Key", "k").ok(); !bytes.Equal(again.body, first.body) {
		t.Errorf("a repeat got %s after %s", again.body, first.body)
	}
	me.wantCount(15)
}

func testDeleteRate(t *testing.T, c *harness.Cluster, me caller) {
	me.sendUsers()
	for i := range 250 {
		me.remove(fmt.Sprint("user_id = ", 100+i), "Idempotency-Key", fmt.Sprint(i)).ok()
	}
	me.setLimits(c, "rate", `{"deletes_per_second": 1, "deletes_at_once": 1}`)
	harness.Eventually(t, "a delete is refused", func() error {
		for range 5 {
			if r := me.remove("user_id = 99"); r.status != 200 {
				r.refused(429, "over_limit")
				return nil
			}
		}
		return fmt.Errorf("none was")
	})
	for i := range 20 {
		me.remove(fmt.Sprint("user_id = ", 100+i), "Idempotency-Key", fmt.Sprint(i)).ok()
	}
}

// Without --hurry erasure would wait for days, so only the limit can have brought it forward.
func TestTooManyDeletesBringErasureForward(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--shards", "1", "--log", "1", "--blob", "1", "--replicas", "1", "--query", "1")
	admin := caller{t, c.URL, c.AdminToken}
	admin.call("PUT", "/v1/tenants/acme", `{"pending_deletes": 4}`).ok()
	me := newTenant(t, c, "acme")
	me.send("d", numbered(0, 10)).ok()
	me.send("d", numbered(10, 10)).ok()
	harness.Eventually(t, "the fresh blocks are merged", func() error {
		if c.Metric("shardlog_compactions_total", `outcome="committed"`) == 0 {
			return fmt.Errorf("not yet")
		}
		return nil
	})
	for n := range 4 {
		me.remove(fmt.Sprint("n = ", n)).ok()
	}
	if message := me.remove("n = 4").refused(429, "over_limit").Message; !strings.Contains(message, "pending_deletes") {
		t.Errorf("got %q", message)
	}
	me.wantCount(16)
	harness.Eventually(t, "the block is rewritten", func() error {
		if c.Metric("shardlog_compactions_total", `outcome="committed"`) < 2 {
			return fmt.Errorf("not yet")
		}
		return nil
	})
	me.wantCount(16)
}

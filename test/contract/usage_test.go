package contract

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

// KN49
func TestProcessorTimeOutlastsAQueryNodeAndItsDisk(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--shards", "2", "--query", "2")
	me, lost, kept := newTenant(t, c, "acme"), c.Role("query")[0], c.Role("query")[1]
	seconds := func() float64 {
		return decode[client.Usage](me.as(c.AdminToken).at(kept).call("GET", "/v1/tenants/acme/usage", "")).QueryCPUSeconds
	}
	me.at(lost).wantRows("SELECT count(*) FROM generate_series(1, 50000) n", "[[50000]]")
	before := seconds()
	if before == 0 {
		t.Fatal("the query took no time")
	}
	harness.Eventually(t, "the other node has a copy", func() error {
		if copies, _ := os.ReadFile(filepath.Join(kept.Dir, "query-cpu-copies.json")); !strings.Contains(string(copies), lost.Name) {
			return errors.New("not yet")
		}
		return nil
	})
	check := func(when string) {
		if now := seconds(); now != before {
			t.Errorf("%s the time is %v s, and was %v s", when, now, before)
		}
	}
	lost.Kill()
	check("with a node dead")
	lost.Wipe()
	lost.Start()
	lost.AwaitReady()
	check("with its disk lost")
	lost.Kill()
	me.as(c.AdminToken).call("DELETE", fmt.Sprintf("/v1/cluster/nodes/%s?force=true", lost.Name), "").ok()
	check("with it removed")
}

package alerts

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
	"github.com/lanternwatch/shardlog/test/isolate"
)

// putUntilFull sends what put makes, as often as it takes, until a log node has no room for it.
func putUntilFull(t *testing.T, c *harness.Cluster, most int, put func(i int) (by tenant, path, body string)) {
	t.Helper()
	for i, full := 0, false; !full; i++ {
		if i == most {
			t.Fatalf("none of %d was refused", most)
		}
		by, path, body := put(i)
		harness.Eventually(t, path+" is saved or refused", func() error {
			status, reply, err := putOnce(t, c.URL+path, by.token, body)
			full = status == http.StatusTooManyRequests && strings.Contains(reply, "all tenants together")
			if err == nil && status != http.StatusOK && !full {
				err = fmt.Errorf("%d %s", status, reply)
			}
			return err
		})
	}
}

func putOnce(t *testing.T, url, token, body string) (status int, reply string, err error) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, url, strings.NewReader(body))
	if err != nil {
		return 0, "", err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	return response.StatusCode, string(text), err
}

// RE1. A log node has room for 13 MiB of text.
func TestTenantsTogetherCannotFillTheLogNodes(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--shards", "1", "--memory", "128MiB")
	var large []tenant
	for i := range 8 {
		large = append(large, newTenant(t, c, fmt.Sprint("large", i)))
	}
	me, small := large[0], newTenant(t, c, "small")
	me.put(client.Rule{Name: "early", SQL: positiveSums, Every: "1s"})
	dashboard := `{"a":"` + strings.Repeat("x", 120<<10) + `"}`
	putUntilFull(t, c, 400, func(i int) (tenant, string, string) {
		return large[i%len(large)], fmt.Sprint("/v1/dashboards/d", i), dashboard
	})
	putUntilFull(t, c, 100, func(i int) (tenant, string, string) {
		return me, fmt.Sprint("/v1/alerts/r", i), `{"every":"1d","sql":"SELECT count(*) AS n FROM d HAVING count(*) < 0 --` + strings.Repeat("x", 30<<10) + `"}`
	})

	var events []string
	for i := range 100 {
		events = append(events, fmt.Sprintf(`{"service": "%01000d", "n": 1}`, i))
	}
	me.send(events...)
	harness.Eventually(t, "the rule says why it can't have its alerts", func() error {
		status, err := me.Rule(t.Context(), "early")
		if err == nil && !strings.Contains(status.Error, "all tenants together") {
			err = fmt.Errorf("it is %s %s", status.State, status.Error)
		}
		return err
	})
	small.put(client.Rule{Name: "mine", SQL: positiveSums, Every: "1s"})
	small.add("cart", 1)
	small.awaitState("mine", "firing")

	for i := range 10 {
		me.must(me.DeleteDashboard(t.Context(), fmt.Sprint("d", i*len(large))))
		me.must(me.DeleteRule(t.Context(), fmt.Sprint("r", i)))
	}
	me.awaitState("early", "firing")
}

// RE1. The sequencer has room for over 3,000 of these dashboards, and one follower for about 100.
func TestTenantsCannotFillASmallFollower(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--no-restart", "--shards", "1", "--query", "1", "--memory", "4GiB")
	tenants := []tenant{newTenant(t, c, "one"), newTenant(t, c, "two"), newTenant(t, c, "three")}
	var follower *harness.Node
	harness.Eventually(t, "a log node orders no log", func() error {
		for _, follower = range c.Role("log") {
			if ordered, err := follower.Metric("shardlog_log_sequencers"); err == nil && ordered == 0 {
				return nil
			}
		}
		return errors.New("each does")
	})
	follower.Kill()
	follower.Start("--memory", "128MiB")
	follower.AwaitReady()
	dashboard := `{"a":"` + strings.Repeat("x", 120<<10) + `"}`
	putUntilFull(t, c, 500, func(i int) (tenant, string, string) {
		if i > 120 {
			time.Sleep(100 * time.Millisecond) // the sequencer asks for its peers' room only every few seconds
		}
		return tenants[i%len(tenants)], fmt.Sprint("/v1/dashboards/d", i), dashboard
	})
}

// peakBytes returns the most that a node has had resident, or 0 where there is no /proc.
func peakBytes(n *harness.Node) int {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.PID))
	_, peak, found := strings.Cut(string(status), "VmHWM:")
	if !found {
		return 0
	}
	kib, _ := strconv.Atoi(strings.Fields(peak)[0])
	return kib << 10
}

// RE1. The default quotas of a single tenant are too large for this budget.
// Those quotas bound what the nodes take, and the test stops as soon as one is over.
// It is not parallel, since it would starve the other tests' clusters.
func TestALoneTenantCannotFillALogNode(t *testing.T) {
	if harness.Race() {
		t.Skip("the race detector's memory is outside any budget")
	}
	if os.Getenv("SHARDLOG_FULL") == "" {
		t.Skip("it needs cores of its own to fill the nodes in time; set SHARDLOG_FULL=1")
	}
	isolate.Run(t, isolate.Limits{Memory: 1 << 30}, func(t *testing.T) {
		// The peak comes with a snapshot, which --hurry brings forward.
		c := harness.Start(t, "--no-restart", "--hurry", "--shards", "1", "--memory", "512MiB")
		me := newTenant(t, c, "lone")
		var events []string
		for i := range 900 {
			events = append(events, fmt.Sprintf(`{"service": "%01000d", "n": 1}`, i))
		}
		me.send(events...)
		// A refusal would keep the promise, so the replies don't matter.
		put := func(path string, i int, body string) {
			_, _, _ = putOnce(t, fmt.Sprint(c.URL, path, i), me.token, body)
		}
		padding := strings.Repeat("x", 127<<10)
		for i := range 100 {
			put("/v1/alerts/firing", i, fmt.Sprintf(`{"every": "5s", "sql": %q}`, positiveSums))
		}
		var senders sync.WaitGroup
		defer senders.Wait()
		var over atomic.Bool
		defer over.Store(true)
		var next atomic.Int64
		for range 8 {
			senders.Go(func() {
				// Dashboards are replaced again and again, so that the shard takes snapshots.
				for !over.Load() {
					i := int(next.Add(1))
					if i < 1900 {
						put("/v1/alerts/r", i, `{"every":"1d","sql":"SELECT count(*) AS n FROM d HAVING count(*) < 0 --`+padding[:31<<10]+`"}`)
					} else {
						put("/v1/dashboards/d", i%500, fmt.Sprintf(`{"a":"%d%s"}`, i, padding))
					}
				}
			})
		}
		for end := time.Now().Add(20 * time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
			for _, n := range c.Nodes {
				if peak := peakBytes(n); peak > 512<<20 {
					t.Fatalf("%s took %d MiB of a budget of 512", n.Name, peak>>20)
				}
			}
		}
	})
}

package alerts

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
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

package notify

import (
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/shard"
)

type roundTrip func(*http.Request) string

func (f roundTrip) RoundTrip(request *http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(f(request)))}, nil
}

func TestOnlyARulesOwnStraysAreEnded(t *testing.T) {
	ruleWith := func(name string, hosts ...string) *shard.Rule {
		rule := &shard.Rule{ID: shard.RuleID{Tenant: 1, Name: name}, TenantName: "acme"}
		for _, host := range hosts {
			rule.Alerts = append(rule.Alerts, shard.Alert{Labels: `{"host":"` + host + `"}`, Firing: true})
		}
		return rule
	}
	var held []postableAlert
	c, to, now := NewClient(new(Policy)), shard.Address{Type: Alertmanager, URL: "http://manager"}, time.Now()
	c.http.Transport = roundTrip(func(request *http.Request) string {
		if request.Method == http.MethodGet {
			list, _ := json.Marshal(held)
			return string(list)
		}
		var alerts []postableAlert
		_ = json.NewDecoder(request.Body).Decode(&alerts)
		for _, a := range alerts {
			a.Labels["added"] = "by a proxy"
		}
		held = append(held, alerts...)
		return ""
	})
	send := func(cluster string, rule *shard.Rule) {
		c.Cluster = cluster
		if err := c.Send(t.Context(), to, Active(rule, rule.Alerts, ""), now); err != nil {
			t.Fatal(err)
		}
	}
	send("theirs", ruleWith("r", "of another cluster"))
	send("ours", ruleWith("r2", "of another rule"))
	send("ours", ruleWith("r", "firing", "just begun", "stray"))
	before := len(held)
	err := c.EndStrays(t.Context(), to, ruleWith("r", "firing"), now, func() (*shard.Rule, error) { return ruleWith("r", "firing", "just begun"), nil })
	if ends := held[before:]; err != nil || len(ends) != 1 || ends[0].Labels["host"] != "stray" || ends[0].EndsAt.After(now) {
		t.Errorf("ended %+v, %v", ends, err)
	}

	for _, answer := range []string{"", "{}", "[{", `[{"generatorURL":"` + strings.Repeat("x", 2*maxListedAlertBytes) + `"}]`} {
		c.http.Transport = roundTrip(func(*http.Request) string { return answer })
		if c.EndStrays(t.Context(), to, ruleWith("r"), now, nil) == nil {
			t.Errorf("%.20q passed for a list", answer)
		}
	}
}

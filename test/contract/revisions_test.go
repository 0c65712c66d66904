package contract

import (
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/client"
)

// Editors add to a counter at once, and begin again after a conflict. No addition may be lost.
func TestEditsOfARuleOrADashboardAreNotLost(t *testing.T) {
	t.Parallel()
	c := startSmallest(t)
	me := newTenant(t, c, "acme")
	api, ctx := c.Client(me.token), t.Context()
	const condition, rule = "Shardlog-If-Revision", `{"sql": "SELECT count(*) FROM d", "annotations": {"n": "0"}}`
	me.send("d", `{"n": 1}`).ok()
	bodies := map[string]string{"/v1/alerts/r": rule, "/v1/dashboards/d": `{"n": 0}`}
	for path, body := range bodies {
		me.call("PUT", path, body, condition, "7").refused(409, "conflict")
		me.call("PUT", path, body, condition, "none", "Idempotency-Key", path).ok()
	}

	addToRule := func() error {
		return api.EditRule(ctx, "r", func(r *client.Rule) error {
			n, err := strconv.Atoi(r.Annotations["n"])
			r.Annotations = map[string]string{"n": fmt.Sprint(n + 1), "by": client.NewKey()}
			return err
		})
	}
	var counter struct{ N int }
	addToDashboard := func() error {
		return api.EditDashboard(ctx, "d", func(document *json.RawMessage) error {
			read := counter
			err := json.Unmarshal(*document, &read)
			*document = fmt.Appendf(nil, `{"n": %d, "by": %q}`, read.N+1, client.NewKey())
			return err
		})
	}
	const editors = 6
	var g errgroup.Group
	for _, add := range []func() error{addToRule, addToDashboard} {
		for range editors {
			g.Go(func() error {
				for {
					err := add()
					if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Code != "conflict" {
						return err
					}
				}
			})
		}
	}
	if err := g.Wait(); err != nil {
		t.Fatal(err)
	}
	for path, body := range bodies {
		me.call("PUT", path, body, condition, "none").refused(409, "conflict")
		me.call("PUT", path, body, condition, "none", "Idempotency-Key", path).ok() // A repeat changes nothing.
		me.call("DELETE", path, "", condition, "7").refused(409, "conflict")
	}
	counter = decode[struct{ N int }](me.call("GET", "/v1/dashboards/d", ""))
	if n := decode[client.Rule](me.call("GET", "/v1/alerts/r", "")).Annotations["n"]; n != fmt.Sprint(editors) || counter.N != editors {
		t.Errorf("after %d additions the rule counts %s, and the dashboard %d", editors, n, counter.N)
	}

	err := api.EditRule(ctx, "r", func(*client.Rule) error { return api.DeleteRule(ctx, "r") })
	if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Code != "conflict" {
		t.Errorf("saving a rule that was deleted meanwhile gives %v", err)
	}
	me.call("GET", "/v1/alerts/r", "").refused(404, "not_found")
}

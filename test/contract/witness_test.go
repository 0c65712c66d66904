package contract

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

// K3. The only log node's clock goes ahead in steps, each too small for the stamps to doubt it.
func TestStepsOfTheClockExpireNothingUntilTheyAreConfirmed(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--replicas", "1", "--log", "1", "--blob", "1", "--query", "1", "--shards", "1", "--no-restart", "--hurry")
	me, log := newTenant(t, c, "acme"), c.Role("log")[0]
	me.call("PUT", "/v1/datasets/d", `{"retention": "1h"}`).ok()
	// nextExpiry provokes one, and returns how far it is ahead of the true time.
	nextExpiry := func() (ahead time.Duration) {
		harness.Eventually(t, "an old event is saved", func() error {
			return me.send("d", fmt.Sprintf(`{"time": %d}`, time.Now().Add(-2*time.Hour).Unix())).err()
		})
		harness.Eventually(t, "it expires", func() error {
			r := me.query("SELECT count(*) FROM d")
			if r.err() != nil || r.rows() != "[[0]]" {
				return fmt.Errorf("it is still there: %v", r.err())
			}
			for _, expiry := range r.answer().Expired {
				ahead = time.Until(expiry.Before) + time.Hour
			}
			return nil
		})
		return ahead
	}
	nextExpiry()
	for _, offset := range []string{"3s", "6s", "9s"} {
		log.Kill()
		log.Start("--clock-offset=" + offset)
		log.AwaitReady()
		if ahead := nextExpiry(); ahead > 0 {
			t.Fatalf("with the clock %s ahead, events expire %v early", offset, ahead)
		}
	}
	harness.Eventually(t, "retention follows the clock once that is confirmed", func() error {
		_, err := c.Admin().Recover(t.Context(), client.Recovery{Review: &client.Review{ConfirmTime: true}})
		if ahead := nextExpiry(); ahead <= 0 {
			return fmt.Errorf("it trails by %v: %v", -ahead, err)
		}
		return nil
	})
}

// BCK1. The only log node's clock is a year ahead for a moment.
func TestATokenWithAWrongDateEndsByRunningTime(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--replicas", "1", "--log", "1", "--blob", "1", "--query", "1", "--shards", "1", "--no-restart", "--hurry")
	me, log := newTenant(t, c, "acme"), c.Role("log")[0]
	// issueAt sets the clock, and returns a token of 3 s that is dated by it.
	issueAt := func(offset time.Duration) (issued client.Token) {
		log.Kill()
		log.Start(fmt.Sprint("--clock-offset=", offset))
		harness.Eventually(t, "a token has the clock's date", func() error {
			r := me.as(c.AdminToken).call("POST", "/v1/tenants/acme/tokens", `{"scopes": ["query"], "expires_in": "3s"}`)
			if r.err() != nil {
				return r.err()
			}
			issued = decode[client.Token](r)
			tokens, err := c.Admin().Tokens(t.Context(), "acme")
			if !slices.ContainsFunc(tokens, func(t client.Token) bool {
				return t.ID == issued.ID && (time.Until(t.Expires)-offset).Abs() < time.Hour
			}) {
				return fmt.Errorf("the tokens are %v: %v", tokens, err)
			}
			return nil
		})
		return issued
	}
	wrong := issueAt(8760 * time.Hour)
	issueAt(0)
	for _, n := range slices.Concat(c.Role("ingest"), c.Role("query")) { // so that no node has the wrong time, or has seen the token made
		n.Kill()
		n.Start()
		n.AwaitReady()
	}
	harness.Eventually(t, "the token has ended", func() error {
		if r := me.as(wrong.Token).call("GET", "/v1/me", ""); r.status != http.StatusUnauthorized {
			return fmt.Errorf("it gets %d", r.status)
		}
		return nil
	})
}

// NT1.
func TestRetriesCountOnceAfterAStopThatOutlastsTheKeyWindow(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--replicas", "1", "--log", "1", "--blob", "1", "--query", "1", "--shards", "1", "--key-window", "25s", "--hurry")
	me := newTenant(t, c, "acme")
	sendAll := func() {
		me.sendKeyed("logs", "kept", `{"body": "kept"}`).ok()
		me.sendKeyed("logs", "deleted", `{"body": "deleted"}`).ok()
		me.call("POST", "/v1/logs", `{"resourceLogs": [{"scopeLogs": [{"logRecords": [{"body": {"stringValue": "shipped"}}]}]}]}`, "Content-Type", "application/json").ok()
	}
	sendAll()
	me.call("POST", "/v1/datasets/logs/deletes", `{"where": "body = 'deleted'"}`).ok()
	time.Sleep(2 * time.Second) // for the log node to note when its machine booted, or the stamps would not show the stop
	c.Kill()
	time.Sleep(60 * time.Second) // the window, and the two lives and 4 s after which it starts
	c.Up()
	me.url = c.URL
	sendAll()
	me.wantRows("SELECT count(*) FROM logs", "[[2]]")
}

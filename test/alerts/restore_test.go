package alerts

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
	"github.com/lanternwatch/shardlog/test/standin"
)

// restoreToWhenAFired loses a history in which a's alert ended and b's began. It returns once PagerDuty has a's open again.
func restoreToWhenAFired(t *testing.T, mutedFirst bool) {
	shardlog := func(args ...string) {
		if out, err := exec.Command(harness.Binary(t), args...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", args, err, out)
		}
	}
	c := harness.Start(t, "--shards", "2", "--query", "1", "--replicas", "1", "--log", "1", "--blob", "1")
	me, backups, dir := newOnCall(t, c, "acme"), t.TempDir(), t.TempDir()
	// The receiver of other tests would object to a seq that repeats.
	var retold atomic.Bool
	hook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var change client.Change
		if json.NewDecoder(r.Body).Decode(&change) == nil && change.State == "firing" && change.Labels["service"] == "a" && change.Reason == "rollback" {
			retold.Store(true)
		}
	}))
	t.Cleanup(hook.Close)
	me.rule.Notify[0].URL = hook.URL
	me.add("a", 1)
	me.put(me.rule)
	me.awaitPages("a at 1")
	harness.Eventually(t, "the log knows that the page was delivered", func() error {
		if status := me.awaitState("r", "firing"); len(status.Undelivered) > 0 {
			return fmt.Errorf("%+v", status.Undelivered)
		}
		return nil
	})
	shardlog("backup", "--cluster", c.Dir, "--to", backups)
	me.add("a", -1)
	me.add("b", 1)
	me.awaitPages("b at 1")
	c.Kill()
	if mutedFirst {
		shardlog("restore", "--from", backups, "--dir", dir, "--mute-alerts")
		c = harness.StartIn(t, dir)
		me.Client = c.Client(me.token)
		me.add("c", 1)
		me.awaitHistory("firing service=a, (firing) service=c")
		c.Kill()
		harness.StartIn(t, dir, "--no-mute-alerts")
	} else {
		shardlog("restore", "--from", backups, "--dir", dir)
		harness.StartIn(t, dir)
	}
	isOpen := func(summary string) bool {
		open, _ := me.pager.Alerts()
		return slices.ContainsFunc(open, func(e standin.Event) bool { return e.Payload.Summary == summary })
	}
	harness.Eventually(t, "PagerDuty and the webhook have what fires", func() error {
		if !isOpen("a at 1") || !retold.Load() {
			return fmt.Errorf("they have not, and Slack has %s", me.slack.Channel())
		}
		return nil
	})
}

// KN21.
func TestWhatFiresAfterARestoreIsPagedAgain(t *testing.T) {
	t.Parallel()
	restoreToWhenAFired(t, false)
}

// KN21. The rule has recorded a change since the restore.
func TestWhatFiresAfterAMutedRestoreIsPagedAgain(t *testing.T) {
	t.Parallel()
	restoreToWhenAFired(t, true)
}

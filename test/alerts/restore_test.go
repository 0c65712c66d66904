package alerts

import (
	"fmt"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/test/harness"
	"github.com/lanternwatch/shardlog/test/isolate"
	"github.com/lanternwatch/shardlog/test/standin"
)

// restoreToWhenAFired loses a history in which a's alert ended and b's began. It returns once PagerDuty has a's open again.
func restoreToWhenAFired(t *testing.T, mutedFirst bool) (isOpen func(summary string) bool) {
	shardlog := func(args ...string) {
		if out, err := exec.Command(harness.Binary(t), args...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", args, err, out)
		}
	}
	c := harness.Start(t, "--shards", "2", "--query", "1", "--replicas", "1", "--log", "1", "--blob", "1")
	me, backups, dir := newOnCall(t, c, "acme"), t.TempDir(), t.TempDir()
	me.rule.Notify = me.rule.Notify[1:] // the webhook would object to a seq that repeats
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
	isOpen = func(summary string) bool {
		open, _ := me.pager.Alerts()
		return slices.ContainsFunc(open, func(e standin.Event) bool { return e.Payload.Summary == summary })
	}
	harness.Eventually(t, "PagerDuty has what fires", func() error {
		if !isOpen("a at 1") {
			return fmt.Errorf("it has not, and Slack has %s", me.slack.Channel())
		}
		return nil
	})
	return isOpen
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

func TestAnAlertOfALostHistoryIsEnded(t *testing.T) {
	t.Parallel()
	isolate.ExpectFailure(t, "KN21", isolate.Limits{}, func(t *testing.T) {
		isOpen := restoreToWhenAFired(t, false)
		time.Sleep(6 * time.Second) // within which a change is sent
		if isOpen("b at 1") {
			t.Error("PagerDuty still has b's alert open")
		}
	})
}

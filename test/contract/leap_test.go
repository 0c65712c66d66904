package contract

import (
	"fmt"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/test/harness"
)

// restartWithClocks starts every node anew, as on machines that stay up while their clocks are set.
func (f *fleet) restartWithClocks(offset string) {
	f.stop()
	for _, n := range f.file.Nodes {
		log := filepath.Join(f.dir, "logs", n.Name+".log")
		f.stops = append(f.stops, harness.Background(f.t, log, string(n.Role), "--cluster", f.path(), "--node", n.Name, "--clock-offset="+offset))
	}
}

// K3, KN34.
func TestALeapOfEveryHostsClockIsFollowedOnlyOnceConfirmed(t *testing.T) {
	if runtime.GOOS != "linux" || unix.Setxattr(t.TempDir(), "user.test", []byte("1"), 0) != nil {
		t.Skip("needs all of 127.0.0.0/8, and extended attributes")
	}
	t.Parallel()
	f := foundFleet(t)
	f.send()
	for _, n := range f.file.Nodes {
		if n.Role == cluster.Log {
			harness.Eventually(t, n.Name+" has noted the time", func() error {
				_, err := unix.Getxattr(n.Dir, "user.shardlog.kept", nil)
				return err
			})
		}
	}
	awaitRefusal := func() {
		harness.Eventually(t, "the time is unknown", func() error {
			if r := (caller{t: t, url: f.url("query-1")[0]}).call("GET", "/readyz", ""); !strings.Contains(fmt.Sprint(r.err()), "--confirm-time") {
				return fmt.Errorf("got %v", r.err())
			}
			return nil
		})
	}

	f.restartWithClocks("20m")
	awaitRefusal()
	f.restartWithClocks("0s")
	f.send()
	f.checkTotals()

	f.restartWithClocks("20m")
	awaitRefusal()
	harness.Eventually(t, "the time is confirmed", func() error {
		if _, err := f.admin.Recover(t.Context(), client.Recovery{Review: &client.Review{ConfirmTime: true}}); err != nil {
			return err
		}
		return (caller{t: t, url: f.url("query-1")[0]}).call("GET", "/readyz", "").err()
	})
	f.checkTotals()
}

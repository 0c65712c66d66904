package upgrade

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/test/harness"
)

func frontOf(host string) string { return host + ":7399" }

// awaitReadyz waits until a host's front says something of itself.
func awaitReadyz(t *testing.T, host string, status int, text string) {
	harness.Eventually(t, fmt.Sprint(host, " says ", text), func() error {
		reply, err := http.Get("http://" + frontOf(host) + "/readyz")
		if err != nil {
			return err
		}
		defer reply.Body.Close()
		if body, _ := io.ReadAll(reply.Body); reply.StatusCode != status || !strings.Contains(string(body), text) {
			return fmt.Errorf("it says %d %s", reply.StatusCode, body)
		}
		return nil
	})
}

// throttle has a host's ingest and query nodes run a fifth of the time, until the result is called.
func (f *fleet) throttle(host string) (stop func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var throttling sync.WaitGroup
	for _, role := range []cluster.Role{cluster.Ingest, cluster.Query} {
		pid := f.pidOf(host, role)
		throttling.Go(func() {
			for ctx.Err() == nil && syscall.Kill(pid, syscall.SIGSTOP) == nil {
				time.Sleep(160 * time.Millisecond)
				_ = syscall.Kill(pid, syscall.SIGCONT)
				time.Sleep(40 * time.Millisecond)
			}
		})
	}
	f.t.Cleanup(throttling.Wait)
	return func() { cancel(); throttling.Wait() }
}

func TestAHostsFrontSaysWhenItIsSlowAndStopsWithoutFailingACall(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("needs all of 127.0.0.0/8")
	}
	f, tries := found(t, harness.Binary(t)), new(failedTries)
	host := f.hosts[0]
	admin, err := client.New(client.Config{
		URLs:  []string{"http://" + frontOf(host), "http://" + frontOf(f.hosts[1])},
		Token: f.file.AdminToken, RetryFor: 2 * harness.Patience, HTTPClient: &http.Client{Transport: tries},
	})
	must(t, err)
	l := startLoad(t, admin)

	release := f.throttle(host)
	awaitReadyz(t, host, http.StatusServiceUnavailable, "this host is slow")
	awaitReadyz(t, f.hosts[1], http.StatusOK, "ok")
	l.awaitProgress()
	release()
	awaitReadyz(t, host, http.StatusOK, "ok")
	f.awaitWhole()
	l.awaitCalls()
	tries.take()

	f.stops[host]()
	l.awaitProgress()
	if failed := tries.take(); len(failed) > 0 {
		t.Errorf("while the host stopped, these tries failed: %q", failed)
	}
	l.finish()
}

package contract

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

func TestARuleCannotNotifyAHostsFront(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs all of 127.0.0.0/8")
	}
	t.Parallel()
	f := foundFleet(t)
	f.send()
	for _, stop := range f.stops {
		stop()
	}
	for i := 1; i <= 3; i++ {
		harness.Background(t, filepath.Join(f.dir, "logs", f.host(i)+".log"),
			"host", "--cluster", f.path(), "--host", f.host(i), "--listen", f.host(i)+":7400", "--notify-allow", "127.0.0.0/8")
	}
	f.awaitReady()
	token, err := f.admin.CreateToken(t.Context(), "acme", client.ScopeIngest, client.ScopeQuery, client.ScopeManage)
	f.must(err)
	me := caller{t, f.url("ingest-1")[0], token.Token}
	put := func(target string, want int) {
		t.Helper()
		rule := fmt.Sprintf(`{"sql": "SELECT count(*) FROM d", "every": "1s", "notify": [{"type": "webhook", "url": "%s/v1/datasets/loop/events"}]}`, target)
		var got reply
		harness.Eventually(t, "the rule is judged", func() error {
			got = me.call("PUT", "/v1/alerts/loop", rule)
			if got.status >= http.StatusInternalServerError {
				return got.err()
			}
			return nil
		})
		if got.status != want {
			t.Errorf("a rule that notifies %s got %d, want %d", target, got.status, want)
		}
	}
	for i := 1; i <= 3; i++ {
		put("http://"+f.host(i)+":7400", http.StatusBadRequest)
	}

	// No node can know where a load balancer leads.
	var status atomic.Int64
	relay := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: f.host(2) + ":7400"})
	relay.ModifyResponse = func(r *http.Response) error {
		status.Store(int64(r.StatusCode))
		return nil
	}
	balancer := httptest.NewServer(relay)
	defer balancer.Close()
	put(balancer.URL, http.StatusOK)
	harness.Eventually(t, "the front has answered a notification", func() error {
		if s := status.Load(); s == 0 || s >= http.StatusInternalServerError {
			return fmt.Errorf("its status is %d", s)
		}
		return nil
	})
	if status.Load() != http.StatusForbidden {
		t.Errorf("the front answered %d", status.Load())
	}
}

func (f *fleet) awaitReady() {
	harness.Eventually(f.t, "every node is ready", func() error {
		status, err := f.admin.Status(f.t.Context())
		for _, n := range status.Nodes {
			if !n.Ready {
				return fmt.Errorf("%s is not", n.Name)
			}
		}
		return err
	})
}

package contract

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/test/isolate"
)

// asD33a325 returns a caller whose `send` leaves what d33a325's would, which has no outlines and
// does not note --again. It is cut short once so many events are saved.
func (c caller) asD33a325(events int) caller {
	node := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: strings.TrimPrefix(c.url, "http://")})
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		const metadata = "Shardlog-Source-Metadata"
		var from int
		_, _ = fmt.Sscanf(r.Header.Get("Shardlog-Offsets"), "%d-", &from) // other calls have none
		if strings.Contains(r.Header.Get("Shardlog-Source"), ".outline.") {
			r.Header.Del(metadata)
		} else if note, _, isVouched := strings.Cut(r.Header.Get(metadata), " +"); isVouched {
			r.Header.Set(metadata, note)
		} else if from >= events {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		node.ServeHTTP(w, r)
	}))
	c.t.Cleanup(proxy.Close)
	return caller{c.t, proxy.URL, c.token}
}

// UPG2. A long rest is in the first copy's sample, and a short one is found by a query.
func TestAnAgainThatAnEarlierReleaseBeganIsResumed(t *testing.T) {
	t.Parallel()
	const events = 15_000
	for name, saved := range map[string]int{"long_rest": 5000, "short_rest": 10_000} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			isolate.ExpectFailure(t, "UPG2", isolate.Limits{}, func(t *testing.T) {
				c := startSmallest(t)
				me, path := newTenant(t, c, "acme"), putFile(t, t.TempDir(), "a", dated(0, events))
				me.asD33a325(events).shardlog(0, "", "send", "d", path)
				me.asD33a325(saved).shardlog(1, "", "send", "d", path, "--again")
				me.wantRows("SELECT count(*) FROM d", fmt.Sprintf("[[%d]]", events+saved))
				resumer := me
				if name == "long_rest" {
					resumer = me.onlyIngesting(c)
				}
				resumer.shardlog(0, "", "send", "d", path)
				me.wantRows("SELECT count(*) FROM d", fmt.Sprintf("[[%d]]", 2*events))
			})
		})
	}
}

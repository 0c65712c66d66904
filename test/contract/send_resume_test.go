package contract

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lanternwatch/shardlog/test/harness"
)

func putFile(t *testing.T, dir, name, content string) string {
	t.Helper()
	path := filepath.Join(dir, name)
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// CNX4
func TestAnInterruptedAgainGoesOnAsItSays(t *testing.T) {
	t.Parallel()
	c := startSmallest(t)
	me, path := newTenant(t, c, "acme"), putFile(t, t.TempDir(), "a", dated(0, 100))
	target, err := url.Parse(c.URL)
	if err != nil {
		t.Fatal(err)
	}
	for dataset, isHeld := range map[string]func(*http.Request) bool{
		"first_call":  func(*http.Request) bool { return true },
		"first_batch": func(r *http.Request) bool { return r.ContentLength != 0 },
	} {
		me.shardlog(0, "", "send", dataset, path)
		held := make(chan struct{})
		hold := sync.OnceFunc(func() { close(held) })
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !isHeld(r) {
				httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
				return
			}
			_, _ = io.Copy(io.Discard, r.Body) // only then does the server notice that the client has gone
			hold()
			<-r.Context().Done()
		}))
		t.Cleanup(proxy.Close)
		var said strings.Builder
		send := exec.CommandContext(t.Context(), harness.Binary(t), "send", "--url", proxy.URL, "--token", me.token, "--again", dataset, path)
		send.Stderr = &said
		if err := send.Start(); err != nil {
			t.Fatal(err)
		}
		go func() {
			<-held
			_ = send.Process.Signal(os.Interrupt) // if it has ended, it says the wrong thing
		}()
		if err := send.Wait(); err == nil || !strings.Contains(said.String(), "interrupted") {
			t.Fatalf("%s: %v: %s", dataset, err, &said)
		}
		if strings.Contains(said.String(), "without --again") {
			me.shardlog(0, "", "send", dataset, path)
		} else {
			me.shardlog(0, "", "send", dataset, path, "--again")
		}
		me.shardlog(0, "", "send", dataset, path)
		me.wantRows("SELECT count(*) FROM "+dataset, "[[200]]")
	}
}

// CNX8
func TestAKnownFileIsResumedAtTheQuotaOfSources(t *testing.T) {
	t.Parallel()
	c := startSmallest(t)
	admin, me, dir := caller{t, c.URL, c.AdminToken}, newTenant(t, c, "acme"), t.TempDir()
	me.shardlog(0, "", "send", "d", putFile(t, dir, "a", numbered(0, 100)))
	admin.call("PUT", "/v1/tenants/acme", `{"sources": 8}`)
	for n := 0; ; n++ {
		other := putFile(t, dir, fmt.Sprint(n), dated(n, 1))
		said, err := exec.CommandContext(t.Context(), harness.Binary(t), "send", "--url", c.URL, "--token", me.token, "d", other).CombinedOutput()
		if strings.Contains(string(said), "quota") {
			break
		} else if err != nil || n == 5000 {
			t.Fatalf("file %d did not meet the quota: %v: %s", n, err, said)
		}
	}
	me.shardlog(0, "", "send", "d", putFile(t, dir, "a", numbered(0, 4000)))
	me.shardlog(0, "", "send", "d", putFile(t, dir, "moved", numbered(0, 5000)))
	me.wantRows("SELECT count(n) FROM d", "[[5000]]")
}

// Files of d33a325 have no outlines, and those of others may be forgotten at the quota.
func TestAFileWithoutAnOutlineIsNotDoubled(t *testing.T) {
	t.Parallel()
	c := startSmallest(t)
	me, dir := newTenant(t, c, "acme"), t.TempDir()
	target, err := url.Parse(c.URL)
	if err != nil {
		t.Fatal(err)
	}
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.Header.Get("Shardlog-Source"), ".outline.") {
			r.Header.Del("Shardlog-Source-Metadata")
		}
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
	}))
	t.Cleanup(proxy.Close)
	log := requests(1, 2000)
	for dataset, contents := range map[string][2]string{
		"cut":    {strings.Join(log, ""), strings.Join(log[1000:], "")},
		"edited": {numbered(0, 50), numbered(0, 40) + numbered(100, 200)},
		"twice":  {dated(0, 500), dated(0, 500) + dated(0, 500)},
	} {
		path := putFile(t, dir, dataset, contents[0])
		if said, err := exec.CommandContext(t.Context(), harness.Binary(t), "send", "--url", proxy.URL, "--token", me.token, dataset, path).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, said)
		}
		me.shardlog(1, "", "send", dataset, putFile(t, dir, dataset, contents[1]))
		me.wantRows("SELECT count(*) FROM "+dataset, fmt.Sprintf("[[%d]]", strings.Count(contents[0], "\n")))
	}
}

// ZAP5.
func TestADropDuringTheSendOfAReplacementsFileLeavesItUnsent(t *testing.T) {
	t.Parallel()
	t.Run("whole", func(t *testing.T) { dropDuringSend(t, false) })
	t.Run("cut_off", func(t *testing.T) { dropDuringSend(t, true) })
}

// dropDuringSend has the file grow first, since `send` writes nothing for one that has not.
func dropDuringSend(t *testing.T, isCutOff bool) {
	c := startSmallest(t)
	me, dir := newTenant(t, c, "acme"), t.TempDir()
	me.shardlog(0, "", "send", "d", putFile(t, dir, "a", dated(0, 90)), "--replace")
	path := putFile(t, dir, "a", dated(0, 100))
	var dropped atomic.Bool
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Shardlog-Source") != "" && !dropped.Swap(true) {
			me.call("DELETE", "/v1/datasets/d", "").ok()
		}
		if isCutOff && dropped.Load() && strings.HasSuffix(r.URL.Path, "/file-samples") {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: strings.TrimPrefix(c.URL, "http://")}).ServeHTTP(w, r)
	}))
	t.Cleanup(proxy.Close)
	said, err := exec.CommandContext(t.Context(), harness.Binary(t), "send", "--url", proxy.URL, "--token", me.token, "d", path).CombinedOutput()
	if !dropped.Load() {
		t.Fatalf("the send met no drop: %v: %s", err, said)
	}
	t.Logf("the send that met the drop may fail: %v: %s", err, said)
	me.shardlog(0, "", "send", "d", path)
	me.wantRows("SELECT count(*) FROM d", "[[100]]")
}

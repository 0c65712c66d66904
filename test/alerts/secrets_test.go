package alerts

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"sync"
	"testing"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

func secretsOfTargets(t *testing.T, _ *harness.Cluster, me tenant) {
	var calls sync.Map
	// The receiver echoes the request where HTTP wants a status, which net/http quotes in its error.
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		_, password, _ := request.BasicAuth()
		calls.Store(password+" "+request.RequestURI, true)
		if conn, _, err := http.NewResponseController(w).Hijack(); err == nil {
			fmt.Fprintf(conn, "POST %s HTTP/1.1\r\n\r\n", request.RequestURI)
			conn.Close()
		}
	}))
	t.Cleanup(server.Close)
	const path = "/services/T0/B0/SECRET?key=SECRET"
	target := func(password string) client.Target {
		return client.Target{Type: "webhook", URL: "http://ada:" + password + "@" + server.Listener.Addr().String() + path}
	}
	wantNoSecret := func(reply any, err error) {
		t.Helper()
		if text := fmt.Sprintf("%+v", reply); err != nil || strings.Contains(text, "SECRET") {
			t.Fatalf("got %s, %v", text, err)
		}
	}
	wantNoSecret(me.PutRule(t.Context(), client.Rule{Name: "r", SQL: positiveSums, Notify: []client.Target{target("SECRET1"), target("SECRET2")}}))

	read := me.awaitState("r", "ok").Rule
	read.Every = "1s"
	if saved, err := me.PutRule(t.Context(), read); err != nil || !reflect.DeepEqual(saved, read) {
		t.Fatalf("%+v was saved as %+v, %v", read, saved, err)
	}
	me.add("a", 1)
	harness.Eventually(t, "both targets have failed", func() error {
		status := me.awaitState("r", "firing")
		if b := status.Undelivered; len(b) < 2 || b[0].Error == "" || b[1].Error == "" {
			return fmt.Errorf("%+v", b)
		}
		return nil
	})
	for _, password := range []string{"SECRET1", "SECRET2"} {
		if _, called := calls.Load(password + " " + path); !called {
			t.Errorf("the rule that was put back has lost %s", password)
		}
	}
	wantNoSecret(me.Rule(t.Context(), "r"))
	wantNoSecret(me.Rules(t.Context()))
	wantNoSecret(me.RuleHistory(t.Context(), "r"))

	// A placeholder takes its secret neither to another rule nor to another address.
	copied := read
	copied.Name = "copy"
	read.Notify = []client.Target{{Type: "webhook", URL: strings.Replace(read.Notify[0].URL, "/services/", "/mine/services/", 1)}}
	for _, rule := range []client.Rule{copied, read} {
		_, err := me.PutRule(t.Context(), rule)
		wantRefusal(t, err, http.StatusBadRequest, "bad_request", "whole URL")
	}
}

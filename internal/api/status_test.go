package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/lanternwatch/shardlog/internal/cluster"
)

func TestStatusTakesAStorageNodesWordOnlyByTheCurrentList(t *testing.T) {
	const old, current, short = `"members_version": 4`, `"members_version": 7`, `"members_version": 7, "unsafe": "a log is short"`
	for _, c := range []struct {
		details []string
		want    string
	}{
		{[]string{current}, ""},
		{[]string{short}, "a log is short"},
		{[]string{old}, "has not heard"},
		{[]string{old, old, current}, ""},
		{[]string{old, short}, "a log is short"},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), probeTimeout)
			defer cancel()
			var n memberStatus
			asked := 0
			n.ask(ctx, 7, func() ([]byte, error) {
				asked++
				return []byte(`{"ready": true, "detail": {` + c.details[min(asked, len(c.details))-1] + `}}`), nil
			})
			if !n.Ready || !strings.Contains(n.Unsafe, c.want) || (n.Unsafe == "") != (c.want == "") {
				t.Errorf("%v: %+v", c.details, n)
			}
		})
	}
}

func TestStatusDoesNotCallANodeWithAStaleViewReady(t *testing.T) {
	var n memberStatus
	n.ask(t.Context(), 7, func() ([]byte, error) { return []byte(`{"ready": true, "view_age_seconds": 60}`), nil })
	if n.Ready || !strings.Contains(n.Problem, "out of touch") {
		t.Errorf("%+v", n)
	}
}

func TestANodeDoesNotAnswerForAnother(t *testing.T) {
	server := httptest.NewServer(refuseMisdirected("blob-1", http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})))
	defer server.Close()
	for name, want := range map[string]bool{"blob-1": true, "blob-3": false} {
		err := NewNodes(nil).Probe(t.Context(), cluster.Member{Name: name, HTTP: server.Listener.Addr().String()})
		if (err == nil) != want {
			t.Errorf("as %s: %v", name, err)
		}
	}
}

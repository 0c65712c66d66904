package client_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
)

// CNX7. Whichever node is asked first pauses. The other is silent until it has been probed twice.
func TestAnExportLeavesAPausedNodeButNotABusyOne(t *testing.T) {
	for _, beforePause := range []string{"", "half"} {
		var first sync.Once
		var paused string
		probes := make(chan struct{})
		node := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body) // only then does the server notice that the client has gone
			first.Do(func() { paused = r.Host })
			switch isProbe := r.URL.Path == "/healthz"; {
			case r.Host == paused:
				if !isProbe && beforePause != "" {
					_, _ = io.WriteString(w, beforePause)
					_ = http.NewResponseController(w).Flush()
				}
				<-r.Context().Done()
			case isProbe:
				select {
				case probes <- struct{}{}:
				default:
				}
			default:
				for range 2 {
					select {
					case <-probes:
					case <-r.Context().Done():
					}
				}
				_, _ = io.WriteString(w, "whole")
			}
		})
		a, b := httptest.NewServer(node), httptest.NewServer(node)
		t.Cleanup(a.Close)
		t.Cleanup(b.Close)
		c, err := client.New(client.Config{URLs: []string{a.URL, b.URL}, Token: "t", TryTimeout: 200 * time.Millisecond, RetryFor: time.Minute})
		if err != nil {
			t.Fatal(err)
		}
		var file strings.Builder
		_, err = c.Export(t.Context(), "d", "", func() (io.Writer, error) { file.Reset(); return &file, nil })
		if err != nil || file.String() != "whole" {
			t.Errorf("after %q: got %q, %v", beforePause, &file, err)
		}
	}
}

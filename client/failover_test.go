package client

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// silentFirst never answers the first request that it gets.
type silentFirst struct{ silent string }

func (s *silentFirst) RoundTrip(r *http.Request) (*http.Response, error) {
	if s.silent == "" || s.silent == r.Host {
		s.silent = r.Host
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("{}"))}, nil
}

func TestACallFailsOverFromASilentAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, err := New(Config{URLs: []string{"http://a", "http://b"}, RetryFor: 5 * time.Second, HTTPClient: &http.Client{Transport: &silentFirst{}}})
		if err == nil {
			_, err = c.Status(t.Context())
		}
		if err != nil {
			t.Fatal(err)
		}
	})
}

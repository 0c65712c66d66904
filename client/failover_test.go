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

// cordonsFirst answers every request, and asks to be left alone at the address that got the first.
type cordonsFirst struct{ hosts []string }

func (c *cordonsFirst) RoundTrip(r *http.Request) (*http.Response, error) {
	c.hosts = append(c.hosts, r.Host)
	header := http.Header{}
	if r.Host == c.hosts[0] {
		header.Set(cordonHeader, "stopping")
	}
	return &http.Response{StatusCode: http.StatusOK, Header: header, Body: io.NopCloser(strings.NewReader("{}"))}, nil
}

func TestCallsLeaveACordonedAddress(t *testing.T) {
	nodes := new(cordonsFirst)
	c, err := New(Config{URLs: []string{"http://a", "http://b"}, HTTPClient: &http.Client{Transport: nodes}})
	for i := 0; i < 3 && err == nil; i++ {
		_, err = c.Status(t.Context())
	}
	if err != nil || nodes.hosts[1] == nodes.hosts[0] || nodes.hosts[2] != nodes.hosts[1] {
		t.Fatalf("the calls went to %v: %v", nodes.hosts, err)
	}
}

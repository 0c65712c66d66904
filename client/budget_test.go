package client

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// overloaded refuses every request, and counts them.
type overloaded struct {
	status int
	tries  atomic.Int64
}

func (o *overloaded) RoundTrip(*http.Request) (*http.Response, error) {
	o.tries.Add(1)
	body := io.NopCloser(strings.NewReader(`{"error": {"code": "over_limit", "message": "no"}}`))
	return &http.Response{StatusCode: o.status, Header: http.Header{"Retry-After": {"10"}}, Body: body}, nil
}

func TestAnOverloadDoesNotMultiplyTries(t *testing.T) {
	for name, call := range map[string]func(context.Context, *Client){
		"batches": func(ctx context.Context, c *Client) { _, _ = c.Send(ctx, "d", Batch{}) },
		"queries": func(ctx context.Context, c *Client) { _, _ = c.Query(ctx, Query{}) },
	} {
		for _, status := range []int{http.StatusTooManyRequests, http.StatusServiceUnavailable} {
			synctest.Test(t, func(t *testing.T) {
				const calls = 1000
				cluster := overloaded{status: status}
				c, err := New(Config{URLs: []string{"http://a", "http://b", "http://c", "http://d"}, HTTPClient: &http.Client{Transport: &cluster}})
				if err != nil {
					t.Fatal(err)
				}
				for i := range calls {
					ctx, cancel := context.WithTimeout(t.Context(), 9*time.Second)
					call(ctx, c)
					cancel()
					if tries := cluster.tries.Load(); i == 0 && tries != 4 {
						t.Errorf("the first of the %s tried %d addresses of 4 after %d", name, tries, status)
					}
				}
				if tries := cluster.tries.Load(); tries > calls+calls/callsPerRetry+savedRetries {
					t.Errorf("%d %s made %d tries after %d, before the cluster had asked for any", calls, name, tries, status)
				}
			})
		}
	}
}

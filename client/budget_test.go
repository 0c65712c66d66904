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
type overloaded struct{ tries atomic.Int64 }

func (o *overloaded) RoundTrip(*http.Request) (*http.Response, error) {
	o.tries.Add(1)
	body := io.NopCloser(strings.NewReader(`{"error": {"code": "over_limit", "message": "no"}}`))
	return &http.Response{StatusCode: http.StatusTooManyRequests, Header: http.Header{"Retry-After": {"10"}}, Body: body}, nil
}

func TestAnOverloadDoesNotMultiplyTries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batches = 1000
		var cluster overloaded
		c, err := New(Config{URLs: []string{"http://a", "http://b", "http://c", "http://d"}, HTTPClient: &http.Client{Transport: &cluster}})
		if err != nil {
			t.Fatal(err)
		}
		for i := range batches {
			ctx, cancel := context.WithTimeout(t.Context(), 9*time.Second)
			_, _ = c.Send(ctx, "d", Batch{})
			cancel()
			if tries := cluster.tries.Load(); i == 0 && tries != 4 {
				t.Errorf("the first batch tried %d addresses of 4", tries)
			}
		}
		if tries := cluster.tries.Load(); tries > batches+batches/callsPerRetry+savedRetries {
			t.Errorf("%d batches made %d tries before the cluster had asked for any", batches, tries)
		}
	})
}

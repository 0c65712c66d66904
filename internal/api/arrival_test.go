package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"strconv"
	"testing"
	"time"
	"unsafe"

	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/test/isolate"
)

// beforeAStep returns what time.Now would have returned if the wall clock had since been set forward.
// Package time offers no way to move one of its two readings alone.
func beforeAStep(t *testing.T, step time.Duration) time.Time {
	then := time.Now().Add(-step)
	(*struct {
		wall   uint64
		steady time.Duration
	})(unsafe.Pointer(&then)).steady += step
	if time.Since(then) >= step || clock.Age(then) < step {
		t.Skip("time.Time has another layout")
	}
	return then
}

// TK1.
func TestAStepOfTheProxysClockMakesNoRequestYounger(t *testing.T) {
	began := time.Now()
	heard := beforeAStep(t, 9*time.Minute)
	conn := &timedConn{dialedAt: heard}
	conn.heardAt.Store(&heard)
	ctx := context.WithValue(t.Context(), exchangeKey{}, &exchange{began: time.Now()})
	out := TellArrival(httptest.NewRequestWithContext(ctx, http.MethodDelete, "/v1/datasets/d", nil), false)
	httptrace.ContextClientTrace(out.Context()).GotConn(httptrace.GotConnInfo{Conn: conn})
	sinceOpen, err := strconv.ParseInt(out.Header.Get(sinceOpenHeader), 10, 64)
	if open := time.Since(began).Milliseconds(); err != nil || sinceOpen > open {
		t.Errorf("the request is said to have come after %d ms, on a connection that is %d ms old: %v", sinceOpen, open, err)
	}
	if out.Header.Get("Connection") != "close" {
		t.Error("the connection is kept, although its age is in doubt")
	}
}

// TK1. To a process, its machine's sleep looks like a step of the wall clock.
func TestASleepOfTheNodesMachineMakesNoRequestYounger(t *testing.T) {
	isolate.ExpectFailure(t, "TK1", isolate.Limits{}, func(t *testing.T) {
		const slept = time.Hour // far more than this test can be held up for
		ctx := context.WithValue(t.Context(), acceptedKey{}, beforeAStep(t, slept))
		r := httptest.NewRequestWithContext(ctx, http.MethodDelete, "/v1/datasets/d", nil)
		r.Header.Set(sinceOpenHeader, "0")
		if held := heldFor(r); held < slept {
			t.Errorf("a request that came as the connection opened, before the sleep, is taken to have waited %v", held)
		}
	})
}

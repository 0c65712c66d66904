package httpserver

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"strconv"
	"testing"
	"time"
	"unsafe"

	"github.com/lanternwatch/shardlog/internal/clock"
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
	const slept = time.Hour // far more than this test can be held up for
	accepted := beforeAStep(t, slept)
	node := httptest.NewUnstartedServer(nil)
	node.Config = New(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		earliest, _ := clock.ArrivalOf(r.Context()).Between()
		fmt.Fprint(w, clock.Age(earliest) >= slept)
	}), 0, nil, slog.New(slog.DiscardHandler))
	connContext := node.Config.ConnContext
	node.Config.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		return context.WithValue(connContext(ctx, conn), acceptedKey{}, accepted)
	}
	node.Start()
	defer node.Close()
	// Only a proxy's request is dated by its connection. This one came as that opened, before the sleep.
	for sinceOpen, want := range map[string]bool{"0": true, "": false} {
		r, _ := http.NewRequest(http.MethodDelete, node.URL+"/v1/datasets/d", nil)
		r.Header.Set(sinceOpenHeader, sinceOpen)
		reply, err := node.Client().Do(r)
		if err != nil {
			t.Fatal(err)
		}
		isOld, _ := io.ReadAll(reply.Body)
		reply.Body.Close()
		if string(isOld) != fmt.Sprint(want) || reply.Close != want {
			t.Errorf("with %q: taken for old: %s, connection closed: %v", sinceOpen, isOld, reply.Close)
		}
	}
}

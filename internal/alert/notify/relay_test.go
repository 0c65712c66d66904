package notify

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwatch/shardlog/internal/rules"
)

// path is a node's way to a receiver, which replies after a delay.
type path struct {
	delay  time.Duration
	status int
	// dialErr is what a new connection gets. If it is context.DeadlineExceeded, packets are dropped.
	dialErr error
	calls   atomic.Int32
}

func (p *path) dial(ctx context.Context, _, _ string) (net.Conn, error) {
	if errors.Is(p.dialErr, context.DeadlineExceeded) {
		<-ctx.Done()
	}
	conn, _ := net.Pipe()
	return conn, p.dialErr
}

func (p *path) RoundTrip(request *http.Request) (*http.Response, error) {
	if _, err := p.dial(request.Context(), "", ""); err != nil {
		return nil, err
	}
	time.Sleep(p.delay)
	p.calls.Add(1)
	w := httptest.NewRecorder()
	w.WriteHeader(p.status)
	return w.Result(), nil
}

func TestAnotherNodeCallsATargetThatThisOneCannotReach(t *testing.T) {
	for name, test := range map[string]struct {
		own, other *path
		relayed    int32
		within     time.Duration
		taken      bool
	}{
		"dropped":      {&path{dialErr: context.DeadlineExceeded}, &path{status: 200}, 3, 3 * time.Second, true},
		"rejected":     {&path{dialErr: &net.OpError{Err: errors.New("refused")}}, &path{status: 200}, 3, 0, true},
		"and refusing": {&path{dialErr: context.DeadlineExceeded}, &path{status: 429}, 3, 3 * time.Second, false},
		"slow":         {&path{delay: 5 * time.Second, status: 200}, &path{status: 200}, 0, 15 * time.Second, true},
		"refusing":     {&path{status: 500}, &path{status: 200}, 0, 0, false},
		"not allowed":  {&path{dialErr: errNotAllowed}, &path{status: 200}, 0, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, began := NewClientOver(test.own), time.Now()
				c.dial, c.Relay = test.own.dial, NewClientOver(test.other).PostRelayed
				for range 3 {
					ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
					err := c.Send(ctx, rules.Address{Type: Webhook, URL: "http://hook/"}, []Message{firing("{}", "{}", nil)}, began, false)
					cancel()
					if (err == nil) != test.taken {
						t.Errorf("got %v", err)
					}
				}
				if relayed := test.other.calls.Load(); relayed != test.relayed || time.Since(began) > test.within {
					t.Errorf("%d calls were relayed, and all took %v", relayed, time.Since(began))
				}
			})
		})
	}
}

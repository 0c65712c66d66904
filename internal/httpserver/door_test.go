package httpserver

import (
	"bufio"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/lanternwatch/shardlog/client/affinity"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
)

// shutDoor refuses every request for the path /refused.
type shutDoor struct{}

func (shutDoor) IsShedding() bool { return true }

func (shutDoor) RefusalGap() time.Duration { return 0 }

func (shutDoor) Refuse(h *fasthttp.RequestHeader) (Refusal, bool) {
	return Refusal{JSON: []byte("{}"), RetrySeconds: 7, Hint: &affinity.Hint{To: "a", From: "b", Parts: 1}}, string(h.RequestURI()) == "/refused"
}

// onePipe accepts one connection.
type onePipe chan net.Conn

func (l onePipe) Accept() (net.Conn, error) {
	if conn, open := <-l; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l onePipe) Close() error   { close(l); return nil }
func (l onePipe) Addr() net.Addr { return nil }

func post(path, header, body string) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: x\r\n%sContent-Length: %d\r\n\r\n%s", path, header, len(body), body)
}

func TestTheDoorTakesOnlyWholeRequestsAndKeepsRepliesInOrder(t *testing.T) {
	refused, served := post("/refused", "", "a"), post("/served", "", "a")
	disguised := post("/served", "", refused)
	for name, c := range map[string]struct {
		writes []string
		want   string
	}{
		"in turn":                     {[]string{refused, refused, served, refused}, "429 429 200 429"},
		"in two pieces":               {[]string{refused[:30], refused[30:], refused}, "200 429"},
		"its body apart":              {[]string{refused[:len(refused)-1], "a", refused}, "200 429"},
		"pipelined":                   {[]string{refused + served, refused}, "200 200 429"},
		"a body that is a request":    {[]string{strings.TrimSuffix(disguised, refused), refused, refused}, "200 429"},
		"the same, after a pipeline":  {[]string{served + strings.TrimSuffix(disguised, refused), refused, refused}, "200 200 429"},
		"chunked":                     {[]string{"POST /refused HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\n\r\n"}, "200"},
		"the connection's last":       {[]string{post("/refused", "Connection: close\r\n", "a")}, "200"},
		"one that expects a go-ahead": {[]string{post("/refused", "Expect: 100-continue\r\n", "a")}, "100 200"},
	} {
		simtime.Test(t, func(t *testing.T) {
			server := New(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) }), 0, nil, slog.New(slog.DiscardHandler))
			SetDoor(server, shutDoor{})
			near, far := net.Pipe()
			listener := make(onePipe, 1)
			listener <- far
			go server.Serve(NewListener(listener, nil))
			defer server.Close()
			statuses := make(chan string)
			go func() {
				var got []string
				defer func() { statuses <- strings.Join(got, " ") }()
				for replies := bufio.NewReader(near); ; {
					reply, err := http.ReadResponse(replies, nil)
					if err != nil {
						return
					}
					body, _ := io.ReadAll(reply.Body)
					got = append(got, fmt.Sprint(reply.StatusCode))
					if h := reply.Header; reply.StatusCode == http.StatusTooManyRequests && (string(body) != "{}" || h.Get("Retry-After") != "7" || h.Get(affinity.Header) != "a b 1") {
						t.Errorf("%s: a refusal has %v and %q", name, h, body)
					}
				}
			}()
			// A connection's first request always reaches the handler.
			for _, piece := range append([]string{refused}, c.writes...) {
				_, _ = io.WriteString(near, piece) // The statuses show a failure.
				synctest.Wait()
			}
			near.Close()
			if got := <-statuses; got != "200 "+c.want {
				t.Errorf("%s: got %s, want 200 %s", name, got, c.want)
			}
		})
	}
}

// busyDoor allows a refusal each millisecond.
type busyDoor struct{ shutDoor }

func (busyDoor) RefusalGap() time.Duration { return time.Millisecond }

func TestNewcomersWaitOnlyWhileRefusalsDo(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		d, began := &keptDoor{Door: busyDoor{}}, time.Now()
		for range 100 {
			d.awaitTurn()
		}
		if d.newcomerGap() != 0 || time.Since(began) != 0 {
			t.Error("a burst of refusals was paced")
		}
		var refusals sync.WaitGroup
		for range 1150 {
			refusals.Go(d.awaitTurn)
		}
		synctest.Wait()
		if d.newcomerGap() == 0 || !d.mayClose() || d.mayClose() {
			t.Error("newcomers are not paced while refusals wait")
		}
		refusals.Wait()
		if took := time.Since(began); took < time.Second || took > time.Second+coalesceFor {
			t.Errorf("the refusals took %v", took)
		}
	})
}

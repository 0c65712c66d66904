package httpserver

import (
	"bytes"
	"encoding/binary"
	"io"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/simtime"
)

// pipes is a listener whose callers read whatever they are sent.
type pipes struct {
	arriving chan net.Conn
	open     atomic.Int32
}

func (p *pipes) Accept() (net.Conn, error) {
	if conn, ok := <-p.arriving; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (p *pipes) Close() error   { close(p.arriving); return nil }
func (p *pipes) Addr() net.Addr { return &net.TCPAddr{} }

// send opens a connection, and returns once the server has done all that it can with the bytes.
func (p *pipes) send(writes ...[]byte) net.Conn {
	near, far := net.Pipe()
	p.open.Add(1)
	go func() {
		io.Copy(io.Discard, near)
		p.open.Add(-1)
	}()
	p.arriving <- far
	go func() {
		for _, data := range writes {
			near.Write(data)
		}
	}()
	synctest.Wait()
	return near
}

func serveOnPipes(t *testing.T, h http.HandlerFunc, log *slog.Logger) *pipes {
	p := &pipes{arriving: make(chan net.Conn)}
	server := New(h, 128<<20, nil, log)
	go server.Serve(NewListener(p, nil))
	t.Cleanup(func() {
		server.Close()
		time.Sleep(time.Minute) // for reads that are being held back
	})
	return p
}

func frame(kind, flags byte, stream uint32, body ...byte) []byte {
	head := binary.BigEndian.AppendUint32(nil, uint32(len(body))<<8|uint32(kind))
	return append(binary.BigEndian.AppendUint32(append(head, flags), stream), body...)
}

// stalledStreams opens HTTP/2 with no window for replies, and sends GETs with further HPACK fields.
func stalledStreams(streams uint32, fields ...byte) []byte {
	const headers, settings, endOfBoth = 1, 4, 5
	data := append([]byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"), frame(settings, 0, 0, 0, 4, 0, 0, 0, 0)...)
	data = append(data, frame(settings, 1, 0)...)
	for i := range streams {
		data = append(data, frame(headers, endOfBoth, 2*i+1, append([]byte("\x82\x86\x84\x01\x01x"), fields...)...)...)
	}
	return data
}

func TestRepliesThatNobodyTakesAreBounded(t *testing.T) {
	for name, hasToken := range map[string]bool{"a stranger": false, "a tenant past its share": true} {
		t.Run(name, func(t *testing.T) {
			simtime.Test(t, func(t *testing.T) {
				p := serveOnPipes(t, func(w http.ResponseWriter, r *http.Request) {
					if hasToken {
						Authenticated(r.Context())
						CountRequest(r.Context(), 1)
					}
					http.Error(w, "no", http.StatusTooManyRequests)
				}, slog.New(slog.DiscardHandler))
				for range 30 {
					p.send(stalledStreams(maxStreams))
				}
				if held := int(p.open.Load()) * maxStreams; held == 0 || held > 2*ConnectionLimit(128<<20) {
					t.Errorf("%d streams are waiting", held)
				}
			})
		})
	}
}

func TestHeaderLinesAreBoundedOverHTTP2(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		var served atomic.Int32
		p := serveOnPipes(t, func(http.ResponseWriter, *http.Request) { served.Add(1) }, slog.New(slog.DiscardHandler))
		const acceptEncoding = 0x90
		p.send(stalledStreams(1, slices.Repeat([]byte{acceptEncoding}, maxHeaderLines)...))
		p.send(stalledStreams(1, slices.Repeat([]byte{acceptEncoding}, maxHeaderLines+1)...))
		if served.Load() != 1 || p.open.Load() != 1 {
			t.Errorf("%d requests were served, and %d connections are open", served.Load(), p.open.Load())
		}
	})
}

func TestStrangersCannotFillTheLog(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		var logged bytes.Buffer
		log := slog.New(slog.NewTextHandler(&logged, nil))
		errorLog := New(nil, 0, nil, log).ErrorLog
		for range 100 {
			errorLog.Print(strings.Repeat("x", 60_000))
		}
		if logged.Len() == 0 || logged.Len() > 2*maxComplaintBytes {
			t.Errorf("%d bytes were logged at one moment", logged.Len())
		}
	})
}

func TestABodyIsNotReadAheadWhileItsTokenIsChecked(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		checked, read := make(chan struct{}), make(chan int64)
		p := serveOnPipes(t, func(_ http.ResponseWriter, r *http.Request) {
			<-checked
			n, _ := io.Copy(io.Discard, r.Body)
			read <- n
		}, slog.New(slog.DiscardHandler))
		const data, headers, endOfStream, endOfHeaders, frames, frameBytes = 0, 1, 1, 4, 50, 16_000
		conn := p.send(append(stalledStreams(0), frame(headers, endOfHeaders, 1, []byte("\x83\x86\x84\x01\x01x")...)...))
		var sent atomic.Int64
		go func() {
			for range frames {
				conn.Write(frame(data, 0, 1, make([]byte, frameBytes)...))
				sent.Add(frameBytes)
			}
			conn.Write(frame(data, endOfStream, 1))
		}()
		synctest.Wait()
		if sent.Load() > 2*maxAheadBytes {
			t.Errorf("%d bytes were taken in", sent.Load())
		}
		close(checked)
		if n := <-read; n != frames*frameBytes {
			t.Errorf("the handler then got %d bytes", n)
		}
	})
}

func TestNoMoreStreamsAreReadWhileTooManyWaitToBeRefused(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		var begun atomic.Int64
		refuse := make(chan struct{})
		defer close(refuse)
		p := serveOnPipes(t, func(http.ResponseWriter, *http.Request) { begun.Add(1); <-refuse }, slog.New(slog.DiscardHandler))
		for range 30 {
			opening := stalledStreams(0)
			p.send(opening, stalledStreams(maxStreams)[len(opening):])
		}
		if limit := int64(ConnectionLimit(128 << 20)); begun.Load() > limit+maxStreams {
			t.Errorf("%d streams have begun, where the limit is %d", begun.Load(), limit)
		}
	})
}

func TestABrokenConnectionLeavesNoMemoryBehind(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		live := func() int64 {
			var stats runtime.MemStats
			runtime.GC()
			runtime.GC() // for what is pooled
			runtime.ReadMemStats(&stats)
			return int64(stats.HeapAlloc)
		}
		p := serveOnPipes(t, http.NotFound, slog.New(slog.DiscardHandler))
		const connections, unknownKind, frameBytes = 500, 99, 16_000
		data := append(stalledStreams(1), frame(unknownKind, 0, 0, make([]byte, frameBytes)...)...)
		before := live()
		for range connections {
			p.send(data).Close()
		}
		synctest.Wait()
		if each := (live() - before) / connections; each > frameBytes*3/4 {
			t.Errorf("each has left %d bytes", each)
		}
	})
}

func TestIdleConnectionsAreClosed(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		p := serveOnPipes(t, func(_ http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/slow" {
				time.Sleep(2 * IdleTimeout)
			}
		}, slog.New(slog.DiscardHandler))
		p.send(stalledStreams(1))
		p.send([]byte("GET / HTTP/1.1\r\nHost: x\r\n\r\n"))
		p.send([]byte("GET / HTTP/1.1\r\nHost: x\r\n\r\nGET /slow HTTP/1.1\r\nHost: x\r\n\r\n"))
		for _, step := range []struct {
			wait time.Duration
			open int32
		}{{IdleTimeout - time.Second, 3}, {2 * time.Second, 1}, {2 * IdleTimeout, 0}} {
			time.Sleep(step.wait)
			if open := p.open.Load(); open != step.open {
				t.Errorf("%d are open, and not %d", open, step.open)
			}
		}
	})
}

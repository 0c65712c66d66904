package rpc

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

var testConfig = Config{Cluster: "c1", Secret: "hush"}

type fixture struct {
	*Server
	addr   string
	echoes atomic.Int64
}

func serve(t testing.TB, cfg Config) *fixture {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	f := &fixture{Server: NewServer(cfg, slog.New(slog.DiscardHandler)), addr: l.Addr().String()}
	f.Handle("echo", func(_ context.Context, req []byte) ([]byte, error) {
		f.echoes.Add(1)
		return req, nil
	})
	done := make(chan error)
	go func() { done <- f.Serve(t.Context(), l) }()
	t.Cleanup(func() {
		if err := <-done; err != nil || f.heldBytes.Load() != 0 {
			t.Errorf("Serve: %v, with %d bytes still held", err, f.heldBytes.Load())
		}
	})
	return f
}

func newPool(t testing.TB, cfg Config) *Pool {
	p := NewPool(cfg)
	t.Cleanup(p.Close)
	return p
}

// tampered passes each write through a function first.
type tampered struct {
	net.Conn
	write func([]byte) []byte
}

func (c tampered) Write(p []byte) (int, error) {
	_, err := c.Conn.Write(c.write(bytes.Clone(p)))
	return len(p), err
}

func tampering(write func([]byte) []byte) Config {
	cfg := testConfig
	cfg.Dial = func(_ context.Context, addr string) (net.Conn, error) {
		nc, err := net.Dial("tcp", addr)
		return tampered{nc, write}, err
	}
	return cfg
}

func TestConcurrentCallsOfEverySize(t *testing.T) {
	f, p := serve(t, testConfig), newPool(t, testConfig)
	var wg sync.WaitGroup
	for range 4 {
		for _, n := range []int{0, 1, copyBytes + 1, smallBytes, smallBytes + 1, chunkBytes, 2 * chunkBytes, 3<<20 + 7} {
			wg.Go(func() {
				req := make([]byte, n)
				rand.Read(req)
				got, err := p.Call(t.Context(), f.addr, "echo", req[:n/3], nil, req[n/3:], nil)
				if err != nil || !bytes.Equal(got, req) {
					t.Errorf("%d bytes: got %d, %v", n, len(got), err)
				}
			})
		}
	}
	wg.Wait()
	if l, _ := p.connect(t.Context(), f.addr); l.out.queuedBytes() != 0 {
		t.Errorf("backlog is %d when idle", l.out.queuedBytes())
	}
}

func TestErrorsDeadlinesAndCancellation(t *testing.T) {
	f, p := serve(t, testConfig), newPool(t, testConfig)
	entered, ended := make(chan bool, 1), make(chan error, 1)
	f.Handle("fail", func(context.Context, []byte) ([]byte, error) { return nil, Errorf(CodeUser+1, "no") })
	f.Handle("wait", func(ctx context.Context, _ []byte) ([]byte, error) {
		_, hasDeadline := ctx.Deadline()
		entered <- hasDeadline
		<-ctx.Done()
		ended <- ctx.Err()
		return nil, ctx.Err()
	})
	if _, err := p.Call(t.Context(), f.addr, "fail"); CodeOf(err) != CodeUser+1 || err.Error() != "no" {
		t.Errorf("fail: %v", err)
	}
	if _, err := p.Call(t.Context(), f.addr, "absent", make([]byte, 4<<20)); CodeOf(err) != CodeNoMethod {
		t.Errorf("absent: %v", err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	go func() {
		if !<-entered {
			t.Error("the deadline did not reach the handler")
		}
		cancel()
	}()
	if _, err := p.Call(ctx, f.addr, "wait"); !errors.Is(err, context.Canceled) || <-ended != context.Canceled {
		t.Errorf("wait: %v", err)
	}
}

func TestStrangersAreRefused(t *testing.T) {
	f := serve(t, testConfig)
	for _, cfg := range []Config{{Cluster: "c2", Secret: "hush"}, {Cluster: "c1", Secret: "guess"}} {
		if _, err := newPool(t, cfg).Call(t.Context(), f.addr, "echo"); !errors.Is(err, ErrRefused) || !errors.Is(err, ErrNotSent) {
			t.Errorf("%+v: %v", cfg, err)
		}
	}
	unproved := header{kind: kindCall, method: methodID("echo")}.append(nil)
	huge := header{kind: kindRaw, size: 1 << 20}.append(nil)
	for _, junk := range [][]byte{bytes.Repeat([]byte("GET / "), 10), unproved, huge} {
		nc, err := net.Dial("tcp", f.addr)
		if err != nil {
			t.Fatal(err)
		}
		nc.Write(junk)
		io.Copy(io.Discard, nc) // until the server hangs up
		nc.Close()
	}
	if f.echoes.Load() != 0 {
		t.Error("a stranger reached a handler")
	}
}

func TestDamagedOrOversizedFramesReachNoHandler(t *testing.T) {
	f := serve(t, testConfig)
	req := []byte("payload")
	for i := range headerBytes + len(req) + 1 {
		p := newPool(t, tampering(func(b []byte) []byte {
			if !bytes.HasSuffix(b, req) {
				return b
			}
			if i == len(b) {
				return header{kind: kindCall, method: methodID("echo"), total: MaxMessageBytes + 1}.append(nil)
			}
			b[i] ^= 0x10
			return b
		}))
		if _, err := p.Call(t.Context(), f.addr, "echo", req); !errors.Is(err, ErrUnreachable) {
			t.Errorf("byte %d: %v", i, err)
		}
	}
	if f.echoes.Load() != 0 {
		t.Error("damaged bytes reached a handler")
	}
}

func TestSmallCallOvertakesLargeOne(t *testing.T) {
	f := serve(t, testConfig)
	var chunks atomic.Int64
	begun, overtaken := make(chan struct{}), make(chan struct{})
	p := newPool(t, tampering(func(b []byte) []byte {
		if len(b) == chunkBytes {
			if chunks.Add(1) == 1 {
				close(begun)
			}
			select {
			case <-overtaken:
			case <-time.After(100 * time.Millisecond):
			}
		}
		return b
	}))
	var wg sync.WaitGroup
	wg.Go(func() { p.Call(t.Context(), f.addr, "echo", make([]byte, 100*chunkBytes)) })
	<-begun
	if _, err := p.Call(t.Context(), f.addr, "echo"); err != nil || chunks.Load() == 100 {
		t.Errorf("small call: %v, after %d chunks", err, chunks.Load())
	}
	close(overtaken)
	wg.Wait()
}

func TestSilentPeerIsGivenUpAndFoundAgain(t *testing.T) {
	f := serve(t, testConfig)
	var cut atomic.Bool
	cfg := tampering(func(b []byte) []byte {
		if cut.Load() {
			return nil
		}
		return b
	})
	cfg.DeadAfter = time.Second
	p := newPool(t, cfg)
	f.Handle("slow", func(context.Context, []byte) ([]byte, error) {
		time.Sleep(2 * cfg.DeadAfter)
		return nil, nil
	})
	if _, err := p.Call(t.Context(), f.addr, "slow"); err != nil {
		t.Fatalf("a slow handler is not a dead peer: %v", err)
	}
	cut.Store(true)
	if _, err := p.Call(t.Context(), f.addr, "echo"); !errors.Is(err, errSilent) {
		t.Fatalf("first call: %v", err)
	}
	if _, err := p.Call(t.Context(), f.addr, "echo"); !errors.Is(err, ErrNotSent) || !p.Suspect(f.addr) {
		t.Fatalf("second call: %v", err)
	}
	cut.Store(false)
	for err := ErrUnreachable; err != nil; time.Sleep(10 * time.Millisecond) {
		_, err = p.Call(t.Context(), f.addr, "echo")
	}
}

func TestConnOverTLS(t *testing.T) {
	cfg := configWithTLS()
	f := serve(t, cfg)
	f.HandleConn("twice", func(_ context.Context, c *Conn) {
		for frame, err := c.Recv(); err == nil; frame, err = c.RecvInto(frame) {
			c.Send(frame, frame)
		}
	})
	if _, err := Dial(t.Context(), cfg, f.addr, "other"); !errors.Is(err, ErrRefused) {
		t.Errorf("unknown service: %v", err)
	}
	c, err := Dial(t.Context(), cfg, f.addr, "twice")
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	for _, n := range []int{5, 0, 1 << 20} {
		c.Send(bytes.Repeat([]byte{7}, n))
		if got, err := c.Recv(); err != nil || !bytes.Equal(got, bytes.Repeat([]byte{7}, 2*n)) {
			t.Errorf("%d bytes: got %d, %v", n, len(got), err)
		}
	}
}

func TestSizeClasses(t *testing.T) {
	sizes := map[int]int{}
	for n := 1; n <= MaxMessageBytes; n += 1 + n/37 {
		class, size := sizeClass(n)
		if again, _ := sizeClass(size); size < n || again != class || sizes[class] != 0 && sizes[class] != size {
			t.Fatalf("%d bytes: class %d of %d", n, class, size)
		}
		sizes[class] = size
	}
}

func BenchmarkCall(b *testing.B) {
	for name, n := range map[string]int{"200B": 200, "30KB": 30_000, "8MB": 8 << 20} {
		b.Run(name, func(b *testing.B) {
			f, p, req := serve(b, testConfig), newPool(b, testConfig), make([]byte, n)
			f.HandleBorrowing("sink", func(context.Context, []byte) (Reply, error) { return Reply{}, nil })
			b.SetBytes(int64(n))
			b.SetParallelism(32)
			b.ReportAllocs()
			b.RunParallel(func(pb *testing.PB) {
				for pb.Next() {
					if _, err := p.Call(b.Context(), f.addr, "sink", req); err != nil {
						b.Error(err)
					}
				}
			})
		})
	}
}

package socket

import (
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func newPoller(t *testing.T, period time.Duration) *Poller {
	p, err := NewPoller(period)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(p.Close)
	return p
}

func adoptedPair(t *testing.T, p *Poller) (*polledConn, *net.TCPConn) {
	near, far := tcpPair(t)
	c := p.Adopt(near).(*polledConn)
	t.Cleanup(func() { c.Close() })
	return c, far
}

func TestAnAdoptedConnectionActsAsTheOriginal(t *testing.T) {
	p := newPoller(t, time.Millisecond)
	for _, coalescing := range []bool{false, true} {
		testConn(t, func(near *net.TCPConn) net.Conn {
			c := p.Adopt(near)
			c.(Coalescer).SetCoalescing(coalescing)
			return c
		})
	}
}

// sendToWaiting sends a byte to a read that has found nothing. The result is closed when the read has it.
func sendToWaiting(t *testing.T, c *polledConn, far net.Conn) <-chan struct{} {
	read := make(chan struct{})
	go func() {
		defer close(read)
		if _, err := c.Read(make([]byte, 1)); err != nil {
			t.Error(err)
		}
	}()
	for waiting := false; !waiting; time.Sleep(time.Millisecond) {
		c.mu.Lock()
		waiting = c.reading.waiting
		c.mu.Unlock()
	}
	far.Write([]byte("a"))
	return read
}

func TestOnlyACoalescingReadWaitsForTheTick(t *testing.T) {
	const never = 200 * 365 * 24 * time.Hour
	p := newPoller(t, never)
	c, far := adoptedPair(t, p)
	other, otherFar := adoptedPair(t, p)
	c.SetCoalescing(true)
	<-sendToWaiting(t, c, far) // A quiet poller does not wait.
	for _, end := range []func(){func() { c.SetCoalescing(false) }, p.StopCoalescing} {
		c.SetCoalescing(true)
		held := sendToWaiting(t, c, far)
		<-sendToWaiting(t, other, otherFar)
		<-sendToWaiting(t, other, otherFar)
		select {
		case <-held:
			t.Error("a read came before the tick")
		default:
		}
		end()
		<-held
	}
	p.Close()
	<-sendToWaiting(t, c, far)
	<-sendToWaiting(t, c, far)
	if late, _ := tcpPair(t); p.Adopt(late) != TCP(late) {
		t.Error("a closed poller adopted a connection")
	}
}

func TestNoWakeUpIsLost(t *testing.T) {
	p := newPoller(t, time.Millisecond)
	var all sync.WaitGroup
	for range 100 {
		c, far := adoptedPair(t, p)
		all.Go(func() {
			io.Copy(c, c)
			c.CloseWrite()
		})
		all.Go(func() {
			for range 50 {
				far.Write([]byte("a"))
				c.SetCoalescing(rand.N(2) == 0)
				c.SetDeadline(time.Now().Add(time.Hour).Truncate(time.Millisecond))
				if _, err := far.Read(make([]byte, 1)); err != nil {
					t.Error(err)
				}
			}
			far.CloseWrite()
			if _, err := far.Read(make([]byte, 1)); err != io.EOF {
				t.Errorf("the echo ended with %v", err)
			}
		})
	}
	all.Wait()
}

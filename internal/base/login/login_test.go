package login

import (
	"net"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/simtime"
)

type fakeConn struct {
	net.Conn
	closed bool
}

func (c *fakeConn) Close() error {
	c.closed = true
	return nil
}

func TestANewcomerReplacesTheOldestStrangerAfterItsGrace(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		q, start := NewQueue(2), time.Now()
		var oldest, second, newcomer fakeConn
		q.Add(&oldest)
		q.Add(&second)
		q.Add(&newcomer)
		if !oldest.closed || second.closed || newcomer.closed {
			t.Errorf("closed: oldest %t, second %t, newcomer %t", oldest.closed, second.closed, newcomer.closed)
		}
		if waited := time.Since(start); waited < grace {
			t.Errorf("the oldest had only %v to log in", waited)
		}
	})
}

func TestAConnectionThatLoggedInIsNeverClosed(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		q := NewQueue(1)
		var client, stranger fakeConn
		done := q.Add(&client)
		done()
		q.Add(&stranger)
		done() // must not give up the stranger's place
		q.Add(&fakeConn{})
		if client.closed || !stranger.closed {
			t.Errorf("closed: client %t, stranger %t", client.closed, stranger.closed)
		}
	})
}

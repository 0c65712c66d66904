package httpserver

import (
	"net/http"
)

// HTTP/1.0, which nginx speaks to its upstreams by default, has no chunks. A reply of unknown length ends
// when the connection does, so after an orderly close a part would pass for the whole. Until the
// reply is complete the socket is therefore set to reset when closed, which holds even if the process is killed.

// heldBackBytes is how much of a reply net/http holds back, to send it with a Content-Length if no more follows.
const heldBackBytes = 2048

// serveUnframed serves a request over HTTP/1.0. If the handler panics, as it does to break a reply off, the connection is reset.
func (x *exchange) serveUnframed(h http.Handler, r *http.Request, conn *headerConn) {
	conn.setMidReply(true)
	h.ServeHTTP(x, r)
	if x.written <= heldBackBytes || x.control.Flush() == nil {
		conn.setMidReply(false)
	}
}

func (c *headerConn) setMidReply(mid bool) {
	if c.dated == nil {
		return
	}
	c.midReply.Store(mid)
	linger := -1
	if mid {
		linger = 0
	}
	_ = c.dated.tcp.SetLinger(linger) // fails only if it is closed
}

// Close leaves out TLS's goodbye in the middle of a reply, since that is an orderly end too.
func (c *headerConn) Close() error {
	if c.midReply.Load() {
		return c.dated.Close()
	}
	return c.Conn.Close()
}

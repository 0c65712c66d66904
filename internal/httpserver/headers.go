package httpserver

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
)

// net/http bounds a request's header only in bytes, and takes over a hundred bytes for each line
// however short. A stranger who sent thousands of lines on every connection, and never the last,
// would hold ten times what the connections are counted for.
// HTTP/2 allows a thousand, for each stream, so there they are counted once the header is whole.

// maxHeaderLines is several times what a browser sends through a few proxies.
const maxHeaderLines = 128

var errTooManyHeaderLines = errors.New("the request has too many header lines")

func headerFields(header http.Header) (n int) {
	for _, values := range header {
		n += len(values)
	}
	return n
}

// NewListener wraps a TCP listener for a server from New. config is nil without TLS.
//
// Lines can be counted only inside TLS, so the server never sees a *tls.Conn. It tells HTTP/2 by
// its preface, as it does without TLS, and the handshake is part of the wait for the first header.
func NewListener(tcp net.Listener, config *tls.Config) net.Listener {
	if plain, ok := tcp.(*net.TCPListener); ok {
		tcp = newDatingListener(plain, nil)
	}
	return headerListener{tcp, config}
}

type headerListener struct {
	net.Listener
	config *tls.Config
}

func (l headerListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	dated, _ := conn.(*datedConn)
	if l.config != nil {
		conn = tls.Server(conn, l.config)
	}
	c := &headerConn{Conn: conn, dated: dated}
	c.started.L = &c.mu
	return c, nil
}

// headerConn fails a read that brings one line too many of a header. Over HTTP/2, where
// net/http reads on whatever the handlers do, it also holds reads back until they catch up.
type headerConn struct {
	net.Conn
	dated *datedConn // nil unless it is over TCP
	// midReply is set while an orderly close would pass for the end of a reply: see http10.go.
	midReply atomic.Bool
	// door may be nil. betweenRequests is set from the end of a request over HTTP/1 to the start of the next: see door.go.
	door            *keptDoor
	betweenRequests atomic.Bool
	// unread is what the door has read ahead of net/http, and unreadErr what came after that. They and wasRead belong to the reader.
	unread    []byte
	unreadErr error
	wasRead   bool

	mu     sync.Mutex
	header headerLines
	// server is set once the server knows of the connection.
	server *connections
	// unstarted counts the HTTP/2 bodies that no handler has yet begun to read or refused,
	// and ahead the bytes read since there have been any. started is signalled when there are none.
	unstarted, ahead int
	started          sync.Cond
}

// maxAheadBytes takes the place of HTTP/2's window of a megabyte, which every stranger could
// fill while its token is checked, and that takes seconds if the control log is slow.
const maxAheadBytes = 32 << 10

// expectBody counts a body as unstarted until start is called, which it must be.
func (c *headerConn) expectBody() (start func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unstarted++
	return sync.OnceFunc(func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.unstarted--
		if c.unstarted == 0 {
			c.ahead = 0
			c.started.Broadcast()
		}
	})
}

func (c *headerConn) awaitHandlers() {
	c.mu.Lock()
	for c.ahead > maxAheadBytes {
		c.started.Wait()
	}
	server, multiplexed := c.server, c.header.http2
	c.mu.Unlock()
	if multiplexed && server != nil {
		server.awaitStreams()
	}
}

func (c *headerConn) Read(p []byte) (int, error) {
	c.awaitHandlers()
	n, err := c.readPastDoor(p)
	if notTLS, ok := errors.AsType[tls.RecordHeaderError](err); ok && notTLS.Conn != nil {
		_, _ = io.WriteString(notTLS.Conn, "HTTP/1.0 400 Bad Request\r\n\r\nClient sent an HTTP request to an HTTPS server.\n")
		_ = notTLS.Conn.Close() // The sender is no client, or will be told again.
	}
	if errors.Is(err, os.ErrDeadlineExceeded) && c.awaitsHeader() {
		_ = c.Close() // or net/http would take half a line for a malformed one, and no sender retries its 400
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.unstarted > 0 {
		c.ahead += n
	}
	if !c.header.add(p[:n]) {
		return 0, errTooManyHeaderLines
	}
	return n, err
}

func (c *headerConn) awaitsHeader() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.header.ended
}

// CloseWrite lets net/http end a reply in good order before it closes a connection with input unread.
func (c *headerConn) CloseWrite() error {
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}

// noteState is called with each change of the connection's state.
func (c *headerConn) noteState(server *connections, state http.ConnState) {
	if c.dated != nil && state != http.StateNew {
		c.dated.setQuiet(state == http.StateIdle)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.server = server
	switch {
	case c.header.http2:
	case state == http.StateIdle:
		c.header = headerLines{}
		c.betweenRequests.Store(true)
	case state == http.StateActive:
		c.header.ended = true // It may have been read along with the last request.
	}
}

// headerLines counts the lines of one request's header, up to the empty one that ends it.
type headerLines struct {
	lines int
	// length is that of the current line so far, and start has its first bytes.
	length int
	start  [len(http2Start)]byte
	// http2 is set if the connection will carry no further header in lines.
	ended, http2 bool
}

const http2Start = "PRI * HTTP/2.0"

// add reports whether the header is still within its limit.
func (h *headerLines) add(data []byte) bool {
	for len(data) > 0 && !h.ended && h.lines <= maxHeaderLines {
		part, rest, whole := bytes.Cut(data, []byte("\n"))
		copy(h.start[min(h.length, len(h.start)):], part)
		h.length += len(part)
		if whole {
			h.endLine()
		}
		data = rest
	}
	return h.lines <= maxHeaderLines
}

func (h *headerLines) endLine() {
	start := string(h.start[:min(h.length, len(h.start))])
	h.length = 0
	if start == "" || start == "\r" {
		h.ended = h.lines > 0 // An empty line before the request's first is allowed.
		return
	}
	h.http2 = h.lines == 0 && start == http2Start // The preface has no second line.
	h.lines++
}

package httpserver

import (
	"bufio"
	"bytes"
	"context"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/lanternwatch/shardlog/client/affinity"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/socket"
)

// For a small batch net/http costs as much as all the rest of an ingest node's work, and an overloaded node refuses several
// requests for each that it serves. So a node looks at each request before net/http does, and answers on the spot those
// that it refuses, and plain batches. That takes a small HTTP/1.1 request that has come in one piece, on a connection
// that has been served before or that comes during an overload. Without TLS, a batch of any size will do if the kernel has all
// the rest of it, so the door never waits for a sender. Any other goes on to the handler untouched. See journal/fleet-collapse.md.

// A Door answers some requests in the handler's place. It is safe for concurrent use.
// Its methods that get a header must neither wait nor keep that.
type Door interface {
	// Refuse returns false unless the request is a known tenant's, and is refused for the node's load.
	Refuse(*fasthttp.RequestHeader) (Refusal, bool)
	// RefusalGap is the least time between refusals. It is zero unless the node is overloaded.
	RefusalGap() time.Duration
	// NotePaced is called for each refusal that has waited for that.
	NotePaced()
	// Take returns nil for a request that the handler should get.
	Take(*fasthttp.RequestHeader) func(Call)
}

// Refusal is a reply with the status 429.
type Refusal struct {
	JSON         []byte
	RetrySeconds int
	// Hint may be nil.
	Hint *affinity.Hint
}

// SetDoor is for a server from New that has yet to serve, and whose handler the duck wraps. door may be nil.
// Call shut before the server's Shutdown, which takes a connection for idle while the door serves it.
func SetDoor(server *http.Server, door Door, duck *LameDuck) (shut func(context.Context)) {
	if door == nil {
		return func(context.Context) {}
	}
	next, kept := server.ConnContext, &keptDoor{Door: door, duck: duck}
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		if c, ok := conn.(*headerConn); ok {
			c.door = kept
		}
		return next(ctx, conn)
	}
	return kept.shut
}

// keptDoor is a Door at one server.
type keptDoor struct {
	Door
	pacer
	duck *LameDuck
	// serving counts the requests that it has in hand.
	serving atomic.Int64
	isShut  atomic.Bool
}

func (d *keptDoor) shut(ctx context.Context) {
	d.isShut.Store(true)
	for d.serving.Load() > 0 && beat.Sleep(ctx, capacityPoll) {
	}
}

// bufferBytes is how much net/http asks for when it has nothing left of its last read.
const bufferBytes = 4 << 10

// doorway is what looking at one request needs.
type doorway struct {
	header fasthttp.RequestHeader
	source bytes.Reader
	reader *bufio.Reader
}

var doorways = sync.Pool{New: func() any {
	d := new(doorway)
	d.reader = bufio.NewReader(&d.source)
	return d
}}

// readStart reports whether data has the header of a request and nothing past its body, and whether the connection
// simply goes on after its reply. It returns as much of the body as there is.
func (d *doorway) readStart(data []byte) (body []byte, ok bool) {
	d.source.Reset(data)
	d.reader.Reset(&d.source)
	h := &d.header
	ok = h.Read(d.reader) == nil && h.IsHTTP11() && !h.ConnectionClose() && len(h.Peek("Expect")) == 0 && len(h.Peek("Transfer-Encoding")) == 0
	body = data[len(data)-d.reader.Buffered()-d.source.Len():]
	return body, ok && h.ContentLength() > 0 && h.ContentLength() >= len(body)
}

// replyStart is a reply up to the end of a line of its header.
func replyStart(dst []byte, status int) []byte {
	dst = strconv.AppendInt(append(dst, "HTTP/1.1 "...), int64(status), 10)
	dst = append(append(append(dst, ' '), http.StatusText(status)...), "\r\nDate: "...)
	return time.Now().UTC().AppendFormat(dst, http.TimeFormat)
}

func appendLine(reply []byte, name, value string) []byte {
	return append(append(append(append(reply, "\r\n"...), name...), ": "...), value...)
}

func endReply(reply, body []byte) []byte {
	return append(append(appendLine(reply, "Content-Length", strconv.Itoa(len(body))), "\r\n\r\n"...), body...)
}

func (r Refusal) reply() []byte {
	reply := append(replyStart(make([]byte, 0, 384), http.StatusTooManyRequests), "\r\nContent-Type: application/json\r\nX-Content-Type-Options: nosniff"...)
	reply = appendLine(reply, "Retry-After", strconv.Itoa(r.RetrySeconds))
	if r.Hint != nil {
		reply = appendLine(reply, affinity.Header, r.Hint.String())
	}
	return endReply(reply, r.JSON)
}

// readPastDoor reads the connection, and leaves out the requests that it has answered.
func (c *headerConn) readPastDoor(p []byte) (int, error) {
	if !c.wasRead && c.door != nil && c.door.RefusalGap() > 0 {
		c.unread, c.unreadErr = c.serveNewcomer()
	}
	c.wasRead = true
	if len(c.unread) > 0 {
		n := copy(p, c.unread)
		c.unread = c.unread[n:]
		return n, nil
	} else if c.unreadErr != nil {
		return 0, c.unreadErr
	}
	for {
		n, err := c.Conn.Read(p)
		// A read of less than the whole buffer is one that follows a part of the request.
		if n == 0 || !c.betweenRequests.Swap(false) || err != nil || len(p) != bufferBytes || c.door == nil {
			return n, err
		}
		if answered, err := c.answer(p[:n]); err != nil {
			return 0, err
		} else if !answered {
			return n, nil
		}
		c.betweenRequests.Store(true)
	}
}

// serveNewcomer answers a connection's requests from the first on, and returns the first read that it does not answer.
// The senders of an overloaded node open connections all the time, and net/http's first read is too short for the door.
func (c *headerConn) serveNewcomer() ([]byte, error) {
	buffer := make([]byte, bufferBytes)
	for served := 0; ; served++ {
		n, err := c.Conn.Read(buffer)
		if n == 0 || err != nil {
			return buffer[:n], err
		}
		// net/http has set the deadline for a first header, and sets no other until it has one. If the connection is closed, the next read says so.
		switch answered, err := c.answer(buffer[:n]); {
		case err != nil:
			return nil, err
		case !answered && served > 0:
			_ = c.SetReadDeadline(time.Now().Add(headerTimeout))
			fallthrough
		case !answered:
			return buffer[:n], nil
		case served == 0:
			_ = c.SetReadDeadline(time.Time{})
		}
	}
}

// verdict is what the door does with a request: nothing, unless it has a refusal or can be served.
type verdict struct {
	refusal   []byte
	isProxied bool
	serve     func(Call)
	key       string
	body      []byte
	// rest is how much more of the body the kernel has.
	rest int
}

func (c *headerConn) judge(request []byte) verdict {
	d := doorways.Get().(*doorway)
	defer doorways.Put(d)
	body, ok := d.readStart(request)
	if !ok {
		return verdict{}
	}
	h := &d.header
	isProxied, rest := len(h.Peek(waitedHeader)) > 0, h.ContentLength()-len(body)
	if rest == 0 {
		if refusal, refused := c.door.Refuse(h); refused {
			return verdict{refusal: refusal.reply(), isProxied: isProxied}
		}
	} else if isProxied || c.Conn != net.Conn(c.dated) || socket.Unread(c.dated.tcp) != rest {
		return verdict{}
	}
	if isProxied || len(h.Peek(arrivedHeader)) > 0 || len(h.Peek(sinceOpenHeader)) > 0 { // These date the request.
		return verdict{}
	}
	return verdict{serve: c.door.Take(h), key: string(h.Peek("Idempotency-Key")), body: body, rest: rest}
}

// answer returns io.EOF once it has sent the connection's last reply.
func (c *headerConn) answer(request []byte) (answered bool, err error) {
	c.door.serving.Add(1)
	defer c.door.serving.Add(-1)
	if c.door.isShut.Load() || c.door.duck.Cordoned() != "" { // The handler's reply tells of that.
		return false, nil
	}
	v := c.judge(request)
	if v.refusal == nil && v.serve == nil {
		return false, nil
	}
	c.door.duck.Calls.Begin()
	defer c.door.duck.Calls.End()
	c.server.noteUse(c, v.refusal != nil)
	if v.refusal == nil {
		return true, c.serve(v)
	}
	if c.door.awaitTurn(c.door.RefusalGap()) {
		c.door.NotePaced()
	}
	c.renew()
	err = c.send(v.refusal, !v.isProxied) // A sender that is told to wait is in no hurry.
	return true, err
}

// renew is for the moment before a reply, and reports whether the next request will be dated as a new one.
// TLS may have read a request ahead.
func (c *headerConn) renew() bool {
	return c.dated.stalledAt() == nil || c.Conn == net.Conn(c.dated) && c.dated.renewIfEmpty()
}

func (c *headerConn) send(reply []byte, mayLinger bool) error {
	_ = c.SetWriteDeadline(time.Now().Add(timeout)) // If it is closed, the write says so.
	_, err := c.Conn.Write(reply)
	_ = c.SetWriteDeadline(time.Time{})
	if c.dated != nil {
		c.dated.setQuiet(true)
		c.dated.coalescing.endRequest(mayLinger)
	}
	return err
}

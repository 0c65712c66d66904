package httpserver

import (
	"bufio"
	"bytes"
	"context"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/lanternwatch/shardlog/client/affinity"
)

// An overloaded node refuses several requests for each that it serves, so the cost of a refusal decides how much it
// still gets done. While a node sheds load, it therefore looks at each request before net/http does, and answers
// those that it refuses on the spot. That takes a small HTTP/1.1 request that has come in one piece, on a connection
// that has been served before. Any other goes on to the handler untouched, and may be refused there.
//
// Senders that never slow down can still fill a node with refusals, and with the connections that they open meanwhile.
// So once refusals come faster than the door allows, it paces both, and leaves the rest waiting in their sockets.
// Probes of health then wait too, which is why that does not begin sooner: see journal/one-tick.md.

// A Door says which requests to refuse for the node's load. It is safe for concurrent use.
type Door interface {
	// IsShedding is asked before each request, and must be cheap. Refuse is called only while it holds.
	IsShedding() bool
	// RefusalGap is the least time between refusals, or zero.
	RefusalGap() time.Duration
	// Refuse returns false for a request that the handler should get. It must not keep the header.
	Refuse(*fasthttp.RequestHeader) (Refusal, bool)
}

// Refusal is a reply with the status 429.
type Refusal struct {
	JSON         []byte
	RetrySeconds int
	// Hint may be nil.
	Hint *affinity.Hint
}

// SetDoor is for a server from New that has yet to serve.
func SetDoor(server *http.Server, door Door) {
	if door == nil {
		return
	}
	next, kept := server.ConnContext, &keptDoor{Door: door}
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		if c, ok := conn.(*headerConn); ok {
			c.door = kept
		}
		return next(ctx, conn)
	}
}

// closeGaps is about how many refusals take as long as closing a connection, and accepting its sender's next, twice over.
const closeGaps = 50

// keptDoor paces a Door.
type keptDoor struct {
	Door
	mu sync.Mutex
	// refusalDue is when the last refusal leaves, and closeDue when the next connection may be closed to make room.
	refusalDue, closeDue time.Time
}

// awaitTurn holds a refusal back. Its wait is bounded by the number of connections, and by longestWait.
func (d *keptDoor) awaitTurn() {
	const burst, longestWait = 250 * time.Millisecond, 2 * time.Second
	gap := d.RefusalGap()
	if gap == 0 {
		return
	}
	now := time.Now()
	d.mu.Lock()
	wait := min(max(d.refusalDue.Sub(now), -burst)+gap, longestWait)
	d.refusalDue = now.Add(wait)
	d.mu.Unlock()
	if wait > 0 {
		time.Sleep(now.Add(wait + coalesceFor).Truncate(coalesceFor).Sub(now))
	}
}

// newcomerGap is zero unless refusals are being held back.
func (d *keptDoor) newcomerGap() time.Duration {
	gap := d.RefusalGap()
	d.mu.Lock()
	defer d.mu.Unlock()
	if time.Now().After(d.refusalDue) {
		return 0
	}
	return min(closeGaps*gap, capacityWait)
}

// mayClose reports whether a reply may close its connection, to make room for a newcomer. It is true of a nil door.
func (d *keptDoor) mayClose() bool {
	if d == nil {
		return true
	}
	gap, now := d.newcomerGap(), time.Now()
	d.mu.Lock()
	defer d.mu.Unlock()
	if now.Before(d.closeDue) {
		return false
	}
	d.closeDue = now.Add(gap)
	return true
}

// paceNewcomers is called before a connection is evicted for one, while the server accepts no more.
func (d *keptDoor) paceNewcomers() {
	time.Sleep(d.newcomerGap())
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

// readWhole reports whether data is exactly one request, after whose reply the connection simply goes on.
func (d *doorway) readWhole(data []byte) bool {
	d.source.Reset(data)
	d.reader.Reset(&d.source)
	h := &d.header
	return h.Read(d.reader) == nil && h.IsHTTP11() && !h.ConnectionClose() && len(h.Peek("Expect")) == 0 && len(h.Peek("Transfer-Encoding")) == 0 &&
		h.ContentLength() > 0 && h.ContentLength() == d.reader.Buffered()+d.source.Len()
}

func (r Refusal) append(dst []byte) []byte {
	dst = append(dst, "HTTP/1.1 429 Too Many Requests\r\nContent-Type: application/json\r\nX-Content-Type-Options: nosniff\r\nDate: "...)
	dst = time.Now().UTC().AppendFormat(dst, http.TimeFormat)
	dst = strconv.AppendInt(append(dst, "\r\nRetry-After: "...), int64(r.RetrySeconds), 10)
	if r.Hint != nil {
		dst = append(append(dst, "\r\n"+affinity.Header+": "...), r.Hint.String()...)
	}
	dst = strconv.AppendInt(append(dst, "\r\nContent-Length: "...), int64(len(r.JSON)), 10)
	return append(append(dst, "\r\n\r\n"...), r.JSON...)
}

// readPastDoor reads the connection, and leaves out the requests that it has refused.
func (c *headerConn) readPastDoor(p []byte) (int, error) {
	for {
		n, err := c.Conn.Read(p)
		// A read of less than the whole buffer is one that follows a part of the request.
		if n == 0 || !c.betweenRequests.Swap(false) || err != nil || len(p) != bufferBytes || c.door == nil || !c.door.IsShedding() {
			return n, err
		}
		if refused, err := c.refuse(p[:n]); err != nil {
			return 0, err
		} else if !refused {
			return n, nil
		}
		c.betweenRequests.Store(true)
	}
}

// refusalOf returns nil unless a request is refused.
func (c *headerConn) refusalOf(request []byte) (reply []byte, isProxied bool) {
	d := doorways.Get().(*doorway)
	defer doorways.Put(d)
	if !d.readWhole(request) {
		return nil, false
	}
	refusal, refused := c.door.Refuse(&d.header)
	if !refused {
		return nil, false
	}
	return refusal.append(make([]byte, 0, 512)), len(d.header.Peek(waitedHeader)) > 0
}

func (c *headerConn) refuse(request []byte) (refused bool, err error) {
	reply, isProxied := c.refusalOf(request)
	if reply == nil {
		return false, nil
	}
	c.server.noteUse(c)
	c.door.awaitTurn()
	_ = c.SetWriteDeadline(time.Now().Add(timeout)) // If it is closed, the write says so.
	_, err = c.Conn.Write(reply)
	_ = c.SetWriteDeadline(time.Time{})
	if c.dated != nil {
		c.dated.setQuiet(true)
		c.dated.coalescing.endRequest(!isProxied) // A sender that is told to wait is in no hurry.
	}
	return true, err
}

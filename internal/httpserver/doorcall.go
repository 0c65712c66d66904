package httpserver

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"sync"
	"time"
)

// Call is a request that a Door has taken.
type Call struct {
	// Context is like that of a request that the handler gets.
	Context context.Context
	// Body and then Rest are the request's body, which has arrived whole. They are good until the call returns.
	Body []byte
	Rest *Rest
	// Reply takes a small reply, which is sent then.
	Reply http.ResponseWriter
}

// Rest is the N bytes of a body that the kernel still has.
type Rest struct{ io.LimitedReader }

// Read never lets a part pass for the whole.
func (r *Rest) Read(p []byte) (int, error) {
	n, err := r.LimitedReader.Read(p)
	if err == io.EOF && r.N > 0 {
		err = io.ErrUnexpectedEOF
	}
	return n, err
}

// keptReply is a Call's Reply.
type keptReply struct {
	header http.Header
	status int
	body   []byte
	// wire is room for all of it.
	wire []byte
}

var keptReplies = sync.Pool{New: func() any { return &keptReply{header: http.Header{}} }}

func (r *keptReply) free() {
	clear(r.header)
	r.status, r.body = 0, r.body[:0]
	keptReplies.Put(r)
}

func (r *keptReply) Header() http.Header { return r.header }

func (r *keptReply) WriteHeader(status int) { r.status = status }

func (r *keptReply) Write(p []byte) (int, error) {
	r.body = append(r.body, p...)
	return len(p), nil
}

// serve does for a call what the server's Handler does for any other request.
func (c *headerConn) serve(v verdict) error {
	reply := keptReplies.Get().(*keptReply)
	defer reply.free()
	x := &exchange{ResponseWriter: reply, began: time.Now(), key: v.key, conn: c.dated, request: c.server.begin(c)}
	defer x.request.end()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	if c.dated != nil && c.dated.coalescing != nil {
		x.held = coalesceFor
		c.dated.coalescing.conn.OnHangUp(cancel) // net/http keeps a goroutine reading for that.
		defer c.dated.coalescing.conn.OnHangUp(nil)
	}
	rest := &Rest{io.LimitedReader{R: c.Conn, N: int64(v.rest)}}
	v.serve(Call{x.within(ctx), v.body, rest, reply})
	if rest.N > 0 {
		_, _ = io.Copy(io.Discard, rest) // If that fails, some is left.
	}

	status := cmp.Or(reply.status, http.StatusOK)
	x.addHint(status)
	if why := c.door.duck.Cordoned(); why != "" {
		reply.header.Set(CordonHeader, why)
	}
	isLast := rest.N > 0 || c.door.isShut.Load() || c.door.duck.Stopping() || !c.renew() || c.server.crowded() && c.door.mayClose()
	if isLast {
		reply.header.Set("Connection", "close")
	}
	head := replyStart(reply.wire[:0], status)
	for name, values := range reply.header {
		if name != "Content-Length" {
			head = appendLine(head, name, values[0])
		}
	}
	reply.wire = endReply(head, reply.body)
	if err := c.send(reply.wire, x.lingered.Load()); err != nil || !isLast {
		return err
	}
	return io.EOF
}

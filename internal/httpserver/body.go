package httpserver

import (
	"errors"
	"io"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
)

// Body is a request's body, which fails if the client sends it too slowly. It counts only
// the time spent waiting for the client, not the time that the node takes between reads.
type Body struct {
	src       io.ReadCloser
	control   *http.ResponseController
	allowance time.Duration
	// start lets the connection be read on: see headerConn.
	start      func()
	coalescing *coalescing
	// reauthorize, if set, checks the token again. A sender could otherwise hold a
	// request open past a revocation, and only then choose what it asks for.
	reauthorize func() error
	opened      time.Time

	// A proxy's transport reads from a goroutine of its own.
	mu  sync.Mutex
	end error
	// waited is the time that reads have taken for so many bytes, and wholeAt when the last one came.
	waited  time.Duration
	bytes   int64
	wholeAt time.Time
}

// BodyOf returns nil if the request has no body, or did not come through a server from New.
func BodyOf(r *http.Request) *Body {
	if x, ok := r.Context().Value(exchangeKey{}).(*exchange); ok {
		return x.body
	}
	return nil
}

// CheckAtEnd has the body's last read fail with the error that check returns. A nil check removes the earlier one.
func (b *Body) CheckAtEnd(check func() error) { b.reauthorize = check }

// BodyFailure returns why the body of the request that w answers could not be read, if the client is to blame.
func BodyFailure(w http.ResponseWriter) error {
	if x, ok := w.(*exchange); ok && x.body != nil {
		return x.body.failure()
	}
	return nil
}

var errReplied = errors.New("the request was answered already")

func (b *Body) Read(p []byte) (int, error) {
	b.start()
	began := time.Now()
	b.mu.Lock()
	end := b.end
	if end == nil {
		_ = b.control.SetReadDeadline(began.Add(b.allowance))
	}
	b.mu.Unlock()
	if end != nil {
		return 0, end
	}
	b.coalescing.addBodyReads(1)
	n, err := b.src.Read(p)
	b.coalescing.addBodyReads(-1)
	b.allowance = min(timeout, b.allowance-time.Since(began)+time.Duration(n)*time.Second/minBytesPerSecond)
	b.mu.Lock()
	b.waited, b.bytes = b.waited+time.Since(began), b.bytes+int64(n)
	if err == io.EOF {
		b.wholeAt = time.Now()
	}
	b.mu.Unlock()
	switch {
	case err == nil:
		return n, nil
	case err == io.EOF: // net/http has lifted the deadline
		if b.reauthorize != nil {
			if refusal := b.reauthorize(); refusal != nil {
				n, err = 0, refusal
			}
		}
	case errors.Is(err, os.ErrDeadlineExceeded):
		err = apierr.New(apierr.RequestTimeout, "the body came too slowly: send at least %d bytes a second", minBytesPerSecond)
	default:
		err = apierr.New(apierr.RequestTimeout, "the body did not arrive whole: %v", err)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.end == nil {
		b.end = err
	}
	return n, b.end
}

// Interrupt fails every read, also one that is waiting.
func (b *Body) Interrupt() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.end == nil {
		b.end = apierr.New(apierr.OverLimit, "the body came too slowly for a busy node: send it again, or in smaller batches")
		_ = b.control.SetReadDeadline(time.Now())
	}
}

// Close leaves the rest of the body to finish and to net/http.
func (b *Body) Close() error { return nil }

// stop refuses further reads, and returns what ended the body.
func (b *Body) stop() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.end == nil {
		b.end = errReplied
	}
	return b.end
}

// failure is why the body could not be read, if the client is to blame.
func (b *Body) failure() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.end == io.EOF || b.end == errReplied {
		return nil
	}
	return b.end
}

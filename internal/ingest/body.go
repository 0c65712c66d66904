package ingest

import (
	"bytes"
	"errors"
	"io"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/ingest/memory"
)

const (
	// maxSentBytes leaves room for what compression adds to data that it cannot shrink.
	maxSentBytes = event.MaxBodyBytes + 1<<20
	// firstReadBytes is all that a sender gets on its word alone.
	firstReadBytes = 16 << 10
	// usualRatio is more than events usually shrink by.
	usualRatio = 12
)

var errBodyTooLarge = apierr.New(apierr.TooLarge, "a body may be %d MiB once decompressed", event.MaxBodyBytes>>20)

// buffer is pooled bytes that count against a reservation.
type buffer struct {
	held *memory.Reservation
	data []byte
	// borrowed data is neither pooled nor counted here.
	borrowed bool
}

// grow makes room for n bytes in all, and keeps the contents.
func (b *buffer) grow(n int) error {
	if err := b.held.Grow(roundBytes(n)); err != nil {
		return err
	}
	data := append(getBytes(n), b.data...)
	b.free()
	b.data = data
	return nil
}

func (b *buffer) free() {
	if b.data != nil && !b.borrowed {
		b.held.Adjust(-cap(b.data))
		putBytes(b.data)
	}
	b.data, b.borrowed = nil, false
}

// fill reads to the end of r, which may have limit bytes, and probably has no
// more than expected. Errors that are not r's are faults.
func (b *buffer) fill(r io.Reader, first, expected, limit int) error {
	for {
		if len(b.data) == cap(b.data) {
			// The extra byte is for the read that finds the end.
			n := min(max(4*len(b.data), first), limit+1)
			if len(b.data) <= expected && expected < max(n, 8*len(b.data)) {
				n = expected + 1 // rather than copy most of it once more
			}
			if err := b.grow(n); err != nil {
				return err
			}
		}
		n, err := r.Read(b.data[len(b.data):cap(b.data)])
		b.data = b.data[:len(b.data)+n]
		switch {
		case len(b.data) > limit:
			return errBodyTooLarge
		case err == io.EOF:
			return nil
		case err != nil:
			return err
		}
	}
}

func isFault(err error) bool {
	_, ok := errors.AsType[*apierr.Error](err)
	return ok
}

func readBody(body *buffer, r *Request) error {
	limit := maxSentBytes
	if r.Encoding == Identity {
		limit = event.MaxBodyBytes
	}
	if r.Length > int64(limit) {
		return errBodyTooLarge
	}
	// A smaller one is copied, since a call that forwards it may outlive the request.
	if lent, ok := r.Body.(*bytes.Buffer); ok && r.ConversionBytes > 0 && lent.Len() > maxForwardBytes {
		body.data, body.borrowed = lent.Bytes(), true
		return nil
	}
	expected := limit
	if r.Length > 0 {
		expected = int(r.Length)
	}
	body.held.StartUpload(r.Interrupt, time.Now())
	err := body.fill(r.Body, firstReadBytes, expected, limit)
	switch interrupted := body.held.EndUpload(); {
	case interrupted:
		return apierr.New(apierr.OverLimit, "the body came too slowly: send it again, or in smaller batches")
	case err != nil && !isFault(err):
		// Not a 400: the sender should try again, and may not be at fault.
		return apierr.New(apierr.Unavailable, "the body did not arrive whole: %w", err)
	}
	return err
}

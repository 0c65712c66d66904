package intake

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net/http"
	"strings"

	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zlib"
	"github.com/klauspost/compress/zstd"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/ingest"
)

const (
	readBytes       = 16 << 10
	stateBytes      = 192 << 10 // of a gzip or snappy reader
	zstdWindowLog   = 23
	zstdWindowBytes = 1 << zstdWindowLog
	// snappyStream starts snappy's framing format, and no valid block.
	snappyStream = "\xff\x06\x00\x00sNaPpY"
)

// ErrTooLarge refuses a request that is, or would become, more than one batch may be.
var ErrTooLarge = apierr.New(apierr.TooLarge, "a request may be %d MiB, decompressed and as events: send smaller batches", event.MaxBodyBytes>>20)

// Read returns a request's body as it was sent. If there is no memory for it, the error comes with what was read.
func (h *Reservation) Read(r *http.Request) ([]byte, error) {
	if r.ContentLength > event.MaxBodyBytes {
		return nil, ErrTooLarge
	}
	return h.readAll(r.Body, int(r.ContentLength)) // an error that is no fault says to try again
}

// Body is a request's body, both as ingest would pass it to another node and decompressed.
type Body struct {
	Format     event.Format
	Encoding   ingest.Encoding
	Sent, Text []byte
}

// Plain returns a body that is not compressed.
func Plain(format event.Format, text []byte) Body {
	return Body{Format: format, Sent: text, Text: text}
}

// RepairJSON repairs the text as event.RepairJSON does. If it has to, what was sent no longer stands for it.
func (b *Body) RepairJSON() {
	if event.RepairJSON(b.Text) {
		*b = Plain(b.Format, b.Text)
	}
}

var ingestEncodings = map[string]ingest.Encoding{"gzip": ingest.Gzip, "zstd": ingest.Zstd, "snappy": ingest.Snappy, "x-snappy-framed": ingest.Snappy}

// Decompress undoes a Content-Encoding. The body's Format is left to the caller.
func (h *Reservation) Decompress(sent []byte, encoding string) (Body, error) {
	encoding = strings.ToLower(encoding)
	if encoding == "" || encoding == "identity" {
		return Body{Sent: sent, Text: sent}, nil
	}
	// Senders differ on which of snappy's two formats the name stands for.
	if e, known := ingestEncodings[encoding]; known && !bytes.HasPrefix(sent, []byte(snappyStream)) {
		text, err := ingest.Decompress(h.Reservation, sent, e, ErrTooLarge)
		if err != nil {
			return Body{}, err
		}
		h.texts = append(h.texts, text)
		return Body{Encoding: e, Sent: sent, Text: text}, nil
	}
	r, done, err := h.Stream(bytes.NewReader(sent), encoding)
	if err != nil {
		return Body{}, err
	}
	defer done()
	text, err := h.readAll(r, 0)
	return Body{Sent: text, Text: text}, err
}

func blameSender(err error) error {
	if errors.Is(err, zstd.ErrWindowSizeExceeded) || errors.Is(err, zstd.ErrDecoderSizeExceeded) { // a node with room for all of it may have read it
		return apierr.New(apierr.TooLarge, "the frame of zstd refers back more than %d MiB", zstdWindowBytes>>20)
	}
	if _, ok := errors.AsType[*apierr.Error](err); !ok {
		return apierr.New(apierr.BadRequest, "the body cannot be decompressed: %w", err)
	}
	return err
}

func isSnappy(encoding string) bool { return encoding == "snappy" || encoding == "x-snappy-framed" }

// Stream is Decompress for a body that is not kept. Call done once it has been read.
// It, or a read, fails with apierr.TooLarge if this node has no room to decompress the body even so.
func (h *Reservation) Stream(sent io.Reader, encoding string) (body io.Reader, done func(), err error) {
	encoding = strings.ToLower(encoding)
	if encoding == "" || encoding == "identity" {
		return sent, func() {}, nil
	}
	buffered := bufio.NewReader(sent)
	if start, _ := buffered.Peek(len(snappyStream)); isSnappy(encoding) && string(start) != snappyStream {
		if err := h.Grow(stateBytes); err != nil {
			return nil, nil, err
		}
		var block *snappyBlockReader
		block, err = newSnappyBlockReader(buffered)
		if err == nil {
			block.history.memory = h
		}
		body, done = block, func() {}
	} else {
		body, done, err = h.decompressor(buffered, encoding)
	}
	if err != nil {
		return nil, nil, blameSender(err)
	}
	return decompressing{body}, done, nil
}

// decompressing fails as Decompress does.
type decompressing struct{ from io.Reader }

func (d decompressing) Read(p []byte) (int, error) {
	n, err := d.from.Read(p)
	if err != nil && err != io.EOF {
		err = blameSender(err)
	}
	return n, err
}

func (h *Reservation) decompressor(sent *bufio.Reader, encoding string) (r io.Reader, done func(), err error) {
	if err := h.Grow(stateBytes); err != nil {
		return nil, nil, err
	}
	switch {
	case encoding == "gzip":
		r, err = gzip.NewReader(sent)
	case encoding == "deflate" || encoding == "zlib":
		r, err = inflater(sent)
	case isSnappy(encoding):
		r = snappy.NewReader(sent)
	case encoding == "zstd":
		return h.zstdReader(sent)
	default:
		err = apierr.New(apierr.UnsupportedMediaType, "the compression may be gzip, zstd, snappy or deflate")
	}
	return r, func() {}, err
}

func (h *Reservation) zstdReader(sent *bufio.Reader) (io.Reader, func(), error) {
	start, _ := sent.Peek(zstd.HeaderMaxSize)
	window := zstdWindow(start)
	err := h.Grow(window)
	if apierr.Is(err, apierr.TooLarge) && window > zstdWindowBytes { // It may not refer back as far as it says.
		r, done, failure := h.zstdReader(withUsualWindow(sent))
		return failingAs{r, err}, done, failure
	}
	if err != nil {
		return nil, nil, err
	}
	decoder, err := zstd.NewReader(sent, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(uint64(window)))
	if err != nil {
		return nil, nil, err
	}
	return decoder, decoder.Close, nil
}

// withUsualWindow has a frame of zstd, whose header has been peeked at, ask for zstdWindowBytes.
func withUsualWindow(frame *bufio.Reader) *bufio.Reader {
	const flags, singleSegment, leastWindowLog = 4, 1 << 5, 10
	start := make([]byte, flags+1)
	_, _ = frame.Read(start) // from its buffer
	if start[flags]&singleSegment == 0 {
		_, _ = frame.Discard(1) // its own window
	}
	start[flags] &^= singleSegment
	return bufio.NewReader(io.MultiReader(bytes.NewReader(append(start, (zstdWindowLog-leastWindowLog)<<3)), frame))
}

// failingAs gives its own error for those of a decompressor.
type failingAs struct {
	from io.Reader
	err  error
}

func (f failingAs) Read(p []byte) (int, error) {
	n, err := f.from.Read(p)
	if _, isBodys := errors.AsType[*apierr.Error](err); err != nil && err != io.EOF && !isBodys {
		err = f.err
	}
	return n, err
}

// zstdWindow returns the memory for a stream that starts so.
func zstdWindow(start []byte) int {
	var h zstd.Header
	_ = h.Decode(start) // the decoder finds what is wrong
	if h.SingleSegment {
		h.WindowSize = h.FrameContentSize
	}
	return int(min(max(h.WindowSize, zstdWindowBytes), 2*event.MaxBodyBytes))
}

// IsCheapToStream reports whether Stream is sure to take less memory than the text does.
func (b *Body) IsCheapToStream() bool {
	return b.Encoding != ingest.Snappy && (b.Encoding != ingest.Zstd || zstdWindow(b.Sent) < len(b.Text)/2)
}

// inflater reads deflate with zlib's header, as HTTP means it, or without, as Loki does.
func inflater(sent *bufio.Reader) (io.Reader, error) {
	const deflateMethod, headerCheck = 8, 31
	if h, _ := sent.Peek(2); len(h) == 2 && (h[0]&0xf != deflateMethod || (int(h[0])<<8|int(h[1]))%headerCheck != 0) {
		return flate.NewReader(sent), nil
	}
	return zlib.NewReader(sent)
}

// readAll believes in the expected length, if that is above zero, once an eighth of it has come.
func (h *Reservation) readAll(r io.Reader, expected int) (data []byte, err error) {
	defer func() { h.texts = append(h.texts, data) }()
	for err == nil {
		if len(data) == cap(data) {
			size := len(data) + min(max(len(data), readBytes), mostGrowth)
			if size < expected && expected < min(8*len(data), mostGrowth/2) {
				size = expected + 1 // for the read that finds the end
			}
			larger, err := ingest.Borrow(h.Reservation, size)
			if err != nil {
				return data, err
			}
			larger = append(larger, data...)
			h.Adjust(-cap(data))
			ingest.Recycle(data)
			data = larger
		}
		var n int
		n, err = r.Read(data[len(data):cap(data)])
		data = data[:len(data)+n]
		if len(data) > event.MaxBodyBytes {
			return nil, ErrTooLarge
		}
	}
	if err != io.EOF {
		return nil, err
	}
	return data, nil
}

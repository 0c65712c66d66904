package intake

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zlib"
	"github.com/klauspost/compress/zstd"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/event"
)

const (
	readBytes       = 16 << 10
	stateBytes      = 192 << 10 // of a gzip or snappy reader
	zstdWindowBytes = 8 << 20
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
	return h.readAll(r.Body) // an error that is no fault says to try again
}

// Decompress undoes a Content-Encoding.
func (h *Reservation) Decompress(sent []byte, encoding string) ([]byte, error) {
	body, err := h.decompress(sent, strings.ToLower(encoding))
	if err != nil {
		return nil, blameSender(err)
	}
	return body, nil
}

func blameSender(err error) error {
	if _, ok := errors.AsType[*apierr.Error](err); !ok {
		return apierr.New(apierr.BadRequest, "the body cannot be decompressed: %w", err)
	}
	return err
}

func (h *Reservation) decompress(sent []byte, encoding string) ([]byte, error) {
	if encoding == "" || encoding == "identity" {
		return sent, nil
	}
	// Senders differ on which of snappy's two formats the name stands for.
	if isSnappy(encoding) && !bytes.HasPrefix(sent, []byte(snappyStream)) {
		if err := h.Grow(stateBytes); err != nil {
			return nil, err
		}
		return h.snappyBlock(sent)
	}
	r, done, err := h.decompressor(bytes.NewReader(sent), encoding)
	if err != nil {
		return nil, err
	}
	defer done()
	return h.readAll(r)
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
		done = func() {}
		body, err = newSnappyBlockReader(buffered)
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

func (h *Reservation) decompressor(sent io.Reader, encoding string) (r io.Reader, done func(), err error) {
	if err := h.Grow(stateBytes); err != nil {
		return nil, nil, err
	}
	switch {
	case encoding == "gzip":
		r, err = gzip.NewReader(sent)
	case encoding == "deflate" || encoding == "zlib":
		r, err = inflater(bufio.NewReader(sent))
	case isSnappy(encoding):
		r = snappy.NewReader(sent)
	case encoding == "zstd":
		if err := h.Grow(zstdWindowBytes); err != nil {
			return nil, nil, err
		}
		decoder, err := zstd.NewReader(sent, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(zstdWindowBytes))
		if err != nil {
			return nil, nil, err
		}
		return decoder, decoder.Close, nil
	default:
		err = apierr.New(apierr.UnsupportedMediaType, "the compression may be gzip, zstd, snappy or deflate")
	}
	return r, func() {}, err
}

// inflater reads deflate with zlib's header, as HTTP means it, or without, as Loki does.
func inflater(sent *bufio.Reader) (io.Reader, error) {
	const deflateMethod, headerCheck = 8, 31
	if h, _ := sent.Peek(2); len(h) == 2 && (h[0]&0xf != deflateMethod || (int(h[0])<<8|int(h[1]))%headerCheck != 0) {
		return flate.NewReader(sent), nil
	}
	return zlib.NewReader(sent)
}

func (h *Reservation) snappyBlock(sent []byte) ([]byte, error) {
	// Three bytes of a block stand for at most 64, so a few bytes cannot ask for megabytes.
	const maxRatio = 32
	size, err := snappy.DecodedLen(sent)
	switch {
	case err != nil:
		return nil, err
	case size > event.MaxBodyBytes:
		return nil, ErrTooLarge
	case size > maxRatio*len(sent):
		return nil, snappy.ErrCorrupt
	}
	if err := h.Grow(size); err != nil {
		return nil, err
	}
	return snappy.Decode(nil, sent)
}

func (h *Reservation) readAll(r io.Reader) (data []byte, err error) {
	for err == nil {
		if len(data) == cap(data) {
			data, err = h.Extend(data, readBytes)
			if err != nil {
				return data, err
			}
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

// MendUTF8 puts a question mark for each byte that is not UTF-8, and so keeps lengths. Shippers
// copy such bytes from log files, and would not send a request again that was refused for them.
func MendUTF8(text []byte) {
	if utf8.Valid(text) {
		return
	}
	for len(text) > 0 {
		r, n := utf8.DecodeRune(text)
		if r == utf8.RuneError && n == 1 {
			text[0] = '?'
		}
		text = text[n:]
	}
}

// MendJSON blanks a byte order mark, and mends stray bytes and surrogates, all in place. It reports whether it had to.
func MendJSON(text []byte) (mended bool) {
	if bytes.HasPrefix(text, []byte(ByteOrderMark)) {
		copy(text, "   ")
		mended = true
	}
	if !utf8.Valid(text) {
		MendUTF8(text)
		mended = true
	}
	return mendSurrogates(text) || mended
}

// ByteOrderMark begins the text files that some editors save.
const ByteOrderMark = "\uFEFF"

// CountOutsideStrings counts a character in JSON, to tell what decoding will take. It leaves
// out strings, since log lines are often JSON themselves.
func CountOutsideStrings(text []byte, wanted byte) (n int) {
	quoted := false
	for i := 0; i < len(text); i++ {
		switch c := text[i]; {
		case c == '\\':
			i++
		case c == '"':
			quoted = !quoted
		case !quoted && c == wanted:
			n++
		}
	}
	return n
}

// mendSurrogates puts U+FFFD for each escape in JSON that is half of a surrogate pair, and keeps lengths.
// JavaScript writes those when it cuts a string inside an emoji.
func mendSurrogates(text []byte) (mended bool) {
	const width = len(`\ud83d`)
	unit := func(at int) rune {
		if at+width > len(text) || text[at] != '\\' || text[at+1] != 'u' {
			return 0
		}
		n, _ := strconv.ParseUint(string(text[at+2:at+width]), 16, 16) // zero is no surrogate
		return rune(n)
	}
	for i := 0; i < len(text); i += 2 {
		next := bytes.IndexByte(text[i:], '\\')
		if next < 0 {
			break
		}
		i += next
		switch first := unit(i); {
		case !utf16.IsSurrogate(first):
		case utf16.DecodeRune(first, unit(i+width)) != utf8.RuneError:
			i += width
		default:
			copy(text[i:], `\ufffd`)
			mended = true
		}
	}
	return mended
}

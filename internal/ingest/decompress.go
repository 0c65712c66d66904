package ingest

import (
	"errors"
	"runtime"

	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zstd"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/inflate"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/ingest/memory"
)

// typicalRatio is about what events shrink by.
const typicalRatio = 8

// estimateText guesses a body's decompressed length. Nothing but speed rests on it.
func estimateText(sent []byte, encoding Encoding) int {
	if encoding == Identity {
		return len(sent)
	}
	if h := new(zstd.Header); encoding == Zstd && h.Decode(sent) == nil && h.HasFCS {
		return max(len(sent), int(min(h.FrameContentSize, event.MaxBodyBytes)))
	}
	if size, err := snappy.DecodedLen(sent); encoding == Snappy && err == nil {
		return min(size, event.MaxBodyBytes)
	}
	if encoding == Gzip {
		return max(len(sent), min(inflate.SizeHint(sent), event.MaxBodyBytes))
	}
	return typicalRatio * len(sent)
}

// decompress returns a body's text, for which it may use the empty buffer.
func decompress(text *buffer, sent []byte, encoding Encoding) ([]byte, error) {
	var err error
	switch encoding {
	case Identity:
		return sent, nil
	case Gzip:
		err = gunzip(text, sent)
	case Zstd:
		err = unzstd(text, sent)
	case Snappy:
		err = unsnappy(text, sent)
	default:
		return nil, apierr.New(apierr.UnsupportedMediaType, "unknown encoding")
	}
	if err != nil && !isFault(err) {
		return nil, apierr.New(apierr.BadRequest, "the body cannot be decompressed: %w", err)
	}
	return text.data, err
}

func gunzip(body *buffer, packed []byte) error {
	const maxCapacity = event.MaxBodyBytes + inflate.Slack
	hint := inflate.SizeHint(packed) + inflate.Slack
	// The hint is believed once much of it has come true, since the end of a file that is cut short says anything.
	text, err := inflate.Gunzip(nil, packed, func(text []byte, n int) ([]byte, error) {
		if len(text)+n > event.MaxBodyBytes {
			return nil, errBodyTooLarge
		}
		size := max(4*len(text), usualRatio*len(packed)) + n
		if len(text)+n <= hint && hint <= 4*size {
			size = hint
		}
		body.data = text
		err := body.grow(min(size, maxCapacity))
		return body.data, err
	})
	if err != nil {
		return err
	}
	body.data = text
	if len(text) > event.MaxBodyBytes {
		return errBodyTooLarge
	}
	return nil
}

// zstdReader decodes straight into the body, which so is its only window. Its
// options are constants that the library accepts, so that returns no error.
var zstdReader, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(runtime.NumCPU()), zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderMaxWindow(1<<31))

func unzstd(body *buffer, packed []byte) error {
	// The decoder is quickest with slack to write past the end. Running out of
	// room has no error of its own, but happens only within a block of the end.
	const slack, blockCapacity = 16, 129 << 10
	const maxCapacity = event.MaxBodyBytes + blockCapacity
	size := usualRatio * len(packed)
	if h := new(zstd.Header); h.Decode(packed) == nil && h.HasFCS {
		if h.FrameContentSize > event.MaxBodyBytes {
			return errBodyTooLarge
		}
		size = int(h.FrameContentSize)
	}
	for {
		size = min(size, maxCapacity)
		if err := body.grow(size + slack); err != nil {
			return err
		}
		out, err := zstdReader.DecodeAll(packed, body.data)
		tooSmall := errors.Is(err, zstd.ErrDecoderSizeExceeded) || err != nil && len(out)+blockCapacity > cap(body.data)
		switch {
		case len(out) > event.MaxBodyBytes || tooSmall && size == maxCapacity:
			return errBodyTooLarge
		case tooSmall:
			size = 4 * cap(body.data)
			body.free()
		case err != nil:
			return err
		default:
			if len(out) > 0 && &out[0] != &body.data[:1][0] {
				copy(body.data[:len(out)], out) // it moved after all
			}
			body.data = body.data[:len(out)]
			return nil
		}
	}
}

func unsnappy(body *buffer, packed []byte) error {
	// Three bytes of a block stand for at most 64, so a few bytes cannot ask for megabytes.
	const maxRatio = 32
	size, err := snappy.DecodedLen(packed)
	switch {
	case err != nil:
		return err
	case size > event.MaxBodyBytes:
		return errBodyTooLarge
	case size > maxRatio*len(packed):
		return snappy.ErrCorrupt
	}
	if err := body.grow(size); err != nil {
		return err
	}
	body.data = body.data[:size]
	_, err = snappy.Decode(body.data, packed)
	return err
}

// Decompress is for a caller that must see a compressed body's text before it can make a Request. The text counts
// against held, and may be given to Recycle once nothing refers to it. tooLarge is the error for one past event.MaxBodyBytes.
func Decompress(held *memory.Reservation, sent []byte, encoding Encoding, tooLarge error) ([]byte, error) {
	text := buffer{held: held}
	data, err := decompress(&text, sent, encoding)
	if err != nil {
		text.free()
	}
	if err == errBodyTooLarge {
		err = tooLarge
	}
	return data, err
}

// Borrow returns an empty buffer with room for n bytes, which counts against held.
func Borrow(held *memory.Reservation, n int) ([]byte, error) {
	b := buffer{held: held}
	err := b.grow(n)
	return b.data, err
}

// Recycle takes back what Borrow or Decompress gave.
func Recycle(text []byte) {
	if text != nil {
		putBytes(text)
	}
}

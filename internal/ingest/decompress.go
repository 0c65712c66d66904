package ingest

import (
	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zstd"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/inflate"
	"github.com/lanternwatch/shardlog/internal/base/unzstd"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/ingest/memory"
)

// estimateText guesses a body's decompressed length. Nothing but speed rests on it.
func estimateText(sent []byte, encoding Encoding) int {
	const typicalRatio = 8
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
		err = decodeZstd(text, sent)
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
	// The hint is believed once much of it has come true, since the end of a file that is cut short says anything.
	return body.take(inflate.Gunzip(nil, packed, body.growth(packed, inflate.SizeHint(packed)+inflate.Slack, inflate.Slack)))
}

func decodeZstd(body *buffer, packed []byte) error {
	if h := new(zstd.Header); h.Decode(packed) == nil && h.HasFCS {
		if h.FrameContentSize > event.MaxBodyBytes {
			return errBodyTooLarge
		}
		if err := body.grow(int(h.FrameContentSize) + unzstd.Slack); err != nil {
			return err
		}
	}
	return body.take(unzstd.Decode(body.data, packed, body.growth(packed, 0, unzstd.Slack)))
}

// growth returns how a decompressor makes room in the buffer. It probably needs hint bytes, of which slack are past the text.
func (b *buffer) growth(packed []byte, hint, slack int) func(text []byte, n int) ([]byte, error) {
	return func(text []byte, n int) ([]byte, error) {
		if len(text)+n > event.MaxBodyBytes {
			return nil, errBodyTooLarge
		}
		size := max(4*len(text), usualRatio*len(packed)) + n
		if len(text)+n <= hint && hint <= 4*size {
			size = hint
		}
		b.data = text
		err := b.grow(min(size, event.MaxBodyBytes+slack))
		return b.data, err
	}
}

// take ends a decompression.
func (b *buffer) take(text []byte, err error) error {
	if err != nil {
		return err
	}
	b.data = text
	if len(text) > event.MaxBodyBytes {
		return errBodyTooLarge
	}
	return nil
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

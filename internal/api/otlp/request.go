package otlp

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"strings"
	"unicode/utf8"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/fault"
)

const (
	// Two bytes of a body can stand for a message of hundreds, so messages are
	// counted before they are decoded.
	maxMessages     = 2 << 20
	bytesPerMessage = 160
	// maxNesting is in messages, of which a level of an attribute takes up to three.
	maxNesting = 8 + 3*event.MaxDepth

	readBytes       = 16 << 10
	gzipStateBytes  = 64 << 10
	zstdWindowBytes = 8 << 20
)

var (
	errTooLarge = fault.New(fault.TooLarge, "a request may be %d MiB, decompressed and as events, and have %d messages: send smaller batches",
		event.MaxBodyBytes>>20, maxMessages)
	errMalformed = fault.New(fault.BadRequest, "the body is not an OTLP request, or is nested too deeply")
)

// form is how a request is spelt, and so how its reply must be.
type form uint8

const (
	unknownForm form = iota
	protobufForm
	jsonForm
	grpcForm
)

func formOf(r *http.Request) form {
	mediaType, _, _ := strings.Cut(r.Header.Get("Content-Type"), ";")
	switch strings.ToLower(strings.TrimSpace(mediaType)) {
	case "application/x-protobuf", "application/protobuf":
		return protobufForm
	case "application/json":
		return jsonForm
	case "application/grpc", "application/grpc+proto":
		return grpcForm
	}
	return unknownForm
}

// receive returns the request's message, and how it is compressed.
func receive(r *http.Request, f form, held *holding) ([]byte, string, error) {
	if f == unknownForm {
		return nil, "", fault.New(fault.UnsupportedMediaType, "Content-Type must be application/x-protobuf or application/json")
	}
	if r.ContentLength > event.MaxBodyBytes {
		return nil, "", errTooLarge
	}
	sent, err := readAll(r.Body, held)
	if err != nil {
		return nil, "", err // one that is no fault says to try again
	}
	encoding := r.Header.Get("Content-Encoding")
	if f == grpcForm {
		// A unary call is one frame: whether it is compressed, its length, and the message.
		if len(sent) < 5 || sent[0] > 1 || int(binary.BigEndian.Uint32(sent[1:])) != len(sent)-5 {
			return nil, "", errMalformed
		}
		if encoding = ""; sent[0] == 1 {
			encoding = r.Header.Get("Grpc-Encoding")
		}
		sent = sent[5:]
	}
	return sent, encoding, nil
}

func unpack(sent []byte, encoding string, held *holding) ([]byte, error) {
	body, err := decompress(sent, strings.ToLower(encoding), held)
	if _, ok := errors.AsType[*fault.Error](err); err != nil && !ok {
		return nil, fault.New(fault.BadRequest, "the body cannot be decompressed: %w", err)
	}
	return body, err
}

func decompress(sent []byte, encoding string, held *holding) ([]byte, error) {
	switch encoding {
	case "", "identity":
		return sent, nil
	case "gzip":
		if err := held.grow(gzipStateBytes); err != nil {
			return nil, err
		}
		r, err := gzip.NewReader(bytes.NewReader(sent))
		if err != nil {
			return nil, err
		}
		return readAll(r, held)
	case "zstd":
		if err := held.grow(zstdWindowBytes); err != nil {
			return nil, err
		}
		r, err := zstd.NewReader(bytes.NewReader(sent), zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(zstdWindowBytes))
		if err != nil {
			return nil, err
		}
		defer r.Close()
		return readAll(r, held)
	}
	return nil, fault.New(fault.UnsupportedMediaType, "the compression may be gzip or zstd")
}

func readAll(r io.Reader, held *holding) (data []byte, err error) {
	for err == nil {
		if len(data) == cap(data) {
			if data, err = held.extend(data, readBytes); err != nil {
				break
			}
		}
		var n int
		n, err = r.Read(data[len(data):cap(data)])
		if data = data[:len(data)+n]; len(data) > event.MaxBodyBytes {
			return nil, errTooLarge
		}
	}
	if err != io.EOF {
		return nil, err
	}
	return data, nil
}

// decode may change body. It mends invalid UTF-8, which shippers copy from log
// files: the decoders would refuse the whole request, and it would not be sent again.
func decode(body []byte, f form, into proto.Message, held *holding) (err error) {
	var messages int
	if f == jsonForm {
		mend(body)
		messages = countObjects(body)
	} else if messages, err = survey(body, into.ProtoReflect().Descriptor(), maxNesting); err != nil {
		return err
	}
	if messages > maxMessages {
		return errTooLarge
	}
	if err := held.grow(len(body) + messages*bytesPerMessage); err != nil {
		return err
	}
	if f != jsonForm {
		err = proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(body, into)
	} else if len(body) > 0 {
		if err = (protojson.UnmarshalOptions{DiscardUnknown: true, RecursionLimit: maxNesting}).Unmarshal(body, into); err == nil {
			err = readHexIDs(into)
		}
	}
	if err != nil {
		return fault.New(fault.BadRequest, "the body is not an OTLP request: %.200s", err.Error())
	}
	return nil
}

// countObjects does not count the braces in strings, since log bodies are often JSON themselves.
func countObjects(text []byte) (n int) {
	quoted := false
	for i := 0; i < len(text); i++ {
		switch c := text[i]; {
		case c == '\\':
			i++
		case c == '"':
			quoted = !quoted
		case !quoted && c == '{':
			n++
		}
	}
	return n
}

// survey counts the messages in an encoded one, and mends its strings.
func survey(data []byte, message protoreflect.MessageDescriptor, depth int) (count int, err error) {
	if depth == 0 {
		return 0, errMalformed
	}
	fields := message.Fields()
	for len(data) > 0 && count <= maxMessages {
		number, wireType, n := protowire.ConsumeField(data)
		if n < 0 {
			return 0, errMalformed
		}
		field := fields.ByNumber(number)
		if field != nil && wireType == protowire.BytesType {
			_, _, tag := protowire.ConsumeTag(data)
			content, _ := protowire.ConsumeBytes(data[tag:])
			switch field.Kind() {
			case protoreflect.StringKind:
				if mend(content); field.IsList() {
					count++
				}
			case protoreflect.MessageKind:
				inner, err := survey(content, field.Message(), depth-1)
				if err != nil {
					return 0, err
				}
				count += inner
			}
		}
		data = data[n:]
	}
	return count + 1, nil
}

// mend puts a question mark for each byte that is not UTF-8, and so keeps lengths.
func mend(text []byte) {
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

package otlp

import (
	"encoding/binary"
	"net/http"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/lanternwatch/shardlog/internal/api/intake"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/event"
)

const (
	// Two bytes of a body can stand for a message of hundreds, so messages are
	// counted before they are decoded.
	maxMessages     = 2 << 20
	bytesPerMessage = 160
	// maxNesting is in messages, of which a level of an attribute takes up to three.
	maxNesting = 8 + 3*event.MaxDepth
)

var (
	errTooLarge = apierr.New(apierr.TooLarge, "a request may be %d MiB, decompressed and as events, and have %d messages: send smaller batches",
		event.MaxBodyBytes>>20, maxMessages)
	errMalformed = apierr.New(apierr.BadRequest, "the body is not an OTLP request, or is nested too deeply")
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
func receive(r *http.Request, f form, held *intake.Reservation) ([]byte, string, error) {
	if f == unknownForm {
		return nil, "", apierr.New(apierr.UnsupportedMediaType, "Content-Type must be application/x-protobuf or application/json")
	}
	sent, err := held.Read(r)
	if err != nil {
		return nil, "", err
	}
	encoding := r.Header.Get("Content-Encoding")
	if f == grpcForm {
		// A unary call is one frame: whether it is compressed, its length, and the message.
		if len(sent) < 5 || sent[0] > 1 || int(binary.BigEndian.Uint32(sent[1:])) != len(sent)-5 {
			return nil, "", errMalformed
		}
		encoding = ""
		if sent[0] == 1 {
			encoding = r.Header.Get("Grpc-Encoding")
		}
		sent = sent[5:]
	}
	return sent, encoding, nil
}

// decode may change body. It mends invalid UTF-8, which shippers copy from log
// files: the decoders would refuse the whole request, and it would not be sent again.
func decode(body []byte, f form, into proto.Message, held *intake.Reservation) (err error) {
	var messages int
	if f == jsonForm {
		intake.MendUTF8(body)
		messages = intake.CountOutsideStrings(body, '{')
	} else {
		messages, err = survey(body, into.ProtoReflect().Descriptor(), maxNesting)
		if err != nil {
			return err
		}
	}
	if messages > maxMessages {
		return errTooLarge
	}
	if err := held.Grow(len(body) + messages*bytesPerMessage); err != nil {
		return err
	}
	if f != jsonForm {
		err = proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(body, into)
	} else if len(body) > 0 {
		err = (protojson.UnmarshalOptions{DiscardUnknown: true, RecursionLimit: maxNesting}).Unmarshal(body, into)
		if err == nil {
			err = readHexIDs(into)
		}
	}
	if err != nil {
		return apierr.New(apierr.BadRequest, "the body is not an OTLP request: %.200s", err.Error())
	}
	return nil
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
				intake.MendUTF8(content)
				if field.IsList() {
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

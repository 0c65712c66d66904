package otlp

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/event/otel"
)

// The reference_* files are a second decoder, which the product's is compared with. It was once
// the product's own: protobuf's own library makes messages of a request, and those are written as JSON.

const signalAdvice = otel.SignalAdvice

const (
	// Two bytes of a body can stand for a message of hundreds, so messages are
	// counted before they are decoded.
	maxMessages     = 2 << 20
	bytesPerMessage = 160
	// maxNesting is in messages, of which a level of an attribute takes up to three. What lies
	// deeper is cut off, and the flattener rejects its record for the levels that are left.
	maxNesting = 8 + 3*event.MaxDepth
)

var (
	errTooLarge = apierr.New(apierr.TooLarge, "a request may be %d MiB, decompressed and as events, and have %d messages: send smaller batches",
		event.MaxBodyBytes>>20, maxMessages)
	errMalformed = apierr.New(apierr.BadRequest, "the body is not an OTLP request")
)

// decode may change body. It repairs invalid UTF-8, which shippers copy from log
// files: the decoders would refuse the whole request, and it would not be sent again.
// It tells events of the records that it has to leave out.
func decode(body []byte, f form, into proto.Message, events *flattener) (err error) {
	held := events.held
	var messages int
	if f == jsonForm {
		event.RepairJSON(body)
		cutDeepJSON(body)
		messages = countOutsideStrings(body, '{') + countListedStrings(body)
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
		events.ignored, err = decodeJSON(body, into)
	}
	if f == jsonForm && (err != nil || events.ignored != nil && namedEnum.Match(body)) {
		// Only now is each record read alone. That takes a copy of the body, and a second decoding.
		if err := held.Grow(3 * len(body)); err != nil {
			return err
		}
		body = numberEnums(widenIntegers(body))
		kept, dropped, reason := dropUnreadable(body, into.ProtoReflect().Descriptor())
		if dropped > 0 {
			events.noteRejected(dropped, fmt.Sprintf("it can't be read: %.200s", reason.Error()))
		}
		if kept > 0 || kept == 0 && dropped == 0 { // the product repaired no request without records
			events.ignored, err = decodeJSON(body, into)
		}
	}
	if err != nil {
		return apierr.New(apierr.BadRequest, "the body is not an OTLP request: %.200s", err.Error())
	}
	return nil
}

// countListedStrings counts the strings in JSON that are elements of arrays, as survey does in protobuf.
func countListedStrings(text []byte) (n int) {
	quoted, listed := false, false
	var before byte // the last character outside strings that is not blank
	for i := 0; i < len(text); i++ {
		switch c := text[i]; {
		case quoted && c == '\\':
			i++
		case quoted:
			quoted = c != '"'
		case c > ' ':
			if listed && c != ':' {
				n++
			}
			quoted = c == '"'
			listed, before = quoted && (before == '[' || before == ','), c
		}
	}
	return n
}

var jsonDecoder = protojson.UnmarshalOptions{DiscardUnknown: true, RecursionLimit: maxJSONNesting + 1}

// decodeJSON passes over unknown names, as OTLP says to. ignored is the first of them.
func decodeJSON(body []byte, into proto.Message) (ignored, err error) {
	strict := jsonDecoder
	strict.DiscardUnknown = false
	ignored = strict.Unmarshal(body, into)
	if ignored != nil {
		if err := jsonDecoder.Unmarshal(body, into); err != nil {
			return nil, err
		}
	}
	return ignored, readHexIDs(into)
}

// discardedTag is that of field 15, with a length. No part of a value has that field, so the decoder passes over it.
const discardedTag = 15<<3 | byte(protowire.BytesType)

func hasLength(k protoreflect.Kind) bool {
	return k == protoreflect.StringKind || k == protoreflect.BytesKind || k == protoreflect.MessageKind
}

// survey counts the messages in an encoded one, repairs its strings, and cuts off what is too deep. It refuses a field
// of the wrong type, which the decoder would pass over: the signals' requests are alike down to their records.
func survey(data []byte, message protoreflect.MessageDescriptor, depth int) (count int, err error) {
	fields := message.Fields()
	for len(data) > 0 && count <= maxMessages {
		number, wireType, n := protowire.ConsumeField(data)
		if n < 0 {
			return 0, errMalformed
		}
		field := fields.ByNumber(number)
		if field != nil && !field.IsPacked() && hasLength(field.Kind()) != (wireType == protowire.BytesType) {
			return 0, apierr.New(apierr.BadRequest, "field %d is not a %s: %s", number, field.FullName(), signalAdvice)
		}
		if field != nil && wireType == protowire.BytesType {
			_, _, tag := protowire.ConsumeTag(data)
			content, _ := protowire.ConsumeBytes(data[tag:])
			switch field.Kind() {
			case protoreflect.StringKind:
				event.RepairUTF8(content)
				if field.IsList() {
					count++
				}
			case protoreflect.MessageKind:
				if depth == 1 {
					data[0] = data[0]&0x80 | discardedTag
					break
				}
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

// countOutsideStrings counts a character in JSON, to tell what decoding will take. It leaves
// out strings, since log lines are often JSON themselves.
func countOutsideStrings(text []byte, wanted byte) (n int) {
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

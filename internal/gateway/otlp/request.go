package otlp

import (
	"encoding/binary"
	"net/http"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/event/otel"
	"github.com/lanternwatch/shardlog/internal/gateway/intake"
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
			return nil, "", otel.ErrMalformed
		}
		encoding = ""
		if sent[0] == 1 {
			encoding = r.Header.Get("Grpc-Encoding")
		}
		sent = sent[5:]
	}
	return sent, encoding, nil
}

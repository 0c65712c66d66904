package otlp

import (
	"encoding/binary"
	"encoding/json"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/gateway/intake"
)

// gRPC's codes.
const (
	invalidArgument   = 3
	permissionDenied  = 7
	resourceExhausted = 8
	unimplemented     = 12
	unavailable       = 14
	unauthenticated   = 16
)

var grpcCodes = map[int]int{
	http.StatusBadRequest:            invalidArgument,
	http.StatusUnauthorized:          unauthenticated,
	http.StatusForbidden:             permissionDenied,
	http.StatusRequestEntityTooLarge: resourceExhausted,
	http.StatusUnsupportedMediaType:  unimplemented,
	http.StatusUnprocessableEntity:   resourceExhausted,
	http.StatusTooManyRequests:       unavailable,
	http.StatusServiceUnavailable:    unavailable,
}

// WriteError answers a request with err, in the request's own form.
func WriteError(w http.ResponseWriter, r *http.Request, err error) {
	f, form := apierr.From(err), formOf(r)
	status := intake.PrepareFailure(w.Header(), f)
	code, message := grpcCodes[status], strings.ToValidUTF8(f.Error(), "?")
	switch form {
	case grpcForm:
		writeGRPC(w, nil, code, message)
	case protobufForm:
		writeReply(w, form, status, appendNumberAndText(nil, code, message))
	default:
		body, _ := json.Marshal(map[string]any{"code": code, "message": message})
		writeReply(w, form, status, body)
	}
}

func (o *Outcome) encode(f form) []byte {
	switch {
	case f == jsonForm && o.reason == "":
		return []byte("{}")
	case f == jsonForm:
		body, _ := json.Marshal(map[string]any{
			"partialSuccess": map[string]string{o.signal.rejectedName: strconv.Itoa(o.rejected), "errorMessage": o.reason},
		})
		return body
	case o.reason == "":
		return nil
	}
	return protowire.AppendBytes(protowire.AppendTag(nil, 1, protowire.BytesType), appendNumberAndText(nil, o.rejected, o.reason))
}

// appendNumberAndText writes a google.rpc.Status or a partial success, which have the same layout.
func appendNumberAndText(dst []byte, number int, text string) []byte {
	dst = protowire.AppendVarint(protowire.AppendTag(dst, 1, protowire.VarintType), uint64(number))
	return protowire.AppendString(protowire.AppendTag(dst, 2, protowire.BytesType), text)
}

func writeReply(w http.ResponseWriter, f form, httpStatus int, body []byte) {
	switch f {
	case grpcForm:
		writeGRPC(w, append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(body))), body...), 0, "")
		return
	case protobufForm:
		w.Header().Set("Content-Type", "application/x-protobuf")
	default:
		w.Header().Set("Content-Type", "application/json")
	}
	w.WriteHeader(httpStatus)
	_, _ = w.Write(body) // the client has left
}

// writeGRPC always uses trailers, which a proxy passes on also over HTTP/1.1.
func writeGRPC(w http.ResponseWriter, frame []byte, code int, message string) {
	h := w.Header()
	h.Set("Content-Type", "application/grpc")
	h.Set("Grpc-Accept-Encoding", "gzip,zstd,snappy")
	h.Set("Trailer", "Grpc-Status, Grpc-Message")
	w.WriteHeader(http.StatusOK)
	_, _ = w.Write(frame)                     // the client has left
	_ = http.NewResponseController(w).Flush() // or a Content-Length would be added
	h.Set("Grpc-Status", strconv.Itoa(code))
	h.Set("Grpc-Message", url.PathEscape(message))
}

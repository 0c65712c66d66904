package otlp

import (
	"encoding/binary"
	"encoding/json"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lanternwatch/shardlog/internal/fault"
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

type status struct{ http, grpc int }

// statusOf leaves the rest to 503. Clients retry that, whereas a 500 or 408 would lose the batch.
var statusOf = map[fault.Code]status{
	fault.BadRequest:           {http.StatusBadRequest, invalidArgument},
	fault.BadEvent:             {http.StatusBadRequest, invalidArgument},
	fault.Unauthorized:         {http.StatusUnauthorized, unauthenticated},
	fault.Forbidden:            {http.StatusForbidden, permissionDenied},
	fault.TooLarge:             {http.StatusRequestEntityTooLarge, resourceExhausted},
	fault.UnsupportedMediaType: {http.StatusUnsupportedMediaType, unimplemented},
	fault.OverLimit:            {http.StatusTooManyRequests, unavailable},
}

// WriteError answers a request with err, in the request's own form.
func WriteError(w http.ResponseWriter, r *http.Request, err error) {
	f, form := fault.From(err), formOf(r)
	s, ok := statusOf[f.Code]
	if !ok {
		s = status{http.StatusServiceUnavailable, unavailable}
	}
	message := strings.ToValidUTF8(f.Error(), "?")
	if s.grpc == unavailable {
		w.Header().Set("Retry-After", strconv.Itoa(int(max(1, (f.RetryAfter+time.Second-1)/time.Second))))
	}
	switch form {
	case grpcForm:
		writeGRPC(w, nil, s.grpc, message)
	case protobufForm:
		writeReply(w, form, s.http, appendNumberAndText(nil, s.grpc, message))
	default:
		body, _ := json.Marshal(map[string]any{"code": s.grpc, "message": message})
		writeReply(w, form, s.http, body)
	}
}

func (o *Outcome) encode(f form) []byte {
	switch {
	case f == jsonForm && o.rejected == 0:
		return []byte("{}")
	case f == jsonForm:
		body, _ := json.Marshal(map[string]any{
			"partialSuccess": map[string]string{o.signal.rejectedName: strconv.Itoa(o.rejected), "errorMessage": o.reason},
		})
		return body
	case o.rejected == 0:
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
	h.Set("Grpc-Accept-Encoding", "gzip,zstd")
	h.Set("Trailer", "Grpc-Status, Grpc-Message")
	w.WriteHeader(http.StatusOK)
	_, _ = w.Write(frame)                     // the client has left
	_ = http.NewResponseController(w).Flush() // or a Content-Length would be added
	h.Set("Grpc-Status", strconv.Itoa(code))
	h.Set("Grpc-Message", url.PathEscape(message))
}

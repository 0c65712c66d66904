package api

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/lanternwatch/shardlog/internal/fault"
	"github.com/lanternwatch/shardlog/internal/order"
)

// MaxSmallBytes bounds every body but a batch of events.
const MaxSmallBytes = 2 << 20

var statusOf = map[fault.Code]int{
	fault.BadRequest:           http.StatusBadRequest,
	fault.BadEvent:             http.StatusBadRequest,
	fault.BadQuery:             http.StatusBadRequest,
	fault.Unauthorized:         http.StatusUnauthorized,
	fault.Forbidden:            http.StatusForbidden,
	fault.NotFound:             http.StatusNotFound,
	fault.RequestTimeout:       http.StatusRequestTimeout,
	fault.Conflict:             http.StatusConflict,
	fault.TooLarge:             http.StatusRequestEntityTooLarge,
	fault.UnsupportedMediaType: http.StatusUnsupportedMediaType,
	fault.KeyReused:            http.StatusUnprocessableEntity,
	fault.KeyExpired:           http.StatusUnprocessableEntity,
	fault.QueryTooLarge:        http.StatusUnprocessableEntity,
	fault.NumericOverflow:      http.StatusUnprocessableEntity,
	fault.OverLimit:            http.StatusTooManyRequests,
	fault.Unavailable:          http.StatusServiceUnavailable,
	fault.ShardsUnavailable:    http.StatusServiceUnavailable,
	fault.Timeout:              http.StatusGatewayTimeout,
}

type errorReply struct {
	Error struct {
		Code          fault.Code    `json:"code"`
		Message       string        `json:"message"`
		MissingShards []order.Shard `json:"missing_shards,omitempty"`
	} `json:"error"`
}

// WriteError sends err in the API's one shape for errors.
func WriteError(w http.ResponseWriter, err error) {
	// Whatever a role made of a body that broke off, the break is the reason.
	if x, ok := w.(*exchange); ok && x.body != nil && x.body.failure() != nil {
		err = x.body.failure()
	}
	f := fault.From(err)
	status, ok := statusOf[f.Code]
	if !ok {
		status = http.StatusInternalServerError
	}
	switch status {
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		seconds := max(1, (f.RetryAfter+time.Second-1)/time.Second)
		w.Header().Set("Retry-After", strconv.Itoa(int(seconds)))
	case http.StatusUnauthorized:
		w.Header().Set("WWW-Authenticate", "Bearer")
	}
	var reply errorReply
	reply.Error.Code, reply.Error.Message, reply.Error.MissingShards = f.Code, f.Message, f.MissingShards
	writeJSON(w, status, reply)
}

// jsonAppender is a reply that is large or frequent enough to encode itself.
type jsonAppender interface{ AppendJSON(dst []byte) []byte }

// Growing a new buffer for a dashboard's answer costs about as much as filling it.
var replyBuffers = sync.Pool{New: func() any { return new([]byte) }}

const maxPooledBytes = 512 << 10

func writeJSON(w http.ResponseWriter, status int, reply any) {
	var body []byte
	if a, ok := reply.(jsonAppender); ok {
		room := replyBuffers.Get().(*[]byte)
		defer replyBuffers.Put(room)
		if body = append(a.AppendJSON((*room)[:0]), '\n'); cap(body) <= maxPooledBytes {
			*room = body
		}
	} else {
		var buf bytes.Buffer
		enc := json.NewEncoder(&buf)
		enc.SetEscapeHTML(false)
		if err := enc.Encode(reply); err != nil {
			WriteError(w, fault.New(fault.Internal, "encode the reply: %w", err))
			return
		}
		body = buf.Bytes()
	}
	h := w.Header()
	h.Set("Content-Type", "application/json")
	h.Set("X-Content-Type-Options", "nosniff")
	h.Set("Content-Length", strconv.Itoa(len(body)))
	w.WriteHeader(status)
	_, _ = w.Write(body) // the client has left
}

// ReadSmall reads a body that is not a batch of events.
func ReadSmall(body io.Reader) ([]byte, error) {
	data, err := io.ReadAll(io.LimitReader(body, MaxSmallBytes+1))
	if err == nil && len(data) > MaxSmallBytes {
		return nil, fault.New(fault.TooLarge, "this call's body may be %d bytes at most", MaxSmallBytes)
	}
	return data, err
}

// readJSON takes an empty body for {}. It refuses unknown fields, so that a
// misspelt setting is never acknowledged as being in force.
func readJSON(r *http.Request, into any) error {
	if enc := r.Header.Get("Content-Encoding"); enc != "" && enc != "identity" {
		return fault.New(fault.UnsupportedMediaType, "only events may be compressed")
	}
	data, err := ReadSmall(r.Body)
	if err != nil || len(bytes.TrimSpace(data)) == 0 {
		return err
	}
	if !utf8.Valid(data) { // encoding/json would quietly change the text
		return fault.New(fault.BadRequest, "the body is not UTF-8")
	}
	dec := json.NewDecoder(bytes.NewReader(data))
	dec.DisallowUnknownFields()
	err = dec.Decode(into)
	if e, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		if e.Field == "" {
			return fault.New(fault.BadRequest, "the body must be a JSON object")
		}
		return fault.New(fault.BadRequest, "%q cannot be a %s", e.Field, e.Value)
	}
	if err != nil {
		return fault.New(fault.BadRequest, "bad body: %v", err)
	}
	if _, err := dec.Token(); err != io.EOF {
		return fault.New(fault.BadRequest, "the body must be one JSON object")
	}
	return nil
}

// orEmpty makes a list encode as [] and never as null.
func orEmpty[T any](list []T) []T {
	if list == nil {
		return []T{}
	}
	return list
}

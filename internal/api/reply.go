package api

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/httpserver"
	"github.com/lanternwatch/shardlog/internal/query"
)

// MaxSmallBytes bounds every body but a batch of events.
const MaxSmallBytes = 2 << 20

var statusOf = map[apierr.Code]int{
	apierr.BadRequest:           http.StatusBadRequest,
	apierr.BadEvent:             http.StatusBadRequest,
	apierr.BadQuery:             http.StatusBadRequest,
	apierr.Unauthorized:         http.StatusUnauthorized,
	apierr.Forbidden:            http.StatusForbidden,
	apierr.NotFound:             http.StatusNotFound,
	apierr.RequestTimeout:       http.StatusRequestTimeout,
	apierr.Conflict:             http.StatusConflict,
	apierr.EpochRequired:        http.StatusConflict,
	apierr.TooLarge:             http.StatusRequestEntityTooLarge,
	apierr.UnsupportedMediaType: http.StatusUnsupportedMediaType,
	apierr.KeyReused:            http.StatusUnprocessableEntity,
	apierr.KeyExpired:           http.StatusUnprocessableEntity,
	apierr.QueryTooLarge:        http.StatusUnprocessableEntity,
	apierr.NumericOverflow:      http.StatusUnprocessableEntity,
	apierr.QuotaExceeded:        http.StatusUnprocessableEntity,
	apierr.OffsetMismatch:       http.StatusConflict,
	apierr.Cancelled:            http.StatusConflict,
	apierr.OverLimit:            http.StatusTooManyRequests,
	apierr.Unavailable:          http.StatusServiceUnavailable,
	apierr.ShardsUnavailable:    http.StatusServiceUnavailable,
	apierr.Timeout:              http.StatusGatewayTimeout,
}

type errorReply struct {
	Error struct {
		Code          apierr.Code      `json:"code"`
		Message       string           `json:"message"`
		MissingShards []logtypes.Shard `json:"missing_shards,omitempty"`
		Epoch         string           `json:"epoch,omitempty"`
		NewFields     []string         `json:"new_fields,omitempty"`
		*apierr.Offsets
	} `json:"error"`
}

// WriteError sends err in the API's one shape for errors.
func WriteError(w http.ResponseWriter, err error) {
	// Whatever a role made of a body that broke off, the break is the reason.
	if failure := httpserver.BodyFailure(w); failure != nil {
		err = failure
	}
	writeFault(w, apierr.From(err))
}

// WriteErrorFor is WriteError for a request that may be of any protocol, at a proxy.
// The clients of other protocols drop a batch on a 408, so they get a status that they retry.
func WriteErrorFor(w http.ResponseWriter, r *http.Request, err error) {
	if fail := shipperErrorWriter(r); fail != nil {
		fail(w, r, err)
		return
	}
	if strings.HasPrefix(r.URL.Path, "/v1/") {
		WriteError(w, err)
		return
	}
	writeFault(w, apierr.New(apierr.Unavailable, "%s", apierr.From(err).Message))
}

func writeFault(w http.ResponseWriter, f *apierr.Error) {
	status, ok := statusOf[f.Code]
	if !ok {
		status = http.StatusInternalServerError
	}
	switch status {
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		w.Header().Set("Retry-After", strconv.Itoa(retrySeconds(f.RetryAfter)))
	case http.StatusUnauthorized:
		w.Header().Set("WWW-Authenticate", "Bearer")
	}
	writeJSON(w, status, errorReplyOf(f))
}

func errorReplyOf(f *apierr.Error) (reply errorReply) {
	reply.Error.Code, reply.Error.Message, reply.Error.MissingShards = f.Code, f.Message, f.MissingShards
	reply.Error.Epoch, reply.Error.NewFields = f.Epoch, f.NewFields
	reply.Error.Offsets = f.Offsets
	return reply
}

func retrySeconds(wait time.Duration) int { return int(max(1, (wait+time.Second-1)/time.Second)) }

// Growing a new buffer for a dashboard's answer costs about as much as filling it.
var replyBuffers = sync.Pool{New: func() any { return new([]byte) }}

const maxPooledBytes = 512 << 10

// writeAnswer sends a long answer in pieces, and so without a Content-Length.
func writeAnswer(w http.ResponseWriter, answer *query.Answer) {
	buffer := replyBuffers.Get().(*[]byte)
	defer replyBuffers.Put(buffer)
	labelJSON(w.Header())
	whole := true
	rest := append(answer.StreamJSON((*buffer)[:0], func(part []byte) {
		whole = false
		writeOrAbort(w, part)
	}), '\n')
	if cap(rest) <= maxPooledBytes {
		*buffer = rest
	}
	if whole {
		w.Header().Set("Content-Length", strconv.Itoa(len(rest)))
	}
	_, _ = w.Write(rest) // the client has left
}

func writeOrAbort(w http.ResponseWriter, part []byte) {
	if _, err := w.Write(part); err != nil {
		panic(http.ErrAbortHandler) // The client has left, and must not take a part for the whole.
	}
}

func labelJSON(h http.Header) {
	h.Set("Content-Type", "application/json")
	h.Set("X-Content-Type-Options", "nosniff")
}

func writeJSON(w http.ResponseWriter, status int, reply any) {
	var body bytes.Buffer
	enc := json.NewEncoder(&body)
	enc.SetEscapeHTML(false)
	if err := enc.Encode(reply); err != nil {
		WriteError(w, apierr.New(apierr.Internal, "encode the reply: %w", err))
		return
	}
	labelJSON(w.Header())
	w.Header().Set("Content-Length", strconv.Itoa(body.Len()))
	w.WriteHeader(status)
	_, _ = w.Write(body.Bytes()) // the client has left
}

// ReadSmall reads a body that is not a batch of events.
func ReadSmall(body io.Reader) ([]byte, error) {
	data, err := io.ReadAll(io.LimitReader(body, MaxSmallBytes+1))
	if err == nil && len(data) > MaxSmallBytes {
		return nil, apierr.New(apierr.TooLarge, "this call's body may be %d bytes at most", MaxSmallBytes)
	}
	return data, err
}

// readCharged is ReadSmall for a request's body, which counts against its tenant if it has one.
func readCharged(r *http.Request) ([]byte, error) {
	if body, ok := r.Body.(chargedBody); ok {
		return body.account.read(body)
	}
	return ReadSmall(r.Body)
}

// maxTenantValues bounds the members and elements in a tenant's JSON body. Each can take
// dozens of times its two bytes once it is decoded, and only the bytes are charged. It leaves room for a position in each of 8,192 shards.
const maxTenantValues = 8200

// countCommas counts those of a JSON text that are outside its strings.
func countCommas(text []byte) (commas int) {
	inString := false
	for i := 0; i < len(text); i++ {
		switch c := text[i]; {
		case c == '\\' && inString:
			i++
		case c == '"':
			inString = !inString
		case c == ',' && !inString:
			commas++
		}
	}
	return commas
}

// readJSON takes an empty body for {}. It refuses unknown fields, so that a
// misspelt setting is never acknowledged as being in force.
func readJSON(r *http.Request, into any) error {
	if enc := r.Header.Get("Content-Encoding"); enc != "" && enc != "identity" {
		return apierr.New(apierr.UnsupportedMediaType, "only events may be compressed")
	}
	data, err := readCharged(r)
	if err != nil || len(bytes.TrimSpace(data)) == 0 {
		return err
	}
	if _, ofTenant := r.Body.(chargedBody); ofTenant && countCommas(data) >= maxTenantValues {
		return apierr.New(apierr.BadRequest, "the body may have %d values at most", maxTenantValues)
	}
	if !utf8.Valid(data) { // encoding/json would quietly change the text
		return apierr.New(apierr.BadRequest, "the body is not UTF-8")
	}
	dec := json.NewDecoder(bytes.NewReader(data))
	dec.DisallowUnknownFields()
	err = dec.Decode(into)
	if e, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		if e.Field == "" {
			return apierr.New(apierr.BadRequest, "the body must be a JSON object")
		}
		return apierr.New(apierr.BadRequest, "%q cannot be a %s", e.Field, e.Value)
	}
	if err != nil {
		return apierr.New(apierr.BadRequest, "bad body: %v", err)
	}
	if _, err := dec.Token(); err != io.EOF {
		return apierr.New(apierr.BadRequest, "the body must be one JSON object")
	}
	return refuseRepeats(data)
}

// orEmpty makes a list encode as [] and never as null.
func orEmpty[T any](list []T) []T {
	if list == nil {
		return []T{}
	}
	return list
}

// Package apierr is the one error type that roles hand to clients. Its codes
// are those of the public API; the protocols turn them into their own terms.
package apierr

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// Code tells a client what went wrong and what to do about it.
type Code string

// Codes which promise that this try changed nothing. Never return one of them
// once a record may have reached a log with an unknown outcome.
const (
	BadRequest           Code = "bad_request"
	BadEvent             Code = "bad_event"
	BadQuery             Code = "bad_query"
	Unauthorized         Code = "unauthorized"
	Forbidden            Code = "forbidden"
	NotFound             Code = "not_found"
	Conflict             Code = "conflict"
	TooLarge             Code = "too_large"
	UnsupportedMediaType Code = "unsupported_media_type"
	KeyReused            Code = "key_reused"
	KeyExpired           Code = "key_expired"
	EpochRequired        Code = "epoch_required"
	QueryTooLarge        Code = "query_too_large"
	NumericOverflow      Code = "numeric_overflow"
	OverLimit            Code = "over_limit"
	RequestTimeout       Code = "request_timeout"
	QuotaExceeded        Code = "quota_exceeded"
	Cancelled            Code = "cancelled"
	OffsetMismatch       Code = "offset_mismatch"
)

// Codes after which the outcome is unknown: the client sends the same request again.
const (
	Unavailable       Code = "unavailable"
	ShardsUnavailable Code = "shards_unavailable"
	Timeout           Code = "timeout"
	Internal          Code = "internal"
)

// Codes lists every code, so that a counter of outcomes can start each at zero.
// Prometheus's increase() misses the first burst of a series that did not exist.
var Codes = []Code{
	BadRequest, BadEvent, BadQuery, Unauthorized, Forbidden, NotFound, Conflict, TooLarge, UnsupportedMediaType,
	KeyReused, KeyExpired, EpochRequired, QueryTooLarge, NumericOverflow, OverLimit, RequestTimeout, QuotaExceeded, Cancelled, OffsetMismatch,
	Unavailable, ShardsUnavailable, Timeout, Internal,
}

// Error is a failure that is fit to show to the client who caused it.
type Error struct {
	Code    Code
	Message string
	// MissingShards goes with ShardsUnavailable.
	MissingShards []logtypes.Shard
	// Epoch goes with EpochRequired.
	Epoch string
	// NewFields has some of a batch's new names, with a QuotaExceeded for its fields.
	NewFields []string
	// Offsets goes with OffsetMismatch.
	Offsets *Offsets
	// RetryAfter is a hint for codes worth retrying. Zero means soon.
	RetryAfter time.Duration

	cause error
}

// Offsets are those of a source that are saved: from First up to but not including Next. Both are zero if there is no such source.
type Offsets struct {
	First uint64 `json:"first"`
	Next  uint64 `json:"next"`
}

// New formats a message as fmt.Errorf does, %w included.
func New(code Code, format string, args ...any) *Error {
	err := fmt.Errorf(format, args...)
	return &Error{Code: code, Message: err.Error(), cause: err}
}

// Missing reports shards that could not be read.
func Missing(shards []logtypes.Shard) *Error {
	e := New(ShardsUnavailable, "%d of the dataset's shards cannot be read: try again, or set allow_partial", len(shards))
	e.MissingShards = shards
	return e
}

// After returns a copy of e that asks the client to wait for d.
func (e *Error) After(d time.Duration) *Error {
	c := *e
	c.RetryAfter = d
	return &c
}

func (e *Error) Error() string { return string(e.Code) + ": " + e.Message }

func (e *Error) Unwrap() error { return e.cause }

// From classifies any non-nil error. One that nobody classified may have left
// anything behind, so it gets a code that tells the client to try again.
func From(err error) *Error {
	if e, ok := errors.AsType[*Error](err); ok {
		return e
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return New(Timeout, "%w", err)
	}
	return New(Unavailable, "%w", err)
}

// Is reports whether err is or wraps an Error with the code.
func Is(err error, code Code) bool {
	e, ok := errors.AsType[*Error](err)
	return ok && e.Code == code
}

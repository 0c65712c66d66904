package pgwire

import (
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/relational"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// state is an SQLSTATE.
type state string

const (
	success            state = "00000"
	warning            state = "01000"
	protocolViolation  state = "08P01"
	notSupported       state = "0A000"
	badValue           state = "22023"
	noTransaction      state = "25P01"
	failedTransaction  state = "25P02"
	noSuchStatement    state = "26000"
	badLogin           state = "28000"
	badPassword        state = "28P01"
	noSuchPortal       state = "34000"
	syntaxError        state = "42601"
	undefinedColumn    state = "42703"
	noSuchSetting      state = "42704"
	duplicatePortal    state = "42P03"
	duplicateStatement state = "42P05"
	tooManyConnections state = "53300"
	limitExceeded      state = "54000"
	canceled           state = "57014"
	shuttingDown       state = "57P01"
	tryAgain           state = "58000"
)

// stateOf leaves the rest to tryAgain.
var stateOf = map[apierr.Code]state{
	apierr.BadQuery: syntaxError, apierr.BadRequest: badValue, apierr.Unauthorized: badPassword, apierr.Forbidden: "42501",
	apierr.NotFound: "42P01", apierr.QueryTooLarge: limitExceeded, apierr.NumericOverflow: "22003", apierr.OverLimit: "53000",
	apierr.Timeout: canceled, apierr.Cancelled: canceled, apierr.QuotaExceeded: "53400", apierr.Internal: "XX000",
}

// stateError is an error in the protocol's terms.
type stateError struct {
	state   state
	message string
}

var (
	errCanceled = errorf(canceled, "canceling statement due to user request")
	// Drivers know these words, and prepare the statement again.
	errResultChanged = errorf(notSupported, "cached plan must not change result type")
)

func errorf(s state, format string, args ...any) *stateError {
	return &stateError{s, fmt.Sprintf(format, args...)}
}

func (e *stateError) Error() string { return e.message }

func classify(err error) *stateError {
	if e, ok := errors.AsType[*stateError](err); ok {
		return e
	}
	f := apierr.From(err)
	if _, ok := errors.AsType[*sql.Error](err); ok && f.Code != apierr.BadQuery {
		f = apierr.New(apierr.BadQuery, "%w", err)
	}
	if errors.Is(err, dataset.ErrUnknownField) || errors.Is(err, relational.ErrNoColumn) {
		return errorf(undefinedColumn, "%v", f)
	}
	if f.Code == apierr.ShardsUnavailable {
		return errorf(tryAgain, "%s: the shards %v cannot be read: try again", f.Code, f.MissingShards)
	}
	if s, ok := stateOf[f.Code]; ok {
		return errorf(s, "%v", f)
	}
	return errorf(tryAgain, "%v", f)
}

func (e *stateError) response(severity string) *pgproto3.ErrorResponse {
	r := &pgproto3.ErrorResponse{Severity: severity, SeverityUnlocalized: severity, Code: string(e.state), Message: cString(e.message)}
	if e == errResultChanged {
		r.Routine = "RevalidateCachedQuery"
	}
	return r
}

// cString keeps a NUL in event data from ending one of the protocol's strings.
func cString(s string) string { return strings.ReplaceAll(s, "\x00", "\uFFFD") }

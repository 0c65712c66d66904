package sql

import "fmt"

// Error says why SQL is bad or unsupported, in words for whoever wrote it.
// Every error from this package but ErrUnknownDialect and a numeric_overflow is an *Error.
type Error struct{ Message string }

func (e *Error) Error() string { return e.Message }

func Errorf(format string, args ...any) *Error { return &Error{fmt.Sprintf(format, args...)} }

// Abbreviate shortens SQL for a message.
func Abbreviate(s string) string {
	const most = 120
	for i := range s {
		if i >= most {
			return s[:i] + "…"
		}
	}
	return s
}

package elastic

import (
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
)

// rsyslog never looks at a status. It drops a batch in silence if the reply is JSON, reports a reply
// that is not, and keeps the batch to send it again only if the transfer fails.

// IsRsyslog reports whether a request has the headers of rsyslog's, which names no agent.
func IsRsyslog(r *http.Request) bool {
	return r.UserAgent() == "" && r.Header.Get("Accept") == "*/*" && r.Header.Get("Content-Type") == "application/json; charset=utf-8"
}

// ignoresItems reports whether a request's sender is known not to read the items of a reply. syslog-ng reads only the status.
func ignoresItems(r *http.Request) bool {
	return IsRsyslog(r) || strings.HasPrefix(r.UserAgent(), "syslog-ng")
}

// waitsOut reports whether a whole batch's refusal is to fail the request as an outage does, so that its sender
// keeps the lines until there is room. The status must not be 422, at which syslog-ng drops them.
func (b *request) waitsOut(refusal error) bool {
	return b.ignoresItems && apierr.Is(refusal, apierr.QuotaExceeded)
}

// failRsyslog cuts the reply short, unless no change of the cluster or of rsyslog's settings would get the batch saved.
func failRsyslog(w http.ResponseWriter, status int, f *apierr.Error) {
	text, missing := string(f.Code)+": "+f.Message+"\n", 1
	if f.Code == apierr.BadRequest || f.Code == apierr.BadEvent || f.Code == apierr.TooLarge {
		missing = 0
	}
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	w.Header().Set("Content-Length", strconv.Itoa(len(text)+missing))
	w.WriteHeader(status)
	_, _ = io.WriteString(w, text) // the client has left
}

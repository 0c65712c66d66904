package elastic

import (
	"io"
	"net/http"
	"strconv"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
)

// rsyslog never looks at a status. It drops a batch in silence if the reply is JSON, reports a reply
// that is not, and keeps the batch to send it again only if the transfer fails.

// IsRsyslog reports whether a request has the headers of rsyslog's, which names no agent.
func IsRsyslog(r *http.Request) bool {
	return r.UserAgent() == "" && r.Header.Get("Accept") == "*/*" && r.Header.Get("Content-Type") == "application/json; charset=utf-8"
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

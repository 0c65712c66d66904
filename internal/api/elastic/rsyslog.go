package elastic

import (
	"context"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/lanternwatch/shardlog/internal/api/intake"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/quota"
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
	if b.hasRoom && intake.Exceeds(refusal, quota.FieldBytes) { // Other indexes are being saved, so these lines get stand-ins.
		return false
	}
	return b.ignoresItems && apierr.Is(refusal, apierr.QuotaExceeded)
}

// blockOverhead is about what a block takes beside its events.
const blockOverhead = 1 << 10

// reserveRoom has the quotas judge such a sender's request for several indexes before any is saved.
// rsyslog sends a failed request's lines again in other batches, so what was saved of it would count twice.
func (b *request) reserveRoom(ctx context.Context, items []item) (end func(), err error) {
	if !b.ignoresItems {
		return func() {}, nil
	}
	allowed, bytes := map[string]bool{}, 0
	for i := range items {
		it, name := &items[i], items[i].index
		if it.refused() {
			name = it.standInIndex()
		}
		if allowed[name] || name != "" && b.checkIndex(name) == nil {
			allowed[name] = true
			bytes += len(it.document)
		}
	}
	if len(allowed) < 2 {
		return func() {}, nil
	}
	if len(allowed) > maxIndexes {
		return nil, errTooManyIndexes
	}
	release, err := b.in.ReserveRoom(ctx, b.tenant, slices.Sorted(maps.Keys(allowed)), b.key, bytes+len(allowed)*blockOverhead)
	if b.waitsOut(err) {
		return nil, apierr.New(apierr.Unavailable, "%s", apierr.From(err).Message)
	}
	b.hasRoom = err == nil
	return func() { b.hasRoom = false; release() }, err
}

// failRsyslog cuts the reply short, unless no change of the cluster or of rsyslog's settings would get the batch saved.
func failRsyslog(w http.ResponseWriter, status int, f *apierr.Error) {
	text, missing := string(f.Code)+": "+f.Message+"\n", 1
	if f.Code == apierr.BadRequest || f.Code == apierr.BadEvent || f.Code == apierr.TooLarge {
		missing = 0
	} else {
		w.Header().Set("Connection", "close")
	}
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	w.Header().Set("Content-Length", strconv.Itoa(len(text)+missing))
	w.WriteHeader(status)
	_, _ = io.WriteString(w, text) // the client has left
}

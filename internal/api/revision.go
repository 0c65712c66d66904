package api

import (
	"context"
	"net/http"

	"github.com/lanternwatch/shardlog/internal/alert"
)

// These are not ETag and If-Match, since a rule's reply also has its state. That changes
// within a revision, and a cache that trusted the tag would show a stale "ok".
const revisionHeader, ifRevisionHeader = "Shardlog-Revision", "Shardlog-If-Revision"

// revised is a reply that names its revision.
type revised struct {
	body     any
	revision alert.Revision
}

func (r revised) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set(revisionHeader, string(r.revision))
	writeJSON(w, http.StatusOK, r.body)
}

// ifRevision returns the context for a put or a delete, with the request's condition if it has one.
func ifRevision(r *http.Request) context.Context {
	return alert.IfRevision(r.Context(), alert.Revision(r.Header.Get(ifRevisionHeader)))
}

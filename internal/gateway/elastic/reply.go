package elastic

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/gateway/intake"
)

// setHeader has the product's name, without which Elastic's own clients refuse a reply.
func setHeader(h http.Header) {
	h.Set("Content-Type", "application/json")
	h.Set("X-Content-Type-Options", "nosniff")
	h.Set("X-Elastic-Product", "Elasticsearch")
}

// failure is an error in Elasticsearch's shape, and in that of the native API too.
type failure struct {
	Type    string      `json:"type"`
	Reason  string      `json:"reason"`
	Code    apierr.Code `json:"code,omitempty"`
	Message string      `json:"message,omitempty"`
}

func typeOf(code apierr.Code) string {
	switch code {
	case apierr.BadEvent:
		return "document_parsing_exception"
	case apierr.Unauthorized, apierr.Forbidden:
		return "security_exception"
	case apierr.OverLimit:
		return "es_rejected_execution_exception"
	case apierr.BadRequest, apierr.TooLarge, apierr.UnsupportedMediaType, apierr.QuotaExceeded:
		return "illegal_argument_exception"
	}
	return "unavailable_shards_exception"
}

// WriteError answers a whole request with err.
func WriteError(w http.ResponseWriter, r *http.Request, err error) {
	f := apierr.From(err)
	setHeader(w.Header())
	status := intake.PrepareFailure(w.Header(), f)
	if status == http.StatusUnauthorized {
		w.Header().Set("WWW-Authenticate", `Basic realm="shardlog"`) // some clients wait for this before they send a password
	}
	if IsRsyslog(r) {
		failRsyslog(w, status, f)
		return
	}
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(map[string]any{"status": status, "error": failure{typeOf(f.Code), f.Message, f.Code, f.Message}}) // the client has left
}

func (o *Outcome) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	defer o.release()
	setHeader(w.Header())
	intake.SetReceipt(w.Header(), o.receipt)
	const usualItemBytes = 96
	out := make([]byte, 0, min(usualItemBytes*len(o.items), mostBuffered)+1024)
	// Some shippers look for "errors":false as text, and only near the start.
	out = fmt.Appendf(out, `{"took":0,"errors":%t,`, o.hasErrors())
	if o.loss == nil {
		out = append(out, `"items":[`...)
	} else {
		reason, _ := json.Marshal(o.loss.Message) // a string
		out = fmt.Appendf(out, `%q:%s,"lines":[`, lossMember, reason)
	}
	buffered := true
	flush := func(text []byte) {
		_, _ = w.Write(text) // the client has left
		buffered = false
	}
	out = o.appendItems(out, flush)
	for i, packed := range o.packed {
		if i > 0 {
			out = append(out, ',')
		}
		flush(out)
		flush(unpack(packed))
		out = out[:0]
	}
	out = append(out, "]}\n"...)
	if buffered { // or it would go in chunks, with a system call for each
		w.Header().Set("Content-Length", strconv.Itoa(len(out)))
	}
	_, _ = w.Write(out)
}

func (o *Outcome) hasErrors() bool {
	return o.packedErrors || slices.ContainsFunc(o.items, func(it item) bool { return it.refusal != nil || it.conflict() != nil })
}

const mostBuffered = 64 << 10

// appendItems gives flush, if there is one, what has grown past mostBuffered, and returns the rest.
func (o *Outcome) appendItems(out []byte, flush func([]byte)) []byte {
	for i := range o.items {
		if len(out) > mostBuffered && flush != nil {
			flush(out)
			out = out[:0]
		}
		if i > 0 {
			out = append(out, ',')
		}
		out = o.items[i].appendReply(out)
	}
	return out
}

func (it *item) appendReply(out []byte) []byte {
	out = append(append(append(out, `{"`...), it.action...), `":`...)
	if it.saved() && it.conflict() == nil && !bytes.ContainsAny(it.id, "<>&") { // a dataset's name needs no escapes
		out = append(append(append(out, `{"_index":"`...), it.index...), '"')
		if len(it.id) > 0 {
			out = append(append(out, `,"_id":`...), it.id...)
		}
		return append(out, `,"status":201,"result":"created"}}`...)
	}
	reply := struct {
		Index  string          `json:"_index"`
		ID     json.RawMessage `json:"_id,omitempty"`
		Status int             `json:"status"`
		Result string          `json:"result,omitempty"`
		Error  *failure        `json:"error,omitempty"`
	}{Index: it.index, ID: it.id, Status: http.StatusCreated, Result: "created"}
	if it.refusal != nil {
		reply.Status, _ = intake.Status(it.refusal)
		reply.Result, reply.Error = "", &failure{Type: typeOf(it.refusal.Code), Reason: it.refusal.Message}
	}
	if conflict := it.conflict(); conflict != nil {
		reply.Status, reply.Result, reply.Error = http.StatusConflict, "", &failure{Type: "version_conflict_engine_exception", Reason: conflict.Message}
	}
	text, _ := json.Marshal(reply) // the id was read as JSON
	return append(append(out, text...), '}')
}

// IsBulk reports whether a path is one of BulkRoutes.
func IsBulk(path string) bool {
	return strings.HasSuffix(path, "/_bulk") && !strings.HasPrefix(path, "/v1/datasets/")
}

package elastic

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strconv"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/lazymap"
	"github.com/lanternwatch/shardlog/internal/quota"
)

// rsyslog never looks at a status. It passes over items' errors in silence, reports a reply
// that has no items, and keeps the batch to send it again only if the transfer fails.

// IsRsyslog reports whether a request has the headers of rsyslog's, which names no agent.
func IsRsyslog(r *http.Request) bool {
	return r.UserAgent() == "" && r.Header.Get("Accept") == "*/*" && r.Header.Get("Content-Type") == "application/json; charset=utf-8"
}

// waitsOut reports whether a whole batch's refusal is to fail the request as an outage does, so that its sender
// keeps the lines until there is room. The status must not be 422, at which syslog-ng drops them.
func (b *request) waitsOut(refusal error) bool {
	if b.hasRoom && quota.FieldBytes.Refused(refusal) { // Other indexes are being saved, so these lines get stand-ins.
		return false
	}
	return b.ignoresItems() && apierr.Is(refusal, apierr.QuotaExceeded)
}

// blockOverhead is about what a block takes beside its events.
const blockOverhead = 1 << 10

// countNeeds adds items to those that reserveRoom is for, and to standIns.
func (b *request) countNeeds(items []item) {
	for i := 0; i < len(items) && b.ignoresItems() && len(b.needs) <= maxIndexes; i++ {
		it, name := &items[i], items[i].index
		if it.refused() {
			name = it.standInIndex()
		}
		if size, allowed := b.needs[name]; allowed || name != "" && b.checkIndex(name) == nil {
			lazymap.Put(&b.needs, name, size+len(it.document))
			if it.refused() && !it.tooLong {
				lazymap.Put(&b.standIns, name, b.standIns[name]+1)
			}
		}
	}
}

// reserveRoom has the quotas judge such a sender's request for several indexes, or in slices, before any is saved.
// rsyslog sends a failed request's lines again in other batches, so what was saved of it would count twice.
// A repeat has had its room already.
func (b *request) reserveRoom(ctx context.Context, inSlices bool) (end func(), err error) {
	if len(b.needs) == 0 || len(b.needs) == 1 && !inSlices {
		return func() {}, nil
	}
	if len(b.needs) > maxIndexes {
		return nil, errTooManyIndexes
	}
	bytes := 0
	for _, size := range b.needs {
		bytes += size + blockOverhead
	}
	names := slices.Sorted(maps.Keys(b.needs))
	release, err := b.in.ReserveRoom(ctx, b.tenant, names, b.key, bytes)
	isFull := b.waitsOut(err) || apierr.Is(err, apierr.OverLimit)
	if b.waitsOut(err) {
		err = apierr.New(apierr.Unavailable, "%s", apierr.From(err).Message)
	}
	if isFull && !b.hasUniqueKey && b.isKnown(ctx, names) {
		b.waiver.Grant(err)
		release, err = func() {}, nil
	}
	b.hasRoom = err == nil
	return func() { b.hasRoom = false; release() }, err
}

// admitRest is for such a sender's request that proves to need more batches once one is saved. They may pass the quotas on bytes and keys.
func (b *request) admitRest() {
	if b.ignoresItems() && !b.hasRoom { // so it has one index, and no other goroutine
		b.hasRoom = true
	}
}

// lossMember has the reason for a loss in a reply.
const lossMember = "not_all_saved"

// lossIn returns why the first of the items that have left nothing, not even a stand-in, is not saved.
// rsyslog's own report of a loss does not count, or each would cause the next.
func (b *request) lossIn(items []item) *apierr.Error {
	for i := 0; i < len(items) && b.isRsyslog; i++ {
		it := &items[i]
		if loss := cmp.Or(it.conflict(), it.refusal); loss != nil && b.checkIndex(it.standInIndex()) != nil && !bytes.Contains(it.document, []byte(lossMember)) {
			return loss
		}
	}
	return nil
}

var unescapedAction = regexp.MustCompile(`^\{"(index|create)":\{"_index": "(.*?)"(,"|\}\}$)`)

// readAction is parseAction, but allows for rsyslog's not escaping an index's name, which may be that of any program.
func (b *request) readAction(line []byte) (item, bool) {
	it, ok := parseAction(line)
	if !ok && b.isRsyslog {
		if m := unescapedAction.FindSubmatch(line); m != nil {
			return item{action: string(m[1]), index: string(m[2])}, true
		}
	}
	return it, ok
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

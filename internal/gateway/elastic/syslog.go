package elastic

import (
	"context"
	"crypto/rand"
	"net/http"
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/gateway/intake"
)

// rsyslog and syslog-ng cut a burst of equal lines into equal requests, and take any 200 to mean that every line is saved.
// No node can tell such a request from a retry, and the daemon would not hear that it was left out. So a daemon's request
// is saved each time that it comes, unless a key, an id or rsyslog's times identify it. See journal/equal-requests.md.

// isSyslogNG reports whether a request is syslog-ng's, which reads only the status of a reply.
func isSyslogNG(r *http.Request) bool { return strings.HasPrefix(r.UserAgent(), "syslog-ng") }

// ignoresItems reports whether the sender is a syslog daemon, and so overlooks the errors of single items.
func (b *request) ignoresItems() bool { return b.isRsyslog || b.isSyslogNG }

// keyDaemonsRequest is keyBy for a request that is held whole. Other senders' requests are read for evidence only once they prove to be repeats.
func (b *request) keyDaemonsRequest(ctx context.Context, items []item) error {
	if !b.ignoresItems() {
		return nil
	}
	identified, err := b.identify(ctx, items)
	if err == nil {
		b.keyBy(identified)
	}
	return err
}

// keyBy gives a daemon's request that is not identified a key that no other request has. It must precede any saving.
func (b *request) keyBy(identified bool) {
	if b.ignoresItems() && !identified {
		b.key, b.hasUniqueKey = string(intake.Elasticsearch)+"-"+rand.Text(), true
	}
}

// refuseForbiddenLines fails syslog-ng's request if the token may not write the index of one of its lines, or of a line's stand-in.
// syslog-ng keeps the lines of a request that gets 403, and would drop them unnoticed after a 200.
func (b *request) refuseForbiddenLines(items []item) error {
	if !b.isSyslogNG {
		return nil
	}
	isForbidden := func(it item) bool { return it.refused() && b.tenant.Datasets.CheckWrite(it.nearestIndex()) != nil }
	if i := slices.IndexFunc(items, isForbidden); i >= 0 {
		return b.tenant.Datasets.CheckWrite(items[i].nearestIndex())
	}
	return nil
}

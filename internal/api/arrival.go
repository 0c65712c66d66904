package api

import (
	"net/http"
	"strconv"
	"time"

	"github.com/lanternwatch/shardlog/internal/clock"
)

// A proxy tells a node how long a request may have waited before it was passed on. Anyone may
// send these headers, since they can only make the sender's own request older.
const (
	// waitedHeader is in milliseconds.
	waitedHeader = "Shardlog-Waited"
	// arrivedHeader is in Unix milliseconds, and only for a node with the proxy's own clock.
	// Unlike a wait, it stays true if the proxy is paused just as it sends the request.
	arrivedHeader = "Shardlog-Arrived"
)

// TellArrival is for a proxy. It dates out, which is about to be sent, as the request that it passes on.
func TellArrival(out *http.Request, sameMachine bool) {
	x, ok := out.Context().Value(exchangeKey{}).(*exchange)
	if !ok {
		return
	}
	earliest := x.earliest()
	out.Header.Set(waitedHeader, strconv.FormatInt(clock.Age(earliest).Milliseconds(), 10))
	out.Header.Del(arrivedHeader)
	if sameMachine {
		out.Header.Set(arrivedHeader, strconv.FormatInt(earliest.UnixMilli(), 10))
	}
}

// heldFor returns how long a proxy says that it has held a request.
func heldFor(r *http.Request) time.Duration {
	const longest = 24 * time.Hour
	held, _ := strconv.ParseInt(r.Header.Get(waitedHeader), 10, 64) // none if it is absent
	if arrived, err := strconv.ParseInt(r.Header.Get(arrivedHeader), 10, 64); err == nil && arrived > 0 {
		held = max(held, time.Now().UnixMilli()-arrived)
	}
	return time.Duration(min(max(held, 0), longest.Milliseconds())) * time.Millisecond
}

// earliest returns the first moment at which the request can have arrived whole, as far as it has been read.
func (x *exchange) earliest() time.Time {
	earliest := x.began
	if x.body != nil {
		earliest = earliest.Add(x.body.uploadTime())
	}
	if stalled := x.conn.stalledAt(); stalled != nil && stalled.Before(earliest) {
		earliest = *stalled
	}
	return earliest.Add(-x.held)
}

// arrivedBetween is for clock.Arrival.
func (x *exchange) arrivedBetween() (earliest, latest time.Time) {
	latest = x.began
	if x.body != nil {
		latest = x.body.endedBy()
	}
	return x.earliest(), latest
}

// uploadTime is how long the node waited for the body. Little is allowed for a small
// one, whose wait may have been a proxy's pause.
func (b *pacedBody) uploadTime() time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	return min(b.waited, time.Duration(b.bytes)*time.Second/minBytesPerSecond)
}

func (b *pacedBody) endedBy() time.Time {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.wholeAt.IsZero() {
		return b.opened // the call does not need it
	}
	return b.wholeAt
}

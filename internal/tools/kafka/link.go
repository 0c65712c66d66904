package kafka

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// idleTimeout is how long a connection may be unused before it is closed. It is well above the longest fetch.
const idleTimeout = 3 * longestFetchWait

// errBroken means that further records may not be of the stream that the last ones were.
var errBroken = errors.New("a broker may have restarted")

// A link is a client that fetches, and counts the moments at which a broker may have restarted.
type link struct {
	*kgo.Client
	// wait is how long a broker may take over a fetch.
	wait      time.Duration
	breaks    *atomic.Uint64
	lastFetch atomic.Pointer[time.Time]
}

func newLink(connection []kgo.Opt, wait time.Duration, breaks *atomic.Uint64) (l *link, err error) {
	l = &link{wait: wait, breaks: breaks}
	l.Client, err = kgo.NewClient(append([]kgo.Opt{
		kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.KeepControlRecords(), // a transaction's end has an offset too
		kgo.ConsumeResetOffset(kgo.NoResetOffset()), kgo.FetchMaxWait(wait), kgo.ConnIdleTimeout(idleTimeout), kgo.WithHooks(l),
	}, connection...)...)
	return l, err
}

// OnBrokerE2E comes before a reply is used. A restart fails the next fetch, unless its connection has been closed for being idle.
func (l *link) OnBrokerE2E(_ kgo.BrokerMetadata, key int16, call kgo.BrokerE2E) {
	if key != kmsg.Fetch.Int16() {
		return
	}
	last := l.lastFetch.Swap(new(time.Now()))
	if err := call.Err(); err != nil && !errors.Is(err, context.Canceled) || last != nil && time.Since(*last) > idleTimeout/2 {
		l.breaks.Add(1)
	}
}

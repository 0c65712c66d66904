package logclient

import (
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/log/protocol"
	"github.com/lanternwatch/shardlog/internal/order"
)

func TestACrowdAsksForTheControlLogNoMoreOftenThanAFew(t *testing.T) {
	for _, crowd := range []int{100, 1500} {
		c := &Client{cfg: Config{Crowd: crowd}}
		control := &call{Request: protocol.Request{Op: protocol.OpInspect, Shard: order.Control}, tries: 20}
		if perSecond := float64(crowd) / c.retryAfter(control).Seconds(); perSecond > 201 {
			t.Errorf("%d clients make %.0f tries a second", crowd, perSecond)
		}
		if wait := c.retryAfter(&call{Request: protocol.Request{Op: protocol.OpAppend}, tries: 20}); wait > 100*time.Millisecond {
			t.Errorf("among %d clients an append waits %v for its next try", crowd, wait)
		}
	}
}

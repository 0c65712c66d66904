package retention

import (
	"context"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// A round costs about ten records and a blob, however little it gains. One that follows few records, frees
// few bytes and has no deadline is thin. A wide dataset has thousands of those due all the time, so they
// queue for a few places. They then slow down as the logs do, and leave a busy cluster to its clients.
// Retention deletes that have only just become due have a like queue.

const (
	thinRounds = 8
	// expiryQueuesFor is a third of the minute within which a retention delete must come.
	expiryQueuesFor = 20 * time.Second
	// thinPlaceLasts keeps rounds on logs that are down from holding up the rest.
	thinPlaceLasts = time.Second
)

// thinQueue belongs to Run's goroutine.
type thinQueue struct {
	// places has an item for each that is taken.
	places  chan struct{}
	waiting []logtypes.Shard
	queued  map[logtypes.Shard]bool
	// offered is set while the first shard is looked at, with a place at hand.
	offered bool
}

func newThinQueue() thinQueue {
	return thinQueue{places: make(chan struct{}, thinRounds), queued: map[logtypes.Shard]bool{}}
}

// wanted returns the channel on which to take a place for offer, or nil if no shard waits.
func (q *thinQueue) wanted() chan<- struct{} {
	if len(q.waiting) == 0 {
		return nil
	}
	return q.places
}

// offer looks at the first shard again, whose chore may no longer be due.
func (n *Node) offer(ctx context.Context, q *thinQueue) {
	s := q.waiting[0]
	q.waiting, q.offered = q.waiting[1:], true
	delete(q.queued, s)
	if view, ok := n.worker.View(s); ok {
		n.offering = q
		n.look(ctx, view)
		n.offering = nil
	}
	if q.offered {
		q.offered = false
		<-q.places
	}
}

// startThin is start, if a place is on offer, and otherwise queues the chore's shard.
func (n *Node) startThin(ctx context.Context, q *thinQueue, c chore, do func(context.Context) error) {
	if n.offering != nil && n.offering != q { // Or two queues would pass a shard whose chores can't start back and forth without a pause.
		n.worker.LookAgain(c.shard, 0)
		return
	}
	if !q.offered {
		if !q.queued[c.shard] {
			q.queued[c.shard], q.waiting = true, append(q.waiting, c.shard)
		}
		return
	}
	q.offered = !n.start(ctx, c, func(ctx context.Context) error {
		leave := sync.OnceFunc(func() { <-q.places })
		defer leave()
		defer time.AfterFunc(thinPlaceLasts, leave).Stop()
		return do(ctx)
	})
}

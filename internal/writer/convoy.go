package writer

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// A delete sweeps its dataset's shards several times, to check and then to append. Visiting a shard costs its replicas and
// its readers far more than a further record in the same visit does. So a sweep that begins while another is under way joins
// a convoy, which goes round the shards at a fixed pace, and leaves after one lap. Its riders' records reach a shard in one
// frame, and a question that several have is asked once. Only speed rests on the pace: see journal/delete-convoys.md.

const (
	// A convoy leaves for a stop of stopShards shards at each tick, or for as many as make a lap of lapTicks.
	stopShards, lapTicks = WideShards, 64
	convoyTick           = log.BurstEvery
	// It waits while convoyWindow calls are unanswered, and so slows down as the logs do. A call counts
	// for callLapse at most, so that the shards that are down hold up no others.
	convoyWindow, callLapse = 3072, time.Second
	// A sweep joins no convoy unless its caller has time for hastyLaps.
	hastyLaps = 4
)

// traffic has the datasets that are being swept. Its lock guards their convoys.
type traffic struct {
	sync.Mutex
	of map[shard.DatasetID]*convoys
}

// convoys has one for each errand, so that checks do not wait behind copies.
type convoys struct {
	sweeps int
	on     [errands]convoy
}

type errand int

const (
	canvassing errand = iota
	copying
	errands
)

type convoy struct {
	// ahead has the stops that it has yet to leave for, and behind those that it has left for within callLapse. Both are in order.
	ahead, behind []*stop
	perTick       int
	// isHeldUp is set if its last tick left the window full, and stops ahead.
	isHeldUp bool
}

// A stop is one visit to the shards whose offsets from the home begin at number*stopShards.
type stop struct {
	number uint32
	// left is closed at leftAt. No rider joins after that, so whatever is asked then is fresh for all of them.
	left   chan struct{}
	leftAt time.Time
	// calls counts those that its riders make here, and answered those that have ended.
	calls    int
	answered atomic.Int32
	// canvasses has a *findings for each.
	canvasses map[canvassKey]any
}

// A leg is the items [from, to) of a sweep. It has no stop if the sweep need not wait.
type leg struct {
	from, to int
	stop     *stop
}

// board returns the legs of a sweep of consecutive shards, in order. Before a stop can leave,
// join is given its leg, and says whether this rider will make the leg's calls.
func (c *Client) board(ctx context.Context, id shard.DatasetID, shards []logtypes.Shard, e errand, join func(leg) bool) (legs []leg, alight func()) {
	atOnce := []leg{{to: len(shards)}}
	lap := time.Duration(min(len(shards)/stopShards+1, lapTicks)) * convoyTick
	if deadline, ok := ctx.Deadline(); len(shards) <= stopShards || ok && time.Until(deadline) < hastyLaps*lap {
		return atOnce, func() {}
	}
	t := &c.traffic
	t.Lock()
	defer t.Unlock()
	all := t.of[id]
	if all == nil {
		all = &convoys{}
		t.of[id] = all
	}
	all.sweeps++
	alight = func() {
		t.Lock()
		defer t.Unlock()
		all.sweeps--
		if all.sweeps == 0 {
			delete(t.of, id)
		}
	}
	if all.sweeps == 1 {
		return atOnce, alight
	}

	v := &all.on[e]
	if len(v.ahead) == 0 {
		t.leaveAtNextTick(v)
	}
	begin := c.Layout.Offset(id, shards[0])
	end := begin + uint32(len(shards))
	for number := begin / stopShards; number*stopShards < end; number++ {
		if !slices.ContainsFunc(v.ahead, func(s *stop) bool { return s.number == number }) {
			v.ahead = append(v.ahead, &stop{number: number, left: make(chan struct{}), canvasses: map[canvassKey]any{}})
		}
	}
	v.perTick = max(v.perTick, (len(v.ahead)+lapTicks-1)/lapTicks)
	for _, s := range v.ahead {
		if from, to := max(s.number*stopShards, begin), min((s.number+1)*stopShards, end); from < to {
			l := leg{int(from - begin), int(to - begin), s}
			legs = append(legs, l)
			if join(l) {
				s.calls += l.to - l.from
			}
		}
	}
	return legs, alight
}

// leaveAtNextTick goes on until no stop is ahead. A tick follows the departure of the log's last burst, so all riders make the next.
func (t *traffic) leaveAtNextTick(v *convoy) {
	time.AfterFunc(convoyTick-time.Duration(time.Now().UnixNano())%convoyTick, func() {
		t.Lock()
		defer t.Unlock()
		v.leave(time.Now())
		if len(v.ahead) > 0 {
			t.leaveAtNextTick(v)
		}
	})
}

func (v *convoy) leave(now time.Time) {
	v.behind = slices.DeleteFunc(v.behind, func(s *stop) bool { return now.Sub(s.leftAt) >= callLapse })
	unanswered := 0
	for _, s := range v.behind {
		unanswered += s.calls - int(s.answered.Load())
	}
	for n := min(v.perTick, len(v.ahead)); n > 0 && unanswered < convoyWindow; n-- {
		s := v.ahead[0]
		unanswered, s.leftAt = unanswered+s.calls, now
		close(s.left)
		v.ahead, v.behind = v.ahead[1:], append(v.behind, s)
	}
	v.isHeldUp = unanswered >= convoyWindow && len(v.ahead) > 0
}

// CopyingTime estimates how long a further delete would take to reach a dataset's shards, beside those that this node
// is copying. It is zero unless the logs are holding those up.
func (c *Client) CopyingTime(id shard.DatasetID) time.Duration {
	c.traffic.Lock()
	defer c.traffic.Unlock()
	all := c.traffic.of[id]
	if all == nil || !all.on[copying].isHeldUp {
		return 0
	}
	v, made := &all.on[copying], 0
	for _, s := range v.behind {
		made += s.calls
	}
	// The next stop has waited longest, and so has every rider.
	lap := (v.ahead[0].calls + stopShards) * len(v.ahead)
	return callLapse * time.Duration(lap) / time.Duration(made)
}

// finishCall follows each of the leg's calls.
func (l leg) finishCall() {
	if l.stop != nil {
		l.stop.answered.Add(1)
	}
}

// begin waits for the leg's turn, or for the end of ctx. It returns the context of the leg's calls, and since when they were due.
func (l leg) begin(ctx context.Context) (context.Context, time.Time) {
	if l.stop == nil {
		return ctx, time.Now()
	}
	select {
	case <-l.stop.left:
		return log.InBurst(ctx), l.stop.leftAt
	case <-ctx.Done():
		return ctx, time.Now()
	}
}

// sweep is ForEach for consecutive shards of a dataset.
func (c *Client) sweep(ctx context.Context, id shard.DatasetID, shards []logtypes.Shard, visit func(ctx context.Context, i int, at logtypes.Shard) error) error {
	legs, alight := c.board(ctx, id, shards, copying, func(leg) bool { return true })
	defer alight()
	var g errgroup.Group
	g.SetLimit(FanOut)
	for _, l := range legs {
		ctx, _ := l.begin(ctx)
		for i := l.from; i < l.to; i++ {
			g.Go(func() error {
				defer l.finishCall()
				return visit(ctx, i, shards[i])
			})
		}
	}
	return g.Wait()
}

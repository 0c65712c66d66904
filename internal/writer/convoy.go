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
	// A convoy leaves for stops of stopShards shards at its ticks. Those come convoyLead before a burst of the log, which all riders then make.
	stopShards             = WideShards
	convoyTick, convoyLead = log.BurstEvery, 5 * time.Millisecond
	// It takes its errand's ticksPerStop for each, or fewer if a lap would be over lapTicks.
	lapTicks = 64
	// It waits while convoyWindow calls are unanswered, and so slows down as the logs do. Those of a stop
	// that has been silent for callLapse do not count, so that the shards that are down hold up no others.
	convoyWindow, callLapse = 512, time.Second
	// It also waits for a change of the dataset's width, since batches do, but only for the first changeLapse of each step.
	changeLapse = 5 * time.Second
	// A rider goes on alone once its caller has only a quarter of the sweep's time left, or time for no more than hastyLaps.
	hastyLaps = 4
)

// ticksPerStop is higher for copies, since query nodes read all of a shard's blocks again after each such visit.
var ticksPerStop = [errands]int{canvassing: 1, copying: 4}

// lapOf returns the ticks that a lap takes while the logs are quick.
func (e errand) lapOf(stops int) int { return min(stops*ticksPerStop[e], lapTicks) }

// traffic has the datasets that are being swept. Its lock guards their convoys.
type traffic struct {
	sync.Mutex
	of map[shard.DatasetID]*convoys
}

// convoys has one for each errand, so that checks do not wait behind copies.
type convoys struct {
	// users counts the sweeps and the changes of width that are under way.
	users int
	// changes has when each of the latter began.
	changes []time.Time
	on      [errands]convoy
	gate    gate
}

type errand int

const (
	canvassing errand = iota
	copying
	errands
)

type convoy struct {
	// ahead has the stops that it has yet to leave for, in order, and behind those whose calls it awaits.
	ahead, behind []*stop
	// pace is the stops that fall due at each tick, and due those that it may leave for.
	pace, due float64
	// isHeldUp is set if its last tick left the window full, and stops ahead.
	isHeldUp bool
	tickedAt time.Time
	speed    speed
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
	// counted is answered as of the last tick, and heardAt when it last rose.
	counted int
	heardAt time.Time
	// canvasses has a *findings for each.
	canvasses map[canvassKey]any
}

// A leg is the items [from, to) of a sweep. It has no stop if the sweep need not wait.
type leg struct {
	from, to int
	stop     *stop
	// patience is closed once the rider must wait no longer.
	patience <-chan struct{}
}

// enter and exit need the lock.
func (t *traffic) enter(id shard.DatasetID) *convoys {
	if t.of[id] == nil {
		t.of[id] = &convoys{}
	}
	t.of[id].users++
	return t.of[id]
}

func (t *traffic) exit(id shard.DatasetID) {
	t.of[id].users--
	if t.of[id].users == 0 {
		delete(t.of, id)
	}
}

// MakeWay has this node's sweeps of a dataset wait for a step in a change of its width, if that has so many shards to visit as to be a load.
func (c *Client) MakeWay(id shard.DatasetID, shards int) (end func()) {
	if shards <= WideShards {
		return func() {}
	}
	t := &c.traffic
	t.Lock()
	defer t.Unlock()
	all, began := t.enter(id), time.Now()
	all.changes = append(all.changes, began)
	return func() {
		t.Lock()
		defer t.Unlock()
		i := slices.Index(all.changes, began)
		all.changes = slices.Delete(all.changes, i, i+1)
		t.exit(id)
	}
}

// board returns the legs of a sweep of consecutive shards, in order. Before a stop can leave,
// join is given its leg, and says whether this rider will make the leg's calls.
func (c *Client) board(ctx context.Context, id shard.DatasetID, shards []logtypes.Shard, e errand, join func(leg) bool) (legs []leg, alight func()) {
	atOnce := []leg{{to: len(shards)}}
	lap := time.Duration(e.lapOf(len(shards)/stopShards+1)) * convoyTick
	if len(shards) <= stopShards {
		return atOnce, func() {}
	}
	patient, cancel := waitingTime(ctx, hastyLaps*lap)
	if patient.Err() != nil {
		return atOnce, cancel
	}
	t := &c.traffic
	t.Lock()
	defer t.Unlock()
	all := t.enter(id)
	alight = func() {
		cancel()
		t.Lock()
		defer t.Unlock()
		t.exit(id)
	}
	if all.users == 1 {
		return atOnce, alight
	}

	v := &all.on[e]
	if len(v.ahead) == 0 {
		v.pace, v.due = 0, 1
		t.leaveAtNextTick(all, v)
	}
	begin := c.Layout.Offset(id, shards[0])
	end := begin + uint32(len(shards))
	for number := begin / stopShards; number*stopShards < end; number++ {
		if !slices.ContainsFunc(v.ahead, func(s *stop) bool { return s.number == number }) {
			v.ahead = append(v.ahead, &stop{number: number, left: make(chan struct{}), canvasses: map[canvassKey]any{}})
		}
	}
	v.pace = max(v.pace, float64(len(v.ahead))/float64(e.lapOf(len(v.ahead))))
	for _, s := range v.ahead {
		if from, to := max(s.number*stopShards, begin), min((s.number+1)*stopShards, end); from < to {
			l := leg{int(from - begin), int(to - begin), s, patient.Done()}
			legs = append(legs, l)
			if join(l) {
				s.calls += l.to - l.from
			}
		}
	}
	return legs, alight
}

// waitingTime returns the part of ctx in which a rider may wait.
func waitingTime(ctx context.Context, leastLeft time.Duration) (context.Context, context.CancelFunc) {
	if deadline, ok := ctx.Deadline(); ok {
		return context.WithDeadline(ctx, deadline.Add(-max(leastLeft, time.Until(deadline)/4)))
	}
	return context.WithCancel(ctx)
}

// leaveAtNextTick goes on until no stop is ahead.
func (t *traffic) leaveAtNextTick(all *convoys, v *convoy) {
	time.AfterFunc(convoyTick-(time.Duration(time.Now().UnixNano())+convoyLead)%convoyTick, func() {
		t.Lock()
		defer t.Unlock()
		if slices.ContainsFunc(all.changes, func(began time.Time) bool { return time.Since(began) < changeLapse }) {
			v.isHeldUp = false
		} else {
			v.leave(time.Now())
		}
		if len(v.ahead) > 0 {
			t.leaveAtNextTick(all, v)
		}
	})
}

func (v *convoy) leave(now time.Time) {
	unanswered, answers := 0, 0
	v.behind = slices.DeleteFunc(v.behind, func(s *stop) bool {
		if answered := int(s.answered.Load()); answered > s.counted {
			answers, s.counted, s.heardAt = answers+answered-s.counted, answered, now
		}
		if s.counted == s.calls || now.Sub(s.heardAt) >= callLapse {
			return true
		}
		unanswered += s.calls - s.counted
		return false
	})
	if v.isHeldUp {
		v.speed.note(answers, now.Sub(v.tickedAt))
	}
	for ; v.due >= 1 && len(v.ahead) > 0 && unanswered < convoyWindow; v.due-- {
		s := v.ahead[0]
		s.leftAt, s.heardAt, s.counted = now, now, int(s.answered.Load())
		unanswered += s.calls - s.counted
		close(s.left)
		v.ahead, v.behind = v.ahead[1:], append(v.behind, s)
	}
	v.due = min(v.due, 1) + v.pace
	v.tickedAt, v.isHeldUp = now, unanswered >= convoyWindow && len(v.ahead) > 0
}

// finishCall follows each of the leg's calls.
func (l leg) finishCall() {
	if l.stop != nil {
		l.stop.answered.Add(1)
	}
}

// begin waits for the leg's turn. It returns the context of the leg's calls, since when they were due, and whether the rider went ahead of the convoy.
func (l leg) begin(ctx context.Context) (_ context.Context, due time.Time, isEarly bool) {
	if l.stop == nil {
		return ctx, time.Now(), false
	}
	select {
	case <-l.stop.left:
		return log.InBurst(ctx), l.stop.leftAt, false
	case <-l.patience:
		return ctx, time.Now(), true
	}
}

// sweep is ForEach for consecutive shards of a dataset.
func (c *Client) sweep(ctx context.Context, id shard.DatasetID, shards []logtypes.Shard, visit func(ctx context.Context, i int, at logtypes.Shard) error) error {
	legs, alight := c.board(ctx, id, shards, copying, func(leg) bool { return true })
	defer alight()
	var g errgroup.Group
	g.SetLimit(FanOut)
	for _, l := range legs {
		ctx, _, _ := l.begin(ctx)
		for i := l.from; i < l.to; i++ {
			g.Go(func() error {
				defer l.finishCall()
				return visit(ctx, i, shards[i])
			})
		}
	}
	return g.Wait()
}

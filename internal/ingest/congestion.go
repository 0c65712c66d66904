package ingest

import (
	"context"
	"maps"
	"math"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// A node's own queues say nothing of the blob service and the log. Many nodes can overload those
// while none has a queue, and every batch is then saved just after its sender has left, and sent
// again. So each node keeps a congestion window for each tenant, as TCP does, and needs no word from the others.
//
// There is no window until all of these hold, since refusing batches helps in no other case:
//
//   - Most batches are slow. One slow shard does not make them so.
//   - They have been getting saved all the while. In a stall none is, and afterwards all are at once.
//   - A good part of the senders give up. Slow disks, or a bulk loader's standing queue, harm nobody who waits.
//   - They waited little longer than the saved batches took. Otherwise theirs were stuck, as on a dead shard, and not queued.
//   - No other sender is seen to wait longer than those did, and get its receipt. Storage may be slow whatever the
//     load. A window then closes to one batch in vain, and takes nearly all from the senders that were being served.
//   - The node itself has processors enough. To refuse a small batch costs it nearly what saving does, and the
//     batch comes back. When starved nodes kept windows, they saved fewer batches and no fewer senders timed out.
//
// A tenant's window goes by its own batches alone, so no tenant can narrow another's.

const (
	// slowBatch is the least wait that counts as slow. A sender that leaves sooner proves nothing.
	slowBatch = time.Second
	// slowLead is the most quick batches that it takes to end a spell of slow ones.
	slowLead = 3
	// Senders are being harmed if lostShare of them have given up over about the last harmSpan, and more than one has.
	lostShare, leastLost, harmSpan = 1.0 / 3, 1.5, 4 * time.Second
	// A sender has outwaited another if it waited this many times as long. Those with the same timeout differ a little.
	outwaitFactor = 1.1
	// A batch was stuck if its sender waited stuckFactor times as long as the last slow one took to be saved.
	stuckFactor = 1.25
	// A window aims for batches to take half as long as those senders waited. That aim doubles with each relaxEvery
	// in which none is harmed: the window must widen again even if batches stay slow, since the cause may not be the load.
	relaxEvery = time.Minute
	// From a CoreWait of starvedWait the node has no windows, and for starvedFor afterwards, since the readings are uneven.
	starvedWait, starvedFor = 5, 30 * time.Second
)

var errCongested = apierr.New(apierr.OverLimit, "the cluster is saving this tenant's batches too slowly to take another in time: send it again shortly")

// congestion has the tenants' windows.
type congestion struct {
	mu    sync.Mutex
	flows map[shard.TenantID]*flow
	// starvedAt is when the node was last short of processors.
	starvedAt time.Time
}

// flow is one tenant's batches at this node.
type flow struct {
	inFlight int
	// lead is by how many the slow batches outnumber the quick ones.
	// firstSlow and lastSlow are when such were saved, since it was last zero, and the last took slowTook.
	lead                int
	firstSlow, lastSlow time.Time
	slowTook            time.Duration
	// lost and delivered count the senders that gave up and that got receipts. They decay from countedAt.
	lost, delivered float64
	countedAt       time.Time
	// longest is about the longest recent wait that ended in a receipt, which was at longestAt.
	longest   time.Duration
	longestAt time.Time

	// window is the most batches in flight, or zero for any number.
	window float64
	// patience is how long the sender had waited who left at harmedAt.
	patience            time.Duration
	harmedAt, refusedAt time.Time
}

// enter admits a batch, or returns errCongested. The sender has left when ctx ends, and
// the node gives up on its behalf after timeout. Call leave with the batch's outcome.
func (c *congestion) enter(ctx context.Context, tenant shard.TenantID, timeout time.Duration) (leave func(saved bool), err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f, began := c.flows[tenant], time.Now()
	if f == nil {
		f = new(flow)
		c.flows[tenant] = f
	}
	if f.window > 0 && f.inFlight >= int(f.window) && began.Sub(c.starvedAt) > starvedFor {
		f.refusedAt = began
		return nil, errCongested
	}
	f.inFlight++
	crowd := f.inFlight
	// A save goes on without its sender, and to wait for its end would be to learn of the harm too late.
	stop := context.AfterFunc(ctx, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		f.noteLost(began, time.Now())
	})
	return func(saved bool) {
		awaited, now := stop(), time.Now()
		c.mu.Lock()
		defer c.mu.Unlock()
		f.inFlight--
		if saved {
			f.noteSaved(began, now, crowd, awaited)
		} else if awaited && now.Sub(began) >= timeout {
			f.noteLost(began, now)
		}
	}, nil
}

func (f *flow) count(now time.Time, lost, delivered float64) {
	kept := math.Exp(-float64(now.Sub(f.countedAt)) / float64(harmSpan))
	f.lost, f.delivered, f.countedAt = f.lost*kept+lost, f.delivered*kept+delivered, now
}

func outwaits(wait, other time.Duration) bool { return wait.Seconds() > outwaitFactor*other.Seconds() }

func (f *flow) noteLost(began, now time.Time) {
	waited := now.Sub(began)
	if waited < slowBatch || outwaits(f.longest, waited) && now.Sub(f.longestAt) <= calmAfter {
		return
	}
	f.count(now, 1, 0)
	queued := f.lead > 0 && f.lastSlow.After(began) && f.lastSlow.Sub(f.firstSlow) >= slowBatch &&
		waited.Seconds() < stuckFactor*f.slowTook.Seconds()
	if f.lost < max(leastLost, lostShare*(f.lost+f.delivered)) || !queued && f.window == 0 {
		return
	}
	f.harmedAt, f.patience = now, waited
	if f.window == 0 {
		f.window = max(float64(f.inFlight)/2, 1)
	}
}

// noteSaved is for a batch that made crowd in flight when it began.
func (f *flow) noteSaved(began, now time.Time, crowd int, awaited bool) {
	took := now.Sub(began)
	if awaited {
		f.count(now, 0, 1)
		if !outwaits(f.longest, took) || now.Sub(f.longestAt) > calmAfter {
			f.longest, f.longestAt = took, now
		}
		if outwaits(took, f.patience) {
			f.window = 0
		}
	}
	if took < slowBatch {
		f.lead = max(f.lead-1, 0)
	} else {
		if f.lead == 0 {
			f.firstSlow = now
		}
		f.lead, f.lastSlow, f.slowTook = min(f.lead+1, slowLead), now, took
	}
	if f.window == 0 {
		return
	}
	aim := f.patience.Seconds() / 2 * math.Exp2(now.Sub(f.harmedAt).Seconds()/relaxEvery.Seconds())
	switch {
	case took.Seconds() > aim:
		// By Little's law, so many in flight would have met the aim.
		f.window = max(min(f.window, float64(crowd)*aim/took.Seconds()), 1)
	case took.Seconds() < aim/4:
		f.window++ // which doubles it with each round trip
	default:
		f.window += 1 / f.window
	}
}

// sweep lifts the windows that have refused nothing lately, and forgets idle tenants.
func (c *congestion) sweep(now time.Time, coreWait float64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if coreWait >= starvedWait {
		c.starvedAt = now
	}
	maps.DeleteFunc(c.flows, func(_ shard.TenantID, f *flow) bool {
		if now.Sub(f.refusedAt) > calmAfter && now.Sub(f.harmedAt) > calmAfter {
			f.window = 0
		}
		return f.window == 0 && f.inFlight == 0 && now.Sub(f.lastSlow) > calmAfter
	})
}

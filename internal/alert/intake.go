package alert

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/lazymap"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/stall"
	"github.com/lanternwatch/shardlog/internal/rpc"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// While the cluster takes no writes, an answer lacks what senders are holding, though it has every shard. So a rule takes
// no answer then, nor until senders have had as long again to catch up.
//
// A node that follows rules asks the ingest nodes, and learns of two kinds of outage. Either no ingest node ran, which shows in
// how long they have been running. Or a dataset's writes failed or hung on one, and succeeded on no other.

const (
	methodIntake = "alert.intake.1"
	intakeEvery  = 500 * time.Millisecond
	// intakeTimeout is how long the ingest nodes have to reply. Their word holds for intakeLasts.
	intakeTimeout, intakeLasts = time.Second, 2500 * time.Millisecond
	// intakeWitnesses is how many of them one round asks. A fault that stops all writes shows on any that gets some.
	intakeWitnesses = 8
	// An ingest node that has not run for pausedAfter counts its time anew. Writes that fail for under briefStall are no outage.
	pausedAfter, briefStall = 2500 * time.Millisecond, time.Second
	maxHold                 = time.Minute
)

var errNoWrites = errors.New("the cluster has lately been unable to save writes, so senders may still hold events")

// An outage is a stretch in which no write could be saved.
type outage struct{ From, Until logtypes.Time }

func (o outage) length() time.Duration { return time.Duration(o.Until - o.From) }

// holdsUntil returns when senders have had the time to catch up.
func (o outage) holdsUntil() logtypes.Time { return o.Until.Add(min(o.length(), maxHold)) }

// or returns whichever holds rules for longer.
func (o outage) or(other outage) outage {
	if other.holdsUntil() > o.holdsUntil() {
		return other
	}
	return o
}

// isForgotten reports whether no evaluation can still need it, or it is misdated.
func (o outage) isForgotten(now logtypes.Time) bool {
	return o.holdsUntil().Add(maxHold) < now || unlessMisdated(o.Until, now) == 0
}

// uptime is what a shard's evaluators know of the ingest nodes. It goes with their coverage, and so outlasts a move and a restart.
type uptime struct {
	// At is the last time at which one is known to have run.
	At   logtypes.Time
	Last outage
	// Stalls has the recent outages of single datasets, by stallKey. It is replaced, never changed.
	Stalls map[string]outage `json:",omitempty"`
}

func stallKey(id shard.DatasetID) string { return fmt.Sprint(uint64(id.Tenant), "/", id.Name) }

func (u uptime) merged(other uptime) uptime {
	stalls := maps.Clone(u.Stalls)
	for key, o := range other.Stalls {
		lazymap.Put(&stalls, key, stalls[key].or(o))
	}
	return uptime{max(u.At, other.At), u.Last.or(other.Last), stalls}
}

// intakeReply is an ingest node's.
type intakeReply struct {
	RanFor   time.Duration
	Datasets []stall.Status[shard.DatasetID]
}

// intake is what a node has heard from the ingest nodes itself, or on an ingest node how long that has run.
type intake struct {
	// asking is held for a round, and guards askedAt and suspects.
	asking   chan struct{}
	askedAt  time.Time
	suspects []shard.DatasetID

	mu        sync.Mutex
	knowsTime bool
	// Some ingest node has run at each moment from ranFrom to ranUntil.
	ranFrom, ranUntil logtypes.Time
	stalls            map[shard.DatasetID]outage
	// This node has run without a pause from awakeFrom to awakeUntil.
	awakeFrom, awakeUntil time.Time
}

func (in *intake) noteAwake() (awakeFor time.Duration) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if time.Since(in.awakeUntil) > pausedAfter {
		in.awakeFrom = time.Now()
	}
	in.awakeUntil = time.Now()
	return time.Since(in.awakeFrom)
}

func (e *Evaluator) handleIntake(_ context.Context, suspects []shard.DatasetID) (intakeReply, error) {
	if err := e.cfg.TakesWrites(); err != nil {
		return intakeReply{}, nil
	}
	return intakeReply{e.intake.noteAwake(), e.cfg.Stalls(suspects)}, nil
}

// watchIntake works until ctx ends.
func (e *Evaluator) watchIntake(ctx context.Context) {
	for running := true; running; running = beat.Sleep(ctx, intakeEvery) {
		if e.isWatchdog() && e.cfg.TakesWrites() == nil {
			e.intake.noteAwake()
		} else if !e.isWatchdog() && slices.ContainsFunc(e.followed(), (*directory).takesPart) {
			e.askIntake(ctx)
		}
	}
}

// askIntake holds a round, unless one has just ended.
func (e *Evaluator) askIntake(ctx context.Context) {
	in := &e.intake
	select {
	case in.asking <- struct{}{}:
		defer func() { <-in.asking }()
	case <-ctx.Done():
		return
	}
	if time.Since(in.askedAt) < intakeEvery {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, intakeTimeout)
	defer cancel()
	if now, err := e.clock.Now(ctx); err == nil {
		in.takeIn(now, e.cfg.IngestNodes.askIntake(ctx, in.suspects))
	}
	in.askedAt = time.Now()
}

// askIntake returns the replies of some ingest nodes that take writes. One that can't be asked, such as an earlier build's, is taken to.
func (p *Peers) askIntake(ctx context.Context, suspects []shard.DatasetID) []intakeReply {
	const always = maxDuration
	nodes := p.table.Load().Nodes()
	replies := make([]intakeReply, min(len(nodes), intakeWitnesses))
	var calls sync.WaitGroup
	for i, at := range rand.Perm(len(nodes))[:len(replies)] {
		calls.Go(func() {
			var err error
			if nodes[at].Addr != "" {
				replies[i], err = call[intakeReply](ctx, p, &nodes[at], methodIntake, suspects)
			}
			if _, answered := errors.AsType[*rpc.Error](err); answered || nodes[at].Addr == "" {
				replies[i].RanFor = always
			} else if errors.Is(err, context.DeadlineExceeded) && !p.pool.Suspect(nodes[at].Addr) {
				replies[i].RanFor = intakeLasts // it is only busy
			}
		})
	}
	calls.Wait()
	return slices.DeleteFunc(replies, func(r intakeReply) bool { return r.RanFor == 0 })
}

// takeIn needs in.asking.
func (in *intake) takeIn(now logtypes.Time, replies []intakeReply) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.knowsTime = true
	from, saved := now, map[shard.DatasetID]logtypes.Time{}
	for _, reply := range replies {
		from = min(from, now.Add(-reply.RanFor))
		for _, status := range reply.Datasets {
			if status.Succeeded != nil {
				saved[status.Key] = max(saved[status.Key], now.Add(-*status.Succeeded))
			}
		}
	}
	if len(replies) == 0 {
		return
	}
	if from > in.ranUntil || from < in.ranFrom {
		in.ranFrom = from
	}
	in.ranUntil = now

	maps.DeleteFunc(in.stalls, func(_ shard.DatasetID, o outage) bool { return o.isForgotten(now) })
	asked := in.suspects
	in.suspects = nil
	for _, reply := range replies {
		for _, status := range reply.Datasets {
			if status.Stalled == nil {
				continue
			}
			in.suspects = append(in.suspects, status.Key)
			o := outage{now.Add(-*status.Stalled), now.Add(-*status.Seen)}
			if slices.Contains(asked, status.Key) && o.length() >= briefStall && saved[status.Key] < o.From.Add(briefStall) {
				o.Until = min(now, o.Until.Add(intakeLasts)) // so that the hold outlasts the wait for the sender's next try
				lazymap.Put(&in.stalls, status.Key, in.stalls[status.Key].or(o))
			}
		}
	}
}

// takesPart reports whether the node evaluates the shard's rules, or stands by to.
func (d *directory) takesPart() bool { return d.hasRules() && d.isRanked() }

// updateUptime adds what this node has heard to what the others have, and drops what is misdated. It needs d.mu.
func (d *directory) updateUptime() {
	in := &d.evaluator.intake
	in.mu.Lock()
	from, until, knowsTime := in.ranFrom, in.ranUntil, in.knowsTime
	in.mu.Unlock()
	if !knowsTime {
		return
	}
	now := d.evaluator.clock.now()
	d.uptime.At, d.coveredAt, until = unlessMisdated(d.uptime.At, now), unlessMisdated(d.coveredAt, now), unlessMisdated(until, now)
	if unlessMisdated(d.uptime.Last.Until, now) == 0 {
		d.uptime.Last = outage{}
	}
	if known := cmp.Or(d.uptime.At, d.coveredAt); from > known && until != 0 { // an earlier build keeps no uptime
		for _, rule := range d.last.rules { // neither happens while no ingest node runs
			known = max(known, unlessMisdated(rule.DefinedAt, now), unlessMisdated(rule.Now, now))
		}
		if known != 0 && from > known {
			d.uptime.Last = d.uptime.Last.or(outage{known, from})
		}
	}
	d.uptime.At = max(d.uptime.At, until)
}

// updateStalls adds the stalls that this node has heard of to those that the others have, and drops old ones. It needs d.mu.
func (d *directory) updateStalls() {
	e, heard := d.evaluator, uptime{}
	e.intake.mu.Lock()
	knowsTime := e.intake.knowsTime
	for id, o := range e.intake.stalls {
		if e.cfg.Layout.Directory(id.Tenant) == d.shard {
			lazymap.Put(&heard.Stalls, stallKey(id), o)
		}
	}
	e.intake.mu.Unlock()
	if knowsTime {
		now, all := e.clock.now(), d.uptime.merged(heard)
		maps.DeleteFunc(all.Stalls, func(_ string, o outage) bool { return o.isForgotten(now) })
		d.uptime = all
	}
}

// lastOutage returns that which holds a rule for longest. It lasts until now if no ingest node is known to run.
func (r *runner) lastOutage(s *schedule) outage {
	d, e := r.directory, r.directory.evaluator
	if e.cfg.IngestNodes == nil {
		return outage{}
	}
	known := func() uptime {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.updateUptime()
		return d.uptime
	}
	u := known()
	if e.clock.now() > u.At.Add(intakeLasts) {
		e.askIntake(r.ctx)
		u = known()
	}
	last := u.Last
	if now := e.clock.now(); now > u.At.Add(intakeLasts) {
		return outage{u.At, now}
	}
	e.intake.mu.Lock()
	defer e.intake.mu.Unlock()
	if len(e.intake.stalls)+len(u.Stalls) > 0 {
		for _, name := range s.datasets() {
			id := shard.DatasetID{Tenant: r.id.Tenant, Name: name}
			last = last.or(e.intake.stalls[id])
			if o := u.Stalls[stallKey(id)]; !o.isForgotten(e.clock.now()) {
				last = last.or(o)
			}
		}
	}
	return last
}

// mayReadClock matches whatever gives the present time in SQL, and a little more.
var mayReadClock = regexp.MustCompile(`(?i)\b(now|age|today|yesterday|tomorrow|current_(date|time\w*)|localtime\w*|(transaction|statement)_timestamp)\b`)

// heldBy returns an error if a rule is to take no answer at some time. One that does not read the clock need not wait for senders,
// since its answer is the same as before the outage until they have sent something.
func (s *schedule) heldBy(o outage, now logtypes.Time) error {
	until := o.holdsUntil()
	if now < until && !s.isPromQL() && !mayReadClock.MatchString(s.sql) {
		until = min(until, o.Until.Add(intakeLasts))
	}
	if now >= until {
		return nil
	}
	return errNoWrites
}

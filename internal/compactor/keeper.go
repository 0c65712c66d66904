package compactor

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/compactor/plan"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/replay"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/summary"
	"github.com/lanternwatch/shardlog/internal/worker"
)

// Summaries have their own queue. They hold no block, so no merge or erasure ever waits for one, and their failures cost only time.

const (
	// A dataset is planned when it has changed, which takes at most one in lookShare of the time for each shard.
	// Without a change it is planned after summaryPoll, or as much later as keeps that to one in pollShare.
	summaryPoll, longestPoll = 2 * time.Second, time.Minute
	lookShare, pollShare     = 20, 2000
	summaryTimeout           = 10 * time.Minute
	// A job that has failed rests for restAfterSummary, and for at least failureShare times as long as it took.
	restAfterSummary, failureShare = 10 * time.Second, 10
	// A long pass over the shards rests passRest times as long as it took.
	passRest = 7
	// builderBytes is the memory that a job should have, for which fewer run at once.
	builderBytes = 128 << 20
	// maxRemembered bounds the specs that are kept parsed, and the wishes that were declined.
	maxRemembered = 1 << 14
)

// A lane is jobs that share some slots, so that history which is being filled in holds up neither new rows nor deletes.
type lane int

const (
	latestLane lane = iota
	historyLane
	correctionLane
	recordLane // drops, which only append
	laneCount
)

// summaryKey names what a job works on. Jobs with the same key run one at a time.
type summaryKey struct {
	shard   logtypes.Shard
	dataset shard.DatasetID
	// set is that of a cell. A correction ahead that took too many rows rests under its announcement here.
	set   logtypes.Position
	times shard.Interval
	kind  summaryKind
}

type summaryKind int

const (
	buildKind summaryKind = iota
	correctKind
	chooseKind
	dropKind
)

// keeper keeps the summaries of the shards that this compactor is first for.
type keeper struct {
	*Node
	// jobBytes bounds the memory of one job's tables.
	jobBytes int
	parsed   map[string]summary.Set // only run uses it
	// freed has a value once a job has ended.
	freed chan struct{}
	// oldWishes paces the filling of wished tables over old history.
	oldWishes pacer

	mu     sync.Mutex
	shards map[logtypes.Shard]*keptShard
	// free has each lane's free slots. resting has when a key may be taken again, which is zero while its job runs.
	free     [laneCount]int
	resting  map[summaryKey]time.Time
	declined map[declinedWish]time.Time
}

type keptShard struct {
	// It is looked at once due has come, but not before earliest.
	due, earliest time.Time
	// starved is set if it has a job that found no slot.
	starved bool
	stock   summaryStock
	// settled has the datasets that had no job to begin. Only run uses it.
	settled map[shard.DatasetID]settledDataset
}

// A settledDataset needs no plan before some time, unless its basis changes.
type settledDataset struct {
	basis plan.SummaryBasis
	until time.Time
	stock summaryStock
}

// summaryStock is what a shard has, and lacks.
type summaryStock struct{ blobs, bytes, jobs int }

func (s summaryStock) plus(other summaryStock) summaryStock {
	return summaryStock{s.blobs + other.blobs, s.bytes + other.bytes, s.jobs + other.jobs}
}

func newKeeper(n *Node) *keeper {
	k := &keeper{Node: n, freed: make(chan struct{}, 1), shards: map[logtypes.Shard]*keptShard{}, resting: map[summaryKey]time.Time{}}
	slots := max(min(n.cores.Slots(), int(n.cfg.MemoryBytes/2/builderBytes)), 1)
	k.jobBytes = int(n.cfg.MemoryBytes) / 2 / slots
	k.oldWishes.share = float64(n.cores.Slots()) / oldWishesShare
	k.free = [laneCount]int{latestLane: slots + 1, historyLane: (slots + 1) / 2, correctionLane: 4, recordLane: 8}
	return k
}

// noteChange has a shard looked at soon.
func (k *keeper) noteChange(s logtypes.Shard) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.shards[s] == nil {
		k.shards[s] = &keptShard{}
	}
	k.shards[s].due = time.Time{}
}

func (k *keeper) stock() (all summaryStock) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, s := range k.shards {
		all = all.plus(s.stock)
	}
	return all
}

func (k *keeper) run(ctx context.Context, work *sync.WaitGroup) {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		case <-k.freed:
		}
		passBegan := time.Now()
		for s, kept := range k.takeDue() {
			began, look := time.Now(), shardLook{keeper: k, ctx: ctx, work: work}
			if err := catchPanic(func() error { look.at(s, kept); return nil }); err != nil {
				k.logger.Error("summaries could not be planned", "shard", s, "error", err)
			}
			k.noteLook(s, &look, time.Since(began))
		}
		// Each job that ends has all the shards that want its slot looked at again. Thousands of those would take a whole core.
		if rest := passRest*time.Since(passBegan) - tick; rest > 0 {
			beat.Sleep(ctx, rest)
		}
	}
}

// takeDue returns the shards to look at, in an order that favours none.
func (k *keeper) takeDue() map[logtypes.Shard]*keptShard {
	k.mu.Lock()
	defer k.mu.Unlock()
	due, now := map[logtypes.Shard]*keptShard{}, time.Now()
	maps.DeleteFunc(k.resting, func(_ summaryKey, until time.Time) bool { return !until.IsZero() && now.After(until) })
	for s, kept := range k.shards {
		if now.After(kept.due) && now.After(kept.earliest) {
			due[s], kept.due = kept, now.Add(summaryPoll)
		}
	}
	return due
}

func (k *keeper) noteLook(s logtypes.Shard, look *shardLook, took time.Duration) {
	k.mu.Lock()
	defer k.mu.Unlock()
	kept := k.shards[s]
	kept.earliest, kept.starved, kept.stock = time.Now().Add(lookShare*took), look.starved, look.stock
	switch {
	case look.isWaiting:
		kept.due = time.Time{}
	case !look.hasWork && !kept.due.IsZero():
		delete(k.shards, s)
	}
}

// parse returns nil for tables that this build can't make.
func (k *keeper) parse(spec string) summary.Set {
	tables, known := k.parsed[spec]
	if !known {
		if k.parsed == nil || len(k.parsed) >= maxRemembered {
			k.parsed = map[string]summary.Set{}
		}
		if parsed, err := summary.ParseSet(spec); err == nil {
			tables = append(summary.Set{}, parsed...)
		}
		k.parsed[spec] = tables
	}
	return tables
}

// A shardLook begins the jobs that one shard needs.
type shardLook struct {
	*keeper
	ctx  context.Context
	work *sync.WaitGroup
	view worker.View
	// hasWork is set if the shard may need a job without a further record, and isWaiting if it will within a second or so.
	hasWork, isWaiting, starved bool
	stock                       summaryStock
}

func (l *shardLook) at(s logtypes.Shard, kept *keptShard) {
	var followed bool
	l.view, followed = l.worker.View(s)
	if !followed {
		return
	}
	// A stand-by would only do the same work again. It begins once the worker ahead has lost its pin, which takes a record.
	if l.worker.Turn(s, l.view.Pins) > 0 {
		return
	}
	now, settled, all := l.client.LogTime(), map[shard.DatasetID]settledDataset{}, summaryStock{}
	for i := range l.view.Datasets {
		d, began := &l.view.Datasets[i], time.Now()
		basis := l.policy.Summaries.BasisOf(&d.Dataset)
		if basis == (plan.SummaryBasis{}) {
			continue
		}
		last := kept.settled[d.ID]
		if last.basis != basis || began.After(last.until) {
			l.stock = summaryStock{}
			l.atDataset(d, now)
			last = settledDataset{basis, time.Now().Add(min(max(summaryPoll, pollShare*time.Since(began)), longestPoll) - tick), l.stock}
		}
		// A correction waits for a search, which the basis does not show.
		isBehind := func(s *shard.Summary) bool { return len(d.DeletesAfter(s)) > 0 }
		if last.stock.jobs == 0 && !l.isWaiting && d.Announcement == nil && (last == kept.settled[d.ID] || !slices.ContainsFunc(d.Summaries, isBehind)) {
			settled[d.ID] = last
		}
		l.hasWork, all = l.hasWork || len(d.SummarySets) > 0 || last.stock.jobs > 0, all.plus(last.stock)
	}
	kept.settled, l.stock = settled, all
}

func (l *shardLook) atDataset(d *worker.Dataset, now logtypes.Time) {
	for _, s := range d.Summaries {
		s.EachBlob(func(shard.BlobID) { l.stock.blobs++ })
		l.stock.bytes += int(s.Bytes)
	}
	for _, job := range l.policy.Corrections(&d.Dataset) {
		l.beginCorrection(d, &job)
	}

	sets := make([]tableSet, len(d.SummarySets))
	var jobs []plan.SummaryJob
	drop, policy := shard.DropSummaries{Dataset: d.ID}, l.policy.SummariesOf(&d.Dataset, now)
	policy.SparesDense = !d.WasWishedSince(summary.Demand, now.Add(-summary.DemandLasts))
	spared := false
	for i, set := range d.SummarySets {
		sets[i] = (tableSet{SummarySet: set, tables: l.parse(set.Spec)})
		if len(sets[i].tables) > 0 {
			planned := policy.Plan(&d.Dataset, set, now)
			sets[i].filled, jobs, drop.Blobs = planned.Filled, append(jobs, planned.Jobs...), append(drop.Blobs, blobsOf(planned.Drops)...)
			spared = spared || planned.Spared
		}
	}
	wishes := l.wishesOf(&d.Dataset, now)
	drop.Sets = needless(sets, wishes)
	if len(drop.Sets)+len(drop.Blobs) > 0 {
		l.begin(d, summaryKey{kind: dropKind}, recordLane, 0, func(ctx context.Context, t *task) error {
			_, err := t.append(ctx, &drop)
			return err
		})
	}
	// Further tables are of no use if nearly all rows are spared.
	isInVain := spared && !policy.HasHad(&d.Dataset, policy.DatasetRows, shard.Interval{To: now.Add(-policy.FinestLast)})
	if sample := policy.Sample(&d.Dataset); sample != nil && len(drop.Sets) == 0 && !isInVain {
		l.chooseTables(d, sample, sets, wishes, now)
	}

	jobs = slices.DeleteFunc(jobs, func(job plan.SummaryJob) bool { return slices.Contains(drop.Sets, job.Set.ID) })
	for _, pass := range plan.InPasses(&d.Dataset, jobs) {
		l.beginPass(d, pass, now)
	}
}

// beginCorrection gives one ahead the same key as one behind, which must wait for it: if the delete comes first, the one becomes the other.
func (l *shardLook) beginCorrection(d *worker.Dataset, job *plan.CorrectionJob) {
	key := summaryKey{shard: l.view.Shard, dataset: d.ID, kind: correctKind, times: shard.Interval{From: job.From}}
	refusal := key
	if job.Ahead {
		refusal.set = d.Announcement.Position
		l.mu.Lock()
		_, isRefused := l.resting[refusal]
		l.mu.Unlock()
		if isRefused {
			return
		}
	}
	l.begin(d, key, correctionLane, 0, func(ctx context.Context, t *task) error {
		err := t.correct(ctx, job)
		if !errors.Is(err, errTooManyRemoved) {
			return err
		}
		l.mu.Lock()
		defer l.mu.Unlock()
		l.resting[refusal] = time.Now().Add(shard.AnnouncementLasts)
		return nil
	})
}

func (l *shardLook) beginPass(d *worker.Dataset, jobs []*plan.SummaryJob, now logtypes.Time) {
	lane, due := latestLane, jobs[0].Due
	if due == 0 {
		lane, due = historyLane, math.MaxInt64
	}
	spare := lane == historyLane && !slices.ContainsFunc(jobs, func(job *plan.SummaryJob) bool { return job.Set.Learned })
	paced := spare && !l.cfg.Hurry && jobs[0].Times.To.Add(l.policy.Summaries.FinestLast) < now
	if paced && !l.oldWishes.allows(time.Now()) {
		l.stock.jobs += len(jobs)
		return
	}
	keys := sql.Map(jobs, func(job *plan.SummaryJob) summaryKey { return summaryKey{set: job.Set.ID, times: job.Times} })
	orders := sql.Map(jobs, func(job *plan.SummaryJob) summaryOrder { return summaryOrder{job, l.parse(job.Set.Spec)} })
	l.beginTogether(d, keys, lane, due, func(ctx context.Context, t *task, chosen []int) []error {
		if paced {
			defer l.oldWishes.charge(time.Now())
		}
		t.spare = spare
		return t.summarize(ctx, sql.Map(chosen, func(i int) summaryOrder { return orders[i] }))
	})
}

// chooseTables begins a job that adds a set, if one is wanted.
func (l *shardLook) chooseTables(d *worker.Dataset, sample *shard.Block, sets []tableSet, all wishes, now logtypes.Time) {
	if !slices.ContainsFunc(sets, func(set tableSet) bool { return set.Learned }) {
		l.begin(d, summaryKey{kind: chooseKind}, latestLane, 0, func(ctx context.Context, t *task) error {
			return t.addSet(ctx, sample, true, func(in engine.Block) (summary.Set, error) { return summary.Learn(ctx, in, l.cfg.Hurry) })
		})
		return
	}
	if learned, isDue := l.mayRelearn(l.view.Shard, d.ID, sets, sample, now); isDue {
		l.begin(d, summaryKey{kind: chooseKind}, historyLane, math.MaxInt64, func(ctx context.Context, t *task) error {
			l.decline(t.shard, d.ID, learningAgain)
			return t.addSet(ctx, sample, true, func(in engine.Block) (summary.Set, error) { return summary.Relearn(ctx, learned, in, l.cfg.Hurry) })
		})
		return
	}
	open := l.openWishes(l.view.Shard, d.ID, sets, all)
	if len(open) == 0 || len(sets) == shard.MaxSummarySets || !l.hasRoomForBytes(&d.Dataset) {
		return
	}
	if !open.haveGathered(now) {
		l.isWaiting = true
		return
	}
	next, budget := l.nextSet(&d.Dataset, sets, all, open, now)
	l.begin(d, summaryKey{kind: chooseKind}, historyLane, math.MaxInt64, func(ctx context.Context, t *task) error {
		return t.addSet(ctx, sample, false, func(in engine.Block) (summary.Set, error) {
			tables, err := fitWithin(ctx, next, budget, in)
			if err == nil {
				l.decline(t.shard, d.ID, open.unservedBy([]tableSet{{tables: tables}}))
			}
			return tables, err
		})
	})
}

// begin runs a job on the dataset as the look saw it, unless its key is taken or its lane is full.
func (l *shardLook) begin(d *worker.Dataset, key summaryKey, in lane, due logtypes.Time, do func(context.Context, *task) error) {
	l.beginTogether(d, []summaryKey{key}, in, due, func(ctx context.Context, t *task, _ []int) []error { return []error{do(ctx, t)} })
}

// beginTogether is begin for jobs that share one slot. do gets the indexes of those whose keys are free, and returns an error for each.
func (l *shardLook) beginTogether(d *worker.Dataset, keys []summaryKey, in lane, due logtypes.Time, do func(context.Context, *task, []int) []error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.stock.jobs += len(keys)
	var chosen []int
	for i := range keys {
		keys[i].shard, keys[i].dataset = l.view.Shard, d.ID
		if _, taken := l.resting[keys[i]]; !taken {
			chosen = append(chosen, i)
		}
	}
	if len(chosen) == 0 || l.free[in] == 0 {
		l.starved = l.starved || len(chosen) > 0
		return
	}
	for _, i := range chosen {
		l.resting[keys[i]] = time.Time{}
	}
	l.free[in]--
	t := l.newTask(l.view.Shard, d.ID, &replay.Snapshot{Dataset: d.Dataset, Position: l.view.Position}, due)
	l.work.Go(func() {
		ctx, cancel := context.WithTimeout(l.ctx, summaryTimeout)
		defer cancel()
		began := time.Now()
		var failures []error
		if err := catchPanic(func() error { failures = do(ctx, t, chosen); return nil }); err != nil {
			failures = slices.Repeat([]error{err}, len(chosen))
		}
		rests := map[summaryKey]time.Duration{}
		for n, err := range failures {
			if lost, ok := errors.AsType[*unreadableSummary](err); ok {
				err = t.dropSummaries(ctx, lost.summary)
			}
			rests[keys[chosen[n]]] = l.restAfter(keys[chosen[n]], time.Since(began), err)
		}
		l.end(t.shard, in, rests)
	})
}

// restAfter reports a job's failure, and returns how long its key stays taken.
func (k *keeper) restAfter(key summaryKey, took time.Duration, err error) time.Duration {
	switch {
	case err == nil || errors.Is(err, errRemoved) || errors.Is(err, errCramped):
		return tick // A record that was void must not be tried again before this node has seen why.
	case !errors.Is(err, context.Canceled) && !errors.Is(err, errCostly):
		k.metrics.summaries.WithLabelValues(failed).Inc()
		k.logger.Warn("a job for summaries failed, and will be tried again", "shard", key.shard, "dataset", key.dataset, "error", err)
	}
	if k.cfg.Hurry {
		return time.Second
	}
	return max(restAfterSummary, failureShare*took)
}

func (k *keeper) end(at logtypes.Shard, in lane, rests map[summaryKey]time.Duration) {
	k.mu.Lock()
	defer k.mu.Unlock()
	now := time.Now()
	for key, rest := range rests {
		k.resting[key] = now.Add(rest)
	}
	k.free[in]++
	for s, kept := range k.shards {
		if kept.starved || s == at {
			kept.due = time.Time{}
		}
	}
	select {
	case k.freed <- struct{}{}:
	default:
	}
}

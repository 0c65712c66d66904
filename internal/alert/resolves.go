package alert

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/alert/notify"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/lazymap"
	"github.com/lanternwatch/shardlog/internal/rules"
)

// A proxy may hold a trigger up past its resolve, and no node knows when it arrives. So each resolve is repeated.
// That needs neither the log nor a term, since its key names one stretch, which is over for good.

// resolveAgainAfter has the waits before each repeat.
var resolveAgainAfter = []time.Duration{20 * time.Second, 100 * time.Second, 8 * time.Minute}

const (
	// resolvesLast is their sum.
	resolvesLast = 10 * time.Minute
	// resolveGap spaces the repeats to one address, which leaves most of its rate to pages.
	resolveGap = 2 * time.Second
	// maxResolves bounds those that wait for one address. The last to be due are dropped.
	maxResolves = 4096
)

// resolves has the repeats that wait, for each address by their times. It is safe for concurrent use.
type resolves struct {
	mu      sync.Mutex
	waiting map[rules.Address][]dueResolve
}

type dueResolve struct {
	at      time.Time
	message notify.Message
}

// repeatResolves queues some of a rule's resolves, to be sent after each of the waits in turn.
func (e *Evaluator) repeatResolves(to rules.Address, rule rules.ID, keys []rules.DedupKey, waits ...time.Duration) {
	if to.Type != notify.PagerDuty {
		return
	}
	all := &e.resolves
	all.mu.Lock()
	defer all.mu.Unlock()
	queue, running := all.waiting[to]
	for _, key := range keys {
		resolve, at := notify.Resolve(rule, key), time.Now()
		for _, wait := range waits {
			at = at.Add(wait)
			i, _ := slices.BinarySearchFunc(queue, at, func(d dueResolve, at time.Time) int { return d.at.Compare(at) })
			queue = slices.Insert(queue, i, dueResolve{at, resolve})
		}
	}
	if len(queue) == 0 {
		return
	}
	lazymap.Put(&all.waiting, to, queue[:min(len(queue), maxResolves)])
	if !running {
		go e.sendResolves(to)
	}
}

func (e *Evaluator) sendResolves(to rules.Address) {
	for more := true; more && beat.Sleep(e.ctx, resolveGap); {
		var due []notify.Message
		due, more = e.resolves.take(to)
		if len(due) > 0 {
			beat.Sleep(e.ctx, notify.RetryAfter(to, e.send(e.ctx, minTryTimeout, to, due, e.clock.now(), true)))
		}
	}
}

// take returns an address's next repeat if that is due, and whether its caller is to go on.
func (all *resolves) take(to rules.Address) (due []notify.Message, more bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	queue := all.waiting[to]
	switch {
	case len(queue) == 0:
		delete(all.waiting, to)
	case !time.Now().Before(queue[0].at):
		due = []notify.Message{queue[0].message}
		all.waiting[to] = slices.Delete(queue, 0, 1)
	}
	return due, len(queue) > 0
}

// resumeResolves repeats a rule's recent resolves, since the node that sent them may have died.
func (r *runner) resumeResolves(rule *rules.Rule) {
	e := r.directory.evaluator
	since := e.clock.now().Add(-resolvesLast)
	if e.cfg.Muted || rule.Now < since || !slices.ContainsFunc(rule.Targets, func(t rules.Target) bool { return t.Type == notify.PagerDuty }) {
		return
	}
	go func() {
		q := rules.AskRule{ID: r.id, After: rule.Seq - min(rule.Seq, rules.HistoryLength), Limit: rules.HistoryLength}
		_ = r.read(r.ctx, &q) // without it there are no changes
		for _, t := range rule.Targets {
			taken := slices.DeleteFunc(notify.Messages(rule, q.Changes), func(m notify.Message) bool {
				return m.Seq > t.Delivered || !m.IsFor(t) || m.Erased() || m.Happened() < since
			})
			e.repeatResolves(t.Address, r.id, notify.ResolveKeys(taken), resolveAgainAfter...)
		}
	}()
}

// sendOwedResolves sends some of the resolves that a target is owed from changes that were given up. It returns the wait until the next.
func (s *sender) sendOwedResolves(target rules.Target) time.Duration {
	r, e := s.runner, s.runner.directory.evaluator
	var taken []rules.DedupKey
	var err error
	for began := time.Now(); err == nil && len(taken) < len(target.Resolves) && time.Since(began) < noteEvery; {
		key := target.Resolves[len(taken)]
		err = s.try(maxTryTimeout, []notify.Message{notify.Resolve(r.id, key)})
		if err == nil {
			taken = append(taken, key)
		}
	}
	if len(taken) > 0 {
		_, noting := e.append(s.ctx, r.directory.shard, &rules.ResolvesTaken{Rule: r.id, Address: s.address, Keys: taken})
		err = cmp.Or(err, noting)
	}
	if err == nil && len(taken) > 0 {
		return 0
	}
	if wait := notify.RetryAfter(s.address, err); wait > repeatEvery {
		beat.Sleep(s.ctx, wait-repeatEvery)
	}
	return repeatEvery
}

package alert

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/alert/notify"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/place"
	"github.com/lanternwatch/shardlog/internal/rules"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// A node that is cut off may give a false notice, and then be lost or forget it. The others see only its silence. But they
// know under which keys it could have paged, and a resolve for a key that is not open does nothing. So when one of a shard's
// readers falls silent, the evaluator has the log skip those keys, and resolves them until that node returns or is removed.
// A silent reader may still read the log, and so learn of the next key. So each round of resolves skips that one too.
// That takes cluster version 4.

const (
	// silenceCheckEvery is the time between calls to the readers. One that misses two in a row may have given a notice.
	silenceCheckEvery = minUnknownAfter / 2
	// blindResolveEvery is the time between resolves, after those of resolveAgainAfter.
	blindResolveEvery = time.Hour
	// laterSkipsKept bounds the rounds whose keys are resolved again. A notice is given up after as many hours.
	laterSkipsKept = 24
)

// absence is a reader's silence.
type absence struct {
	// held has, for each directory that has been dealt with, the keys that the reader could hold.
	held map[*directory][]heldKeys
	// later has the keys that each of the last rounds skipped, oldest first.
	later    [][]heldKeys
	resolved time.Time
}

type heldKeys struct {
	to   rules.Address
	rule rules.ID
	keys []rules.DedupKey
}

// watchForLostNotices works until ctx ends. It calls nobody unless this node evaluates a rule that notifies PagerDuty.
func (e *Evaluator) watchForLostNotices(ctx context.Context) {
	absences := map[string]*absence{}
	for beat.Sleep(ctx, silenceCheckEvery) {
		directories := map[place.Node][]*directory{}
		for _, d := range e.followed() {
			if len(d.pagingRules()) == 0 {
				continue
			}
			for _, reader := range e.cfg.Peers.readers(d.shard) {
				if reader.Name != e.cfg.Name {
					directories[*reader] = append(directories[*reader], d)
				}
			}
		}
		silent := e.cfg.Peers.silentAmong(ctx, slices.Collect(maps.Keys(directories)))
		for name, a := range absences {
			if !silent[name] || time.Since(a.resolved) >= blindResolveEvery {
				e.resolveAgain(ctx, a)
			}
			if !silent[name] {
				delete(absences, name)
			}
		}
		for reader, own := range directories {
			if a := absences[reader.Name]; a != nil {
				e.cover(ctx, a, own)
			} else if silent[reader.Name] {
				absences[reader.Name] = &absence{held: map[*directory][]heldKeys{}, resolved: time.Now()}
			}
		}
	}
}

// cover begins to resolve the keys of those of an absent reader's directories that are new to its absence.
func (e *Evaluator) cover(ctx context.Context, a *absence, directories []*directory) {
	for _, d := range directories {
		if _, isCovered := a.held[d]; isCovered {
			continue
		}
		if held, err := d.skipOutages(ctx); err == nil { // or else the next round tries again
			a.held[d] = held
			e.resolveBlindly(held, resolveAgainAfter...)
		}
	}
}

// resolveAgain skips the keys that the absent reader may have learnt of since the last round, and resolves all that it could hold.
func (e *Evaluator) resolveAgain(ctx context.Context, a *absence) {
	var skipped []heldKeys
	for d := range a.held {
		held, _ := d.skipOutages(ctx) // or else the next round skips that key
		skipped = append(skipped, held...)
	}
	a.resolved, a.later = time.Now(), append(a.later[max(0, len(a.later)-laterSkipsKept):], skipped)
	e.resolveBlindly(slices.Concat(slices.AppendSeq(slices.Clone(a.later), maps.Values(a.held))...), resolveGap)
}

func (e *Evaluator) resolveBlindly(held []heldKeys, waits ...time.Duration) {
	for _, h := range held {
		e.repeatResolves(h.to, h.rule, h.keys, waits...)
	}
}

// pagingRules returns the rules that notify PagerDuty, if this node evaluates them and any true notice has had time to be recorded.
func (d *directory) pagingRules() (paging []*rules.Rule) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.term == nil || d.unreadable || time.Since(d.readableSince) < noticeEndsAfter {
		return nil
	}
	for _, rule := range d.last.rules {
		if slices.ContainsFunc(rule.Targets, func(t rules.Target) bool { return t.Type == notify.PagerDuty }) {
			paging = append(paging, rule)
		}
	}
	return paging
}

// skipOutages returns the keys of each paging rule's upcoming outage, once no record can use them, and of the one before.
func (d *directory) skipOutages(ctx context.Context) (held []heldKeys, err error) {
	e := d.evaluator
	for _, rule := range d.pagingRules() {
		name := rule.UpcomingOutage()
		if _, err := e.append(ctx, d.shard, &rules.SkipOutage{Rule: rule.ID, Name: name}); err != nil {
			return nil, err
		}
		q := rules.AskRule{ID: rule.ID}
		if _, err := shard.AskRules(ctx, boundedLog{e.cfg.Log}, d.shard, &q); err != nil {
			return nil, err
		}
		var keys []rules.DedupKey
		for _, spent := range []uint64{name - 1, name} {
			if q.Rule == nil || q.Rule.Error == "" || q.Rule.Outage != spent { // the log will end that one
				keys = append(keys, notify.OutageKey(rule.ID, spent))
			}
		}
		for _, target := range rule.Targets {
			held = append(held, heldKeys{target.Address, rule.ID, keys})
		}
	}
	return held, nil
}

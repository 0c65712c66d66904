package views

import (
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/query/views/policy"
	"github.com/lanternwatch/shardlog/internal/query/views/saved"
	"github.com/lanternwatch/shardlog/internal/query/views/state"
	"github.com/lanternwatch/shardlog/internal/query/views/tally"
)

// publish makes the draft of a maintainer's step the current state.
func (mt *maintainer) publish(s *step) {
	next := s.draft
	bytes := make(map[state.ViewID]int64, len(s.changed))
	for _, id := range s.changed {
		bytes[id] = next.Bytes(id)
	}
	mt.set.mu.Lock()
	defer mt.set.mu.Unlock()
	if mt.ended {
		return
	}
	mt.stepping, mt.failing = false, false
	occasion := policy.AfterStep
	if s.from != nil && mt.advancing && !mt.widens && policy.IsSlowAdvance(time.Since(mt.advanceBegan), mt.lastAdvanceTook,
		s.job.CPU.Used()) {
		occasion = policy.AfterSlowAdvance
	}
	mt.review(occasion, s.work.Load())
	for id, size := range bytes {
		if v := mt.byID[id]; v != nil {
			v.bytes = size
		}
	}
	for _, built := range mt.landed {
		for _, id := range mt.land(next, built) {
			mt.byID[id].buildsWanted++
		}
	}
	next.DropViews(func(id state.ViewID) bool { return mt.byID[id] == nil || s.Failed(id) })

	states := slices.Clone(mt.states)
	if s.from != nil && s.from.Epoch == next.Epoch {
		states[len(states)-1] = next.State
	} else {
		states = append(states, next.State)
		if s.from != nil {
			mt.replaced = append(mt.replaced, time.Now())
		}
		mt.remnants.Drop(func(r *saved.Remnant) bool {
			return r.Deletes != next.Deletes() || time.Since(r.Made) > policy.RemnantLife
		})
	}
	mt.states = states
	mt.dropOldStates(time.Now())
	mt.conclude(s)
}

// The rest of this file needs set.mu, but for releaseUnused.

// land gives a draft the active views' panes of a build. It returns the views that could not have them.
func (mt *maintainer) land(next *state.Draft, built *state.Build) (lost []state.ViewID) {
	landed, lost := next.Land(built, func(id state.ViewID) bool { return mt.byID[id] != nil })
	for _, id := range landed {
		mt.byID[id].bytes = next.Bytes(id)
	}
	return lost
}

// publishBuild publishes a builder's step, and reports whether all of its panes were of use.
func (mt *maintainer) publishBuild(s *step, built *state.Build) bool {
	next := state.NewDraft(mt.current(), s.draft.Tools)
	lost := mt.land(next, built)
	next.DropViews(s.Failed)
	for _, id := range lost {
		delete(s.built, id)
	}
	if mt.stepping {
		mt.landed = append(mt.landed, built)
	}
	if len(s.remnants) > 0 && next.Deletes() == s.from.Deletes() {
		most := mt.budget.Remnants(mt.usage.needed(), mt.moment())
		for _, r := range s.remnants {
			if v := mt.byID[r.View]; v != nil && mt.remnants.Add(r, most) {
				v.Swept = true
			}
		}
	}
	mt.states = append(slices.Clone(mt.states[:len(mt.states)-1]), next.State)
	mt.conclude(s)
	return len(lost) == 0
}

// conclude tells the views and their queries what has come of a step whose panes are in the current state.
func (mt *maintainer) conclude(s *step) {
	for id, done := range s.built {
		if v := mt.byID[id]; v != nil {
			v.buildsDone, v.Cold = max(v.buildsDone, done), false
		}
	}
	for _, id := range slices.Concat(s.lacking, s.draft.Spoiled) {
		if v := mt.byID[id]; v != nil {
			v.buildsWanted++
		}
	}
	for id, account := range s.accounts {
		v := mt.byID[id]
		switch {
		case v == nil || !account.failed:
		case v.interest.abandoned(): // It is not banned, since its query may only have been beaten by a hedge.
			mt.counts.Add(tally.Failed, 1)
			mt.set.deactivate(v)
			mt.hasten()
		default:
			mt.set.ban(v, tally.Failed)
		}
	}
	mt.recharge()
	mt.announce()
}

func (mt *maintainer) dropOldStates(now time.Time) {
	old := 0
	for old < len(mt.replaced) && (now.Sub(mt.replaced[old]) > policy.KeepOldStates || len(mt.states)-old > policy.MaxStates) {
		old++
	}
	if old == 0 {
		return
	}
	mt.states, mt.replaced = slices.Clone(mt.states[old:]), mt.replaced[old:]
	for s, changes := range mt.changes {
		// A shard that no state has yet will be read from a snapshot that is still to be taken.
		from := mt.recorded[s]
		for _, kept := range slices.Backward(mt.states) {
			if i := kept.IndexOf(s); i >= 0 {
				from = kept.Snapshots()[i].Position
			}
		}
		mt.changes[s] = slices.Clone(state.Between(changes, from, mt.recorded[s]))
	}
}

// releaseUnused lets the blocks be collected that only earlier epochs had. A query that
// is still reading one then finds a block missing at worst, and scans instead.
func (mt *maintainer) releaseUnused() {
	mt.set.mu.Lock()
	current, states := mt.current(), slices.Clip(mt.states)
	for i := range mt.builders {
		if s := mt.builders[i].step; s != nil {
			states = append(states, s.from)
		}
	}
	if mt.backfilling != nil {
		states = append(states, mt.backfilling.from)
	}
	mt.set.mu.Unlock()
	for e, release := range mt.holds {
		if !slices.ContainsFunc(states, func(s *state.State) bool { return s.Epoch == e }) && (current == nil || !current.Searches(e)) {
			release()
			delete(mt.holds, e)
		}
	}
}

package views

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/query/views/policy"
	"github.com/lanternwatch/shardlog/internal/query/views/state"
)

// A watch is one query's place in its maintainer's list.
type watch struct {
	awaited policy.Awaited
	view    *view
	// state and buildsDone are as the query last saw them. The state may be nil.
	state      *state.State
	buildsDone uint64
	// met is closed when the query should look again.
	met chan struct{}
}

// isMet needs set.mu.
func (w *watch) isMet(mt *maintainer) bool {
	now, built := mt.current(), w.view.buildsDone != w.buildsDone
	switch {
	case mt.ended || !w.view.Active:
		return true
	case w.awaited == policy.Recovery:
		return !mt.isFailing()
	case mt.isFailing():
		return true
	case now == w.state:
		return false
	case w.state == nil:
		return true
	case w.awaited == policy.NewEpoch:
		return now.Epoch != w.state.Epoch
	case w.awaited == policy.AnyChange && (now.Epoch != w.state.Epoch || !now.SameRepairs(w.state)):
		return true
	}
	return built || w.awaited != policy.BuildEnd && !now.SamePanes(w.state, w.view.id)
}

// isFailing reports whether any of the set's steps has just failed. It needs set.mu.
func (mt *maintainer) isFailing() bool {
	failing := mt.failing
	for i := range mt.builders {
		failing = failing || mt.builders[i].failing
	}
	return failing
}

// announce wakes the queries whose wait is over. It needs set.mu.
func (mt *maintainer) announce() {
	mt.watches = slices.DeleteFunc(mt.watches, func(w *watch) bool {
		met := w.isMet(mt)
		if met {
			close(w.met)
		}
		return met
	})
}

// watch returns a channel that is closed once something has happened since the outlook. The caller must stop it.
func (o *outlook) watch(v *view, what policy.Awaited) (met <-chan struct{}, stop func()) {
	mt, w := o.maintainer, &watch{what, v, o.latest(), o.buildsDone, make(chan struct{})}
	mt.set.mu.Lock()
	defer mt.set.mu.Unlock()
	if w.isMet(mt) {
		close(w.met)
	} else {
		mt.watches = append(mt.watches, w)
	}
	return w.met, func() {
		mt.set.mu.Lock()
		defer mt.set.mu.Unlock()
		mt.watches = slices.DeleteFunc(mt.watches, func(other *watch) bool { return other == w })
	}
}

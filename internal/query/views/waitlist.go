package views

import "slices"

// A cold set publishes hundreds of steps while as many queries wait, and working out a reading takes a look at each block
// of its gaps and of the backlog. So a query says what it waits for, and is woken by nothing else.

// awaited is what would change a query's reading.
type awaited int

const (
	anyChange awaited = iota // to the epoch, the repairs or its view
	newEpoch                 // which has the delete or the backlog that it came after
	newPanes                 // in its view
	buildEnd                 // of its view's
	recovery                 // of steps that are failing
)

// A watch is one query's place in its maintainer's list.
type watch struct {
	awaited awaited
	view    *view
	// state and buildsDone are as the query last saw them. The state may be nil.
	state      *state
	buildsDone uint64
	// met is closed when the query should look again.
	met chan struct{}
}

// isMet needs set.mu.
func (w *watch) isMet(mt *maintainer) bool {
	now, built := mt.current(), w.view.buildsDone != w.buildsDone
	switch {
	case mt.ended || !w.view.active:
		return true
	case w.awaited == recovery:
		return !mt.isFailing()
	case mt.isFailing():
		return true
	case now == w.state:
		return false
	case w.state == nil:
		return true
	case w.awaited == newEpoch:
		return now.epoch != w.state.epoch
	case w.awaited == anyChange && (now.epoch != w.state.epoch || !isSameList(now.repairs, w.state.repairs)):
		return true
	}
	return built || w.awaited != buildEnd && now.views[w.view] != w.state.views[w.view]
}

// isSameList is for lists that are never changed in place.
func isSameList[T any](a, b []T) bool { return len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0]) }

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

// watch returns a channel that is closed once something has happened since the news. The caller must stop it.
func (n *news) watch(v *view, what awaited) (met <-chan struct{}, stop func()) {
	mt, w := n.maintainer, &watch{what, v, n.latest(), n.buildsDone, make(chan struct{})}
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

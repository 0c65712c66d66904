package views

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/query/scan"
)

func TestAQueryIsWokenOnlyByWhatItWaitsFor(t *testing.T) {
	all := []awaited{anyChange, newEpoch, newPanes, buildEnd}
	for name, c := range map[string]struct {
		step  func(mt *maintainer, next *state, own *view)
		wakes []awaited
	}{
		"another view gets panes": {func(mt *maintainer, next *state, _ *view) { next.views[mt.active[1]] = new(contents) }, nil},
		"a repair gets on":        {func(_ *maintainer, next *state, _ *view) { next.repairs = make([]repairFront, 1) }, all[:1]},
		"the set advances":        {func(_ *maintainer, next *state, _ *view) { next.epoch = new(epoch) }, []awaited{anyChange, newEpoch}},
		"its view gets panes":     {func(_ *maintainer, next *state, own *view) { next.views[own] = new(contents) }, []awaited{anyChange, newPanes}},
		"its build ends":          {func(_ *maintainer, _ *state, own *view) { own.buildsDone++ }, []awaited{anyChange, newPanes, buildEnd}},
		"its view is dropped":     {func(mt *maintainer, _ *state, own *view) { mt.set.deactivate(own) }, all},
		"a build fails":           {func(mt *maintainer, _ *state, _ *view) { mt.builders[1].failing = true }, all},
	} {
		for _, what := range all {
			mt := setOfPanels(2, time.Now())
			q := query{job: &scan.Job{}, set: mt.set, view: mt.active[0]}
			mt.states = []*state{{epoch: new(epoch), views: map[*view]*contents{q.view: new(contents)}}}
			n, _ := q.look()
			early, stopEarly := n.watch(q.view, what)
			next := &state{epoch: n.latest().epoch, views: maps.Clone(n.latest().views)}
			mt.states = []*state{next}
			c.step(mt, next, q.view)
			mt.announce()
			late, stopLate := n.watch(q.view, what) // The step came while it worked out its reading.
			if want := slices.Contains(c.wakes, what); isClosed(early) != want || isClosed(late) != want {
				t.Errorf("%s: a wait for %d has ended: %v and %v", name, what, isClosed(early), isClosed(late))
			}
			stopEarly()
			stopLate()
			if len(mt.watches) > 0 {
				t.Errorf("%s: %d watches are left", name, len(mt.watches))
			}
		}
	}
}

func TestAQueryGoesBackToWaitingForStepsOnceTheyRecover(t *testing.T) {
	w, _ := coldPanel(smallScan, manyWaiters, 1, admit.Alert)
	mt := w.set.maintainer
	mt.failing = true
	n, _ := w.look()
	met, stop := n.watch(w.view, recovery)
	defer stop()
	for _, mt.failing = range []bool{true, false} {
		mt.announce()
		if isClosed(met) == mt.failing {
			t.Errorf("steps are failing: %v; the wait has ended: %v", mt.failing, isClosed(met))
		}
	}
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

package views

import (
	"context"
	"log/slog"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/admit/sched"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/views/policy"
	"github.com/lanternwatch/shardlog/internal/query/views/state"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

var lastHour = &sql.Plan{Grouped: true, Now: value.Hour, Range: sql.Range{Max: value.Hour}}

// setOfPanels has so many active views and no goroutine, on a machine that is so busy.
func setOfPanels(panels int, load float64) *maintainer {
	cpu := sched.New(1, time.Now)
	cpu.Load = func() float64 { return load }
	cfg := Config{CPU: cpu, KeepBytes: 20 << 20, Excess: func() int64 { return 0 }, Lend: func(int64) {}}
	set := &viewSet{manager: New(cfg, slog.New(slog.DiscardHandler))}
	set.maintainer = newMaintainer(set)
	for i := range state.ViewID(panels) {
		v := &view{View: policy.NewView(lastHour), id: i + 1, plan: lastHour}
		set.activate(v, time.Now())
	}
	return set.maintainer
}

// queryOf is for the set's first view, over so many rows.
func queryOf(mt *maintainer, rows uint32, priority admit.Priority) *query {
	var in scan.Snapshot
	in.Blocks = []*shard.Block{{Upload: shard.Upload{Rows: rows, MaxTime: value.Hour}}}
	job := &scan.Job{Plan: lastHour, CPU: mt.cfg.CPU.Begin(1, priority)}
	return &query{job: job, snapshots: []scan.Snapshot{in}, set: mt.set, view: mt.active[0]}
}

// stateWith returns a state with no shard, in which some views have no panes. It is of a new epoch unless from is given.
func stateWith(from *state.State, views ...*view) *state.State {
	share := func(plan *sql.Plan) *engine.Shared { return engine.Share(plan, nil) }
	draft := state.NewDraft(from, state.Tools{Share: share})
	if from == nil {
		draft.Epoch = new(state.Epoch)
	}
	for _, v := range views {
		draft.DropViews(func(id state.ViewID) bool { return id == v.id })
		draft.AddView(v.id, v.plan)
	}
	return draft.State
}

// beginRepair adds a repair that can only be compared. A real one needs blocks, and the package state tests that it shows so.
func beginRepair(s *state.State) {
	repairs := reflect.ValueOf(s).Elem().FieldByName("repairs")
	reflect.NewAt(repairs.Type(), repairs.Addr().UnsafePointer()).Elem().Set(reflect.MakeSlice(repairs.Type(), 1, 1))
}

func TestAQueryIsWokenOnlyByWhatItWaitsFor(t *testing.T) {
	const anyChange, newEpoch, newPanes, buildEnd = policy.AnyChange, policy.NewEpoch, policy.NewPanes, policy.BuildEnd
	all := []policy.Awaited{anyChange, newEpoch, newPanes, buildEnd}
	for name, c := range map[string]struct {
		step  func(mt *maintainer, own *view)
		wakes []policy.Awaited
	}{
		"another view gets panes": {func(mt *maintainer, _ *view) { mt.states[0] = stateWith(mt.current(), mt.active[1]) }, nil},
		"a repair gets on":        {func(mt *maintainer, _ *view) { beginRepair(mt.current()) }, all[:1]},
		"the set advances":        {func(mt *maintainer, _ *view) { mt.current().Epoch = new(state.Epoch) }, all[:2]},
		"its view gets panes": {func(mt *maintainer, own *view) { mt.states[0] = stateWith(mt.current(), own) },
			[]policy.Awaited{anyChange, newPanes}},
		"its build ends":      {func(_ *maintainer, own *view) { own.buildsDone++ }, []policy.Awaited{anyChange, newPanes, buildEnd}},
		"its view is dropped": {func(mt *maintainer, own *view) { mt.set.deactivate(own) }, all},
		"a build fails":       {func(mt *maintainer, _ *view) { mt.builders[panelLane].failing = true }, all},
	} {
		for _, what := range all {
			mt := setOfPanels(2, 0)
			q := queryOf(mt, 1, admit.New)
			mt.states = []*state.State{stateWith(nil, q.view)}
			o, _ := q.look()
			early, stopEarly := o.watch(q.view, what)
			mt.states = []*state.State{stateWith(o.latest())}
			c.step(mt, q.view)
			mt.announce()
			late, stopLate := o.watch(q.view, what) // The step came while it worked out its reading.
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
	mt := setOfPanels(1, 0)
	q := queryOf(mt, 1, admit.Alert)
	mt.failing = true
	o, _ := q.look()
	met, stop := o.watch(q.view, policy.Recovery)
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

func TestARuleIsNotKeptFromScanningByOthers(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		for _, forRule := range []bool{false, true} {
			mt := setOfPanels(1, 1)
			mt.waiting.count.Store(100)
			mt.waiting.places <- struct{}{}
			q := queryOf(mt, 4*policy.LargeScan, admit.Alert)
			q.job.ForRule = forRule
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			o, _ := q.look()
			w := q.newWaiter()
			w.update(o)
			if err := w.await(ctx, o); (err == nil) != forRule || w.scanning != forRule {
				t.Errorf("for a rule %v, it has a place: %v, and got %v", forRule, w.scanning, err)
			}
			cancel()
		}
	})
}

func TestACrowdedOutPanelIsRefusedOnlyALargeScan(t *testing.T) {
	for rows, want := range map[uint32]error{policy.LargeScan: nil, 8 * policy.LargeScan: sched.ErrBusy} {
		mt := setOfPanels(400, 1)
		q := queryOf(mt, rows, admit.Repeating)
		q.view = mt.active[399]
		mt.review(policy.AfterSlowAdvance, 0)
		if _, _, err := q.read(t.Context()); err != want || len(mt.active) != 200 {
			t.Errorf("over %d rows it got %v, and %d views are left", rows, err, len(mt.active))
		}
	}
}

func TestTheFirstPanelsOfADashboardJoinItsBuildOnBusyProcessors(t *testing.T) {
	const large = policy.LargeScan
	for _, c := range []struct {
		load             float64
		rows             uint32
		dashboard, joins bool
	}{{1, large, true, true}, {1, large, false, false}, {0.5, large, true, false}, {1, large / 2, true, false}} {
		q := queryOf(setOfPanels(1, c.load), c.rows, admit.New)
		q.view, q.early = nil, &view{View: policy.View{Active: c.dashboard}}
		q.awaitCompany(t.Context())
		if (q.view != nil) != c.joins {
			t.Errorf("%+v: its view is %v", c, q.view)
		}
	}
}

func TestNoPanelComesInInstalmentsWhileBuildsQueue(t *testing.T) {
	mt := setOfPanels(1, 0)
	q := queryOf(mt, 1<<25, admit.New)
	mt.cfg.Layout = shard.Layout{Shards: 1}
	q.job.NoResultCache = true // Nothing else then keeps it from scanning.
	if !mt.MustScan(t.Context(), q.job, q.snapshots) {
		t.Error("an idle node would not scan")
	}
	mt.builds.free = 0
	mt.builds.enter(&mt.builders[panelLane], time.Now())
	if mt.MustScan(t.Context(), q.job, q.snapshots) {
		t.Error("it would scan beside the builds")
	}
}

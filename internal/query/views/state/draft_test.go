package state

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/views/meta"
	"github.com/lanternwatch/shardlog/internal/query/views/tally"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// inline runs a draft's tasks on the caller's goroutine.
type inline struct {
	Runner
	draft *Draft
}

func (inline) Failed(ViewID) bool { return false }

func (r *inline) RunTasks(tasks []Task, _ int64) (err error) {
	for i := 0; i < len(tasks) && err == nil; i++ {
		err = tasks[i].Run(context.Background(), r.draft.Shared(tasks[i].View).NewPartial(nil))
	}
	return err
}

const only ViewID = 1

// draftOf has one view, with empty panes for some times.
func draftOf(e *Epoch, panes ...sql.Range) *Draft {
	plan := &sql.Plan{Grouped: true}
	c := &contents{plan: plan, shared: engine.Share(plan, nil)}
	for _, times := range panes {
		c.panes = append(c.panes, &pane{share: share{times: times}, span: sql.NoTime})
	}
	runner := new(inline)
	runner.draft = NewDraft(&State{Epoch: e, views: map[ViewID]*contents{only: c}}, Tools{Runner: runner, Counts: new(tally.Counts)})
	return runner.draft
}

func TestABuildLandsOnlyWhereItsPanesAreStillRight(t *testing.T) {
	lateFrom := func(first uint64) flow { return flow{cutoff: 9, late: []*rowTable{{first: first}}, lateRows: 200} }
	base := &Epoch{deletes: 3, flow: lateFrom(100)}
	for name, c := range map[string]struct {
		now        *Epoch
		generation int
		lands      bool
	}{
		"nothing has changed":           {base, 0, true},
		"older late rows have gone":     {&Epoch{deletes: 3, flow: lateFrom(200)}, 0, true},
		"late rows that it owes have":   {&Epoch{deletes: 3, flow: lateFrom(201)}, 0, false},
		"all late rows have":            {&Epoch{deletes: 3, flow: flow{lateRows: 500}}, 0, false},
		"a delete has come":             {&Epoch{deletes: 4, flow: lateFrom(100)}, 0, false},
		"the flow has lacked its field": {base, 1, false},
	} {
		builder, next := draftOf(base), draftOf(c.now)
		builder.Insert([]*NewPane{builder.NewPane(only, sql.Range{Min: 0, Max: 9}, 0)})
		next.views[only].needs.generation = c.generation
		_, lost := next.Land(builder.Build(), func(ViewID) bool { return true })
		if landed := len(next.views[only].panes) == 1; landed != c.lands || landed == (len(lost) > 0) {
			t.Errorf("%s: the view has %d panes, and %d views were lost", name, len(next.views[only].panes), len(lost))
		}
	}
}

func TestADraftRefusesOrdersThatMakeNoSense(t *testing.T) {
	expired := scan.Snapshot{Dataset: shard.Dataset{Expiry: shard.Expiry{Position: 1, Before: 10}}}
	between := func(first, last int64) sql.Range { return sql.Range{Min: first, Max: last} }
	rollUp := func(d *Draft, times sql.Range) error {
		return d.RollUp(map[ViewID][]meta.Rollup{only: {{Times: times, Replaces: true}}})
	}
	insert := func(d *Draft, v ViewID, times sql.Range) error {
		if p := d.NewPane(v, times, 0); p != nil {
			d.Insert([]*NewPane{p})
		}
		return nil
	}
	for name, c := range map[string]struct {
		order func(*Draft) error
		valid bool
	}{
		"a pane":                     {func(d *Draft) error { return insert(d, only, between(50, 99)) }, true},
		"a pane past the cutoff":     {func(d *Draft) error { return insert(d, only, between(50, 100)) }, false},
		"a pane below the floor":     {func(d *Draft) error { return insert(d, only, between(9, 99)) }, false},
		"a pane of no times":         {func(d *Draft) error { return insert(d, only, between(60, 59)) }, false},
		"a pane for no view":         {func(d *Draft) error { return insert(d, only+1, between(50, 99)) }, false},
		"a rollup":                   {func(d *Draft) error { return rollUp(d, between(10, 29)) }, true},
		"a rollup over a hole":       {func(d *Draft) error { return rollUp(d, between(10, 49)) }, false},
		"a rollup of half a pane":    {func(d *Draft) error { return rollUp(d, between(10, 25)) }, false},
		"kept rows past the cutoff":  {func(d *Draft) error { _, err := d.Backfill(between(90, 100), 10, time.Time{}, nil); return err }, false},
		"segments of no width":       {func(d *Draft) error { _, err := d.Backfill(between(90, 99), 0, time.Time{}, nil); return err }, false},
		"retiring what is not there": {func(d *Draft) error { return (&Advance{Draft: d}).RetireRows(meta.Retirement{Late: 1}) }, false},
		"a search for no repair":     {func(d *Draft) error { _, err := d.Search(Search{}); return err }, false},
	} {
		d := draftOf(&Epoch{snapshots: []scan.Snapshot{expired}, flow: flow{cutoff: 99}}, between(10, 19), between(20, 29), between(40, 49))
		before := d.AppendPanes(nil, only)
		if err := errors.Join(c.order(d), d.Check()); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		refused, unchanged := d.Counts[tally.OrderRefused].Load() > 0, slices.Equal(d.AppendPanes(nil, only), before)
		if refused == c.valid || unchanged == c.valid {
			t.Errorf("%s: refused %v, and the panes are unchanged: %v", name, refused, unchanged)
		}
	}
}

// Queries that wait for a repair are woken by SameRepairs.
func TestASearchShowsAsProgressOfItsRepair(t *testing.T) {
	d := draftOf(&Epoch{deletes: 1, flow: flow{cutoff: 9}}, sql.Range{Min: 0, Max: 9})
	d.views[only].panes[0].setFragments(new(fragment))
	d.from.repairs = []*repair{{deletes: 1, base: new(Epoch)}}
	d = NewDraft(d.from, d.Tools)
	before := d.SameRepairs(d.from)
	_, err := d.Search(Search{Find: func([]scan.Part, []string) ([]scan.Hidden, error) { return nil, nil }})
	if err != nil || !before || d.SameRepairs(d.from) || !d.IsRepairing() || d.from.DescribeRepairs()[0].Begun {
		t.Errorf("the repairs went from %+v to %+v: %v", d.from.DescribeRepairs(), d.DescribeRepairs(), err)
	}
}

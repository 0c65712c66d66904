package views

import (
	"testing"

	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/sql"
)

func TestABuildLandsOnlyWhereItsPanesAreStillRight(t *testing.T) {
	lateFrom := func(first uint64) flow { return flow{late: []*rowTable{{first: first}}, lateRows: 500} }
	plan := &sql.Plan{Grouped: true}
	shared, base := engine.Share(plan, nil), &epoch{deletes: 3, flow: lateFrom(100)}
	for name, c := range map[string]struct {
		now        *epoch
		generation int
		lands      bool
	}{
		"nothing has changed":           {base, 0, true},
		"older late rows have gone":     {&epoch{deletes: 3, flow: lateFrom(200)}, 0, true},
		"late rows that it owes have":   {&epoch{deletes: 3, flow: lateFrom(201)}, 0, false},
		"all late rows have":            {&epoch{deletes: 3, flow: flow{lateRows: 500}}, 0, false},
		"a delete has come":             {&epoch{deletes: 4, flow: lateFrom(100)}, 0, false},
		"the flow has lacked its field": {base, 1, false},
	} {
		v, built := &view{active: true}, &pane{share: share{sql.Range{Min: 0, Max: 9}, 200}}
		made := landing{base, []builtView{{demand: demand{view: v, plan: plan}, own: &contents{shared: shared}, added: []*pane{built}}}}
		next := &state{epoch: c.now, views: map[*view]*contents{v: {shared: shared, needs: fieldsNeeded{generation: c.generation}}}}
		lost := made.applyTo(next, nil)
		if landed := len(next.views[v].panes) == 1; landed != c.lands || landed == (len(lost) > 0) {
			t.Errorf("%s: the view has %d panes, and %d views were lost", name, len(next.views[v].panes), len(lost))
		}
	}
}

package views

import (
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A panel's window starts inside a pane, whose rows lie in a stripe of each shard and in hundreds of blocks of late events.
// Reading those was most of a warm dashboard's wait. But it refreshes at a steady pace, so its next edge is known.
// Between two refreshes that is read into a closed segment, once for all panels, with just their fields.

const (
	// A refresh may come edgeSlack early or late.
	edgeSlack = value.Second / 4
	// An advance begins no further edge after edgeTurn, and the next waits edgeRest times as long as it took.
	edgeTurn, edgeRest = 50 * time.Millisecond, 12
)

// An edge is the times at the start of a view's next window that no pane covers.
type edge struct {
	times sql.Range
	needs fieldsNeeded
}

// nextEdges returns those of the panels whose refreshes are over, in order. Alerts' rows are kept anyway.
func (a *advance) nextEdges() (edges []edge) {
	floor := floorOf(a.new.snapshots)
	for i := range a.demands {
		d := &a.demands[i]
		if d.alert || d.cold || a.pace.clock-d.plan.Now < d.moves/8 {
			continue
		}
		c, start := a.next.views[d.view], later(d.window.Min, d.moves)
		latest := sql.Range{Min: max(later(start, edgeSlack), floor), Max: min(a.new.cutoff, a.alertsFrom-1)}
		// A window that stands still, or starts at round times, is cut by retention at most.
		if latest.Min <= 0 || latest.Empty() || start > floor && (d.moves == 0 || c.firstCovered(sql.Range{Min: d.window.Min, Max: latest.Max}) == d.window.Min) {
			continue
		}
		if times := (sql.Range{Min: max(max(start, 0)-edgeSlack, floor, 0), Max: c.firstCovered(latest) - 1}); !times.Empty() {
			edges = append(edges, edge{times, c.needs})
		}
	}
	slices.SortFunc(edges, func(a, b edge) int { return compareTimes(a.times, b.times) })
	return edges
}

// firstCovered returns the first time of a window that a pane serves, or else the one after its end.
func (c *contents) firstCovered(window sql.Range) int64 {
	if _, gaps := cover(c.panes, window, func(*pane) bool { return true }); len(gaps) > 0 && gaps[0].Min == window.Min {
		return gaps[0].Max + 1
	}
	return window.Min
}

// isEdge reports whether a panel's window starts in some times, or soon will.
func (a *advance) isEdge(times sql.Range) bool {
	floor := floorOf(a.new.snapshots)
	return slices.ContainsFunc(a.demands, func(d demand) bool {
		return !d.alert && overlap(times, sql.Range{Min: max(d.window.Min, floor), Max: max(later(d.window.Min, d.moves), floor)})
	})
}

// readEdges ends an advance. After a failure, queries read the blocks themselves.
func (a *advance) readEdges() error {
	began := time.Now()
	if began.Before(a.edgesDue) || began.Before(a.crowdedUntil) || a.cfg.Contended() {
		return nil
	}
	defer func() { a.edgesDue = time.Now().Add(max(edgeRest*time.Since(began), a.sizes.advanceEvery/16)) }()
	for edges := a.nextEdges(); len(edges) > 0 && time.Since(began) < edgeTurn; {
		var fields []string
		times, lacked := edges[0].times, false
		for ; len(edges) > 0 && overlap(edges[0].times, times); edges = edges[1:] {
			_, gaps := a.new.coverKept(edges[0].times, edges[0].needs, 0)
			times, fields, lacked = hull(times, edges[0].times), append(fields, edges[0].needs.fields...), lacked || len(gaps) > 0
		}
		if !lacked || !a.hasCapacityForEdge(times) {
			continue
		}
		if done, err := a.ifQuick(func() error { return a.readEdge(times, fields) }); !done || err != nil {
			return err
		}
	}
	return nil
}

func (a *advance) hasCapacityForEdge(times sql.Range) bool {
	_, kept := a.new.size()
	rows := a.new.rowsIn(times, a.rowsAtOnce())
	return rows < a.rowsAtOnce() && kept+2*rows*keptRowBytes < a.capacityForRows(a.rowBytes.Load())/4*3
}

func (a *advance) readEdge(times sql.Range, fields []string) error {
	f := &a.new.flow
	others := slices.DeleteFunc(slices.Clone(f.fields), func(name string) bool {
		return name == sql.TimeField || slices.ContainsFunc(fields, func(field string) bool { return isOrHas(field, name) })
	})
	read, err := a.readSegments(a.new, times, widths[len(widths)-1], others)
	if err == nil {
		err = a.keepClosed(read, times)
	}
	a.counts.add(EdgeRead, len(read))
	return err
}

package policy

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/query/views/meta"
	"github.com/lanternwatch/shardlog/internal/sql"
)

func siteWith(rowsPerMinute int64) Site {
	return Site{Cutoff: lastHour.Now, RowsIn: func(r sql.Range, _ int64) int64 { return (r.Max - r.Min + 1) / value.Second * rowsPerMinute / 60 }}
}

func TestCheapPanelsAreBuiltBeforeDearOnesThatWouldHoldThemUp(t *testing.T) {
	minute := sql.Range{Min: lastHour.Now - value.Minute, Max: lastHour.Now - 1}
	for rowsPerMinute, want := range map[int64]string{10_000_000: "[[0 4] [2] [1 3]]", 100_000: "[[0 1 2 3 4]]"} {
		z, site, pace, views := Normal(), siteWith(rowsPerMinute), Normal().NewBuildPace(), panelsOpened(5, noon)
		views[1].KeyValues, views[2].KeepsValues, views[4].KeepsValues = 1<<20, true, true
		panes := [][]meta.Pane{3: {{Times: minute, Bytes: rowsPerMinute}}, 4: {{Times: minute, Bytes: 1000}}}
		var left []*Need
		for i, v := range views {
			v.Cold = true
			left = append(left, z.NeedOf(v, panes[i], site, &pace, noon))
			left[i].Index = i
		}
		var steps [][]int
		for len(left) > 0 {
			next, _ := z.NextNeeds(slices.Clone(left), nil, site, &pace, Room{})
			steps = append(steps, sql.Map(next, func(n *Need) int { return n.Index }))
			left = slices.DeleteFunc(left, func(n *Need) bool { return slices.Contains(next, n) })
		}
		if fmt.Sprint(steps) != want {
			t.Errorf("at %d rows a minute the steps are %v, want %s", rowsPerMinute, steps, want)
		}
	}
}

func TestASweepThatLackedMemoryTakesFewerFamilies(t *testing.T) {
	z, site, pace := Normal(), siteWith(4<<20), Normal().NewBuildPace()
	room := Room{Usage: Usage{StepBytes: 140 << 20, Slots: 1}}
	for _, want := range []int{64, 32, 16, 8} {
		var needs []*Need
		for i, v := range panelsOpened(64, noon) {
			v.Cold, v.KeepsValues, v.Keys = true, true, uint64(1+i%4)
			needs = append(needs, z.NeedOf(v, nil, site, &pace, noon))
		}
		next, _ := z.NextNeeds(needs, nil, site, &pace, room)
		families := len(slices.CompactFunc(sql.Map(next, func(n *Need) uint64 { return n.Keys }), func(a, b uint64) bool { return a == b }))
		if len(next) != want || families != max(want/16, 1) {
			t.Errorf("a sweep takes %d views of %d families, want %d views", len(next), families, want)
		}
		pace.SweepFailed(len(next), true, noon)
		if paused := pace.sweepsFrom.After(noon); paused != (want == leastSwept) {
			t.Errorf("after a sweep of %d views, sweeps are paused: %v", want, paused)
		}
	}
}

func TestACrowdWhosePanelsShareTheirKeysIsBuiltTogether(t *testing.T) {
	for cold, admitted := range map[int]bool{450: true, coldPanels * sharedDiscount: false} {
		s := crowdedSet{active: panelsOpened(cold, noon)}
		for i, v := range s.active {
			v.Cold, v.Keys = true, uint64(1+i%8)
		}
		if got := s.admit(false, true, 2*refusedScan, Moment{Now: noon}); got == Admitted != admitted || !s.PacesBuilds(noon) {
			t.Errorf("beside %d that are being built, the admission is %d", cold, got)
		}
	}
}

func TestALonePanelJoinsTheBuildsUnderWay(t *testing.T) {
	for cold, want := range map[int]Admission{0: Unworthy, dashboardPanels: Admitted} {
		active := panelsOpened(cold, noon)
		for _, v := range active {
			v.Cold = true
		}
		c := candidateOf(lastHour, 2*refusedScan, active)
		c.Repeated, c.Together = false, 1
		if got := Normal().Admit(new(NewView(lastHour)), c, new(Capacity), Moment{Now: noon}); got != want {
			t.Errorf("beside %d that are being built, the admission is %d", cold, got)
		}
	}
}

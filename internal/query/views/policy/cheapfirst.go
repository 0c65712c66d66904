package policy

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/query/views/meta"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// One pass for all cold views takes least in all, but then the cheapest panel waits as long as the dearest. So
// where that wait would be felt, views are built in a few classes, the cheapest first. journal/shared-scans.md has their costs.

// A costClass orders builds. What a view costs for a row goes with what it keeps of a row, which no other view can share.
type costClass int

const (
	cheap       costClass = iota
	keepsValues           // such as an exact percentile
	manyGroups            // such as a top ten of users
)

const (
	// A result is large from one byte for each rowsPerByte rows. The size of a pane of under tellingRows says nothing of that.
	rowsPerByte, tellingRows = 32, 1 << 18
	// Until then a key with manyKeyValues is taken to make it so.
	manyKeyValues = 1 << 16
	// Dear views would hold cheap ones up for about half a second if they have dearWork: their rows, counted once for each.
	dearWork = 1 << 26
	// A view that has waited for longestTurn goes with the cheapest.
	longestTurn = time.Minute
	// A step always takes leastSwept views. What they are guessed to hold is raised up to maxSweepBytes times.
	leastSwept, maxSweepBytes = 8, 16
	sweptRows                 = 64
)

// sweptBytes is about what a view of the class holds in a sweep, for sweptRows rows.
func (c costClass) sweptBytes() int64 {
	return [...]int64{cheap: 1, keepsValues: 16, manyGroups: 128}[c]
}

// costBy goes by a cold view's largest pane, or else by its plan.
func (v *View) costBy(panes []meta.Pane, site Site, now time.Time) costClass {
	if !v.Cold || v.Length() != MediumWindow || now.Sub(v.Opened) > longestTurn {
		return cheap
	}
	large := v.KeepsValues || v.KeyValues >= manyKeyValues
	if len(panes) > 0 {
		largest := slices.MaxFunc(panes, func(a, b meta.Pane) int { return cmp.Compare(a.Bytes, b.Bytes) })
		if rows := site.RowsIn(largest.Times, max(largest.Bytes*rowsPerByte, tellingRows)+1); rows >= tellingRows {
			large = rows <= largest.Bytes*rowsPerByte
		}
	}
	switch {
	case !large:
		return cheap
	case v.KeepsValues:
		return keepsValues
	}
	return manyGroups
}

// NextNeeds picks those for one step: the cheapest class unless the others would hardly be felt, and no more than a sweep has memory for.
func (z *Limits) NextNeeds(needs, followers []*Need, site Site, pace *BuildPace, room Room) (next, following []*Need) {
	least := slices.MinFunc(needs, func(a, b *Need) int { return int(a.cost - b.cost) }).cost
	isDearer := func(n *Need) bool { return n.cost > least }
	var work int64
	for _, n := range needs {
		for i := 0; isDearer(n) && i < len(n.Holes) && work < dearWork; i++ {
			work += site.RowsIn(n.Holes[i], dearWork)
		}
	}
	if work >= dearWork {
		needs, followers = slices.DeleteFunc(needs, isDearer), nil
	}
	if len(needs) <= leastSwept || needs[0].Length() != MediumWindow {
		return needs, followers
	}
	rows := site.RowsIn(sql.Range{Min: site.Cutoff - z.NarrowestSlice, Max: site.Cutoff}, math.MaxInt64)
	return needsThatFit(needs, room.StepBytes/2/pace.sweepBytes, rows*int64(sweptTogether(len(needs), room))), followers
}

// sweptTogether is the fewest cells that one step sweeps for so many views. A shard's cell may be one pass, and so have only one processor.
func sweptTogether(views int, room Room) int {
	if views <= coldPanels/2 {
		return 1
	}
	return max(room.Slots/2, 1)
}

// needsThatFit keeps those whose results for so many rows fit in some bytes. Views with the same keys stay together, since they share their work.
func needsThatFit(needs []*Need, bytes, rows int64) []*Need {
	firstWith := map[uint64]int{}
	for i, n := range slices.Backward(needs) {
		firstWith[n.Keys] = i
	}
	slices.SortStableFunc(needs, func(a, b *Need) int { return firstWith[a.Keys] - firstWith[b.Keys] })
	whole := 0
	for i, n := range needs {
		if i > 0 && n.Keys != needs[i-1].Keys {
			whole = i
		}
		bytes -= rows * n.cost.sweptBytes() / sweptRows
		if bytes < 0 && i >= leastSwept {
			return needs[:cmp.Or(whole, i)]
		}
	}
	return needs
}

// FoldsFirst reports whether a step folds kept rows for all of some needs, as soon as any can have those. In a crowd that waits
// until the first can. Each newcomer would otherwise have a step of its own, and share it with nobody.
func FoldsFirst(needs []*Need, firstFolds bool) bool {
	return firstFolds || needs[0].Length() != MediumWindow || !needs[0].Cold || len(needs) <= coldPanels/2
}

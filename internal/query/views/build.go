package views

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit/budget"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// maxCells bounds the panes that one step builds for a view.
const maxCells = 256

// A pane that is built may be paneSlack times as large as sizes.paneLimit says. It is mostly read a few times, and then is out of its window.
const paneSlack = 4

// taskBytes is about what building a small pane takes.
const taskBytes = 1 << 10

// A need is the times that a view should have panes for and does not.
type need struct {
	demand
	extent extent
	holes  []sql.Range // ascending
	// Panes up to fineUntil must be narrow. It is the end of time for a view that is not swept.
	fineUntil int64
	// saved is nil unless slices have the view's result for some of the holes.
	saved  saved
	result resultID
}

func (s *step) needOf(d demand) *need {
	n := &need{demand: d, extent: d.extentIn(s.next.epoch), fineUntil: math.MaxInt64}
	in := s.sizes.seriesOf(d.reach)
	if in != nil && n.extent.live && s.maySweep() {
		n.fineUntil = n.extent.edgeUntil
	}
	if d.cold {
		n.extent.edgeUntil = math.MinInt64 // Any pane will do at first. A later build makes the edge fine.
	}
	n.holes = s.sizes.holesOf(s.next.views[d.view], n.extent)
	if in == nil {
		return n
	}
	n.result = resultOf(d.plan, in)
	if found := s.savedOf(s.set.dataset, s.next.snapshots, n.result); slices.ContainsFunc(n.holes, found.overlaps) && !s.wouldSpoil(n, found) {
		n.saved = found
	}
	return n
}

// wouldSpoil reports whether a view's holes are few, and most likely come of a delete that its slices can't subtract either.
// Finding that out for one slice after another takes many times as long as scanning.
func (s *step) wouldSpoil(n *need, found saved) bool {
	var seconds float64
	for _, hole := range n.holes {
		seconds += secondsOf(hole)
	}
	for i := 0; i < len(found) && !n.cold && seconds <= float64(panelWindow/value.Second); i++ {
		if slices.ContainsFunc(found[i], func(old *shard.Slice) bool { return len(deletesSince(old, &s.next.snapshots[i])) > 0 }) {
			return true
		}
	}
	return false
}

// firstNeeds picks the needs for one step, which must have the same slices. Views that have no panes
// yet go first, and among them those with slices, which are soon done.
func firstNeeds(needs []*need) []*need {
	rank := func(n *need) (rank int) {
		if !n.cold {
			rank += 2
		}
		if n.saved == nil {
			rank++
		}
		return rank
	}
	slices.SortStableFunc(needs, func(a, b *need) int { return rank(a) - rank(b) })
	first := needs[0]
	return slices.DeleteFunc(needs, func(n *need) bool { return !n.saved.equal(first.saved) })
}

// tooCoarse reports whether a pane that a window's start is about to enter would leave
// queries too much to scan.
func (z *sizes) tooCoarse(p *pane, x extent) bool {
	return p.times.Min <= x.edgeUntil && p.times.Max-p.times.Min >= widths[0] && float64(p.added)*secondsOf(p.times) > paneSlack*z.paneLimit
}

// holesOf returns the times in an extent that have no pane, or only ones that are too coarse.
func (z *sizes) holesOf(c *contents, x extent) (holes []sql.Range) {
	next := x.Min
	for _, p := range c.panes {
		if p.times.Max < next || p.times.Min > x.Max || z.tooCoarse(p, x) {
			continue
		}
		if p.times.Min > next {
			holes = append(holes, sql.Range{Min: next, Max: p.times.Min - 1})
		}
		next = p.times.Max + 1
	}
	if next <= x.Max {
		holes = append(holes, sql.Range{Min: next, Max: x.Max})
	}
	return holes
}

// panesIn returns the ranges within a cell that the view should get panes for. It gets
// none in a cell that an end of its window cuts, as the next query could not use it.
func (n *need) panesIn(times sql.Range) (ranges []sql.Range) {
	if times.Min < n.extent.Min || times.Max > n.extent.Max {
		return nil
	}
	for _, hole := range n.holes {
		if overlap(hole, times) {
			ranges = append(ranges, hole.Intersect(times))
		}
	}
	return ranges
}

// A cell is a range of time that gets one pane in each view.
type cell struct {
	sql.Range
	// coarseRows is zero unless the cell has more rows than a pane should, and is swept, or kept whole because slices have it so.
	coarseRows int64
	swept      bool
}

// planner picks one step's cells: the latest that any view needs, and those just before it.
type planner struct {
	*sizes
	epoch *epoch
	needs []*need
	cells []cell // latest first
	// rowsLeft is what is left of rowsAtOnce.
	rowsLeft, rowsAtOnce int64
	// mostTasks bounds the cells times the views.
	mostTasks int64
	sweepCost float64
	done      bool
}

// visit splits a range, which lies within a cell of widths[level] or is all time, until
// its parts are small enough for a pane each.
func (p *planner) visit(times sql.Range, level int, blocks []onTime) {
	wanted, cut := false, false
	for _, n := range p.needs {
		if slices.ContainsFunc(n.holes, func(hole sql.Range) bool { return overlap(hole, times) }) {
			wanted = true
			// A cell that a window's end cuts stays without a pane, so it must be a small part of the window.
			cut = cut || !covers(n.extent.Range, times) && secondsOf(times) > secondsOf(n.extent.Range)/8
		}
	}
	if !wanted {
		p.done = len(p.cells) > 0 // A step reads one range.
		return
	}
	blocks = overlapping(blocks, times)
	var rows int64
	for i := range blocks {
		rows += blocks[i].rowsIn(times)
	}
	size, dense := float64(rows)*secondsOf(times), rows >= p.minRowsPerBlock*int64(len(blocks))
	if level < len(widths) && widths[level] == p.narrowestSlice && size > p.paneLimit && dense && !cut && p.maySweep(times) {
		p.take(cell{times, rows, true}, int64(p.sweepCost)*rows*int64(decodingViews+len(p.needs))/(sweepEffort/normalSizes.stepRows))
		return
	}
	large := size > paneSlack*p.paneLimit && dense
	if level == 0 || level < len(widths) && !large && !cut {
		p.take(cell{Range: times}, p.costOf(times, blocks, rows))
		return
	}
	if level < len(widths) && p.mayStayCoarse(times, widths[level]) {
		r := recipeFor(p.epoch.snapshots, blocks, p.needs[0].saved, times)
		cost := p.costOf(times, blocks, rows)
		divisible := slices.ContainsFunc(r.tiles, func(t tile) bool { return int64(t.slice.Width) < widths[level] })
		if r.savedRows >= rows/2 && r.scannedRows <= p.rowsAtOnce && (cost <= p.rowsAtOnce || !divisible) {
			p.take(cell{Range: times, coarseRows: rows}, cost)
			return
		}
	}
	for rest := times; !rest.Empty() && !p.done; {
		last := cellOf(rest.Max, widths[level-1]).Intersect(rest)
		p.visit(last, level-1, blocks)
		rest.Max = last.Min - 1
	}
}

// maySweep reports whether a cell has no slices, and is not near the start of the window of any view that lacks it.
func (p *planner) maySweep(times sql.Range) bool {
	return !p.needs[0].saved.overlaps(times) && !slices.ContainsFunc(p.needs, func(n *need) bool {
		return times.Min <= n.fineUntil && slices.ContainsFunc(n.holes, func(hole sql.Range) bool { return overlap(hole, times) })
	})
}

// mayStayCoarse reports whether a cell is of the slices' resolution or finer, has some, and is not near an end of any window.
func (p *planner) mayStayCoarse(times sql.Range, width int64) bool {
	first := p.needs[0]
	if !first.saved.overlaps(times) || width > p.seriesOf(first.reach).resolution || width < p.narrowestSlice || times.Max > p.epoch.cutoff-p.closeAfter {
		return false
	}
	return !slices.ContainsFunc(p.needs, func(n *need) bool {
		lacked := slices.ContainsFunc(n.holes, func(hole sql.Range) bool { return covers(hole, times) })
		whole := lacked && times.Min > n.extent.edgeUntil && times.Max <= n.window.Max
		return !whole && slices.ContainsFunc(n.holes, func(hole sql.Range) bool { return overlap(hole, times) })
	})
}

// costOf guesses what building a cell of so many rows takes in time and memory, as a number of rows to scan.
func (p *planner) costOf(times sql.Range, blocks []onTime, rows int64) int64 {
	const savedBytesPerRow, searchedRowsPerRow = 32, 64
	if !p.needs[0].saved.overlaps(times) {
		return rows
	}
	r := recipeFor(p.epoch.snapshots, blocks, p.needs[0].saved, times)
	cost := r.scannedRows
	for _, n := range p.needs {
		cost += r.savedBytes(n.result) / savedBytesPerRow
	}
	if slices.ContainsFunc(r.tiles, func(t tile) bool { return len(deletesSince(t.slice, &p.epoch.snapshots[t.snapshot])) > 0 }) {
		cost += r.savedRows / searchedRowsPerRow
	}
	return cost
}

func (p *planner) take(c cell, rows int64) {
	if !slices.ContainsFunc(p.needs, func(n *need) bool { return len(n.panesIn(c.Range)) > 0 }) {
		p.done = len(p.cells) > 0
		return
	}
	p.cells, p.rowsLeft = append(p.cells, c), p.rowsLeft-rows
	p.done = p.rowsLeft <= 0 || len(p.cells) == maxCells || int64(len(p.cells)*len(p.needs)) >= p.mostTasks
}

// addNewViews gives the state those that read no other fields than its epoch has. An advance
// would do too, but that visits every view, and hundreds may be new within seconds.
func (s *step) addNewViews() {
	for _, d := range s.demands {
		if s.next.views[d.view] != nil {
			continue
		}
		if c := s.set.newContents(s.next.epoch, d.plan); c != nil {
			s.next.views[d.view] = c
		}
	}
}

// build makes some of the panes that the views whose turn it is lack, reading their rows once for all.
func (s *step) build(turn int) error {
	if err := s.slot.Acquire(s.ctx); err != nil {
		return err
	}
	s.addNewViews()
	p := &planner{sizes: &s.sizes, epoch: s.next.epoch, rowsLeft: s.rowsAtOnce(), rowsAtOnce: s.rowsAtOnce(), mostTasks: s.cfg.KeepBytes / taskBytes, sweepCost: s.builder.sweepCost}
	// Long windows join the pass of a dashboard's other panels, but must not hold those up.
	var followers []*need
	for _, d := range s.present() {
		if d.build != 0 && d.turn == turn {
			p.needs = append(p.needs, s.needOf(d))
		} else if d.cold && turn == 1 && d.turn == 2 {
			followers = append(followers, s.needOf(d))
		}
	}
	if len(p.needs) == 0 {
		return nil
	}
	if some, err := s.borrow(slices.Concat(p.needs, followers)); some || err != nil {
		return err
	}
	if some, err := s.foldKept(s.unswept(slices.Concat(p.needs, followers))); some || err != nil {
		return err
	}
	p.needs = firstNeeds(p.needs)
	if p.needs[0].class == 2 {
		if built, err := s.buildInBulk(p.needs); built || err != nil {
			return err
		}
	}
	p.needs = append(p.needs, slices.DeleteFunc(followers, func(n *need) bool { return !n.saved.equal(p.needs[0].saved) })...)
	// The view that has waited longest leads, and those that came later share its pass from where that is. If
	// each were first brought level with it, a crowd's dashboards would keep each other from ever finishing.
	times := sql.NoTime
	if holes := p.needs[0].holes; len(holes) > 0 {
		times = sql.Range{Min: 0, Max: holes[len(holes)-1].Max}
		p.visit(times, len(widths), s.next.blocksOver(times))
	}
	// The cells were taken from the latest back, so a view with no hole before or after them is done.
	first := int64(math.MinInt64)
	if p.done {
		first = p.cells[len(p.cells)-1].Min
	}
	for _, n := range p.needs {
		if len(n.holes) == 0 || n.holes[0].Min >= first && n.holes[len(n.holes)-1].Max <= times.Max {
			s.built[n.view] = n.build
		}
	}
	return s.makeCells(p.cells, p.needs)
}

// unswept returns the needs with just the holes that are best folded a segment at a time.
func (s *step) unswept(needs []*need) []*need {
	const fewSegments = 8
	for i, n := range needs {
		needs[i] = new(*n)
		needs[i].holes = slices.DeleteFunc(slices.Clone(n.holes), func(hole sql.Range) bool {
			kept, _ := s.next.coverKept(hole, s.next.views[n.view].needs, floorOf(s.next.snapshots))
			return len(kept) > fewSegments && kept[0].times.Min > n.fineUntil && !n.saved.overlaps(hole) &&
				kept[fewSegments].times.Min-kept[0].times.Min < fewSegments*s.sizes.narrowestSlice/2
		})
	}
	return needs
}

func (s *step) makeCells(cells []cell, needs []*need) (err error) {
	swept := slices.DeleteFunc(slices.Clone(cells), func(c cell) bool { return !c.swept })
	if len(swept) > 0 {
		err = s.sweep(swept, needs)
	}
	switch {
	case errors.Is(err, errSweepTooLarge) || errors.Is(err, budget.ErrTooLarge) || errors.Is(err, budget.ErrBusy) || scan.IsLasting(err):
		s.builder.sweepsFrom = time.Now().Add(sweepPause) // An ordinary build takes less, and knows which view to blame.
		clear(s.built)
		return nil
	case err != nil || len(swept) == len(cells):
		return err
	}
	return s.buildCells(slices.DeleteFunc(cells, func(c cell) bool { return c.swept }), needs)
}

// A newPane is a pane to be built for a view.
type newPane struct {
	*pane
	need *need
	from *recipe
	// unusable is set if a slice turned out to be so. The pane is then left for the next build.
	unusable bool
}

// planPanes returns the panes to build, and the recipes for them, which the views share.
func (s *step) planPanes(cells []cell, needs []*need) (panes []*newPane, recipes []*recipe) {
	near := s.next.blocksOver(sql.Range{Min: cells[len(cells)-1].Min, Max: cells[0].Max})
	byTimes := map[sql.Range]*recipe{}
	for _, n := range needs {
		for _, c := range cells {
			for _, within := range n.panesIn(c.Range) {
				if byTimes[within] == nil {
					byTimes[within] = recipeFor(s.next.snapshots, near, n.saved, within)
					recipes = append(recipes, byTimes[within])
				}
				panes = append(panes, &newPane{pane: &pane{share: share{within, s.next.lateRows}, span: sql.NoTime, added: c.coarseRows}, need: n, from: byTimes[within]})
			}
		}
	}
	return panes, recipes
}

// partsToLoad returns one part for each block that the recipes scan, and where each block's is.
func partsToLoad(recipes []*recipe) (parts []scan.Part, places map[*shard.Block]int) {
	places = map[*shard.Block]int{}
	for _, r := range recipes {
		for _, p := range r.parts {
			i, known := places[p.Block]
			if !known {
				i, parts = len(parts), append(parts, p)
				places[p.Block] = i
			}
			parts[i].Within = hull(parts[i].Within, p.Within)
		}
	}
	return parts, places
}

// sources is what a build has read.
type sources struct {
	slices   *sliceReader
	outliers *block.Table // or nil
	// places numbers all of the step's blocks, and loaded has those from first on that are in memory now.
	places map[*shard.Block]int
	first  int
	loaded []engine.Block
	// cubes has those of the loaded parts that many views read.
	cubes map[scan.Part]*engine.Cube
}

func (from *sources) blockOf(part scan.Part) (b engine.Block, isLoaded bool) {
	if at := from.places[part.Block] - from.first; at >= 0 && at < len(from.loaded) {
		return from.loaded[at], true
	}
	return b, false
}

func (s *step) makeCubes(panes []*newPane, from *sources, helpers int) error {
	plans := map[*recipe][]*sql.Plan{}
	for _, p := range panes {
		plans[p.from] = append(plans[p.from], p.need.plan)
	}
	var parts []scan.Part
	var readers [][]*sql.Plan
	for r := range plans {
		for _, part := range r.parts {
			if _, isLoaded := from.blockOf(part); isLoaded && s.mayPayForCube(part.Rows()) {
				parts, readers = append(parts, part), append(readers, plans[r])
			}
		}
	}
	cubes := make([]*engine.Cube, len(parts))
	err := together(s.ctx, s.job.CPU, s.slot, len(parts), helpers, func(ctx context.Context, _, i int) (err error) {
		b, _ := from.blockOf(parts[i])
		cubes[i], err = engine.NewCube(ctx, readers[i], b, parts[i].Within, s.cfg.Hurry)
		return err
	})
	from.cubes = map[scan.Part]*engine.Cube{}
	for i, part := range parts {
		from.cubes[part] = cubes[i]
	}
	return err
}

// mayPayForCube spares the many parts with a few late rows the attempt.
func (m *Manager) mayPayForCube(rows int64) bool {
	const leastRows = 1 << 14
	return m.cfg.Hurry || rows >= leastRows
}

func (s *step) buildCells(cells []cell, needs []*need) error {
	panes, recipes := s.planPanes(cells, needs)
	var builders []demand
	var results []resultID
	for i, p := range panes {
		if i == 0 || p.need != panes[i-1].need {
			builders, results = append(builders, p.need.demand), append(results, p.need.result)
		}
	}
	parts, places := partsToLoad(recipes)
	s.noteEffort(parts, len(builders))
	reader, err := s.readSlices(s.ctx, s.job, s.slot, s.next.snapshots, recipes, results, fieldsOf(builders))
	defer reader.close()
	if errors.Is(err, errUnusable) {
		clear(s.built)
		return nil
	}
	if err != nil {
		return s.failBuild(builders, err)
	}
	s.effort.begun.Add(reader.bytes)
	outliers, _, err := block.Gather(s.next.outliersIn(hull(cells[0].Range, cells[len(cells)-1].Range)).selections, fieldsOf(builders))
	if err != nil {
		return err
	}
	for first := 0; first == 0 || first < len(parts); first += s.builder.blocksAtOnce {
		batch := parts[first:min(first+s.builder.blocksAtOnce, len(parts))]
		loaded, release, err := s.load(batch, fieldsOf(builders))
		if errors.Is(err, budget.ErrTooLarge) && len(batch) > 1 {
			s.builder.blocksAtOnce = len(batch) / 2
			clear(s.built)
			return nil
		}
		if err != nil {
			return s.failBuild(builders, err)
		}
		err = s.fillAll(panes, &sources{slices: reader, outliers: outliers, places: places, first: first, loaded: loaded}, batch, len(builders))
		release()
		if err != nil {
			return err
		}
	}
	panes = slices.DeleteFunc(panes, func(p *newPane) bool {
		p.history = 1 << PaneBuilt
		if len(p.from.tiles) > 0 {
			p.history = 1 << SliceRead
		}
		if p.unusable {
			delete(s.built, p.need.view)
		}
		return p.unusable
	})
	s.counts.add(PaneBuilt, len(panes))
	return s.addPanes(panes)
}

// addPanes takes those of each view together.
func (s *step) addPanes(panes []*newPane) error {
	var builders []demand
	for i, p := range panes {
		c := s.edit(p.need.view)
		c.panes = append(slices.DeleteFunc(c.panes, func(old *pane) bool { return old.times == p.times }), p.pane)
		if i == len(panes)-1 || p.need != panes[i+1].need {
			c.sort()
			builders = append(builders, p.need.demand)
		}
	}
	// Weeks of fine panes would not fit, so those that are not wanted are rolled up as they come.
	return s.rollUpAll(slices.DeleteFunc(builders, func(d demand) bool { return d.class < 2 || s.failed[d.view] }))
}

// failBuild drops just the views that wanted rows which can't be had, and lets the others be.
func (s *step) failBuild(builders []demand, err error) error {
	if !scan.IsLasting(err) || errors.Is(err, blob.ErrNotFound) && s.collected(err) {
		return err
	}
	s.logger.Warn("views were dropped because their rows could not be read", "dataset", s.set.dataset, "views", len(builders), "error", err)
	for _, d := range builders {
		s.failed[d.view] = true
	}
	return nil
}

// collected reports whether the block that an error is about has since left the live set. It
// is then missing only because this node's pin was evicted, and a newer epoch does without it.
func (s *step) collected(err error) (gone bool) {
	if failure, ok := errors.AsType[*scan.BlockError](err); ok {
		s.cfg.Shards.Peek(failure.Shard, func(c *shard.Catalog) {
			d := c.Dataset(s.set.dataset)
			gone = d.Block(failure.Block) == nil
		})
	}
	return gone
}

// fillAll gives new panes their rows of one batch of blocks.
func (s *step) fillAll(panes []*newPane, from *sources, batch []scan.Part, views int) error {
	tasks := make([]viewTask, len(panes))
	// One cell after another, so that its rows stay in the processor's cache.
	for i, p := range slices.SortedStableFunc(slices.Values(panes), func(a, b *newPane) int { return compareTimes(a.times, b.times) }) {
		tasks[i] = viewTask{p.need.view, func(ctx context.Context, sum *engine.Partial) error { return s.fill(ctx, p, from, sum) }}
	}
	rows := from.slices.bytes
	for _, part := range batch {
		rows += part.Rows() * int64(views)
	}
	rows *= 32 // A query may be waiting.
	if err := s.makeCubes(panes, from, s.helpersFor(rows)); err != nil {
		return err
	}
	return s.runAll(tasks, rows)
}

// fill gives a new pane its rows of the loaded blocks. With the first batch it gets those of its slices too.
func (s *step) fill(ctx context.Context, p *newPane, from *sources, sum *engine.Partial) (err error) {
	span := p.span
	if from.first == 0 {
		span, err = from.slices.addTo(ctx, sum, s.next.views[p.need.view].shared, p.need.result, p.from.tiles)
	}
	if errors.Is(err, errUnusable) || p.unusable {
		p.unusable = true
		return nil
	}
	for i := 0; i < len(p.from.parts) && err == nil; i++ {
		part := p.from.parts[i]
		if cube := from.cubes[part]; cube.Answers(p.need.plan) {
			p.history = p.history.with(PaneFromCube)
			err, span = sum.ScanCube(ctx, cube), hull(span, part.Within)
		} else if b, isLoaded := from.blockOf(part); isLoaded {
			err, span = sum.Scan(ctx, b, part.Within), hull(span, part.Within)
		}
	}
	if t := from.outliers; t != nil && from.first == 0 && err == nil {
		if rows := t.RowsBetween(p.times.Min, p.times.Max); rows.Len() > 0 {
			err, span = sum.Scan(ctx, blockOf(t), p.times), hull(span, sql.Range{Min: t.Time(rows.From), Max: t.Time(rows.To - 1)})
		}
	}
	if err != nil {
		return err
	}
	return p.fill(ctx, sum, span, s.next.deletes)
}

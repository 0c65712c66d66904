package plan

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// Time is divided into cells: days, their hours, and their minutes. Rows are read once, for the finest cell
// that has enough of them, and a cell that is over is merged from those inside it. Rows that come to a cell in bulk
// get a further summary of it, a piece. Those that trickle in late are folded in once they stop coming.
// journal/keeping-summaries.md has the reasons for the figures.

// SummaryPolicy says which summaries a dataset has, and when they are made.
type SummaryPolicy struct {
	// Widths are those of the cells, the widest first. Each divides the one before.
	Widths []time.Duration
	// FinestLast is how long after their end the finest cells are kept.
	FinestLast time.Duration
	// Shards is how many the cluster has.
	Shards uint32
	// A dataset has no summaries until it has DatasetRows, nor does a cell with fewer than CellRows in a shard.
	// The finest cells need FinestRows: they are many, and a summary of few rows is nearly as large as they are.
	// A query waits for the scans of all shards, so DatasetRows, FinestRows and PieceRows count the rows of them all.
	DatasetRows, CellRows, FinestRows uint64
	// ListRows is the size from which a block is summarized. Smaller ones will be merged with rows that a summary lacks, which would drop it.
	ListRows uint32
	// PieceRows is how many new rows get a summary without waiting for their cell to end. JobRows is the most that one job reads.
	PieceRows, JobRows uint64
	// Quiet is how long a cell that has ended waits for more blocks.
	Quiet time.Duration
	// A summary is made anew once one in RemovedShare of its rows is removed.
	RemovedShare uint64
	// The learned tables of a cell that lasts may take one in LearnedShare of its rows' bytes, if that is set.
	LearnedShare uint64
	// A cell is dense from DenseRate rows a second over all shards, if that is set. Those have most of a cluster's
	// events, so they are not summarized while SparesDense is set, which is while queries don't repay that.
	DenseRate   uint64
	SparesDense bool

	// heldFrom, unless it is zero, is the position from which deletes are far from being retired.
	heldFrom logtypes.Position
}

// DefaultSummaries suits production, and HurriedSummaries lets small tests reach every path.
var (
	DefaultSummaries = SummaryPolicy{
		Widths: []time.Duration{day, time.Hour, time.Minute}, FinestLast: 150 * time.Minute,
		DatasetRows: 8 * MaxRows, CellRows: 2 * KeepRows, FinestRows: MaxRows, ListRows: KeepRows, PieceRows: MaxRows * 3 / 2, JobRows: 32 * MaxRows,
		Quiet: 15 * time.Second, RemovedShare: 100, LearnedShare: 30, DenseRate: 6000,
	}
	HurriedSummaries = SummaryPolicy{
		Widths: []time.Duration{day, time.Hour, time.Minute, 10 * time.Second}, FinestLast: 40 * time.Second,
		DatasetRows: 2000, CellRows: 200, FinestRows: 200, ListRows: 100, PieceRows: 500, JobRows: MaxRows,
		Quiet: time.Second, RemovedShare: 2,
	}
)

const (
	// maxPieces is how many summaries a cell has before they are merged, whether or not it has ended.
	maxPieces = 12
	// Rows that a cell lacks are merged in at once if they are one in bulkShare of its rows, soon if one in
	// manyLateShare, and once they stop coming if one in fewLateShare.
	bulkShare, manyLateShare, fewLateShare = 8, 32, 512
	// maxCellsOfBlock is the most cells that a block is counted in. Its rows can't be dense in more.
	maxCellsOfBlock = 64
	// maxRemovedRows is more than a summary's removals may have, whatever its size.
	maxRemovedRows = MaxRows
)

// Lists reports whether a block is worth summarizing. Samples are left to scans, which remove their repeats.
func (p *SummaryPolicy) Lists(b *shard.Block) bool {
	level := Level(b.Level)
	return level != 0 && !b.IsSamples() && (b.Rows >= p.ListRows || b.Bytes >= keepBytes || level.isFull() || level.IsRegrouped() && b.Rows >= keepBucketRows)
}

// InShard returns one shard's part of so many of a dataset's rows or bytes, or the least that is worth the work.
func (p *SummaryPolicy) InShard(d *shard.Dataset, all, least uint64) uint64 {
	return max(all/uint64(max(min(uint32(d.Route.To), p.Shards), 1)), least)
}

// HasHad reports whether a dataset has about so many rows in some times, to judge by one shard.
func (p *SummaryPolicy) HasHad(d *shard.Dataset, rows uint64, times shard.Interval) bool {
	var own uint64
	for b := range d.BlocksBetween(int64(times.From), int64(times.To)-1) {
		own += RowsIn(b, times)
	}
	return own >= p.InShard(d, rows, 1)
}

// HasHours reports whether nearly all of a shard's rows are dense enough for summaries of hours.
func (p *SummaryPolicy) HasHours(d *shard.Dataset) bool {
	var all, thin uint64
	for _, b := range d.Blocks {
		if !p.Lists(b) {
			continue
		}
		all += uint64(b.Rows)
		if b.MaxTime > b.MinTime.Add(time.Hour) && RowsIn(b, shard.Interval{From: b.MinTime, To: b.MinTime.Add(time.Hour)}) < p.CellRows {
			thin += uint64(b.Rows)
		}
	}
	return thin <= all/bulkShare
}

// Sample returns the block to learn a dataset's tables from, or nil if the dataset is too small to have any.
func (p *SummaryPolicy) Sample(d *shard.Dataset) (sample *shard.Block) {
	// A bucket has only some of a field's values, and rows that came late may be unlike the others.
	rank := func(b *shard.Block) (rank int) {
		if level := Level(b.Level); level.lane() == Main {
			rank = 2
			if level.IsRegrouped() {
				rank = 1
			}
		}
		return rank
	}
	var rows uint64
	for _, b := range d.Blocks {
		if !p.Lists(b) {
			continue
		}
		rows += uint64(b.Rows)
		if sample == nil || cmp.Or(cmp.Compare(rank(b), rank(sample)), cmp.Compare(min(b.Rows, gatherRows), min(sample.Rows, gatherRows))) >= 0 {
			sample = b
		}
	}
	if rows < p.InShard(d, p.DatasetRows, p.CellRows) && len(d.SummarySets) == 0 {
		return nil
	}
	return sample
}

// MostRemoved is how many removed rows a summary may have before it is made anew.
func (p *SummaryPolicy) MostRemoved(s *shard.Summary) uint64 {
	return min(s.Rows/p.RemovedShare, maxRemovedRows)
}

// A SummaryBasis stands for what a dataset's plan rests on, but for the time. Fresh blocks leave it as it is.
type SummaryBasis struct {
	latest        shard.BlockID
	summaries     **shard.Summary
	wishes        *shard.Wish
	sets, deletes int
	announcement  *shard.Predicate
}

// firstOf identifies a list that is replaced whenever it changes.
func firstOf[T any](list []T) *T {
	if len(list) == 0 {
		return nil
	}
	return &list[0]
}

// BasisOf takes little time, however long the history.
func (p *SummaryPolicy) BasisOf(d *shard.Dataset) SummaryBasis {
	basis := SummaryBasis{
		summaries: firstOf(d.Summaries), wishes: firstOf(d.Wishes()),
		sets: len(d.SummarySets), deletes: len(d.Deletes), announcement: d.Announcement,
	}
	for _, b := range slices.Backward(d.Blocks) {
		if p.Lists(b) {
			basis.latest = b.ID
			break
		}
	}
	return basis
}

// A SummaryJob makes one summary, of its sources' rows and of the others that its blocks have in the cell.
type SummaryJob struct {
	Set   *shard.SummarySet
	Times shard.Interval
	// Sources share no row, and await the same deletes.
	Sources []*shard.Summary
	// Blocks, by ID, are those that it will list. They include all that the sources list.
	Blocks   []*shard.Block
	Replaces []*shard.Summary
	// ExpectedRows is how many the whole cell will have.
	ExpectedRows uint64
	// MostBytes, unless it is zero, is what its tables may take.
	MostBytes int64
	// Due is when its first new block came, if queries of the latest times are waiting for that. Otherwise it is zero.
	Due logtypes.Time
}

// LatestFirst orders jobs by their cells' ends.
func LatestFirst(a, b SummaryJob) int { return cmp.Compare(b.Times.To, a.Times.To) }

// Lists reports whether a block is among the job's.
func (j *SummaryJob) Lists(b *shard.Block) bool {
	_, found := slices.BinarySearchFunc(j.Blocks, b.ID, func(own *shard.Block, id shard.BlockID) int { return cmp.Compare(own.ID, id) })
	return found
}

// InPasses groups the jobs of different sets that read the same rows, or nearly, so that those are fetched and decoded once. The latest cells come first.
func InPasses(d *shard.Dataset, jobs []SummaryJob) (passes [][]*SummaryJob) {
	type pass struct {
		times    shard.Interval
		lastRead shard.BlockID
		awaited  int
		isDue    bool
	}
	slices.SortStableFunc(jobs, LatestFirst)
	places := map[pass]int{}
	for i := range jobs {
		job := &jobs[i]
		key := pass{times: job.Times, isDue: job.Due != 0}
		if len(job.Sources) > 0 {
			key.awaited = len(d.DeletesAfter(job.Sources[0]))
		}
		reads := false
		for n := len(job.Blocks) - 1; n >= 0 && !reads; n-- {
			key.lastRead, reads = job.Blocks[n].ID, len(job.Unsummarized(job.Blocks[n])) > 0
		}
		at, shares := places[key]
		if !shares || !reads {
			at, passes = len(passes), append(passes, nil)
		}
		if reads {
			places[key] = at
		}
		passes[at] = append(passes[at], job)
	}
	return passes
}

// Unsummarized returns the parts of the cell in which no source has a block's rows.
func (j *SummaryJob) Unsummarized(b *shard.Block) (parts []shard.Interval) {
	from := j.Times.From
	add := func(to logtypes.Time) {
		if part := (shard.Interval{From: from, To: to}); from < to && part.Meets(&b.Upload) {
			parts = append(parts, part)
		}
	}
	for _, s := range j.Sources { // by their starts
		if s.Times.Meets(&b.Upload) && s.Lists(b.ID) {
			add(s.Times.From)
			from = s.Times.To
		}
	}
	add(j.Times.To)
	return parts
}

// A SummaryPlan is what one set's summaries need now.
type SummaryPlan struct {
	// Jobs are for different cells, the latest first.
	Jobs  []SummaryJob
	Drops []*shard.Summary
	// Filled is set unless a cell that has ended lacks much.
	Filled bool
	// Spared is set if a dense cell was passed over.
	Spared bool
}

// Plan looks at all of a set's cells.
func (p *SummaryPolicy) Plan(d *shard.Dataset, set *shard.SummarySet, now logtypes.Time) SummaryPlan {
	all := cell{times: shard.Always, tier: -1, finer: d.SummariesOf(set.ID)}
	for _, b := range d.Blocks {
		if p.Lists(b) {
			all.blocks = append(all.blocks, b)
		}
	}
	planner := summaryPlanner{SummaryPolicy: p, dataset: d, set: set, now: now, plan: SummaryPlan{Filled: true}}
	for _, c := range planner.divide(&all) {
		planner.visit(c)
	}
	return planner.plan
}

type summaryPlanner struct {
	*SummaryPolicy
	dataset *shard.Dataset
	set     *shard.SummarySet
	now     logtypes.Time
	plan    SummaryPlan
}

type cell struct {
	times shard.Interval
	tier  int // an index in Widths
	// blocks, by ID, are those worth summarizing that reach into it. rows is a guess at how many they have there.
	blocks []*shard.Block
	rows   uint64
	// own are its summaries, and finer those of the cells inside it, in the shard's order.
	own, finer []*shard.Summary
}

// RowsIn supposes that a block's rows are evenly spread.
func RowsIn(b *shard.Block, times shard.Interval) uint64 {
	return uint64(b.RowsBetween(int64(times.From), int64(times.To)-1))
}

func startOf(t logtypes.Time, width time.Duration) logtypes.Time {
	w := logtypes.Time(width)
	return t - (t%w+w)%w
}

// divide returns the cells of the next tier that have summaries or may deserve one, the latest first.
func (p *summaryPlanner) divide(parent *cell) []*cell {
	tier := parent.tier + 1
	if tier == len(p.Widths) {
		p.plan.Drops = append(p.plan.Drops, parent.finer...) // Another policy made them.
		return nil
	}
	width, byStart := p.Widths[tier], map[logtypes.Time]*cell{}
	at := func(start logtypes.Time) *cell {
		if byStart[start] == nil {
			byStart[start] = &cell{times: shard.Interval{From: start, To: start.Add(width)}, tier: tier}
		}
		return byStart[start]
	}
	for _, s := range parent.finer {
		switch c := at(startOf(s.Times.From, width)); {
		case s.Times == c.times:
			c.own = append(c.own, s)
		case c.times.Contains(s.Times):
			c.finer = append(c.finer, s)
		default:
			p.plan.Drops = append(p.plan.Drops, s)
		}
	}
	if tier < len(p.Widths)-1 || parent.times.To.Add(p.FinestLast) > p.now {
		for _, b := range parent.blocks {
			first, last := max(b.MinTime, parent.times.From), min(b.MaxTime, parent.times.To-1, math.MaxInt64-2*logtypes.Time(day))
			if RowsIn(b, shard.Interval{From: first, To: first.Add(width)}) < p.CellRows/maxCellsOfBlock && b.MaxTime-b.MinTime > logtypes.Time(width) {
				continue
			}
			for start := startOf(first, width); start <= last; start = start.Add(width) {
				at(start)
			}
		}
	}
	cells := slices.SortedFunc(maps.Values(byStart), func(a, b *cell) int { return cmp.Compare(b.times.From, a.times.From) })
	for _, b := range parent.blocks {
		i, _ := slices.BinarySearchFunc(cells, b.MaxTime, func(c *cell, t logtypes.Time) int { return cmp.Compare(t, c.times.From) })
		for ; i < len(cells) && cells[i].times.Meets(&b.Upload); i++ {
			cells[i].blocks, cells[i].rows = append(cells[i].blocks, b), cells[i].rows+RowsIn(b, cells[i].times)
		}
	}
	return cells
}

// deserves reports whether a cell is worth a summary.
func (p *summaryPlanner) deserves(c *cell) bool {
	// Each expiry drops the summary that it cuts, so that is made again only if the next one will have passed it.
	retention := p.dataset.Settings.RetentionInForce()
	isCut := c.times.From < p.dataset.Expiry.Before && retention != 0 && p.Widths[c.tier] > retention/100+time.Minute
	least := p.CellRows
	if c.tier == len(p.Widths)-1 {
		least = p.InShard(p.dataset, p.FinestRows, p.CellRows)
	}
	return max(c.rows, p.expectedRows(c)) >= least && c.times.From >= 0 && !isCut && !p.hasAged(c)
}

func (p *summaryPlanner) spares(c *cell) bool {
	return p.SparesDense && p.DenseRate > 0 && p.expectedRows(c) >= p.InShard(p.dataset, p.DenseRate*uint64(p.Widths[c.tier]/time.Second), 1)
}

func (p *summaryPlanner) hasAged(c *cell) bool {
	return c.tier == len(p.Widths)-1 && c.times.To.Add(p.FinestLast) <= p.now
}

// visit plans for a cell and those inside it. It reports whether a wider cell should wait for them.
func (p *summaryPlanner) visit(c *cell) (isBusy bool) {
	var aged []*shard.Summary
	isDivided := false
	for _, inner := range p.divide(c) {
		isDivided = isDivided || p.deserves(inner)
		isBusy = p.visit(inner) || isBusy
		if p.hasAged(inner) {
			aged = append(aged, inner.own...)
		}
	}
	jobs, isSpared := len(p.plan.Jobs), p.spares(c)
	p.plan.Spared = p.plan.Spared || isSpared
	switch hasEnded := p.now >= c.times.To; {
	case isSpared || !p.deserves(c):
		p.plan.Drops = append(p.plan.Drops, slices.DeleteFunc(slices.Clone(c.own), func(s *shard.Summary) bool { return !p.isSpent(s) })...)
	case isBusy || isDivided && !hasEnded:
		return isBusy
	default:
		isBusy = p.planCell(c)
	}
	if len(p.plan.Jobs) == jobs && !isBusy {
		p.plan.Drops = append(p.plan.Drops, slices.DeleteFunc(aged, p.isSpent)...)
	}
	return isBusy
}

// isSpent reports whether a summary must be made anew from blocks: it has many removed rows, or erasure has come to it.
// The shard would drop all such summaries at the end of the pass. So each follows its blocks, while queries still have the others.
func (p *summaryPlanner) isSpent(s *shard.Summary) bool {
	if len(s.Removed) == 0 {
		return false
	}
	first := p.dataset.DeletesFor(&shard.Block{Stamp: s.Position})
	if s.RemovedRows() > p.MostRemoved(s) || len(first) == 0 {
		return true
	}
	if p.heldFrom != 0 && first[0].Position >= p.heldFrom {
		return false // Its blocks have only been regrouped.
	}
	// It waits for nearly all of them, since the rewrite of a block voids a job that has read it.
	var all, waiting uint64
	for _, id := range s.Blocks {
		b := p.dataset.Block(id)
		rows := RowsIn(b, s.Times)
		all += rows
		if b.Stamp < first[0].Position {
			waiting += rows
		}
	}
	return waiting <= all/10
}

// lack is the rows of a cell that some summaries don't have.
type lack struct {
	blocks []*shard.Block
	rows   uint64
	// first is when the first of those blocks came, and last the last that brought a fair part of the rows.
	first, last logtypes.Time
}

func lackOf(c *cell, summaries []*shard.Summary) (l lack) {
	job := SummaryJob{Times: c.times, Sources: summaries}
	var each []uint64
	for _, b := range c.blocks {
		var rows uint64
		for _, part := range job.Unsummarized(b) {
			rows += RowsIn(b, part)
		}
		if rows > 0 {
			l.blocks, l.rows, each = append(l.blocks, b), l.rows+rows, append(each, rows)
		}
	}
	for i, b := range l.blocks {
		l.first = min(cmp.Or(l.first, b.Added), b.Added)
		if each[i] >= l.rows/uint64(4*len(each)) {
			l.last = max(l.last, b.Added)
		}
	}
	return l
}

// planCell adds a job for a cell if one is due. It reports whether the cell lacks much, is in pieces, or is about to be made anew.
func (p *summaryPlanner) planCell(c *cell) (isBusy bool) {
	job := SummaryJob{Set: p.set, Times: c.times, ExpectedRows: p.expectedRows(c), Replaces: c.own}
	job.MostBytes = p.mostBytes(c, job.ExpectedRows)
	isSpent := slices.ContainsFunc(c.own, p.isSpent)
	if !isSpent {
		job.Sources = c.own
	}
	lacked := lackOf(c, job.Sources)
	inBulk := lacked.rows > c.rows/bulkShare
	rest := lacked // what must be read from blocks
	if inBulk && len(c.finer) > 0 {
		job.Sources, rest = p.withFiner(c, job.Sources)
	}
	hasEnded := p.now >= c.times.To
	isQuiet := hasEnded && (p.now >= max(lacked.last, c.times.To).Add(p.Quiet) || p.wasJustPassed(c))
	if p.now < c.times.To.Add(p.FinestLast) && p.now < lacked.last.Add(4*p.Quiet) {
		job.Due = lacked.first
	}

	switch onlyOwn := len(job.Sources) == 0 || job.Sources[0].Times == c.times && len(job.Sources) == len(c.own); {
	case rest.rows > p.JobRows || onlyOwn && !isQuiet && rest.rows >= p.InShard(p.dataset, p.PieceRows, uint64(p.ListRows)) && len(c.own) < maxPieces:
		// A piece has blocks that no other summary of the cell lists, and takes the place only of spent ones.
		job.Sources, job.Blocks = nil, p.firstJobOf(rest.blocks, c)
		if !isSpent {
			job.Replaces = nil
		}
	case isSpent || len(c.own) >= maxPieces || inBulk && (isQuiet || p.isOverdue(c, lacked)) || isQuiet && len(c.own) > 1 || p.isFoldDue(c, lacked):
		job.Blocks = p.listedBy(job.Sources, c)
	}
	if len(job.Blocks) > 0 && p.awaitSameDeletes(job.Sources) {
		p.plan.Jobs = append(p.plan.Jobs, job)
	}
	p.plan.Filled = p.plan.Filled && !(inBulk && isQuiet)
	return isSpent || hasEnded && (inBulk || len(c.own) > 1)
}

// mostBytes bounds the summaries that last, of the tables that nobody has asked for.
func (p *summaryPlanner) mostBytes(c *cell, expectedRows uint64) int64 {
	if !p.set.Learned || p.LearnedShare == 0 || c.tier == len(p.Widths)-1 {
		return 0
	}
	var bytes, rows float64
	for _, b := range c.blocks {
		bytes, rows = bytes+float64(b.Bytes), rows+float64(b.Rows)
	}
	return 1 + int64(float64(expectedRows)*bytes/rows/float64(p.LearnedShare))
}

// wasJustPassed reports whether punctual rows have gone past the end of a cell that has just ended. Only late ones will follow.
func (p *summaryPlanner) wasJustPassed(c *cell) bool {
	return p.now < c.times.To.Add(4*p.Quiet) && slices.ContainsFunc(c.blocks, func(b *shard.Block) bool {
		return Level(b.Level).lane() == Main && b.MaxTime >= c.times.To.Add(coreSlack)
	})
}

// isOverdue is for a cell that is never quiet: it is still open, or blocks keep coming.
func (p *summaryPlanner) isOverdue(c *cell, lacked lack) bool {
	return lacked.rows >= p.CellRows && p.now >= lacked.first.Add(4*p.Quiet) && (p.now >= c.times.To || p.Widths[c.tier] > 4*p.Quiet)
}

// isFoldDue reports whether to fold in rows that are too few to hurry for. A fold costs as much as merging the
// whole cell, so it waits until they have stopped coming, or are many.
func (p *summaryPlanner) isFoldDue(c *cell, lacked lack) bool {
	if len(c.own) == 0 || p.now < c.times.To || lacked.rows <= max(c.rows/fewLateShare, p.CellRows/4) {
		return false
	}
	if lacked.rows > c.rows/manyLateShare {
		return p.now >= c.own[len(c.own)-1].Added.Add(4*p.Quiet)
	}
	// Blocks of late rows come the more seldom, the later those are.
	pause := max(8*p.Quiet, min(time.Duration(lacked.last-c.times.To)/4, p.Widths[c.tier]*8))
	return p.now >= lacked.last.Add(pause)
}

// expectedRows projects the rate of a cell that has not ended.
func (p *summaryPlanner) expectedRows(c *cell) uint64 {
	reached := c.times.From + 1
	for _, b := range c.blocks {
		if Level(b.Level).lane() == Main {
			reached = max(reached, b.MaxTime)
		}
	}
	if reached >= c.times.To || p.now >= c.times.To.Add(4*p.Quiet) {
		return c.rows
	}
	const mostGrowth = 60
	return uint64(float64(c.rows) * min(float64(c.times.To-c.times.From)/float64(reached-c.times.From), mostGrowth))
}

// withFiner returns sources for a cell that its own summaries lack much of, by their starts, and what those lack.
func (p *summaryPlanner) withFiner(c *cell, own []*shard.Summary) ([]*shard.Summary, lack) {
	choose := func(first []*shard.Summary) []*shard.Summary {
		chosen := slices.Clone(first)
		for _, s := range c.finer {
			sharesRows := func(other *shard.Summary) bool {
				return other.Times.Contains(s.Times) && slices.ContainsFunc(s.Blocks, other.Lists)
			}
			if !slices.ContainsFunc(chosen, sharesRows) && !p.isSpent(s) {
				chosen = append(chosen, s)
			}
		}
		return chosen
	}
	sources := choose(own)
	lacked := lackOf(c, sources)
	if len(own) > 0 && lacked.rows > c.rows/bulkShare {
		others := choose(nil)
		if l := lackOf(c, others); l.rows < lacked.rows && l.rows <= p.JobRows {
			return others, l
		}
	}
	return sources, lacked
}

// firstJobOf returns as many of the blocks as one job reads.
func (p *summaryPlanner) firstJobOf(blocks []*shard.Block, c *cell) []*shard.Block {
	var rows uint64
	for i, b := range blocks {
		rows += RowsIn(b, c.times)
		if rows >= p.JobRows {
			return blocks[:i+1]
		}
	}
	return blocks
}

// listedBy returns the cell's blocks, and any smaller ones that the sources list.
func (p *summaryPlanner) listedBy(sources []*shard.Summary, c *cell) []*shard.Block {
	blocks := slices.Clone(c.blocks)
	for _, s := range sources {
		for _, id := range s.Blocks {
			if b := p.dataset.Block(id); !p.Lists(b) {
				blocks = append(blocks, b)
			}
		}
	}
	slices.SortFunc(blocks, func(a, b *shard.Block) int { return cmp.Compare(a.ID, b.ID) })
	return slices.Compact(blocks)
}

func (p *summaryPlanner) awaitSameDeletes(sources []*shard.Summary) bool {
	return !slices.ContainsFunc(sources, func(s *shard.Summary) bool {
		return len(p.dataset.DeletesAfter(s)) != len(p.dataset.DeletesAfter(sources[0]))
	})
}

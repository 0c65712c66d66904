package scan

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/admit/guard"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/query/blockcache"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/summary"
)

// This file chooses which of a plan's rows come from summaries. There is one rule. Each block starts with the times that the plan
// wants of it. A cell of a table may be used if all the times that its listed blocks have in it are still wanted, and they then no longer
// are. What is left is scanned. So the window's edges, retention, late blocks and nested summaries need no cases of their own.

// A Cover gives each of a job's rows to one table, or leaves it to be scanned.
type Cover struct {
	// Need is nil if no table can answer the plan, or if the dataset has no summaries. WhyNot then says which.
	Need   *summary.Need
	WhyNot error
	// Summarized and Left guess the rows that tables stand for, and the others.
	Summarized, Left int64
	// KeepsResults may be set for a plan that is likely to come again, and has no view. See resultTag.
	KeepsResults bool

	scanner   *Scanner
	job       *Job
	snapshots []Snapshot
	// partsFrom has what coverParts' parts point to, for each of the snapshots.
	partsFrom []*Snapshot
	store     *retryingStore
	uses      []*use
	// window is the plan's range, or empty if only the blocks that are in wanted are.
	window sql.Range
	// wanted has, by snapshot, the times that are left of each block that a table stands in for.
	wanted []map[*shard.Block][]sql.Range
}

// A candidate is a summary that may have a table for the plan.
type candidate struct {
	*shard.Summary
	snapshot int
	entry    *blockcache.Block
	// blocks are those that it lists, and choices its tables for the plan.
	blocks  []*shard.Block
	choices []summary.Choice
}

// A use is some cells of one table.
type use struct {
	*candidate
	summary.Choice
	times []sql.Range
}

var (
	errNoSummaries = errors.New("the dataset has no summaries")
	errPlainScan   = errors.New("the request asks for a plain scan")
	errSamples     = errors.New("the dataset has samples, whose repeats only a scan removes")
)

// Cover reads the directories of the summaries that it needs. One that can't be read is passed over.
func (s *Scanner) Cover(ctx context.Context, job *Job, snapshots []Snapshot) *Cover {
	c := s.newCover(job, snapshots)
	if c.Need == nil {
		return c
	}
	c.window = job.Plan.Range
	c.chooseAll(ctx, c.window)
	for i := range snapshots {
		for b := range snapshots[i].BlocksBetween(c.window.Min, c.window.Max) {
			for _, times := range c.wantedOf(i, b) {
				c.Left += Part{Block: b, Within: times}.Rows()
			}
		}
	}
	return c
}

// coverParts is Cover for just some parts, which share no row. wanted then has what is left of them. It returns nil if no table stands for any row.
func (s *Scanner) coverParts(ctx context.Context, job *Job, parts []Part) *Cover {
	var from []*Snapshot
	var snapshots []Snapshot
	for _, p := range parts {
		if len(p.Snapshot.Summaries) > 0 && p.Block.Level > 0 && !slices.Contains(from, p.Snapshot) {
			from, snapshots = append(from, p.Snapshot), append(snapshots, *p.Snapshot)
		}
	}
	c, hull := s.newCover(job, snapshots), sql.NoTime
	if c.Need == nil {
		return nil
	}
	for _, p := range parts {
		if i := slices.Index(from, p.Snapshot); i >= 0 {
			c.want(i, p.Block, append(c.wanted[i][p.Block], p.Within))
			hull = sql.Range{Min: min(hull.Min, p.Within.Min), Max: max(hull.Max, p.Within.Max)}
		}
	}
	c.partsFrom = from
	c.chooseAll(ctx, hull)
	if len(c.uses) == 0 {
		return nil
	}
	return c
}

// leftOf returns the times of one of coverParts' parts that no table stands for.
func (c *Cover) leftOf(p Part) []sql.Range {
	if c == nil || !slices.Contains(c.partsFrom, p.Snapshot) {
		return []sql.Range{p.Within}
	}
	left := c.wanted[slices.Index(c.partsFrom, p.Snapshot)][p.Block]
	return slices.DeleteFunc(sql.Map(left, p.Within.Intersect), sql.Range.Empty)
}

func (s *Scanner) newCover(job *Job, snapshots []Snapshot) *Cover {
	c := &Cover{scanner: s, job: job, snapshots: snapshots, window: sql.NoTime, WhyNot: errNoSummaries}
	switch {
	case job.NoResultCache:
		c.WhyNot = errPlainScan
	case HasSamples(snapshots):
		c.WhyNot = errSamples
	case slices.ContainsFunc(snapshots, func(s Snapshot) bool { return len(s.SummarySets) > 0 }):
		c.Need, c.WhyNot = summary.NeedOf(job.Plan)
		c.store, c.wanted = &retryingStore{store: s.blobs, readTimeout: job.ReadTimeout}, make([]map[*shard.Block][]sql.Range, len(snapshots))
	}
	return c
}

// chooseAll goes from the longest summaries that reach into a range to the shortest.
func (c *Cover) chooseAll(ctx context.Context, within sql.Range) {
	byLength := c.candidates(within)
	for _, length := range slices.Backward(slices.Sorted(maps.Keys(byLength))) {
		c.choose(ctx, slices.DeleteFunc(byLength[length], func(from *candidate) bool { return !c.isWanted(from) }))
	}
}

func timesOf(s *shard.Summary) sql.Range {
	return sql.Range{Min: int64(s.Times.From), Max: int64(s.Times.To) - 1}
}

// candidates returns them by their lengths.
func (c *Cover) candidates(within sql.Range) map[logtypes.Time][]*candidate {
	byLength := map[logtypes.Time][]*candidate{}
	for i := range c.snapshots {
		snapshot := &c.snapshots[i]
		for _, stored := range snapshot.SummarySets {
			if !c.Need.MayUse(c.scanner.setOf(stored)) {
				continue
			}
			for _, s := range snapshot.SummariesOf(stored.ID) {
				if length := s.Times.To - s.Times.From; !timesOf(s).Intersect(within).Empty() {
					byLength[length] = append(byLength[length], &candidate{Summary: s, snapshot: i})
				}
			}
		}
	}
	return byLength
}

// setOf returns no tables for a set that this build can't read.
func (s *Scanner) setOf(stored *shard.SummarySet) summary.Set {
	const bytesPerByte = 8
	set, isKept := s.sets.Get(stored.Spec)
	if !isKept {
		set, _ = summary.ParseSet(stored.Spec)
		s.sets.Put(stored.Spec, set, bytesPerByte*len(stored.Spec))
	}
	return set
}

func (c *Cover) want(snapshot int, b *shard.Block, times []sql.Range) {
	if c.wanted[snapshot] == nil {
		c.wanted[snapshot] = map[*shard.Block][]sql.Range{}
	}
	c.wanted[snapshot][b] = times
}

func (c *Cover) wantedOf(snapshot int, b *shard.Block) []sql.Range {
	if times, changed := c.wanted[snapshot][b]; changed {
		return times
	}
	if times := c.snapshots[snapshot].Visible(b, c.window); !times.Empty() {
		return []sql.Range{times}
	}
	return nil
}

// isWanted finds a candidate's blocks, and reports whether any of their times in it are still wanted.
func (c *Cover) isWanted(from *candidate) (wanted bool) {
	times := timesOf(from.Summary)
	for _, id := range from.Blocks {
		b := c.snapshots[from.snapshot].Block(id)
		if b == nil { // The snapshot is an excerpt, and this block's rows are not to count.
			return false
		}
		from.blocks = append(from.blocks, b)
		wanted = wanted || slices.ContainsFunc(c.wantedOf(from.snapshot, b), func(r sql.Range) bool { return !r.Intersect(times).Empty() })
	}
	return wanted
}

// choose uses what it can of some summaries of one length, the cheapest tables first.
func (c *Cover) choose(ctx context.Context, candidates []*candidate) {
	var fetches errgroup.Group
	fetches.SetLimit(maxFetchers)
	for _, from := range candidates {
		from.entry = c.entryOf(from.snapshot, from.Blob)
		read := func() error {
			if directory := c.directoryOf(ctx, from); directory != nil {
				from.choices = directory.Choices(c.Need)
			}
			return nil
		}
		if from.entry.Derived(directoryTag) != nil {
			_ = read()
		} else {
			fetches.Go(func() error { return guard.Run(read) })
		}
	}
	_ = fetches.Wait() // A summary whose reading panicked has no choices.
	var offers []*use
	for _, from := range candidates {
		for _, choice := range from.choices {
			offers = append(offers, &use{candidate: from, Choice: choice})
		}
	}
	slices.SortStableFunc(offers, func(a, b *use) int { return cmp.Compare(a.costOfRow(), b.costOfRow()) })
	for _, u := range offers {
		c.take(u)
	}
}

func (u *use) costOfRow() float64 { return float64(u.Work()) / float64(max(u.Rows, 1)) }

// take gives a table all the cells that it may have, unless scanning their rows is quicker.
func (c *Cover) take(u *use) {
	whole, cells := timesOf(u.Summary), sql.Grid{Width: u.Width}
	u.times = []sql.Range{whole}
	for _, b := range u.blocks {
		for _, unwanted := range without([]sql.Range{Times(b).Intersect(whole)}, c.wantedOf(u.snapshot, b)...) {
			u.times = without(u.times, sql.Range{Min: cells.Floor(unwanted.Min), Max: cells.Floor(unwanted.Max) + u.Width - 1})
		}
	}
	parts := c.partsOf(u)
	rows := RowsOf(parts)
	if len(parts) == 0 || rows < u.Work() && !c.scanner.hurry {
		return
	}
	for _, b := range u.blocks {
		c.want(u.snapshot, b, without(c.wantedOf(u.snapshot, b), u.times...))
	}
	c.uses, c.Summarized = append(c.uses, u), c.Summarized+rows
}

// partsOf returns the rows that a use stands for.
func (c *Cover) partsOf(u *use) (parts []Part) {
	for _, b := range u.blocks {
		for _, times := range u.times {
			if within := times.Intersect(Times(b)); !within.Empty() {
				parts = append(parts, Part{&c.snapshots[u.snapshot], b, within})
			}
		}
	}
	return parts
}

// without returns the times of some ranges that are in none of some others. It keeps their order.
func without(ranges []sql.Range, others ...sql.Range) []sql.Range {
	for _, other := range others {
		var left []sql.Range
		for _, r := range ranges {
			if r.Intersect(other).Empty() {
				left = append(left, r)
				continue
			}
			if r.Min < other.Min {
				left = append(left, sql.Range{Min: r.Min, Max: other.Min - 1})
			}
			if r.Max > other.Max {
				left = append(left, sql.Range{Min: other.Max + 1, Max: r.Max})
			}
		}
		ranges = left
	}
	return ranges
}

// mostLeftHere is how many rows are scanned without other nodes' help. A dashboard's panels all want the same ones, which are so decoded once.
const mostLeftHere = 1 << 25

// rest returns what no table stands for: snapshots with the blocks that other nodes may help with, and the parts of the others.
func (c *Cover) rest() (untouched []Snapshot, parts []Part) {
	for i := range c.snapshots {
		snapshot := c.snapshots[i]
		var blocks []*shard.Block
		for b := range snapshot.BlocksBetween(c.window.Min, c.window.Max) {
			if _, touched := c.wanted[i][b]; !touched && b.Level > 0 && c.Left > mostLeftHere {
				blocks = append(blocks, b)
				continue
			}
			for _, within := range c.wantedOf(i, b) {
				parts = append(parts, Part{&c.snapshots[i], b, within})
			}
		}
		snapshot.Dataset = snapshot.Excerpt(blocks)
		untouched = append(untouched, snapshot)
	}
	return untouched, parts
}

// Tables describes those that the cover uses.
func (c *Cover) Tables() string {
	specs := map[*summary.Spec]bool{}
	for _, u := range c.uses {
		specs[u.Spec] = true
	}
	names := sql.Map(slices.Collect(maps.Keys(specs)), (*summary.Spec).String)
	slices.Sort(names)
	return strings.Join(slices.Compact(names), "; ")
}

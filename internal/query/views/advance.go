package views

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/replay"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

const (
	// The cutoff follows this node's clock, unless that is over maxClockLead ahead of the
	// log's. It follows producers whose clocks are ahead, by up to maxProducerLead.
	maxClockLead    = 5 * value.Second
	maxProducerLead = 15 * value.Minute
	// maxNewPanes bounds the panes that one advance opens in a view.
	maxNewPanes = 64
	// maxOutlierTables is how many there may be before they are merged.
	maxOutlierTables = 6
	// maxSources bounds the fresh blocks that have outliers, when compaction is far behind.
	maxSources = 1 << 13
	// A shard that joins a set with more rows than maxJoinSteps can read has the set start afresh.
	maxJoinSteps = 16
	// A delete reaches a dataset's shards within milliseconds. Taking it in from all of them
	// at once lets more panes subtract its rows, so an advance tries for that a few times.
	deleteTries, deletePause = 5, 10 * time.Millisecond
)

// advance is the step to a new epoch. Going from the old epoch's settled rows to the new one's:
//
//   - the rows that new deletes hide are left in the panes, for a repair to subtract;
//   - the outliers whose blocks have been compacted are added;
//   - the rows of new blocks are added, except for those that become outliers;
//   - and as the cutoff moves, the settled rows that it passes are added too.
type advance struct {
	*step
	old, new *epoch
	// after is the old snapshots with the new deletes, and deletes those alone, by new snapshot.
	after   []scan.Snapshot
	deletes [][]shard.Predicate
	blocks  []scan.Part // the new ones
	clock   int64

	// dense and sparse are rows that are waiting to be added. They are kept apart because
	// dense ones fall into a pane or two, and take one pass to sort.
	dense, sparse []block.Selection
	outlierRows   int
	sourceRows    int64
	times         []int64 // scratch
	spent         map[*view]*time.Duration
}

func (s *step) advance() error {
	a := &advance{step: s, old: &epoch{}, spent: map[*view]*time.Duration{}}
	if s.from != nil {
		a.old = s.from.epoch
	}
	began := time.Now()
	if err := a.takeSnapshots(); err != nil {
		return err
	}
	if err := s.slot.Acquire(s.ctx); err != nil {
		return err
	}
	a.openViews()
	newRepair, err := a.noteDeletes()
	if err == nil {
		err = a.carryOutliers()
	}
	if err == nil {
		err = a.addBlocks()
	}
	if err != nil {
		return err
	}
	a.new.listBlocks()
	if newRepair != nil {
		s.queueRepair(newRepair)
	}
	a.dropSlowView(time.Since(began))
	s.advanced = time.Now()
	s.counts.add(Advanced, 1)
	return nil
}

// takeSnapshots starts the new epoch, and lists what lies between the two.
func (a *advance) takeSnapshots() error {
	a.cfg.Follow(a.shards)
	for try := 0; ; try++ {
		if err := a.takeSnapshotsOnce(try > 0); err != nil {
			return err
		}
		if err := a.listChanges(); err != nil {
			return err
		}
		uneven := slices.ContainsFunc(a.deletes, func(d []shard.Predicate) bool { return len(d) != len(a.deletes[0]) })
		if !uneven || try == deleteTries {
			return nil
		}
		time.Sleep(time.Duration(try) * deletePause)
	}
}

func (a *advance) takeSnapshotsOnce(fresh bool) error {
	ctx, cancel := context.WithTimeout(a.ctx, a.job.ReadTimeout)
	defer cancel()
	a.new = &epoch{cutoff: a.old.cutoff, deletes: a.old.deletes, fields: fieldsOf(a.demands), sources: map[blockKey]*source{}}
	var held []*replay.Snapshot
	a.holds[a.new] = func() {
		for _, s := range held {
			s.Release()
		}
	}
	var logTime int64
	for _, id := range a.shards {
		var s *replay.Snapshot
		var err error
		if fresh {
			s, err = a.cfg.Shards.Fresh(ctx, id, a.set.dataset)
		} else {
			s, err = a.cfg.Shards.AtLeast(ctx, id, a.set.dataset, 0)
		}
		if err != nil {
			return err
		}
		s.PinLaterBlocks() // The next step reads every block since, also those that were compacted away.
		held, logTime = append(held, s), max(logTime, int64(s.Time))
		a.new.snapshots = append(a.new.snapshots, scan.SnapshotOf(id, s))
	}
	a.clock = min(max(a.cfg.Now().UnixNano(), logTime), logTime+maxClockLead)
	a.next.epoch = a.new
	return nil
}

func (a *advance) listChanges() error {
	a.set.mu.Lock()
	changes := maps.Clone(a.changes)
	a.set.mu.Unlock()
	a.after, a.deletes, a.blocks = slices.Clone(a.old.snapshots), make([][]shard.Predicate, len(a.new.snapshots)), nil
	for i := range a.new.snapshots {
		to := &a.new.snapshots[i]
		at := a.old.indexOf(to.Shard)
		if at < 0 {
			if err := a.join(to); err != nil {
				return err
			}
			continue
		}
		after := &a.after[at]
		if after.Generation != to.Generation {
			return fmt.Errorf("%w: shard %d was loaded again", errLostTrack, to.Shard)
		}
		if droppedBetween(after, to) {
			return fmt.Errorf("%w: the dataset was dropped", errLostTrack)
		}
		for _, c := range between(changes[to.Shard], after.Position, to.Position) {
			if c.block != nil {
				a.blocks = append(a.blocks, scan.Part{Snapshot: after, Block: c.block, Within: sql.AllTime})
			} else {
				a.deletes[i] = append(a.deletes[i], *c.delete)
			}
		}
		after.Deletes = append(slices.Clip(after.Deletes), a.deletes[i]...)
	}
	return nil
}

// join takes all of a shard's blocks for new. Before there are any panes, only the
// fresh ones matter, for their outliers.
func (a *advance) join(s *scan.Snapshot) error {
	var rows int64
	for _, b := range slices.Backward(s.Blocks) {
		if a.from == nil && (b.Level != 0 || rows > a.maxSourceRows()) {
			continue
		}
		rows += int64(b.Rows)
		a.blocks = append(a.blocks, scan.Part{Snapshot: s, Block: b, Within: sql.AllTime})
	}
	if a.from != nil && rows > maxJoinSteps*a.sizes.stepRows {
		return fmt.Errorf("%w: shard %d joined with %d rows", errLostTrack, s.Shard, rows)
	}
	return nil
}

// maxSourceRows keeps one field of all sources within the step's memory.
func (a *advance) maxSourceRows() int64 { return min(1<<24, a.job.Memory.Limit()/32) }

// openViews gives the next state just the active views, less the panes that they have no more use for.
func (a *advance) openViews() {
	previous := a.next.views
	a.next.views = make(map[*view]*contents, len(a.demands))
	floor := floorOf(a.new.snapshots)
	for _, d := range a.demands {
		a.spent[d.view] = new(time.Duration)
		a.next.views[d.view] = previous[d.view]
		if previous[d.view] == nil {
			a.next.views[d.view] = &contents{shared: a.cfg.Scanner.Share(a.set.dataset, d.plan)}
		}
		// Someone else's window may be a little behind this one.
		x, past := d.extentIn(a.new), pastOf(d.window, d.plan.Now)
		keepFrom := max(d.window.Min, 0) - 10*value.Second - max(past.Max-past.Min, 0)/64
		c := a.edit(d.view)
		c.panes = slices.DeleteFunc(c.panes, func(p *pane) bool {
			return p.times.Min < floor || p.times.Max < keepFrom || p.times.Min > x.Max
		})
	}
}

// noteDeletes marks all panes as stale if there are new deletes, and returns their repair.
func (a *advance) noteDeletes() (*repair, error) {
	if !slices.ContainsFunc(a.deletes, func(d []shard.Predicate) bool { return len(d) > 0 }) {
		return nil, nil
	}
	a.new.deletes++
	r := &repair{repairFront: repairFront{deletes: a.new.deletes, before: math.MaxInt64}, base: a.old, after: a.after, times: sql.NoTime}
	for i, deletes := range a.deletes {
		for _, d := range deletes {
			c, err := a.cfg.Scanner.Condition(a.set.dataset.Tenant, d)
			if err != nil {
				return nil, err
			}
			r.times = hull(r.times, c.Range)
			if a.firstOfAll(i, d) {
				r.everywhere = append(r.everywhere, c)
			}
		}
	}
	a.next.repairs = append(slices.Clip(a.next.repairs), r.repairFront)
	return r, nil
}

// firstOfAll reports whether every shard that had blocks has just had the same delete,
// and that of new snapshot i is the first of them.
func (a *advance) firstOfAll(i int, d shard.Predicate) bool {
	same := func(other shard.Predicate) bool {
		return other.Where == d.Where && reflect.DeepEqual(other.Meaning, d.Meaning)
	}
	for j := range a.new.snapshots {
		at, has := a.old.indexOf(a.new.snapshots[j].Shard), slices.ContainsFunc(a.deletes[j], same)
		if has && j < i || !has && at >= 0 && len(a.old.snapshots[at].Blocks) > 0 {
			return false
		}
	}
	return true
}

// carryOutliers drops the outliers that were deleted, and settles those whose blocks have gone.
func (a *advance) carryOutliers() error {
	for key, s := range a.old.sources {
		if a.new.snapshots[a.new.indexOf(key.shard)].Block(key.id) != nil {
			a.new.sources[key], a.sourceRows = s, a.sourceRows+int64(s.block.Rows)
		}
	}
	var kept outlierList
	for _, o := range a.old.outliers {
		o, hidden, err := a.deletedOutliers(o)
		if err != nil {
			return err
		}
		live := make([]bool, len(o.sources))
		for i, s := range o.sources {
			live[i] = a.new.sources[s.key()] != nil
		}
		if hidden == nil && !slices.Contains(live, false) && len(a.old.outliers) < maxOutlierTables {
			a.keepOutliers(o)
			continue
		}
		var staying, settling []uint32
		for row, from := range o.origins {
			switch {
			case hidden.Has(row):
			case live[from.source]:
				staying = append(staying, uint32(row))
			default:
				settling = append(settling, uint32(row))
			}
		}
		kept.addTable(o, staying)
		a.sparse = append(a.sparse, block.Selection{Header: o.Header, Columns: o.Table, Rows: settling})
	}
	o, err := kept.gather(a.new.fields)
	a.keepOutliers(o)
	return err
}

func (a *advance) keepOutliers(o *outliers) {
	if o != nil {
		a.new.outliers, a.outlierRows = append(a.new.outliers, o), a.outlierRows+o.Rows
	}
}

// deletedOutliers returns the table with all fields that are now needed, and the rows
// that the new deletes hide. Those came after every source, but each hides only in its own shard.
func (a *advance) deletedOutliers(o *outliers) (_ *outliers, hidden engine.RowSet, err error) {
	fields, conditions := a.new.fields, make([][]*sql.Condition, len(a.deletes))
	for i, deletes := range a.deletes {
		for _, d := range deletes {
			c, err := a.cfg.Scanner.Condition(a.set.dataset.Tenant, d)
			if err != nil {
				return nil, nil, err
			}
			fields, conditions[i] = appendStored(slices.Clip(fields), c.Fields), append(conditions[i], c)
		}
	}
	o, err = a.withFields(o, fields)
	if err != nil {
		return nil, nil, err
	}
	var rows []uint32
	for i := range conditions {
		matched, err := engine.Hide(a.slot.Polite(a.ctx), blockOf(o.Table), conditions[i]...)
		if err != nil {
			return nil, nil, err
		}
		for row := 0; matched != nil && row < o.Rows; row++ {
			if matched.Has(row) && o.sourceOf(row).shard == a.new.snapshots[i].Shard {
				rows = append(rows, uint32(row))
			}
		}
	}
	return o, hidden.With(o.Rows, rows), nil
}

func (s *step) batchOf(parts []scan.Part) []scan.Part {
	return s.sizes.batchOf(parts, s.job.Memory.Limit())
}

// batchOf returns the first of some parts that should be together in so much memory.
func (z *sizes) batchOf(parts []scan.Part, memory int64) []scan.Part {
	var rows, bytes int64
	for i, p := range parts {
		rows, bytes = rows+p.Rows(), bytes+int64(p.Block.Bytes)*p.Rows()/int64(max(p.Block.Rows, 1))
		if i > 0 && (rows > z.rowsIn(memory) || bytes > memory/8) {
			return parts[:i]
		}
	}
	return parts
}

// addBlocks reads each new block once, for all views.
func (a *advance) addBlocks() error {
	var passed []scan.Part // settled rows that the cutoff has passed
	for first := true; first || len(a.blocks)+len(passed) > 0; first = false {
		parts := a.batchOf(a.blocks)
		a.noteEffort(parts, len(a.demands))
		a.job.ReadOnce = true // From the next epoch on, queries take these blocks' rows from the panes.
		loaded, release, err := a.load(parts, a.new.fields)
		a.job.ReadOnce = false
		if err != nil {
			return err
		}
		dense, err := a.denseRanges(loaded)
		if err != nil {
			return err
		}
		if first {
			passed = a.moveCutoff(parts, dense)
		}
		a.blocks = a.blocks[len(parts):]
		if err := a.split(parts, loaded, dense); err != nil {
			return err
		}
		some := a.batchOf(passed)
		passed = passed[len(some):]
		if err := a.addBatch(some); err != nil {
			return err
		}
		release()
		a.cfg.Scanner.DropColumns(a.set.dataset, parts)
	}
	return nil
}

// timesOf returns the time of each loaded row, good until the next call.
func (a *advance) timesOf(b engine.Block) ([]int64, error) {
	c, err := b.Columns.Column(block.TimeColumn)
	if err == nil {
		a.times = c.AppendInts(a.times[:0])
	}
	return a.times, err
}

func (a *advance) denseRanges(loaded []engine.Block) ([]sql.Range, error) {
	ranges := make([]sql.Range, len(loaded))
	for i := range loaded {
		times, err := a.timesOf(loaded[i])
		if err != nil {
			return nil, err
		}
		ranges[i] = denseRange(times)
	}
	return ranges, nil
}

// moveCutoff sets the new cutoff and has the live views' panes reach it. It returns
// the old epoch's settled rows that those now cover too.
func (a *advance) moveCutoff(parts []scan.Part, dense []sql.Range) []scan.Part {
	var rows, rowsAhead, latest int64
	for i, p := range parts {
		rows += int64(p.Block.Rows)
		if dense[i].Min > a.clock {
			rowsAhead, latest = rowsAhead+int64(p.Block.Rows), max(latest, dense[i].Max)
		}
	}
	a.new.cutoff = max(a.old.cutoff, a.clock)
	if rowsAhead > rows/2 && latest <= a.clock+maxProducerLead {
		a.new.cutoff = max(a.new.cutoff, latest)
	}
	if a.from == nil || a.new.cutoff == a.old.cutoff {
		return nil
	}
	opened := sql.Range{Min: a.old.cutoff + 1, Max: a.new.cutoff}
	const smoothing = 10 // seconds
	weight := min(secondsOf(opened)/smoothing, 1)
	if a.rate == 0 {
		weight = 1
	}
	a.rate += weight * (float64(rows)/secondsOf(opened) - a.rate)
	width := a.sizes.widthFor(a.rate)
	for _, wider := range widths {
		if (opened.Max-opened.Min)/width > maxNewPanes {
			width = max(width, wider)
		}
	}
	opened.Min = max(opened.Min, floorOf(a.new.snapshots)) // After a long pause, retention has passed the old cutoff.
	for _, d := range a.demands {
		if d.extentIn(a.new).live {
			a.edit(d.view).open(opened, width)
		}
	}
	return partsOf(a.old.blocks, a.after, opened)
}

// open gives a view panes for times that come after all that it has, none of whose rows it holds yet.
func (c *contents) open(times sql.Range, width int64) {
	if n := len(c.panes); n > 0 {
		last, cell := *c.panes[n-1], cellOf(times.Min, width)
		if last.times.Max == times.Min-1 && last.times.Min >= cell.Min {
			last.times.Max = min(cell.Max, times.Max)
			c.panes[n-1], times.Min = &last, last.times.Max+1
		}
	}
	for !times.Empty() {
		p := &pane{times: cellOf(times.Min, width).Intersect(times), span: sql.NoTime}
		c.panes, times.Min = append(c.panes, p), p.times.Max+1
	}
}

// split parts the rows of new blocks into outliers and rows to add.
func (a *advance) split(parts []scan.Part, loaded []engine.Block, dense []sql.Range) error {
	var list outlierList
	for i, p := range parts {
		core := dense[i].Intersect(sql.Range{Min: math.MinInt64, Max: a.new.cutoff})
		inside, outside, err := a.selectRows(loaded[i], core)
		if err != nil {
			return err
		}
		a.dense = append(a.dense, inside)
		live := a.new.snapshots[a.new.indexOf(p.Snapshot.Shard)].Block(p.Block.ID) != nil
		room := a.outlierRows+len(list.origins)+len(outside.Rows) <= a.sizes.maxOutliers &&
			len(a.new.sources) < maxSources && a.sourceRows < a.maxSourceRows()
		if !live || !room || p.Block.Level != 0 {
			a.sparse = append(a.sparse, outside)
			continue
		}
		s := &source{p.Snapshot.Shard, p.Block, core}
		a.new.sources[s.key()], a.sourceRows = s, a.sourceRows+int64(p.Block.Rows)
		list.addBlock(s, outside)
	}
	o, err := list.gather(a.new.fields)
	a.keepOutliers(o)
	return err
}

// selectRows parts a block's visible rows by whether their times are in a range.
func (a *advance) selectRows(b engine.Block, times sql.Range) (inside, outside block.Selection, err error) {
	all, err := a.timesOf(b)
	inside = block.Selection{Header: b.Header, Columns: b.Columns, Rows: make([]uint32, 0, len(all))}
	outside = block.Selection{Header: b.Header, Columns: b.Columns}
	for row, t := range all {
		switch {
		case b.Hidden.Has(b.Rows.From + row):
		case times.Contains(t):
			inside.Rows = append(inside.Rows, uint32(row))
		default:
			outside.Rows = append(outside.Rows, uint32(row))
		}
	}
	return inside, outside, err
}

// addBatch adds the waiting rows, and some settled ones, to every pane that covers them.
func (a *advance) addBatch(settled []scan.Part) error {
	a.noteEffort(settled, len(a.demands))
	loaded, release, err := a.load(settled, a.new.fields)
	if err != nil {
		return err
	}
	defer release()
	for i, p := range settled {
		inside, _, err := a.selectRows(loaded[i], p.Within)
		if err != nil {
			return err
		}
		a.dense = append(a.dense, inside)
	}
	batches := [][]block.Selection{a.dense, a.sparse}
	a.dense, a.sparse = nil, nil
	if a.from == nil {
		return nil // There are no panes yet.
	}
	var tables []*block.Table
	var rows int64
	for _, selections := range batches {
		t, _, err := block.Gather(selections, a.new.fields)
		if err != nil {
			return err
		}
		if t != nil {
			tables, rows = append(tables, t), rows+int64(t.Rows)
		}
	}
	if len(tables) == 0 {
		return nil
	}
	tasks := make([]viewTask, len(a.demands))
	for i, d := range a.demands {
		c, spent := a.edit(d.view), a.spent[d.view]
		tasks[i] = viewTask{d.view, func(ctx context.Context, sum *engine.Partial) (err error) {
			began := time.Now()
			for _, t := range tables {
				err = cmp.Or(err, a.next.add(ctx, c, t, sum))
			}
			*spent += time.Since(began)
			return err
		}}
	}
	return a.runAll(tasks, rows*int64(len(tasks))/4) // Most views take few of the rows.
}

// add puts a table's rows in each of a view's panes that covers them.
func (s *state) add(ctx context.Context, c *contents, t *block.Table, sum *engine.Partial) error {
	const worthCounting = 1 << 10
	for i, p := range c.panes {
		if !p.times.Overlaps(t.MinTime, t.MaxTime) {
			continue
		}
		rows := t.RowsBetween(p.times.Min, p.times.Max)
		if rows.Len() == 0 {
			continue
		}
		if err := sum.Scan(ctx, blockOf(t), p.times); err != nil {
			return err
		}
		if sum.Empty() && rows.Len() < worthCounting {
			continue
		}
		next := *p
		c.panes[i], next.added = &next, later(p.added, int64(rows.Len()))
		if sum.Empty() {
			continue
		}
		// A repair must find the pieces that came before its deletes apart from those after.
		frozen := 0
		for stale := s.stale(p); stale && frozen < len(p.pieces) && p.pieces[frozen].deletes < s.deletes; {
			frozen++
		}
		kept := len(p.pieces) - absorbable(p.pieces, frozen)
		last, err := seal(ctx, sum, p.pieces[kept:], s.deletes)
		if err != nil {
			return err
		}
		next.setPieces(append(p.pieces[:kept:kept], last)...)
		next.addedAt = s.cutoff
		next.span = hull(p.span, sql.Range{Min: t.Time(rows.From), Max: t.Time(rows.To - 1)})
	}
	return nil
}

// dropSlowView drops a view that alone made an advance slow, since every query of the
// dataset has more to scan meanwhile.
func (a *advance) dropSlowView(took time.Duration) {
	const slow = 5 * time.Second
	for v, spent := range a.spent {
		if *spent > slow && *spent > took/2 && len(a.spent) > 1 {
			a.failed[v] = true
		}
	}
}

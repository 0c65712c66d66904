package build

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/lanternwatch/shardlog/internal/admit/budget"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/views/grid"
	"github.com/lanternwatch/shardlog/internal/query/views/meta"
	"github.com/lanternwatch/shardlog/internal/query/views/saved"
	"github.com/lanternwatch/shardlog/internal/query/views/state"
	"github.com/lanternwatch/shardlog/internal/query/views/tally"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// ErrRead is wrapped around an error of reading blocks or slices.
var ErrRead = errors.New("the rows for new panes could not be read")

// A TooManyBlocksError says that so many blocks did not fit in memory together.
type TooManyBlocksError struct{ Blocks int }

func (e *TooManyBlocksError) Error() string {
	return fmt.Sprintf("%d blocks do not fit in memory together", e.Blocks)
}

// Scan builds panes from slices and blocks, of which it holds so many at once. It returns the views
// that did not get all of their panes because a slice was unusable.
func (b *Builder) Scan(ctx context.Context, orders []Order, blocksAtOnce int) (unfinished []state.ViewID, err error) {
	// Views share their reading only if they have the same slices.
	for rest := b.accept(orders); len(rest) > 0 && err == nil; {
		var alike, others []*pane
		for i, same := 0, true; i < len(rest); i++ {
			if i > 0 && rest[i].target != rest[i-1].target {
				same = rest[i].target.Slices.Equal(rest[0].target.Slices)
			}
			if same {
				alike = append(alike, rest[i])
			} else {
				others = append(others, rest[i])
			}
		}
		rest, err = others, b.scanAlike(ctx, alike, max(blocksAtOnce, 1))
		for _, p := range alike {
			if p.unusable || errors.Is(err, saved.ErrUnusable) {
				unfinished = append(unfinished, p.View)
			}
		}
		if errors.Is(err, saved.ErrUnusable) {
			err = b.Slot.Acquire(ctx)
		}
	}
	return unfinished, err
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
			parts[i].Within = grid.Hull(parts[i].Within, p.Within)
		}
	}
	return parts, places
}

// sources is what a build has read.
type sources struct {
	slices   *saved.Reader
	outliers *block.Table // or nil
	// places numbers all of the build's blocks, and loaded has those from first on that are in memory now.
	places map[*shard.Block]int
	first  int
	loaded []engine.Block
	// common has the work that views share over each of the loaded parts.
	common map[scan.Part]commonWork
}

type commonWork struct {
	cube   *engine.Cube
	shared *engine.SharedScan
}

func (from *sources) blockOf(part scan.Part) (b engine.Block, isLoaded bool) {
	if at := from.places[part.Block] - from.first; at >= 0 && at < len(from.loaded) {
		return from.loaded[at], true
	}
	return b, false
}

func (b *Builder) scanAlike(ctx context.Context, panes []*pane, blocksAtOnce int) error {
	var results []saved.ResultID
	var fields []string
	for i, p := range panes {
		if i == 0 || p.target != panes[i-1].target {
			results, fields = append(results, p.target.Result), meta.AppendStored(fields, p.target.Plan.Fields)
		}
	}
	slices.Sort(fields)
	fields = slices.Compact(fields)
	recipes := b.planRecipes(panes, panes[0].target.Slices)
	parts, places := partsToLoad(recipes)
	b.NoteParts(parts, len(results))
	tiled := make([]*meta.Recipe, len(recipes))
	for i, r := range recipes {
		tiled[i] = r.Recipe
	}
	reader, err := b.Store.Read(ctx, b.Job, b.Slot, b.Draft.Snapshots(), tiled, results, fields)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrRead, err)
	}
	defer reader.Close()
	b.NoteWork(reader.Bytes, 0)
	outliers, err := b.Draft.SortedOutliers(timesOf(panes), fields)
	for first := 0; err == nil && (first == 0 || first < len(parts)); first += blocksAtOnce {
		from := &sources{slices: reader, outliers: outliers, places: places, first: first}
		err = b.scanBatch(ctx, panes, from, parts[first:min(first+blocksAtOnce, len(parts))], fields, len(results))
	}
	if err != nil {
		return err
	}
	for _, p := range panes {
		if len(p.from.Tiles) > 0 {
			p.Note(tally.SliceRead)
		} else {
			p.Note(tally.PaneBuilt)
		}
	}
	b.insert(slices.DeleteFunc(slices.Clone(panes), func(p *pane) bool { return p.unusable }), tally.PaneBuilt)
	return nil
}

// scanBatch loads some blocks, and gives the panes of so many views their rows of them.
func (b *Builder) scanBatch(ctx context.Context, panes []*pane, from *sources, batch []scan.Part, fields []string, views int) error {
	const urgency = 32 // A query may be waiting, so even a little work is worth sharing out.
	b.Slot.Release()
	loaded, bytes, err := b.Scanner.Load(ctx, b.Job, batch, fields)
	if errors.Is(err, budget.ErrTooLarge) && len(batch) > 1 {
		return &TooManyBlocksError{len(batch)}
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrRead, err)
	}
	defer func() { _ = b.Job.Memory.Grow(-bytes) }() // Shrinking cannot fail.
	if err := b.Slot.Acquire(ctx); err != nil {
		return err
	}
	from.loaded = loaded
	tasks := make([]state.Task, len(panes))
	// One cell after another, so that its rows stay in the processor's cache.
	for i, p := range slices.SortedStableFunc(slices.Values(panes), func(a, b *pane) int { return grid.Compare(a.Times(), b.Times()) }) {
		tasks[i] = state.Task{View: p.View, Run: func(ctx context.Context, sum *engine.Partial) error { return b.fill(ctx, p, from, sum) }}
	}
	rows := from.slices.Bytes
	for _, part := range batch {
		rows += part.Rows() * int64(views)
	}
	if err := b.shareWork(panes, from, urgency*rows); err != nil {
		return err
	}
	return b.Draft.RunTasks(tasks, urgency*rows)
}

func (b *Builder) shareWork(panes []*pane, from *sources, rows int64) error {
	byRecipe := map[*recipe][]*pane{}
	for _, p := range panes {
		byRecipe[p.from] = append(byRecipe[p.from], p)
	}
	var parts []scan.Part
	var readers [][]*pane
	for r := range byRecipe {
		for _, part := range r.parts {
			if _, isLoaded := from.blockOf(part); isLoaded && b.Scanner.MayPayForCube(part.Rows()) {
				parts, readers = append(parts, part), append(readers, byRecipe[r])
			}
		}
	}
	common := make([]commonWork, len(parts))
	err := b.Draft.Together(len(parts), rows, func(ctx context.Context, i int) (err error) {
		c, part := &common[i], parts[i]
		loaded, _ := from.blockOf(part)
		c.cube, err = engine.NewCube(ctx, sql.Map(readers[i], func(p *pane) *sql.Plan { return p.target.Plan }), loaded, part.Within, b.Draft.SmallCubes)
		var others []*engine.Shared
		for _, p := range readers[i] {
			if !c.cube.Answers(p.target.Plan) {
				others = append(others, b.Draft.Shared(p.View))
			}
		}
		if err == nil {
			c.shared, err = engine.ShareScan(ctx, others, loaded, part.Within, part.Rows(), b.Draft.SmallCubes)
		}
		return err
	})
	from.common = map[scan.Part]commonWork{}
	for i, part := range parts {
		from.common[part] = common[i]
	}
	return err
}

// fill gives a new pane its rows of the loaded blocks. With the first batch it gets those of its slices too.
func (b *Builder) fill(ctx context.Context, p *pane, from *sources, sum *engine.Partial) (err error) {
	span := sql.NoTime
	if from.first == 0 {
		span, err = from.slices.AddTo(ctx, sum, b.Draft.Shared(p.View), p.target.Result, p.from.Tiles)
	}
	if errors.Is(err, saved.ErrUnusable) || p.unusable {
		p.unusable = true
		return nil
	}
	for i := 0; i < len(p.from.parts) && err == nil; i++ {
		part := p.from.parts[i]
		common := from.common[part]
		if common.shared.HasStatesFor(sum) {
			p.Note(tally.PaneShared)
			b.Draft.Counts.Add(tally.PaneShared, 1)
		}
		if common.cube.Answers(p.target.Plan) {
			p.Note(tally.PaneFromCube)
			err, span = sum.ScanCube(ctx, common.cube), grid.Hull(span, part.Within)
		} else if loaded, isLoaded := from.blockOf(part); isLoaded {
			err, span = sum.ScanShared(ctx, common.shared, loaded, part.Within), grid.Hull(span, part.Within)
		}
	}
	if t := from.outliers; t != nil && from.first == 0 && err == nil {
		if rows := t.RowsBetween(p.Times().Min, p.Times().Max); rows.Len() > 0 {
			err, span = sum.Scan(ctx, state.BlockOf(t), p.Times()),
				grid.Hull(span, sql.Range{Min: t.Time(rows.From), Max: t.Time(rows.To - 1)})
		}
	}
	if err != nil {
		return err
	}
	return p.Fill(ctx, sum, span)
}

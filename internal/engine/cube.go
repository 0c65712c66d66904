package engine

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine/agg"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
	"github.com/lanternwatch/shardlog/internal/sql"
)

const (
	// Making a cube costs about as much as minCubePlans scans, and each dimension as much as minDimensionPlans.
	minCubePlans, minDimensionPlans = 12, 3
	// A dimension has at most maxDimensionCodes, and a class minClassRows on average.
	maxDimensions, maxDimensionCodes, minClassRows = 6, 1024, 12
	// maxCubeStates keeps a cube to some megabytes, so that like a scan's scratch space it is charged to no budget.
	maxCubeStates = 1 << 16
)

// A Cube stands for some rows of a block, for many plans at once. Rows that agree in some few-valued
// fields, its dimensions, form a class. It has one row of each class, and the class's counts, sums and extremes.
//
// A plan that reads the dimensions alone in its filters and keys is evaluated on those rows just as on any, and
// merges each one's states where it would add its values. So a cube gives no operator or aggregate a second meaning.
// It is immutable.
type Cube struct {
	dimensions []string
	span       sql.Range
	classes    *block.Table
	measures   map[cubeMeasure]agg.Aggregator
	// needs has those of the plans that it was made for, unless no cube can answer one.
	needs map[*sql.Plan]*cubeNeeds
}

// A cubeMeasure is a state that aggregates can be merged from.
type cubeMeasure struct {
	function sql.AggFunc
	field    string
}

func measureOf(call *sql.Agg) (m cubeMeasure, ok bool) {
	if call.Weight != nil {
		return m, false
	}
	switch call.Func {
	case sql.AggCountRows:
		return cubeMeasure{function: call.Func}, true
	case sql.AggAvg:
		return cubeMeasure{sql.AggSum, call.Arg.Name}, call.Arg.Op == sql.OpSlot
	case sql.AggCount, sql.AggSum, sql.AggMin, sql.AggMax:
		return cubeMeasure{call.Func, call.Arg.Name}, call.Arg.Op == sql.OpSlot
	}
	return m, false
}

// cubeNeeds is what a cube must have to answer a plan.
type cubeNeeds struct {
	dimensions []string
	measures   []cubeMeasure
}

// cubeNeedsOf reports false if no cube of a span of time can answer the plan.
func cubeNeedsOf(plan *sql.Plan, span sql.Range) (needs cubeNeeds, ok bool) {
	exprs := append(slices.Clip(plan.Keys), plan.Filter)
	for _, call := range plan.Aggs {
		m, ok := measureOf(call)
		if !ok {
			return needs, false
		}
		needs.measures, exprs = append(needs.measures, m), append(exprs, call.Filter)
	}
	memo := vector.NewMemo(slices.DeleteFunc(exprs, func(e *sql.Expr) bool { return e == nil })...)
	slots, readsTime := memo.Reads(span)
	for _, slot := range slots {
		needs.dimensions = append(needs.dimensions, plan.Fields[slot])
	}
	derived := slices.ContainsFunc(plan.Fields, func(name string) bool {
		_, isDerived := sql.DerivedOf(name)
		return isDerived
	})
	return needs, plan.Grouped && plan.Pass == nil && !readsTime && !derived
}

func (n *cubeNeeds) within(dimensions []string) bool {
	return !slices.ContainsFunc(n.dimensions, func(name string) bool { return !slices.Contains(dimensions, name) })
}

// holdsOnlyNumbers reports whether an aggregate of a field can raise no warning, which would belong to one plan.
func holdsOnlyNumbers(h *block.Header, field string) bool {
	for i, end := h.Find(field); i < end; i++ {
		if kind := h.Info(i).Kind; kind != block.Int && kind != block.Float {
			return false
		}
	}
	return true
}

// valuesOf guesses how many a field has, or reports false if it can't be a dimension.
func valuesOf(h *block.Header, field string) (values int, few bool) {
	const sparseValues = 16 // Such integers as codes of status leave most of their range unused.
	for i, end := h.Find(field); i < end; i++ {
		info := h.Info(i)
		span := uint64(info.MaxInt - info.MinInt)
		if info.Kind == block.Float || info.Entries > maxDimensionCodes || span > maxDimensionCodes {
			return 0, false
		}
		values += info.Entries + min(int(span), sparseValues)
	}
	return values + 1, true
}

// NewCube returns one of the rows that Scan would take of b, for as many of the plans as pays. It
// returns nil if none does. With hurry it makes cubes of a few rows for a few plans too.
func NewCube(ctx context.Context, plans []*sql.Plan, b Block, within sql.Range, hurry bool) (*Cube, error) {
	span := within.Intersect(sql.Range{Min: b.Header.MinTime, Max: b.Header.MaxTime})
	leastPlans, leastUses, classRows := minCubePlans, minDimensionPlans, minClassRows
	if hurry {
		leastPlans, leastUses, classRows = 1, 1, 2
	}
	if span.Empty() || len(plans) < leastPlans {
		return nil, nil
	}
	var all []cubeNeeds
	uses, byPlan := map[string]int{}, make(map[*sql.Plan]*cubeNeeds, len(plans))
	for _, plan := range plans {
		needs, ok := cubeNeedsOf(plan, span)
		if ok && !slices.ContainsFunc(needs.measures, func(m cubeMeasure) bool { return m.function > sql.AggCount && !holdsOnlyNumbers(b.Header, m.field) }) {
			all, byPlan[plan] = append(all, needs), &needs
			for _, name := range needs.dimensions {
				uses[name]++
			}
		}
	}
	worth := map[string]float64{}
	for name, n := range uses {
		if values, few := valuesOf(b.Header, name); few && n >= leastUses {
			worth[name] = float64(n) / float64(values)
		}
	}
	dimensions := slices.SortedFunc(maps.Keys(worth), func(a, b string) int { return cmp.Compare(worth[b], worth[a]) })
	// Fields go together in ways that no header tells, so dimensions are dropped until the classes are few.
	for n := min(len(dimensions), maxDimensions); n >= 0; n-- {
		all = slices.DeleteFunc(all, func(needs cubeNeeds) bool { return !needs.within(dimensions[:n]) })
		if len(all) < leastPlans {
			break
		}
		c := &Cube{dimensions: dimensions[:n:n], span: span, needs: byPlan, measures: map[cubeMeasure]agg.Aggregator{}}
		if err := c.fill(ctx, all, b, classRows); err != nil || c.classes != nil {
			return c, err
		}
	}
	return nil, nil
}

// plan returns one whose keys are the dimensions, and gives the cube a state for each of its aggregates.
func (c *Cube) plan(all []cubeNeeds) *sql.Plan {
	env := &agg.Env{Plan: &sql.Plan{Grouped: true, Counted: true}}
	plan := env.Plan
	field := func(name string) *sql.Expr {
		slot := len(plan.Fields)
		plan.Fields = append(plan.Fields, name)
		return &sql.Expr{Op: sql.OpSlot, Name: name, Slot: slot, Slots: []int{slot}}
	}
	for _, name := range c.dimensions {
		plan.Keys = append(plan.Keys, field(name))
	}
	c.measures[cubeMeasure{function: sql.AggCountRows}] = new(agg.RowCounter)
	for _, needs := range all {
		for _, m := range needs.measures {
			if c.measures[m] == nil {
				plan.Aggs = append(plan.Aggs, &sql.Agg{Func: m.function, Arg: field(m.field)})
				c.measures[m] = agg.New(env, len(plan.Aggs)-1)
			}
		}
	}
	return plan
}

// fill leaves c.classes nil if there are none, or if they have fewer than classRows each.
func (c *Cube) fill(ctx context.Context, all []cubeNeeds, b Block, classRows int) error {
	plan := c.plan(all)
	s := vector.NewScanner(ctx, b, plan.Fields, c.span)
	defer s.Release()
	// A memo that forgets a class only makes two of it.
	memo, seen, few := vector.NewMemo(plan.Keys...), 0, true
	var firstRows []uint32
	s.EachChunk(nil, false, func(rows vector.Selection) bool {
		memo.Classify(s, rows, &s.GroupOf, func(fresh vector.Selection) {
			for _, r := range fresh {
				s.GroupOf[r], firstRows = uint32(len(firstRows)), append(firstRows, uint32(s.Base+int(r)))
			}
		})
		seen += len(rows)
		few = len(firstRows) <= min(s.RowCount(), 3*(seen+4*vector.ChunkRows))/classRows && len(firstRows)*len(c.measures) <= maxCubeStates
		if !few || s.Err != nil {
			return false
		}
		s.OneGroup = s.Alike
		taken := s.Taken
		for _, a := range c.measures {
			a.Grow(len(firstRows))
			a.Add(s, rows, &s.GroupOf)
			s.Taken = taken
		}
		return true
	})
	if !few || s.Err != nil {
		return s.Err
	}
	var classes block.Appender
	if err := classes.Append([]block.Selection{{Header: b.Header, Columns: b.Columns, Rows: firstRows}}, c.dimensions); err != nil {
		return err
	}
	c.classes = classes.Table()
	return nil
}

// Answers reports whether ScanCube can take the cube, which may be nil, for a partial of one of the plans that it was made for.
func (c *Cube) Answers(plan *sql.Plan) bool {
	if c == nil {
		return false
	}
	needs := c.needs[plan]
	return needs != nil && needs.within(c.dimensions) && !slices.ContainsFunc(needs.measures, func(m cubeMeasure) bool { return c.measures[m] == nil })
}

// ScanCube adds the rows that a cube stands for. It must answer the partial's plan.
func (p *Partial) ScanCube(ctx context.Context, c *Cube) error {
	return p.scanThrough(ctx, Block{Header: c.classes.Header, Columns: c.classes}, sql.AllTime, func(i int, own agg.Aggregator) agg.Aggregator {
		m := cubeMeasure{function: sql.AggCountRows}
		if i < len(p.plan.Aggs) {
			m, _ = measureOf(p.plan.Aggs[i])
		}
		return classMerger{own, c.measures[m]}
	})
}

// A classMerger takes each row for a class, and adds that class's state.
type classMerger struct {
	agg.Aggregator
	classes agg.Aggregator
}

func (m classMerger) Add(s *vector.Scanner, rows vector.Selection, groupOf *vector.PerRow) {
	agg.AddClassStates(m.Aggregator, m.classes, s, rows, groupOf)
}

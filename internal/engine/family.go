package engine

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/engine/agg"
	"github.com/lanternwatch/shardlog/internal/engine/dict"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// This file aggregates rows once for those of a shared scan's plans that have the same keys.

const (
	// A family takes a block for minFamily plans or more, if they want each of its rows leastOverlap times on average.
	minFamily, leastOverlap = 3, 2.5
	// Each plan merges about a state for each group and filter. That must cost less than a block of at least tellingRows, at rowsPerState rows for each.
	rowsPerState, tellingRows = 8, 1 << 20
	// Values that no dictionary has are written out for each class. A measure takes no more blocks once it has maxOwnValues.
	maxOwnValues = 1 << 12
)

// A family has the groups of the rows that any of its plans wants.
type family struct {
	// first is the plan whose slots the keys have.
	first   *Shared
	members []*member
	// measures begins with the count of rows. plan has their aggregates, and env is theirs and the keys'.
	measures     []*sharedMeasure
	plan         *sql.Plan
	dictionaries dict.BySlot
	env          agg.Env
	keys         agg.Interner
	// layouts begins with the one that has all members.
	layouts []*layout
	// tooMany is set once the groups are.
	tooMany bool
}

// A sharedMeasure is an aggregate that some of a family's plans have.
type sharedMeasure struct {
	identity string
	// call and dictionary are those of the first such plan. filter is nil unless the call has one.
	call       *sql.Agg
	dictionary *Dictionary
	filter     *selected
	members    []*member
	states     agg.Aggregator
	layout     *layout
	// wanted is set if it takes the latest block.
	wanted bool
	// encoded has the states of each of the layout's classes, once they are sealed.
	encoded [][]byte
}

// aggregatesFields reports whether each of a plan's aggregates takes a field's values as they are. A block's header then tells whether it could warn.
func aggregatesFields(plan *sql.Plan) bool {
	return !slices.ContainsFunc(plan.Aggs, func(call *sql.Agg) bool {
		if call.Arg != nil {
			if _, isDerived := sql.DerivedOf(call.Arg.Name); isDerived || call.Arg.Op != sql.OpSlot || call.Arg.IsTime() {
				return true
			}
		}
		return call.Weight != nil || call.Of != 0 || !agg.TakesClasses(call) && !agg.IsPercentile(call)
	})
}

// isQuiet reports whether the measure can take a block, and raises no warning over it.
func (w *sharing) isQuiet(m *sharedMeasure) bool {
	switch m.call.Func {
	case sql.AggCountRows, sql.AggCount, sql.AggApproxCountDistinct:
	case sql.AggCountDistinct:
		_, few := valuesOf(w.block.Header, m.call.Arg.Name)
		hasRoom := m.dictionary != nil && !m.dictionary.Closed()
		if !w.hurry && (!few && !hasRoom || m.states != nil && agg.OwnValues(m.states) > maxOwnValues) {
			return false
		}
	default:
		if !holdsOnlyNumbers(w.block.Header, m.call.Arg.Name) {
			return false
		}
	}
	return m.filter == nil || w.evaluate(m.filter)
}

// isSmall reports whether the measure's state is a number or two. Those take all of the family's rows, and share one layout.
func (m *sharedMeasure) isSmall() bool {
	_, small := measureOf(m.call)
	return small
}

var countRows = &sql.Agg{Func: sql.AggCountRows}

// join makes a plan a member, before the first block.
func (f *family) join(m *member, filterOf func(*sql.Plan, *sql.Expr) *selected) {
	m.family, m.index, f.members = f, len(f.members), append(f.members, m)
	var key []byte
	measureFor := func(call *sql.Agg) *sharedMeasure {
		// A mean keeps the state of a sum, and all of a function's percentiles keep the same.
		function, _ := agg.StoredAs(call)
		key = appendIdentity(append(key[:0], byte(function), byte(vector.OneIf(call.Desc))), call.Arg, call.Filter)
		if call.Func == sql.AggCountDistinct {
			key = m.appendDictionary(key, call.Arg)
		}
		at := slices.IndexFunc(f.measures, func(other *sharedMeasure) bool { return other.identity == string(key) })
		if at < 0 {
			at, f.measures = len(f.measures), append(f.measures, &sharedMeasure{identity: string(key), call: call})
			if call.Filter != nil {
				f.measures[at].filter = filterOf(m.plan, call.Filter)
			}
			if call.Func == sql.AggCountDistinct {
				f.measures[at].dictionary = m.dictionaries.For(call.Arg)
			}
		}
		f.measures[at].members = append(f.measures[at].members, m)
		return f.measures[at]
	}
	rows := measureFor(countRows)
	m.measures = append(sql.Map(m.plan.Aggs, measureFor), rows)
}

// begin makes the states, once the family is to have rows. Each aggregate gets a slot of its own.
func (f *family) begin(budget Budget) {
	keys := f.first.plan
	f.plan = &sql.Plan{Grouped: true, Counted: keys.Counted, Fields: slices.Clip(keys.Fields)}
	f.env = agg.Env{Plan: f.plan, Dictionaries: &f.dictionaries, Budget: budget, State: f}
	if d := f.first.dictionaries.For(keys.Keys...); d != nil {
		f.dictionaries.Add(keys.Keys[0].Slot, d)
	}
	f.keys, f.layouts = agg.NewInterner(&f.env, keys.Keys...), []*layout{newLayout(f.members)}
	for i, m := range f.measures {
		call := *m.call
		if call.Arg != nil {
			arg, slot := *call.Arg, len(f.plan.Fields)
			arg.Slot, arg.Slots = slot, []int{slot}
			call.Arg, f.plan.Fields = &arg, append(f.plan.Fields, arg.Name)
			if m.dictionary != nil {
				f.dictionaries.Add(slot, m.dictionary)
			}
		}
		call.Filter, f.plan.Aggs = nil, append(f.plan.Aggs, &call)
		m.states, m.layout = agg.New(&f.env, i), f.layouts[0]
		if !m.isSmall() {
			m.layout = newLayout(m.members)
			f.layouts = append(f.layouts, m.layout)
		}
	}
}

// Size is the memory of the keys and the states.
func (f *family) Size() int {
	bytes := f.keys.Size()
	for _, l := range f.layouts {
		bytes += l.size()
	}
	for _, m := range f.measures {
		if m.states != nil {
			bytes += m.states.Size()
		}
	}
	return bytes
}

// aggregate gives the block to each family for which that pays.
func (w *sharing) aggregate() error {
	takers := map[*family][]*member{}
	var filters []*selected
	for _, f := range w.families {
		takers[f] = w.paying(w.candidates(f))
		for _, m := range takers[f] {
			if !slices.Contains(filters, m.filter) {
				filters = append(filters, m.filter)
			}
		}
	}
	if filters == nil {
		return nil
	}
	used := w.divide(filters)
	for _, f := range w.families {
		members := slices.DeleteFunc(takers[f], func(m *member) bool { return !slices.Contains(used, m.filter) })
		members = w.paying(members)
		if members != nil {
			if err := w.give(f, members); err != nil {
				return err
			}
		}
	}
	return nil
}

// candidates returns the members whose rows a family could take.
func (w *sharing) candidates(f *family) []*member {
	members := slices.DeleteFunc(slices.Clone(f.members), func(m *member) bool { return !m.wants })
	if f.tooMany || len(members) < minFamily-vector.OneIf(w.hurry) {
		return nil
	}
	return slices.DeleteFunc(members, func(m *member) bool {
		return !w.evaluate(m.filter) || slices.ContainsFunc(m.measures, func(of *sharedMeasure) bool { return !w.isQuiet(of) })
	})
}

// paying returns the members, or nil if they had better scan apart. It leaves their rows in w.wanted.
func (w *sharing) paying(members []*member) []*member {
	if len(members) < minFamily-vector.OneIf(w.hurry) {
		return nil
	}
	apart := 0
	for _, m := range members {
		apart += m.filter.count
	}
	if together := w.unite(members); together == 0 || !w.hurry && float64(apart) < leastOverlap*float64(together) {
		return nil
	}
	return members
}

// give has a family take the rows in w.wanted for some of its members, unless its keys are at fault.
func (w *sharing) give(f *family, members []*member) error {
	if f.plan == nil {
		f.begin(w.budget)
	}
	// Kernels are quickest on rows without gaps, so a few that nobody wants are taken too.
	var filter vector.Predicate
	rows := w.wanted.Count()
	if !isMost(rows, w.rows) {
		filter = vector.Among(w.wanted)
	}
	if !w.group(f, filter, len(members)) {
		return f.env.Err
	}
	for _, m := range f.measures {
		m.wanted = false
	}
	for _, m := range members {
		m.taken, m.any = true, m.any || m.filter.count > 0
		for _, of := range m.measures {
			of.wanted = true
		}
	}
	for _, l := range f.layouts {
		l.bind(w.strata, max(f.keys.Own.Len(), 1), rows)
	}
	for _, m := range f.measures {
		m.states.Bind()
	}
	s := vector.NewScanner(w.Context, w.block, f.plan.Fields, w.within)
	defer s.Release()
	s.Account, s.OneGroup = &f.env, false
	s.EachChunk(filter, false, func(rows vector.Selection) bool {
		w.addChunk(f, s, rows)
		return f.env.Charge(0)
	})
	if s.Warnings != 0 {
		f.env.Fail(errors.New("an aggregate that plans share has raised a warning"))
	}
	return cmp.Or(s.Err, f.env.Err)
}

func isMost(some, of int) bool { return 4*some >= 3*of }

// group sets w.groupOf, and reports whether it could. It gives up as soon as the groups are too many.
func (w *sharing) group(f *family, filter vector.Predicate, members int) bool {
	w.groupOf = slices.Grow(w.groupOf[:0], w.rows+vector.ChunkRows)[:w.rows+vector.ChunkRows]
	if len(f.first.plan.Keys) == 0 {
		clear(w.groupOf)
		return true
	}
	most := max(w.rows, tellingRows) / (rowsPerState * min(members, len(w.strata)))
	f.keys.Bind()
	return w.step(f.first.plan, filter, func(s *vector.Scanner, rows vector.Selection) bool {
		numbered := f.keys.Number(s, rows, (*vector.PerRow)(w.groupOf[s.Base:]))
		f.tooMany = f.keys.Own.Len() > most
		return numbered && f.env.Charge(0) && !f.tooMany
	})
}

func (w *sharing) addChunk(f *family, s *vector.Scanner, rows vector.Selection) {
	for _, l := range f.layouts {
		taken := s.Taken
		own := l.number(s, rows, (*[vector.ChunkRows]uint8)(w.stratumOf[s.Base:]), (*vector.PerRow)(w.groupOf[s.Base:]), &w.stateOf)
		for _, m := range f.measures {
			if m.layout != l || !m.wanted || len(own) == 0 || s.Err != nil {
				continue
			}
			before, passed := s.Taken, own
			if m.filter != nil {
				passed = s.Among(m.filter.rows, own)
			}
			m.states.Grow(l.states)
			if len(passed) > 0 {
				m.states.Add(s, passed, &w.stateOf)
			}
			s.Taken = before
		}
		s.Taken = taken
	}
}

// seal encodes each measure's states by class, and lets go of them.
func (f *family) seal(ctx context.Context, s *SharedScan) error {
	for i := 0; f.plan != nil && i < len(f.measures); i++ {
		m := f.measures[i]
		m.states.Grow(m.layout.states)
		m.encoded = make([][]byte, len(m.layout.classes))
		var bytes int64
		for i, c := range m.layout.classes {
			if len(c.states) > 0 && slices.ContainsFunc(m.members, c.has) {
				m.encoded[i] = agg.AppendGroups(nil, m.states, c.states, f.plan.Counted)
				bytes += int64(cap(m.encoded[i]))
			}
			f.env.Fail(sql.Pause(ctx))
		}
		m.states = nil
		if s.budget != nil {
			s.charged += bytes
			f.env.Fail(s.budget.Grow(bytes))
		}
		if !f.env.Charge(0) {
			return f.env.Err
		}
	}
	return nil
}

// mergeFamily adds the states of a member's classes.
func (g *groups) mergeFamily(ctx context.Context, m *member) {
	numbers := g.adopt(m)
	var ids []uint32
	for i, a := range g.aggregates {
		a.Grow(g.len())
		of := m.measures[i]
		for at, c := range of.layout.classes {
			if len(c.states) == 0 || !c.has(m) {
				continue
			}
			g.env.Fail(ctx.Err())
			if !g.env.Charge(0) {
				return
			}
			ids = ids[:0]
			for _, group := range c.groups {
				ids = append(ids, numbers[group])
			}
			in := &agg.Input{Reader: *wire.NewReader(of.encoded[at]), Trusted: true, Shared: true, Counted: m.plan.Counted}
			a.Merge(in, ids)
			if in.Done() != nil {
				g.env.Fail(ErrMalformed)
			}
		}
	}
	g.env.Charge(0)
}

// adopt gives a number here to each of a family's groups in which a member has rows.
func (g *groups) adopt(m *member) (numbers []uint32) {
	f := m.family
	if !g.keyed() {
		return onlyGroup
	}
	numbers = make([]uint32, f.keys.Own.Len())
	var present []uint32
	var keys []byte
	for _, c := range f.layouts[0].classes {
		for i := 0; i < len(c.groups) && c.has(m); i++ {
			if group := c.groups[i]; numbers[group] == 0 {
				numbers[group], present, keys = 1, append(present, group), wire.AppendBytes(keys, f.keys.Own.Key(group))
			}
		}
	}
	g.ids = g.table.Merge(&agg.Input{Reader: *wire.NewReader(append(wire.AppendUvarint(nil, len(present)), keys...)), Trusted: true, Shared: true}, g.ids)
	if len(g.ids) != len(present) {
		g.env.Fail(ErrMalformed)
		return nil
	}
	for i, group := range present {
		numbers[group] = g.ids[i]
	}
	return numbers
}

package engine

import (
	"cmp"
	"context"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/engine/agg"
	"github.com/lanternwatch/shardlog/internal/engine/dict"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A Tabulation orders one table of Classes.
type Tabulation struct {
	// Keys are numbered in this order, so tables that begin alike share that work.
	Keys []ClassKey
	// Width is that of the cells of time, which start at its multiples. With zero, all rows have the time Start.
	Width, Start int64
	// Only, if set, leaves out the events that lack that field.
	Only string
	// Measures have no filter, no weight and no derived slot. StoredAs gives each its own function.
	Measures []*sql.Agg
	// The table is given up once it has more classes than MaxClasses, and a measure once it takes more memory than MaxBytes.
	MaxClasses, MaxBytes int
}

// A Tabulator makes several tables of classes of the same events. It is for one goroutine at a time.
type Tabulator struct {
	Tables []*Table
	// MaxBytes, if set, bounds the memory of all tables together. The largest is given up to keep it so.
	MaxBytes int

	env    agg.Env
	coders []*keyCoder
	root   classNode
	// scans counts the blocks so far.
	scans int
}

// A Table is one that a Tabulator is making.
type Table struct {
	Tabulation
	// node is nil once the table has been given up, and so is a measure's state.
	node   *classNode
	events agg.RowCounter
	states []agg.Aggregator
	// bytes is the memory that it took when it last grew.
	bytes int
}

// NewTabulator returns one that has a table for each order.
func NewTabulator(orders []Tabulation) *Tabulator {
	t := &Tabulator{}
	t.env = agg.Env{Plan: &sql.Plan{Grouped: true, Counted: true}, Dictionaries: new(dict.BySlot), State: new(agg.RowCounter)}
	plan := t.env.Plan
	uses := map[string]int{}
	for _, order := range orders {
		for _, key := range order.Keys {
			uses[key.Field]++
		}
	}
	for _, order := range orders {
		table := &Table{Tabulation: order, node: t.nodeOf(order, uses)}
		for _, m := range order.Measures {
			const anyWarning = 1
			plan.Aggs = append(plan.Aggs, &sql.Agg{Func: m.Func, Arg: t.withOwnSlots(m.Arg), Warn: anyWarning})
			table.states = append(table.states, agg.New(&t.env, len(plan.Aggs)-1))
		}
		t.Tables = append(t.Tables, table)
	}
	return t
}

// withOwnSlots returns an expression of another plan as one of the tabulator's.
func (t *Tabulator) withOwnSlots(e *sql.Expr) *sql.Expr {
	own, plan := *e, t.env.Plan
	own.Args, own.Slots = sql.Map(e.Args, t.withOwnSlots), nil
	if e.Op == sql.OpSlot {
		if !slices.Contains(plan.Fields, e.Name) {
			plan.Fields = append(plan.Fields, e.Name)
		}
		own.Slot = slices.Index(plan.Fields, e.Name)
		own.Slots = []int{own.Slot}
	}
	for _, arg := range own.Args {
		own.Slots = append(own.Slots, arg.Slots...)
	}
	slices.Sort(own.Slots)
	own.Slots = slices.Compact(own.Slots)
	return &own
}

func (t *Tabulator) slot(field string) *sql.Expr {
	return t.withOwnSlots(&sql.Expr{Op: sql.OpSlot, Name: field})
}

// nodeOf returns the node with a table's classes. Events are left out only past the nodes that earlier tables have anyway.
// uses counts the tables that have each field as a key.
func (t *Tabulator) nodeOf(order Tabulation, uses map[string]int) *classNode {
	coders := sql.Map(order.Keys, func(key ClassKey) *keyCoder { return t.coder(key, 0) })
	own := len(coders)
	for own > 0 && uses[coders[own-1].Field] == 1 {
		own--
	}
	if len(coders)-own > 1 {
		group := &keyCoder{group: newKeyGroup(coders[own:])}
		coders = append(coders[:own], group)
	}
	if order.Width != 0 {
		coders = append(coders, t.coder(ClassKey{}, order.Width))
	}
	n := &t.root
	for ; len(coders) > 0 && n.find(coders[0], "") != nil; coders = coders[1:] {
		n = n.find(coders[0], "")
	}
	if order.Only != "" {
		n = n.child(nil, t.slot(order.Only))
	}
	for _, coder := range coders {
		n = n.child(coder, nil)
	}
	n.users++
	return n
}

func (t *Tabulator) coder(key ClassKey, width int64) *keyCoder {
	for _, c := range t.coders {
		if c.width == width && c.Equal(key) {
			return c
		}
	}
	c := &keyCoder{ClassKey: key, width: width, known: map[value.Value]uint32{}, ranges: make([]uint32, len(key.Cuts)+1)}
	if width == 0 {
		c.slot = t.slot(key.Field)
		c.memo = vector.NewMemo(c.slot)
		c.memo.MaySetOthers = key.Detail == Values // Other keys ask the memo only for the rows that they have not numbered.
	}
	t.coders = append(t.coders, c)
	return c
}

// Scan adds the rows of b that are within a range, and not hidden, to some of the tables.
func (t *Tabulator) Scan(ctx context.Context, b Block, within sql.Range, tables []*Table) error {
	return t.scan(ctx, b, within, tables, func(_ int, own agg.Aggregator) agg.Aggregator { return own })
}

// ScanClasses adds the classes whose rows are within a range. They must be at least as fine as a table's own, and their States go by its measures.
func (t *Tabulator) ScanClasses(ctx context.Context, c *Classes, within sql.Range, table *Table) error {
	return t.scan(ctx, c.Block, within, []*Table{table}, func(measure int, own agg.Aggregator) agg.Aggregator {
		adder := agg.ClassAdder{Aggregator: own, Events: c.Events}
		if measure >= 0 {
			adder.States = c.States[measure]
		}
		return adder
	})
}

// scan adds to each aggregator through its stand-in. The count of events is measure -1.
func (t *Tabulator) scan(ctx context.Context, b Block, within sql.Range, tables []*Table, standIn func(measure int, own agg.Aggregator) agg.Aggregator) error {
	if !within.Overlaps(b.Header.MinTime, b.Header.MaxTime) {
		return nil
	}
	s := vector.NewScanner(ctx, b, t.env.Plan.Fields, within)
	defer s.Release()
	for _, c := range t.coders {
		c.memo.Forget()
	}
	for _, table := range tables {
		for _, state := range table.states {
			if state != nil {
				state.Bind()
			}
		}
	}
	// A table has the whole block to itself, since the states of all together are far larger than a processor's cache.
	t.scans++
	defer t.root.release()
	for _, table := range tables {
		if table.node == nil || s.Err != nil {
			continue
		}
		pass := classPass{Scanner: s, scan: t.scans, shares: len(tables) > 1}
		s.EachChunk(nil, false, func(rows vector.Selection) bool {
			pass.all = rows
			if table.node.number(&pass) {
				table.add(s, standIn)
				t.keepWithinMemory()
			}
			s.Err = cmp.Or(s.Err, t.env.Err)
			return s.Err == nil && table.node != nil
		})
		if table.node != nil {
			table.node.noteNumbered(&pass)
		}
	}
	return s.Err
}

func (table *Table) add(s *vector.Scanner, standIn func(measure int, own agg.Aggregator) agg.Aggregator) {
	n, taken := table.node, s.Taken
	if n.len() > table.MaxClasses || n.overflows() {
		table.GiveUp()
		return
	}
	if len(n.rows) == 0 {
		return
	}
	s.OneGroup, table.bytes = n.len() == 1, n.bytes()
	s.GroupOf = *n.classes
	s.SetGrouped(n.rows)
	table.events.Grow(n.len())
	standIn(-1, &table.events).Add(s, n.rows, &s.GroupOf)
	for i, state := range table.states {
		if state == nil {
			continue
		}
		state.Grow(n.len())
		s.Warnings = 0
		standIn(i, state).Add(s, n.rows, &s.GroupOf)
		s.Taken = taken
		// A warning belongs to the queries that select its event, and only a scan can tell which those are.
		if s.Warnings != 0 || state.Size() > table.MaxBytes {
			table.GiveUpMeasure(i)
		} else {
			table.bytes += state.Size()
		}
	}
}

// Bytes is about the memory of all tables.
func (t *Tabulator) Bytes() (total int) {
	for _, table := range t.Tables {
		total += table.bytes
	}
	return total
}

func (t *Tabulator) keepWithinMemory() {
	total := t.Bytes()
	for t.MaxBytes > 0 && total > t.MaxBytes {
		largest := slices.MaxFunc(t.Tables, func(a, b *Table) int { return cmp.Compare(a.bytes, b.bytes) })
		total -= largest.bytes
		largest.GiveUp()
	}
}

// GiveUp stops the making of the table.
func (table *Table) GiveUp() {
	table.node.leave()
	table.node, table.events, table.bytes = nil, agg.RowCounter{}, 0
	clear(table.states)
}

// GiveUpMeasure stops the making of one measure.
func (table *Table) GiveUpMeasure(i int) { table.states[i] = nil }

// IsGivenUp reports whether the table was.
func (table *Table) IsGivenUp() bool { return table.node == nil }

// HasMeasure reports whether one is still being made.
func (table *Table) HasMeasure(i int) bool { return table.states[i] != nil }

// used returns the classes that have events, which a node that other tables share may have more than. Its result is never nil.
func (table *Table) used() []uint32 {
	used := make([]uint32, 0, len(table.events.Counts))
	for class, events := range table.events.Counts {
		if events > 0 {
			used = append(used, uint32(class))
		}
	}
	return used
}

// Events counts those of each class so far.
func (table *Table) Events() []uint64 {
	return sql.Map(table.used(), func(class uint32) uint64 { return table.events.Counts[class] })
}

// AppendStates encodes a measure for ReadStates, or reports that it has been given up.
func (table *Table) AppendStates(dst []byte, measure int) (_ []byte, ok bool) {
	state := table.states[measure]
	if state == nil {
		return dst, false
	}
	return agg.AppendStates(dst, state, table.used())
}

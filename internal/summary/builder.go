package summary

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/pool"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// maxSummaryBytes bounds a summary. The tables that come last in its set are left out to keep it so.
const maxSummaryBytes = 192 << 20

// A Builder makes one summary. It gives up any table or measure that would take too much memory, or that it can't make exactly. It is for one goroutine.
type Builder struct {
	// MostBytes may be set before the first input. A table is then left out if it is expected to take the summary past that, unless it is the first.
	MostBytes int64
	// MostMemory may be set likewise. The largest tables are given up to stay within it.
	MostMemory int

	set    Set
	times  sql.Range
	events int64
	hurry  bool

	// tabulator is made for the first input, since no table can have finer cells than that has. widths are by table.
	tabulator *engine.Tabulator
	widths    []int64
	// lacking are the tables that the latest summary could not supply.
	lacking []*engine.Table
}

// NewBuilder starts on a summary of a range of times that begins at a multiple of its length. That is expected
// to have about so many events once it is full. With hurry, tables have the finest cells, and are kept however few those are.
func NewBuilder(set Set, times sql.Range, expectedEvents int64, hurry bool) *Builder {
	return &Builder{set: set, times: times, events: expectedEvents, hurry: hurry}
}

// begin takes the first input's directory, or nil.
func (b *Builder) begin(first *Directory) error {
	if b.tabulator != nil {
		return nil
	}
	length := b.times.Max - b.times.Min + 1
	if b.times.Min < 0 || length <= 0 || b.times.Min%length != 0 {
		return errors.New("a summary's times must begin at a multiple of their length")
	}
	orders, err := tabulationsOf(b.set)
	if err != nil {
		return err
	}
	var bytes float64
	for i := range orders {
		least := int64(1)
		if first != nil {
			least = max(first.Tables[i].Width, 1)
		}
		if first != nil && length == value.Day && first.Times.Max-first.Times.Min+1 == value.Hour {
			least = value.Hour // The hours are kept, and have the finer cells.
		}
		width := b.set[i].widthIn(b.times, b.events, least, b.hurry)
		if more := bytes + b.set[i].bytesOf(float64(b.events)); i > 0 && b.MostBytes > 0 && more > float64(b.MostBytes) {
			width = 0
		} else if width != 0 {
			bytes = more
		}
		b.widths, orders[i].Start, orders[i].MaxClasses = append(b.widths, width), b.times.Min, int(min(2*mostClassesOf(b.events), mostClasses))
		if width != length {
			orders[i].Width = width
		}
	}
	b.tabulator = engine.NewTabulator(orders)
	b.tabulator.MaxBytes = b.MostMemory
	for i, t := range b.tabulator.Tables {
		if b.widths[i] == 0 {
			t.GiveUp()
		}
	}
	return nil
}

// tabulationsOf puts the keys that most tables have first.
func tabulationsOf(set Set) ([]engine.Tabulation, error) {
	uses := map[string]int{}
	for _, s := range set {
		for _, k := range s.Keys {
			uses[k.Field]++
		}
	}
	orders := make([]engine.Tabulation, len(set))
	for i, s := range set {
		orders[i] = engine.Tabulation{Keys: slices.Clone(s.Keys), Only: s.Only, MaxClasses: mostClasses, MaxBytes: mostMeasureBytes}
		slices.SortStableFunc(orders[i].Keys, func(a, b engine.ClassKey) int { return cmp.Compare(uses[b.Field], uses[a.Field]) })
		for _, m := range s.Measures {
			call, err := m.call()
			if err != nil {
				return nil, ErrUnreadable
			}
			orders[i].Measures = append(orders[i].Measures, call)
		}
	}
	return orders, nil
}

// AddBlock adds the rows of a block that are within a range and the summary's times, and are not hidden.
func (b *Builder) AddBlock(ctx context.Context, from engine.Block, within sql.Range) error {
	if err := b.begin(nil); err != nil {
		return err
	}
	b.giveUpLacking()
	return b.tabulator.Scan(ctx, from, within.Intersect(b.times), b.tabulator.Tables)
}

// AddSummary adds one of the same set, whose times are within the builder's. It reports false if that lacks some
// of the tables. Those are then given up, unless the caller calls AddLacking with all of that summary's rows, and then Supplied.
func (b *Builder) AddSummary(ctx context.Context, data []byte) (complete bool, err error) {
	d, err := ReadDirectory(data)
	if err != nil {
		return false, err
	}
	specs := Set(sql.Map(d.Tables, func(t Table) Spec { return *t.Spec }))
	if !b.times.Covers(d.Times.Min, d.Times.Max) || specs.Encode() != b.set.Encode() {
		return false, errors.New("a summary can be merged only into one of its own set that covers its times")
	}
	if err := b.begin(d); err != nil {
		return false, err
	}
	b.giveUpLacking()
	for i, table := range b.tabulator.Tables {
		switch from := &d.Tables[i]; {
		case table.IsGivenUp():
		case from.Width == 0 || b.widths[i]%from.Width != 0:
			b.lacking = append(b.lacking, table)
		case from.Classes > 0:
			if err := b.addTable(ctx, table, from, data); err != nil {
				return false, err
			}
		}
	}
	return len(b.lacking) == 0, nil
}

func (b *Builder) addTable(ctx context.Context, table *engine.Table, from *Table, data []byte) error {
	cut := func(s Section) []byte {
		return data[min(s.Offset, int64(len(data))):min(s.Offset+s.Length, int64(len(data)))]
	}
	rows, err := from.ReadRows(cut(from.Keys))
	states := make([]*engine.States, len(from.States))
	for m := 0; m < len(states) && err == nil; m++ {
		if !from.hasMeasure(m) {
			table.GiveUpMeasure(m)
		} else if table.HasMeasure(m) {
			states[m], err = from.ReadStates(m, cut(from.States[m]))
		}
	}
	if err != nil {
		return err
	}
	return b.tabulator.ScanClasses(ctx, rows.With(states), sql.AllTime, table)
}

// AddLacking is AddBlock for the tables that the latest summary lacked.
func (b *Builder) AddLacking(ctx context.Context, from engine.Block, within sql.Range) error {
	if len(b.lacking) == 0 {
		return nil
	}
	return b.tabulator.Scan(ctx, from, within.Intersect(b.times), b.lacking)
}

// Memory is about what the tables take so far, in bytes.
func (b *Builder) Memory() int {
	if b.tabulator == nil {
		return 0
	}
	return b.tabulator.Bytes()
}

// Supplied says that AddLacking has had all the rows of the latest summary.
func (b *Builder) Supplied() { b.lacking = nil }

func (b *Builder) giveUpLacking() {
	for _, table := range b.lacking {
		table.GiveUp()
	}
	b.lacking = nil
}

// Finish returns the summary, and how many of its first bytes ReadDirectory needs. The builder is of no more use.
func (b *Builder) Finish() (data []byte, headerBytes int, err error) {
	if err := b.begin(nil); err != nil {
		return nil, 0, err
	}
	b.giveUpLacking()
	d := &Directory{Times: b.times, Tables: make([]Table, len(b.set))}
	scratch := spareScratch.Get()
	defer spareScratch.Put(scratch)
	sections := scratch.sections[:0]
	for i, table := range b.tabulator.Tables {
		t, start := &d.Tables[i], len(sections)
		t.States = make([]Section, len(table.Measures))
		if table.IsGivenUp() {
			continue
		}
		sections, err = t.pack(scratch, sections, table)
		if err != nil {
			return nil, 0, err
		}
		t.Width = b.widths[i]
		if int64(t.Classes) > mostClassesOf(b.events) || len(sections) > maxSummaryBytes {
			*t, sections = Table{States: make([]Section, len(t.States))}, sections[:start]
		}
		table.GiveUp() // That frees its memory.
	}
	data, scratch.sections = d.append(nil, b.set), sections
	return append(data, sections...), len(data), nil
}

// packScratch is what is written on the way to a summary.
type packScratch struct{ plain, sections []byte }

var spareScratch pool.Of[packScratch]

// pack appends the sections of a table that was made, and notes their lengths.
func (t *Table) pack(scratch *packScratch, dst []byte, made *engine.Table) ([]byte, error) {
	events := made.Events()
	t.Classes = len(events)
	if t.Classes == 0 {
		return dst, nil
	}
	keys, err := made.EncodeKeys()
	if err != nil {
		return nil, err
	}
	plain := wire.AppendBytes(scratch.plain[:0], keys)
	for _, n := range events {
		plain = wire.AppendUvarint(plain, n)
	}
	section := func() Section {
		start := len(dst)
		dst = appendSection(dst, plain)
		return Section{Length: int64(len(dst) - start)}
	}
	t.Keys = section()
	for m := range t.States {
		var ok bool
		plain, ok = made.AppendStates(plain[:0], m)
		if ok {
			t.States[m] = section()
		}
	}
	scratch.plain = plain
	return dst, nil
}

package vector

import (
	"math"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// maxSearches is the longest IN list that is searched for string by string.
const maxSearches = 8

// comparison is the fast predicate for a field against constants: a range of
// numbers, times or booleans, or a few strings. It decides the rows of one
// column, and leaves the field's other columns to the general predicate.
type comparison struct {
	general      evaluated
	slot         int
	of           value.Type
	lower, upper Bound
	strings      []string
	outside      bool // passes the values that do not match

	// The rest is for the current block.
	index  int // of the column, or -1 if none is of the right type
	mixed  bool
	column *block.Column
	codes  CodeRange
	// matches is the ascending places of the strings in a Direct column.
	matches []int
}

// specialize returns a fast predicate that does the same as general, if there is one.
func specialize(general evaluated) Predicate {
	e := general.expr
	if e.Op != sql.OpIn && (e.Op < sql.OpEq || e.Op > sql.OpGe) || len(e.Args) < 2 || e.Args[1].Op != sql.OpConst {
		return nil
	}
	left, v := e.Args[0], e.Args[1].Value
	c := &comparison{general: general, slot: left.Slot, of: v.Type(), outside: (e.Op == sql.OpNe) == general.want}
	switch {
	case c.of == value.TypeString:
		if len(e.Args) > 1+maxSearches || e.Op > sql.OpNe {
			return nil
		}
		for _, arg := range e.Args[1:] {
			if arg.Value.Kind() != value.KindString {
				return nil
			}
			c.strings = append(c.strings, arg.Value.Str())
		}
	case len(e.Args) > 2 || v.IsNull() || v.Kind() == value.KindBig:
		return nil
	case e.Op == sql.OpLt || e.Op == sql.OpLe:
		c.upper = Bound{v, e.Op == sql.OpLe}
	case e.Op == sql.OpGt || e.Op == sql.OpGe:
		c.lower = Bound{v, e.Op == sql.OpGe}
	default:
		c.lower, c.upper = Bound{v, true}, Bound{v, true}
	}
	switch {
	case left.Op == sql.OpSlot:
		return c
	case IsFormula(left) && v.IsNumber():
		return &formulaComparison{general, c.lower.Float(1), c.upper.Float(-1), c.outside, HasNumerics(e)}
	}
	return nil
}

// TypeOfColumn gives the SQL type of each kind of column.
var TypeOfColumn = [...]value.Type{block.Time: value.TypeTime, block.Bool: value.TypeBool,
	block.Int: value.TypeNumber, block.Float: value.TypeNumber, block.String: value.TypeString}

func (c *comparison) Bind(s *Scanner) Outlook {
	c.general.memo.Forget()
	f := s.field(c.slot)
	c.index, c.column, c.mixed = -1, nil, f.end-f.first > 1
	quiet, most, passing, open := true, 0, 0, false
	for i := f.first; i < f.end; i++ {
		info := s.Header.Info(i)
		if TypeOfColumn[info.Kind] != c.of {
			quiet = false
			continue
		}
		if info.Count > most {
			c.index, most = i, info.Count
		}
		verdict := c.judge(&info)
		mayHave := func(text string) bool { return !slices.Contains(s.Absent, Needle{Column: i, Text: text}) }
		if len(c.strings) > 0 && !slices.ContainsFunc(c.strings, mayHave) {
			verdict = decided(c.outside).Keeps
		}
		switch verdict {
		case EveryRow:
			passing += info.Count
		case SomeRows:
			open = true
		}
	}
	if quiet && !open && (passing == 0 || passing == s.Header.Rows) {
		return decided(passing > 0)
	}
	return Outlook{quiet: quiet}
}

// judge says how many of a column's values pass, going by its least and greatest.
func (c *comparison) judge(info *block.ColumnInfo) Coverage {
	var least, greatest value.Value
	switch info.Kind {
	case block.String:
		return SomeRows
	case block.Time:
		least, greatest = value.Time(info.MinInt), value.Time(info.MaxInt)
	case block.Bool:
		least, greatest = value.Bool(info.MinInt == 1), value.Bool(info.MaxInt == 1)
	case block.Int:
		least, greatest = value.Int(info.MinInt), value.Int(info.MaxInt)
	case block.Float:
		least, greatest = value.Float(info.MinFloat), value.Float(info.MaxFloat)
	}
	switch {
	case !c.lower.admits(greatest, 1) || !c.upper.admits(least, -1):
		return decided(c.outside).Keeps
	case c.lower.admits(least, 1) && c.upper.admits(greatest, -1):
		return decided(!c.outside).Keeps
	}
	return SomeRows
}

// prepare fetches the column and finds what to look for in it.
func (c *comparison) prepare(s *Scanner) bool {
	if !s.Load(c.general.expr.Slots) {
		return false
	}
	f := &s.Fields[c.slot]
	column := f.columns[c.index-f.first]
	c.column, c.codes = column, noCodes
	switch {
	case column.Direct:
		c.findMatches(s)
	case column.Kind == block.String && len(c.strings) > 1:
		c.index = -1 // The memo is as quick as anything for several codes.
	case column.Kind == block.String:
		if code := column.Dict.Index(c.strings[0], 0); code >= 0 {
			c.codes = CodeRange{lo: uint64(code), hi: uint64(code)}
		}
	case column.Floats == nil:
		c.codes = CodesBetween(column, c.lower, c.upper)
	}
	c.codes.outside = c.outside
	return true
}

func (c *comparison) findMatches(s *Scanner) {
	from, _ := c.column.Index(s.from)
	to, _ := c.column.Index(s.to)
	c.matches = c.matches[:0]
	for _, want := range c.strings {
		for i := c.column.Dict.Index(want, from); i >= 0 && i < to; i = c.column.Dict.Index(want, i+1) {
			c.matches = append(c.matches, i)
		}
	}
	slices.Sort(c.matches)
}

func (c *comparison) Keep(s *Scanner, rows Selection) Selection {
	if c.index >= 0 && c.column == nil && !c.prepare(s) {
		return nil
	}
	if c.index < 0 {
		return c.general.Keep(s, rows)
	}
	l := s.Locate(c.column, rows)
	passed := c.keepLocated(s, l)
	if !c.mixed || len(l.Rows) == len(rows) {
		return passed
	}
	others := c.general.Keep(s, s.Without(rows, l.Rows))
	if len(others) == 0 {
		return passed
	}
	return s.Without(rows, s.Without(s.Without(rows, passed), others))
}

func (c *comparison) keepLocated(s *Scanner, l Located) Selection {
	switch {
	case len(l.Rows) == 0:
		return nil
	case c.column.Floats != nil:
		return s.KeepFloats(l, c.lower.Float(1), c.upper.Float(-1), c.outside)
	case !c.column.Direct:
		return s.KeepCodes(l, c.codes)
	}
	out := s.Buffer()[:0]
	next, _ := slices.BinarySearch(c.matches, l.First)
	for _, match := range c.matches[next:] {
		if match-l.First >= ChunkRows {
			break
		}
		i, selected := slices.BinarySearch(l.At, uint16(match-l.First))
		if selected && (len(out) == 0 || out[len(out)-1] != l.Rows[i]) {
			out = append(out, l.Rows[i])
		}
	}
	if c.outside {
		return s.Without(l.Rows, out)
	}
	return out
}

// Float returns the outermost float64 that a bound on numbers admits.
func (b Bound) Float(side int) float64 {
	if b.Value.IsNull() {
		return math.Inf(-side)
	}
	f := b.Value.Float()
	if !b.admits(value.Float(f), side) {
		return math.Nextafter(f, math.Inf(side))
	}
	return f
}

package vector

import (
	"cmp"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// Predicate picks rows by a condition.
//
// AND and OR try their terms in the order written, each on the rows that are
// still undecided. Every shortcut keeps to that, so that the same events raise
// the same warnings however they are cut into blocks.
type Predicate interface {
	// Bind starts on a block, reading only its header.
	Bind(s *Scanner) Outlook
	// Keep returns the rows that pass, given at least one.
	Keep(s *Scanner, rows Selection) Selection
}

// Coverage is how many of a block's rows a predicate keeps.
type Coverage uint8

const (
	SomeRows Coverage = iota
	NoRows
	EveryRow
)

// Outlook is what a block's header says of a predicate.
type Outlook struct {
	// Keeps is other than SomeRows only if the predicate is quiet too.
	Keeps Coverage
	// quiet is set if no row can raise a warning.
	quiet bool
}

func decided(passes bool) Outlook {
	if passes {
		return Outlook{EveryRow, true}
	}
	return Outlook{NoRows, true}
}

// CompileFilter returns the predicate that e is true, or nil if e is nil.
func CompileFilter(e *sql.Expr) Predicate {
	if e == nil {
		return nil
	}
	return compile(e, true)
}

// compile returns the predicate that e is want, and so is not NULL.
func compile(e *sql.Expr, want bool) Predicate {
	switch e.Op {
	case sql.OpNot:
		return compile(e.Args[0], !want)
	case sql.OpAnd, sql.OpOr:
		j := &junction{any: (e.Op == sql.OpOr) == want}
		for _, arg := range e.Args {
			j.terms = append(j.terms, compile(arg, want))
		}
		return j
	case sql.OpIsNull:
		if e.Args[0].ShowsPresence() {
			return &presence{slots: e.Args[0].Slots, want: !want}
		}
	}
	general := evaluated{expr: e, want: want, memo: NewMemo(e), quiet: !canWarn(e), shortcut: shortcutFor(e, want)}
	if e.Op == sql.OpByType && e.Args[0].Op == sql.OpSlot {
		return &byType{general: general}
	}
	term, isSearch := e.SearchTerm()
	if isSearch {
		general.quiet = true
		return &searching{general, term}
	}
	if fast := specialize(general); fast != nil {
		return fast
	}
	return &general
}

func canWarn(e *sql.Expr) bool {
	for _, arg := range e.Args {
		if canWarn(arg) {
			return true
		}
	}
	// A call may raise TooLarge, which has no bit of its own in the expression.
	return e.Warn != 0 || e.Op == sql.OpCall
}

// manyBuffers is more than an ordinary filter takes.
const manyBuffers = 32

// keepOnly frees the buffers that were taken since there were so many, but for one with rows, once they are many.
// Otherwise a thousand terms would hold several each.
func (s *Scanner) keepOnly(rows Selection, taken int) Selection {
	if s.Taken <= max(manyBuffers, taken+1) {
		return rows
	}
	s.Taken = taken
	kept := s.Buffer()
	return kept[:copy(kept[:], rows)]
}

// junction passes the rows that pass all of its terms, or any.
type junction struct {
	terms []Predicate
	any   bool
	// needed is the terms that the header leaves open.
	needed []Predicate
}

func (j *junction) Bind(s *Scanner) Outlook {
	decisive := decided(j.any).Keeps
	j.needed = j.needed[:0]
	quiet := true
	for _, term := range j.terms {
		o := term.Bind(s)
		switch {
		case o.Keeps == SomeRows:
			j.needed, quiet = append(j.needed, term), quiet && o.quiet
		case o.Keeps == decisive && quiet:
			return o
		case o.Keeps == decisive:
			// The outcome is known, but the terms before must raise their warnings.
			j.needed = append(j.needed, fixed(j.any))
			return Outlook{}
		}
	}
	if len(j.needed) == 0 {
		return decided(!j.any)
	}
	return Outlook{quiet: quiet}
}

func (j *junction) Keep(s *Scanner, rows Selection) Selection {
	open, taken := rows, s.Taken
	for _, term := range j.needed {
		passed := term.Keep(s, open)
		if j.any {
			open = s.Without(open, passed)
		} else {
			open = passed
		}
		open = s.keepOnly(open, taken)
		// One term may go through all the text of the block.
		if !s.Meter.Spend(len(rows) + int(s.Header.TextBytes)/(1+s.Header.Rows/ChunkRows)) {
			s.Err = cmp.Or(s.Err, s.Meter.Err())
		}
		if len(open) == 0 || s.Err != nil {
			break
		}
	}
	if j.any {
		return s.Without(rows, open)
	}
	return open
}

// fixed passes all rows or none.
type fixed bool

func (f fixed) Bind(*Scanner) Outlook { return decided(bool(f)) }

func (f fixed) Keep(_ *Scanner, rows Selection) Selection { return rows[:len(rows)*OneIf(bool(f))] }

// presence passes the rows that have a value in any of some slots, or those that have none.
// The slots are those of a field, of its object's members, or both.
type presence struct {
	slots []int
	want  bool
	parts []*block.Column // scratch
}

func (p *presence) Bind(s *Scanner) Outlook {
	values, hasMembers := 0, false
	for _, slot := range p.slots {
		f := s.field(slot)
		hasMembers = hasMembers || f.derived != nil
		for i := f.first; i < f.end; i++ {
			values += s.Header.Info(i).Count
		}
	}
	if values == 0 && !hasMembers || values == s.Header.Rows {
		return decided(values > 0 == p.want)
	}
	return Outlook{quiet: true}
}

func (p *presence) Keep(s *Scanner, rows Selection) Selection {
	if !s.Load(p.slots) {
		return nil
	}
	parts := p.parts[:0]
	for _, slot := range p.slots {
		if f := &s.Fields[slot]; f.derived != nil {
			parts = append(parts, f.derived.columns...)
		} else {
			parts = append(parts, f.Parts()...)
		}
	}
	p.parts = parts
	defer clear(parts) // The predicate outlives the block.
	if len(parts) == 1 && p.want {
		return s.Locate(parts[0], rows).Rows
	}
	lacking, taken := rows, s.Taken
	for _, c := range parts {
		lacking = s.Without(lacking, s.Locate(c, lacking).Rows)
		lacking = s.keepOnly(lacking, taken)
		if len(lacking) == 0 {
			break
		}
	}
	if p.want {
		return s.Without(rows, lacking)
	}
	return lacking
}

// evaluated is the general predicate, which can run any expression.
type evaluated struct {
	expr  *sql.Expr
	want  bool
	quiet bool
	memo  Memo
	// shortcut may be nil.
	shortcut shortcut
	listed   *listedNumbers // or nil
}

func (p *evaluated) Bind(s *Scanner) Outlook {
	p.memo.Forget()
	if s.absent(p.expr.Slots) {
		for _, slot := range p.expr.Slots {
			s.row[slot] = value.Null
		}
		var w sql.Warnings
		v := s.Meter.Eval(p.expr, s.row, &w)
		s.Err = cmp.Or(s.Err, s.Meter.Err())
		if w == 0 {
			return decided(v == value.Bool(p.want))
		}
	}
	return Outlook{quiet: p.quiet}
}

func (p *evaluated) Keep(s *Scanner, rows Selection) Selection {
	if passed, ok := p.keepListed(s, rows); ok {
		return passed
	}
	passes := &s.ClassOf
	ok := p.memo.Classify(s, rows, passes, func(fresh Selection) {
		for _, r := range p.takeShortcut(s, fresh, passes) {
			passes[r] = uint32(OneIf(s.Eval(p.expr, r) == value.Bool(p.want)))
		}
	})
	if !ok {
		return nil
	}
	out, n := s.Buffer(), uint32(0)
	for _, r := range rows {
		out[n%ChunkRows] = r
		n += passes[r%ChunkRows]
	}
	return out[:n]
}

package engine

import (
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/value"
)

// predicate picks rows by a condition.
//
// AND and OR try their terms in the order written, each on the rows that are
// still undecided. Every shortcut keeps to that, so that the same events raise
// the same warnings however they are cut into blocks.
type predicate interface {
	// bind starts on a block, reading only its header.
	bind(s *scanner) outlook
	// keep returns the rows that pass, given at least one.
	keep(s *scanner, rows selection) selection
}

type share uint8

const (
	someRows share = iota
	noRows
	everyRow
)

// outlook is what a block's header says of a predicate.
type outlook struct {
	// keeps is other than someRows only if the predicate is quiet too.
	keeps share
	// quiet is set if no row can raise a warning.
	quiet bool
}

func decided(passes bool) outlook {
	if passes {
		return outlook{everyRow, true}
	}
	return outlook{noRows, true}
}

func compileFilter(e *sql.Expr) predicate {
	if e == nil {
		return nil
	}
	return compile(e, true)
}

// compile returns the predicate that e is want, and so is not NULL.
func compile(e *sql.Expr, want bool) predicate {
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
		if e.Args[0].Op == sql.OpSlot {
			return &presence{slot: e.Args[0].Slots, want: !want}
		}
	}
	general := evaluated{expr: e, want: want, memo: newMemo(e), quiet: !canWarn(e)}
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

// junction passes the rows that pass all of its terms, or any.
type junction struct {
	terms []predicate
	any   bool
	// needed is the terms that the header leaves open.
	needed []predicate
}

func (j *junction) bind(s *scanner) outlook {
	decisive := decided(j.any).keeps
	j.needed = j.needed[:0]
	quiet := true
	for _, term := range j.terms {
		o := term.bind(s)
		switch {
		case o.keeps == someRows:
			j.needed, quiet = append(j.needed, term), quiet && o.quiet
		case o.keeps == decisive && quiet:
			return o
		case o.keeps == decisive:
			// The outcome is known, but the terms before must raise their warnings.
			j.needed = append(j.needed, fixed(j.any))
			return outlook{}
		}
	}
	if len(j.needed) == 0 {
		return decided(!j.any)
	}
	return outlook{quiet: quiet}
}

func (j *junction) keep(s *scanner, rows selection) selection {
	open := rows
	for _, term := range j.needed {
		passed := term.keep(s, open)
		if j.any {
			open = s.without(open, passed)
		} else {
			open = passed
		}
		if len(open) == 0 || s.err != nil {
			break
		}
	}
	if j.any {
		return s.without(rows, open)
	}
	return open
}

// fixed passes all rows or none.
type fixed bool

func (f fixed) bind(*scanner) outlook { return decided(bool(f)) }

func (f fixed) keep(_ *scanner, rows selection) selection { return rows[:len(rows)*oneIf(bool(f))] }

// presence passes the rows that have a field, or those that lack it.
type presence struct {
	slot []int
	want bool
}

func (p *presence) bind(s *scanner) outlook {
	f, values := s.field(p.slot[0]), 0
	for i := f.first; i < f.end; i++ {
		values += s.Header.Info(i).Count
	}
	if values == 0 || values == s.Header.Rows {
		return decided(values > 0 == p.want)
	}
	return outlook{quiet: true}
}

func (p *presence) keep(s *scanner, rows selection) selection {
	if !s.load(p.slot) {
		return nil
	}
	parts := s.fields[p.slot[0]].parts()
	if len(parts) == 1 && p.want {
		return s.locate(parts[0], rows).rows
	}
	lacking := rows
	for _, c := range parts {
		lacking = s.without(lacking, s.locate(c, lacking).rows)
	}
	if p.want {
		return s.without(rows, lacking)
	}
	return lacking
}

// evaluated is the general predicate, which can run any expression.
type evaluated struct {
	expr  *sql.Expr
	want  bool
	quiet bool
	memo  memo
}

func (p *evaluated) bind(s *scanner) outlook {
	p.memo.forget()
	if s.absent(p.expr.Slots) {
		for _, slot := range p.expr.Slots {
			s.row[slot] = value.Null
		}
		var w sql.Warnings
		if v := p.expr.Eval(s.row, &w); w == 0 {
			return decided(v == value.Bool(p.want))
		}
	}
	return outlook{quiet: p.quiet}
}

func (p *evaluated) keep(s *scanner, rows selection) selection {
	passes := &s.classOf
	ok := p.memo.classify(s, rows, passes, func(fresh selection) {
		for _, r := range fresh {
			passes[r] = uint32(oneIf(s.eval(p.expr, r) == value.Bool(p.want)))
		}
	})
	if !ok {
		return nil
	}
	out, n := s.buffer(), uint32(0)
	for _, r := range rows {
		out[n%chunkRows] = r
		n += passes[r%chunkRows]
	}
	return out[:n]
}

package vector

import (
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// Arithmetic on an id, such as id % 100, has a new signature in nearly every row, so a memo spares
// it nothing. It is worked out a node at a time, for as long as every value on the way is an integer.

// leastIntegerRows is the fewest for which that pays.
const leastIntegerRows = 8

// EvalEach calls visit with what Eval gives for each of the rows. Visit must not evaluate anything.
func (s *Scanner) EvalEach(e *sql.Expr, rows Selection, visit func(r uint16, v value.Value)) {
	if results := s.integers(e, rows, 0); results != nil {
		for i, r := range rows {
			visit(r, value.Int(results[i]))
		}
		return
	}
	for _, r := range rows {
		visit(r, s.Eval(e, r))
	}
}

// integers returns e's value for each row, or nil if that is left to Eval. It overwrites the scratch space from a level on.
func (s *Scanner) integers(e *sql.Expr, rows Selection, level int) []int64 {
	if len(rows) < leastIntegerRows || e.Op == sql.OpSlot || s.Err != nil || !s.holdIntegers(e.Slots) || !e.IsOverIntegers() {
		return nil
	}
	return s.integerTerm(e, rows, level)
}

func (s *Scanner) holdIntegers(slots []int) bool {
	for _, slot := range slots {
		if f := &s.Fields[slot]; !f.loaded || len(f.Parts()) != 1 || f.columns[0].Kind != block.Int {
			return false
		}
	}
	return true
}

func (s *Scanner) integerTerm(e *sql.Expr, rows Selection, level int) []int64 {
	if level >= maxFormulaDepth {
		return nil
	}
	for level >= len(s.integerTerms) {
		s.integerTerms = append(s.integerTerms, new([ChunkRows]int64))
	}
	out := s.integerTerms[level][:len(rows)]
	switch e.Op {
	case sql.OpConst:
		fill(out, e.Value.Int())
		return out
	case sql.OpSlot:
		taken := s.Taken
		defer func() { s.Taken = taken }()
		if l := s.Locate(s.Fields[e.Slot].columns[0], rows); len(l.Rows) == len(rows) {
			copy(out, s.IntsOf(l))
			return out
		}
		return nil
	}
	var args [2][]int64
	for i, arg := range e.Args {
		args[i] = s.integerTerm(arg, rows, level+i)
		if args[i] == nil {
			return nil
		}
	}
	if !e.ApplyToIntegers(out, args[1]) {
		return nil
	}
	return out
}

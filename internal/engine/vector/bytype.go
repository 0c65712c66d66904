package vector

import (
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/block"
)

// byType is the predicate for a field against quoted literals that could be of
// several types, as in status = '503'. Within one block nearly every field has one
// type. There it is the plain comparison for that type, with its kernels and its
// use of the header. Elsewhere it is the general predicate.
type byType struct {
	general evaluated
	// plain holds the predicates compiled so far, by the type of the field.
	plain [value.TypeString + 1]Predicate
	// current is the predicate for the current block.
	current Predicate
}

func (p *byType) Bind(s *Scanner) Outlook {
	e := p.general.expr
	f := s.field(e.Args[0].Slot)
	p.current = &p.general
	if t, ok := SoleType(s.Header, f.first, f.end); ok {
		if p.plain[t] == nil {
			p.plain[t] = compile(e.For(t), p.general.want)
		}
		p.current = p.plain[t]
	}
	return p.current.Bind(s)
}

func (p *byType) Keep(s *Scanner, rows Selection) Selection { return p.current.Keep(s, rows) }

// SoleType returns the type of a field's columns, if there are any and they all have the same.
func SoleType(h *block.Header, first, end int) (t value.Type, ok bool) {
	for i := first; i < end; i++ {
		next := TypeOfColumn[h.Info(i).Kind]
		if i > first && next != t {
			return value.TypeAny, false
		}
		t = next
	}
	return t, first < end
}

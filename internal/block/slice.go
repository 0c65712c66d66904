package block

import "math/bits"

// Slice returns some of c's rows, at least one, numbered from zero. From must be a
// multiple of 64, and so must To unless it is c's end. dict is nil, or the page run
// with the dictionary that c was decoded without. Memory and notes stay shared.
func (c *Column) Slice(rows Span, dict *Column) *Column {
	if dict == nil {
		dict = c
		if rows.Len() == c.Rows {
			return c
		}
	}
	from, _ := c.Index(rows.From)
	to, _ := c.Index(rows.To)
	s := &Column{
		Kind: c.Kind, Rows: rows.Len(), Count: to - from, Present: c.Present.slice(rows, from, to),
		Codes: c.Codes.slice(from, to), MaxCode: c.MaxCode, Base: c.Base, Step: c.Step, Divisor: c.Divisor,
		Dict: dict.Dict, Direct: c.Direct, noted: dict,
	}
	if c.Floats != nil {
		s.Floats = c.Floats[from:to]
	}
	if c.Direct {
		s.Dict, s.firstNote = c.Dict.slice(from, to), from
	}
	return s
}

// slice is given the values [from, to) that the rows have.
func (p *Presence) slice(rows Span, from, to int) *Presence {
	if p == nil {
		return nil
	}
	if p.Bits == nil {
		list := make([]uint32, to-from)
		for i, row := range p.List[from:to] {
			list[i] = row - uint32(rows.From)
		}
		return &Presence{List: list}
	}
	set := p.Bits[rows.From/64 : (rows.To+63)/64]
	ranks := make([]uint32, len(set)+1)
	for w, word := range set {
		ranks[w+1] = ranks[w] + uint32(bits.OnesCount64(word))
	}
	return &Presence{Bits: set, ranks: ranks}
}

func (u *Uints) slice(from, to int) Uints {
	switch {
	case u.U8 != nil:
		return Uints{U8: u.U8[from:to]}
	case u.U16 != nil:
		return Uints{U16: u.U16[from:to]}
	case u.U32 != nil:
		return Uints{U32: u.U32[from:to]}
	case u.U64 != nil:
		return Uints{U64: u.U64[from:to]}
	}
	return Uints{}
}

func (s *Strings) slice(from, to int) Strings {
	if s.Packed() {
		return Strings{data: s.data[from*s.shape.bytes : to*s.shape.bytes], shape: s.shape}
	}
	return Strings{data: s.data, bounds: s.bounds[from : to+1]}
}

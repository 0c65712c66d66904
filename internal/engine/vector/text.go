package vector

import (
	"cmp"
	"slices"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/base/substring"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// Most rows of a message or an id have a string of their own, so a memo saves nothing there, and Eval takes longer
// to get to a test than the test does. So the commonest tests of a field go through its strings directly.

// A shortcut sets passes for those of the located rows that it can decide, and appends the others to open.
type shortcut func(s *Scanner, l Located, passes *PerRow, open Selection) Selection

// shortcutFor returns nil if there is none for the predicate that e is want.
func shortcutFor(e *sql.Expr, want bool) shortcut {
	if len(e.Args) == 0 || e.Args[0].Op != sql.OpSlot {
		return nil
	}
	if test, ok := e.TextTest(); ok {
		return byTest(test, want)
	}
	if e.IsProbe() && want {
		return byBeginning
	}
	if e.Op == sql.OpIn {
		return byList(e.Args[1:], want)
	}
	return nil
}

// byBeginning passes the strings that can't be lookalikes, and leaves the others to the probe.
func byBeginning(s *Scanner, l Located, passes *PerRow, open Selection) Selection {
	// Packed ids can begin like a time or an array only by the prefix that they share, so the first decides for all.
	dict := &l.Column.Dict
	mayBegin := !dict.Packed() || sql.BeginsLikeContent(dict.At(0))
	for i, code := range s.CodesOf(l)[:len(l.Rows)] {
		passes[l.Rows[i]%ChunkRows] = 1
		if mayBegin && sql.BeginsLikeContent(dict.At(int(code))) {
			open = append(open, l.Rows[i])
		}
	}
	return open
}

func byTest(test sql.TextTest, want bool) shortcut {
	var scratch []bool
	return func(s *Scanner, l Located, passes *PerRow, open Selection) Selection {
		strings, codes := &l.Column.Dict, s.CodesOf(l)[:len(l.Rows)]
		may, first := sift(&scratch, test.Sieve, strings, codes)
		for i, code := range codes {
			text := strings.At(int(code))
			switch {
			case len(text) > test.MaxBytes:
				open = append(open, l.Rows[i])
			case s.Meter.Spend((1 + len(text)) * test.WorkPerByte):
				matches := (may == nil || may[code-first]) && test.Match(text)
				passes[l.Rows[i]%ChunkRows] = uint32(OneIf(matches == want))
			default:
				s.Err = cmp.Or(s.Err, s.Meter.Err())
				return nil
			}
		}
		return open
	}
}

// sift tells which of some strings may match, by their codes less first. It returns nil unless they lie close together.
func sift(scratch *[]bool, sieve substring.Sieve, strings *block.Strings, codes []int64) (may []bool, first int64) {
	// A sieve can't be stopped, and takes some milliseconds over mostBytes.
	const mostSpread, mostBytes = 4, 16 << 20
	data, bounds := strings.Plain()
	if sieve.Literals == nil || bounds == nil {
		return nil, 0
	}
	first, end := slices.Min(codes), slices.Max(codes)+1
	if end-first > mostSpread*int64(len(codes)) || bounds[end]-bounds[first] > mostBytes {
		return nil, 0
	}
	*scratch = slices.Grow((*scratch)[:0], int(end-first))[:end-first]
	sieve.Sift(*scratch, unsafe.String(unsafe.SliceData(data), len(data)), bounds[first:])
	return *scratch, first
}

// byList decides the strings that a bitmap of hashes shows not to be in a list.
func byList(list []*sql.Expr, want bool) shortcut {
	const bits = 1 << 13
	if len(list) <= 1 || len(list) > bits/4 {
		return nil
	}
	for _, item := range list {
		if item.Value.Kind() != value.KindString {
			return nil
		}
	}
	var listed RowSet
	return func(s *Scanner, l Located, passes *PerRow, open Selection) Selection {
		if listed == nil {
			listed = make(RowSet, bits/64)
			for _, item := range list {
				bit := xxh3.HashString(item.Value.Str()) % bits
				listed[bit/64] |= 1 << (bit % 64)
			}
		}
		for i, code := range s.CodesOf(l)[:len(l.Rows)] {
			passes[l.Rows[i]%ChunkRows] = uint32(OneIf(!want))
			if listed.Has(int(xxh3.HashString(l.Column.Dict.At(int(code))) % bits)) {
				open = append(open, l.Rows[i])
			}
		}
		return open
	}
}

// takeShortcut returns the rows that are left for Eval.
func (p *evaluated) takeShortcut(s *Scanner, rows Selection, passes *PerRow) Selection {
	if p.shortcut == nil {
		return rows
	}
	parts := s.Fields[p.expr.Args[0].Slot].Parts()
	if len(parts) != 1 || parts[0].Kind != block.String {
		return rows
	}
	ifAbsent := uint32(OneIf(p.expr.IsProbe())) // The other tests are NULL for a row without the field.
	for _, r := range rows {
		passes[r%ChunkRows] = ifAbsent
	}
	l := s.Locate(parts[0], rows)
	if len(l.Rows) == 0 {
		return nil
	}
	return p.shortcut(s, l, passes, s.Buffer()[:0])
}

// listedNumbers is those that a Numberer has for the strings of an IN list, as far as one length of it.
type listedNumbers struct {
	numberer block.Numberer
	length   int
	numbers  []uint32 // ascending
	// maybe has a bit for the low bits of each.
	maybe [listedBits / 64]uint64
}

const listedBits = 1 << 15

// keepListed decides a list of strings by the codes alone, or reports that the field is not just a numbered column.
func (p *evaluated) keepListed(s *Scanner, rows Selection) (Selection, bool) {
	if p.expr.Op != sql.OpIn || p.shortcut == nil || !s.Load(p.expr.Slots) {
		return nil, false
	}
	parts := s.Fields[p.expr.Args[0].Slot].Parts()
	if len(parts) != 1 || !isNumbered(parts[0]) {
		return nil, false
	}
	strings := &parts[0].Dict
	if p.listed == nil || p.listed.numberer != strings.Numberer() || p.listed.length < strings.Len() {
		p.listed = numbersOf(p.expr.Args[1:], strings.Numberer())
	}
	l, list, out, n := s.Locate(parts[0], rows), p.listed, s.Buffer(), 0
	for i, code := range s.NarrowCodes(l) {
		found := list.maybe[code%listedBits/64]>>(code%64)&1 != 0
		if found {
			_, found = slices.BinarySearch(list.numbers, code)
		}
		out[n%ChunkRows] = l.Rows[i]
		n += OneIf(found == p.want)
	}
	return out[:n], true
}

func numbersOf(list []*sql.Expr, numberer block.Numberer) *listedNumbers {
	l := &listedNumbers{numberer: numberer, length: numberer.Len()}
	for _, item := range list {
		if number, has := numberer.FindString(item.Value.Str()); has {
			l.numbers = append(l.numbers, number)
			l.maybe[number%listedBits/64] |= 1 << (number % 64)
		}
	}
	slices.Sort(l.numbers)
	return l
}

package vector

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// HashFilter keeps the rows for which the hash of some expressions lies in a range.
//
// Passes over disjoint ranges must share no group, and together miss none. So the
// hash depends only on the values, never on how a block stores them: every shortcut
// here gives just what hashOf does.
type HashFilter struct {
	within sql.HashRange
	seed   uint64
	terms  []hashedTerm

	// Every pass of a query would hash the same rows again. So the first leaves the top
	// bits of their hashes with the block, under key, and the others hash only the rows
	// that those do not rule out. A row that has not been hashed has a zero there.
	key             [sha256.Size]byte
	known, learning []uint16

	// combined and hashes are scratch space, as is text.
	combined, hashes PerRow
	text             []byte
}

type hashedTerm struct {
	expr *sql.Expr
	memo Memo
	// byCode has the hash of each string in the dictionary of the field's column
	// in the current block, once that is needed.
	byCode []uint32
}

// NewHashFilter returns nil if the range holds every hash.
func NewHashFilter(within sql.HashRange, seed uint64, exprs ...*sql.Expr) *HashFilter {
	if within == sql.AllHashes {
		return nil
	}
	f := &HashFilter{within: within, seed: seed}
	identity := binary.LittleEndian.AppendUint64(nil, seed)
	for _, e := range exprs {
		f.terms = append(f.terms, hashedTerm{expr: e, memo: NewMemo(e)})
		identity = fmt.Appendln(identity, e)
	}
	f.key = sha256.Sum256(identity)
	return f
}

// prefixOf is what is kept of a hash. It is never zero.
func prefixOf(hash uint64) uint16 { return uint16(hash>>17) + 1 }

// Bind starts on a block. The caller must unbind afterwards.
func (f *HashFilter) Bind(s *Scanner) {
	if s.Notes != nil {
		f.known, _ = s.Notes.Note(f.key).([]uint16)
		if f.known == nil {
			f.learning = make([]uint16, s.Header.Rows)
		}
	}
	for i := range f.terms {
		f.terms[i].memo.Forget()
		f.terms[i].byCode = f.terms[i].byCode[:0]
	}
}

// Unbind ends the work on a block, and leaves the hashes with it.
func (f *HashFilter) Unbind(s *Scanner) {
	if f.learning != nil && s.Err == nil {
		s.Notes.KeepNote(f.key, f.learning, 2*len(f.learning))
	}
	f.known, f.learning = nil, nil
}

// candidates returns the rows whose prefixes are unknown or in the range.
func (f *HashFilter) candidates(s *Scanner, rows Selection) Selection {
	prefixes, first := f.known[s.Rows.From+s.Base:], prefixOf(f.within.From)
	width := prefixOf(f.within.To-1) - first
	out, n := s.Buffer(), 0
	for _, r := range rows {
		if prefix := prefixes[r]; prefix-first <= width || prefix == 0 {
			out[n%ChunkRows] = r
			n++
		}
	}
	return out[:n]
}

// Keep returns the rows that pass, given at least one.
func (f *HashFilter) Keep(s *Scanner, rows Selection) Selection {
	if f.known != nil {
		rows = f.candidates(s, rows)
	}
	if len(rows) == 0 {
		return nil
	}
	clear(f.combined[:rows[len(rows)-1]+1])
	for i := range f.terms {
		if !f.hashTerm(s, &f.terms[i], rows) {
			return nil
		}
		for _, r := range rows {
			f.combined[r%ChunkRows] = (f.combined[r%ChunkRows] ^ f.hashes[r%ChunkRows]) * 0x9e3779b1
		}
	}
	if f.learning != nil {
		prefixes := f.learning[s.Rows.From+s.Base:]
		for _, r := range rows {
			prefixes[r] = prefixOf(uint64(f.combined[r%ChunkRows]))
		}
	}
	out, n := s.Buffer(), 0
	for _, r := range rows {
		out[n%ChunkRows] = r
		n += OneIf(uint64(f.combined[r%ChunkRows])-f.within.From < f.within.Width())
	}
	return out[:n]
}

// hashTerm sets f.hashes for the rows, and reports whether the scan may go on.
func (f *HashFilter) hashTerm(s *Scanner, t *hashedTerm, rows Selection) bool {
	if t.expr.Op != sql.OpSlot {
		return t.memo.Classify(s, rows, &f.hashes, func(fresh Selection) {
			s.EvalEach(t.expr, fresh, func(r uint16, v value.Value) { f.hashes[r] = f.hashOf(v) })
		})
	}
	if !s.Load(t.expr.Slots) {
		return false
	}
	fill(f.hashes[:rows[len(rows)-1]+1], f.hashOf(value.Null))
	for _, c := range s.Fields[t.expr.Slot].Parts() {
		if l := s.Locate(c, rows); len(l.Rows) > 0 {
			f.hashColumn(s, t, l)
		}
	}
	return true
}

func (f *HashFilter) hashColumn(s *Scanner, t *hashedTerm, l Located) {
	switch c := l.Column; {
	case c.Kind == block.Int || c.Kind == block.Time:
		for i, n := range s.IntsOf(l) {
			f.hashes[l.Rows[i]%ChunkRows] = f.hashOfWord(uint64(n))
		}
	case c.Kind != block.String:
		for i, at := range l.At {
			f.hashes[l.Rows[i]%ChunkRows] = f.hashOf(ValueAt(c, l.First+int(at)))
		}
	case c.Direct:
		for i, at := range l.At {
			f.hashes[l.Rows[i]%ChunkRows] = f.hashOfEntry(&c.Dict, l.First+int(at))
		}
	case f.known != nil || c.Dict.Len() > c.Count: // Too few rows are left to hash the whole dictionary for them.
		for i, code := range s.CodesOf(l) {
			f.hashes[l.Rows[i]%ChunkRows] = f.hashOfEntry(&c.Dict, int(code))
		}
	default:
		for code := len(t.byCode); code < c.Dict.Len(); code++ {
			t.byCode = append(t.byCode, f.hashOfEntry(&c.Dict, code))
		}
		for i, code := range s.CodesOf(l) {
			f.hashes[l.Rows[i]%ChunkRows] = t.byCode[code]
		}
	}
}

// hashOf has 31 bits, since a memo keeps the highest numbers for itself.
func (f *HashFilter) hashOf(v value.Value) uint32 {
	switch v.Kind() {
	case value.KindInt, value.KindTime:
		return f.hashOfWord(uint64(v.Int()))
	case value.KindFloat:
		return f.hashOfWord(math.Float64bits(v.Float()))
	case value.KindString:
		return uint32(xxh3.HashStringSeed(v.Str(), f.seed) >> 33)
	}
	f.text = value.AppendBinary(f.text[:0], v)
	return uint32(xxh3.HashSeed(f.text, f.seed) >> 33)
}

func (f *HashFilter) hashOfEntry(strings *block.Strings, i int) uint32 {
	if !strings.Packed() {
		return uint32(xxh3.HashStringSeed(strings.At(i), f.seed) >> 33)
	}
	f.text = strings.Append(f.text[:0], i)
	return uint32(xxh3.HashSeed(f.text, f.seed) >> 33)
}

// hashOfWord is the finalizer of SplitMix64.
func (f *HashFilter) hashOfWord(x uint64) uint32 {
	x += f.seed
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return uint32(x >> 33)
}

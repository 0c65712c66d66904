package exact

import (
	"math/bits"
	"sync"
	"unsafe"

	"github.com/lanternwatch/shardlog/internal/base/grow"
	"github.com/lanternwatch/shardlog/internal/base/wire"
)

const (
	// maxEncoded is how many encoded sets a group refers to before it unpacks them.
	maxEncoded = 32
	// Up to fewEncoded are not unpacked while one of them has nearly all of the ids.
	fewEncoded = 6
	// tinyEncoded is the most ids that take less room loose than as an encoded set.
	tinyEncoded = 16
	// maxTrickle is the most ids for one group that are added one at a time.
	maxTrickle = 1 << 11
)

// set is the union of its three parts, which may overlap. It starts as lists,
// and moves to a bitmap once they take as much room as that would.
type set struct {
	bitmap       []uint64
	loose        []uint32
	encoded      []encodedSet
	encodedBytes int
}

func (t *set) size() int { return 8*len(t.bitmap) + 4*len(t.loose) + t.encodedBytes }

// listed counts the ids outside the bitmap, repeats included.
func (t *set) listed() int {
	n := len(t.loose)
	for i := range t.encoded {
		n += t.encoded[i].count
	}
	return n
}

// Sets holds a set of ids for each of a number of groups. It is meant for ids
// that are handed out from zero up. The zero value has no groups.
type Sets struct {
	sets []set
	// words is the length of a bitmap that covers every id so far.
	words int
	bytes int // beyond sets itself

	union  []uint64 // scratch
	others []uint32 // scratch
}

// Grow adds empty sets until there are n.
func (s *Sets) Grow(n int) {
	if n > len(s.sets) {
		s.sets = grow.By(s.sets, n-len(s.sets))[:n] // Reset left the spare ones empty.
	}
}

// Reset drops all groups. It keeps a bounded part of their memory.
func (s *Sets) Reset() {
	spare := 1 << 22
	for i := range s.sets {
		t := &s.sets[i]
		spare -= 2*cap(t.bitmap) + cap(t.loose)
		if spare < 0 {
			*t = set{}
		}
		clear(t.encoded)
		*t = set{bitmap: t.bitmap[:0], loose: t.loose[:0], encoded: t.encoded[:0]}
	}
	s.sets, s.words, s.bytes = s.sets[:0], 0, 0
}

// Size is the memory in use, in bytes, with the encoded sets that it refers to.
func (s *Sets) Size() int { return len(s.sets)*int(unsafe.Sizeof(set{})) + s.bytes }

// Union returns a bitmap of the ids that any group has, and about how many the
// groups hold in all.
func (s *Sets) Union() (bitmap []uint64, held int) {
	bitmap = make([]uint64, s.words)
	for i := range s.sets {
		t := &s.sets[i]
		for w, word := range t.bitmap {
			bitmap[w] |= word
			held += bits.OnesCount64(word)
		}
		t.setBits(bitmap)
		held += t.listed()
	}
	return bitmap, held
}

// AddAll puts ids[i] in groups[i], or in group 0 if groups is nil.
func (s *Sets) AddAll(groups, ids []uint32) {
	if groups == nil {
		s.AddTo(0, ids)
	} else {
		s.add(groups, 0, ids)
	}
}

// AddTo puts ids in group g.
func (s *Sets) AddTo(g uint32, ids []uint32) { s.add(nil, g, ids) }

func (s *Sets) add(groups []uint32, g uint32, ids []uint32) {
	if len(ids) == 0 {
		return
	}
	s.words = max(s.words, int(greatest(ids)/64)+1)
	if groups == nil && (len(ids) > maxTrickle || len(s.sets[g].bitmap) == s.words) {
		s.addMany(&s.sets[g], ids)
		return
	}
	for i, loose := 0, 0; ; {
		i, loose = addUntilFull(s.sets, groups, g, ids, i)
		s.bytes += 4 * loose
		if i == len(ids) {
			return
		}
		if groups != nil {
			g = groups[i]
		}
		s.ensureCapacity(&s.sets[g])
	}
}

// greatest keeps four maximums, so that each comparison need not wait for the one before.
func greatest(ids []uint32) uint32 {
	var a, b, c, d uint32
	for ; len(ids) >= 4; ids = ids[4:] {
		a, b, c, d = max(a, ids[0]), max(b, ids[1]), max(c, ids[2]), max(d, ids[3])
	}
	for _, id := range ids {
		a = max(a, id)
	}
	return max(a, b, c, d)
}

// addMany decides once where all the ids go. Sets from other nodes come this way,
// and hold no repeats that would be worth looking for as the list grows.
func (s *Sets) addMany(t *set, ids []uint32) {
	before := t.size()
	if before+4*len(ids) < 8*s.words {
		t.loose = append(t.loose, ids...)
	} else {
		s.fold(t)
		bitmap := t.bitmap
		for _, id := range ids {
			bitmap[id/64] |= 1 << (id % 64)
		}
	}
	s.bytes += t.size() - before
}

// addUntilFull adds ids from i on. It returns where it stopped, and how many it left loose.
//
//go:noinline
func addUntilFull(sets []set, groups []uint32, g uint32, ids []uint32, i int) (next, loose int) {
	for ; uint(i) < uint(len(ids)); i++ {
		if i < len(groups) {
			g = groups[i]
		}
		t, id := &sets[g], ids[i]
		if int(id/64) < len(t.bitmap) {
			t.bitmap[id/64] |= 1 << (id % 64)
			continue
		}
		n := len(t.loose)
		if n >= cap(t.loose) {
			break
		}
		t.loose = t.loose[:n+1]
		t.loose[n] = id
		loose++
	}
	return i, loose
}

// ensureCapacity makes sure that t can take any id so far.
func (s *Sets) ensureCapacity(t *set) {
	before, few := t.size(), t.largeEncoded() != nil
	if !few && len(t.loose) >= 256 && !s.worthBitmap(t) {
		s.dropRepeats(t)
	}
	if !few && s.worthBitmap(t) {
		s.fold(t)
	} else {
		t.loose = grow.By(t.loose, max(len(t.loose), 8))
	}
	s.bytes += t.size() - before
}

func (s *Sets) worthBitmap(t *set) bool { return t.size() >= 8*s.words }

// fold moves everything into t's bitmap, which it extends to cover every id.
func (s *Sets) fold(t *set) {
	t.bitmap = append(t.bitmap, make([]uint64, s.words-len(t.bitmap))...)
	t.setBits(t.bitmap)
	clear(t.encoded)
	t.loose, t.encoded, t.encodedBytes = t.loose[:0], t.encoded[:0], 0
}

// setBits sets the bits of t's loose ids and encoded sets.
func (t *set) setBits(bitmap []uint64) {
	for _, id := range t.loose {
		bitmap[id/64] |= 1 << (id % 64)
	}
	for i := range t.encoded {
		t.encoded[i].setBits(bitmap)
	}
}

// dropRepeats leaves what t has outside its bitmap loose, each id once.
func (s *Sets) dropRepeats(t *set) {
	for i := range t.encoded {
		t.loose = t.encoded[i].appendIDs(t.loose)
	}
	clear(t.encoded)
	t.encoded, t.encodedBytes = t.encoded[:0], 0
	seen := emptyBitmaps.Get().(*[]uint64)
	if len(*seen) < s.words {
		*seen = make([]uint64, s.words+s.words/4)
	}
	t.loose = unique(t.loose, *seen)
	emptyBitmaps.Put(seen)
}

// emptyBitmaps are all zero. A few ids out of millions would otherwise cost the clearing of one.
var emptyBitmaps = sync.Pool{New: func() any { return new([]uint64) }}

// contents returns group g as either distinct ids or a bitmap, good until the next call.
func (s *Sets) contents(g uint32) (ids []uint32, bitmap []uint64) {
	t := &s.sets[g]
	switch listed := t.listed(); {
	case listed == 0:
		return nil, t.bitmap
	case len(t.bitmap) == 0 && listed < s.words/2:
		before := t.size()
		s.dropRepeats(t)
		s.bytes += t.size() - before
		return t.loose, nil
	}
	return nil, s.unite(t)
}

// unite returns all of t as a bitmap, good until the next call.
func (s *Sets) unite(t *set) []uint64 {
	s.union = t.appendUnion(s.union[:0], s.words)
	return s.union
}

func (t *set) appendUnion(empty []uint64, words int) []uint64 {
	bitmap := append(append(empty, t.bitmap...), make([]uint64, words-len(t.bitmap))...)
	t.setBits(bitmap)
	return bitmap
}

// onlyEncoded returns the encoded set that is all of group g, if there is one.
func (s *Sets) onlyEncoded(g uint32) *encodedSet {
	if t := &s.sets[g]; len(t.encoded) == 1 && len(t.loose)+len(t.bitmap) == 0 {
		return &t.encoded[0]
	}
	return nil
}

// Count is how many ids group g holds.
func (s *Sets) Count(g uint32) int {
	if p := s.onlyEncoded(g); p != nil {
		return p.count
	}
	if large := s.sets[g].largeEncoded(); large != nil {
		return s.countAround(&s.sets[g], large)
	}
	var ids []uint32
	var bitmap []uint64
	// Counting needs no list, so a bitmap pays for far fewer ids than it does otherwise.
	if t := &s.sets[g]; t.listed() > s.words/16 {
		bitmap = s.unite(t)
	} else {
		ids, bitmap = s.contents(g)
	}
	n := len(ids)
	for _, word := range bitmap {
		n += bits.OnesCount64(word)
	}
	return n
}

// AppendIDs appends the ids of group g, each once.
func (s *Sets) AppendIDs(dst []uint32, g uint32) []uint32 {
	if p := s.onlyEncoded(g); p != nil {
		return p.appendIDs(dst)
	}
	ids, bitmap := s.contents(g)
	return appendWords(append(dst, ids...), bitmap)
}

// Lister lists sets without changing them, so several can work on one Sets at once.
type Lister struct{ union []uint64 }

// AppendIDs appends the ids of group g, some perhaps more than once.
func (l *Lister) AppendIDs(dst []uint32, s *Sets, g uint32) []uint32 {
	t := &s.sets[g]
	if len(t.bitmap) == 0 && (t.listed() < s.words/2 || s.onlyEncoded(g) != nil) {
		for i := range t.encoded {
			dst = t.encoded[i].appendIDs(dst)
		}
		return append(dst, t.loose...)
	}
	l.union = t.appendUnion(l.union[:0], s.words)
	return appendWords(dst, l.union)
}

func appendWords(dst []uint32, bitmap []uint64) []uint32 {
	var buf [256 + 64]uint32
	for next := 0; next < len(bitmap); {
		var ids []uint32
		ids, next = unpackWords(&buf, bitmap, next)
		dst = append(dst, ids...)
	}
	return dst
}

// Append encodes group g.
func (s *Sets) Append(dst []byte, g uint32) []byte {
	if p := s.onlyEncoded(g); p != nil {
		return p.append(dst)
	}
	ids, bitmap := s.contents(g)
	if len(bitmap) > 0 {
		return appendBitmap(dst, bitmap)
	}
	return AppendSet(dst, ids)
}

// Merge adds a set that Append wrote to group g, and goes on referring to the
// bytes. They must be this process's own: MergeChecked is for any others.
func (s *Sets) Merge(g uint32, r *wire.Reader) { s.merge(g, readEncodedSet(r)) }

// MergeChecked is Merge that fails unless the set's ids are below limit.
func (s *Sets) MergeChecked(g uint32, r *wire.Reader, limit int) {
	if p := readEncodedSet(r); p.count == 0 || p.within(limit) {
		s.merge(g, p)
	} else {
		r.Fail()
	}
}

func (s *Sets) merge(g uint32, p encodedSet) {
	t := &s.sets[g]
	if p.count == 0 {
		return
	}
	s.words = max(s.words, p.words)
	before := t.size()
	switch {
	case p.words <= len(t.bitmap):
		p.setBits(t.bitmap)
	case p.count <= tinyEncoded:
		var ids [tinyEncoded]uint32
		s.AddTo(g, p.appendIDs(ids[:0]))
		return
	default:
		t.encoded = append(t.encoded, p)
		t.encodedBytes += int(unsafe.Sizeof(p)) + len(p.bitmap) + len(p.list)
		if len(t.encoded) > 1 && s.worthBitmap(t) && (len(t.encoded) > fewEncoded || t.largeEncoded() == nil) {
			s.fold(t)
		} else if len(t.encoded) >= maxEncoded && t.encodedBytes > 4*len(t.loose) {
			s.dropRepeats(t)
		}
	}
	s.bytes += t.size() - before
}

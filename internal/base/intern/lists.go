package intern

import (
	"encoding/binary"
	"slices"
)

// Pick sets the list to some strings of another.
func (l *List) Pick(from *List, picks []uint32) {
	l.Ends = slices.Grow(l.Ends[:0], len(picks))[:len(picks)]
	total := 0
	for i, pick := range picks {
		total += len(from.At(pick))
		l.Ends[i] = uint32(total)
	}
	const move = 16 // A short string is moved with what follows it, which spares a call.
	data, at := slices.Grow(l.Data[:0], total+move)[:total+move], 0
	for _, pick := range picks {
		s := from.At(pick)
		if len(s) <= move && cap(s) >= move {
			short := [move]byte(s[:move])
			*(*[move]byte)(data[at : at+move]) = short
		} else {
			copy(data[at:], s)
		}
		at += len(s)
	}
	l.Data = data[:total]
}

// cachedKeys is how many strings a table may have and still be in the processor's nearest cache.
const cachedKeys = 1024

// InternList sets ids to what Intern would return for each string of a list.
func (t *Table) InternList(ids []uint32, l List) {
	const step = 64
	for first := 0; first < l.Len(); first += step {
		ids := ids[first:min(first+step, l.Len())]
		if len(t.keys) <= cachedKeys {
			for i := range ids {
				ids[i] = t.Intern(l.At(uint32(first + i)))
			}
			continue
		}
		var shorts [step]Short
		if l.shorts(shorts[:len(ids)], uint32(first)) {
			t.internTogether(ids, shorts[:len(ids)])
		} else {
			t.internAnyTogether(ids, &l, uint32(first))
		}
	}
}

// internAnyTogether is internTogether for strings of any length, from first on. It has only their first slots and keys fetched together.
func (t *Table) internAnyTogether(ids []uint32, l *List, first uint32) {
	var keys [64]key
	for i := range ids {
		if s := l.At(first + uint32(i)); len(s) > MaxShort {
			keys[i] = key{hashLong(s), longTag}
		}
	}
	for i := range ids {
		ids[i] = t.slots[keys[i].hash()&t.mask]
	}
	for i, id := range ids {
		ids[i] = uint32(t.keys[id-(id|-id)>>31].a)
	}
	for i := range ids {
		if s := l.At(first + uint32(i)); len(s) > MaxShort {
			ids[i] = t.internLong(s, keys[i])
		} else {
			ids[i] = t.Intern(s)
		}
	}
}

// shorts fills dst with the strings from first on, if they are all short.
func (l *List) shorts(dst []Short, first uint32) bool {
	data, start := l.Data[:cap(l.Data)], uint(l.Ends[first])-uint(len(l.At(first)))
	for i, end := range l.Ends[first:][:len(dst)] {
		if uint(end)-start > MaxShort || start+16 > uint(len(data)) {
			return false
		}
		s := (*[16]byte)(data[start : start+16])
		dst[i], start = ShortOf(binary.LittleEndian.Uint64(s[:]), binary.LittleEndian.Uint64(s[8:]), int(uint(end)-start)), uint(end)
	}
	return true
}

// internTogether looks up to 64 strings up with no branch between them, so that their
// waits for memory overlap. Only those that were not in their first slots are then taken one by one.
func (t *Table) internTogether(ids []uint32, strings []Short) {
	for i, s := range strings[:len(ids)] {
		ids[i] = t.slots[key(s).hash()&t.mask]
	}
	var left [64]uint8
	n := uint64(0)
	for i, s := range strings[:len(ids)] {
		id := ids[i] - (ids[i]|-ids[i])>>31 // For an empty slot any string will do.
		had := t.keys[id]
		differs := had.a ^ s.a | (had.b ^ s.b)
		ids[i], left[n%64] = id, uint8(i)
		n += (differs | -differs) >> 63
	}
	for _, i := range left[:n] {
		ids[i] = t.internShort(strings[i])
	}
}

package exact

// A kept result is mostly one large encoded set for each group, with a few late rows beside it. Its count is
// the encoded set's, plus those of the few that the encoded set lacks. That reads the encoded set's list, and writes nothing for it.

// largeEncoded returns the encoded set that holds nearly all of t's ids, if there is one.
func (t *set) largeEncoded() *encodedSet {
	const othersOneIn = 8
	if len(t.bitmap) > 0 {
		return nil
	}
	listed := t.listed()
	for i := range t.encoded {
		if p := &t.encoded[i]; listed-p.count <= p.count/othersOneIn {
			return p
		}
	}
	return nil
}

// countAround is Count for a set whose largeEncoded is given.
func (s *Sets) countAround(t *set, large *encodedSet) int {
	others := append(s.others[:0], t.loose...)
	for i := range t.encoded {
		if p := &t.encoded[i]; p != large {
			others = p.appendIDs(others)
		}
	}
	s.others = others
	seen := emptyBitmaps.Get().(*[]uint64)
	if len(*seen) < s.words {
		*seen = make([]uint64, s.words+s.words/4)
	}
	count, bitmap := large.count, *seen
	for _, id := range others {
		if int(id/8) < len(large.bitmap) && large.bitmap[id/8]>>(id%8)&1 != 0 {
			continue
		}
		count += int(^bitmap[id/64] >> (id % 64) & 1)
		bitmap[id/64] |= 1 << (id % 64)
	}
	count -= large.listedIn(bitmap)
	for _, id := range others {
		bitmap[id/64] = 0
	}
	emptyBitmaps.Put(seen)
	return count
}

// listedIn counts the ids of p's list that a bitmap has.
func (p *encodedSet) listedIn(bitmap []uint64) int {
	var found uint64
	if p.gaps {
		id := uint64(8 * len(p.bitmap))
		for _, gap := range p.list {
			id += uint64(gap)
			found += bitmap[id/64] >> (id % 64) & isID(gap)
		}
		return int(found)
	}
	for at, width := 0, p.width(); at < len(p.list); at += width {
		id := p.listed(at, width)
		found += bitmap[id/64] >> (id % 64) & 1
	}
	return int(found)
}

package block

import "slices"

func scatterCodes[T Uint](dst, targets []uint32, codes []T, recode []uint32) {
	for i, code := range codes {
		dst[targets[i]] = recode[code]
	}
}

// writeTexts gathers the inputs' entries in pool, and has each row pick one.
func (w *mergeWriter) writeTexts(name []byte) {
	shape := w.parts[0].Dict.shape
	if slices.ContainsFunc(w.parts, func(p part) bool { return p.Dict.shape != shape }) {
		shape = idShape{}
	}
	unique := w.nearlyUnique(shape)
	w.picks = resize(w.picks, len(w.held)+1)
	w.pool.Reset()
	for _, p := range w.parts {
		w.gather(p, shape, unique)
		scatterCodes(w.picks, p.targets, p.Codes.U8, w.recode)
		scatterCodes(w.picks, p.targets, p.Codes.U16, w.recode)
		scatterCodes(w.picks, p.targets, p.Codes.U32, w.recode)
		if p.Direct {
			for i, target := range p.targets {
				w.picks[target] = w.recode[i]
			}
		}
	}
	w.recode = resize(w.recode, w.pool.Len())
	clear(w.recode)
	w.eachOutput(func(from, to int, rows []uint32) {
		picks := w.picks[from:to]
		w.entries.Reset()
		switch {
		case !unique:
			w.renumber(picks)
		case shape.bytes != 0:
			w.pickIDs(picks, shape.bytes)
		default:
			for _, pick := range picks {
				w.entries.Add(w.pool.At(pick))
			}
		}
		w.putTexts(name, rows, picks, &w.entries, shape)
	})
}

// gather adds a part's entries to pool, and sets recode to their numbers there.
func (w *mergeWriter) gather(p part, shape idShape, unique bool) {
	w.recode = resize(w.recode, p.Dict.Len())
	if unique && shape.bytes != 0 {
		first := uint32(len(w.pool.Data) / shape.bytes)
		w.pool.Data = append(w.pool.Data, p.Dict.data...)
		for i := range w.recode {
			w.recode[i] = first + uint32(i)
		}
		return
	}
	for i := range w.recode {
		if s := w.entryOf(p, i, shape); unique {
			w.recode[i] = w.pool.Add(s)
		} else {
			w.recode[i] = w.pool.Intern(s)
		}
	}
}

// pickIDs is for unique ids, which lie in pool without ends as they need none.
func (w *mergeWriter) pickIDs(picks []uint32, width int) {
	w.entries.Data = resize(w.entries.Data, len(picks)*width)
	from, to := w.pool.Data, w.entries.Data
	for i, pick := range picks {
		switch src, dst := from[int(pick)*width:], to[i*width:]; width {
		case 8:
			*(*[8]byte)(dst) = [8]byte(src)
		case 16:
			*(*[16]byte)(dst) = [16]byte(src)
		default:
			copy(dst[:width], src)
		}
	}
}

// entryOf returns a part's entry i: packed if there is a shape, else spelled out.
func (w *mergeWriter) entryOf(p part, i int, shape idShape) []byte {
	if p.Dict.Packed() && shape.bytes == 0 {
		w.spelled = p.Dict.Append(w.spelled[:0], i)
		return w.spelled
	}
	return p.Dict.stored(i)
}

// renumber copies the entries that one output uses, in order of first use, and
// turns picks into codes for them. Common strings so get low codes, which is
// what makes the high planes small. recode is zero before and after.
func (w *mergeWriter) renumber(picks []uint32) {
	recode, used := w.recode, w.scratch[:0]
	for i, pick := range picks {
		if recode[pick] == 0 {
			recode[pick] = w.entries.Add(w.pool.At(pick)) + 1
			used = append(used, pick)
		}
		picks[i] = recode[pick] - 1
	}
	for _, pick := range used {
		recode[pick] = 0
	}
	w.scratch = used
}

// nearlyUnique reports whether looking for repeats would be wasted work.
func (w *mergeWriter) nearlyUnique(shape idShape) bool {
	const sample = 8192
	values, entries := 0, 0
	for _, p := range w.parts {
		values, entries = values+p.Count, entries+p.Dict.Len()
	}
	if values < sample || entries < values-values/32 {
		return false
	}
	// A few repeats of one huge string must not be written out many times.
	for _, p := range w.parts {
		if p.Direct || p.Dict.Packed() {
			continue
		}
		spelled := 0
		for i := range p.Count {
			spelled += len(p.Text(i))
		}
		if spelled > len(p.Dict.data)+len(p.Dict.data)/4 {
			return false
		}
	}
	w.pool.Reset()
	seen, stride := 0, max(entries/sample, 1)
	for _, p := range w.parts {
		for i := 0; i < p.Dict.Len(); i += stride {
			w.pool.Intern(w.entryOf(p, i, shape))
			seen++
		}
	}
	return w.pool.Len() >= seen-seen/256
}

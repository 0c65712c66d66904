package block

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/intern"
)

// writeTexts gathers the inputs' entries in pool, and has each row pick one.
func (w *mergeWriter) writeTexts(name []byte) {
	shape := w.parts[0].Dict.shape
	if slices.ContainsFunc(w.parts, func(p part) bool { return p.Dict.shape != shape }) {
		shape = idShape{}
	}
	unique := w.nearlyUnique(shape)
	w.pool.Reset()
	w.pool.Data = slices.Grow(w.pool.Data, 8*w.arena.used)
	for _, p := range w.parts {
		codes := w.codes[p.first:][:p.Count]
		switch {
		case unique && p.Direct:
			copy(codes, w.counting(p.Count))
			fallthrough
		case unique:
			addTo(codes, w.addEntries(p, shape))
		case p.Direct:
			w.pool.InternList(codes, w.entriesOf(p, shape))
		default:
			w.recode = resize(w.recode, p.Dict.Len())
			w.pool.InternList(w.recode, w.entriesOf(p, shape))
			pick(codes, w.recode, codes)
		}
	}
	if !unique {
		w.recode = resize(w.recode, w.pool.Len())
		fill(w.recode, unnumbered)
	}
	w.eachOutput(func(order, rows []uint32) {
		picks := w.pickCodes(order)
		used := picks
		if !unique {
			// Common strings so get low codes, and few values need patches.
			w.scratch = firstUses(w.scratch, picks, w.recode)
			used = w.scratch
		}
		if !unique && shape.bytes == 0 && hardlyRepeat(&w.pool.List, used, picks) {
			pick(picks, used, picks)
			used = picks
		}
		if shape.bytes != 0 {
			w.pickIDs(used, shape.bytes)
		} else {
			w.entries.Pick(&w.pool.List, used)
		}
		w.putTexts(name, rows, picks, &w.entries, shape)
	})
}

// hardlyRepeat reports whether the entries that rows pick are long, and take nearly as much room as the rows' strings would.
// Those are better kept in the order of their rows, since reading some rows of a column takes all of its dictionary.
func hardlyRepeat(pool *intern.List, entries, picks []uint32) bool {
	const leastMeanBytes = 32
	if len(entries) < len(picks)/2 {
		return false
	}
	once, spelled := 0, 0
	for _, entry := range entries {
		once += len(pool.At(entry))
	}
	if once < leastMeanBytes*len(entries) || once > MaxTextBytes/2 {
		return false
	}
	for _, code := range picks {
		spelled += len(pool.At(entries[code]))
	}
	return spelled <= once+once/4
}

// addEntries adds all of a part's to pool, and returns the number of the first.
func (w *mergeWriter) addEntries(p part, shape idShape) uint32 {
	if shape.bytes != 0 {
		w.pool.Data = append(w.pool.Data, p.Dict.data...)
		return uint32(len(w.pool.Data)/shape.bytes - p.Dict.Len())
	}
	first, entries := w.pool.Len(), w.entriesOf(p, shape)
	w.pool.Ends = append(w.pool.Ends, entries.Ends...)
	addTo(w.pool.Ends[first:], uint32(len(w.pool.Data)))
	w.pool.Data = append(w.pool.Data, entries.Data...)
	return uint32(first)
}

// entriesOf returns a part's entries: packed if there is a shape, else spelled out.
func (w *mergeWriter) entriesOf(p part, shape idShape) intern.List {
	if !p.Dict.Packed() {
		return intern.List{Data: p.Dict.data, Ends: p.Dict.bounds[1:]}
	}
	w.spelled.Reset()
	for i := range p.Dict.Len() {
		w.spelled.Data = appendEntry(w.spelled.Data, p, i, shape)
		w.spelled.Ends = append(w.spelled.Ends, uint32(len(w.spelled.Data)))
	}
	return w.spelled
}

func appendEntry(dst []byte, p part, i int, shape idShape) []byte {
	if shape.bytes == 0 {
		return p.Dict.Append(dst, i)
	}
	return append(dst, p.Dict.stored(i)...)
}

// pickIDs is for packed ids, which need no ends.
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
			w.spelled.Data = appendEntry(w.spelled.Data[:0], p, i, shape)
			w.pool.Intern(w.spelled.Data)
			seen++
		}
	}
	return w.pool.Len() >= seen-seen/256
}

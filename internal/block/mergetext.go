package block

import (
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/base/intern"
)

// textSample is about how many of a field's entries tell whether they repeat.
const textSample = 8192

// writeTexts gathers the inputs' entries in pool, and has each row pick one.
func (w *mergeWriter) writeTexts(name []byte) {
	shape := w.parts[0].Dict.shape
	if slices.ContainsFunc(w.parts, func(p part) bool { return p.Dict.shape != shape }) {
		shape = idShape{}
	}
	entries, plain := 0, true
	for _, p := range w.parts {
		entries, plain = entries+p.Dict.Len(), plain && !p.Dict.Packed()
	}
	unique := plain && w.hardlyRepeat(entries) || w.nearlyUnique(entries, shape)
	w.pool.Reset()
	if unique && plain {
		// The entries lie end to end already, and so are not moved as they are added.
		defer func(own []byte) { w.pool.Data = own }(w.pool.Data)
		w.pool.Data = w.prose[:0]
	} else {
		w.pool.Data = slices.Grow(w.pool.Data, len(w.prose))
	}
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
		if shape.bytes != 0 {
			w.pickIDs(used, shape.bytes)
		} else {
			w.entries.Pick(&w.pool.List, used)
		}
		w.putTexts(name, rows, picks, &w.entries, shape)
	})
}

// hardlyRepeat reports whether the parts' strings are long, and those that differ take nearly as much room as all rows' would.
// Those are better kept in the order of their rows, since reading some rows of a column takes all of its dictionary.
func (w *mergeWriter) hardlyRepeat(entries int) bool {
	const leastMeanBytes = 32
	if len(w.prose) < leastMeanBytes*entries || entries < len(w.codes)/2 || len(w.prose) > MaxTextBytes/2 {
		return false
	}
	// Going by hashes puts all of a string's repeats in the sample, or none.
	w.pool.Reset()
	spelled, sampled, below := 0, 0, math.MaxUint64/uint64(1+entries/textSample)
	for _, p := range w.parts {
		spelled += p.spelledBytes()
		for i := range p.Dict.Len() {
			if s := p.Dict.stored(i); xxh3.Hash(s) <= below {
				w.pool.Intern(s)
				sampled += len(s)
			}
		}
	}
	once := len(w.prose) * len(w.pool.Data) / max(sampled, 1)
	return spelled <= once+once/4
}

// spelledBytes adds up the lengths of the values, if they are not packed.
func (p part) spelledBytes() (n int) {
	if p.Direct {
		return len(p.Dict.data)
	}
	for _, code := range p.Codes.U32 {
		n += int(p.Dict.bounds[code+1] - p.Dict.bounds[code])
	}
	return n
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
func (w *mergeWriter) nearlyUnique(entries int, shape idShape) bool {
	if values := len(w.codes); values < textSample || entries < values-values/32 {
		return false
	}
	// A few repeats of one huge string must not be written out many times.
	for _, p := range w.parts {
		if !p.Dict.Packed() && p.spelledBytes() > len(p.Dict.data)+len(p.Dict.data)/4 {
			return false
		}
	}
	w.pool.Reset()
	seen, stride := 0, max(entries/textSample, 1)
	for _, p := range w.parts {
		for i := 0; i < p.Dict.Len(); i += stride {
			w.spelled.Data = appendEntry(w.spelled.Data[:0], p, i, shape)
			w.pool.Intern(w.spelled.Data)
			seen++
		}
	}
	return w.pool.Len() >= seen-seen/256
}

package block

// As in vectors_amd64.go, each function does as many whole vectors as it safely can.

// setBitsOf lists the bits that each byte has.
var setBitsOf = func() (all [256][8]uint8) {
	for set := range all {
		listed := all[set][:0]
		for i := range uint8(8) {
			if set>>i&1 != 0 {
				listed = append(listed, i)
			}
		}
	}
	return all
}()

// pickVectors stops before a vector that points outside the table or, if asked to, picks unnumbered.
func pickVectors(dst, table, at []uint32, onlyNumbered bool) int {
	if !hasVectors || len(at) < 8 || len(table) == 0 {
		return 0
	}
	var stop uint32
	if onlyNumbered {
		stop = 1 << 31
	}
	return 8 * pick32(&dst[:len(at)][0], &table[0], &at[0], len(at)/8, uint32(len(table)-1), stop)
}

func addToVectors(vals []uint32, n uint32) int {
	if !hasVectors || len(vals) < 8 {
		return 0
	}
	add32(&vals[0], len(vals)/8, n)
	return len(vals) &^ 7
}

func boundsOfVectors(vals []uint32) (n int, lo, hi uint32) {
	if !hasVectors || len(vals) < 16 {
		return 0, 0, 0
	}
	lo, hi = bounds32(&vals[0], len(vals)/8)
	return len(vals) &^ 7, lo, hi
}

// differencesOfVectors stops before a vector in which the values fall.
func differencesOfVectors(dst, vals []uint32) (n int, all uint32) {
	if !hasVectors || len(dst) < 8 {
		return 0, 0
	}
	n, all = differences32(&dst[0], &vals[:len(dst)+1][0], len(dst)/8)
	return 8 * n, all
}

func splitVectors(marked []uint64, highs, vals []uint32, base, mask uint32, low int) (done, n int, all uint64) {
	if !hasVectors || len(vals) < 8 {
		return 0, 0, 0
	}
	n, some := split32(&marked[:(len(vals)+63)/64][0], &highs[:len(vals)][0], &vals[0], len(vals)/8, base, mask, uint32(low), &setBitsOf)
	return len(vals) &^ 7, n, uint64(some)
}

// maxPairedWidth is the widest integer of which a pair lies within eight bytes.
const maxPairedWidth = 29

// packing says where each pair of eight integers goes: at which byte, and after how many bits of the pair before.
type packing struct{ shifts, carried, bytes [4]uint64 }

var packings = func() (all [maxPairedWidth + 1]packing) {
	for width := range uint64(len(all)) {
		for pair := range uint64(4) {
			bit := 2 * width * pair
			all[width].shifts[pair], all[width].carried[pair], all[width].bytes[pair] = bit%8, 2*width-bit%8, bit/8
		}
	}
	return all
}()

// packVectors needs eight spare bytes at the end of out.
func packVectors(out []byte, vals []uint32, base uint32, width uint) int {
	vectors := len(vals) / 8
	if !hasVectors || width > maxPairedWidth || vectors == 0 {
		return 0
	}
	pack32(&out[:vectors*int(width)+8][0], &vals[0], vectors, int(width), base, &packings[width])
	return 8 * vectors
}

// listVectors leaves alone a bitmap with so few bits that a step for each byte would not pay.
func listVectors(dst []uint32, words []uint64) (n int, listed bool) {
	if !hasVectors || len(words) == 0 || len(dst)-8 < 3*len(words) {
		return 0, false
	}
	n = list32(&dst[0], &words[0], 8*len(words), len(dst)-8, &setBitsOf)
	return n, n <= len(dst)-8
}

func lowerVectors(marked []uint64, text []byte) int {
	if !hasVectors || len(text) < 32 {
		return 0
	}
	lower8(&marked[:(len(text)+63)/64][0], &text[0], len(text)/32)
	return len(text) &^ 31
}

// collectVectors sets a bit for each flag that has its highest, and clears the flags. Only a processor with vectors may call it.
func collectVectors(bitmap, flags []byte) {
	collect8(&bitmap[:len(flags)/8][0], &flags[0], len(flags)/32)
}

func packHexVectors(dst, digits []byte) int {
	if !hasVectors || len(digits) < 32 {
		return 0
	}
	return 32 * hex8(&dst[:len(digits)/2][0], &digits[0], len(digits)/32)
}

//go:noescape
func collect8(bitmap, flags *byte, vectors int)

//go:noescape
func hex8(dst, digits *byte, vectors int) (done int)

//go:noescape
func pick32(dst, table, at *uint32, vectors int, last, stop uint32) (done int)

//go:noescape
func add32(vals *uint32, vectors int, n uint32)

//go:noescape
func bounds32(vals *uint32, vectors int) (lo, hi uint32)

//go:noescape
func differences32(dst, vals *uint32, vectors int) (done int, all uint32)

//go:noescape
func split32(marked *uint64, highs, vals *uint32, vectors int, base, mask, low uint32, how *[256][8]uint8) (n int, all uint32)

//go:noescape
func pack32(out *byte, vals *uint32, vectors, width int, base uint32, how *packing)

//go:noescape
func list32(dst *uint32, words *uint64, bytes, most int, how *[256][8]uint8) (n int)

//go:noescape
func lower8(marked *uint64, text *byte, vectors int)

// undelimitVectors is undelimit, if there are vectors. It reads up to spareText bytes past the end.
func undelimitVectors(scratch []byte, bounds []uint32) (ok, done bool) {
	return hasVectors && undelimit32(&scratch[0], &scratch[delimitedLead], len(scratch)-delimitedLead, &bounds[1], len(bounds)-1, bounds[0]), hasVectors
}

//go:noescape
func undelimit32(dst, src *byte, size int, ends *uint32, n int, start uint32) (ok bool)

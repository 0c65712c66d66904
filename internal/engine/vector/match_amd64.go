package vector

import "golang.org/x/sys/cpu"

// hasVectors says whether the functions below may be used.
var hasVectors = cpu.X86.HasAVX2

// Each of these tests 64 codes for each of words, and sets the bit of a code if
// code-lo <= width, in the codes' own unsigned arithmetic.

//go:noescape
func match8(matches *uint64, codes *uint8, words int, lo, width uint32)

//go:noescape
func match16(matches *uint64, codes *uint16, words int, lo, width uint32)

//go:noescape
func match32(matches *uint64, codes *uint32, words int, lo, width uint32)

// Each of these sets out[i] to base + codes[i], for 16 codes in each round, of which there must be some.

//go:noescape
func widen8(out *int64, codes *uint8, rounds int, base int64)

//go:noescape
func widen16(out *int64, codes *uint16, rounds int, base int64)

//go:noescape
func widen32(out *int64, codes *uint32, rounds int, base int64)

// hasWideVectors says whether the functions below may be used.
var hasWideVectors = cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VBMI2

// compressRows is selectMatches for some words.
//
//go:noescape
func compressRows(out, rows *uint16, matches *uint64, words int, flip uint64) (n int)

// lookUpFew sets classes[i] to table[codes[i]] - 1, for 16 codes in each round, and reports whether no entry was zero.
//
//go:noescape
func lookUpFew(classes *uint32, codes *uint8, rounds int, table *[fewCodes]uint32) (known bool)

// lookUpBits sets bit i of out to bit at[i] of a chunk's bits, for i below n. It clears the rest of the last 32.
//
//go:noescape
func lookUpBits(out, bits *uint64, at *uint16, n int)

// divide sets out[i] to float64(digits[i]) / divisor, for 8 in each round.
//
//go:noescape
func divide(out *float64, digits *int64, rounds int, divisor float64)

// narrow cuts groups down to bytes, 16 in each round.
//
//go:noescape
func narrow(out *uint8, groups *uint32, rounds int)

// countByte counts a group among 64 in each round.
//
//go:noescape
func countByte(groups *uint8, rounds int, group uint8) (n int)

// Each of these sets out[i] to table[indexes[i]] - less, for 16 in each round. They read nothing past size,
// and report whether all indexes were below that, and whether no entry was zero.

//go:noescape
func gather16(out, table *uint32, size int, indexes *uint16, rounds int, less uint32) (within, nonzero bool)

//go:noescape
func gather32(out, table *uint32, size int, indexes *uint32, rounds int, less uint32) (within, nonzero bool)

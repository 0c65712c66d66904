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

// Each of these sets out[i] to base + codes[i], for 16 codes in each of turns, of which there must be some.

//go:noescape
func widen8(out *int64, codes *uint8, turns int, base int64)

//go:noescape
func widen16(out *int64, codes *uint16, turns int, base int64)

//go:noescape
func widen32(out *int64, codes *uint32, turns int, base int64)

// hasWideVectors says whether the functions below may be used.
var hasWideVectors = cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VBMI2

// compressRows is selectMatches for some words.
//
//go:noescape
func compressRows(out, rows *uint16, matches *uint64, words int, flip uint64) (n int)

// lookUpFew sets classes[i] to table[codes[i]] - 1, for 16 codes in each of turns, and reports whether no entry was zero.
//
//go:noescape
func lookUpFew(classes *uint32, codes *uint8, turns int, table *[fewCodes]uint32) (known bool)

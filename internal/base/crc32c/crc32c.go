// Package crc32c computes CRC-32C, which every stored format and the transport use.
//
// The standard library reads three distant parts of its input at once, which is slow
// for data that is not in the core's cache, as most of ours is not. Where the processor
// has VPCLMULQDQ, this reads straight through, folding by carry-less multiplication.
// The sums are the same. journal/write-path-cost.md has the measurements.
package crc32c

import "hash/crc32"

var table = crc32.MakeTable(crc32.Castagnoli)

// stepBytes is how much one step of the folding takes, and leastBytes where it begins to pay.
const stepBytes, leastBytes = 128, 512

// Checksum returns the CRC-32C of p.
func Checksum(p []byte) uint32 { return Update(0, p) }

// Update continues crc over p.
func Update(crc uint32, p []byte) uint32 {
	if canFold && len(p) >= leastBytes {
		whole := len(p) / stepBytes * stepBytes
		crc = ^fold(^crc, p[:whole])
		p = p[whole:]
	}
	return crc32.Update(crc, table, p)
}

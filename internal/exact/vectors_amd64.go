package exact

import "golang.org/x/sys/cpu"

// hasVectors says whether the functions below may be used. Each works on sixteen numbers at a time, of which there must be some.
var hasVectors = cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ

// boundVectors returns the least and the greatest key in each of sixteen lanes.
//
//go:noescape
func boundVectors(keys *int32, rounds int, least, greatest *[vectorLanes]int32)

// dropZeroVectors is dropZeros.
//
//go:noescape
func dropZeroVectors(places, counts *uint32, rounds int) (n int)

// splitVectors is split for each float64(digits[i]) / divisor.
//
//go:noescape
func splitVectors(wholes, fractions, digits *int64, rounds int, divisor float64)

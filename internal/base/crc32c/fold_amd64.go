package crc32c

import "github.com/klauspost/cpuid/v2"

var canFold = cpuid.CPU.Supports(cpuid.AVX2, cpuid.SSE42, cpuid.VPCLMULQDQ)

// fold continues a CRC register, which is the complement of the sum. The length of p is a positive multiple of stepBytes.
//
//go:noescape
func fold(register uint32, p []byte) uint32

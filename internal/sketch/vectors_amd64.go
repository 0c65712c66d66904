package sketch

import "golang.org/x/sys/cpu"

// hasVectors says whether the functions below may be used.
var hasVectors = cpu.X86.HasAVX2

// splitVectors is split.
//
//go:noescape
func splitVectors(cells *[registers]cell, ranks, notes *[registers]byte)

// mergeVectors is mergeNoted.
//
//go:noescape
func mergeVectors(cells *[registers]cell, ranks, notes *[registers]byte)

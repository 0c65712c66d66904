package substring

import "golang.org/x/sys/cpu"

var hasVectors = cpu.X86.HasAVX2

// candidateByVectors needs vectorBytes places at least. last is the place of sub's last byte.
//
//go:noescape
func candidateByVectors(s *byte, places int, sub *byte, last int) int

// foldingByVectors needs as many, and a byte after the last.
//
//go:noescape
func foldingByVectors(s *byte, places int) int

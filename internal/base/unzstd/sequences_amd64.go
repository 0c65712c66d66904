package unzstd

import "golang.org/x/sys/cpu"

var hasUsualSequences = cpu.X86.HasAVX2 && cpu.X86.HasBMI2

// usualSequences decodes and executes up to run sequences, and returns how many it has not decoded. It stops before
// one that has many bits, and leaves one pending that is wrong or near the end of the room. s.out must have Slack.
//
//go:noescape
func usualSequences(s *sequences, run int) (undone int)

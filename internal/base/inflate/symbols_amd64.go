package inflate

import "golang.org/x/sys/cpu"

var hasFastLoop = cpu.X86.HasBMI2

// usualSymbols decodes literals and matches for as long as their codes are in the tables, they are valid, and
// there are 8 bytes to read and Slack to write. It never fails: all else, errors too, is left to its caller.
//
//go:noescape
func usualSymbols(s *stream, c *codes)

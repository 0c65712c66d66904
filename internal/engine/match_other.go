//go:build !amd64

package engine

// Other CPUs use the plain loops, and never call these.
var hasVectors = false

func match8(*uint64, *uint8, int, uint32, uint32)   { panic("engine: no vectors") }
func match16(*uint64, *uint16, int, uint32, uint32) { panic("engine: no vectors") }
func match32(*uint64, *uint32, int, uint32, uint32) { panic("engine: no vectors") }

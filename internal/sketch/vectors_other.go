//go:build !amd64

package sketch

// Other CPUs use the plain loops, and never call these.
var hasVectors = false

func splitVectors(*[registers]cell, *[registers]byte, *[registers]byte) { panic("sketch: no vectors") }
func mergeVectors(*[registers]cell, *[registers]byte, *[registers]byte) { panic("sketch: no vectors") }

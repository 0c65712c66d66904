//go:build !amd64

package block

// Without vectors these do nothing, and leave all to their callers' loops.

var hasVectors = false

func unpackVectors([]uint32, []byte, uint) int                { return 0 }
func greatestOfVectors([]uint32) (int, uint32)                { return 0, 0 }
func narrowVectorsTo8([]uint8, []uint32) int                  { return 0 }
func narrowVectorsTo16([]uint16, []uint32) int                { return 0 }
func patchVectors(_, _ []uint32, _ []byte, _ uint) (int, int) { return 0, 0 }

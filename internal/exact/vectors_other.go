//go:build !amd64

package exact

// Other CPUs use the plain loops, and never call these.
var hasVectors = false

func boundVectors(*int32, int, *[vectorLanes]int32, *[vectorLanes]int32) { panic("exact: no vectors") }
func dropZeroVectors(*uint32, *uint32, int) int                          { panic("exact: no vectors") }
func splitVectors(*int64, *int64, *int64, int, float64)                  { panic("exact: no vectors") }

//go:build !amd64

package vector

// Other CPUs use the plain loops, and never call these.
var hasVectors, hasWideVectors = false, false

func compressRows(*uint16, *uint16, *uint64, int, uint64) int { panic("vector: no vectors") }

func lookUpFew(*uint32, *uint8, int, *[fewCodes]uint32) bool { panic("vector: no vectors") }

func match8(*uint64, *uint8, int, uint32, uint32)   { panic("vector: no vectors") }
func match16(*uint64, *uint16, int, uint32, uint32) { panic("vector: no vectors") }
func match32(*uint64, *uint32, int, uint32, uint32) { panic("vector: no vectors") }

func widen8(*int64, *uint8, int, int64)   { panic("vector: no vectors") }
func widen16(*int64, *uint16, int, int64) { panic("vector: no vectors") }
func widen32(*int64, *uint32, int, int64) { panic("vector: no vectors") }

func lookUpBits(*uint64, *uint64, *uint16, int) { panic("vector: no vectors") }
func divide(*float64, *int64, int, float64)     { panic("vector: no vectors") }
func narrow(*uint8, *uint32, int)               { panic("vector: no vectors") }
func countByte(*uint8, int, uint8) int          { panic("vector: no vectors") }

func gather16(*uint32, *uint32, int, *uint16, int, uint32) (bool, bool) { panic("vector: no vectors") }
func gather32(*uint32, *uint32, int, *uint32, int, uint32) (bool, bool) { panic("vector: no vectors") }

//go:build !amd64

package block

func pickVectors(_, _, _ []uint32, _ bool) int            { return 0 }
func addToVectors([]uint32, uint32) int                   { return 0 }
func boundsOfVectors([]uint32) (n int, lo, hi uint32)     { return 0, 0, 0 }
func differencesOfVectors(_, _ []uint32) (int, uint32)    { return 0, 0 }
func packVectors([]byte, []uint32, uint32, uint) int      { return 0 }
func listVectors([]uint32, []uint64) (n int, listed bool) { return 0, false }
func packHexVectors(_, _ []byte) int                      { return 0 }
func collectVectors(_, _ []byte)                          {}
func lowerVectors([]uint64, []byte) int                   { return 0 }

func splitVectors(_ []uint64, _, _ []uint32, _, _ uint32, _ int) (done, n int, all uint64) {
	return 0, 0, 0
}

func undelimitVectors([]byte, []uint32) (ok, done bool) { return false, false }

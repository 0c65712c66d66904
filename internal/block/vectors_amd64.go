package block

import "golang.org/x/sys/cpu"

// Each function here does as many whole vectors as it safely can, and returns how
// many integers that was. Its caller's own loop does the rest.

var hasVectors = cpu.X86.HasAVX2 && cpu.X86.HasPOPCNT

// maxVectorWidth is the widest integer that lies within four bytes wherever it starts.
const maxVectorWidth = 25

// unpacking says where each of eight packed integers lies. The first four are
// taken from a load at their start, and the others from one width/2 bytes on.
type unpacking struct {
	bytes  [32]byte
	shifts [8]uint32
}

var unpackings = func() (all [maxVectorWidth + 1]unpacking) {
	for width := range all {
		for i := range 8 {
			bit := i*width - i/4*(width/2*8)
			all[width].shifts[i] = uint32(bit % 8)
			for b := range 4 {
				all[width].bytes[4*i+b] = byte(bit/8 + b)
			}
		}
	}
	return all
}()

// expansions gives, for each byte of a bitmap, which of the next highs each of its
// eight integers takes, or -1 for none.
var expansions = func() (all [256][8]int8) {
	for set := range all {
		next := int8(0)
		for i := range 8 {
			all[set][i] = -1
			if set>>i&1 != 0 {
				all[set][i] = next
				next++
			}
		}
	}
	return all
}()

func unpackVectors(out []uint32, in []byte, width uint) int {
	reach := int(width/2) + 16 // of a vector's loads
	if !hasVectors || width > maxVectorWidth || len(out) < 8 || len(in) < reach {
		return 0
	}
	vectors := min(len(out)/8, (len(in)-reach)/int(width)+1)
	unpack32(&out[0], &in[0], vectors, int(width), &unpackings[width])
	return 8 * vectors
}

func greatestOfVectors(vals []uint32) (n int, most uint32) {
	if !hasVectors || len(vals) < 16 {
		return 0, 0
	}
	return len(vals) &^ 15, greatest32(&vals[0], len(vals)/16)
}

func narrowVectorsTo8(out []uint8, in []uint32) int {
	if !hasVectors || len(out) < 32 {
		return 0
	}
	narrow8(&out[0], &in[:len(out)][0], len(out)/32)
	return len(out) &^ 31
}

func narrowVectorsTo16(out []uint16, in []uint32) int {
	if !hasVectors || len(out) < 16 {
		return 0
	}
	narrow16(&out[0], &in[:len(out)][0], len(out)/16)
	return len(out) &^ 15
}

// patchVectors needs a high for each bit of the bitmap, and room for eight more.
func patchVectors(out, highs []uint32, bitmap []byte, low uint) (n, used int) {
	if !hasVectors || len(out) < 8 {
		return 0, 0
	}
	return len(out) &^ 7, patch32(&out[0], &highs[:len(highs)+8][0], &bitmap[0], len(out)/8, int(low), &expansions)
}

//go:noescape
func unpack32(out *uint32, in *byte, vectors, width int, how *unpacking)

//go:noescape
func greatest32(vals *uint32, pairs int) uint32

//go:noescape
func narrow8(out *uint8, in *uint32, vectors int)

//go:noescape
func narrow16(out *uint16, in *uint32, vectors int)

//go:noescape
func patch32(out, highs *uint32, bitmap *byte, vectors, low int, how *[256][8]int8) (used int)

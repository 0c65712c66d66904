package event

import "golang.org/x/sys/cpu"

var hasKernels = cpu.X86.HasAVX2 && cpu.X86.HasBMI1 && cpu.X86.HasBMI2

// partitionByHead is link.partition for a link that its head holds. Like the kernels, it needs at least one cursor.
//
//go:noescape
func partitionByHead(l *link, data *byte, cursors []cursor, taken *cursor) int

//go:noescape
func readShorts(v *windowValues, data *byte, cursors []cursor, ended *cursor) int

//go:noescape
func readTexts(v *windowValues, data *byte, cursors []cursor, ended *cursor) int

// readDecimals takes a sign and up to 15 digits and points, without an exponent.
//
//go:noescape
func readDecimals(v *windowValues, data *byte, cursors []cursor, ended *cursor) int

//go:noescape
func readBools(v *windowValues, data *byte, cursors []cursor, ended *cursor) int

// digitOrders[whole][length] is the shuffle that puts a number's digits at the end of 16 zeros, without its point.
//
//lint:ignore U1000 the assembly reads it
var digitOrders = func() (orders [16][16][16]byte) {
	const zero = 0x80
	for whole := range orders {
		for length := range orders[whole] {
			from := length - 1
			for to := 15; to >= 0; to, from = to-1, from-1 {
				if from == whole {
					from--
				}
				orders[whole][length][to] = zero
				if from >= 0 {
					orders[whole][length][to] = byte(from)
				}
			}
		}
	}
	return orders
}()

// stagePairs goes on from the name last, and returns the last that it took. It stops once that one's stage is full.
//
//go:noescape
func stagePairs(run *Pairs, source *byte, last *Name) *Name

// proposeMembers goes on from the name last, and returns the last that it took. It appends their ids to proposed.
//
//go:noescape
func proposeMembers(run *memberRun, source *byte, last *Name, proposed *uint32) *Name

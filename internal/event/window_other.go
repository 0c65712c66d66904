//go:build !amd64

package event

// Elsewhere, lines are read one by one.
const hasKernels = false

var (
	readShorts, readTexts, readDecimals, readBools kernel
	partitionByHead                                func(l *link, data *byte, cursors []cursor, taken *cursor) int
)

func stagePairs(_ *Pairs, _ *byte, last *Name) *Name { return last }

func proposeMembers(_ *memberRun, _ *byte, last *Name, _ *uint32) *Name { return last }

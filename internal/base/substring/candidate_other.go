//go:build !amd64

package substring

const hasVectors = false

func candidateByVectors(*byte, int, *byte, int) int { panic("there are no vectors") }

func foldingByVectors(*byte, int) int { panic("there are no vectors") }

//go:build !amd64

package unzstd

const hasUsualSequences = false

func usualSequences(_ *sequences, run int) (undone int) { return run }

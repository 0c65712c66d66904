//go:build !amd64

package inflate

var hasFastLoop = false

func usualSymbols(*stream, *codes) {}

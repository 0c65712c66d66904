//go:build !amd64

package prefetch

import "unsafe"

// Other processors get no hints.
func each(unsafe.Pointer, uintptr, *uint32, int) {}

package prefetch

import "unsafe"

//go:noescape
func each(table unsafe.Pointer, size uintptr, indexes *uint32, n int)

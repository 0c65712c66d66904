// Package prefetch asks the processor for memory ahead of its use. A loop that updates
// scattered states waits for few of them at a time, while hints all overlap.
package prefetch

import "unsafe"

// cachedBytes is the size up to which a table is taken to be in a core's own cache.
const cachedBytes = 256 << 10

// Each hints at the elements of a table that have some indexes. An index past its end does no harm.
func Each[T any](table []T, indexes []uint32) {
	if size := unsafe.Sizeof(*new(T)); uintptr(len(table))*size > cachedBytes && len(indexes) > 0 {
		each(unsafe.Pointer(unsafe.SliceData(table)), size, unsafe.SliceData(indexes), len(indexes))
	}
}
